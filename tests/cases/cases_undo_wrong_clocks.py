"""An undo of an addition to a sum that was also set, by a node whose clock differs. Each write has seen the one before it."""
from rig import case, skewed
from steps_policies import STOCK, SUM_OR_SET, is_refused, last_id, undo

COUNT = "UPDATE stock SET qty = 50 WHERE id = 1"
TRANSFER = "UPDATE stock SET qty = qty + CASE id WHEN 1 THEN -30 ELSE 30 END"


def undo_a_transfer(f, skew, statements, wanted):
    depot, tablet = f.pair(*STOCK, SUM_OR_SET)
    tablet.stop()
    tablet.env = skewed(skew)
    tablet.start()
    for sql in statements:
        (tablet if sql == TRANSFER else depot).rows(sql)
        f.settle()
    transfer = last_id(depot, "written_by = 'tablet'")
    if not is_refused(f, depot, transfer, "stock"):
        warnings, found = undo(depot, transfer), depot.one("SELECT array_agg(qty ORDER BY id) FROM stock")
        f.expect(found == wanted, f"exact: the undo leaves {found} and not {wanted}, with the warnings {warnings}")


@case("wrong", "CORE-201")
def undo_takes_back_a_slow_tablets_addition_that_followed_a_set(f):
    undo_a_transfer(f, -120, [COUNT, TRANSFER], [50, 100])


@case("held", "CORE-201")
def undo_takes_back_a_punctual_tablets_addition_that_followed_a_set(f):
    undo_a_transfer(f, 0, [COUNT, TRANSFER], [50, 100])


@case("wrong", "CORE-201")
def undo_spares_a_set_that_followed_a_fast_tablets_addition(f):
    undo_a_transfer(f, 120, [TRANSFER, COUNT], [50, 100])


@case("held", "CORE-201")
def undo_spares_a_set_that_followed_a_punctual_tablets_addition(f):
    undo_a_transfer(f, 0, [TRANSFER, COUNT], [50, 100])
