"""A strict commit's copy that is settled twice."""

from rig import answer, case, listed, until
from steps_strict import back_up as copy_folder, commit_unconfirmed, restore as put_folder_back
from steps_sync import DEFECTS, TWO_DEFECTS, founder, leave
from steps_expiry import PROMPT, collected


def settle_on_both_peers(f, is_collected, is_apart=False, is_restored=False):
    """The writer is lost after 08007. One depot settles its copy at once, and the other, in sync, after the row was deleted."""
    flags = PROMPT if is_collected else ["--collect-every-ms", "600000"]
    first = founder(f, *DEFECTS, TWO_DEFECTS, name="first", flags=flags)
    second = f.add("second", [first], flags=flags)
    writer = f.add("writer", [first, second], (1,), ["--strict"])
    f.settle()
    f.require(until(lambda: not writer.state("UPDATE defects SET note = 'b'"), 30), "set-up: the writer cannot commit")
    f.require(until(lambda: not any(it.rows("TABLE siding.in_doubt") for it in (first, second)), 30), "set-up: the first commit is still in doubt")
    name = commit_unconfirmed(f, writer, first, "INSERT INTO defects VALUES (3, 1, 'new')", writer.links["second"].cut)
    writer.kill()
    first.rows("SELECT siding.revoke('writer')")
    settle = f"SELECT siding.settle('{name}', true)"
    f.require(second.rows("TABLE siding.in_doubt"), "set-up: the second depot has no copy")
    if is_restored:
        copy_folder(second)
    if is_apart:
        leave(second, first)
    f.require(until(lambda: answer(first, settle) == [("t",)], 60), f"set-up: {answer(first, settle)}")
    f.require(is_apart or until(lambda: second.rows("SELECT FROM defects WHERE id = 3"), 30), "set-up: the settled row did not spread")
    first.rows("DELETE FROM defects WHERE id = 3")
    second.heal()
    f.sync(second)
    if is_collected:
        collected(f, first, second)
    f.sync(second)
    if is_restored:
        second.cut()
        put_folder_back(second)
    said = answer(second, settle)
    f.note("the second call:", said)
    second.heal()
    f.sync(second)
    until(lambda: not any(it.rows("SELECT FROM defects WHERE id = 3") for it in (first, second)), 30, 0.5)
    for node in first, second:
        f.expect(not (rows := node.rows("SELECT * FROM defects WHERE id = 3")), f"stays-deleted: the second call gave {said}, and {node.name} shows {rows} and lists {listed(node)}")


@case("held", "LEFT-6")
def copy_that_is_settled_twice_stays_deleted_after_a_collection(f):
    settle_on_both_peers(f, True)


@case("held", "LEFT-6")
def copy_that_is_settled_twice_leaves_an_uncollected_row_deleted(f):
    settle_on_both_peers(f, False)


@case("held", "LEFT-6")
def copy_that_is_settled_again_by_a_depot_that_was_apart_stays_deleted(f):
    settle_on_both_peers(f, True, is_apart=True)


@case("held", "LEFT-6")
def copy_that_is_settled_again_by_a_restored_depot_stays_deleted(f):
    settle_on_both_peers(f, True, is_restored=True)
