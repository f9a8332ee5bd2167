# CORE-206: undo wrote a value that its domain forbids

- **Found by:** an independent model-run test of undo and the merge policies.
- **How it showed:** The old value broke a later constraint of the domain, and was listed. A table's CHECK refuses it.
- **Cause:** Domains are checked by casts, and undo made none.
- **Fix:** It casts each value to its column's domain, and each element and field to its own, and treats a failure as that of any other constraint.
- **Test:** `--case CORE-206`.
- **Cost:** A cast for each such value. A large value that has not been loaded is not checked.
