# ACCESS-7: a function's result escaped the guard

**Found by** an independent model-run test of access.

**How it showed.** It reached a tablet through an argument of `EXECUTE`, a default under `COPY`, and a user's aggregate.

**Cause.** None of the three told the guard where the result goes.

**Fix.** Each does now. A stable default of `ADD COLUMN` is kept in the schema, so it counts as going to every node.

**Tests.** `--case ACCESS-7`.

**Cost.** None measured.
