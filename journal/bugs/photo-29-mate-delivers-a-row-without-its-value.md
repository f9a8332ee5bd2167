# PHOTO-29: `reached_depot()` was true while the depot lacked an ordinary value that a mate had lost

**How it showed.** Found by reading the fix of PHOTO-10. A mate carries a tablet's row, finds its own copy of the value damaged, and delivers the row
without it. The author, which has the only sound copy, then sees its row on the depot.

**Cause.** An ordinary value was taken to be wherever its row is.

**Fix.** At first an author owed such a value only once a keeper had asked for it. That left the moments before the question, an author that loses the
scope, and one behind its mate: the last two lost the value on real nodes. Now a node records on disk each value that it takes a row without. It
acknowledges no batch of the value's author, and states no heads to it, until it has the bytes or the author has said that it lacks them too.
And a new scope rule does not erase such a value's cell in the global scope, which would have the author delete it.

Three remainders were fixed later:

- A seed carried no such records, so a depot that was seeded from one that lacked the value let its author go. A restore now records every ordinary value that the folder lacks.
- An author that had lost the value too, and reached a depot only through a mate, was never confirmed. It now signs that it lacks the value, and the mate passes that back (also PHOTO-40).
- The spared cell stayed in the global scope, so the value went to every tablet. A depot now sends it to no node outside the row's scope, and erases the cell once it has the bytes (`sync/src/blobs/spared.rs`).

**Tests.** The `PHOTO-29` cases, and `a_depot_confirms_nothing_to_an_author_before_it_has_asked_for_a_value_that_it_lacks`.

**Cost, and what is left.** Two new local records, a new message (`Denial`), and a new field in `Ask`. The author's later commits wait for the value, as they do for any ordinary one.
Until a depot has the bytes, a tablet that got the value while its table had no scope can still pass it to a mate, as it can any of those values before it hears of the rule.

That also holds once all of them know the rule, and for a mate that joined after it: `mates_pass_a_spared_value_to_another_region` is expected to fail. The mate gets the file, and not the row.
No fix was built. A tablet lacks the cell by which a depot tells that the value was spared, and a mate may be the only way by which the last copy can reach a depot.

**How it ended.** A row whose ordinary value the depot lacks stays [closed](../closing.md), and so on every node, until the value has come. No cell is spared any more. The case enrols its stranger after the move. `spared.rs` stays for the cells that 0.3.0 has left.
