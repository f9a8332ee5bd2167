# PROM-870: a number is used twice, and an old mark ends the new edit

**How it shows.** In seed 8565033 of `urgent_transactions_tear_nothing`, a value loses to a write that never saw it, and no node lists it as a lost update. The row's winner is right.

**Cause.** A `MARKS_DROPPED` cell has the greatest number of an edit that the *dropper* knows. If the dropper has had neither an edit nor the mark that ended it, that is too low.
The edit's author then drops the mark, its last trace of the number, and `Editor::assign` gives the number out again. A node that still has the mark ends the new edit with it.
[The report](../open-reports.md#8565033-of-urgent_transactions_tear_nothing-a-losing-value-leaves-the-list) has the trace, a wrong guess, and what it would take on real nodes.
It has not been tried on real nodes, and neither has the advice to restart, which gives the node a new editor. Sums and other merge policies were not examined.

| option | verdict |
| --- | --- |
| Do not renew the old mark in `marks_to_keep` | Tried. The seed fails alike. |
| Call `renew_editor` when a merge drops a mark of this node's editor with a number above the cell's | Reasoned, and the likeliest fix. It is not enough by itself: a `WriteSet` copies the editor when it is made, so one that is already open must not number an edit from the row as it is after the drop. The renewal must precede the drop's becoming visible, on every path that drops a mark. `lane_ties.rs` also looks up an editor's node, and a renewed editor is no writer. |
| Renew the editor at every drop | Reasoned. It has the same gaps, and each new editor leaves marks of its own in the rows that it writes, which dropping is meant to limit. |
| The author writes a `MARKS_DROPPED` cell with the greater number | Reasoned. The cell has to win over the dropper's and over later ones that are also too low, and peers have to accept it from a tablet. |

**Fix.** None of those. A run remembers the greatest number that it has given out (`UsedNumbers`, 4,096 counters that rows share), and in a row that has dropped marks it goes on from there.
That needs no hook where marks are dropped, and no new format. Such edits may have numbers of a byte or two more.

**Test.** `a_dropped_mark_ends_no_later_edit` runs that seed.

**Cost**, by reasoning. The 4,096 counters, and the longer numbers.
