# PROM-100: the fault run did not allow for a replacement that is lost with the end of a log

**How it showed.** Fault seed 610001, with 20 nodes, once failed `PhotosKept`. The depots had a tablet's row with its first attachment, nobody had the bytes, and every node listed the row as `incomplete`.

**Cause.** The node was right. The tablet replaced the attachment before a depot had fetched it, and freed the old file. Then its log was cut, and the replacement was lost, as what is only in a damaged log may be.
The new file was in `salvaged-1/blobs`, and the old one was not. The checker allowed the loss only if the first write was itself in the part that was cut off.

**Fix.** It also allows it if the author's own replacement or delete was cut off, and the attachment had not reached a depot (`may_lose_with_log` in `lab/src/faults/check/photos.rs`). The loss must still be listed.
A folder that is put back from a copy has the old file, and gets no such excuse.

**Test.** `siding-lab check-record` finds this violation in that run's record before the change, and not after it.

**Second reading.** The new excuse (7dd683a6) needs all of these: no depot had the attachment, its own author replaced or deleted it, and a cut of that author's log took that very change. The loss must still be listed. It is no wider than the promise.

**What is left.** The loss itself, in `photograph_is_lost_with_the_log_that_has_its_replacement`. It needs `--history-days 0`. In the control, the tablet's history keeps the old file.

**Fixed in 0.6.0** ([Custody follows the file](../custody-follows-the-file.md)). The replaced file stays in custody until it is safe, so the case passes.
