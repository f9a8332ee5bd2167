"""A restored tablet writes rows under the ids that they had before their table's first scope rule."""
from steps_sync import back_up, comes_to, restore
from steps_expiry import PROMPT
from rig import case, until


def write_after_the_move(f, is_collected):
    depot, tablet = f.pair("CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, note text, n int NOT NULL)", "SELECT siding.set_merge('jobs', 'n', 'sum')",
                           "INSERT INTO jobs SELECT i, 1 + i / 8, 'open', 10 FROM generate_series(1, 8) i", flags=PROMPT * is_collected)
    back_up(f, tablet)
    depot.run(["UPDATE jobs SET note = 'unseen' WHERE id = 5", "SELECT siding.set_scope_column('jobs', 'region', freeze => true)"])
    f.require(until(lambda: len(tablet.rows("TABLE jobs")) == 7, 60), "set-up: the rows did not move")
    if is_collected:
        f.require(until(lambda: not depot.rows("SELECT FROM siding.collection"), 60), "set-up: nothing was collected")
    tablet.cut()
    restore(f, tablet)
    depot.run(["UPDATE jobs SET note = 'earlier' WHERE id = 1", "UPDATE jobs SET n = n + 1 WHERE id = 2"])
    tablet.run(["UPDATE jobs SET note = 'late' WHERE id IN (1, 8)", "UPDATE jobs SET n = n + 5 WHERE id = 2", "UPDATE jobs SET region = 2 WHERE id = 3",
                "UPDATE jobs SET note = repeat('large', 20000) WHERE id = 4", "DELETE FROM jobs WHERE id IN (5, 6)"])
    tablet.heal()
    rows = ["1 1 late 10", "2 1 open 16", "3 2 open 10", "4 1 large 10", "7 1 open 10", "8 2 late 10"]
    comes_to(f, "applied", depot, "SELECT concat_ws(' ', id, region, right(note, 5), n) FROM jobs ORDER BY id", [(it,) for it in rows], 15)
    # The tablet lacks the scope of row 8, so that entry stays until the write is safe.
    f.sync()
    back_up(f, depot)
    comes_to(f, "listed", depot, "SELECT row_data->>'note' FROM siding.conflicts ORDER BY 1", [("unseen",)], 15)
    comes_to(f, "lost", depot, "SELECT count(*) FROM siding.lost_updates l WHERE l::text LIKE '%earlier%'", [("1",)], 15)
    f.sync()
    for node in f.nodes:
        f.expect(not (problems := node.rows("SELECT * FROM siding.check()")), f"sound: {problems}")


@case("wrong", "LIMIT-12")
def restored_tablets_writes_merge_into_the_rows_that_have_moved(f):
    write_after_the_move(f, False)


@case("wrong", "LIMIT-12")
def restored_tablets_writes_merge_after_the_old_rows_are_collected(f):
    write_after_the_move(f, True)
