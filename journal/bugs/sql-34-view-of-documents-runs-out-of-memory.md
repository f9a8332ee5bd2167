# SQL-34: a report over a view of documents runs out of memory

**How it showed.** A view read one number from each of 120,000 JSON documents. A join or a window over it failed with 53200, and had worked before.

**Cause.** The fix of ENGINE-6 computes a view's column where it is used. So the hash table or the window kept each document in place of its number.
PostgreSQL does the same, but can spill to disk.

**Fix.** Below a hash table, a sort, a window or an IN, a column that reads a long value is attempted. The long value is kept only for a row where that
fails, and the error is raised if the column is used for that row.

**Later.** A column was not attempted if it called a function of the user's or a subquery, nor in a query that locks rows. Now a failed attempt undoes
what its functions did, as an EXCEPTION block does. A subquery that failed starts anew, and a query of WITH gives its error to each reader. A query that locks rows
attempts the columns that read none of those rows.

A join that locked the rows with the documents still kept them, for the recheck. Now the step that locks a row takes its long values from that row, which it has read anyway, so nothing below keeps them.

**Tests.** The cases of SQL-34, and the scripts `queries/attempted_view_columns`, `queries/attempted_functions_and_subqueries` and `queries/locked_rows_supply_documents`.

**Cost.** Such a column is evaluated twice for a row where it is NULL or fails, and also for rows that are then left out, so a function's notices can repeat.
EXPLAIN shows it as a CASE.

Attempts of functions and subqueries caused SQL-72 and SQL-77.
