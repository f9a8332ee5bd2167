# TOOLS-28: the second try to load a seed emptied the folder

**Found by** an independent model-run test of the fixes for readiness and receipts.

**How it shows.** An operator's file in the data folder was gone after a first start had been killed.

**Cause.** OPS-2's fix emptied the folder to begin again, long after it had been checked to be empty.

**Fix.** Only the store's rows, large values and key are removed.

**Test.** `second_try_to_load_a_seed_deletes_the_operators_files`.

**Cost.** None known.
