# BUFFER-1: a collected delete counted as safe

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** A tablet deleted a row after the only depot's backup. Once the tombstone was collected, `is_safe()` was true. After the wipe and a restore the row was back. A depot was revoked on the same mistake.

**Cause.** A claim ended at each lane's last item of work, and a collected delete has left no item.

**Fix.** The claim also reaches each lane's horizon. That counts collected rows of system tables too, which can only cost a wait for the next backup. To count every gap in a lane would also count each note that a node has overwritten.

**Tests.** `--case BUFFER-1`.
