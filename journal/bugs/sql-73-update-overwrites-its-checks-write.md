# SQL-73: an update overwrote what a function in a CHECK had written

**How it showed.** If the function of a table's or a domain's CHECK updated the row that was being updated, that write was lost. PostgreSQL fails with 27000.

**Cause.** As in SQL-51, whose fix did not count a cast to a domain as a call, and asks before the table's checks run.

**Fix.** It counts now, and the table asks again after its checks.

**Test.** The script `queries/written_while_checking`.

**Cost.** One more look-up among the transaction's own writes for each updated row.
