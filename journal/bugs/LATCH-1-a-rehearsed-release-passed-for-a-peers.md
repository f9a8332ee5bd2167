# LATCH-1: a release that was rehearsed passed for a peer's, and rows were lost

- **Found by:** an existing case, in the first full run of the tests after small commits began to be [rehearsed](../commit-lock.md). It never reached a release.
- **How it showed:** The head office was restored to before it had given rows new ids, and the operator released the tablet, which had collected its deletes. 21,000 rows were gone.
- **Cause:** Rows are rescued from such a merge only if the node had made the release before it. Deriving told a local release from a merged one by whether notes were wanted, and a rehearsal always wants them.
  By reading, 0.7.0 has the same loss if a merge lands while the release is being committed.
- **Fix:** Before each merge, the node looks whether it has written a release itself. No other use of `wants_notes` decides anything but notes.
- **Test:** `--case nor_does_it_once_the_tablets_have_collected_the_deletes`.
