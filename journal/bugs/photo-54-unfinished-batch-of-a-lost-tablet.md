# PHOTO-54: a lost tablet's unfinished batch kept the files of overwritten values

**How it showed.** The fault run failed with `PhotosFreed` in seed 530003 (9 nodes, 40 s). A tablet still had a staging file from just before its mate's folder was emptied, and the file of a value from that time which had long been overwritten.

**Cause.** A transfer pins all the ordinary values that its rows refer to, also those that come from elsewhere. One that is interrupted stayed for up to 14 days, and one that waits for its sender's values until that node's rights lapsed.

**Fix.** Such a transfer is thrown away once its sender is revoked or replaced, and is not connected (`keeps_values_in_vain` in `sync/src/replica.rs`). It could never have been applied by itself.

**Tests.** The case `lost_tablets_unfinished_batch_keeps_a_deleted_value`, and the control `revoked_tablets_unfinished_batch_comes_again_when_it_joins`.

**Cost.** A revoked node that joins again sends that batch's rows from the start.

**Later.** [PHOTO-70](photo-70-unfinished-batch-of-a-restored-tablet.md) is the same for a sender that comes back as an older copy under the same key.
