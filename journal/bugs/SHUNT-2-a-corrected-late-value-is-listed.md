# SHUNT-2: a late value that a mate had corrected was listed as lost

- **Found by:** a model-run check that makes the same writes to two tables, of which only one gets a scope rule. Seeds 7 and 18 of the first 24 differed.
- **How it showed:** A restored tablet overwrote or deleted what another had written late. If a depot had forwarded that first, it stayed in `siding.lost_updates` or `siding.conflicts`.
- **Cause:** Ending the old row's entry, the depot wrote its own mark of that edit. It was later than the corrector's, and took its place, so the claim's hash found nothing.
- **Fix:** A mark's hash leaves out its version. This needs the fix of SHUNT-1, since more marks are now found.
- **Wrong guess:** The comparison first asked for the same entries. A deleted row's late writes may be in several, so it now asks for the same values.
- **Test:** `--case SHUNT-2`.
