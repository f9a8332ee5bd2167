# SQL-201: a view outlasts the temporary sequence that it calls (open)

**How it shows.** A permanent view, function or default calls `nextval` on a temporary sequence. When that sequence's session ends, PostgreSQL drops them.
Here they stay, and fail with "could not open relation" until they are dropped. `DISCARD TEMP` and `DROP SEQUENCE ... CASCADE` do drop them.

**Cause.** A session's end only frees its memory. It runs no transaction.

**Not fixed.** No fix was tried. A lost connection would have to change the schema of the whole fleet, and wait for other sessions' locks to do so. A crash would still leave the view.

**Test.** `view_outlasts_its_temporary_sequence`, which is expected to fail.
