# DRIVER-234 and 239: a mass undo was sent to a depot that knew less

**Found by** an independent model-run test of TOOLS-206's fix, which caused them.

**How it showed.** A depot refused to undo a mass delete, and named its author. That one kept no history (234), or had been a tablet and took back only half (239).

**Cause.** The fix assumed that a full depot has all of every transaction that it has made.

**Fix.** That refusal is gone, since no depot can know what another's history has. It undoes what it knows, as the manual promises, and a warning says to repeat the call on another.

**Tests.** `--case DRIVER-234` and `--case DRIVER-239`. TOOLS-206's cases now repeat the call on that warning too, and still demand every row.

**Cost.** A mass undo on a restored depot can take two calls.

**The rest of TOOLS-206.** The second call put back only deleted rows. It now takes back every value that is still the transaction's own, so updates too, but no inserts ([CORE-430](CORE-430-what-a-partial-undo-keeps.md)).
It leaves what another undo has written, or it would repeat an undo that has been undone. The test is `second_depot_takes_back_a_mass_deletes_update_that_the_first_lacked`. A repeated call now locks the updated rows, and warns again.

**In 0.6.0** it is `siding.undelete` that takes back what a depot knows, and sends the operator to another.
