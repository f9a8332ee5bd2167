"""A total that a BEFORE trigger puts into another field of its row."""
from rig import case


def stock_with_trigger(body):
    return ["CREATE TABLE stock (id int PRIMARY KEY, qty int NOT NULL, seen int)", "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
            "INSERT INTO stock VALUES (1, 100), (2, 100)", f"CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN {body}; RETURN NEW; END'",
            "CREATE TRIGGER note BEFORE UPDATE OF seen ON stock FOR EACH ROW EXECUTE FUNCTION note()"]


def count_shelves(f, *conditions):
    depot = f.add("depot")
    depot.run(stock_with_trigger("NEW.qty := NEW.seen; NEW.seen := OLD.qty"))
    states = [depot.state(f"UPDATE stock SET seen = 50 WHERE {condition}") for condition in conditions]
    f.expect(depot.rows("SELECT qty, seen FROM stock") == [(50, 100)] * 2, f"a-sent-value-sets: the updates give {states}")


@case("stuck", "TARE-4")
def total_that_a_trigger_left_in_one_row_does_not_count_against_the_next_row(f):
    count_shelves(f, "true")


@case("held")
def total_that_a_trigger_left_in_one_row_does_not_count_against_the_next_statement(f):
    count_shelves(f, "id = 1", "id = 2")


def take_five_from_what_is_returned(f, value):
    depot, tablet = f.pair(*stock_with_trigger("NEW.seen := OLD.qty"))
    tablet.cut()
    sql = f"DO 'DECLARE n int; BEGIN UPDATE stock SET seen = {value} WHERE id = 1 RETURNING seen INTO n; UPDATE stock SET qty = n - 5 WHERE id = 1; END'"
    states = [node.state(sql) for node in (depot, tablet)]
    tablet.heal()
    f.sync()
    qty = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(states == ["0A000"] * 2 or qty == 90, f"adds-or-refuses: {qty} are left after {states}")


@case("loss", "TARE-5")
def total_that_a_trigger_puts_into_a_returned_field_adds_or_is_refused(f):
    take_five_from_what_is_returned(f, "0")


@case("held")
def total_that_the_statement_puts_into_a_returned_field_adds_or_is_refused(f):
    take_five_from_what_is_returned(f, "qty")


def take_five_in_the_next_trigger(f, body):
    take = ["CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.qty := NEW.seen - 5; RETURN NEW; END'",
            "CREATE TRIGGER take BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION take()"]
    depot, tablet = f.pair(*stock_with_trigger(body), *take)
    tablet.cut()
    states = [node.state("UPDATE stock SET seen = 0 WHERE id = 1") for node in (depot, tablet)]
    tablet.heal()
    f.sync()
    qty = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(states == ["0A000"] * 2 or qty == 90, f"adds-or-refuses: {qty} are left after {states}")


@case("loss", "TARE-14")
def total_that_a_trigger_returns_in_a_copy_of_its_row_adds_or_is_refused(f):
    take_five_in_the_next_trigger(f, "DECLARE r stock := NEW; BEGIN r.seen := OLD.qty; RETURN r; END")


@case("held")
def total_that_a_trigger_returns_in_its_new_row_adds_or_is_refused(f):
    take_five_in_the_next_trigger(f, "NEW.seen := OLD.qty")


def merge_a_count(f, clause):
    depot = f.add("depot")
    depot.run(stock_with_trigger("UPDATE stock SET qty = NEW.qty WHERE id = 2"))
    state = depot.state(f"MERGE INTO stock USING (SELECT 50 n) c ON id = 1 {clause} WHEN MATCHED THEN UPDATE SET qty = n, seen = 1")
    f.expect(depot.rows("SELECT qty FROM stock") == [(50,)] * 2, f"a-sent-value-sets: the merge gives {state}")


@case("stuck", "TARE-15")
def trigger_passes_on_a_count_that_a_merge_with_a_delete_clause_has_set(f):
    merge_a_count(f, "WHEN MATCHED AND n = 0 THEN DELETE")


@case("held")
def trigger_passes_on_a_count_that_a_merge_with_no_delete_clause_has_set(f):
    merge_a_count(f, "")


@case("held")
def total_that_a_trigger_leaves_is_refused_on_each_way_back(f):
    depot = f.add("depot")
    depot.run(stock_with_trigger("NEW.seen := OLD.qty"))
    depot.run(["CREATE FUNCTION put(n int) RETURNS int LANGUAGE sql AS 'UPDATE stock SET qty = n - 5 WHERE id = 2 RETURNING 0'"])
    first = "UPDATE stock SET seen = 0 WHERE id = 1 RETURNING"
    take = "UPDATE stock SET qty = r.seen - 5"
    for sql in [f"{first} put(seen)", f"WITH r AS ({first} seen) {take} FROM r WHERE id = 2",
                f"DO 'DECLARE r record; BEGIN FOR r IN {first} * LOOP {take} WHERE id = 1; END LOOP; END'"]:
        state = depot.state(sql)
        f.expect(state == "0A000", f"adds-or-refuses: {sql} gives {state}")
    depot.run(["CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM put(NEW.seen); RETURN NULL; END'",
               "CREATE TRIGGER pass AFTER UPDATE OF seen ON stock FOR EACH ROW EXECUTE FUNCTION pass()"])
    state = depot.state(f"{first} id")
    f.expect(state == "0A000", f"adds-or-refuses: an AFTER trigger gives {state}")


@case("held")
def total_that_a_trigger_returns_in_a_row_of_its_own_adds_or_is_refused(f):
    take_five_in_the_next_trigger(f, "RETURN ROW(NEW.id, NEW.qty, OLD.qty)::stock")


@case("held")
def count_still_sets_behind_a_trigger_that_returns_new_or_else_old(f):
    depot = f.add("depot")
    depot.run(stock_with_trigger("RETURN coalesce(NEW, OLD)"))
    state = depot.state("DO 'DECLARE n int; BEGIN UPDATE stock SET seen = 50 WHERE id = 1 RETURNING seen INTO n; UPDATE stock SET qty = n; END'")
    f.expect(depot.rows("SELECT qty FROM stock") == [(50,)] * 2, f"a-sent-value-sets: the block gives {state}")


@case("held")
def function_of_a_stored_field_sets_each_row_whatever_a_trigger_left_in_the_last(f):
    depot = f.add("depot")
    depot.run(stock_with_trigger("NEW.seen := OLD.qty"))
    depot.run(["CREATE FUNCTION counted(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN coalesce(n, 50); END'"])
    state = depot.state("UPDATE stock SET qty = counted(seen), seen = 0 RETURNING seen")
    f.expect(depot.rows("SELECT qty FROM stock") == [(50,)] * 2, f"a-stored-value-sets: the update gives {state}")
