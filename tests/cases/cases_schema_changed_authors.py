"""Defaults and checks whose author has changed, is unknown, or is not the only one that matters."""
from rig import answer, case, expected_failure, listed, until
from steps_collisions import apart
from steps_dumps import restored
from steps_roles import users


# The role that has added a serial column no longer has rights on its sequence.
def add_a_serial_and_then(f, author, afterwards):
    depot, tablet = f.pair(*users("own", "heir", "deploy"), "GRANT own TO deploy", "GRANT CREATE ON SCHEMA public TO own",
                           "CREATE TABLE jobs (id int PRIMARY KEY)", "ALTER TABLE jobs OWNER TO own")
    apart(f, depot, tablet, [f"SET ROLE {author}", "ALTER TABLE jobs ADD ref bigserial", "RESET ROLE", *afterwards], ["INSERT INTO jobs VALUES (1)"])
    f.expect(until(lambda: depot.one("SELECT ref FROM jobs") is not None, 10), f"default: the NOT NULL column stays NULL, with {listed(depot)}")


@case("wrong", "LEDGE-1")
def late_row_gets_its_serial_after_the_table_has_a_new_owner(f):
    add_a_serial_and_then(f, "own", ["ALTER TABLE jobs OWNER TO heir"])


@case("wrong", "LEDGE-1")
def late_row_gets_its_serial_after_the_deploying_role_has_lost_its_rights(f):
    add_a_serial_and_then(f, "deploy", ["REVOKE own FROM deploy"])


@case("held")
def late_row_gets_its_serial_while_the_deploying_role_has_its_rights(f):
    add_a_serial_and_then(f, "deploy", [])


# Every client has the usual path, so `limits` means the one in `public`. The table's schema has one of that name too.
def two_tables_of_limits(yards):
    return ["CREATE TABLE limits (mph int)", "INSERT INTO limits VALUES (125)", "CREATE SCHEMA yard",
            f"CREATE TABLE yard.{yards} (mph int)", f"INSERT INTO yard.{yards} VALUES (20)"]


def upgrade_before_a_late_row_comes(f, yards):
    f.adds_previous = True
    depot, tablet = f.pair(*two_tables_of_limits(yards), "CREATE TABLE yard.defects (id int PRIMARY KEY)", "INSERT INTO yard.defects VALUES (1)",
                           "CREATE FUNCTION usual() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT mph FROM limits); END'")
    tablet.cut()
    depot.run(["ALTER TABLE yard.defects ADD mph int DEFAULT usual()"])
    tablet.run(["INSERT INTO yard.defects VALUES (2)"])
    depot.upgrade()
    tablet.heal()
    f.sync()
    query = "SELECT id, mph FROM yard.defects ORDER BY id"
    f.expect(until(lambda: answer(depot, query) == [("1", "125"), ("2", "125")], 10), f"as-if-before: {answer(depot, query)}, with {listed(depot)}")


@case("wrong", "LEDGE-2")
def default_of_the_previous_release_reads_the_table_that_every_client_means(f):
    upgrade_before_a_late_row_comes(f, "limits")


@case("held")
def default_of_the_previous_release_reads_its_table_if_that_has_no_namesake(f):
    upgrade_before_a_late_row_comes(f, "yard_limits")


FITS = "CREATE FUNCTION fits(a int, b int) RETURNS bool STABLE LANGUAGE plpgsql AS 'BEGIN RETURN a + b <= (SELECT mph FROM limits); END'"
RUNS = [FITS, "CREATE TABLE yard.runs (id int PRIMARY KEY, a int, b int, CHECK (fits(a, b)))"]


def merge_a_sound_run(f, depot, tablet):
    depot.run(["INSERT INTO yard.runs VALUES (1, 1, 1)"])
    f.sync()
    apart(f, depot, tablet, ["UPDATE yard.runs SET a = 15"], ["UPDATE yard.runs SET b = 15"])


def upgrade_with_a_sound_run(f, yards):
    f.adds_previous = True
    depot, tablet = f.pair(*two_tables_of_limits(yards), *RUNS)
    merge_a_sound_run(f, depot, tablet)
    f.require(not listed(depot), f"set-up: the previous release lists {listed(depot)}")
    depot.upgrade()
    f.expect(not listed(depot), f"only-broken-rows: 15 + 15 is under 125, but the depot lists {listed(depot)}")


@case("wrong", "LEDGE-2")
def upgrade_lists_no_sound_row_if_its_schema_has_a_namesake_of_the_checks_table(f):
    upgrade_with_a_sound_run(f, "limits")


@case("held")
def upgrade_lists_no_sound_row_if_the_checks_table_has_no_namesake(f):
    upgrade_with_a_sound_run(f, "yard_limits")


@case("wrong", "LEDGE-2")
def restored_check_reads_the_table_that_every_client_means(f):
    first = f.add("first")
    first.run([*two_tables_of_limits("limits"), *RUNS])
    depot, complaint = restored(f, first)
    f.require(not complaint, f"set-up: {complaint[:200]}")
    tablet = f.add("tablet", [depot], (1,))
    merge_a_sound_run(f, depot, tablet)
    f.expect(not listed(depot), f"only-broken-rows: 15 + 15 is under 125, but the depot lists {listed(depot)}")


# A check's function runs as the owner of the table that it reads, whose policy hides no row.
def merge_under_a_definers_check(f, guards):
    depot, tablet = f.pair(*users("keeper"), *two_tables_of_limits("yard_limits"), *RUNS, "ALTER FUNCTION fits SECURITY DEFINER",
                           "ALTER FUNCTION fits OWNER TO keeper", "ALTER TABLE limits OWNER TO keeper",
                           "ALTER TABLE limits ENABLE ROW LEVEL SECURITY", "CREATE POLICY all_read ON limits FOR SELECT USING (true)", *guards)
    merge_a_sound_run(f, depot, tablet)
    f.expect(not listed(depot), f"only-broken-rows: 15 + 15 is under 125, but the depot lists {listed(depot)}")


@case("wrong", "LEDGE-6")
def sound_row_is_not_listed_if_a_definers_check_reads_under_a_forced_policy(f):
    merge_under_a_definers_check(f, ["ALTER TABLE limits FORCE ROW LEVEL SECURITY"])


@case("held")
def sound_row_is_not_listed_if_a_definers_check_passes_the_policy(f):
    merge_under_a_definers_check(f, [])


# The migration has `citext` on its path, and the tablet's client does not.
def insert_two_spellings_without_citext(f, upgrades_tablet):
    f.adds_previous = True
    depot, tablet = f.pair()
    for node in [depot, tablet][:1 + upgrades_tablet]:
        node.upgrade()
    depot.run(["CREATE SCHEMA extensions", "CREATE EXTENSION citext SCHEMA extensions", "SET search_path = public, extensions",
               "CREATE FUNCTION differ(a citext, b citext) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN a <> b; END'",
               "CREATE TABLE permits (id int PRIMARY KEY, worker citext, checker citext, CHECK (differ(worker, checker)))"])
    f.sync()
    tablet.run(["INSERT INTO permits VALUES (1, 'Ann', 'ann')"])
    f.sync()
    f.expect(not listed(depot), f"only-broken-rows: the row met its check, but the depot lists {listed(depot)} and the tablet {listed(tablet)}")


@expected_failure
@case("wrong", "LEDGE-7")
def row_that_the_previous_release_accepted_without_citext_is_not_listed(f):
    insert_two_spellings_without_citext(f, upgrades_tablet=False)


@case("held")
def row_that_this_release_accepted_without_citext_is_not_listed(f):
    insert_two_spellings_without_citext(f, upgrades_tablet=True)
