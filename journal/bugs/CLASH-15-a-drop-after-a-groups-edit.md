# CLASH-15: a drop kept nothing of a value that the depot had only written again

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** The depot edited a column that is `together` with a tablet's text, and dropped the text's column. No `removed` entry had it. An undo of a delete did the same.
- **Cause:** A drop keeps what other nodes wrote, and went by the cell's last writer.
- **Fix:** In a fleet it also keeps what an undo wrote, and each updated value of a column that is or may have been in a group (`removals/passed_on.rs`).
- **Test:** `--case CLASH-15`.
- **Not chosen:** To record the first author in the cell is a new format. Marks name that author, but are dropped after some weeks.
- **Cost:** Such a drop can keep values that really were the depot's own.
- **What is left:** A table that was made local keeps nothing when it is dropped.
