# HINGE-2: on a lone depot, a delete frees nothing when the disk that `blobs` links to is full

**Found by** an independent model-run test of the late fixes for releases, attachments, wipes and cramped disks.

**How it showed.** With 3 MB free there, all 30 MB of photographs were deleted. The files stayed, and a new one of 5 MB still got `53100` after 20 s. With the whole folder on that disk it is taken. 0.7.0 has it too.

**Cause.** Read, and the control agrees. `allowance` (`store/src/history/recording.rs`) looks only at the data folder's disk, so the history records the delete and holds the files.

**Open.**

**Tests.** `--case HINGE-2`. The control is in `cases_photos_linked_full_disks.py`.
