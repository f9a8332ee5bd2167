"""An addition that merges into a locked row counts once, also if a trigger or a CASE has read the new total."""
import psycopg
from rig import case, connect
from steps_policies import STOCK, SUM_OR_SET, entries

TAKE_FIVE = ["CREATE FUNCTION take() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.qty = OLD.qty - 5; RETURN NEW; END $$",
             "CREATE TRIGGER take BEFORE UPDATE OF note ON stock FOR EACH ROW EXECUTE FUNCTION take()"]


def take_five_after_a_merge(f, assignment):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET, *TAKE_FIVE)
    with connect(depot.port) as conn:
        conn.execute("BEGIN; SELECT * FROM stock WHERE id = 1 FOR UPDATE")
        tablet.run(["UPDATE stock SET qty = qty - 20 WHERE id = 1"])
        f.settle()
        try:
            (told,) = conn.execute(f"UPDATE stock SET {assignment} WHERE id = 1 RETURNING qty").fetchone()
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
            told = 80
    f.sync()
    total = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(total == told, f"counted-once: the update returned {told}, the total is {total}, and {entries(depot)} is listed")


@case("loss", "CORE-65")
def merged_addition_counts_once_beside_a_triggers(f):
    take_five_after_a_merge(f, "note = 'taken'")


@case("loss", "CORE-65")
def merged_addition_counts_once_beside_a_case_that_has_read_it(f):
    take_five_after_a_merge(f, "qty = CASE WHEN qty = 80 THEN 75 ELSE qty END")


@case("held", "CORE-65")
def merged_addition_counts_once_beside_a_plain_subtraction(f):
    take_five_after_a_merge(f, "qty = qty - 5")
