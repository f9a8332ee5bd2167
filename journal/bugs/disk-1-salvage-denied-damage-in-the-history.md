# DISK-1: `siding salvage` denied damage in the history

**Found by** an independent model-run test of disk faults.

**How it showed.** The only depot had a bad bit in its history. It asked for a salvage, which said that no file was damaged. Backups and compaction stayed off.

**Cause.** The command went by the check of rows and indexes, which reads only some key spaces, and ignored the store's own finding.

**Fix.** It reads every key, and believes the store. The daily scrub had the same gap, and reads every key too.

**Tests.** `--case DISK-1`.

**Cost, and what is left.** Both read the database once more. The history in the damaged block is lost. A lone depot whose database still opens needs the command, and does not salvage by itself.
