# CORE-233: an entry listed additions that an undo had brought back

- **Found by:** an independent model-run test of CORE-202's fix.
- **How it showed:** A tablet took 5 and then 7 off 100, and a delete reached the depot between the two. The undo gave 95, and -12 was listed.
- **Cause:** A tally is one cell with all that a run has added, so it can be dismissed only whole. Its next form can also arrive after the undo.
- **Fix:** The undo records how much of each late tally came back, and the entry shows the rest. If the tally has grown since the delete, that amount is added up from the row's history.
- **Not chosen:** Each depot could work it out from its own history. But the delete may have reached it at another point than the depot that undid it.
- **Test:** `--case CORE-233`.
- **Cost:** One record for each such tally, and a look-up when it is listed.
- **After a set,** the history cannot always tell that from an addition. The tally names the latest set that its run knew, so the undo starts from what was added before that, and adds up only the later entries.
- **What is left:** A tablet still lists the whole tally, since the records of undo are in the depots' scope. That has an expected failure. By reading, a depot lists it all too if the run added both before and after another node's set, and again between the delete and the undo.
  Nor is an addition taken off once the history has dropped it.

**In 0.6.0** the rest is fixed. The history records the tallies with the delete, and the undo's record of them is in the row's own scope ([exact-undo.md](../exact-undo.md)).
