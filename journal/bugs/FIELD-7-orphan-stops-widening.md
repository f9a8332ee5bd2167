# FIELD-7: a row whose scope parent was gone stopped a change of type

- **Found by:** an independent model-run test with a Django application.
- **How it showed:** `ALTER TYPE bigint` failed with `23503`.
- **Cause:** The conversion had the commit find each row's parent again.
- **Fix:** A row with no parent before or after it stays where it is.
- **Test:** `column_is_widened_beside_a_row_whose_keyless_parent_is_gone`.
- **Cost:** None.
