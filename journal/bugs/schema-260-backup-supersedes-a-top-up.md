# SCHEMA-260: a backup superseded a migration that had an earlier copy among its inputs

**How it showed.** A migration filled a new table from the old one and from a report that had been made of that. An update arrived, the depot made a backup of the old table, and dropped it. The update was not in the new table, and was not listed.

**Cause.** The fix of [SCHEMA-163](schema-163-top-up-through-a-self-join.md) took such a copy for one that is not whole, so that it would supersede no other. It then no longer stood as the table's successor either, and any whole copy superseded it.

**Fix.** It stays whole, but none of its columns counts as traced, which is what it takes to supersede (`own_copies` in `tables/src/database/transaction/copies.rs`).

**Test.** `backup_hides_what_a_migration_with_an_earlier_input_missed`.
