# PHOTO-70: a restored tablet's unfinished batch keeps the files of deleted values

**How it showed, before the fix.** A depot has the start of a tablet's batch, whose rows refer to a photograph that the depot has. The tablet is restored from an older backup, and never sends the rest.
The photograph is deleted, and its file stays on the depot.

**Cause.** What is left of [PHOTO-54](photo-54-unfinished-batch-of-a-lost-tablet.md). An interrupted transfer pins its values for 14 days, and `keeps_values_in_vain` gives it up sooner
only if its sender has left the fleet.

**Fix.** A peer that is in sync has sent all that it has, so it will never go on with a transfer that broke off before that round began. Such a transfer is thrown away if it refers to large values
(`discard_forsaken_transfers` in `sync/src/session/round.rs`). That waits while any batch is held back, since that one may need its rows.

**Test.** `restored_tablets_unfinished_batch_keeps_a_deleted_value`, which is run by hand. It used to copy the photograph to new rows. Those copies are other values, which arrived for rows that never came, and
[wait a week](../../docs/corner-cases.md#large-values) in case a mate brings the rows. The batch now refers to the very value that is then deleted. The case fails before the fix.

**Cost.** If a mate has the rest of such a batch, it sends all of its rows.

**Second reading.** The old case would fail without this bug too, by a limit that 737ac3f documents, so it was wrong. The new one (d0a5197a) also makes sure that the batch is still staged.
It waits 30 s where the old waited 10, against a bug of 14 days, and it fails on af501349.

**With the history.** The case began to fail once a node's own delete kept the value in `siding.history`, unnoticed since it is run by hand. Its nodes now keep no history.
