# SQL-34: a report over a view of documents runs out of memory

**How it showed.** A view read one number from each of 120,000 JSON documents. A join or a window over it failed with 53200, and had worked before.

**Cause.** The fix of ENGINE-6 computes a view's column where it is used. So the hash table or the window kept each document in place of its number.
PostgreSQL does the same, but can spill to disk.

**Fix.** Below a hash table, a sort, a window or an IN, a column that reads a long value is attempted. The long value is kept only for a row where that
fails, and the error is raised if the column is used for that row.

**Still open.** A column is not attempted if it calls a function of the user's or a subquery, which cannot be given up halfway, nor in a query that locks
rows. The case `own_function_in_a_view_of_documents_runs_out_of_memory` is expected to fail.

**Tests.** The other cases of SQL-34, and the script `queries/attempted_view_columns`.

**Cost.** Such a column is evaluated twice for a row where it is NULL. EXPLAIN shows it as a CASE.
