# TARE-11: earlier views pass policies for good if the first call that enables roles misses them

- **Found by:** an independent model-run test of the fixes for totals, drops, the export and earlier views.
- **How it shows:** The transaction with `enable_feature('roles')` is rolled back, or a later statement of it fails. The feature stays enabled, a second call succeeds, and all earlier views pass policies. So does a writer's view whose transaction was open during the call.
- **Cause:** The feature is enabled outside the transaction, and `record_earlier_views` runs inside it, only if the feature is new. It does not wait for open schema changes.
- **Open.** 0.7.0 has it too. The fix of USHER-6 does not cover it.
- **Test:** `--case TARE-11`, which is expected to fail.
