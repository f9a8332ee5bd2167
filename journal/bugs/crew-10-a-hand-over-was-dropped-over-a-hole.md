# CREW-10: a depot threw away the rows that a hand-over brought for its holes

**Found by** an independent model-run test of crews and changes of scope.

**How it showed.** A depot lost 64 of a tablet's rows to one bad block. The tablet had been given another region, handed its old one over, and dropped it. The 64 rows were then gone everywhere. It took one collected delete later in the same lane.

**Cause.** A hand-over has no snapshot that both sides have compared, so its rows are sifted. A root inside the horizon passed for collected, and `drop_old_cells` dropped all that the heads cover. The depot still answered that it had the rows.

**Fix.** A cell in a hole stays, unless the same change has a root that this node has had and no longer has. That row was collected here. The same goes for a settled copy's root, and no epitaph is made from cells in a hole. See [witnesses](../witnesses.md).

**Tests.** `hand_over_returns_the_rows_that_a_depot_has_lost_although_it_has_collected_another`, and `a_hand_over_fills_holes_and_brings_no_collected_row_back` in the store's tests.

**Cost.** If an update's hole is still open when its row is collected, and a hand-over brings that update apart from its root, a node with no record of the row lists it as late.
