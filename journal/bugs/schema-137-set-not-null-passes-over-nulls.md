# SCHEMA-137: SET NOT NULL passed over NULLs in a scope column

**How it showed.** A late row had NULL in its table's scope column. `SET NOT NULL` on that column succeeded, so a dump of the table no longer restored.

**Cause.** The fix of [SYNC-114](sync-114-late-row-without-a-scope.md) brought it. It listed such a row, and also had a new NOT NULL excuse it as if that rule had been there before.

**Fix.** Only a column that was declared NOT NULL excuses its listed rows (`tables/src/conflicts/listed.rs`).

**Test.** `set_not_null_passes_over_a_row_without_a_scope`. It cost nothing.
