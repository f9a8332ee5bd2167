# FIELD-9: a hidden row stopped a migration, a delete or a cascade

- **Found by:** an independent model-run test with a Django application. QUERY-8 is of the same family.
- **How it showed:** `SET NOT NULL` failed with `23502`, a parent's delete with `23503` and a cascade with `23505`, for a row that no query showed.
- **Cause:** Statements passed hidden rows by, and constraints did not.
- **Fix:** A row that was hidden before the transaction and still is answers for no constraint, and is listed for those that it breaks. That replaces the exemption of MERGE-19. Where a cascade or a refill by `DELETE` takes it along, its values stay listed.
- **Test:** `cases_policies_hidden_rows.py`, `a_cascade_passes_children_that_are_set_aside`.
- **Cost:** A `USING` that reads other columns still fails on a hidden row, since the rewrite would erase its value.
