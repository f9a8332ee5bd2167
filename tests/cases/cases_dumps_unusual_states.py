"""Restores that go wrong part of the way, and dumps of states that only migrations and merges lead to."""
import subprocess

from rig import answer, case, connect, expected_failure, until
from steps_client import url_of
from steps_dumps import DEFECTS, expect_same_tablets, restored
from steps_roles import as_role, is_refused, users

PHOTOS = ["CREATE TABLE photos (id int PRIMARY KEY, defect int CONSTRAINT to_defects REFERENCES defects)", "SELECT siding.set_scope_parent('photos', 'defect')"]


def dump_of(depot, *options):
    return subprocess.run(["pg_dump", *options, url_of(depot)], stdout=subprocess.PIPE, text=True, check=True, timeout=60).stdout


def load(node, text):
    """The errors."""
    said = subprocess.run(["psql", "-qX", url_of(node)], input=text, capture_output=True, text=True, timeout=60).stderr
    return [line for line in said.splitlines() if "ERROR" in line]


@case("hole", "REPORTS-5")
def table_whose_label_fails_in_a_restore_goes_to_no_tablet(f):
    depot, new = f.add("depot"), f.add("restored")
    depot.run(DEFECTS)
    errors = load(new, dump_of(depot).replace('"scope_column","region"', '"scope_column","area"'))
    f.expect(len(errors) == 1, f"fails: {errors}")
    tablet = f.add("tablet", [new], (3,))
    f.sync()
    counts = [answer(node, "SELECT count(*) FROM defects") for node in (new, tablet)]
    f.expect(counts == [[("2",)], [("0",)]], f"private: the depot and the tablet have {counts}")


@case("hole", "REPORTS-1")
def table_whose_restrictive_policy_fails_in_a_restore_shows_no_row(f):
    depot, new = f.add("depot"), f.add("restored")
    depot.run([*users("ann"), "CREATE TABLE seats AS SELECT 1 id", "CREATE TABLE jobs AS SELECT generate_series(1, 2) id", "GRANT SELECT ON jobs, seats TO ann",
               "ALTER TABLE jobs ENABLE ROW LEVEL SECURITY", "CREATE POLICY everyone ON jobs USING (true)", "CREATE POLICY own ON jobs AS RESTRICTIVE USING (id IN (TABLE seats))"])
    new.run(users("ann"))
    f.expect(len(errors := load(new, dump_of(depot, "-t", "jobs"))) == 1, f"fails: {errors}")
    f.expect((got := as_role(new, "ann", "TABLE jobs")) == [], f"hidden: ann sees {got}")


@case("hole", "GRANT-2")
def second_dump_does_not_give_the_superuser_a_definer_whose_owner_the_first_restore_lacked(f):
    depot, first, second = f.add("depot"), f.add("first"), f.add("second")
    depot.run([*users("eve"), "CREATE FUNCTION invite() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT siding.create_invite()'", "ALTER FUNCTION invite OWNER TO eve"])
    load(first, dump_of(depot))
    load(second, dump_of(first))
    second.run(users("clerk"))
    f.expect(is_refused(got := as_role(second, "clerk", "SELECT left(invite(), 4)")), f"no invite: {got}")


@case("wrong", "BOUND-11")
def view_that_names_columns_with_their_schemas_follows_a_rename_and_is_restored(f):
    depot = f.add("depot")
    depot.run(["CREATE SCHEMA auth", "CREATE TABLE auth.users AS SELECT 1 id, 'ann' AS login", "CREATE TABLE public.users AS SELECT 1 id, 'hers' AS phone",
               "CREATE VIEW phones AS SELECT phone FROM public.users WHERE EXISTS (SELECT * FROM auth.users WHERE auth.users.id = public.users.id AND login = 'ann')",
               "ALTER TABLE auth.users RENAME login TO name", "ALTER TABLE auth.users ADD phone text"])
    new, complaint = restored(f, depot)
    got = [answer(node, "TABLE phones") for node in (depot, new)]
    f.expect(got == [[("hers",)]] * 2 and not complaint, f"same: {got} {complaint}")


@case("wrong", "BOUND-8")
def dumped_body_with_parameters_goes_on_calling_the_same_overload(f):
    depot = f.add("depot")
    depot.run(["CREATE FUNCTION kind(numeric) RETURNS text RETURN 'numeric'", "CREATE FUNCTION zone(n int) RETURNS text RETURN kind(n)",
               "CREATE FUNCTION kind(int) RETURNS text RETURN 'int'"])
    new, complaint = restored(f, depot)
    got = [answer(node, "SELECT zone(1)") for node in (depot, new)]
    f.expect(got == [[("numeric",)]] * 2 and not complaint, f"same: {got} {complaint}")


@case("loss", "QUILL-6")
def dump_restores_a_body_with_an_upsert(f):
    """A dump has the routine before the key that its ON CONFLICT needs."""
    depot = f.add("depot")
    depot.run(["CREATE TABLE counts (id int PRIMARY KEY, n int)", "INSERT INTO counts VALUES (1, 1)",
               "CREATE PROCEDURE add(id int) BEGIN ATOMIC INSERT INTO counts VALUES (id, 1) ON CONFLICT (id) DO UPDATE SET n = counts.n + 1; END"])
    new, complaint = restored(f, depot)
    f.expect(not complaint and not new.state("CALL add(1)") and answer(new, "TABLE counts") == [("1", "2")], f"restores: {complaint}")


@case("wrong", "OFFICE-3")
def children_keep_their_scopes_through_a_mode_and_a_dump_after_their_key_was_dropped_for_good(f):
    depot, tablet = f.pair(*DEFECTS, *PHOTOS, "INSERT INTO photos VALUES (1, 1), (2, 2)", "ALTER TABLE photos DROP CONSTRAINT to_defects", scopes=(3,))
    depot.run([f"SELECT siding.set_replication('photos', '{mode}')" for mode in ("depots", "both")])
    expect_same_tablets(f, depot, tablet, "SELECT id FROM photos")


@case("wrong", "BOUND-9")
def restored_children_keep_their_scopes_after_their_key_of_two_columns_was_dropped_for_good(f):
    depot, tablet = f.pair(*DEFECTS, "ALTER TABLE defects ADD UNIQUE (id, region)",
                           "CREATE TABLE photos (id int, defect int, region int, CONSTRAINT to_defects FOREIGN KEY (defect, region) REFERENCES defects (id, region))",
                           "SELECT siding.set_scope_parent('photos', 'defect')", "INSERT INTO photos VALUES (1, 1, 3), (2, 2, 4)",
                           "ALTER TABLE photos DROP CONSTRAINT to_defects", scopes=(3,))
    expect_same_tablets(f, depot, tablet, "SELECT id FROM photos")


@case("loss", "OFFICE-2")
def dump_restores_the_scopes_of_children_beside_a_listed_one_that_names_no_parent(f):
    depot, tablet = f.pair(*DEFECTS, PHOTOS[0], "INSERT INTO photos VALUES (1, 1), (2, 2)", scopes=(3,))
    tablet.cut()
    tablet.run(["INSERT INTO photos VALUES (3, NULL)"])
    depot.run(["SELECT siding.set_scope_parent('photos', 'defect', freeze => true)"])
    tablet.heal()
    f.require(until(lambda: f.sync() and answer(tablet, "SELECT id FROM photos WHERE id = 2") == [], 60, 0.5), "set-up: the rows have not moved")
    expect_same_tablets(f, depot, tablet, "SELECT id FROM photos WHERE id < 3")
    f.expect((got := answer(f.nodes[2], "SELECT count(*) FROM photos")) == [("3",)], f"restores: {got}")


def restore_the_schema_first(f, on_far, on_depot, on_near):
    """The tablet of region 3 must have the photograph 1, and no other."""
    depot, near = f.pair(*DEFECTS, *PHOTOS, "INSERT INTO photos VALUES (1, 1)", scopes=(3,))
    far = f.add("far", [depot], (4,))
    f.settle()
    far.cut()
    far.run(on_far)
    depot.run(on_depot)
    far.heal()
    f.sync()
    near.run(on_near)
    f.sync()
    subprocess.run(["pg_dump", "-Fc", "-f", f.dir / "archive", url_of(depot)], check=True, timeout=60)
    new = f.add("restored")
    for options in ["--schema-only"], ["--data-only", "--disable-triggers"]:
        said = subprocess.run(["pg_restore", "-d", url_of(new), *options, f.dir / "archive"], capture_output=True, text=True, timeout=60).stderr
        f.expect(not said, f"restores: {said[:300]}")
    tablets = [f.add(f"new-{region}", [new], (region,)) for region in (3, 4)]
    f.sync()
    got = [answer(it, "SELECT id FROM photos ORDER BY id") for it in tablets]
    f.expect(got == [[("1",)], [("2",)]], f"scopes: the tablets of regions 3 and 4 have {got}")


@case("loss", "OFFICE-6")
def children_of_twins_keep_their_scopes_if_the_schema_is_restored_first(f):
    restore_the_schema_first(f, ["INSERT INTO defects VALUES (9, 4)", "INSERT INTO photos VALUES (2, 9)"], ["INSERT INTO defects VALUES (9, 3)"], [])


@case("hole", "OFFICE-8")
def orphan_keeps_its_scope_if_the_schema_is_restored_first(f):
    restore_the_schema_first(f, ["INSERT INTO photos VALUES (2, 2)"], ["DELETE FROM defects WHERE id = 2"], ["INSERT INTO defects VALUES (2, 3)"])


def limits_with_a_listed_row(f, *schema):
    depot, tablet = f.pair("CREATE TABLE limits (id int PRIMARY KEY, low int, high int, CHECK (low <= high))", "INSERT INTO limits VALUES (1, 1, 9)", *schema)
    tablet.cut()
    tablet.run(["UPDATE limits SET low = 8"])
    depot.run(["UPDATE limits SET high = 3"])
    tablet.heal()
    f.sync()
    return depot


@case("loss", "BOUND-10")
def listed_row_is_restored_by_inserts_that_pass_over_conflicts(f):
    depot, new = limits_with_a_listed_row(f), f.add("restored")
    errors = load(new, dump_of(depot, "--inserts", "--on-conflict-do-nothing"))
    f.expect((got := answer(new, "TABLE limits")) == [("1", "8", "3")], f"restores: {got} {errors}")


@expected_failure
@case("promise", "OFFICE-6")
def listed_duplicates_are_restored_by_single_inserts_after_the_schema(f):
    """Nothing tells the second of two duplicates from a second run of the restore, so it fails."""
    depot, tablet = f.pair("CREATE TABLE parts (id int PRIMARY KEY)")
    tablet.cut()
    for node in depot, tablet:
        node.run(["INSERT INTO parts VALUES (1)"])
    tablet.heal()
    f.sync()
    errors = load(new := f.add("restored"), dump_of(depot, "--schema-only") + dump_of(depot, "--data-only", "--inserts"))
    f.expect((got := answer(new, "TABLE parts")) == [("1",)] * 2, f"restores: {got} {errors}")


@case("wrong", "OFFICE-9")
def dump_that_begins_during_a_migration_has_the_views_and_the_rights_of_one_moment(f):
    depot = f.add("depot")
    depot.run([*users("ann"), "CREATE TABLE pay (name text, sum int)", "CREATE VIEW staff AS SELECT name, sum FROM pay"])
    with connect(depot.port) as migration:
        migration.execute("BEGIN; LOCK pay; CREATE OR REPLACE VIEW staff AS SELECT name, 0 AS sum FROM pay; GRANT SELECT ON staff TO ann; CREATE TABLE steps ()")
        dump = subprocess.Popen(["pg_dump", url_of(depot)], stdout=subprocess.PIPE, text=True)
        until(lambda: depot.one("SELECT count(*) FROM pg_locks WHERE NOT granted") or dump.poll() is not None, 30)
        migration.execute("COMMIT")
    text = dump.communicate(timeout=60)[0]
    parts = ["0 AS sum" in text, "TO ann" in text, "public.steps" in text]
    f.expect(dump.returncode or len(set(parts)) == 1, f"snapshot: of the view, the grant and the table, the dump has {parts}")


@case("wrong", "BOUND-9")
def rule_of_a_dropped_key_of_two_columns_outlasts_two_restores_and_places_new_rows(f):
    """Its columns have awkward names, and another order than the parent's index."""
    depot, first, second = f.add("depot"), f.add("first"), f.add("second")
    depot.run([*DEFECTS, "ALTER TABLE defects ADD UNIQUE (region, id)",
               'CREATE TABLE photos (id int, "a" int, "a, ""b"")" int, CONSTRAINT to_defects FOREIGN KEY ("a, ""b"")", a) REFERENCES defects (id, region))',
               "SELECT siding.set_scope_parent('photos', 'a')", "INSERT INTO photos VALUES (1, 3, 1), (2, 4, 2)", "ALTER TABLE photos DROP CONSTRAINT to_defects"])
    f.expect(not (errors := load(first, dump_of(depot)) + load(second, dump_of(first))), f"restores: {errors}")
    tablet = f.add("tablet", [second], (3,))
    second.run(["INSERT INTO photos VALUES (3, 3, 1), (4, 4, 2)"])
    f.sync(tablet)
    f.expect((got := tablet.rows("SELECT id FROM photos ORDER BY id")) == [(1,), (3,)], f"scopes: the tablet has {got}")
