"""A statement's work after a merge follows the size of the merge, and not that of its transaction."""
from rig import case, connect, until

ROWS = 3000


def renumber(f, key):
    depot, tablet = f.pair(f"CREATE TABLE findings (id int PRIMARY KEY, visit int, number int, n int, UNIQUE ({key}))",
                           f"INSERT INTO findings SELECT g, 1, g, 0 FROM generate_series(0, {ROWS + 5}) g")
    update = "UPDATE findings SET number = -{0} WHERE visit = 1 AND number = {0}"
    counts = []
    with connect(depot.port) as conn, conn.transaction():
        conn.execute(f"DO $$ BEGIN FOR i IN 1..{ROWS} LOOP {update.format('i')}; END LOOP; END $$")
        for n in range(1, 6):
            tablet.run([f"UPDATE findings SET n = {n} WHERE id < 2"])
            f.require(until(lambda n=n: depot.one("SELECT n FROM findings WHERE id = 0") == n, 60), "set-up: nothing has merged")
            plan = conn.execute(f"EXPLAIN (ANALYZE, BUFFERS) {update.format(ROWS + n)}").fetchall()
            counts += [int(line.split()[-1]) for (line,) in plan if "Keys Read" in line]
    # After the first merge, each row that was written before it is read once.
    f.expect(ROWS <= counts[0] < 2 * ROWS and max(counts[1:]) < 50, f"ends: the statements read {counts} keys")


@case("stuck", "CORE-64")
def loop_over_part_of_a_key_ends_beside_merges(f):
    renumber(f, "visit, number")


@case("held", "CORE-64")
def loop_over_a_whole_key_ends_beside_merges(f):
    renumber(f, "number")
