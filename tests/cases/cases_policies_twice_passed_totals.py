"""A total that reaches its own `sum_or_set` column in two steps, of which the guard follows each alone."""
import random

from rig import case, listed


def take_five_on_each_node(f, sql):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, held int DEFAULT 0, free int GENERATED ALWAYS AS (qty - held) STORED)",
                           "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (1, 100)")
    tablet.cut()
    states = [node.state(f"{sql} RETURNING qty") for node in (depot, tablet)]
    tablet.heal()
    f.sync()
    qty = depot.one("SELECT qty FROM stock")
    f.expect(states == ["0A000"] * 2 or qty == 90, f"adds-or-refuses: {qty} are left after {states}, with {listed(depot)}")


UPSERT = "INSERT INTO stock SELECT id, qty - 5 FROM stock ON CONFLICT (id) DO UPDATE SET qty = excluded.{}"
WINDOW = "UPDATE stock s SET qty = w.n - 5 FROM (SELECT id, first_value(n) OVER (PARTITION BY id) n FROM (SELECT id, {} n FROM stock) x) w WHERE w.id = s.id"


@case("loss", "LEDGE-10")
def total_through_an_upserts_generated_column_adds_or_is_refused(f):
    take_five_on_each_node(f, UPSERT.format("free"))


@case("held")
def total_through_an_upserts_stored_column_adds_or_is_refused(f):
    take_five_on_each_node(f, UPSERT.format("qty"))


@case("loss", "LEDGE-10")
def total_through_two_windows_adds_or_is_refused(f):
    take_five_on_each_node(f, WINDOW.format("first_value(qty) OVER (PARTITION BY id)"))


@case("held")
def total_through_one_window_adds_or_is_refused(f):
    take_five_on_each_node(f, WINDOW.format("qty"))


# Each gives `id` and `n` from a query `{}` that has those, and leaves both as they are.
STEPS = ["SELECT id, first_value(n) OVER (PARTITION BY id) n FROM ({}) x", "SELECT id, lag(n, 0) OVER (ORDER BY id) n FROM ({}) x",
         "SELECT id, n FROM ({}) x GROUP BY id, n", "SELECT DISTINCT id, n FROM ({}) x", "SELECT id, n FROM ({}) x OFFSET 0",
         "SELECT id, n FROM ({}) x UNION SELECT 0, 0", "SELECT id, n FROM ({}) x EXCEPT SELECT 0, 0", "WITH w AS MATERIALIZED ({}) SELECT id, n FROM w",
         "WITH RECURSIVE w AS (({}) UNION SELECT id, n FROM w) SELECT id, n FROM w", "SELECT id, (SELECT n) n FROM ({}) x",
         "SELECT id, m n FROM ({}) x, LATERAL (SELECT x.n m OFFSET 0) y", "SELECT id, unnest(ARRAY[n]) n FROM ({}) x",
         "SELECT id, (to_jsonb(x)->>'n')::int n FROM ({}) x", "SELECT id, same(n) n FROM ({}) x", "SELECT id, greatest(n, 0) n FROM ({}) x"]
SOURCES = ["SELECT id, qty n FROM stock", "SELECT id, free n FROM stock", "SELECT id, on_hand(id) n FROM stock"]
# Each takes 5 from row `{id}`.
WRITES = ["UPDATE stock s SET qty = o.n - 5 FROM ({rows}) o WHERE o.id = s.id AND s.id = {id}",
          "UPDATE stock s SET qty = (SELECT n FROM ({rows}) o WHERE o.id = s.id) - 5 WHERE id = {id}",
          "UPDATE stock s SET (held, qty) = (SELECT 0, o.n - 5) FROM ({rows}) o WHERE o.id = s.id AND s.id = {id}",
          "MERGE INTO stock s USING ({rows}) o ON o.id = s.id WHEN MATCHED AND s.id = {id} THEN UPDATE SET qty = o.n - 5",
          "INSERT INTO stock SELECT id, n - 5 FROM ({rows}) o WHERE id = {id} ON CONFLICT (id) DO UPDATE SET qty = excluded.qty",
          "INSERT INTO stock SELECT id, n - 5 FROM ({rows}) o WHERE id = {id} ON CONFLICT (id) DO UPDATE SET qty = excluded.free",
          "INSERT INTO stock SELECT id, n FROM ({rows}) o WHERE id = {id} ON CONFLICT (id) DO UPDATE SET (held, qty) = (SELECT 0, excluded.free - 5)",
          "WITH o AS (INSERT INTO notes SELECT id, n FROM ({rows}) o WHERE id = {id} RETURNING id, rest) UPDATE stock s SET qty = rest FROM o WHERE o.id = s.id",
          "INSERT INTO bookings SELECT id, n FROM ({rows}) o WHERE id = {id}"]


def trigger(name, event, body):
    return [f"CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {body}; RETURN NEW; END'",
            f"CREATE TRIGGER {name} {event} FOR EACH ROW EXECUTE FUNCTION {name}()"]


def take_five_in_each_way(f, statements, *schema):
    """The statement at each place, from 1, takes from the row with that id."""
    depot, tablet = f.pair("CREATE TABLE bins (id int PRIMARY KEY)", "INSERT INTO bins VALUES (1)",
                           """CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, held int DEFAULT 0, free int GENERATED ALWAYS AS (qty - held) STORED,
                                                  seen int, bin int REFERENCES bins ON DELETE SET NULL, part_of int REFERENCES stock ON DELETE SET NULL)""",
                           "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", f"INSERT INTO stock SELECT generate_series(1, {len(statements)}), 100",
                           "CREATE FUNCTION same(a int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN a; END'",
                           "CREATE FUNCTION on_hand(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT qty FROM stock WHERE id = $1); END'", *schema)
    tablet.cut()
    states = [[node.state(sql) for node in (depot, tablet)] for sql in statements]
    tablet.heal()
    f.sync()
    totals = depot.rows("SELECT qty FROM stock WHERE id > 0 ORDER BY id")
    for sql, pair, (qty,) in zip(statements, states, totals, strict=True):
        f.require((pair, qty) in [(["0A000"] * 2, 100), ([None] * 2, 90)], f"adds-or-refuses: {qty} are left after {pair} for {sql}")


@case("loss", "LEDGE-10")
def total_through_random_steps_adds_or_is_refused(f):
    dice, statements = random.Random(f.opts.seed), []
    for id in range(1, 251):
        rows = dice.choice(SOURCES).replace("FROM stock", dice.choice(["FROM stock", f"FROM stock WHERE id = {id}"]))
        for step in dice.choices(STEPS, k=dice.randrange(4)):
            rows = step.format(rows)
        statements.append(dice.choice(WRITES).format(rows=rows, id=id))
    take_five_in_each_way(f, statements, *(f"CREATE TABLE {name} (id int, n int, rest int GENERATED ALWAYS AS (n - 5) STORED)" for name in ("notes", "bookings")),
                          *trigger("book", "AFTER INSERT ON bookings", "UPDATE stock SET qty = NEW.rest WHERE id = NEW.id"))


@case("loss", "LEDGE-10")
def total_that_a_trigger_puts_into_an_upserts_generated_column_adds_or_is_refused(f):
    take_five_in_each_way(f, ["INSERT INTO stock VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET qty = excluded.free"],
                          *trigger("take", "BEFORE INSERT ON stock", "NEW.qty := on_hand(NEW.id) - NEW.qty"))


@case("loss", "LEDGE-10")
def total_that_one_trigger_leaves_to_the_next_adds_or_is_refused(f):
    take_five_in_each_way(f, ["UPDATE stock SET held = 0"], *trigger("a_look", "BEFORE UPDATE ON stock", "NEW.seen := OLD.qty"),
                          *trigger("b_take", "BEFORE UPDATE ON stock", "NEW.qty := NEW.seen - 5"))


@case("loss", "LEDGE-10")
def generated_column_in_a_trigger_of_a_referential_action_adds_or_is_refused(f):
    take_five_in_each_way(f, ["DELETE FROM bins"], "UPDATE stock SET bin = 1",
                          *trigger("take", "AFTER UPDATE OF bin ON stock", "UPDATE stock SET qty = NEW.free - 5 WHERE id = NEW.id"))


@case("loss", "LEDGE-10")
def total_in_a_trigger_of_an_action_on_the_deleted_rows_own_table_adds_or_is_refused(f):
    take_five_in_each_way(f, ["DELETE FROM stock WHERE id = 0"], "INSERT INTO stock VALUES (0, 0)", "UPDATE stock SET part_of = 0 WHERE id = 1",
                          *trigger("take", "AFTER UPDATE OF part_of ON stock", "UPDATE stock SET qty = NEW.qty - 5 WHERE id = NEW.id"))
