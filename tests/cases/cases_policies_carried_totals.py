"""The total of a `sum_or_set` leaves its row through a function, a variable or a trigger's row, and is assigned to it again."""
import random

from rig import answer, case, connect, listed
from steps_merges import pause, resume
from steps_queries import outcome

STOCK = ["CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (1, 100)",
         "CREATE FUNCTION on_hand(int) RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT qty FROM stock WHERE id = $1); END'"]


def take_five_twice(f, sql, *schema, wanted=90, may_refuse=True):
    depot, tablet = f.pair(*STOCK, *schema)
    pause(tablet)
    states = [node.state(sql) for node in (depot, tablet)]
    resume(tablet)
    f.sync()
    f.note(states, listed(depot), answer(depot, "SELECT kind, row_data FROM siding.lost_updates"))
    total = depot.one("SELECT qty FROM stock")
    f.expect(total == (100 if may_refuse and states == ["0A000"] * 2 else wanted), f"counts: the total is {total}, after {states}")


@case("wrong", "LOSSES-2")
def subtraction_through_a_function_counts(f):
    take_five_twice(f, "UPDATE stock SET qty = on_hand(1) - 5")


@case("held", "LOSSES-2")
def plain_subtraction_counts(f):
    take_five_twice(f, "UPDATE stock SET qty = qty - 5", may_refuse=False)


def shelf(assigned):
    return ["CREATE VIEW shelf AS SELECT id, qty AS amount FROM stock",
            f"CREATE FUNCTION pass_on() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = {assigned} WHERE id = OLD.id; RETURN NEW; END'",
            "CREATE TRIGGER pass_on INSTEAD OF UPDATE ON shelf FOR EACH ROW EXECUTE FUNCTION pass_on()"]


@case("wrong", "LOSSES-2")
def subtraction_through_a_views_trigger_counts(f):
    take_five_twice(f, "UPDATE shelf SET amount = amount - 5", *shelf("NEW.amount"))


@case("held", "LOSSES-2")
def count_through_a_views_trigger_sets(f):
    take_five_twice(f, "UPDATE shelf SET amount = 60", *shelf("NEW.amount"), wanted=60, may_refuse=False)


@case("held", "LOSSES-2")
def views_trigger_can_pass_on_the_difference(f):
    take_five_twice(f, "UPDATE shelf SET amount = amount - 5", *shelf("qty + NEW.amount - OLD.amount"), may_refuse=False)


@case("wrong", "LOSSES-2")
def prepared_subtraction_through_a_function_is_refused_each_time(f):
    depot = f.add("depot")
    depot.run(STOCK)
    with connect(depot.port) as conn:
        conn.pgconn.prepare(b"take", b"UPDATE stock SET qty = on_hand($1) - $2")
        states = {conn.pgconn.exec_prepared(b"take", [b"1", b"5"]).error_field(ord("C")) for _ in range(8)}
    f.expect(states == {b"0A000"}, f"refused: it got {states}")


@case("loss", "POINTS-4")
def subtraction_through_the_argument_of_an_execute_counts(f):
    take_five_twice(f, "PREPARE put(int) AS UPDATE stock SET qty = $1; EXECUTE put(on_hand(1) - 5)")


@case("held", "POINTS-4")
def count_beside_a_total_in_the_arguments_of_an_execute_sets(f):
    take_five_twice(f, "PREPARE put(int, int) AS UPDATE stock SET qty = $1 WHERE qty = $2; EXECUTE put(60, on_hand(1))", wanted=60, may_refuse=False)


def block(body):
    return f"DO $$DECLARE r stock; n int; other int; list int[]; c refcursor; BEGIN SELECT * INTO r FROM stock; n := r.qty; {body}; END$$"


@case("stuck", "POINTS-5")
def count_in_a_record_that_held_the_total_sets(f):
    take_five_twice(f, block("r.qty := 60; UPDATE stock SET qty = r.qty"), wanted=60, may_refuse=False)


@case("stuck", "POINTS-5")
def count_in_a_variable_that_held_the_total_sets(f):
    take_five_twice(f, block("SELECT 60 INTO n; UPDATE stock SET qty = n"), wanted=60, may_refuse=False)


@case("held", "POINTS-5")
def total_that_outlasts_an_assignment_is_still_refused(f):
    depot = f.add("depot")
    depot.run(STOCK)
    for steps in ["SELECT 0, n INTO n, other", "n := n + 0; other := n", "r.id := 2; other := r.qty", "list[1] := n; list[2] := 0; other := list[1]",
                  "BEGIN n := 'none'; EXCEPTION WHEN others THEN other := n; END", "IF false THEN n := 0; END IF; other := n",
                  "BEGIN SELECT 1, 'none' INTO r; EXCEPTION WHEN others THEN other := r.qty; END",
                  "OPEN c FOR SELECT n; n := 0; FETCH c INTO other", "FOR other IN SELECT n FROM generate_series(1, 500) LOOP n := 0; END LOOP",
                  "FOREACH other IN ARRAY ARRAY[n, n] LOOP n := 0; END LOOP", "other := n; n := 0"]:
        state = depot.state(block(f"{steps}; UPDATE stock SET qty = other - 5"))
        f.expect(state == "0A000", f"refused: {steps} gave {state}")


HELPERS = [
    "CREATE TABLE counts (expected int, found int)",
    "CREATE FUNCTION second(a int, OUT r int, b int) LANGUAGE plpgsql AS 'BEGIN r := b; END'",
    "CREATE FUNCTION same(a int) RETURNS int LANGUAGE sql AS 'SELECT a'",
    "CREATE FUNCTION fresh() RETURNS int LANGUAGE sql AS 'SELECT qty FROM stock'",
    "CREATE FUNCTION every() RETURNS SETOF int LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT qty FROM stock; END'",
    "CREATE PROCEDURE look(OUT n int) LANGUAGE plpgsql AS 'BEGIN SELECT qty INTO n FROM stock; END'",
    "CREATE FUNCTION put(a int, OUT r int, b int) LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = b; END'",
    "CREATE PROCEDURE put_in_sql(a int, b int) LANGUAGE sql AS 'UPDATE stock SET qty = b'",
    "CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = NEW.found; RETURN NEW; END'",
    "CREATE TRIGGER book AFTER INSERT ON counts FOR EACH ROW EXECUTE FUNCTION book()",
    *shelf("NEW.amount"),
]
# Each gives `new` the total, or else a value that has nothing to do with it.
READS = ["SELECT qty INTO {new} FROM stock", "{new} := on_hand(1)", "{new} := fresh()", "SELECT amount INTO {new} FROM shelf", "CALL look({new})",
         "SELECT * INTO {new} FROM every()", "UPDATE stock SET id = 1 RETURNING qty INTO {new}", "EXECUTE 'SELECT qty FROM stock' INTO {new}",
         "FOR {new} IN SELECT qty FROM stock LOOP NULL; END LOOP",
         "DECLARE c CURSOR FOR SELECT qty FROM stock; BEGIN OPEN c; FETCH c INTO {new}; CLOSE c; END"]
COUNTS = ["{new} := 60", "{new} := total; {new} := 60", "{new} := total; SELECT 60, {new} INTO {new}, spare",
          "SELECT 60 INTO {new} FROM stock WHERE qty > 0", "SELECT qty, 60 INTO spare, {new} FROM stock", "{new} := same(60)",
          "DECLARE r stock; BEGIN SELECT * INTO r FROM stock; {new} := r.id + 59; END"]
# Each takes `old` to `new` or into the column, and has the total in `total` close by.
STEPS = ["{new} := {old} - 1", "{new} := same({old})", "SELECT total, {old} INTO spare, {new}", "EXECUTE 'SELECT $2' INTO {new} USING total, {old}",
         "DECLARE r record; BEGIN FOR r IN SELECT total AS a, {old} AS b LOOP {new} := r.b; END LOOP; END",
         "DECLARE r stock; BEGIN r.id := total; r.qty := {old}; {new} := r.qty; END", "DECLARE a int[] := ARRAY[{old}]; BEGIN {new} := a[1]; END",
         "{new} := total; {new} := {old}", "SELECT 0, {old} INTO {old}, {new}", "IF total > 0 THEN {new} := {old}; END IF", "{new} := second(0, {old})"]
WRITES = ["UPDATE stock SET qty = {old} WHERE total > 0 AND on_hand(1) > 0", "PERFORM put(total, {old})", "CALL put_in_sql(total, {old})",
          "INSERT INTO counts VALUES (total, {old})", "UPDATE shelf SET amount = {old}", "EXECUTE format('UPDATE stock SET qty = %s', {old})",
          "EXECUTE 'UPDATE stock SET qty = $2' USING total, {old}", "UPDATE stock SET qty = n FROM (SELECT {old} AS n) s",
          "INSERT INTO stock VALUES (1, {old}) ON CONFLICT (id) DO UPDATE SET qty = excluded.qty", "UPDATE stock SET (id, qty) = (SELECT 1, {old})",
          "MERGE INTO stock USING (SELECT {old} AS n) s ON true WHEN MATCHED THEN UPDATE SET qty = n"]


@case("wrong", "LOSSES-2")
def random_code_is_refused_just_if_it_assigns_the_total(f):
    dice, depot = random.Random(f.opts.seed), f.add("depot")
    depot.run([*STOCK, *HELPERS])
    with connect(depot.port) as conn:
        for _ in range(600):
            is_total, length = dice.random() < 0.5, dice.randrange(3)
            steps = [dice.choice(READS if is_total else COUNTS), "{new} := {old} - 5", *dice.choices(STEPS, k=length), dice.choice(WRITES)]
            body = "; ".join(step.format(old=f"v{at - 1}", new=f"v{at}") for at, step in enumerate(steps))
            outcome(conn, "BEGIN")
            found = outcome(conn, f"DO $$DECLARE total int := on_hand(1); spare int; v0 int; v1 int; v2 int; v3 int; BEGIN {body}; END$$")
            outcome(conn, "ROLLBACK")
            f.require(found == ("ERROR 0A000" if is_total else "DO"), f"adds-or-sets: {body} gave {found}")
