# CORE-142: an upsert misses an old index of a collated cast

**Found by** an independent model-run test of the fixes of SQL.

**How it shows.** After an upgrade from 0.4.0, `ON CONFLICT ((name::char(3)))` gives `42P10` if `name` has an ICU collation.

**Cause.** Since SUSPECT-4's fix a new cast keeps the collation, and the stored one does not.

**Fix.** An index on collated text also fits if its SQL, bound anew, is what the statement names. It goes on comparing as it did.

**Tests.** `--case CORE-142`, which needs an earlier release's binary.

**Cost.** An upsert binds each such index that it does not name once more. That was not measured.
