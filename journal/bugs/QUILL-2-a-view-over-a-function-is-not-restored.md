# QUILL-2: a view over a function is not restored after a name is reused

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** A view had `SELECT * FROM open_jobs()`. The table's column `cost` was renamed, and a new `cost` added. The view still worked and `pg_dump` said nothing, but the restore failed with `column reference "cost" is ambiguous`, and lacked the view. 0.7.0 restores it.

**Cause.** The stored aliases of QUILL-1 keep the old name. The dump leaves the later column under its own name, which is now the same.

**Fix.** The dump gives a later column an alias also if another column's alias has its name. The seeded run found the same at its seed 15.

**Tests.** `--case QUILL-2`.
