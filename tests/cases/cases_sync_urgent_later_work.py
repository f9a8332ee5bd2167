"""An urgent transaction waits for nothing that was committed after it."""

from rig import case, expected_failure
from steps_backlogs import BACKLOG, CRAWLING, FILLER, URGENT
from steps_sync import comes_to


def restrict_and_go_on(f, later, *earlier):
    depot, tablet = f.pair(FILLER, "CREATE TABLE restrictions (id int PRIMARY KEY, ticket int UNIQUE, note text)", *earlier)
    tablet.stop()
    depot.stop()
    depot.start()
    depot.run([BACKLOG, URGENT.format("INSERT INTO restrictions VALUES (1)"), later])
    tablet.heal(CRAWLING)
    tablet.start()
    comes_to(f, "ahead", tablet, "SELECT id FROM restrictions WHERE id = 1", [("1",)], 15)


@case("promise", "CORE-45")
def depots_urgent_insert_passes_a_backlog_despite_a_later_update_of_a_key(f):
    restrict_and_go_on(f, "UPDATE restrictions SET ticket = 7")


@expected_failure
@case("promise", "CORE-45")
def depots_urgent_insert_passes_a_backlog_despite_a_later_update_of_an_older_rows_key(f):
    restrict_and_go_on(f, "UPDATE restrictions SET ticket = 7 WHERE id = 0", "INSERT INTO restrictions VALUES (0, 5)")


@case("held")
def depots_urgent_insert_passes_a_backlog_despite_a_later_update_of_a_note(f):
    restrict_and_go_on(f, "UPDATE restrictions SET note = 'seen'")
