# CORE-63: a trigger copies a private value into a row that goes to every node

- **Found by:** an independent model-run test of the latest fixes.
- **How it showed:** A trigger copies from a table in mode `depots`, and then reads `OLD`. `UPDATE SET region = NULL` sends the copy to every tablet. The fix of CORE-43 caused it.
- **Cause, as read:** `Secrecy` keeps only the last table that was read, so the row seems to have only its own values.
- **Fix:** It now forgets no source: it is the trigger's own row, one table or several. Only the first may stay in a row that loses its scope. That also stops a copy from another row of the same table.
- **Cost:** Such a trigger fails with `42501` until the table has a mode.
- **Test:** `cases_security_opening_triggers.py`.
