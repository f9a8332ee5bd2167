# RECORD-2: a late edit of a moved row's time takes it back to its old region

**Found by** an independent model-run check of a record of clients' requests.

**How it showed.** With the head office down, the old region's tablet showed the row with the new region's values, and the new region's lacked it.

**Cause.** A change of period wrote the row's whole location, and that beat the move.

**Fix.** A later time writes no location. Any other change of period, by whomever, beats only the location that it replaces (`cells_of_update`). Our first version weakened only the cell in the new period, and the copy in the old one still won.

**Tests.** `--case RECORD-2`.
