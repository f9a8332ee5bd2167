# SCHEMA-132: a trigger that kept nothing hid what an export had missed

**How it showed.** A transaction exported a table and deleted its rows. A tablet's write in between was erased and not listed if a trigger ran `RAISE DEBUG '%', OLD`, or stored `md5(OLD::text)`.

**Cause.** The fix of [PROM-73](prom-73-update-listed-although-a-trigger-saw-it.md) brought it. Any `RAISE`, any function's result, each operand of `coalesce` and an upsert's values counted as passing a field on.

**Fix.** A message counts only if the client is sent it, and a function only if it is known to keep all of its arguments (`sql/src/procedural/passed_on.rs`). Of `coalesce` only the first operand counts, and an upsert does not.

**Test.** `trigger_that_keeps_nothing_hides_what_an_export_missed`.

**Cost.** An update that a trigger keeps by way of another function, or by an upsert, is listed again.
