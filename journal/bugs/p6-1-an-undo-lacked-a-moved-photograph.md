# P6-1, P6-5: an undo never got a moved photograph from its connected author

**Found by** an independent model-run check of the promises.

**How it showed.** A row moved out of a tablet's scope and was deleted while its bytes were only there. After an undo the row was `incomplete` for good, and `reached_depot()` was true.

**Cause.** Two guesses. A regional keeper whose history lacked the delete called the offer obsolete (P6-1). A tablet that had deleted the row offline counted on hearing of any undo, which went to a scope that it lacked (P6-5).

**Fix.** [Custody follows the file](../custody-follows-the-file.md).

**Tests.** `--case P6-1`, `--case P6-5`.
