"""In PostgreSQL a foreign key's action is itself a trigger, called RI_ConstraintTrigger_a_N."""
import random

from rig import answer, case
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


@case("wrong", "DRIVER-102")
def trigger_sees_the_children_of_the_statements_later_rows(f):
    """PostgreSQL fires the first job's trigger before the second job's cascade."""
    logs(f, "note AFTER DELETE ON jobs", "SELECT job FROM parts", "INSERT INTO jobs VALUES (2); INSERT INTO parts VALUES (2); DELETE FROM jobs", "2")


def random_family(rng):
    """Four tables that refer to each other, made in one transaction, whose triggers log all that they see. Then writes, each rolled back."""
    tables = [f"t{n}_{rng.randrange(10**6)}" for n in range(4)]
    state = ", ".join(f"(SELECT string_agg(t::text, '' ORDER BY id) FROM {table} t)" for table in tables)
    yield "BEGIN"
    yield (f"CREATE OR REPLACE FUNCTION look() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO log (seen) "
           f"SELECT concat_ws(' ', TG_NAME, TG_OP, TG_TABLE_NAME, pg_trigger_depth(), OLD, NEW, {state}); RETURN coalesce(NEW, OLD); END$$")
    for n, table in enumerate(tables):
        actions = ["CASCADE"] * 6 + ["SET NULL"] * 2 + ["NO ACTION", "RESTRICT"]
        keys = [f"REFERENCES {rng.choice(tables[:n])} ON DELETE {rng.choice(actions)} ON UPDATE {rng.choice(actions)}" if n else "" for _ in "ab"]
        yield f"CREATE TABLE {table} (id int PRIMARY KEY, a int {keys[0]}, b int {keys[1]})"
        # A parent has one child for each key, so that the order of a scan does not matter.
        columns = [rng.sample([1, 2, 3, "NULL"], 3) for _ in "ab"]
        yield f"INSERT INTO {table} VALUES " + ", ".join(f"({id}, {a}, {b})" for id, a, b in zip([1, 2, 3], *columns, strict=True))
        triggers = [('"Early"', "AFTER UPDATE OR DELETE", "FOR EACH ROW"), ("first", "BEFORE UPDATE OR DELETE", "FOR EACH ROW"),
                    ("opening", "BEFORE DELETE", ""), ("closing", "AFTER UPDATE OR DELETE", ""), ("listing", "AFTER DELETE", "REFERENCING OLD TABLE gone")]
        for name, events, level in [("late", "AFTER UPDATE OR DELETE", "FOR EACH ROW"), *rng.sample(triggers, 2)]:
            yield f"CREATE TRIGGER {name} {events} ON {table} {level} EXECUTE FUNCTION look()"
    if rng.random() < 0.5:
        yield "COMMIT; BEGIN"
    for _ in range(4):
        write = rng.choice(["DELETE FROM {}", "UPDATE {} SET id = id + 10"]).format(rng.choice(tables[:2]))
        yield from ["SAVEPOINT s", f"{write} WHERE id + 0 <> {rng.randrange(4)}", "SELECT seen FROM log ORDER BY n", "ROLLBACK TO s"]
    yield "COMMIT"


@case("wrong", "DRIVER-103")
def random_cascades_and_triggers_come_in_postgresqls_order(f):
    rng = random.Random(102)
    same_as_postgresql(f, "CREATE TABLE log (n serial, seen text)", *(sql for _ in range(40) for sql in random_family(rng)))
