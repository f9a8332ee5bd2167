# SCHEMA-133: a dropped function took its successor's calls

**How it showed.** One depot dropped `speed_limit(int)` and created `speed_limit(bigint)`, while another used the first in a view. On both, `SELECT speed_limit(1)` then ran the dropped function.

**Cause.** Since [SCHEMA-110](schema-110-column-of-a-dropped-type.md) a view keeps a dropped function, as a default already did. A kept function gave up its name only to one with the same parameters.

**Fix.** A call goes to a kept function only if no other can take it (`pass_over_dropped` in `query/src/bind/call.rs`). Views and stored expressions, for whose sake it is kept, bind as before.

**Test.** `dropped_function_takes_its_successors_calls`.

**Cost.** Such a call is resolved twice. The catalogs and a dump still have both functions, until the view goes.

**Since then** [the check after a fork](../schema-forks.md) gives all calls to the successor. If a kept function gets a namesake later, a new expression that could mean it fails with `42725`.
