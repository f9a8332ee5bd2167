# OFFICE-12: an earlier snapshot found a local table empty

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A REPEATABLE READ transaction read no rows of a table that had been made local since its snapshot.

**Cause.** That change writes the rows anew, but did not count as a rewrite, so the reader took the new schema.

**Fix.** It counts, and the reader takes its snapshot's schema.

**Tests.** `earlier_snapshot_has_the_rows_of_a_table_that_is_made_local`.
