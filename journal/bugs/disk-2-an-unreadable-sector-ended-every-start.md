# DISK-2: an unreadable sector ended every start

**Found by** an independent model-run test of disk faults.

**How it showed.** With EIO in one sector of the WAL, `node.key` or `FORMAT`, the node exited, and so did `siding salvage`.

**Cause.** Three readers took EIO for a passing failure, where that of the MANIFEST took it for damage.

**Fix.** A file with a bad sector is treated like one with wrong bytes. The upgrade's copy of the WAL had the same mistake. A spoilt `FORMAT` was taken for the present one, which would skip an upgrade for good. The database now has a spare of it, and an earlier release's folder without either is refused until that release has written the file again.

**Tests.** `--case DISK-2`. The upgrade's part has no case.

**Cost, and what is left.** A read of the WAL that fails in two openings in a row has the node mend itself, even if a third would have worked.
