# CORE-112: the lock of an upsert that skipped its row guarded no later write

- **Found by:** an independent model-run test of the core.
- **How it showed:** After `ON CONFLICT DO UPDATE ... WHERE false`, a peer's value merged, and the client replaced it unlisted.
- **Cause:** Only `FOR UPDATE` and its kin remembered the locked row.
- **Fix:** Such an upsert does too.
- **Cost:** Each skipped row stays in memory until the transaction ends, as after `FOR UPDATE`.
- **Test:** `value_that_passes_the_lock_of_an_upsert_that_skipped_its_row_is_listed`.
