# SYNC-114: a late row with NULL in its scope column went to every tablet, and was not listed

**How it showed.** A depot added a column and made it the table's scope column, without `NOT NULL`, while a tablet was away. The tablet's new rows had NULL there, so they stayed on every node. No statement may write
such a row, and `siding.conflicts` said nothing.

**Cause.** The list knew only of columns that are declared `NOT NULL`.

**Fix.** The columns that decide a row's scope count too (`refuses_null` in `tables/src/schema/scopes.rs`). The row stays where it is, since nothing says where it belongs, and moves when it is given a value.

**Test.** The case `late_row_without_a_scope_is_not_listed`. It cost nothing.

That it is on every tablet until then is by design, since its table had no scope when it was written. [conflicts.md](../../docs/conflicts.md) says so.
