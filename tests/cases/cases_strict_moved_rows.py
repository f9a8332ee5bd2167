"""An unconfirmed strict commit can be settled, whatever has become of its rows."""
from rig import answer, case, listed, until
from steps_strict import commit_unconfirmed
from steps_sync import DEFECTS, founder


def settle_after_a_collection(f, *before_delete):
    depot = founder(f, *DEFECTS, "INSERT INTO defects VALUES (1, 1, 'open')", flags=["--collect-every-ms", "100"])
    writer = f.add("writer", [depot], (1,), ["--strict"])
    f.settle()
    which = commit_unconfirmed(f, writer, depot, "UPDATE defects SET note = 'worse'; INSERT INTO defects VALUES (2, 1, 'new')")
    writer.kill()
    depot.run(["SELECT siding.revoke('writer')", *before_delete, "DELETE FROM defects"])
    f.require(until(lambda: not depot.rows("TABLE siding.collection"), 60), "set-up: the row was not collected")
    settled = answer(depot, f"SELECT siding.settle('{which}', true)")
    f.require(depot.rows("SELECT note FROM defects") == [("new",)], f"outlives-its-writer: siding.settle gave {settled}")
    f.expect("worse" in str(listed(depot)), f"listed: {listed(depot)}")


@case("loss", "CORE-5")
def unconfirmed_commit_is_settled_after_its_row_has_moved_and_gone(f):
    """`siding.settle` calls the whole transaction forged."""
    settle_after_a_collection(f, "UPDATE defects SET region = 2")


@case("held", "CORE-5")
def control_unconfirmed_commit_is_settled_after_its_row_has_gone(f):
    settle_after_a_collection(f)
