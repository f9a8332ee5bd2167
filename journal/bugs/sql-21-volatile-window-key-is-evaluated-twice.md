# SQL-21: volatile window key is evaluated twice

**How it showed.** `PARTITION BY floor(random() * 2)` made about 500 partitions.

**Cause.** The sort and the window each evaluated the key.

**Fix.** It is computed into a slot first, which a RANGE frame and an equal column of the result read too.

**Tests.** The case of SQL-21, and the script `queries/volatile_window_keys`.

**Cost.** None.
