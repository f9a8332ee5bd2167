# PHOTO-29: `reached_depot()` was true while the depot lacked an ordinary value that a mate had lost

**How it showed.** Found by reading the fix of PHOTO-10. A mate carries a tablet's row, finds its own copy of the value damaged, and delivers the row
without it. The author, which has the only sound copy, then sees its row on the depot.

**Cause.** An ordinary value was taken to be wherever its row is.

**Fix.** At first an author owed such a value only once a keeper had asked for it. That left the moments before the question, an author that loses the
scope, and one behind its mate: the last two lost the value on real nodes. Now a node records on disk each value that it takes a row without. It
acknowledges no batch of the value's author, and states no heads to it, until it has the bytes or the author has said that it lacks them too.
And a new scope rule does not erase such a value's cell in the global scope, which would have the author delete it.

**Tests.** The three `PHOTO-29` cases, and `a_depot_confirms_nothing_to_an_author_before_it_has_asked_for_a_value_that_it_lacks`.

**Cost, and what is left.** A new local record. The author's later commits wait for the value, as they do for any ordinary one. An author that has lost
the value too, and reaches a depot only through a mate, says "not yet" until the value is overwritten or it meets a depot. A seed carries no such
records, so a depot that is seeded from one that lacks the value relies on its question alone. A value that was missing when its table got
a scope rule still goes to every node, until its row is deleted.
`author_behind_a_mate_waits_for_a_value_that_nobody_has` and `value_that_was_missing_at_scoping_goes_to_every_tablet` are expected to fail.
So is `author_drops_a_scope_whose_value_a_seeded_depot_lacks`: that question does not hold back an author that has lost the scope, whose `reached_depot()` is true too early.
