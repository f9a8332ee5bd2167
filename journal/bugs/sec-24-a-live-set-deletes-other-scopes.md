# SEC-24: a tablet that joined after a table was scoped could delete all of its earlier rows with a live set

**How it showed.** The thief's batch said that the rows of other scopes, of which it has stubs, had been deleted and collected. The depot deleted them,
whether it heard that from the thief or from an honest mate.

**Cause.** The fix of SEC-11 judged a batch's items, and not its live sets. Those may name any row that was born unscoped.

**Fix.** A latecomer's live set says nothing of the rows that it can never have had (`spare_other_scopes` in `sync/src/staging/late_edits.rs`). Nothing is
refused. A node that holds such a row still takes its word if the batch also brings another node's new head, since that is how an honest tablet tells
a restored depot of others' deletes.

**Tests.** `a_latecomers_live_set_deletes_no_other_scopes`, and the same through a mate. The case `stale_tablet_catches_up_through_a_latecomer` is the honest side.

**Cost, and what is left.** A tablet's live set of the global scope has the receiver's items there read twice. A stale tablet that catches up through a
latecomer loses its stubs of other scopes' collected rows by repair. A thief that has a newer head of another node than the depot has can still put the
live set beside it, which is part of SEC-19.
