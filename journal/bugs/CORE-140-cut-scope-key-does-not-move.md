# CORE-140: a row with a cut scope key stayed in its old scope at the next migration

- **Found by:** an independent model-run test of FIELD-4's fix, which caused it.
- **How it showed:** The row read as region 101, and never reached that region's tablet.
- **Cause:** To keep a cut text listed, the migration passed over its whole row.
- **Fix:** It leaves only the cell alone, and moves the row.
- **Cost:** None.
- **Test:** `row_with_a_cut_scope_key_moves_when_the_key_is_converted_again`.
