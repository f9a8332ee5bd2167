# FIELD-2: the advice made a scoped table local

- **Found by:** an independent model-run test of field use.
- **How it showed:** The table's work never left its tablet again.
- **Cause:** Neither the advice nor the call looked at the scope rule.
- **Fix:** The call fails with `0A000`, and the advice passes scoped tables by.
- **Test:** `advice_leaves_a_scoped_table_replicated`, and the transcript `local_tables.sql`.
- **Cost:** Such a table needs `siding.unset_scope` first.
