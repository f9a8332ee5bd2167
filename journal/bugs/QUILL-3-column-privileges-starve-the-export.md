# QUILL-3: the export misses all changes if its login has only privileges on columns

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** The export's login had `SELECT` on every column of a table, but not on the table. The first copy worked. Each later run said that PostgreSQL was up to date, and copied nothing. 0.7.0 does so too.

**Cause.** `sight_of` wants the table's privilege, so the feed leaves the table out. `check_readable` (`export/src/depot.rs`) notices that, but fails only if `SELECT *` does, which the columns' privileges allow.

**Fix.** The feed treats a privilege on columns as it does a policy, and asks for a new copy after each change.

**Tests.** `--case QUILL-3`.
