# REPORTS-7: an upsert failed on a visible row that it would skip

**Found by** an independent model-run test of reporting.

**How it showed.** `ON CONFLICT DO UPDATE .. WHERE NOT is_signed` got `42501` for a signed row that the `UPDATE` policy excludes.

**Cause.** Both the `SELECT` and the `UPDATE` policies were tested before the `WHERE`, to keep a hidden row from it.

**Fix.** Only the `SELECT` policies come before it.

**Test.** `--case REPORTS-7`.

**Cost, and what is left.** A hidden row still fails the statement, where PostgreSQL shows it to the `WHERE`.
