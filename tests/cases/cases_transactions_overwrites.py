"""A transaction that writes a row again after a merge neither erases the peer's write nor loses its own."""
import psycopg
from rig import case, connect
from steps_policies import STOCK, SUM, entries


def around_a_merge(f, schema, first, peers, second):
    """The depot, and whether its transaction has committed."""
    depot, tablet = f.pair(*schema)
    with connect(depot.port) as conn:
        conn.execute("BEGIN")
        conn.execute(first)
        tablet.run([peers])
        f.settle()
        try:
            conn.execute(second)
            conn.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            conn.execute("ROLLBACK")
            return depot, False
    f.sync()
    return depot, True


def take_ten(f, value):
    depot, has_committed = around_a_merge(f, [*STOCK, SUM], "UPDATE stock SET note = 'picking' WHERE id = 1 RETURNING qty",
                                          "UPDATE stock SET qty = qty - 20 WHERE id = 1", f"UPDATE stock SET qty = {value} WHERE id = 1")
    qty = depot.one("SELECT qty FROM stock WHERE id = 1")
    f.expect(qty == (70 if has_committed else 80), f"each-addition-counts: 100 - 20 - 10 is {qty}, and the lists have {entries(depot)}")


@case("loss", "CORE-20")
def sum_that_is_assigned_through_coalesce_keeps_a_merged_addition(f):
    """`SET qty = COALESCE($1, qty)` is the usual form of a partial update."""
    take_ten(f, "COALESCE(90, qty)")


@case("loss", "CORE-20")
def sum_that_is_assigned_through_case_keeps_a_merged_addition(f):
    take_ten(f, "CASE id WHEN 1 THEN 90 ELSE qty END")


@case("held", "CORE-20")
def sum_that_is_assigned_plainly_keeps_a_merged_addition(f):
    take_ten(f, "90")


def replace_the_note(f, assignment, *schema):
    depot, _ = around_a_merge(f, [*STOCK, *schema], "UPDATE stock SET qty = 5 WHERE id = 1",
                              "UPDATE stock SET note = 'cracked' WHERE id = 1", f"UPDATE stock SET {assignment} WHERE id = 1")
    found = f"{depot.rows('TABLE stock')} {entries(depot)}"
    f.expect("cracked" in found, f"kept-or-listed: {found}")


@case("loss", "CORE-20")
def merged_value_that_is_replaced_through_coalesce_is_listed(f):
    replace_the_note(f, "note = COALESCE('fine', note)")


@case("loss", "CORE-20")
def merged_value_that_a_before_trigger_replaces_is_listed(f):
    replace_the_note(f, "qty = 0",
                     "CREATE FUNCTION mark() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.note := 'empty'; RETURN NEW; END$$",
                     "CREATE TRIGGER mark BEFORE UPDATE ON stock FOR EACH ROW WHEN (NEW.qty = 0) EXECUTE FUNCTION mark()")


@case("held", "CORE-20")
def merged_value_that_is_replaced_plainly_is_listed(f):
    replace_the_note(f, "note = 'fine'")


@case("wrong", "CORE-21")
def columns_that_belong_together_lose_to_an_open_transaction_as_one(f):
    schema = ["CREATE TABLE verdicts (id int PRIMARY KEY, verdict text, reason text, opened bool)",
              "SELECT siding.set_merge('verdicts', 'verdict', 'together')", "SELECT siding.set_merge('verdicts', 'reason', 'together')",
              "INSERT INTO verdicts VALUES (1, 'unknown', 'not yet seen', false)"]
    depot, _ = around_a_merge(f, schema, "UPDATE verdicts SET opened = true", "UPDATE verdicts SET verdict = 'closed', reason = 'cracked'",
                              "UPDATE verdicts SET verdict = 'safe'")
    rows = depot.rows("SELECT verdict, reason FROM verdicts")
    f.expect(rows != [("safe", "cracked")], f"win-or-lose-as-one: the row is {rows}, and the lists have {entries(depot)}")


def migrate_after_a_peers_delete(f, migration):
    depot, has_committed = around_a_merge(f, STOCK, "UPDATE stock SET note = 'cracked' WHERE id = 1", "DELETE FROM stock WHERE id = 1", migration)
    f.expect(not has_committed or "cracked" in entries(depot), f"update-is-listed: the lists have {entries(depot)}")


@case("loss", "CORE-22")
def own_update_of_a_deleted_row_is_listed_after_a_rewrite_of_its_column(f):
    migrate_after_a_peers_delete(f, "ALTER TABLE stock ALTER note TYPE varchar(20) USING note || id")


@case("held", "CORE-22")
def own_update_of_a_deleted_row_is_listed_after_a_plain_change_of_type(f):
    migrate_after_a_peers_delete(f, "ALTER TABLE stock ALTER note TYPE varchar(20)")
