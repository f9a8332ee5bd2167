# LOOSE-5: the random comparison with PostgreSQL had been cut to fit

**Found by** a model's review of the tests' history.

**How it showed.** It gave groups no grant option, and ran `ALTER FUNCTION` and `ALTER SCHEMA` only as the superuser. Seed 7 failed.

**Cause.** [EXCUSE-10](excuse-10-privileges-differed-from-postgresqls.md), and PostgreSQL lets anybody give such an object to the owner that it has.

**Fix.** Both are as in PostgreSQL, and the comparison has its first workload again.

**Test.** `--case roles_differential` and `--case LOOSE-5`.
