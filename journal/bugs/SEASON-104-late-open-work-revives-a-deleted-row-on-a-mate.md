# SEASON-104: a returning tablet's open work revives the deleted row that it refers to, on a mate

**Open.**

**Found by** varying the case of [TITHE-5](TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md). 0.7.0 has it too.

**How it shows.** A tablet inserts open work that refers to a row, and stays away for eight weeks. The row is deleted meanwhile. The tablet's first call on its return breaks off, and it then meets a mate, which shows the row until it reaches a depot.

**Cause.** The tablet carries its open work with its stale copies of all that this refers to. The mate has dropped the old period with the delete. By reading, so it is for a row that the tablet has given a later time.

**Tests.** `--case SEASON-104`, which is expected to fail.
