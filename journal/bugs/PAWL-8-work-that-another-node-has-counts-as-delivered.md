# PAWL-8: a lost scope's work counts as delivered to the office when some other node has it

**Found by** an independent model-run test of the fixes to what counts as safe.

**How it showed.** (a) A reassigned tablet hands its old scope over to a regional depot that is cut off from the office, and then calls the office. `delivered_through` passes its commit, and the office lacks the row. No fault but the link is needed. (b) A tablet gives a row to one mate and its word to another that lacks that scope. It is narrowed and distrusted, and the second mate brings the mark. D117 says that the full depot has all of the node's work from before that time, and lists neither exception. The row is not lost with the tablet. 0.7.0 has (a) too.

**Cause.** Read, and the controls agree. The word says that some depot, or for a mate some peer, has the work (`net/src/fleet/office/authors_word.rs`), and the probe covers only what the tablet still holds. `Ledger::take_in` raises the whole mark at once after a probe of everything, and `join_regions` stops waiting for a lost scope as soon as `lapses_at` is set.

**Fix.** (b) went with [PAWL-7](PAWL-7-a-depot-gives-its-word-before-it-hears.md).

For (a), the author names its last writes in the scopes that it has handed over, and a full depot takes no mark of it until it has those ([provisos](../the-authors-word.md#provisos)).

**What is left.** The author stops naming them when its rights there lapse, a month after its scopes changed. Otherwise a depot that is lost with them would stop its time for good. It names 2,048 lanes at most, and a depot of 0.7.0 heeds none.

**Tests.** `--case PAWL-8`. The controls are in `cases_office_marks_of_lost_scopes.py`.
