# PROM-9: an update is listed although the transaction that deleted its row had seen it (open)

**How it showed.** A transaction locked a row with `FOR UPDATE`, and a peer's update of it arrived. It locked the row again, and deleted it with `RETURNING`, and
both showed the update. That was listed as `update_delete` all the same. Nothing is lost. Seed 1005 of `record.py`. 737ac3f does not have it.

**Cause.** Since SCHEMA-1, `keep_as_seen` (`tables/src/transaction/merges.rs`) counts as seen only the version that was locked first.

**To try.** Let each later lock of the row, and a `RETURNING`, replace that version.

**Test.** The case `update_is_listed_although_the_locking_delete_saw_it`.
