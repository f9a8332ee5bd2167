"""An upsert or a join that misses a written row, which has left the node's scopes, lets no passing value commit."""
from rig import case, connect
from steps_queries import commit_or_roll_back

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY, region int NOT NULL, name text UNIQUE)", "SELECT siding.set_scope_column('jobs', 'region')",
        "CREATE TABLE tasks (id int PRIMARY KEY, job int NOT NULL REFERENCES jobs, position int)", "SELECT siding.set_scope_parent('tasks', 'job')",
        "CREATE INDEX ON tasks (job)", "INSERT INTO jobs VALUES (1, 1, 'a'), (2, 1, 'b')",
        "INSERT INTO tasks SELECT g, least(g, 2), g FROM generate_series(1, 900) g"]
UPSERT = "INSERT INTO tasks VALUES (1, 2, 2) ON CONFLICT (id) DO UPDATE SET position = excluded.position"


def swap(f, region, last_step):
    depot, tablet = f.pair(*JOBS, scopes=(1, 2))
    with connect(tablet.port) as conn:
        conn.execute("BEGIN; UPDATE tasks SET position = -1 WHERE id = 1")
        depot.run([f"UPDATE jobs SET region = {region} WHERE id = 1"])
        f.settle()
        commit_or_roll_back(conn, f"UPDATE tasks SET position = 1 WHERE id = 2; {last_step}")
    f.sync()
    tasks = depot.rows("SELECT id, position FROM tasks WHERE id < 3 ORDER BY id")
    f.expect(tasks in ([(1, 2), (2, 1)], [(1, 1), (2, 2)]), f"all-or-nothing: the tasks are {tasks}")


@case("wrong", "CORE-61")
def swap_by_an_upsert_is_whole_although_its_row_leaves_the_tablet(f):
    swap(f, 3, UPSERT)


@case("wrong", "CORE-61")
def swap_by_a_join_is_whole_although_its_row_leaves_the_tablet(f):
    swap(f, 3, "UPDATE tasks SET position = 2 FROM jobs WHERE job = jobs.id AND name = 'a'")


@case("held", "CORE-61")
def swap_by_an_upsert_is_whole_if_its_row_stays_on_the_tablet(f):
    swap(f, 2, UPSERT)
