# OFFICE-8: a restore gave an orphan to another region

Found by an independent model-run test that moved a Django application to Siding.

**How it showed.** An orphan whose key had been reused in another scope followed that row once restored, and was no longer listed.

**Cause.** The label named a child only if its key had no parent or several.

**Fix.** It also names one that does not follow the only row with its key, and the restore finds children by their hashes alone. Tables whose orphans may be unlisted are searched too: those with no foreign key, or one that is `NOT VALID`.

**Tests.** `restored_orphan_keeps_its_scope_and_its_entry_if_another_scope_has_its_parents_key`, `orphan_keeps_its_scope_if_the_schema_is_restored_first`, `restored_fleet_gives_each_region_the_same_rows_after_random_migrations_and_collisions`.

**Cost, and what is left.** A dump reads such tables once more, with a look-up of each row's parent. A restore hashes each row of a table whose label names children.
