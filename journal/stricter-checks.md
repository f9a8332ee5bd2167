# Putting the checks of the promises into CI

**Problem.** CI's one fault run had the history switched off. The recorders in tests/cases ran only by hand, and three checks had been narrowed after they failed (CHECK-1, 2, 5 and 20 in [the account](account.md)).

| change | evidence that it does not fail by chance |
| --- | --- |
| Fault seed 30 runs beside seed 1 | 16 runs of 16, on two builds, at load averages of 100 to 400 on 32 cores |
| `record.py`, `crossed.py` and `regional.py` run for 20 s each | 16 of 16 each, likewise |
| `simulation/halved.rs` excuses neither large commits nor rows that were shared earlier | Its seeds in CI are fixed |
| `cases_promises_lost_depot.py` loses a depot that has written moving rows | 25 seeds of 25. Three needed a release, and CI runs one of those |

The fault runs then caught a wrong kind of entry that SCHEMA-19's fix had brought, before any independent test did.

**The unrelated lanes.** We expected both narrowings to be needless, since the bug that prompted them had been found in the product. Without them, 9 of 3,000 seeds fail, at every size of commit.
In seed 107 a mark names an author but no position, so an old one ties its row to that author's held lane. That wait is needless, and is kept as an expected failure of SYNC-500. The other eight were not traced.

**The lost depot.** The fault run still keeps its lost depot away from rows that move. To let it write them, the checker would have to release whatever is held, which hides needless waits.
The new case is much denser in such writes, and demands that nothing shows in part before a release. It does not demand that a release was needed.

A model that had written neither read both changes, and found the first stricter and the second sound.

**Time.** The cases now run 16 at once on 32 cores, and not 11, since they mostly wait.
