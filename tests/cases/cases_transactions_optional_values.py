"""An update that only falls back on a column's old value erases nothing that has merged into its locked row."""
from rig import case, connect
from steps_policies import STOCK, SUM, entries
from steps_queries import commit_or_roll_back


def assign_after_a_merge(f, merged, assignment):
    depot, tablet = f.pair(*STOCK, SUM, "ALTER TABLE stock ADD opened bool")
    with connect(depot.port) as conn:
        conn.execute("BEGIN; UPDATE stock SET opened = true WHERE id = 1 RETURNING *")
        tablet.run([f"UPDATE stock SET {merged} WHERE id = 1"])
        f.settle()
        commit_or_roll_back(conn, f"UPDATE stock SET {assignment} WHERE id = 1")
    f.sync()
    return depot


def replace_the_note(f, value):
    depot = assign_after_a_merge(f, "note = 'cracked'", f"note = {value}")
    found = str(depot.rows("TABLE stock")) + entries(depot)
    f.expect("cracked" in found, f"kept-or-listed: {found}")


@case("loss", "CORE-60")
def trimmed_optional_text_lists_the_merged_one(f):
    replace_the_note(f, "trim(coalesce('fine', note))")


@case("held", "CORE-60")
def optional_trimmed_text_lists_the_merged_one(f):
    replace_the_note(f, "coalesce(trim('fine'), note)")


@case("loss", "CORE-60")
def clamped_optional_total_keeps_a_merged_addition(f):
    depot = assign_after_a_merge(f, "qty = qty - 20", "qty = greatest(0, coalesce(90, qty))")
    f.expect((total := depot.one("SELECT qty FROM stock WHERE id = 1")) in (70, 80), f"counted-once: the total is {total}")


@case("loss", "CORE-60")
def function_that_ignores_the_old_text_lists_the_merged_one(f):
    replace_the_note(f, "format('%s', 'fine', note)")


@case("loss", "CORE-60")
def function_that_ignores_the_old_total_keeps_a_merged_addition(f):
    depot = assign_after_a_merge(f, "qty = qty - 20", """qty = (jsonb_populate_record(stock, '{"qty": 90}')).qty""")
    f.expect((total := depot.one("SELECT qty FROM stock WHERE id = 1")) in (70, 80), f"counted-once: the total is {total}")
