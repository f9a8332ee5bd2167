"""A total that reaches its own `sum_or_set` column in two steps, of which the guard follows each alone."""
from rig import case, expected_failure, listed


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


@expected_failure
@case("loss", "LEDGE-10")
def total_through_an_upserts_generated_column_adds_or_is_refused(f):
    take_five_on_each_node(f, UPSERT.format("free"))


@case("held")
def total_through_an_upserts_stored_column_adds_or_is_refused(f):
    take_five_on_each_node(f, UPSERT.format("qty"))


@expected_failure
@case("loss", "LEDGE-10")
def total_through_two_windows_adds_or_is_refused(f):
    take_five_on_each_node(f, WINDOW.format("first_value(qty) OVER (PARTITION BY id)"))


@case("held")
def total_through_one_window_adds_or_is_refused(f):
    take_five_on_each_node(f, WINDOW.format("qty"))
