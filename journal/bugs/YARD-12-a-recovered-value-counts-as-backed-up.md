# YARD-12: a large value that was listed as lost counts as being in the backup that lacks it

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The depot's copy of a large value that it wrote is damaged, and is listed as lost. A backup is written without it, and says so. The tablet returns and supplies the value, as that message advises. `siding.is_safe()` is true with no new backup, and the tablet is wiped. After a restore the value gives `XX001`, and no node has it. By reading, a value whose author has been revoked goes the same way.

**Cause.** Read, and the control agrees. A backup's record stops short of a write whose value it lacks (`net/src/fleet/safety/keeping.rs:36`), unless that is listed as lost (`sync/src/blobs/vouching.rs:69`). Once the file is back it counts as its write does (`:50`), and nothing lowers the record. VAULT-7 ends alike, by another way.

**Open.**

**Tests.** `--case YARD-12`: `value_that_was_listed_as_lost_counts_as_being_in_the_backup_that_lacks_it`. Controls: `value_that_was_only_missing_is_not_safe_until_the_next_backup`.
