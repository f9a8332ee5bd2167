# LEFT-6: a late move revives a collected row of 0.1.0 (open)

**Found by** reasoning about [the converter](../converting-format-2.md), and reproduced by a model-run test on real nodes.

**How it shows.** After the upgrade, a tablet moves an old row to its mate's scope. Both are revoked, and the row is deleted and collected. When the mate joins again, the depot shows the row, and lists nothing.
We had thought that this needs a release. It does not. A row from after the upgrade stays deleted, and so does the old one if it is the mover that comes back.

**Cause**, by reading only. An old row has no link to its first scope, so a copy of its root is not taken for that of a collected row. That exception keeps whole tables of 0.1.0 from being dropped.

**Fix.** None was tried.

**Tests.** `late_move_revives_a_collected_row_of_0_1_0` is expected to fail. The other cases of LEFT-6 settle a strict commit twice, which left the row deleted.
