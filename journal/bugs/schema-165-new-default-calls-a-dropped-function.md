# SCHEMA-165: a new default calls a dropped function (open)

This came with the fix of [SCHEMA-110](schema-110-column-of-a-dropped-type.md), by which a view keeps a dropped function. The case passes on 737ac3f.

**How it shows.** One depot drops `speed_limit(int)` and creates `speed_limit(bigint)`, while another uses the first in a view. A query then calls the successor.
But a table that is created afterwards with `DEFAULT speed_limit(1)` fills its rows from the dropped function.

**Cause.** What is left of [SCHEMA-133](schema-133-dropped-function-takes-calls.md). Dropped functions are passed over only outside stored expressions (`resolve_call` in `query/src/bind/call.rs`), and a default counts as one also when it is first bound.

**Not fixed.** No fix was tried, for lack of time. They should be passed over too when an expression is first bound, and has no record yet of the functions that it uses.

**Test.** `new_default_calls_a_dropped_function`, which is expected to fail.
