# TARE-2: a column whose check calls a function cannot be converted within its type

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** `ALTER code TYPE varchar(9) USING trim(code)`, or a shorter `varchar`, fails with `0A000`, "calling is_code outside a session", if the table has a row. A change to another type works.
- **Cause:** `change_column_type` passes `NoSession` to `validate_column`.
- **Since:** 0.7.0 has it too.
- **Fix:** It passes the statement's own context, as the conversion of the rows does.
- **Test:** `--case TARE-2`.
