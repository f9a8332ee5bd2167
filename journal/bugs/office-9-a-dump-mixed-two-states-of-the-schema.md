# OFFICE-9: a dump mixed two states of the schema

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** A dump that waited for a migration had the new column, all NULL, and not the old one.

**Cause.** A pinned transaction follows its own node's schema, while its rows stay the snapshot's.

**Fix.** A transaction with a dump's settings keeps its snapshot's schema, as it does for a peer's migration, and its catalogs show the rights of that moment. The first attempt did this where the runner pins the snapshot, which statements that run from a template never reach.

**Tests.** `dump_that_begins_during_a_migration_has_the_old_column_or_the_new_ones_values`, `dump_that_begins_during_a_migration_has_the_views_and_the_rights_of_one_moment`.
