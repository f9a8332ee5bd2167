# SCHEMA-63: a rebuild took an overwritten value off the list

**How it showed.** A migration wrote a column back from a copy, and a tablet's late value was listed (SCHEMA-50). The next migration copied the table and dropped it.
The entry went, and with it the only place where that value could be read.

**Cause.** The drop left the cell that keeps the value, but only columns' own cells counted as the lost writes of a deleted row.

**Fix.** `lost_writes` counts that cell too, unless a delete has seen it, and its column is found in a dropped table as well.

**Test.** `rebuild_erases_a_value_that_was_overwritten_from_a_copy`.
