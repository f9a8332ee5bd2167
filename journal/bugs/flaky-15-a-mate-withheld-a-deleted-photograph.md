# FLAKY-15: a mate withheld a deleted photograph from a regional depot

**Found by** `regional.py`, in one run of about 15 on a busy machine.

**How it showed.** A tablet behind a mate took a photograph and was paused. Others moved its row, deleted it and undid the delete. Four minutes later no depot had the bytes, and the tablet's `reached_depot()` was still false. The tablet still had the file.

**Cause.** A keeper fetches an offered attachment of a deleted row, since an undo may need it. The mate passed the offer on, and then judged the depot's request by the row, which no longer refers to the file. Only a full depot passed that check.

**Fix** (`sync/src/blobs/channel.rs`). A node also relays an attachment to a depot if another peer offers it in one of that depot's scopes. This does not apply to a file that one of the node's own rows refers to, or that is in its custody.

**Tests.** `--case FLAKY-15`. Its first case failed 6 times of 6 without the fix.

**Cost.** An offer is not signed. So a stolen regional depot and a second stolen node, if they know a file's hash and row, could together read a file that a node holds with neither a row nor custody. No test covers that.

**Closed in 0.6.0** ([Custody follows the file](../custody-follows-the-file.md)). An offer is sealed with the file's own bytes, and a node that has the file checks that (`a_stolen_tablets_offer_gets_a_stolen_depot_no_deleted_file_of_another_scope`). A second gap was seen once: after one failed read the keeper only asked, and the mate searched only for files with rows. It now searches for any that it may pass on. That race has no directed test.
