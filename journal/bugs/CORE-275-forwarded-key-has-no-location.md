# CORE-275: a forwarded child stayed in its old scope

- **Found by:** an independent model-run test of the fix of LIMIT-12, which caused it.
- **How it showed:** It was listed as an orphan, though its new parent existed.
- **Cause:** The key was forwarded without a location.
- **Fix:** Such a row is not forwarded, and stays listed as it did before. A new location could beat a concurrent change of parent whose key wins. The case now demands the entry.
- **Cost:** The write is not applied.
- **Test:** `--case CORE-275`.

**Since [claims](../claims.md)** the key is forwarded if its author holds the child's scope, and the depot's upkeep moves the child to the parent that was named with it. The case again demands that.
