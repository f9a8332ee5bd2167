# VAULT-6: 0.6.0 and later releases give different sums of the same floats

- **Found by:** an independent model-run test of upgrades.
- **How it shows:** With equal fingerprints, `sum` of a `float8` over a range of an index differs in its last digits. So does a `LIMIT` with no `ORDER BY`.
- **Cause:** The two planners read that range in different orders.
- **No fix.** 0.6.0 and 0.7.0 disagree with each other, neither can be changed, and one fleet can have both beside this release. Whichever answer it gives differs from one of theirs. It gives 0.7.0's. An exact sum would differ from both, and from PostgreSQL.
- **Test:** `--case VAULT-6`, which is expected to fail.
