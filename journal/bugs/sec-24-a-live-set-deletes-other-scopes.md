# SEC-24: a tablet that joined after a table was scoped could delete all of its earlier rows with a live set

**How it showed.** The thief's batch said that the rows of other scopes, of which it has stubs, had been deleted and collected. The depot deleted them,
whether it heard that from the thief or from an honest mate.

**Cause.** The fix of SEC-11 judged a batch's items, and not its live sets. Those may name any row that was born unscoped.

**Fix.** A latecomer's live set says nothing of the rows that it can never have had (`spare_other_scopes` in `sync/src/staging/late_edits.rs`). Nothing is
refused. Its word still counts if it also brings another node's new head, since that is how an honest tablet tells a stale node of others'
deletes. At first a mate never took it. A stale tablet then kept its stubs, and went on to refuse the deletes that repair drew from its honest mate.

**Tests.** `a_latecomers_live_set_deletes_no_other_scopes`, and the same through a mate. The case `stale_tablet_catches_up_through_a_latecomer` is the honest side.

**Cost, and what is left.** A tablet's live set of the global scope may have the receiver's items there read twice. A thief that has a newer head of
another node than the receiver has can still put the live set beside it, which is part of SEC-19.

**Since then** rows leave the global scope [under new ids](../closing.md). What was left concerns only the rows that an earlier release has scoped.
