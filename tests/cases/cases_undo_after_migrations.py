"""An undo of a transaction whose tables have been altered since."""
from rig import answer, case, until
from steps_merges import pause, resume
from steps_policies import STOCK, is_refused, last_id, undo


def undo_after_a_new_type(f, migration, *before):
    depot, _ = f.pair(*STOCK, *before, "DELETE FROM stock WHERE id = 2; UPDATE stock SET qty = 0, note = 'wrong'")
    mistake = last_id(depot)
    depot.run([migration])
    if not is_refused(f, depot, mistake, "stock"):
        warnings, found = undo(depot, mistake), depot.rows("SELECT qty, note FROM stock ORDER BY id")
        f.expect(warnings or found == [(100, "old")] * 2, f"exact: the undo leaves {found}, with no error or warning")


@case("wrong", "CORE-204")
def undo_is_exact_or_says_so_after_a_column_was_replaced_by_its_copy(f):
    undo_after_a_new_type(f, "ALTER TABLE stock ADD copy varchar(80); UPDATE stock SET copy = note; "
                             "ALTER TABLE stock DROP note; ALTER TABLE stock RENAME copy TO note")


@case("wrong", "CORE-204")
def undo_is_exact_or_says_so_after_a_column_was_replaced_by_one_that_was_added_earlier(f):
    undo_after_a_new_type(f, "UPDATE stock SET copy = note; ALTER TABLE stock DROP note; ALTER TABLE stock RENAME copy TO note",
                          "ALTER TABLE stock ADD copy varchar(80)")


@case("held", "CORE-204")
def undo_is_exact_or_says_so_after_a_column_changed_its_type(f):
    undo_after_a_new_type(f, "ALTER TABLE stock ALTER note TYPE varchar(80)")


def undo_a_mass_delete_after_a_first_rule(f, is_tablet_away):
    depot, tablet = f.pair("CREATE TABLE sites (id int PRIMARY KEY, region int)", "CREATE TABLE jobs (id int PRIMARY KEY, site int REFERENCES sites)",
                           "INSERT INTO sites VALUES (1, 1)", "INSERT INTO jobs SELECT generate_series(1, 200), 1", "DELETE FROM jobs")
    mistake = last_id(depot)
    if is_tablet_away:
        pause(tablet)
    depot.rows(f"SELECT siding.set_scope_column('sites', 'region', freeze => {is_tablet_away})")
    depot.rows("SELECT siding.set_scope_parent('jobs', 'site')")
    said = answer(depot, f"SELECT siding.undo('{mistake}')")
    f.expect(said == [("200",)], f"undone: {said}")
    resume(tablet)
    f.require(until(lambda: not depot.rows("SELECT 1 FROM siding.rules WHERE rule = 'closed_rows'"), 60), "moved: rows stay closed")
    other = f.add("other", [depot], (2,))
    f.settle()
    counts = [node.one("SELECT count(*) FROM jobs") for node in (depot, tablet, other)]
    f.expect(counts == [200, 200, 0], f"in-its-scope: the depot and the tablets of the two scopes have {counts} jobs")


@case("stuck", "CORE-205")
def mass_delete_is_undone_under_a_closed_parent(f):
    undo_a_mass_delete_after_a_first_rule(f, True)


@case("held", "CORE-205")
def mass_delete_is_undone_under_a_parent_that_has_moved_to_its_scope(f):
    undo_a_mass_delete_after_a_first_rule(f, False)


def undo_against_a_new_check(f, migration):
    depot, _ = f.pair("CREATE DOMAIN depth AS int", "CREATE TABLE readings (id int PRIMARY KEY, mm depth)",
                      "INSERT INTO readings VALUES (1, -1)", "UPDATE readings SET mm = 5")
    repair = last_id(depot)
    depot.rows(migration)
    state = depot.state(f"SELECT siding.undo('{repair}')")
    f.expect(state in ("23514", "55000"), f"checks: the undo gave {state}, and left {depot.rows('SELECT mm FROM readings')}")


@case("wrong", "CORE-206")
def undo_heeds_the_check_of_a_domain(f):
    undo_against_a_new_check(f, "ALTER DOMAIN depth ADD CHECK (VALUE > 0)")


@case("wrong", "CORE-206")
def undo_heeds_a_domain_within_an_array_or_a_record(f):
    """PostgreSQL adds no check to such a domain, so the check is made on the other side of a fork."""
    depot = f.add("depot")
    depot.rows("CREATE DOMAIN depth AS int")
    second = f.add("second", [depot])
    f.settle()
    second.cut()
    depot.rows("CREATE TYPE span AS (note text, mm depth)")
    repairs = {}
    for n, (kind, value) in enumerate([("depth[]", "{1,-1}"), ("span", "(a,-1)"), ("span[]", '{"(a,-1)"}')]):
        depot.run([f"CREATE TABLE readings{n} (mm {kind})", f"INSERT INTO readings{n} VALUES ('{value}')", f"UPDATE readings{n} SET mm = NULL"])
        repairs[kind] = last_id(depot)
    second.run(["SELECT siding.take_schema()", "ALTER DOMAIN depth ADD CHECK (VALUE > 0)"])
    second.heal()
    f.sync()
    for kind, repair in repairs.items():
        state = depot.state(f"SELECT siding.undo('{repair}')")
        f.expect(state in ("23514", "55000"), f"checks: the undo of a {kind} gave {state}")


@case("held", "CORE-206")
def undo_heeds_the_check_of_a_table(f):
    undo_against_a_new_check(f, "ALTER TABLE readings ADD CHECK (mm > 0)")
