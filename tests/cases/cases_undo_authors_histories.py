"""A mass delete can always be undeleted, even if the depot that made it has less history of it than another."""
from cases_undo_partial_histories import promote
from rig import answer, case
from steps_photos import go_offline
from steps_policies import last_id
from steps_sync import DEFECTS, bulk, founder


def undo_another_depots_purge(f, flags):
    depot = founder(f, *DEFECTS, bulk(1, 200))
    author = f.add("author", [depot], flags=flags)
    f.settle()
    go_offline(author)
    author.rows(bulk(1, 1, first=1000))
    author.rows("DELETE FROM defects")
    author.heal()
    f.sync()
    undo, said = f"SELECT siding.undelete('{last_id(depot)}')", []
    for node in depot, author:
        said.append(answer(node, undo))
        f.sync()
    f.expect((count := depot.one("SELECT count(*) FROM defects")) >= 200, f"always-undone: {count} rows are back, after {said}")


@case("promise", "DRIVER-234")
def mass_delete_of_a_depot_without_a_history_is_undone(f):
    """The depot that has the rows sends the operator to the author, which has none."""
    undo_another_depots_purge(f, ["--history-days", "0"])


@case("held", "DRIVER-234")
def mass_delete_of_a_depot_with_a_history_is_undone(f):
    undo_another_depots_purge(f, [])


def undo_a_tablets_reload(f, is_promoted):
    depot, tablet = f.pair(*DEFECTS, bulk(1, 200))
    go_offline(tablet)
    tablet.run([bulk(1, 1, first=1000), f"DELETE FROM defects; {bulk(1, 200, first=2000)}"])
    tablet.heal()
    f.sync()
    undo, said = f"SELECT siding.undo('{last_id(depot)}')", []
    if is_promoted:
        promote(f, depot, tablet)
    for node in depot, tablet, depot:
        said.append(answer(node, undo))
        f.sync()
    counts = "SELECT count(*) FILTER (WHERE id < 1000), count(*) FILTER (WHERE id >= 2000) FROM defects"
    f.expect(depot.rows(counts) == [(0, 200)], f"exact-or-nothing: the old and the new rows are {depot.rows(counts)}, after {said}")
    depot.rows(undo.replace("undo", "undelete"))
    f.expect(depot.rows(counts) == [(200, 200)], f"always-undeleted: the old and the new rows are {depot.rows(counts)}")


@case("wrong", "DRIVER-239")
def reload_by_a_tablet_that_was_promoted_since_is_undone_whole_or_not_at_all(f):
    """The depot lacks a deleted row, and the author's history has no inserts."""
    undo_a_tablets_reload(f, is_promoted=True)


@case("held", "DRIVER-239")
def reload_by_a_tablet_is_undone_whole_or_not_at_all(f):
    undo_a_tablets_reload(f, is_promoted=False)
