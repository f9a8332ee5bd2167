"""In PostgreSQL a foreign key's action is itself a trigger, called RI_ConstraintTrigger_a_N."""
from rig import answer, case, expected_failure
from steps_queries import same_as_postgresql
from steps_schema import differs_from_postgresql

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE parts (job int REFERENCES jobs ON DELETE CASCADE)", "CREATE TABLE log (n int)",
        "INSERT INTO jobs VALUES (1)", "INSERT INTO parts VALUES (1)"]


def logs(f, trigger, query, delete, wanted):
    differs_from_postgresql(f, [
        *JOBS, f"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log {query}; RETURN OLD; END'",
        f"CREATE TRIGGER {trigger} FOR EACH ROW EXECUTE FUNCTION note()", delete,
    ], "TABLE log", [(wanted,)])


@case("wrong", "DRIVER-101")
def trigger_depth_counts_a_cascade(f):
    logs(f, "note BEFORE DELETE ON parts", "SELECT pg_trigger_depth()", "DELETE FROM jobs", "2")


@case("held", "DRIVER-101")
def trigger_depth_of_a_direct_delete_is_one(f):
    logs(f, "note BEFORE DELETE ON parts", "SELECT pg_trigger_depth()", "DELETE FROM parts", "1")


@case("wrong", "DRIVER-102")
def trigger_with_an_early_name_archives_children_before_the_cascade(f):
    logs(f, '"Archive" AFTER DELETE ON jobs', "SELECT job FROM parts WHERE job = OLD.id", "DELETE FROM jobs", "1")


@case("held", "DRIVER-102")
def before_trigger_archives_children_before_the_cascade(f):
    logs(f, '"Archive" BEFORE DELETE ON jobs', "SELECT job FROM parts WHERE job = OLD.id", "DELETE FROM jobs", "1")


def delete_under_two_keys(f, older, newer):
    node = f.add("alone")
    node.run([JOBS[0], f"CREATE TABLE parts (job int CONSTRAINT {older} REFERENCES jobs ON DELETE SET NULL)", *JOBS[3:],
              f"ALTER TABLE parts ADD CONSTRAINT {newer} FOREIGN KEY (job) REFERENCES jobs ON DELETE CASCADE", "DELETE FROM jobs"])
    f.expect((got := answer(node, "TABLE parts")) == [(None,)], f"as-postgresql: the older key should have kept the part, and there is {got}")


@case("wrong", "DRIVER-103")
def older_of_two_foreign_keys_acts_first(f):
    delete_under_two_keys(f, "k3", "k2")


@case("held", "DRIVER-103")
def older_of_two_foreign_keys_acts_first_under_the_other_name(f):
    delete_under_two_keys(f, "k2", "k3")


@case("wrong", "DRIVER-102")
def early_triggers_of_several_rows_and_levels_see_what_they_do_in_postgresql(f):
    function = "CREATE FUNCTION {}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN {}; RETURN NULL; END$$"
    counts = "concat_ws(' ', TG_NAME, TG_TABLE_NAME, OLD, (SELECT sum(job) FROM parts), (SELECT count(*) FROM bolts))"
    same_as_postgresql(
        f, JOBS[0], "CREATE TABLE parts (id int PRIMARY KEY, job int REFERENCES jobs ON DELETE CASCADE ON UPDATE CASCADE)",
        "CREATE TABLE bolts (part int REFERENCES parts ON DELETE CASCADE)", "CREATE TABLE notes (job int REFERENCES jobs ON DELETE RESTRICT)",
        "CREATE TABLE log (n serial, seen text)", function.format("look", f"INSERT INTO log (seen) SELECT {counts}"),
        function.format("sign", "INSERT INTO log (seen) SELECT OLD::text"), function.format("tidy", "DELETE FROM notes WHERE job = OLD.id"),
        function.format("adopt", "INSERT INTO jobs VALUES (NEW.job) ON CONFLICT DO NOTHING"),
        'CREATE TRIGGER "Adopt" AFTER INSERT ON parts FOR EACH ROW WHEN (NEW.job < 9) EXECUTE FUNCTION adopt()',
        'CREATE TRIGGER "Clear" AFTER DELETE ON jobs FOR EACH ROW EXECUTE FUNCTION tidy()',
        *(f"CREATE TRIGGER {name} AFTER UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION {body}()"
          for table in ("jobs", "parts") for name, body in [('"Look"', "look"), ("sign", "sign")]),
        "INSERT INTO parts VALUES (1, 1), (2, 2), (3, 3), (4, 1)", "INSERT INTO parts VALUES (5, 5), (9, 9)", "INSERT INTO bolts VALUES (1), (2), (3), (4)",
        "UPDATE jobs SET id = id + 10", "INSERT INTO notes VALUES (12)", "DELETE FROM jobs", *(f"SELECT seen FROM log WHERE n = {n}" for n in range(30)))


@expected_failure
@case("wrong", "DRIVER-102")
def trigger_sees_the_children_of_the_statements_later_rows(f):
    """PostgreSQL fires the first job's trigger before the second job's cascade."""
    logs(f, "note AFTER DELETE ON jobs", "SELECT job FROM parts", "INSERT INTO jobs VALUES (2); INSERT INTO parts VALUES (2); DELETE FROM jobs", "2")
