# SCHEMA-262: a top-up through a third table passed for a new copy

**How it showed.** A depot copied a table, received an update, and copied the copy. It filled a new table from that second copy, added the missing rows from the original, and dropped the original. The update was neither copied nor listed.

**Cause.** What was left of [SCHEMA-163](schema-163-top-up-through-a-self-join.md). Only the direct targets of earlier copies counted as having old values.

**Fix.** So does all that those have been copied to, by earlier transactions or by this one (`older_values` in `tables/src/database/transaction/copies.rs`).

**Test.** `top_up_through_a_third_table_hides_what_the_first_copy_missed`.

**Cost.** The commit of a whole copy that has other inputs reads the records of each table along the way.

**What is left** is part of [SCHEMA-204](schema-204-second-copy-that-has-lost-the-update.md). A table that has been dropped or is temporary has no records of its own copies, so the trail ends there.

**Since then** nothing excuses a late write. It is listed whatever is read or copied afterwards ([history.md](../history.md)).
