# SCHEMA-243: a view does not restore if a kept function and its successor both fit its call (open)

This came with the fix of [SCHEMA-110](schema-110-column-of-a-dropped-type.md), by which a view keeps a dropped function. The case passes on 737ac3f.

**How it shows.** One depot replaces `speed_limit(int)` by `speed_limit(int, int DEFAULT 0)`, while another calls the first in a view. A view that is written afterwards calls the successor. A dump has both functions.
Restored here, the later view calls the dropped one. In PostgreSQL both views fail with "function is not unique". Rename one of the functions before the dump.

**Cause.** Siding chooses by the functions that the view has used, and a dump has only the view's text.

**Not fixed.** No fix was tried. A view's calls cannot be rewritten as a default's are, for the reason in [SCHEMA-242](schema-242-a-view-calls-a-built-in-namesake.md).
And no call in PostgreSQL can reach the shorter function of such a pair, so the dump would have to rename it.

**Test.** `view_over_a_dropped_function_does_not_restore`, which is expected to fail.
