# DISK-3: a refused commit appeared after a restart

**Found by** an independent model-run test of disk faults.

**How it showed.** A quota ended ten bytes before the end of a commit's record. The client got `53100`, and after a restart the rows were there.

**Cause.** Every write ended with 16 zero bytes. The next attempt to write laid zeros behind the torn record, which completed it.

**Fix.** Every write ends with a byte that is not zero (`END_OF_WRITE`), so no part of one followed by zeros is the whole. Laying no zeros after a failure was not enough: on a file system where an overwrite can fail, they are there already.

**Tests.** `--case DISK-3`, and an assertion on each write.

**Cost, and what is left.** Three bytes for each write to the WAL. The salvage's reader passes over them.
