# SCHEMA-2: a change of type that met an index or a CHECK stopped sync for good

**How it showed.** One depot changed `seen` from `int` to `timestamptz`, and another indexed `seen / 86400`. Every merge between them panicked.

**Cause.** The expression cast the column back to its old type without asking whether there is such a cast, and so was given a value of a third type.

**Fix.** Where there is no cast, that part of a CHECK or an index gives NULL, and a generated column fails. And a panic in any expression
that a merge evaluates is now that expression's error. Any other panic of a merge fails its batches, so `siding.peers` names it. That last part has no test.

**Tests.** The two cases of SCHEMA-2.

**The dump.** `pg_dump` wrote such a CHECK, index or generated column with the cast that does not exist, so it did not restore. The definition is now shown with NULL in that place,
which is what it does. `check_that_met_a_type_change_does_not_restore` and the case after it show that. It cost nothing.

**What is left.** That part of the CHECK holds nothing until it is added for the new type. It cannot: it speaks of the old values, and a `USING` has no inverse.
With `USING seen / 10 * interval '1 s'`, both 5 and -5 become 0, of which `seen > 0` passes one and fails the other, so no condition on the new value is right.
Refusing or listing every row would stop the table for right values too. `check_that_met_a_type_change_holds_nothing` is expected to fail.
A generated column that no longer fits reads as NULL and is listed, and a dump restores it as NULL. If it is NOT NULL, the restore refuses its table's rows.
NOT NULL or not, every `INSERT` into the table fails with `22P02`, which names the cause, until the column is dropped. `generated_column_that_met_a_type_change_refuses_rows` is expected to fail.
No fix was tried: a statement fails for any generated column that cannot be computed.
