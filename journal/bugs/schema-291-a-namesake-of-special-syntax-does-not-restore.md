# SCHEMA-291: a call of a user's `btrim` did not restore

**How it showed.** A default, a check or a generated column called a user's `btrim`, `timezone` or `position`. A dump had `TRIM(BOTH FROM ...)` or its kin, which means the built-in function, and the table was not restored.

**Cause.** The catalogs chose that syntax by the function's name alone.

**Fix.** Only for those of `pg_catalog` (`sql/src/system/deparse.rs`).

**Test.** `namesake_of_special_syntax_does_not_restore`.

**Cost.** None.
