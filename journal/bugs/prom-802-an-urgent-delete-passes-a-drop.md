# PROM-802: an urgent delete passes the drop of a column

**How it showed.** In seed 7805 of the fault run at ddfe1f6c, one read on a tablet listed a site as `update_delete` with no note, although only notes are ever updated. Two columns had just been dropped, and the tablet was far behind.
The record does not have the entry, so that this bug was the cause rests on a case which gives the same answer.

**Cause.** `DROP COLUMN` erases each row's value, and a later delete erases only the others. An urgent delete did not wait for those erasures. Until the drop came, the inserted value looked like an update that the delete had not seen.

**A wrong guess.** We first suspected a step that ends between a delete and a concurrent drop, whose erasures replace each other. Three orders of those listed nothing.

**Fix.** The delete of a live row rests on the erasures that it finds there (`write_delete`). It could instead have erased them again, but every delete of an old row would then pay for all dropped columns.

**Test.** `urgent_delete_lists_no_value_of_a_dropped_column`.

**Cost**, by reasoning. An urgent delete of a row with an erased column takes that drop along.
