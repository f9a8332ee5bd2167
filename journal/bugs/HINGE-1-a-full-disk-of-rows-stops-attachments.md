# HINGE-1: a keeper whose disk of `rows` is nearly full fetches no attachments

**Found by** an independent model-run test of the late fixes for releases, attachments, wipes and cramped disks.

**How it showed.** `rows` linked to a disk with 9 MB free, and `blobs` had plenty of room. A tablet's row arrived, and its photograph stayed on the tablet alone. 0.7.0 fetches it.

**Cause.** Read, and the control agrees. Since the fix of CRAMP-3, `Store::is_nearly_full` is true if any of the node's disks is. `look_at_disk` (`sync/src/blobs/tend.rs`) pauses fetching on that, though only the disk of `blobs` matters.

**Fix.** Fetching goes by the disk of `blobs` alone. The status and the freeing of copies still go by all of them.

**Tests.** `--case HINGE-1`. The control is in `cases_photos_linked_full_disks.py`.
