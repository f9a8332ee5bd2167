# OPS-8 and OPS-6: a release's new names changed what stored SQL meant

**Found by** an independent model-run test of the operator's tools.

**How it showed.** After the upgrade from 0.3.0, a function's variable of the domain `money` had the new built-in type, and 2.025 became 2.02 (OPS-8). Views of `siding.nodes` failed, since it had gained `version` (OPS-6).

**Cause.** Functions and views are bound anew from their text. Comparing the catalogs of all four releases' binaries gave the new names: seven types, their functions and a few more, and three columns.

**Fix.** A user's type or function with such a name comes before the built-in, unless it was named when the built-in was known, which a cell now records. `%ROWTYPE` and `%TYPE` look for a relation first, as in PostgreSQL. A view that does not bind is bound without the newest columns of `siding`'s relations. Refusing the upgrade was rejected, since a backup could then not be restored at all.

**Tests.** `--case upgrades_names`, with 0.3.0's binary.

**Cost, and what is left.** 0.4.0 recorded nothing, so its namesakes come first too; its views and indexes keep their meaning. A dump does not say which of two namesakes came first.

**Second fix.** A materialized view that `version` made ambiguous could not be refreshed. A view's text, which refreshes and dumps use, now selects only the columns of `siding`'s relations that the view knows.

**Third fix.** A built-in function that fitted the arguments better still took a call. 0.3.0 and 0.4.0 store `point(numeric, numeric)` alike, which was wrongly taken for a proof that nothing tells them apart.
Since 0.4.0 each writer of definitions also leaves a link of the right to change the schema, and every node has those. So a function whose writer has none takes every call that it can.
A run of 0.4.0 that changed its writer between two changes of the schema may pass for 0.3.0. That was not tried.
