# SCHEMA-50: an UPDATE from a copy erases a value that got past the lock, unlisted (open)

**How it shows.** One transaction copies a column, and later writes it back with an UPDATE. In between, a tablet delivers a row to that table and one to another.
If the transaction then calls a function of the user's, the UPDATE sees the late row, whose copy is NULL, and writes that over its value. Nothing is listed.
A copy in another table likewise undoes a late update. 737ac3f has both, even without the function.

**Cause.** The held snapshot is given up for such a call (SCHEMA-33), as it is for the other reasons that docs/conflicts.md gives. DROP, TRUNCATE, DELETE and a rewrite then
still tell late writes from seen ones. An UPDATE does not.

**To try.** List a late value that an UPDATE overwrites without reading it, in a table whose writers are locked out. That was not tried.

**Test.** The case `update_from_a_copy_erases_a_row_that_passed_the_lock` is expected to fail.
