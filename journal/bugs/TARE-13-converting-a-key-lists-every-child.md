# TARE-13: converting a key and then its reference lists every child

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** One statement or transaction converts a key and then the column that refers to it, the second with a `USING` that cannot be repeated, such as a PL/pgSQL function. Every row with a parent is listed as `schema`, with its old value, although no write was late. In the other order nothing is listed.
- **Cause:** From reading: `fence_children` writes each child's cell in this transaction. The rewrite then erases only the old cells that were stored before it, and so leaves that write, which passes for late.
- **Open.** 0.7.0 has it for two tables, and refuses the single statement, which the fix of LEDGE-9 allows.
- **Test:** `--case TARE-13`, which is expected to fail.
