# DRIVER-23: the children of twins reach no tablet after a restore

**Found by** an independent model-run test of the fixes of clients, queries and dumps.

**How it showed.** Two crews had made parents with one key. After a dump and a restore, their children were only on the depot.

**Cause.** A dump does not say which twin a child belongs to.

**Fix.** The child table's label now lists each row whose key has no parent or several, with its scope and the row that it follows. A dump has no row ids, so a row is named by a hash of its values, and a number among equal rows.
The commit that applies the scope rule puts those rows where they were. That also keeps orphans in their scopes, and tells apart twins of one scope.
A hidden column in the dump was rejected, since PostgreSQL could not restore it.

**Tests.** `--case DRIVER-23`, with three generations of random twins.

**Cost.** A dump reads a child table once more if it or its parent has listed rows, and its label takes about 75 bytes for each such child. The time was not measured. Earlier dumps lack the list.
