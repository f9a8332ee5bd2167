# PHOTO-17: strict commits freed values under open snapshots

**How it showed.** REPEATABLE READ transactions on a depot failed with `XX001` while a strict tablet rewrote a large value.

**Cause.** The values of every ended strict transaction were deleted unless the newest snapshot referred to them. Eviction did likewise.

**Fix.** Both ask every snapshot that is in use.

**Tests.** The two cases of PHOTO-17. The change to eviction has no test of its own.

**Cost.** None.
