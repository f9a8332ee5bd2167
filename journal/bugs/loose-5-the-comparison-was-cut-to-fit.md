# LOOSE-5: the random comparison with PostgreSQL had been cut to fit

**Found by** a model's review of the tests' history.

**How it showed.** It gave groups no grant option, and ran `ALTER FUNCTION` and `ALTER SCHEMA` only as the superuser. Seed 7 failed.

**Cause.** [EXCUSE-10](excuse-10-privileges-differed-from-postgresqls.md), and PostgreSQL lets anybody give such an object to the owner that it has.

**Fix.** Both are as in PostgreSQL, and the comparison has its first workload again. A third, with long chains of options on one table, and further seeds showed two more differences, which are gone too: a member now grants as its nearest group that may, and `information_schema` counts the owner's members as able to grant.

**Test.** `--case roles_differential` and `--case LOOSE-5`.

**`0LP01` for `42501`.** `GRANT ... ON ALL TABLES` once failed with the first where PostgreSQL gave the second. We infer that two tables each had a reason to fail. PostgreSQL takes them in the order of its catalog's pages, and Siding by their OIDs,
so either is right. `grant_on_all_tables_fails_as_postgresql_does_for_each_table_by_itself` compares each error alone, and both in a given order.
