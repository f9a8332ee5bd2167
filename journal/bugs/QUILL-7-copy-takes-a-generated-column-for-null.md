# QUILL-7: the WHERE of COPY takes a generated column for NULL

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** `COPY rails FROM STDIN WHERE centimetres > 100`, on a generated column, succeeded and copied no row. PostgreSQL 15 refuses it with `42P10`, and 0.7.0 with `42703`. `WHERE rails IS NOT NULL` now drops every row of such a table too.

**Cause.** Since PLUG-6 the condition is bound to all columns (`sql/src/copy.rs`), and tested before the generated ones are computed.

**Fix.** Such a condition is refused with `42P10`, as in PostgreSQL.

**Tests.** `--case QUILL-7`.
