# SQL-1, SQL-3: writes and locks spoil a memo

**How it showed.** `UPDATE ... FROM ... RETURNING` skipped rows and changed rows that did not match, and `FOR UPDATE` over a join lost other rows
after a wait.

**Cause.** Both left the row's new values in the frame. The loop below went on filtering by them, and its memo recorded the result under the old
values.

**Fix.** The write and the lock note every slot that they overwrite, also in a recheck, and put it back before they ask for the next row.

**Tests.** The cases of SQL-1 and SQL-3, and the script `queries/writes_over_memos`.

**Cost.** None.
