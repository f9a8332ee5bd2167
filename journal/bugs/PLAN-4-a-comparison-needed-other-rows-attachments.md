# PLAN-4: a query needed the attachments of rows that it did not ask for

- **Found by:** an independent model-run comparison of plans with PostgreSQL.
- **How it showed:** `crew = 'north' AND jpeg > ''` failed with `58P01` offline, on a large table only.
- **Cause:** Three optimisations took any comparison of columns for one that can be tested on every row.
- **Fix:** All three leave a comparison that needs an attachment's bytes where it is.
- **Test:** `--case PLAN-4`.
