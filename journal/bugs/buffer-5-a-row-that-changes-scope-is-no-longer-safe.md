# BUFFER-5: a row that changes scope can be left on one depot

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** A row was safe on the head office and a regional depot. The head office moved it to a scope that no other depot holds, and was restored from its latest backup. No node showed the row. The regional depot's batch was held back for the missing half of the move. It is the same if the tablet is not wiped.

**Cause.** The nodes of the old scope give the row up when they hear of the move, however few have it in the new one. `is_safe()` asks only about the old scope, and stays true.

**Open.** The old scope's depots would have to be able to return the row until its arrival is safe.

**Tests.** `--case BUFFER-5`.
