# DRIVER-208: an upsert's target with parameters found no index

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `ON CONFLICT (line) WHERE state = $1`, as SQLAlchemy sends it, gave `42P10`. So did an `OR` in another order, and `NOT (x IS NULL)`.

**Cause.** The index was chosen when the statement was bound.

**Fix.** With parameters it is chosen at each run. The test of a predicate knows those two forms.

**Tests.** `--case DRIVER-208`.

**Cost.** That choice, which was not measured.
