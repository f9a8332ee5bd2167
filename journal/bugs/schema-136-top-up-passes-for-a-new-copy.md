# SCHEMA-136: a top-up passed for a new copy

**How it showed.** A depot copied a column, received an update, ran `UPDATE ... SET depth = coalesce(depth, mm)` for the rows that had come since, and dropped `mm`. The update was neither copied nor listed.
So it was after an upsert that set only some columns, or `ON CONFLICT DO NOTHING` and an UPDATE of all rows.

**Cause.** A copy replaces the record of the same target if it fills that wholly again ([SCHEMA-91](schema-91-drop-goes-by-the-last-copy.md)). That went by how many rows the transaction had written there, with whatever values.

**Fix.** Updated rows count for it only if each of the transaction's updates of that table sets the target without reading it (`has_renewed` in `tables/src/database/transaction/copies.rs`). An upsert or a MERGE must set all that it would insert.

**Test.** `top_up_hides_what_the_first_copy_missed`.

**Cost.** The record has one more field. If a second pass shares its transaction with another UPDATE of the table, the DROP lists what the first pass missed, although the second may have it.
