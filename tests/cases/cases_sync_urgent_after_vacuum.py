"""VACUUM FULL on a node that has been sent urgent work does not keep later urgent work from it."""
from rig import case
from steps_backlogs import BACKLOG, CRAWLING, FILLER, URGENT
from steps_sync import comes_to


def restriction_is_tightened(f, is_upload, vacuums):
    """The insert passes a backlog of a minute, and then the update is to pass it too."""
    depot, tablet = f.pair(FILLER, "CREATE TABLE restrictions (id int PRIMARY KEY, mph int)")
    tablet.heal(CRAWLING)
    author, receiver = (tablet, depot) if is_upload else (depot, tablet)
    author.run([BACKLOG.replace("30000", "50000"), URGENT.format("INSERT INTO restrictions VALUES (1, 50)")])
    f.require(comes_to(f, "set-up", receiver, "SELECT mph FROM restrictions", [("50",)], 15), "set-up: the insert has not passed")
    if vacuums:
        receiver.rows("VACUUM FULL")
    author.run([URGENT.format("UPDATE restrictions SET mph = 20")])
    comes_to(f, "ahead", receiver, "SELECT mph FROM restrictions", [("20",)], 15)


@case("promise", "SHUNT-18")
def tablets_urgent_update_passes_a_backlog_after_vacuum_full_on_the_depot(f):
    restriction_is_tightened(f, is_upload=True, vacuums=True)


@case("promise", "SHUNT-18")
def depots_urgent_update_passes_a_backlog_after_vacuum_full_on_the_tablet(f):
    restriction_is_tightened(f, is_upload=False, vacuums=True)


@case("held")
def tablets_urgent_update_of_an_urgent_insert_passes_a_backlog(f):
    restriction_is_tightened(f, is_upload=True, vacuums=False)
