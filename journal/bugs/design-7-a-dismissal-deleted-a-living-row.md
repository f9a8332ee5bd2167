# DESIGN-7: a dismissal on a salvaged depot deleted a living row

**Found by** a model-run review of the design, which predicted it by reading.

**How it showed.** A depot had lost a row, and listed a tablet's update of it as `update_delete`. The operator dismissed that, and the row was then deleted on the tablet too.

**Cause.** A dismissal writes a real delete for any row with no root, and a salvage takes roots away too.

**Fix.** `siding.dismiss` returns false for a row that has neither a delete nor an epitaph, while a loss is listed that may be of its table. To dismiss that loss is the operator's word that the rows will not come back.

**Test.** `dismissal_on_a_salvaged_depot_deletes_no_living_row`.

**What is left.** The entry is still listed meanwhile, although nobody has deleted the row. A loss counts as made good once the damaged node has its rows again, so a node that took its copy from that one is unguarded until its own repair.
