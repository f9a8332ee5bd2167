# CORE-134: a copy takes the tablet's first scope

**Found by** an independent model-run test of LIMIT-4's fix.

**How it shows.** A tablet with two scopes inserts a child before its parent. The audit row goes to the tablet's first scope, and not to the child's.

**Cause.** The copy's scope was chosen at its insert, when the child had none yet. It was the fourth bug of that choice.

**Fix.** The [commit chooses](../private-copies.md#copies-on-a-tablet). Until then the transaction keeps about 100 bytes for each such row.

**Test.** `--case CORE-134`.

**Still open.** A copy that no trigger makes has no known source row, and takes the tablet's first scope. `copy_by_a_query_is_in_the_scope_of_its_source` is expected to fail. Plans say which tables a value is made of, and not which rows,
and a total over two scopes belongs in neither. A scope that only one tablet and the depots hold would close it. That was not built, since it adds a scope for each tablet.

**Cost**, by reasoning. The memory named above.

**Closed in 0.6.0.** A tablet with several scopes [refuses](../private-copies.md#what-a-tablet-refuses) a copy whose scope it cannot tell, and the case asks for that.
