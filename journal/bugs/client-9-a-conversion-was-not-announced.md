# CLIENT-9: a peer's conversion was not announced

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `ALTER ... TYPE ... USING` changed every value, and `siding_merges` said nothing.

**Cause.** Only tables whose rows were written were noted.

**Fix.** Tables that a merge reshapes are noted too.

**Tests.** `--case CLIENT-9`.

**Cost.** Listeners also hear of other changes to a table's columns.
