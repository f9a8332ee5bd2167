# LEFT-6: a late move revives a collected row of 0.1.0

**Found by** reasoning about [the converter](../converting-format-2.md), and reproduced by a model-run test on real nodes.

**How it shows.** After the upgrade, a tablet moves an old row to its mate's scope. Both are revoked, and the row is deleted and collected. When the mate joins again, the depot shows the row, and lists nothing.
We had thought that this needs a release. It does not. A row from after the upgrade stays deleted, and so does the old one if it is the mover that comes back.

**Cause.** The moved row had no link to its first scope, so a copy of its root was not taken for that of a collected row. That exception keeps whole tables of 0.1.0 from being dropped.
0.1.0 wrote such a link at each move, and later releases did not.

**Fix.** Whoever copies the real root of a row of 0.1.0 to another scope writes that link beside it (`store/src/write/forwarding.rs`).

**Tests.** `late_move_revives_a_collected_row_of_0_1_0`, which is run by hand. The other cases of LEFT-6 settle a strict commit twice, which left the row deleted.

**Cost.** One more cell in such a row.

**What is left,** by reading. A further move by a node that lacks the row's first scope has no such link, and nor has that of a row whose root 0.1.0 forgot.

**In 0.6.0** what is left is a stated limit ([earlier-releases.md](../earlier-releases.md)).

[A second attempt at each proof](../limits-that-stand.md) took that back. `late_move_revives_a_collected_row_that_a_lone_node_of_0_1_0_gave_its_scope` reproduces the forgotten root. A mover that only lacked the first scope revived nothing.

**The rest, fixed in 0.7.0.** The collection had left a death record, in the scope where the row lived. But a depot asked only the scope of the insert and those that the late move named.
It now asks all scopes, for an unscoped row of 0.1.0 that lacks its real root and has moved since (`store/src/gc/deaths.rs`). A record in the global scope would have spared those look-ups, but not have served the rows that are collected already.
