"""Totals that pass through deferred triggers and transition tables."""
from rig import answer, case, expected_failure, listed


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


@expected_failure
@case("loss", "CLASH-4")
def subtraction_in_a_deferred_trigger_adds_or_is_refused(f):
    take_five_on_two_nodes(f, FROM_NEW, "CONSTRAINT TRIGGER book AFTER UPDATE OF taken ON stock INITIALLY DEFERRED FOR EACH ROW")


@expected_failure
@case("loss", "CLASH-4")
def subtraction_from_a_transition_table_adds_or_is_refused(f):
    take_five_on_two_nodes(f, "UPDATE stock SET qty = changed.qty - changed.taken FROM changed WHERE changed.id = stock.id",
                           "TRIGGER book AFTER UPDATE ON stock REFERENCING NEW TABLE changed FOR EACH STATEMENT")


@case("held")
def subtraction_in_an_immediate_trigger_adds_or_is_refused(f):
    take_five_on_two_nodes(f, FROM_NEW, "CONSTRAINT TRIGGER book AFTER UPDATE OF taken ON stock FOR EACH ROW")
