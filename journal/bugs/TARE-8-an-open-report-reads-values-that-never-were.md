# TARE-8: an open report reads values that the depot never had

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** After `char(8)` becomes `text`, an older snapshot of the warehouse reads `'open    '`, and counts no open defects. After `numeric(6, 0) USING x * 100` it reads 2, where the depot had 1.75 and then 175. A `true` reads `t`, and 5 that became `5 days` reads as five seconds.
- **Cause:** `EarlierRows` gives the old type's text to the new type's input function, which is neither the cast nor the `USING`.
- **Open as PLUG-1.** That fix is undone, so the report reads NULL again, and the cases still fail for what is left. 0.7.0 gives NULL there. The wrong values came with the fix of PLUG-1.
- **Test:** `--case TARE-8`, which is expected to fail.
