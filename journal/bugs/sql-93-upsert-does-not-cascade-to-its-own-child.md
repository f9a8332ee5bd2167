# SQL-93: an upsert does not cascade to a child that it inserts (open)

**How it shows.** A table refers to itself with `ON UPDATE CASCADE`. One `INSERT ... ON CONFLICT DO UPDATE` changes a key, and then inserts a child of the old key.
It fails with 23503, and changes nothing. PostgreSQL gives the child the new key.

**Cause.** Not traced.

**Fix.** None has been tried.

**Test.** `upsert_does_not_cascade_to_a_child_that_it_inserts` is expected to fail.
