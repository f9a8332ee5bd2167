# CLASH-6: duplicates in a materialized view were not listed

- **Found by:** an independent model-run test of offline work beside migrations.
- **How it showed:** A tablet refreshed a view while a depot gave it a unique index. Both rows showed, with no entry.
- **Cause:** A view's keys were never noted, since each refresh was taken to have checked its own.
- **Fix:** They are noted as any table's. Verifying scans only the latest refresh, so two concurrent ones list nothing. A dump gives no view the label `conflicts`, which a restore refuses.
- **Test:** `--case CLASH-6`.
- **Cost:** A note and a look-up for each merged row of a view with a unique index.
