# SQL-72: attempts multiplied a statement's time

**How it showed.** A recursive function whose query sorts a column that calls the function never ended for a tree 40 deep, if it gave NULL or failed. A failing
subquery ran twice for each row, and `lock_timeout` ran out twice for each row, before the statement failed.

**Cause.** SQL-34's last fix attempts columns that call functions and subqueries. An attempt runs twice if it gives NULL or fails, and its error is put off.

**Fix.** Two functions deep within an attempt, no more are made: those columns are computed where they are used. A subquery remembers its error as it does its
result. After a function has failed with `55P03` or `54001`, the statement attempts no more functions or subqueries.

**Test.** The script `queries/attempts_that_take_long`.

**Cost.** A query that deep keeps the long values that its columns read. A recursion that fails takes time by the square of its depth.
