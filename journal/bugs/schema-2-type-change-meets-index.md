# SCHEMA-2: a change of type that met an index or a CHECK stopped sync for good

**How it showed.** One depot changed `seen` from `int` to `timestamptz`, and another indexed `seen / 86400`. Every merge between them panicked.

**Cause.** The expression cast the column back to its old type without asking whether there is such a cast, and so was given a value of a third type.

**Fix.** Where there is no cast, that part of a CHECK or an index gives NULL, and a generated column fails. And a panic in any expression
that a merge evaluates is now that expression's error. Any other panic of a merge fails its batches, so `siding.peers` names it. That last part has no test.

**Tests.** The two cases of SCHEMA-2.

**What is left.** Such a CHECK is still shown but holds nothing, and `pg_dump` writes it in a form that does not restore. Drop it, and add it for the new type.
`check_that_met_a_type_change_does_not_restore` shows that, and is expected to fail.
