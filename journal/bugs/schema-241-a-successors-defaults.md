# SCHEMA-241: a successor's defaults were written out wrongly

This came with the fix of [SCHEMA-165](schema-165-new-default-calls-a-dropped-function.md).

**How it showed.** A new default called the successor of a dropped function, and left an argument to its default. `VARIADIC crews text[] DEFAULT '{}'` became a list of one. With `m bigint DEFAULT 0` the call went to
another function, which takes an `int` there. A dump left the argument out again, so its table did not restore. And storing 500 nested calls heeded neither `statement_timeout` nor a cancel.

**Cause.** Defaults were added as they had been written, and the result was only checked for not calling the dropped function. The catalogs never showed an argument that equals its default.

**Fix.** Defaults are cast like the other arguments, a variadic one is marked as such, and the call must then reach the very function that a query would (`sql/src/ddl/successors.rs`).
The catalogs show all arguments if a namesake could take the shorter call (`has_rival` in `sql/src/system/deparse.rs`). The statement looks for an interruption before each such call.

**Tests.** `successors_defaults_are_written_out_wrongly` and `deep_call_of_a_successor_ignores_its_timeout`.

**Cost.** None.

**Since then** [the check after a fork](../schema-forks.md) gives all calls to the successor. If a kept function gets a namesake later, a new expression that could mean it fails with `42725`.
