"""Serial values over a fleet's life."""
import os
import shutil
import subprocess
import time

from rig import LAN, Link, answer, case, until
from steps_strict import DEFECTS, add_defects, back_up, restart, restore, revert_disk, snapshot_disk
from steps_schema import take_schema

# The smallint column keeps the values of kinds.id under 2^15, so most tablets have to borrow them.
KINDS = ["CREATE TABLE kinds (id serial PRIMARY KEY)", "CREATE TABLE uses (kind smallint REFERENCES kinds)"]


def rebuild(f, depot, peer):
    """The depot loses its folder, and joins again through `peer`."""
    depot.kill()
    depot.peers, depot.links = [peer], {peer.name: Link(f.emu, peer.sync_port, LAN)}
    depot.enrol()
    f.sync()


# Serial keys


def replace_depots(f, are_rebuilt):
    first = f.add("depot-1")
    first.run(DEFECTS)
    second = f.add("depot-2", [first])
    f.settle()
    if are_rebuilt:
        rebuild(f, first, second)
        rebuild(f, second, first)
    first.rows("SELECT * FROM siding.create_invites(30, ARRAY['1'])")
    tablet = f.add("tablet", [first], (1,))
    f.sync()
    inserted = until(lambda: not tablet.state(add_defects(1)), 20, 1)
    f.expect(inserted, f"tablet-inserts: while connected to a depot: {answer(tablet, add_defects(1))}")
    taken = answer(second, "SELECT count(nextval('defects_id_seq')) FROM generate_series(1, 300000)")
    f.expect(taken == [("300000",)], f"depot-inserts: {taken}")


@case("stuck", "STRICT-2")
def no_serial_values_after_depots_are_rebuilt(f):
    """Each of two depots loses its folder once and joins again. New tablets, and the depots, must still get serial values."""
    replace_depots(f, are_rebuilt=True)


@case("held")
def serial_values_with_the_first_depots(f):
    """The control: the same with the depots that the fleet began with."""
    replace_depots(f, are_rebuilt=False)


def enrol_many(f, founder_retires):
    founder = f.add("old-server")
    founder.run(DEFECTS)
    depot = f.add("new-server", [founder])
    f.settle()
    if founder_retires:
        founder.stop()
        depot.rows("SELECT siding.revoke('old-server', force => true)")
        restart(depot, peers=[], links={})
    depot.rows("SELECT * FROM siding.create_invites(95, ARRAY['1'])")
    for number in range(96, 111):
        tablet = f.add(f"tablet-{number}", [depot], (1,))
        f.sync(tablet)
        inserted = until(lambda: not tablet.state(add_defects(1)), 20, 1)
        f.require(inserted, f"inserts: {tablet.name}, while connected: {answer(tablet, add_defects(1))}")
        time.sleep(1)
        tablet.stop()


@case("stuck", "STRICT-2")
def no_serial_values_after_the_founder_retires(f):
    """The only depot moves to a new server by an invite. The 96th to 110th tablets that it enrols must be able to insert."""
    enrol_many(f, founder_retires=True)


@case("held")
def serial_values_while_the_founder_lives(f):
    """The control: the old server stays."""
    enrol_many(f, founder_retires=False)


def insert_after_restore(f, calls_setval, reset="SELECT setval('jobs_id_seq', max(id)) FROM jobs"):
    depot, tablet = f.pair("CREATE TABLE jobs (id bigserial PRIMARY KEY, title text)")
    insert = "INSERT INTO jobs (title) SELECT 'job' FROM generate_series(1, {})"
    depot.rows(insert.format(100))
    backup = f.dir / "depot.backup"
    subprocess.run([f.opts.bin, "backup", "--data", depot.dir, backup], check=True, capture_output=True)
    depot.rows(insert.format(1000))
    f.sync()
    tablet.cut()
    depot.kill()
    shutil.rmtree(depot.dir)
    subprocess.run([f.opts.bin, "restore", "--data", depot.dir, backup], check=True, capture_output=True)
    depot.start()
    if calls_setval:
        depot.rows(reset)
    depot.rows(insert.format(10))
    tablet.heal()
    f.sync()
    repeated = depot.one("SELECT count(*) - count(DISTINCT id) FROM jobs")
    f.expect(repeated == 0, f"serial-keys: {repeated} of 10 keys were handed out twice")
    refused = [state for _ in range(50) if (state := depot.state(insert.format(1)))]
    f.expect(not refused, f"inserts: after catching up, {len(refused)} of 50 inserts failed with {set(refused)}")


@case("promise", "STRICT-3")
def setval_after_a_restore_repeats_keys(f):
    """The only depot is restored and calls setval(max(id)) before its tablets are back. Its bigserial must not repeat their rows' keys."""
    insert_after_restore(f, calls_setval=True)


@case("promise", "SCHEMA-75")
def restart_above_the_keys_after_a_restore_repeats_keys(f):
    """The same with RESTART WITH the value after the greatest key, which is how an identity column is reset."""
    insert_after_restore(f, calls_setval=True, reset="ALTER SEQUENCE jobs_id_seq RESTART WITH 101")


@case("held")
def restore_without_setval_repeats_nothing(f):
    """The control: no setval."""
    insert_after_restore(f, calls_setval=False)


@case("promise", "STRICT-7")
def restored_founder_repeats_bigserial_keys(f):
    """The only depot is restored, and the day's migration is run again. Its bigserial must not repeat the keys that tablets bring back."""
    depot, tablet = f.pair(*DEFECTS)
    back_up(depot)
    migration = ["CREATE TABLE jobs (id bigserial PRIMARY KEY, title text)",
                 "INSERT INTO jobs (title) SELECT md5(random()::text) FROM generate_series(1, 100)"]
    depot.run(migration)
    f.sync()
    tablet.cut()
    restore(depot)
    depot.run(migration)
    tablet.heal()
    f.sync()
    counts = answer(depot, "SELECT count(*), count(DISTINCT id) FROM jobs")
    f.expect(counts == [("200", "200")], f"serial-keys: rows and distinct keys: {counts}")


def tablet_with_a_loan(f):
    founder = f.add("founder")
    founder.run(DEFECTS + KINDS)
    depot = f.add("depot", [founder])
    tablet = f.add("tablet", [depot], (1,))
    wait_for_loans(f)
    return depot, tablet


def wait_for_loans(f):
    f.settle()
    time.sleep(6)
    f.settle()


def inserts_offline(f, tablet):
    found = answer(tablet, "INSERT INTO kinds DEFAULT VALUES")
    f.expect(found == [], f"inserts-offline: {found}")


@case("promise", "STRICT-8")
def loan_is_lost_with_a_scope(f):
    """A tablet that lives on borrowed values is moved to another region, goes offline and restarts. It must still insert."""
    depot, tablet = tablet_with_a_loan(f)
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    wait_for_loans(f)
    tablet.cut()
    restart(tablet)
    inserts_offline(f, tablet)


@case("promise", "STRICT-8")
def loan_is_lost_in_a_copy(f):
    """The same for one whose folder is put back from a copy in the field."""
    _, tablet = tablet_with_a_loan(f)
    tablet.cut()
    back_up(tablet)
    restore(tablet)
    inserts_offline(f, tablet)


@case("held")
def loan_outlasts_a_restart(f):
    """The control: it only restarts."""
    _, tablet = tablet_with_a_loan(f)
    tablet.cut()
    restart(tablet)
    inserts_offline(f, tablet)


@case("stuck", "STRICT-9")
def smallint_reference_stops_all_inserts(f):
    """A new table refers by a smallint to a serial that has passed 32,767. As in PostgreSQL, the parent must go on taking rows."""
    depot, tablet = f.pair(KINDS[0], "INSERT INTO kinds SELECT nextval('kinds_id_seq') FROM generate_series(1, 40000)")
    depot.state(KINDS[1])
    f.sync()
    for node in (depot, tablet):
        insert = "INSERT INTO kinds DEFAULT VALUES"
        f.expect(until(lambda: not node.state(insert), 10, 1), f"inserts: {node.name}: {answer(node, insert)}")


@case("promise", "STRICT-10")
def restored_tablet_repeats_a_week_of_keys(f):
    """A tablet is restored from a backup that is 48,000 inserts old, a week of 20 a minute, and works offline. Its keys must be new."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    tablet = f.add("tablet", [f.add("depot", [founder])], (1,))
    tablet.rows(add_defects(1))
    back_up(tablet)
    tablet.rows(add_defects(48000))
    f.sync()
    tablet.cut()
    restore(tablet)
    tablet.rows(add_defects(1000))
    tablet.heal()
    f.sync()
    repeated = founder.one("SELECT count(*) - count(DISTINCT id) FROM defects")
    f.expect(repeated == 0, f"serial-keys: {repeated} of 1000 keys were handed out twice")


def replace_sequence(f, table):
    depot, tablet = f.pair(table)
    tablet.cut()
    tablet.rows("INSERT INTO notes (body) SELECT 'offline' FROM generate_series(1, 3000)")
    depot.run(["CREATE SEQUENCE fresh AS integer OWNED BY notes.id", "ALTER TABLE notes ALTER id SET DEFAULT nextval('fresh')"])
    tablet.heal()
    f.sync()
    state = tablet.state("INSERT INTO notes (body) SELECT 'back' FROM generate_series(1, 100)")
    counts = answer(tablet, "SELECT count(*), count(DISTINCT id) FROM notes")
    f.expect(counts == [("3100", "3100")], f"serial-keys: rows and distinct keys: {counts}, after {state}")


@case("promise", "SCHEMA-12")
def new_default_repeats_keys(f):
    """A column is given another sequence, with no setval. A tablet must not be given the keys that it took offline again."""
    replace_sequence(f, "CREATE TABLE notes (id serial PRIMARY KEY, body text)")


@case("promise", "SCHEMA-12")
def new_default_repeats_keys_without_an_index(f):
    """The same for a column that no index begins with."""
    replace_sequence(f, "CREATE TABLE notes (id serial, body text, PRIMARY KEY (body, id))")


@case("promise", "SCHEMA-12")
def new_default_repeats_the_founders_keys(f):
    """The same when another depot replaces the sequence, and the founder has gone on counting 1, 2, 3 meanwhile."""
    founder = f.add("founder")
    founder.run(["CREATE TABLE notes (id serial PRIMARY KEY)", "INSERT INTO notes DEFAULT VALUES"])
    depot = f.add("depot", [founder])
    f.settle()
    depot.cut()
    founder.rows("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 1000)")
    take_schema(depot)
    depot.run(["CREATE SEQUENCE fresh AS integer OWNED BY notes.id", "ALTER TABLE notes ALTER id SET DEFAULT nextval('fresh')",
               "SELECT setval('fresh', max(id)) FROM notes"])
    depot.heal()
    f.sync()
    found = answer(founder, "INSERT INTO notes DEFAULT VALUES RETURNING id")
    f.expect(found == [("1002",)], f"serial-keys: {found}")


def expect_new_keys_after_a_restore(f, change, lost_change=(), count=10):
    """A founder is restored, and makes `change` and takes `count` keys before it has caught up. Its original had made `lost_change`."""
    depot, tablet = f.pair("CREATE TABLE kinds (id smallserial PRIMARY KEY)", "INSERT INTO kinds DEFAULT VALUES")
    back_up(depot)
    depot.run([*lost_change, "INSERT INTO kinds SELECT FROM generate_series(1, 100)"])
    f.settle()
    tablet.cut()
    restore(depot)
    depot.run([*change, f"INSERT INTO kinds SELECT FROM generate_series(1, {count})"])
    tablet.heal()
    f.settle()
    repeated = depot.one("SELECT count(*) - count(DISTINCT id) FROM kinds")
    f.expect(repeated == 0, f"serial-keys: {repeated} of {count} keys were handed out twice")


@case("promise", "SCHEMA-94")
def restored_founder_repeats_small_keys_in_a_new_sequence(f):
    """A founder is restored, and gives a smallserial a new sequence before it has caught up. Its keys must be new."""
    expect_new_keys_after_a_restore(f, ["CREATE SEQUENCE fresh", "ALTER TABLE kinds ALTER id SET DEFAULT nextval('fresh')",
                                        "SELECT setval('fresh', max(id)) FROM kinds"])


@case("promise", "SCHEMA-94")
def restored_founder_repeats_keys_after_widening_them_again(f):
    """The same where it runs the migration again that had made a smallserial wider."""
    widen = ["INSERT INTO kinds DEFAULT VALUES", "ALTER TABLE kinds ALTER id TYPE int", "ALTER SEQUENCE kinds_id_seq AS int"]
    expect_new_keys_after_a_restore(f, widen, lost_change=widen)


@case("promise", "SCHEMA-94")
def restored_founder_repeats_small_keys_at_the_end_of_the_range(f):
    """The same with no change, where it takes more keys than lie between its jump and the end of the range."""
    expect_new_keys_after_a_restore(f, [], count=180)


@case("promise", "SCHEMA-12")
def redefined_sequence_repeats_a_tablets_keys(f):
    """A sequence is made to start where an offline tablet is counting. The founder must pass over those keys once it has them."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial PRIMARY KEY)")
    tablet.cut()
    tablet.rows("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 100)")
    first = tablet.one("SELECT min(id) FROM notes")
    depot.rows(f"ALTER SEQUENCE notes_id_seq START {first} RESTART")
    tablet.heal()
    f.sync()
    found = answer(depot, "INSERT INTO notes DEFAULT VALUES RETURNING id")
    f.expect(found == [(str(first + 100),)], f"serial-keys: {found}")


@case("wrong", "STRICT-31")
def founder_obeys_restart_and_setval_below_loaded_keys(f):
    """Keys are loaded by hand, and the founder restarts before it has used their sequences. It must then count from where it is told to."""
    depot, _ = f.pair(*(f"CREATE TABLE {name} (id serial PRIMARY KEY); INSERT INTO {name} SELECT generate_series(1, 50)" for name in "ab"))
    restart(depot)
    depot.run(["ALTER SEQUENCE a_id_seq RESTART", "SELECT setval('b_id_seq', 10)"])
    found = answer(depot, "SELECT nextval('a_id_seq'), nextval('b_id_seq')")
    f.expect(found == [("1", "11")], f"obeys-setval: {found}")


@case("promise", "STRICT-10")
def keys_that_a_disk_snapshot_repeats_are_listed(f):
    """An offline tablet cannot know what it delivered after a snapshot of its disk. Its repeats are listed, and end once it has synced."""
    depot, tablet = f.pair(*DEFECTS)
    snapshot_disk(tablet)
    tablet.rows(add_defects(100))
    f.sync()
    tablet.cut()
    revert_disk(tablet)
    tablet.start().rows(add_defects(10))
    tablet.heal()
    f.settle()
    tablet.rows(add_defects(200))
    f.sync()
    shared = depot.one("SELECT count(*) FROM defects WHERE id IN (SELECT id FROM defects GROUP BY id HAVING count(*) > 1)")
    f.expect(shared <= 20 and depot.one("SELECT count(*) FROM defects") == 310, f"serial-keys: {shared} rows share a key")
    def count_listed():
        return depot.one("SELECT count(*) FROM siding.conflicts WHERE kind = 'unique'")
    f.expect(until(lambda: count_listed() == shared, 60, 0.2), f"listed: {count_listed()} of {shared} rows")


@case("promise", "STRICT-10")
def keys_that_a_second_restore_repeats_are_listed(f):
    """An offline tablet is twice restored from one copy, and cannot know what it delivered in between. Every row is kept, and each repeat is listed."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    tablet = f.add("tablet", [f.add("depot", [founder])], (1,))
    tablet.cut()
    back_up(tablet)
    shutil.copytree(f"{tablet.dir}.copy", f"{tablet.dir}.spare")
    restore(tablet)
    tablet.rows(add_defects(100_000))
    tablet.heal()
    f.settle()
    tablet.cut()
    os.rename(f"{tablet.dir}.spare", f"{tablet.dir}.copy")
    restore(tablet)
    tablet.rows(add_defects(100_000))
    tablet.heal()
    f.settle()
    f.expect(founder.one("SELECT count(*) FROM defects") == 200_000, "kept: rows are gone")
    shared = founder.one("SELECT coalesce(sum(n), 0) FROM (SELECT count(*) FROM defects GROUP BY id) AS keys (n) WHERE n > 1")
    f.require(shared, "set-up: no key was repeated")
    def count_listed():
        return founder.one("SELECT count(*) FROM siding.conflicts WHERE kind = 'unique'")
    f.expect(until(lambda: count_listed() == shared, 60, 0.2), f"listed: {count_listed()} of {shared} rows")


@case("held", "STRICT-2")
def offline_tablet_repeats_keys_after_a_disk_snapshot(f):
    """A limit: it must count on as after a crash, and may have used any value that its disk knows of. Both rows are kept and listed."""
    depot, tablet = f.pair(*DEFECTS)
    tablet.rows(add_defects(1))
    snapshot_disk(tablet)
    delivered = set(tablet.rows(f"{add_defects(20_000)} RETURNING id"))
    f.sync()
    tablet.cut()
    revert_disk(tablet)
    repeated = delivered & set(tablet.start().rows(f"{add_defects(10)} RETURNING id"))
    f.require(repeated, "set-up: no key was repeated")
    tablet.heal()
    f.sync()
    wanted = sorted([key for key, in repeated] * 2)
    for node in depot, tablet:
        def listed_keys(node=node):
            return [key for key, in node.rows("SELECT (row_data->>'id')::int FROM siding.conflicts WHERE kind = 'unique' ORDER BY 1")]
        f.expect(until(lambda: listed_keys() == wanted, 60, 0.2), f"listed: {node.name} lists {listed_keys()}, and not {wanted}")
        f.expect(node.one("SELECT count(*) FROM defects") == 20_011, f"kept: rows are gone from {node.name}")
