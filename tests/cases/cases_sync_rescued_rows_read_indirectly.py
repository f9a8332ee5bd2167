"""Statements that reach a table without naming it, while a release has the depot rescue that table's rows."""
from cases_sync_rescued_rows import LATE, ROWS
from cases_sync_lost_moves import lose_the_move
from rig import by_hand, case, connect, until
from steps_schema import ask
from steps_sync import DEFECTS, bulk

GAP = "it must catch a gap of about a second"
COUNT = "CREATE FUNCTION open_defects() RETURNS bigint {} LANGUAGE sql AS 'SELECT count(*) FROM defects'".format
PARENT = ["CREATE TABLE regions (id int PRIMARY KEY)", "INSERT INTO regions VALUES (3)", "ALTER TABLE defects ADD FOREIGN KEY (region) REFERENCES regions"]


def always_answers(f, schema, sql, wanted):
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS), *schema)
    lose_the_move(f, depot, tablet, LATE)
    with connect(depot.port) as client:
        def is_over():
            f.require((got := ask(client, sql)) == wanted, f"shown: nobody has deleted a defect, and the depot says {got}")
            return client.execute("SELECT bool_and(in_sync) FROM siding.peers").fetchone()[0]
        client.execute("SELECT siding.release('tablet')")
        f.require(until(is_over, 60, 0.01), "set-up: the release had no effect")


@by_hand(GAP)
@case("wrong", "CORE-450")
def stable_function_finds_the_table_empty_before_its_rescue(f):
    always_answers(f, [COUNT("STABLE")], "SELECT open_defects()", [(str(ROWS),)])


@by_hand(GAP)
@case("held", "CORE-450")
def volatile_function_waits_for_the_rescue(f):
    always_answers(f, [COUNT("VOLATILE")], "SELECT open_defects()", [(str(ROWS),)])


@by_hand(GAP)
@case("wrong", "CORE-451")
def parent_is_deleted_before_the_rescue_of_its_children(f):
    always_answers(f, PARENT, "DELETE FROM regions", "ERROR 23503")


@by_hand(GAP)
@case("held", "CORE-451")
def delete_that_names_the_children_waits_for_their_rescue(f):
    always_answers(f, PARENT, "DELETE FROM regions WHERE NOT EXISTS (SELECT FROM defects)", "DELETE 0")


def last_answer_is(f, statements, wanted, is_in_gap):
    """The stable function shows when the gap begins. If it shows none, the statements run after the rescue."""
    depot, tablet = f.pair(DEFECTS[0], bulk(3, ROWS), COUNT("STABLE"))
    lose_the_move(f, depot, tablet, LATE)
    is_time = f"SELECT ({is_in_gap} AND open_defects() = 0) OR bool_and(in_sync) FROM siding.peers"
    with connect(depot.port) as client:
        client.execute("SELECT siding.release('tablet')")
        f.require(until(lambda: client.execute(is_time).fetchone()[0], 60, 0.005), "set-up: the release had no effect")
        before = [ask(client, sql) for sql in statements[:-1]]
        f.sync()
        f.expect((got := ask(client, statements[-1])) == [(str(wanted),)], f"answer: after {before}, the depot says {got} and not {wanted}")


NARROW = ["ALTER TABLE defects ALTER note TYPE varchar(5)", "SELECT count(note) FROM defects"]
TRUNCATE = ["TRUNCATE defects", "SELECT count(*) FROM defects"]
RETRY = ["BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a; SET LOCAL statement_timeout = 50", "SELECT count(*), pg_sleep(1) FROM defects",
         "ROLLBACK TO a", "SELECT count(*) FROM defects"]


@by_hand(GAP)
@case("loss", "CORE-452")
def change_of_type_before_the_rescue_empties_the_column(f):
    last_answer_is(f, NARROW, ROWS, is_in_gap=True)


@by_hand(GAP)
@case("held", "CORE-452")
def change_of_type_after_the_rescue_is_refused(f):
    last_answer_is(f, NARROW, ROWS, is_in_gap=False)


@by_hand(GAP)
@case("wrong", "CORE-452")
def truncate_before_the_rescue_removes_nothing(f):
    last_answer_is(f, TRUNCATE, 0, is_in_gap=True)


@by_hand(GAP)
@case("held", "CORE-452")
def truncate_after_the_rescue_removes_all_rows(f):
    last_answer_is(f, TRUNCATE, 0, is_in_gap=False)


@by_hand(GAP)
@case("wrong", "CORE-453")
def snapshot_that_timed_out_before_the_rescue_stays_pinned(f):
    last_answer_is(f, RETRY, ROWS, is_in_gap=True)


@by_hand(GAP)
@case("held", "CORE-453")
def snapshot_that_timed_out_after_the_rescue_has_all_rows(f):
    last_answer_is(f, RETRY, ROWS, is_in_gap=False)
