# TARE-5: a total passes the guard in a field that a trigger has filled and `RETURNING` gives

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** A trigger has `NEW.seen := OLD.qty`. A block runs `UPDATE ... RETURNING seen INTO n` and then `SET qty = n - 5`. After two nodes have done so, 95 of 100 are left. If the statement fills `seen` itself, the guard sees it.
- **Cause:** From reading: `left_in_new` reaches later triggers, but not the plan's outputs.
- **Open.** 0.7.0 has it too.
- **Test:** `--case TARE-5`, which is expected to fail.
