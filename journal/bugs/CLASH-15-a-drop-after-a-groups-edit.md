# CLASH-15: a drop kept nothing of a value that the depot had only written again

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** The depot edited a column that is `together` with a tablet's text, and dropped the text's column. No `removed` entry had it. An undo of a delete did the same.
- **Cause:** A drop keeps what other nodes wrote, and went by the cell's last writer.
- **Fix:** In a fleet it also keeps what an undo wrote, and each updated value of a column that is or may have been in a group (`removals/passed_on.rs`).
- **Test:** `--case CLASH-15`.
- **Not chosen:** To record the first author in the cell is a new format. Marks name that author, but are dropped after some weeks.
- **Cost:** Such a drop can keep values that really were the depot's own.

## A table that was made local

The call inserts the rows again as the depot's own, so a later drop kept nothing.

- **Fix:** The cells that have the version of that call count as passed on. Only those go to the shelf: what was written since must never leave its node.
- **First attempt:** That alone also listed a table in which no other node had written, and the transcript `local_tables` failed. The call now looks, and records if any value was another node's. With no record, as after 0.7.0, nothing is kept, since local rows could leave their node (TARE-1).
- **Not chosen:** To keep the rows at the call. Every table of sessions would then get an entry, and its drop would need a second shelf.
- **Cost:** `written_by` names the depot. If a depot of 0.7.0 hears of such a drop only through a tablet, it puts its own local rows of that table on the shelf, which the other full depots have too.
