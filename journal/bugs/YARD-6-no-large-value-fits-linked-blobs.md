# YARD-6: no large value can be written if `blobs` links to another disk

**Found by** an independent model-run test of the operator's tools.

**How it showed.** The node starts, and fetches peers' attachments. Each write of a large value by its own clients fails with `58030`.

**Cause.** Read, and the control agrees. A value is staged in `scratch`, and renamed into `blobs` (`blobs/src/blobs.rs:439`), which cannot cross file systems.

**Open.**

**Tests.** `--case YARD-6`: `no_large_value_can_be_written_if_blobs_links_to_another_disk`. Controls: `large_value_is_written_if_blobs_links_to_the_same_disk`.
