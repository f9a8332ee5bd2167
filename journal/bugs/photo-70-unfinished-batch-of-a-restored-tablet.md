# PHOTO-70: a restored tablet's unfinished batch keeps the files of deleted values (open)

**How it shows.** A depot has the start of a tablet's batch, whose rows refer to a photograph that the depot has. The tablet is restored from an older backup, and never sends the rest.
The photograph is deleted, and its file stays on the depot.

**Cause.** What is left of [PHOTO-54](photo-54-unfinished-batch-of-a-lost-tablet.md). An interrupted transfer pins its values for 14 days, and `keeps_values_in_vain` gives it up sooner
only if its sender has left the fleet.

**Fix.** None has been tried.

**Test.** `restored_tablets_unfinished_batch_keeps_a_deleted_value` is expected to fail.
