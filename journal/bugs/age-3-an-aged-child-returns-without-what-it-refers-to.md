# AGE-3: an aged child that gets a young parent comes back without the rows that it refers to

**Found by** an independent model-run test of ageing.

**How it showed.** The tablet had the reading, lacked the second visit that it refers to, and listed a `foreign_key` conflict for good.

**Cause.** A change of scope left a note only in a table with a rule of its own.

**Fix.** Any change of scope leaves one in a table that ages or refers to one that does. The sweep mends what 0.7.0 has left.

**Tests.** `--case AGE-3`.
