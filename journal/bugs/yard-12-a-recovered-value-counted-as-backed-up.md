# YARD-12: a recovered value counted as backed up

Found by an independent model-run test of the operator's tools.

**How it showed.** A large value was damaged and listed as lost, and a backup was written without it. A tablet supplied it again, and was safe at once. After a wipe and a restore no node had it.

**Cause.** A backup's record passes a value that is lost for good, or nothing later in that lane could ever be safe. Nothing took that back.

**Fix.** The record names those values, and stops short of each one that the node has again.

**Tests.** `value_that_was_listed_as_lost_counts_as_being_in_the_backup_that_lacks_it`.

**What is left.** A tablet that has the value is safe by the old record until the depot has fetched it, unless its claim names the file. `is_safe()` does, and ageing does not.
