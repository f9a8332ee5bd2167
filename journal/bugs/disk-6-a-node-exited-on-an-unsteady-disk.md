# DISK-6: a node exited if fsync failed now and then

**Found by** an independent model-run test of disk faults.

**How it showed.** One trial of the disk succeeded, so the node restarted itself. It could not open the store, and exited.

**Cause.** One good trial counted as a good disk, and a failed opening was fatal in every run.

**Fix.** The trials must succeed for a second on end. If a restart that the node chose meets a full or failing disk, it tries again twice a second.

**Tests.** `--case DISK-6`.

**Cost, and what is left.** Writes resume a second later. If the disk fails again just during the restart, clients wait until the WAL can be synced: nothing may be shown that a power cut could take back.
