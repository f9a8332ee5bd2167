# WAITS-4: a fast clock made a release erase rows

Found by an independent model-run test of 0.4.0.

**How it showed.** A depot gave a table scopes with its clock ten minutes ahead. After its restore, a release erased the rows of the regions that no tablet brought.

**Cause.** The rescue counted a release only if its time was later than the rule's.

**Fix.** It reads no clock. A release counts if a full depot's global head still lacks its part in that lane (`tables/src/database/moving/rescue.rs`). To date the release after all staged rules would fail if another node holds the batch.

**Tests.** `release_erases_rows_if_the_rule_was_made_with_a_fast_clock`.

**Cost, and what is left.** By reasoning, such a release from before the rule now counts too. If every moved row of its scope is deleted and collected before a second depot hears of the move, that depot brings them back.
