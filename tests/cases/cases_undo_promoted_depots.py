"""An undo on a full depot that held only one of the transaction's scopes when that was made."""
from rig import answer, case
from steps_policies import last_id
from steps_sync import comes_to, founder, regional_depot


def undo_a_transfer_between_regions(f, is_promoted_first):
    office = founder(f, "CREATE TABLE stock (region int PRIMARY KEY, qty int)", "SELECT siding.set_scope_column('stock', 'region')",
                     "INSERT INTO stock VALUES (1, 100), (2, 100)")
    north = regional_depot(f, "north", office, [], (1,))
    steps = ["UPDATE stock SET qty = CASE region WHEN 1 THEN 70 ELSE 130 END", "SELECT siding.set_all_scopes('north')"]
    f.settle()
    for sql in reversed(steps) if is_promoted_first else steps:
        office.rows(sql)
        if sql == steps[1]:
            comes_to(f, "promoted", north, "SELECT count(*) FROM stock", [("2",)])
        f.settle()
    said = answer(north, f"SELECT siding.undo('{last_id(office)}')")
    found = north.one("SELECT array_agg(qty ORDER BY region) FROM stock")
    f.expect(found == ([70, 130] if "55000" in said else [100, 100]), f"exact: the undo gives {said}, and leaves {found}")


@case("wrong", "CORE-210")
def depot_that_was_promoted_after_a_transaction_undoes_all_of_it_or_nothing(f):
    undo_a_transfer_between_regions(f, False)


@case("held", "CORE-210")
def depot_that_was_promoted_before_a_transaction_undoes_all_of_it_or_nothing(f):
    undo_a_transfer_between_regions(f, True)
