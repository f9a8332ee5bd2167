# TALLY-3: a value that loses after a long absence is lost with one restore

**Found by** an independent model-run test of restores beside ageing.

**How it showed.** A tablet updated a row, and stayed offline for five weeks. Its value lost to a later one, and was listed. Within seconds the head office had archived it, which erased it on every other node.
The head office was then restored from its latest backup, of the same day. The value was neither shown nor listed on any node.

So it was if the value had come through a regional depot and `siding.is_safe()` was true, and if a second full depot was down during the delivery.
lost-updates.md says that a restore loses newer archived entries, but its remedies are to back up more often than every 30 days or to keep two full depots. Neither helps.

**Cause** (read; the control agrees). An entry's 30 days count from its write, and not from its arrival (`kept_since` in `tables/src/derive/lost_updates/tidying.rs`). The tidier writes the stub without asking whether the value
is safe on full depots. A restored depot archives again only what its backup has.

**Open.**

**Test.** `value_that_loses_after_five_weeks_offline_outlasts_a_restore_from_that_days_backup`, and the two other cases of `cases_lost_updates_archived_on_arrival.py`.
