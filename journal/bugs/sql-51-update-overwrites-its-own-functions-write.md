# SQL-51: an update overwrote what its own new values had written

**How it showed.** `UPDATE t SET n = n + f()` succeeded where `f` had updated the same row, and lost `f`'s write. If a subquery in SET read a WITH query that
deleted the row, RETURNING showed a row that was gone. PostgreSQL fails in the first case, and leaves the row alone in the second. One of its regression files
showed it, for ON CONFLICT.

**Cause.** Whether the row had been written was asked when it was locked, and after BEFORE triggers, but not after the new values were worked out.

**Fix.** It is asked again then, if they call a function of the user's or have a subquery. A MERGE whose row a function has written now fails with 27000 too.

**Test.** The script `queries/written_while_updating`.

**Cost.** One more look-up for each row of such an update.
