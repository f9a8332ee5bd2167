# SQL-201: a view outlasts the temporary sequence that it calls

**How it shows.** A permanent view, function or default calls `nextval` on a temporary sequence. When that sequence's session ends, PostgreSQL drops them.
Here they stay, and fail with "could not open relation" until they are dropped. `DISCARD TEMP` and `DROP SEQUENCE ... CASCADE` do drop them.

**Cause.** A session's end only frees its memory. It runs no transaction.

**Closed by a refusal.** To drop it, a lost connection would have to change the schema of the whole fleet, and a crash would still leave the view. And it is broken on every other node from the start.
So such a commit fails with 0A000. The check is at the commit, so that a migration can still number its rows from a temporary sequence and drop the default again.

**Test.** `view_outlasts_its_temporary_sequence` asserts the refusal.
