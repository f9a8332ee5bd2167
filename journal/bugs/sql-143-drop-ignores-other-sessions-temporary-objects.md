# SQL-143: a drop ignored the temporary objects of other sessions

**How it showed.** A type, a table or a column could be dropped, and a column given another type, although another session's temporary table or view used it. That view then failed. PostgreSQL refuses.

**Cause.** A session's catalog has only its own temporary objects.

**Fix.** Those statements look for dependents in a catalog that has every session's (`catalog_with_all_users_of` in `tables/src/transaction.rs`).

**Test.** The script `ddl/temporary_objects_of_other_sessions`.

**Cost.** While another session has temporary objects, such a statement resolves the catalog once more. `CASCADE` does not reach into another session. To that one it is like a peer's drop,
which cannot know of it: a temporary table keeps its column, and a temporary view fails.

**Still open.** PostgreSQL drops those objects, which `cascade_spares_another_sessions_temporary_view` shows, and it is expected to fail. No fix has been tried.
Temporary objects are in their session's own memory, and a transaction has no way to change another session's when it commits.
