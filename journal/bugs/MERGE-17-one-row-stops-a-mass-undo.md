# MERGE-17: one row stopped the undo of a mass delete

- **Found by:** an independent model-run test of merges. FIELD-8 is the same bug.
- **How it showed:** A listed duplicate among 302 deleted rows failed the undo with `23505`, and a row whose scope parent was gone with `23503`.
- **Cause:** Restored rows were checked as new ones.
- **Fix:** In the undo of a mass delete, a failed check has the row listed, with a warning. A row with no parent returns to the scope in which it was deleted.
- **Not chosen:** Doing so for every undo. For one row, an error serves better than a duplicate, and the manual promises it.
- **Test:** `one_listed_duplicate_stops_the_undo_of_a_mass_delete`, `undo_brings_back_a_row_whose_keyless_parent_is_gone`.
- **Cost:** None.

**In 0.6.0** it is `siding.undelete` that brings such rows back. An undo fails.
