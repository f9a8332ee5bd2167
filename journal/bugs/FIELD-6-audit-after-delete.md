# FIELD-6: an audit trigger stopped every delete

- **Found by:** an independent model-run test with a Django application.
- **How it showed:** An `AFTER DELETE` trigger that wrote to a table which takes its scope from the deleted row failed with `23503`.
- **Cause:** The rule was checked as a foreign key.
- **Fix:** With no foreign key, a new row may go under a parent that was there when its transaction began to write.
- **Test:** `audit_row_can_name_the_parent_that_its_statement_deleted`.
- **Cost:** None.
