# SCHEMA-165: a new default called a dropped function

This came with the fix of [SCHEMA-110](schema-110-column-of-a-dropped-type.md), by which a view keeps a dropped function. The case passes on 737ac3f.

**How it showed.** One depot dropped `speed_limit(int)` and created `speed_limit(bigint)`, while another used the first in a view. A query then called the successor.
But a table that was created afterwards with `DEFAULT speed_limit(1)` filled its rows from the dropped function. So did a new CHECK, index, generated column, domain, parameter's default and `USING`,
and the body of a function that was written out in one of those.

**Cause.** What was left of [SCHEMA-133](schema-133-dropped-function-takes-calls.md). Dropped functions were passed over only outside stored expressions, and each of these counted as one also when it was first bound.

**Fix.** A new expression now chooses its functions as a query does (`bind_new_expression`). That alone would not do, since a default is stored as text and bound at each use, and one from before the drop must keep the dropped function.
So a call that would go to the dropped function is stored with casts to the successor's types, and if need be with the successor's defaults written out (`sql/src/ddl/successors.rs`). [SCHEMA-241](schema-241-a-successors-defaults.md) mends that, and its dump.

**Tests.** `new_default_calls_a_dropped_function` and `new_expressions_call_a_dropped_function`.

**Cost.** Only while a dropped function is kept. Defaults that were written out do not follow a later change of the successor's. No text can choose a successor that takes the same values as `anyelement` or as a variadic list,
so storing such a call fails with 42725 until one of the two is renamed. `ALTER TYPE` binds the column's checks and indexes anew, as in PostgreSQL, and they then call the successor. So it fails with 0A000 for a generated column
to which the successor gives other values. `LIKE` binds the checks that it copies anew too, but not the defaults. Deep nesting is slow: 100 nested calls of such a name take under half a second, and 500 take 30 to 50 s.

**Since then** [the check after a fork](../schema-forks.md) gives all calls to the successor. If a kept function gets a namesake later, a new expression that could mean it fails with `42725`.
