"""Children change scope in the same transaction as their parent, and not in a later one."""
from rig import case, connect, until
from steps_merges import pause, resume
from steps_sync import behind, founder, regional_depot

SCHEMA = ["CREATE TABLE jobs (id int PRIMARY KEY, region int)", "CREATE TABLE readings (job int NOT NULL REFERENCES jobs DEFERRABLE)",
          "SELECT siding.set_scope_column('jobs', 'region', nulls => 'everywhere')", "SELECT siding.set_scope_parent('readings', 'job')"]
COUNTS = "SELECT (SELECT count(*) FROM jobs), (SELECT count(*) FROM readings)"


def assign_a_job(f, are_readings_late):
    office = founder(f, *SCHEMA, "INSERT INTO jobs VALUES (1, NULL)")
    hub = regional_depot(f, "hub", office, [], (1, 2))
    tablet = behind(f, "tablet", office, hub, (1,))
    f.settle()
    if are_readings_late:
        pause(tablet)
    tablet.run(["INSERT INTO readings SELECT 1 FROM generate_series(1, 3)"])
    if not are_readings_late:
        f.settle()
        pause(tablet)
    office.run(["UPDATE jobs SET region = 2"])
    f.sync(hub)
    # The office is to get the readings and the tablet's answer in one merge.
    pause(office)
    resume(tablet)
    f.sync(tablet)
    with connect(office.port) as conn:
        # Like any open writer, this puts off a separate move of the readings, which would otherwise follow in a moment.
        conn.execute("BEGIN; LOCK readings IN ROW EXCLUSIVE MODE")
        resume(office)
        f.sync()
        until(lambda: tablet.rows(COUNTS) != [(1, 3)], 5)
        shown = tablet.rows(COUNTS)
    f.expect(shown in ([(1, 3)], [(0, 0)]), f"whole: the tablet shows {shown} as (jobs, readings)")
    f.expect(until(lambda: tablet.rows(COUNTS) == [(0, 0)], 60), "moves: the rows stay on the tablet")


@case("wrong", "CORE-109")
def late_children_move_together_with_their_closed_parent(f):
    assign_a_job(f, are_readings_late=True)


@case("held", "CORE-109")
def known_children_move_together_with_their_closed_parent(f):
    assign_a_job(f, are_readings_late=False)


def send_a_job_away(f, statements):
    depot, tablet = f.pair(*SCHEMA, "INSERT INTO jobs VALUES (1, 1)", "INSERT INTO readings VALUES (1)")
    shown = set()
    # The depot mends the tear at its next round of checks, which may happen to be due. So there are several attempts.
    for _ in range(3):
        depot.run([statements])
        f.require(until(lambda: shown.update(rows := tablet.rows(COUNTS)) or rows == [(0, 0)], 60, 0), f"moves: the tablet showed {shown}")
        depot.run(["UPDATE jobs SET region = 1"])
        f.settle()
    f.expect(shown <= {(1, 1), (0, 0)}, f"whole: the tablet showed {sorted(shown)} as (jobs, readings)")


@case("wrong", "CORE-111")
def children_move_together_with_a_parent_that_a_depot_replaces(f):
    send_a_job_away(f, "BEGIN; SET CONSTRAINTS ALL DEFERRED; DELETE FROM jobs; INSERT INTO jobs VALUES (1, 2); COMMIT")


@case("held", "CORE-111")
def children_move_together_with_a_parent_that_a_depot_updates(f):
    send_a_job_away(f, "UPDATE jobs SET region = 2")
