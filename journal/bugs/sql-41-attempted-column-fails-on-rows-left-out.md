# SQL-41: an attempted column failed on rows that the query left out

**How it showed.** A view had `value::regclass`, and a join kept only the rows that name a table. The query failed with 42P01 or 42602 for one of the others.
So did a cast to `jsonpath` or `regtype`. It is ENGINE-6 again, brought back by the fix of SQL-34.

**Cause.** An attempt put off only data exceptions and broken constraints, and bad text raises errors of other classes too.

**Fix.** It puts off every error but those that are about the node or the transaction, such as a cancel or a lack of memory.

**Test.** The end of the script `queries/attempted_view_columns`. It cost nothing.
