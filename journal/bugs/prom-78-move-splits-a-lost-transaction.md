# PROM-78: a peer's move splits a lost transaction, and the fault run does not release it

**How it showed.** In fault seed 300015, with 9 nodes, the depots held two tablets back for all of the 300 s, and said that a half in another scope was missing.

**Cause.** The node was right. One depot deleted two tags of a row in region 2, inserted another, and wrote its mark there. Another depot moved the row to region 0, 0.4 s later. The first forwarded its deletes to region 0,
where a tablet got them, and then its folder was put back. So the tablet had a part of a transaction whose rest was gone, which is [promised](../../docs/guarantees.md) to wait for `siding.release`.

The fault run assumes that no half can be lost if that depot's clients keep to one scope. Only seeds that are multiples of 3 lose a depot's folder without a sync, and CI's seed is not one.

Seed 3016 of `record.py` ended with heads of the same shape: a restored depot had forwarded the erasures of a moved row from a place that it then lost. The client's transaction was not identified there.
[PROM-101](prom-101-lost-delete-holds-the-old-scope.md) has three more such runs, in which it was.
In seed 5026 it was an update in region 1, of a row that a tablet had moved to region 3 a second before.

**What was done.** Nothing in the node, since to go on unasked would show half a transaction. The fault run now makes its assumption true. That depot's clients already rolled back what touched two regions, and now also what
writes a row that others may move: a roaming cell, a tag, or a photograph that exists. The depot still merges and forwards everybody's moves, and the checker excuses nothing new.

Two ways to keep those transactions were rejected. To release whatever is held would hide the needless waits of PROM-4 and SYNC-52. To release only if the record has a lost write of a moved row comes to the same, since nearly every
such run has one.

`record.py` made the same assumption, and [seed 9931](../promise-checks.md#after-sync-920-930-and-940) failed for it in both of its runs. It now makes it true more narrowly. A node whose folder is about to be lost rolls back a write of a row that anybody has
moved, or whose parent anybody has, and nobody moves a row that it has written meanwhile. Its checker is unchanged, and `--without lost_deletes` is gone.

**Test.** `control_lost_transaction_of_one_scope_is_split_by_a_move` shows the wait, the release and the entry.
