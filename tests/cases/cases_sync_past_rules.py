"""Steps and parcels from before a change of scopes or rules."""
import os
import time

from rig import case, until
from steps_sync import DEFECTS, bulk
from steps_backlogs import SLOW, URGENT


def lend_while_away(f, commits, is_lent=True):
    """While the tablet is off it is given another scope, and later its own again. Its signal goes as soon as it shows too little."""
    depot, tablet = f.pair(*DEFECTS, bulk(1, 50_000, 1_000_000))
    tablet.stop()
    if is_lent:
        depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    for number in range(commits):
        depot.rows(bulk(1, 60_000 // commits, 100 + number * 60_000 // commits))
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    tablet.heal(SLOW)
    tablet.start()

    def count():
        return tablet.one("SELECT count(*) FROM defects")

    until(lambda: not 50_000 <= count() < 110_000, 90)
    tablet.cut()
    f.expect(count() == 110_000, f"keeps its scope: the tablet shows {count()} rows, of the 50,000 that it had and 60,000 new ones")
    f.expect(not (state := tablet.state("INSERT INTO defects VALUES (1, 1, 'new')")), f"writes its scope: {state}")


@case("wrong", "RESYNC-2")
def steps_do_not_replay_a_change_of_scopes_that_was_taken_back(f):
    lend_while_away(f, commits=24)


@case("held")
def one_batch_does_not_replay_a_change_of_scopes_that_was_taken_back(f):
    lend_while_away(f, commits=1)


@case("held")
def steps_keep_a_scope_that_was_never_taken(f):
    lend_while_away(f, commits=24, is_lent=False)


def lend_behind_another_depot(f, restarts):
    """A change of scopes replaces the last of the same run, and stands beside those of earlier runs."""
    depot = f.add("depot")
    depot.run([*DEFECTS, bulk(1, 1000, 1_000_000)])
    second = f.add("second", [depot])
    tablet = f.add("tablet", [second], (1,))
    f.settle()
    second.stop()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    depot.run([bulk(1, 2500, 100 + number * 2500) for number in range(24)])
    if restarts:
        depot.stop()
        depot.start()
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")
    second.heal(SLOW)
    second.start()

    def count():
        return tablet.one("SELECT count(*) FROM defects")

    until(lambda: not 1000 <= count() < 61_000, 90)
    f.expect(count() == 61_000, f"keeps its scope: the tablet shows {count()} rows, of the 1,000 that it had and 60,000 new ones")


@case("wrong", "RESYNC-2")
def steps_to_another_depot_do_not_replay_its_tablets_change_of_scopes(f):
    lend_behind_another_depot(f, restarts=False)


@case("wrong", "RESYNC-2")
def steps_to_another_depot_do_not_replay_a_change_of_scopes_from_an_earlier_run(f):
    lend_behind_another_depot(f, restarts=True)


def join_after_salaries_have_left(f, template, removal="SELECT siding.set_replication('salaries', 'depots')"):
    depot, crew = f.pair("CREATE TABLE salaries (id int PRIMARY KEY, slip bytea)", scopes=(2,))
    slips = [os.urandom(2000) for _ in range(20)]
    values = ", ".join(f"({number}, '\\x{slip.hex()}')" for number, slip in enumerate(slips))
    depot.run([template.format(f"INSERT INTO salaries VALUES {values}")])
    f.sync(crew)
    depot.rows(removal)
    f.require(until(lambda: not crew.rows("SELECT id FROM salaries"), 60), "set-up: the rows must leave the tablets")
    f.sync(newcomer := f.add("newcomer", [depot], (1,)))
    time.sleep(2)
    newcomer.stop()
    stored = b"".join(path.read_bytes() for path in newcomer.dir.rglob("*") if path.is_file())
    found = sum(slip[:32] in stored or slip[-32:] in stored for slip in slips)
    f.expect(not found, f"private: the folder of a tablet that joined later has {found} of 20 values that no tablet is to have")


@case("hole", "RESYNC-3")
def no_parcel_has_rows_that_have_since_left_the_global_scope(f):
    join_after_salaries_have_left(f, URGENT)


@case("hole", "RESYNC-3")
def no_parcel_has_rows_of_a_table_that_has_since_become_local(f):
    join_after_salaries_have_left(f, URGENT, "SELECT siding.set_replication('salaries', 'local')")


@case("hole", "LIMIT-14")
def no_parcel_has_rows_that_were_deleted_before_the_tablet_joined(f):
    join_after_salaries_have_left(f, URGENT, "DELETE FROM salaries")


@case("held")
def ordinary_rows_that_have_left_the_global_scope_reach_no_newcomer(f):
    join_after_salaries_have_left(f, "{}")
