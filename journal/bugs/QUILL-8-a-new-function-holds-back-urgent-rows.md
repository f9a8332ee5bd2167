# QUILL-8: a new function holds back every urgent row

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** In a fleet with roles, a depot wrote a backlog, created a function, and then wrote an urgent row to a table with no policy. The row waited behind the backlog. In 0.7.0 it passes, as it still does a new view or table. The manual names only changes of roles and privileges.

**Cause.** By reading: a new function's owner is stored as a fact of the rights, and `may_limit_readers` (`tables/src/derive/governing.rs`) takes every fact about a function as able to limit the readers of every table.

**Fix.** Rights count only on the table, its schema, views and `SECURITY DEFINER` functions.

**Tests.** `--case QUILL-8`.
