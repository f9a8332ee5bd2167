# SCHEMA-243: a view does not restore if a kept function and its successor both fit its call

This came with the fix of [SCHEMA-110](schema-110-column-of-a-dropped-type.md), by which a view keeps a dropped function. The case passes on 737ac3f.

**How it showed.** One depot replaces `speed_limit(int)` by `speed_limit(int, int DEFAULT 0)`, while another calls the first in a view. A view that is written afterwards calls the successor. A dump has both functions.
Restored here, the later view called the dropped one. In PostgreSQL both views failed with "function is not unique".

**Cause.** Siding chooses by the functions that the view has used, and a dump has only the view's text.

**Fix.** With [SCHEMA-242](schema-242-a-view-calls-a-built-in-namesake.md), the binder says which function each call means. Where a dropped one has its name, the catalogs show a view's or an unquoted body's call
with all of its arguments, each cast to its parameter's type (`spell_calls_out` in `sql/src/ddl/successors.rs`).

**Tests.** `view_over_a_dropped_function_does_not_restore` and `each_call_of_a_dropped_function_or_its_successor_restores`.

**Cost.** One more binding when such a definition is shown. A restored call no longer follows a later change of the parameter's default.

**What that left.** PostgreSQL refuses the view that calls the shorter function of such a pair, with an error. No call there can reach it, since every list of arguments that fits it fits the longer one too.
So no text of the view can mend that, and a dump would have to show the function under a name that it does not have.

**How it ended.** [The check after a fork](../schema-forks.md) lets a dropped function go once it has a namesake, and binds its users anew. `spell_calls_out` is deleted.
`view_over_a_dropped_function_does_not_restore_in_postgresql` passes.
