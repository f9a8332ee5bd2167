# SHUNT-3: a forwarded delete could not be undone

- **Found by:** a model-run check of [claims](../claims.md). 0.5.0 refused too.
- **How it showed:** `siding.undo` of a restored tablet's delete of a moved row failed with `55000`, and said that the row had values which never reached the depot.
- **Cause:** The sign that forwarding leaves is an erased cell. The history took it for the erasure of a value that it had never seen.
- **Fix:** An erasure with the delete's own version stands for no earlier value.
- **Test:** `--case SHUNT-3`.
