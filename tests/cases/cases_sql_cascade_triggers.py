"""In PostgreSQL a foreign key's action is itself a trigger, called RI_ConstraintTrigger_a_N."""
from rig import answer, case, expected_failure
from steps_schema import differs_from_postgresql

JOBS = ["CREATE TABLE jobs (id int PRIMARY KEY)", "CREATE TABLE parts (job int REFERENCES jobs ON DELETE CASCADE)", "CREATE TABLE log (n int)",
        "INSERT INTO jobs VALUES (1)", "INSERT INTO parts VALUES (1)"]


def logs(f, trigger, query, delete, wanted):
    differs_from_postgresql(f, [
        *JOBS, f"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log {query}; RETURN OLD; END'",
        f"CREATE TRIGGER {trigger} FOR EACH ROW EXECUTE FUNCTION note()", delete,
    ], "TABLE log", [(wanted,)])


@expected_failure
@case("wrong", "DRIVER-101")
def trigger_depth_counts_a_cascade(f):
    logs(f, "note BEFORE DELETE ON parts", "SELECT pg_trigger_depth()", "DELETE FROM jobs", "2")


@case("held", "DRIVER-101")
def trigger_depth_of_a_direct_delete_is_one(f):
    logs(f, "note BEFORE DELETE ON parts", "SELECT pg_trigger_depth()", "DELETE FROM parts", "1")


@expected_failure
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


@expected_failure
@case("wrong", "DRIVER-103")
def older_of_two_foreign_keys_acts_first(f):
    delete_under_two_keys(f, "k3", "k2")


@case("held", "DRIVER-103")
def older_of_two_foreign_keys_acts_first_under_the_other_name(f):
    delete_under_two_keys(f, "k2", "k3")
