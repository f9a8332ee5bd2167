# PHOTO-8: a salvage dropped a cell without listing it

**How it showed.** A damaged tablet also lacked the file of an undelivered value. The rest of the transaction was delivered, beside the photograph
from before it, and nothing was listed.

**Cause.** The salvage left such cells out, since no peer would have taken a batch with them.

**Fix.** Peers now do (PHOTO-10), so the salvage keeps the cell. The value reads as `XX001` and is listed.

**Tests.** `salvage_drops_a_missing_value_unlisted`. The store's test that asserted the dropping was replaced by
`a_salvage_keeps_the_reference_to_a_value_that_is_gone`.

**Cost, and what is left.** None.
