# DUMP-2: a restored check of 0.4.0 inherits a collation (open)

**Found by** an independent model-run test of upgrades, as a lead.

**How it shows.** A check passes a caseless column to a function. After the upgrade, the table's rows fail that check when its dump is restored.

**Cause.** Since [DRIVER-290](driver-290-functions-dropped-a-collation.md) a function inherits its arguments' collation. The stored check keeps its meaning, but its text does not.

**No fix was tried.** The dump would have to write `COLLATE "C"` on such arguments. The changelog says to create such checks again, and a backup restores them as they are.

**Tests.** `--case DUMP-2` is an expected failure, and needs 0.4.0's binary.

**In 0.6.0** the text of such a check, index or column gives those arguments `COLLATE "C"` ([earlier-releases.md](../earlier-releases.md)).
