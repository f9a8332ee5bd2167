# CORE-27: a large update was quadratic beside a trickle of merges

- **Found by:** an independent model-run test of LEDGER-1's fix, which caused it.
- **How it showed:** An update of part of a unique key in 100,000 rows had not ended after 50 s. Alone it took 3 s.
- **Cause:** Each row's unique check takes a new snapshot, and after any merge the keys of all partly written rows were made again.
- **Fix:** Only a statement's own snapshot makes them again. A duplicate that a merge makes is listed anyway.
- **Since then** that fix, which caused CORE-62, [has been replaced](../open-transactions.md).
- **Test:** `large_update_of_part_of_a_unique_key_ends_beside_merges`.
- **Cost:** A statement that scans such an index after a merge still reads all partly written rows once.
