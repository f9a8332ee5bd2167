# SQL-93: an upsert does not cascade to a child that it inserts

**How it showed, before the fix.** A table refers to itself with `ON UPDATE CASCADE`. One `INSERT ... ON CONFLICT DO UPDATE` changes a key, and then inserts a child of the old key.
It fails with 23503, and changes nothing. PostgreSQL gives the child the new key.

**Cause.** A parent's children are listed as it changes, and PostgreSQL looks for them at the end of the statement. The same went for a delete, for MERGE, and for writes in WITH.

**Fix.** If the statement writes the child's table too, or the key is deferrable, the action looks again before it runs, and adds the children that were written since.

**Tests.** `upsert_does_not_cascade_to_a_child_that_it_inserts`, and the script `queries/actions_on_later_children`.

**Cost.** Such a statement looks each changed key up twice, and keeps about 200 bytes for it until its end.
