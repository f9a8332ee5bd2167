# UPGRADE-20: an upgrade dropped a batch that was held back

**How it showed.** A depot held 5,000 rows of a tablet back, for the half of a transaction that they rested on. The tablet was lost. After the depot's upgrade there was nothing to release.

**Cause.** A staging file has the frames as they came, and one of another protocol was deleted as unreadable.

**Fix.** The files of 0.2.0 and 0.3.0 are rewritten at the first start (`sync/src/staging/earlier_protocols.rs`). Only their envelopes differ. To refuse the upgrade instead would have needed the old binary to end each wait.

**Tests.** `held_batch_of_0_3_0` and `held_batch_of_0_2_0`, on folders that those releases saved. No saved batch has a live set, or was passed on.

**What is left.** An old file does not say which database it was made for, so it is dropped if the node has ever replaced a damaged one.

**Small batches.** A held batch of up to 2,048 rows was only in memory, so a restart dropped it, and those behind it could not be released. It now gets a file when it is first held
(`SharedInbox::save_held_batches`). The tests are `clean_restart_drops_a_small_held_batch` and `clean_restart_drops_a_large_batch_behind_a_small_held_one`. The file is not flushed, so a power cut just then can still lose it. None of these rows was acknowledged.
