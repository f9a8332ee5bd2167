# GRANT-3: a repeated REVOKE lost to a concurrent grant

**Found by** an independent model-run test of roles.

**How it showed.** A right had been revoked once. One depot gave it again, and the other, apart, ran `REVOKE`, `NOLOGIN`, `NOSUPERUSER` or `ENABLE ROW LEVEL SECURITY`. After the merge the right was there.

**Cause.** A statement that repeated the last word on its topic wrote nothing, and the gift replaced that word.

**Fix.** It is [recorded as it was stated](../revocations.md).

**Test.** `--case GRANT-3`, which includes a seeded run.

**Cost, and what is left.** Each repetition adds a cell.
