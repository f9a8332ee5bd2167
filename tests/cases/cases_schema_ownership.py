"""The right to change the schema: borrowing it, losing its holder, and taking it."""
import shutil
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from rig import answer, case, connect, fleet, listed, now, until
from steps_promises import siding
from steps_schema import arrives, ask, in_background, take_schema, two_depots

NOTES = "CREATE TABLE notes (id int PRIMARY KEY, body text)"
COLUMNS = "SELECT string_agg(attname, ' ' ORDER BY attname) FROM pg_attribute WHERE attrelid = 'notes'::regclass AND attnum > 2 AND NOT attisdropped"
CLIENTS = Path(__file__).parent.parent / "clients"
LOST_A_RACE, MET_A_DUPLICATE = 3, 4
DJANGO_KEYS = {"auth_permission": "content_type_id, codename", "django_content_type": "app_label, model", "django_site": "id"}


def refusal(node, sql, patience="300ms"):
    with connect(node.port) as conn:
        conn.execute(f"SET lock_timeout = '{patience}'")
        try:
            conn.execute(sql)
        except fleet.psycopg.Error as error:
            return f"{error.sqlstate} {error.diag.message_primary}"
    return "accepted"


def expect_refused(f, node, sql, holder, patience="300ms"):
    got = refusal(node, sql, patience)
    f.expect(got.startswith("55P03") and f'"{holder}"' in got, f"refused: {sql} on {node.name} gives {got}")


def expect_all_may_change(f, depots, earlier=()):
    for depot in depots:
        f.expect(not (state := depot.state(f"ALTER TABLE notes ADD by_{depot.name} int")), f"goes-on: {depot.name} gets {state}")
    for depot in depots:
        arrives(f, depot, COLUMNS, [(" ".join(sorted([*earlier, *(f"by_{it.name}" for it in depots)])),)])
        f.expect(not listed(depot), f"nothing-listed: {listed(depot)}")


def expect_no_fork(f):
    checkers = [node.name for node in f.nodes if "checked the schema" in Path(f"{node.dir}.log").read_text()]
    f.expect(not checkers, f"no-fork: {checkers} had to check the schema")


@contextmanager
def writing_notes(f, nodes):
    """Each node inserts all the while. No insert may fail, and every depot must get them all."""
    def write(number, node):
        with connect(node.port) as conn:
            count = 0
            while not is_over.wait(0.01):
                conn.execute(f"INSERT INTO notes (id) VALUES ({number * 1_000_000 + count})")
                count += 1
            return count

    is_over = threading.Event()
    with ThreadPoolExecutor(len(nodes)) as pool:
        writers = [pool.submit(write, number, node) for number, node in enumerate(nodes)]
        try:
            yield
        finally:
            is_over.set()
    total = sum(writer.result() for writer in writers)
    for node in f.nodes:
        arrives(f, node, "SELECT count(*) FROM notes", [(str(total),)])


def back_up(f, node):
    siding(f, "backup", "--data", node.dir, f"{node.dir}.backup")


def restore(f, node):
    node.kill()
    shutil.rmtree(node.dir)
    siding(f, "restore", "--data", node.dir, f"{node.dir}.backup")
    node.start()


@case("stuck", "DEFAULT-6")
def two_depots_changes_make_a_table_refuse_rows(f):
    """A depot that is cut off from the owner changes rows and temporary objects, and nothing else."""
    north, south = two_depots(f, "CREATE TABLE gauges (id int, width text)")
    south.cut()
    north.rows("ALTER TABLE gauges ALTER width TYPE int USING width::int")
    expect_refused(f, south, "ALTER TABLE gauges ALTER width SET DEFAULT 'none'", "north", patience=0)
    south.run(["INSERT INTO gauges VALUES (2, '3')", "CREATE TEMP TABLE scratch (n serial PRIMARY KEY)", "CREATE TABLE IF NOT EXISTS gauges (id int)", "TRUNCATE gauges"])
    south.heal()
    f.sync()
    for node in north, south:
        f.expect((got := answer(node, "INSERT INTO gauges (id) VALUES (1) RETURNING id")) == [("1",)], f"works: {got}")
    f.expect((state := south.state("ALTER TABLE gauges ALTER width SET DEFAULT 'none'")) == "22P02", f"as-postgresql: {state}")


@case("wrong", "PROM-222")
def two_depots_give_a_table_its_scopes(f):
    """A scope rule needs the right too. Of two connected depots that set it at once, the second finds it set."""
    rule = "SELECT siding.set_scope_column('defects', 'region')"
    north, south = two_depots(f, "CREATE TABLE defects (id int PRIMARY KEY, region int NOT NULL)", "INSERT INTO defects VALUES (1, 2)")
    south.cut()
    south.rows("UPDATE defects SET region = 3")
    expect_refused(f, south, rule, "north")
    south.heal()
    f.sync()
    with ThreadPoolExecutor(2) as pool:
        states = list(pool.map(lambda node: node.state(rule), [north, south]))
    f.expect(states == [None, None], f"accepted: {states}")
    for node in north, south:
        arrives(f, node, "TABLE defects", [("1", "3")])


@case("held")
def borrower_keeps_the_right_until_its_transaction_ends(f):
    """Two depots reach each other only through the owner. One that waits is checked against what the other has committed."""
    north, south = two_depots(f, NOTES)
    east = f.add("east", [north])
    f.settle()
    with connect(south.port) as first, connect(east.port) as second:
        for ending, outcome in ("ROLLBACK", "ALTER TABLE"), ("COMMIT", "ERROR 42701"):
            sql = f"ALTER TABLE notes ADD before_{ending} int"
            first.execute(f"BEGIN; {sql}")
            expect_refused(f, north, sql, "south")
            finish = in_background(second, sql)
            first.execute(ending)
            f.expect((got := finish()) == outcome, f"in-turn: after a {ending}, the other gets {got}")
    expect_all_may_change(f, [north, south, east], ["before_commit", "before_rollback"])


@case("promise", "FLAKY-5")
def change_that_is_overtaken_before_it_needs_the_right_runs_again(f):
    """The domain's check holds one depot's statement up, after it has read the table, until the other's change has arrived."""
    gate = "CREATE FUNCTION gate() RETURNS bool LANGUAGE plpgsql AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN true; END'"
    north, south = two_depots(f, NOTES, "INSERT INTO notes VALUES (1)", gate, "CREATE DOMAIN gated AS int CHECK (gate())")
    with connect(south.port) as keeper, connect(south.port) as conn:
        keeper.execute("SELECT pg_advisory_lock(1)")
        finish = in_background(conn, "ALTER TABLE notes ADD by_south gated")
        arrives(f, south, "SELECT count(*) FROM pg_locks WHERE NOT granted", [("1",)])
        north.rows("ALTER TABLE notes ADD by_north int")
        arrives(f, south, COLUMNS, [("by_north",)])
        keeper.execute("SELECT pg_advisory_unlock(1)")
        f.require((got := finish()) == "ALTER TABLE", f"in-turn: {got}")
    for depot in north, south:
        arrives(f, depot, COLUMNS, [("by_north by_south",)])
    expect_no_fork(f)


def holder_fails(f, is_owner, fault):
    """A depot is in the midst of a change, after one that its backup lacks, while tablets write."""
    north, south = two_depots(f, NOTES)
    tablets = [f.add(f"tablet{n}", [north, south], (n,)) for n in (1, 2)]
    f.settle()
    holder = north if is_owner else south
    with writing_notes(f, tablets):
        with connect(holder.port) as conn:
            conn.execute("BEGIN; ALTER TABLE notes ADD committed int")
            back_up(f, holder)
            conn.execute("COMMIT")
        f.settle()
        conn = connect(holder.port)
        conn.execute("BEGIN; ALTER TABLE notes ADD unfinished int")
        fault(holder)
        f.settle()
        expect_all_may_change(f, [north, south], ["committed"])
    expect_no_fork(f)


def restart(node):
    node.kill()
    node.start()


@case("held")
def borrower_is_killed(f):
    """Its next start returns the right."""
    holder_fails(f, False, restart)


@case("held")
def owner_is_killed(f):
    """It is still the owner when it starts."""
    holder_fails(f, True, restart)


@case("held")
def borrower_is_restored(f):
    """Its backup has an earlier loan, and not the one that is open."""
    holder_fails(f, False, lambda node: restore(f, node))


@case("held")
def owner_is_restored(f):
    """It hears of its own later changes before it makes another."""
    holder_fails(f, True, lambda node: restore(f, node))


@case("held")
def holder_is_paused(f):
    """Each depot in turn is paused for longer than the other waits. Its change commits afterwards."""
    north, south = two_depots(f, NOTES)
    tablet = f.add("tablet", [north, south], (1,))
    f.settle()
    with writing_notes(f, [tablet]):
        for holder, other in (south, north), (north, south):
            with connect(holder.port) as conn:
                conn.execute(f"BEGIN; ALTER TABLE notes ADD paused_{holder.name} int")
                holder.proc.send_signal(signal.SIGSTOP)
                expect_refused(f, other, "ALTER TABLE notes ADD refused int", holder.name, patience=0)
                holder.proc.send_signal(signal.SIGCONT)
                conn.execute("COMMIT")
            f.settle()
        expect_all_may_change(f, [north, south], ["paused_north", "paused_south"])
    expect_no_fork(f)


def holder_is_removed(f, holder_name, removal):
    north, south = two_depots(f, NOTES)
    east = f.add("east", [north, south])
    f.settle()
    holder, other = (north, south) if holder_name == "north" else (south, north)
    conn = connect(holder.port)
    conn.execute("BEGIN; ALTER TABLE notes ADD unfinished int")
    f.settle()
    holder.kill()
    other.rows(removal)
    expect_all_may_change(f, [other, east])


@case("held")
def owner_is_revoked(f):
    """Its heir owns the schema."""
    holder_is_removed(f, "north", "SELECT siding.revoke('north', force => true)")


@case("held")
def owner_is_narrowed(f):
    """The same if it is left some scopes."""
    holder_is_removed(f, "north", "SELECT siding.set_scopes('north', ARRAY['1'])")


@case("held")
def borrower_is_revoked(f):
    """The right goes back to the owner."""
    holder_is_removed(f, "south", "SELECT siding.revoke('south', force => true)")


@case("held")
def schema_is_taken_from_a_borrower(f):
    """A transaction that hears of it cannot commit. The former owner then needs the new one."""
    north, south = two_depots(f, NOTES)
    with connect(south.port) as conn:
        conn.execute("BEGIN; ALTER TABLE notes ADD overtaken int")
        north.rows("SELECT siding.take_schema()")
        f.settle()
        f.expect((got := ask(conn, "COMMIT")) == "ERROR 40001", f"void: {got}")
    south.rows("SELECT siding.take_schema()")
    f.settle()
    south.cut()
    expect_refused(f, north, "ALTER TABLE notes ADD refused int", "south")
    south.heal()
    f.settle()
    expect_all_may_change(f, [north, south])


@case("stuck", "DEFAULT-6")
def only_depot_is_restored_and_contradicts_itself(f):
    """A tablet brings back a default that the depot had lost, and that no longer fits. It is dropped, and listed until it is dismissed."""
    depot, tablet = f.pair(NOTES)
    back_up(f, depot)
    depot.rows("ALTER TABLE notes ALTER body SET DEFAULT 'none'")
    f.settle()
    tablet.cut()
    restore(f, depot)
    depot.rows("ALTER TABLE notes ALTER body TYPE int USING body::int")
    tablet.heal()
    for number, node in enumerate([depot, tablet]):
        arrives(f, node, "SELECT kind, table_name, row_data ->> 'sql' FROM siding.conflicts",
                [("schema", "notes", "ALTER TABLE public.notes ALTER body SET DEFAULT 'none'::pg_catalog.text")])
        f.expect(not (state := node.state(f"INSERT INTO notes VALUES ({number})")), f"writable: {state}")
    tablet.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    arrives(f, depot, "TABLE siding.conflicts", [])


@case("held")
def check_waits_for_a_clients_lock(f):
    """A transaction on the owner has read the table that the check must change. Rows sync meanwhile, and the check follows."""
    north, south = two_depots(f, NOTES)
    south.cut()
    north.run(["ALTER TABLE notes ALTER body SET DEFAULT 'none'", "INSERT INTO notes VALUES (1, '1')"])
    take_schema(south)
    south.rows("ALTER TABLE notes ALTER body TYPE int USING body::int")
    with connect(south.port) as reader:
        reader.execute("BEGIN; TABLE notes")
        south.heal()
        arrives(f, south, "TABLE notes", [("1", "1")])
        f.expect((got := refusal(south, "CREATE TABLE early ()")).startswith("55P03"), f"checked-first: {got}")
    f.expect(until(lambda: listed(north), 40), "listed: the default is not")


def migrate(f, client, depot):
    """A run that loses a race fails as a second one does in PostgreSQL, and is started again. Tells whether it has met a duplicate."""
    url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{depot.port}/siding"
    end = now() + 120
    while (done := subprocess.run(["/usr/bin/python3", CLIENTS / client, url], capture_output=True, text=True)).returncode == LOST_A_RACE and now() < end:
        f.note(depot.name, done.stdout.strip())
    f.expect(done.returncode in (0, MET_A_DUPLICATE), f"migrates: {depot.name}: {done.stdout} {done.stderr[-400:]}")
    return done.returncode == MET_A_DUPLICATE


def expect_only_duplicates_listed(f, depots, keys):
    """Each depot may have written a row with one of these keys. Both rows are then listed, and no other is. Gives their tables."""
    wanted = []
    for table, key in sorted(keys.items()):
        if pairs := depots[0].rows(f"SELECT count(*) FROM {table} GROUP BY {key} HAVING count(*) > 1"):
            f.expect(set(pairs) == {(2,)}, f"once-on-each: {table} has keys {pairs} times")
            wanted += [("unique", table, depot.name, str(len(pairs))) for depot in depots]
    for depot in depots:
        arrives(f, depot, "SELECT kind, table_name, written_by, count(DISTINCT row_id) FROM siding.conflicts GROUP BY 1, 2, 3 ORDER BY 1, 2, 3", wanted)
    f.note("duplicates:", wanted)
    return {table for _, table, _, _ in wanted}


def migrate_on_both(f, client, tables, keys):
    """`keys` are those of the rows that the client writes in transactions without DDL."""
    depots = two_depots(f, NOTES)
    tablets = [f.add(f"tablet{n}", [depot], (n,)) for n, depot in enumerate(depots, 1)]
    f.settle()
    with writing_notes(f, tablets), ThreadPoolExecutor(2) as pool:
        met_duplicates = list(pool.map(lambda depot: migrate(f, client, depot), depots))
    f.sync()
    f.expect(not (dropped := answer(depots[0], "SELECT * FROM siding.conflicts WHERE kind = 'schema'")), f"nothing-dropped: {dropped}")
    expect_no_fork(f)
    doubled = expect_only_duplicates_listed(f, depots, keys)
    f.expect("django_content_type" in doubled or not any(met_duplicates), "migrates: a run has met a duplicate that is not there")
    f.expect(not migrate(f, client, f.add("alone")), "migrates: a run by itself has met a duplicate")
    f.agree(f.nodes, ["SELECT table_name, column_name, data_type, character_maximum_length, is_nullable, column_default FROM information_schema.columns "
                      "WHERE table_schema = 'public' AND table_name <> 'notes' ORDER BY 1, 2",
                      "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' AND tablename <> 'notes' ORDER BY 1",
                      "SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname <> 'notes_pkey' ORDER BY 1", *tables], 5)


@case("held")
def django_migrates_on_two_depots_at_once(f):
    """Every node ends with the schema that one run gives."""
    migrate_on_both(f, "migrate_with_django.py", ["SELECT DISTINCT app, name FROM django_migrations ORDER BY 1, 2"], DJANGO_KEYS)


@case("held")
def djangos_last_step_runs_on_both_depots(f):
    """The rare outcome of that race, forced by a cut. The step only writes rows, and those that it writes twice are listed."""
    depots = north, south = two_depots(f)
    migrate(f, "migrate_with_django.py", north)
    north.run(["DELETE FROM auth_permission", "DELETE FROM django_content_type", "DELETE FROM django_site"])
    f.settle()
    south.cut()
    f.expect(not any(migrate(f, "migrate_with_django.py", depot) for depot in depots), "migrates: a depot that is apart has met a duplicate")
    south.heal()
    f.sync()
    f.expect((got := expect_only_duplicates_listed(f, depots, DJANGO_KEYS)) == {"django_content_type", "django_site"}, f"on-both: {got}")
    f.expect(migrate(f, "migrate_with_django.py", north), "kept: the next run meets no duplicate")


@case("held")
def alembic_migrates_on_two_depots_at_once(f):
    """The same, and each step's change of the rows is made once."""
    migrate_on_both(f, "migrate_with_alembic.py", ["TABLE alembic_version", "SELECT * FROM limits ORDER BY id"], {})
