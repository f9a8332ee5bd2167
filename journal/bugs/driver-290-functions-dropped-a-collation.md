# DRIVER-290: a user's function dropped its arguments' collation

**Found by** a model-run review of the promises. The manual had admitted it.

**How it showed.** A function `eq(x text, y text)` with the body `x = y` gave false for a caseless column, where PostgreSQL gives true.

**Cause.** Arguments were cast to the declared types, which have no collation.

**Fix.** They keep the call's collation, and so do a function's variables and results, and the steps of an aggregate.

**Tests.** `--case DRIVER-290`.

**Cost.** A body is planned again whenever the collation differs from the last call's. Stored checks and indexes keep their meaning until they are created again.
