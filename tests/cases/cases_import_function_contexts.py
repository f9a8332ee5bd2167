"""What an imported function learns of its owner and its table must stay the same, or be in the import's report."""
from rig import case, connect
from steps_client import run_import
from steps_photos import postgres
from steps_queries import outcome

DEFINER = "CREATE ROLE auditor; CREATE FUNCTION signer() RETURNS text SECURITY DEFINER LANGUAGE sql AS 'SELECT current_user::text'"
OWNER = "ALTER FUNCTION signer OWNER TO auditor"
AUDIT = """CREATE TABLE log (source text);
    CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (TG_TABLE_NAME); RETURN NULL; END';
    CREATE TRIGGER note AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION note()"""
PARTITIONS = "CREATE TABLE readings (year int) PARTITION BY LIST (year); CREATE TABLE readings_2020 PARTITION OF readings FOR VALUES IN (2020)"
WRITE = "INSERT INTO readings VALUES (2020); TABLE log"


def answers_alike_or_is_named(f, schema, query, word=None):
    depot = f.add("depot")
    depot.rows("CREATE USER auditor SUPERUSER")
    with postgres() as (url, source), connect(depot.port) as ours:
        source.execute(schema)
        f.require((done := run_import(f, url, depot)).returncode == 0, f"imports: {done.stderr}")
        got, wanted = outcome(ours, query), outcome(source, query)
    f.expect(got == wanted or word and word in done.stdout, f"same-or-named: it gives {got}, not {wanted}, and the report has no {word}")


@case("wrong", "DRIVER-237")
def imported_definer_names_its_owner(f):
    answers_alike_or_is_named(f, f"{DEFINER}; {OWNER}", "SELECT signer()", "current_user")


@case("held", "DRIVER-237")
def imported_definer_names_an_owner_that_is_set_afterwards(f):
    answers_alike_or_is_named(f, DEFINER, f"{OWNER}; SELECT signer()", "current_user")


@case("wrong", "DRIVER-238")
def imported_trigger_names_its_partition(f):
    answers_alike_or_is_named(f, f"{PARTITIONS}; {AUDIT}", WRITE, "TG_TABLE_NAME")


@case("wrong", "DRIVER-238")
def imported_trigger_names_its_partition_whatever_the_report_says(f):
    answers_alike_or_is_named(f, f"{PARTITIONS}; {AUDIT}", WRITE)


@case("held", "DRIVER-238")
def imported_trigger_names_its_plain_table(f):
    answers_alike_or_is_named(f, f"CREATE TABLE readings (year int); {AUDIT}", WRITE, "TG_TABLE_NAME")
