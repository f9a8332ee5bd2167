# CORE-272: any known copy excused a drop from its entry

- **Found by:** an independent model-run test of the fix of SCHEMA-1.
- **How it showed:** After a copy of the keys alone, a drop left no `removed` entry.
- **Cause:** The drop asked only whether there was a copy.
- **Fix:** A write counts unless a known copy has its column.
- **Cost:** More such entries.
- **Test:** `--case CORE-272`.
