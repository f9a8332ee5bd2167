# WAITS-4: a fast clock made a release erase rows

Found by an independent model-run test of 0.4.0.

**How it showed.** A depot gave a table scopes with its clock ten minutes ahead. After its restore, a release erased the rows of the regions that no tablet brought.

**Cause.** The rescue counted a release only if its time was later than the rule's.

**Fix.** It reads no clock. A release counts if a full depot's global head still lacks its part in that lane (`tables/src/database/moving/rescue.rs`). To date the release after all staged rules would fail if another node holds the batch.

**Tests.** `release_erases_rows_if_the_rule_was_made_with_a_fast_clock`.

**What is left.** By reasoning, that rule could bring back rows that were deleted after the move. Moves now [leave a record](sync-310-release-after-the-old-rows-were-collected.md), so it serves only for those of earlier releases.

**Cost**, by reasoning. None: heads are compared in place of times.
