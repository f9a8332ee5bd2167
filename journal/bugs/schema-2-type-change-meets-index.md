# SCHEMA-2: a change of type that met an index or a CHECK stopped sync for good

**How it showed.** One depot changed `seen` from `int` to `timestamptz`, and another indexed `seen / 86400`. Every merge between them panicked.

**Cause.** The expression cast the column back to its old type without asking whether there is such a cast, and so was given a value of a third type.

**Fix.** Where there is no cast, that part of a CHECK or an index gives NULL, and a generated column fails. And a panic in any expression
that a merge evaluates is now that expression's error. Any other panic of a merge fails its batches, so `siding.peers` names it. That last part has no test.

**Tests.** The two cases of SCHEMA-2.

**The dump.** `pg_dump` wrote such a CHECK, index or generated column with the cast that does not exist, so it did not restore. The definition is now shown with NULL in that place,
which is what it does. It cost nothing.

**What that left.** That part of the CHECK held nothing, and could not: it speaks of the old values, and a `USING` has no inverse. A generated column that no longer fitted failed every `INSERT`.

**How it ended.** Connected depots can no longer make such a pair, and after a fork [the check](../schema-forks.md) drops and lists the definition.
`check_that_met_a_type_change_holds_nothing` and `generated_column_that_met_a_type_change_refuses_rows` pass.
