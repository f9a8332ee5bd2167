# PHOTO-53: a tablet never evicted a photograph that was replaced after its row had left

**How it showed.** Found by attacking the fix of [PHOTO-22](photo-22-files-of-moved-rows.md). A tablet's row moved to a scope that it lacks, and the photograph was overwritten there. The tablet kept the file however much it needed the room.
It offers only 512 at a time for a second receipt, so that many would have kept it from evicting any other.

**Cause.** Keepers now free such a value, and so answer that it is obsolete. The tablet took that for a first receipt only, and waited to hear of the overwrite, which it never does.

**Fix.** If the row has left the node, that answer counts as the second receipt too (`receive_receipt` in `sync/src/blobs/offers.rs`), as it does when the whole scope has gone.

**Test.** The case `author_never_evicts_what_was_replaced_in_another_scope`.

**Cost.** None. An offer that a keeper already holds is answered at the next contact or backup.
