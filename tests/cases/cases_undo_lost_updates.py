"""A row's lost updates come back with it, on every node."""
import itertools

from rig import answer, case, until
from steps_expiry import days_later
from steps_merges import pause, resume
from steps_policies import last_id, undelete, undo
from steps_privacy import files_with

LISTS = ("SELECT kind, row_data, written_by, written_at FROM siding.lost_updates "
         "UNION ALL SELECT 'review', row_data, written_by, written_at FROM siding.conflicts ORDER BY 1, 4")
DEFECTS = ["CREATE TABLE defects (id int PRIMARY KEY, region int, note text, safe bool)", "SELECT siding.set_scope_column('defects', 'region')",
           "INSERT INTO defects VALUES (1, 1, 'open', false)"]


def contested(f, first, second, schema=()):
    """The tablet's update loses to the depot's."""
    depot, tablet = f.pair(*DEFECTS, *schema)
    pause(tablet)
    tablet.run([*first, "SELECT pg_sleep(0.01)"])
    depot.run([second])
    resume(tablet)
    f.settle()
    return depot, tablet


def delete_and_take_back(f, depot, deleter, take_back=undo):
    before = [(answer(node, "TABLE defects"), answer(node, LISTS)) for node in f.nodes]
    deleter.rows("DELETE FROM defects")
    f.settle()
    f.require(not depot.rows("TABLE siding.lost_updates"), "set-up: the delete has left its entries")
    take_back(depot, last_id(depot, "operation = 'delete'"))
    f.settle()
    after = [(answer(node, "TABLE defects"), answer(node, LISTS)) for node in f.nodes]
    f.expect(after == before, f"listed-again: {str(before)[:600]} became {str(after)[:600]}")
    return before[0][1]


@case("loss", "UNDO-500")
def value_for_review_that_lost_to_a_null_is_listed_again_after_an_undelete(f):
    depot, tablet = contested(f, ["UPDATE defects SET note = 'cracked'"], "UPDATE defects SET note = NULL", ["SELECT siding.set_merge('defects', 'note', 'review')"])
    f.require(len(delete_and_take_back(f, depot, tablet, undelete)) == 2, "set-up: it was not listed for review")
    delete_and_take_back(f, depot, depot)
    tablet.run(["UPDATE defects SET note = 'mended'"])
    f.settle()
    f.expect("cracked" in str(answer(depot, LISTS)), "stays: a later update has ended the entry")
    tablet.rows("SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")
    f.settle()
    f.expect(not answer(depot, LISTS), "ends: a dismissal has left it")


@case("loss", "UNDO-500")
def large_and_repeated_lost_values_are_listed_again(f):
    large = "UPDATE defects SET note = (SELECT string_agg(md5(i::text), '') FROM generate_series(1, 4000) i), safe = false"
    depot, _ = contested(f, [large], "UPDATE defects SET note = 'sound', safe = true")
    f.require(len(delete_and_take_back(f, depot, depot)) == 2, "set-up: the two were not listed")


@case("held", "UNDO-500")
def dismissed_update_is_not_listed_again(f):
    depot, _ = contested(f, ["UPDATE defects SET note = 'cracked'"], "UPDATE defects SET note = 'sound'")
    depot.rows("SELECT siding.dismiss_update(row_id) FROM siding.lost_updates")
    f.settle()
    delete_and_take_back(f, depot, depot)


def archived_and_deleted(f):
    depot, tablet = contested(f, ["UPDATE defects SET note = 'cracked'"], "UPDATE defects SET note = 'sound'")
    days_later(31, depot, tablet)
    f.require(until(lambda: not answer(tablet, LISTS), 90), "set-up: the entry was not archived")
    before = answer(depot, LISTS)
    depot.rows("DELETE FROM defects")
    f.require(before and not answer(depot, LISTS), f"set-up: {before} became {answer(depot, LISTS)}")
    return depot, before


@case("loss", "UNDO-500")
def archived_update_is_listed_again(f):
    depot, before = archived_and_deleted(f)
    undo(depot, last_id(depot, "operation = 'delete'"))
    f.expect(answer(depot, LISTS) == before, f"listed-again: {before} became {answer(depot, LISTS)}")


@case("held", "UNDO-500")
def archived_update_of_a_deleted_row_goes_with_the_history(f):
    depot, _ = archived_and_deleted(f)
    numbers = itertools.count()

    def reaches_a_new_depot():
        other = f.add(f"other{next(numbers)}", [depot], start=False)
        other.env = depot.env
        other.enrol()
        f.sync(other)
        other.kill()
        return files_with(other, "cracked")
    f.require(reaches_a_new_depot(), "set-up: the value is not kept, or cannot be found")
    days_later(62, *f.nodes[:2])
    f.expect(until(lambda: not reaches_a_new_depot(), 60, 2), "erased: the depots' scope still has the value")
