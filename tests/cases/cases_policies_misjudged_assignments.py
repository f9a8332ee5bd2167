"""Assignments to a `sum_or_set` that are refused although they plainly add, or that add although they set."""
from rig import answer, case, expected_failure, listed
from steps_merges import pause, resume

SCHEMA = [
    "CREATE TABLE stock (id int PRIMARY KEY, sku text UNIQUE, note text, qty int NOT NULL)",
    "SELECT siding.set_merge('stock', 'qty', 'sum_or_set')",
    "INSERT INTO stock VALUES (1, 'a', '', 100), (2, 'b', '', 65)",
    "CREATE TABLE counts AS SELECT 1 AS id, 5 AS boxes, 60 AS found",
    "CREATE FUNCTION counted(int) RETURNS int LANGUAGE sql AS 'SELECT found FROM counts WHERE id = $1'",
]
UPSERT = ("INSERT INTO stock (id, qty) SELECT id, coalesce({}, qty) FROM stock LEFT JOIN counts USING (id) "
          "ON CONFLICT (id) DO UPDATE SET qty = excluded.qty")
CARRY = "UPDATE stock SET qty = (SELECT qty - 5 FROM {0} WHERE sku = 'b') WHERE id = (SELECT id FROM {0} WHERE sku = 'a')"


def both_run(f, sql, wanted, *schema, may_refuse=False):
    depot, tablet = f.pair(*SCHEMA, *schema)
    pause(tablet)
    for node in depot, tablet:
        if (state := node.state(sql)) == "0A000" and may_refuse:
            return
        f.require(state is None, f"runs: it gave {state}")
    resume(tablet)
    f.sync()
    found = depot.one("SELECT qty FROM stock WHERE id = 1")
    entries = listed(depot) + answer(depot, "SELECT row_data FROM siding.lost_updates")
    f.expect(found == wanted, f"merged: the row has {found} and not {wanted}, and the lists have {entries}")


def book_by_a_trigger(f, amount):
    both_run(f, "INSERT INTO moves VALUES (1, 5)", 90, "CREATE TABLE moves (part int, n int)",
             f"""CREATE FUNCTION book() RETURNS trigger LANGUAGE plpgsql AS $$DECLARE taken int = NEW.n; BEGIN
                 UPDATE stock SET qty = o.qty - {amount} FROM stock o WHERE o.id = stock.id AND stock.id = NEW.part; RETURN NEW; END$$""",
             "CREATE TRIGGER book AFTER INSERT ON moves FOR EACH ROW EXECUTE FUNCTION book()")


@case("stuck", "DRIVER-430")
def alias_that_its_key_joins_can_subtract_a_field_of_a_record(f):
    """Any field in the value, even `NEW.n`, brings 0A000, with the hint to join by a unique key."""
    book_by_a_trigger(f, "NEW.n")


@case("held", "DRIVER-430")
def alias_that_its_key_joins_can_subtract_a_variable(f):
    book_by_a_trigger(f, "taken")


@case("wrong", "DRIVER-431")
def computed_count_in_an_upserts_coalesce_sets_a_sum(f):
    """Both nodes count 60 of 100. Each count merges as a subtraction of 40."""
    both_run(f, UPSERT.format("boxes * 12"), 60, may_refuse=True)


@case("held", "DRIVER-431")
def plain_count_in_an_upserts_coalesce_sets_a_sum(f):
    both_run(f, UPSERT.format("found"), 60)


@case("wrong", "DRIVER-432")
def two_readers_of_a_with_query_are_not_one_row(f):
    """Both nodes set row a to 60, from row b. Each merges as a subtraction of 40."""
    both_run(f, "WITH shelf AS (SELECT * FROM stock) " + CARRY.format("shelf"), 60, may_refuse=True)


@case("held", "DRIVER-432")
def two_readers_of_a_table_are_not_one_row(f):
    both_run(f, CARRY.format("stock"), 60, may_refuse=True)


@case("wrong", "DRIVER-433")
def count_in_a_coalesce_inside_a_subquery_sets_a_sum(f):
    both_run(f, "UPDATE stock SET (qty, note) = (SELECT coalesce(found, qty), 'counted' FROM counts WHERE counts.id = stock.id) WHERE id = 1",
             60, may_refuse=True)


@case("wrong", "DRIVER-433")
def count_from_a_function_in_a_coalesce_of_three_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = coalesce(counted(id), qty, 0)", 60, may_refuse=True)


@case("wrong", "DRIVER-433")
def count_from_a_function_in_a_coalesce_with_an_alias_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = coalesce(counted(o.id), o.qty) FROM stock o WHERE o.id = stock.id", 60, may_refuse=True)


@case("held", "DRIVER-433")
def count_from_a_function_in_a_coalesce_of_two_sets_a_sum(f):
    both_run(f, "UPDATE stock SET qty = coalesce(counted(id), qty)", 60)


LEDGER = "CREATE TABLE ledger (id int, rest int)"
BOOK = "WITH booked (id, rest) AS ({}) UPDATE stock SET qty = rest FROM booked WHERE booked.id = stock.id"
REST = "SELECT id, qty - 5 FROM stock WHERE id = 1 FOR UPDATE"


@case("loss", "DRIVER-440")
def subtraction_that_passes_through_an_inserts_returning_counts(f):
    """Both nodes take 5 of 100. One subtraction is neither counted, refused nor listed."""
    both_run(f, BOOK.format(f"INSERT INTO ledger {REST} RETURNING *"), 90, LEDGER, may_refuse=True)


@case("held", "DRIVER-440")
def subtraction_that_passes_through_a_plain_with_query_counts(f):
    both_run(f, BOOK.format(REST), 90, LEDGER)


def upsert_rows(f, *ids):
    rows = ", ".join(f"({it}, coalesce((SELECT qty FROM stock WHERE id = {it}), 0) - 5)" for it in ids)
    both_run(f, f"INSERT INTO stock (id, qty) VALUES {rows} ON CONFLICT (id) DO UPDATE SET qty = excluded.qty", 90)


@expected_failure
@case("stuck", "DRIVER-441")
def upsert_of_two_rows_can_subtract_from_each_by_its_key(f):
    """JDBC's reWriteBatchedInserts makes this of a batch. It fails with 0A000."""
    upsert_rows(f, 1, 2)


@case("held", "DRIVER-441")
def upsert_of_one_row_can_subtract_from_it_by_its_key(f):
    upsert_rows(f, 1)


@case("wrong", "DRIVER-432")
def self_join_of_a_with_query_is_not_one_row(f):
    both_run(f, "WITH shelf AS (TABLE stock) UPDATE stock SET qty = b.qty - 5 FROM shelf a, shelf b WHERE a.id = stock.id AND b.id = a.id + 1",
             60, may_refuse=True)


@case("wrong", "DRIVER-432")
def recursion_does_not_stay_in_one_row(f):
    both_run(f, "WITH RECURSIVE chain AS (SELECT id, qty FROM stock WHERE sku = 'b' UNION ALL SELECT id - 1, qty - 5 FROM chain WHERE id > 1) "
                "UPDATE stock SET qty = chain.qty FROM chain WHERE chain.id = stock.id", 60, may_refuse=True)


@case("held", "DRIVER-432")
def second_reader_that_only_returns_the_old_values_refuses_nothing(f):
    both_run(f, "WITH old AS (TABLE stock FOR UPDATE), new AS (UPDATE stock SET qty = old.qty - 5 FROM old WHERE old.id = stock.id) TABLE old", 90)


@case("held", "DRIVER-433")
def later_test_of_a_case_may_read_the_sum(f):
    both_run(f, "UPDATE stock SET qty = CASE WHEN id = 7 THEN 1 WHEN qty > 5 THEN qty - 5 ELSE 0 END", 90)
