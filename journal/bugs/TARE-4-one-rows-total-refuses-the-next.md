# TARE-4: a total that a trigger left in one row refuses the next row

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A `BEFORE UPDATE` trigger has `NEW.qty := NEW.seen; NEW.seen := OLD.qty`. `SET seen = 50` sets the total of one row, and fails with `0A000` for two.
- **Cause:** `left_in_new` lasts for the statement, and not for one row.
- **Since:** 0.7.0 accepts it. It came with the fix of LEDGE-10.
- **Fix:** The next `BEFORE` trigger is shown only what was left in its own row. The update of `ON CONFLICT` keeps what was left in the proposed row.
- **Test:** `--case TARE-4`.
- **What stays:** `AFTER` triggers and `RETURNING` are shown what was left in any row of the statement, and so may refuse a row that has no total.
