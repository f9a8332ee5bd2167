# PLUG-6: the `WHERE` of `COPY FROM` sees only the copied columns

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A condition on the whole row saw the fields in the order of the column list, so the COPY kept the row that PostgreSQL skips, and skipped the other. A condition on a column that is not in the list fails with `42703`.

**Cause.** `Import::new` (`sql/src/copy.rs`) binds the condition to the listed columns, and it is tested before the defaults are filled in.

**Fix.** The condition is bound to the table's columns, and the loader tests it after it has filled in the defaults. As in PostgreSQL, a skipped row uses up a sequence's number.

**Tests.** `--case PLUG-6`.
