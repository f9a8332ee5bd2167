# QUILL-1: a function's rows keep a column's old name in a view

**Found by** an independent model-run test of the fixes to stored SQL, dumps, cursors and rights.

**How it showed.** A view had `SELECT to_jsonb(j) FROM open_jobs() j`, over a function that returns `SETOF jobs`. After `ALTER TABLE jobs RENAME cost TO estimate` the JSON still had the key `cost`. If a new column then takes that name, the renamed column's value is missing from the JSON. `RETURN` bodies, `unnest` and `jsonb_populate_record` do the same. PostgreSQL 15 and 0.7.0 give the new name.

**Cause.** `RowFunctions` (`sql/src/ddl/full_names.rs`) stores a list of column aliases for every such function, and aliases name the fields of its whole row too. The check of meanings does not compare those names.

**Fix.** A text that uses a whole row gets no such list. If it also names the renamed column, the check of meanings refuses the rename.

**What is left.** Such a text follows no rename from the other side of a fork. It fails, and is listed.

**Tests.** `--case QUILL-1`.
