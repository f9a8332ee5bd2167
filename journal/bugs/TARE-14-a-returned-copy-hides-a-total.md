# TARE-14: a total passes the guard in a record that one trigger returns to the next

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A `BEFORE` trigger copies `NEW`, puts `OLD.qty` into another field of the copy, and returns that. The next has `NEW.qty := NEW.seen - 5`. After two nodes have done so, 95 of 100 are left. `RETURN OLD` does the same.
- **Cause:** `in_trigger` notes what is left in the variable `NEW`, and not in the row that is returned.
- **Since:** 0.7.0 has it too.
- **Fix:** What the trigger returns counts too: field by field for a variable, and as a whole for any other expression. For a choice that has `NEW` in it, such as `coalesce(NEW, OLD)`, only the fields that differ from the given row count, since that is a common way to return `NEW`.
- **Test:** `--case TARE-14`.
