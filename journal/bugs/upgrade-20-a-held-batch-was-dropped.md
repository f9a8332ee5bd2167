# UPGRADE-20: an upgrade dropped a batch that was held back

**How it showed.** A depot held 5,000 rows of a tablet back, for the half of a transaction that they rested on. The tablet was lost. After the depot's upgrade there was nothing to release.

**Cause.** A staging file has the frames as they came, and one of another protocol was deleted as unreadable.

**Fix.** The files of 0.2.0 and 0.3.0 are rewritten at the first start (`sync/src/staging/earlier_protocols.rs`). Only their envelopes differ. To refuse the upgrade instead would have needed the old binary to end each wait.

**Tests.** `held_batch_of_0_3_0` and `held_batch_of_0_2_0`, on folders that those releases saved. No saved batch has a live set, or was passed on.

**What is left.** An old file does not say which database it was made for, so it is dropped if the node has ever replaced a damaged one.

**Small batches.** A held batch of up to 2,048 rows was only in memory, so a restart dropped it, and those behind it could not be released. It now gets a file when it is first held
(`SharedInbox::save_held_batches`). The tests are `clean_restart_drops_a_small_held_batch` and `clean_restart_drops_a_large_batch_behind_a_small_held_one`. None of these rows was acknowledged.

**Power cuts.** The files of held work are flushed when it is first held (`sync/src/staging/held.rs`). That costs two flushes for each batch, during which no other batch begins to be applied. No test cuts the power.

**The limit on their number.** At 192 small batches of one peer, the newest 160 were discarded and then fetched again as one. A peer that was lost in between took them along.
The order is now the other way round: a new round fetches them, and a batch goes only once others have all of it. The test is `many_small_held_batches_stay_until_one_has_replaced_them`.

**A changed test.** `a_crew_with_no_way_to_a_depot_passes_no_batch_round_and_falls_quiet` took any staging file for a batch that was passed on, and now compares the files before and after 80 s.
A second model, which did not write that change, agreed with it. A held batch rightly has a file. Nothing is passed on in the first 2 s, so the first count has no such batch, and each later one would add a file.
