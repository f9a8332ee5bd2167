"""Totals that pass through deferred triggers and transition tables."""
from rig import answer, case, listed


# A total of a `sum_or_set` that comes back by a way which is not traced.
def take_five_on_two_nodes(f, body, trigger):
    depot, tablet = f.pair("CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, taken int)",
                           "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
                           "INSERT INTO stock VALUES (1, 100, NULL)",
                           f"""CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$
                               BEGIN IF pg_trigger_depth() = 1 THEN {body}; END IF; RETURN NULL; END $$""",
                           f"CREATE {trigger} EXECUTE FUNCTION book()")
    tablet.cut()
    states = [node.state("BEGIN; UPDATE stock SET taken = 5; COMMIT") for node in f.nodes]
    f.require(set(states) <= {None, "0A000"}, f"set-up: {states}")
    tablet.heal()
    f.sync()
    for node in f.nodes:
        qty, lost = node.one("SELECT qty FROM stock"), answer(node, "SELECT row_data FROM siding.lost_updates")
        f.expect(qty == 100 - 5 * states.count(None),
                 f"adds-or-refuses: {states.count(None)} subtractions of 5 from 100 left {qty} on {node.name}; entries: {listed(node)} {lost}")


FROM_NEW = "UPDATE stock SET qty = NEW.qty - NEW.taken WHERE id = NEW.id"


@case("loss", "CLASH-4")
def subtraction_in_a_deferred_trigger_adds_or_is_refused(f):
    take_five_on_two_nodes(f, FROM_NEW, "CONSTRAINT TRIGGER book AFTER UPDATE OF taken ON stock INITIALLY DEFERRED FOR EACH ROW")


@case("loss", "CLASH-4")
def subtraction_from_a_transition_table_adds_or_is_refused(f):
    take_five_on_two_nodes(f, "UPDATE stock SET qty = changed.qty - changed.taken FROM changed WHERE changed.id = stock.id",
                           "TRIGGER book AFTER UPDATE ON stock REFERENCING NEW TABLE changed FOR EACH STATEMENT")


@case("held")
def subtraction_in_an_immediate_trigger_adds_or_is_refused(f):
    take_five_on_two_nodes(f, FROM_NEW, "CONSTRAINT TRIGGER book AFTER UPDATE OF taken ON stock FOR EACH ROW")


def subtract_on_two_nodes(f, statement, *schema):
    depot, tablet = f.pair("CREATE TABLE bins (id int PRIMARY KEY)", "INSERT INTO bins VALUES (1)",
                           "CREATE TABLE stock (id int PRIMARY KEY, bin int REFERENCES bins ON DELETE SET NULL, qty int NOT NULL, "
                           "spare int GENERATED ALWAYS AS (qty + 0) STORED)",
                           "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')", "INSERT INTO stock VALUES (1, 1, 100)", *schema)
    tablet.cut()
    states = [node.state(statement) for node in f.nodes]
    f.require(set(states) <= {None, "0A000"}, f"set-up: {states}")
    tablet.heal()
    f.sync()
    for node in f.nodes:
        qty = node.one("SELECT qty FROM stock")
        f.expect(qty == 100 - 5 * states.count(None), f"adds-or-refuses: {states.count(None)} subtractions of 5 from 100 left {qty} on {node.name}")


@case("loss", "CLASH-4")
def subtraction_from_a_generated_column_adds_or_is_refused(f):
    subtract_on_two_nodes(f, "UPDATE stock SET qty = spare - 5")


@case("loss", "CLASH-4")
def subtraction_from_a_window_function_adds_or_is_refused(f):
    subtract_on_two_nodes(f, "UPDATE stock SET qty = w.qty - 5 FROM (SELECT id, first_value(qty) OVER (PARTITION BY id) qty FROM stock) w WHERE w.id = stock.id")


@case("loss", "CLASH-4")
def subtraction_in_a_trigger_of_a_referential_action_adds_or_is_refused(f):
    subtract_on_two_nodes(f, "DELETE FROM bins",
                          "CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE stock SET qty = NEW.qty - 5 WHERE id = NEW.id; RETURN NULL; END'",
                          "CREATE TRIGGER book AFTER UPDATE OF bin ON stock FOR EACH ROW EXECUTE FUNCTION book()")
