# SQL-143: a drop ignored the temporary objects of other sessions

**How it showed.** A type, a table or a column could be dropped, and a column given another type, although another session's temporary table or view used it. That view then failed. PostgreSQL refuses.

**Cause.** A session's catalog has only its own temporary objects.

**Fix.** Those statements look for dependents in a catalog that has every session's (`catalog_with_all_users_of` in `tables/src/database/transaction.rs`).

**Test.** The script `ddl/temporary_objects_of_other_sessions`.

**Cost.** While another session has temporary objects, such a statement resolves the catalog once more. `CASCADE` does not reach into another session. To that one it is like a peer's drop,
which cannot know of it: a temporary table keeps its column, and a temporary view fails.

**Second fix.** A transaction cannot change another session's memory. But each session rebuilds its catalog when the schema changes, and then lets go of its views and functions that depend on something dropped (`add_temporary` in `connection.rs`).
That covers a peer's drop too. A temporary table still keeps its column. The test is `cascade_spares_another_sessions_temporary_view`.
