# TARE-14: a total passes the guard in a record that one trigger returns to the next

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A `BEFORE` trigger copies `NEW`, puts `OLD.qty` into another field of the copy, and returns that. The next has `NEW.qty := NEW.seen - 5`. After two nodes have done so, 95 of 100 are left. `RETURN OLD` does the same.
- **Cause:** `in_trigger` notes what is left in the variable `NEW`, and not in the row that is returned.
- **Open.** 0.7.0 has it too.
- **Test:** `--case TARE-14`, which is expected to fail.
