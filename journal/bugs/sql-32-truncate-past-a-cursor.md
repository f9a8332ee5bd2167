# SQL-32: TRUNCATE goes past an open cursor

**How it showed.** TRUNCATE, DROP and ALTER TABLE succeeded under an open cursor that had given its last row, or was declared SCROLL.

**Cause.** A table counted as in use only while a cursor was still reading it.

**Fix.** It is in use until the cursor is closed or its transaction ends.

**Tests.** The script `ddl/tables_of_open_cursors`.

**Cost.** Those commands now fail there with 55006, as in PostgreSQL.
