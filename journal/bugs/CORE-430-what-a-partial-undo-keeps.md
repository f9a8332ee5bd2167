# CORE-430 to 432 and 438: an inexact undo deleted the wrong inserted rows

**Found by** an independent model-run test of the fixes of CORE-403 and TOOLS-206, which caused the first two.

| Bug | How it showed, and why | Fix |
| --- | --- | --- |
| CORE-430 | A partial undo was undone. A second depot's call then deleted all archived copies, since it took their originals for restored. | A second call no longer takes back inserts. |
| CORE-431 | A mass undo deleted the new rows of a refilled table, and kept their children as possible copies. | The tables that descend from a refilled one are undone with it. |
| CORE-432 | It deleted the copy with an offline edit that the depot had never had. Only whole rows counted as missing. | It is open. We let a missing value keep the copies too, and undid that: `regional.py` then twice saw an ordinary undo leave an unrelated inserted row. |
| CORE-438 | It deleted the copies of a column that the transaction itself had dropped. | So does such a drop. Unless it is of a mass delete, the undo fails with `55000`. |

**Tests.** `--case undo_kept_inserts`.

**Cost.** More mass undos leave a row both back and in its archive, with a warning, and no later call removes that copy.

**In 0.6.0** an undo is exact or fails, and `siding.undelete` only inserts. That ends CORE-432 and all of these guesses ([exact-undo.md](../exact-undo.md)).
