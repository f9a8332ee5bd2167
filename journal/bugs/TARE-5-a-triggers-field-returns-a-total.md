# TARE-5: a total passes the guard in a field that a trigger has filled and `RETURNING` gives

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A trigger has `NEW.seen := OLD.qty`. A block runs `UPDATE ... RETURNING seen INTO n` and then `SET qty = n - 5`. After two nodes have done so, 95 of 100 are left. If the statement fills `seen` itself, the guard sees it.
- **Cause:** `left_in_new` reaches later triggers, but not the plan's outputs.
- **Since:** 0.7.0 has it too.
- **Fix:** A value's recipe lists the written columns that it gets through `RETURNING`, and those have what any trigger has left in them.
- **Test:** `--case TARE-5`.
- **Cost:** A trigger that assigns its whole row from one with a total marks every field. A returned field then cannot go into that `sum_or_set` column within the same statement of the client's.
