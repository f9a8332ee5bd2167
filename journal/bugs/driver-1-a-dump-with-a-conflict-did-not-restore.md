# DRIVER-1: a dump with one listed row did not restore

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** One merged row that broke a check left its whole table empty after `pg_dump | psql`. One duplicate cost the primary key, and every foreign key to it.

**Cause.** A restore was held to the constraints like any write.

**Fix.** The dump's label names the tables that have such rows, and the restoring session lists them again. To excuse every session with a dump's settings would have let any dump break constraints. To dump the constraints as NOT VALID would not cover NOT NULL or keys.

**Tests.** `--case DRIVER-1`.

**Cost.** A dump goes through the listed rows once: 1.8 s for 50,000. The first fix kept them all in memory, 380 MB (DRIVER-30). It now keeps one at a time, as `--case DRIVER-30` shows.

**Second fix.** The label counted only for the session that had applied it, so `pg_restore --jobs` still reported errors. The node now keeps it. The test is `restore_in_several_sessions_takes_listed_rows`.

**Third fix.** A value that broke its domain still cost its table. COPY now reads the domains of such a table as their base types. The test is `dump_restores_a_late_value_that_breaks_its_domain`.

Listed rows are still refused without their label, and by PostgreSQL, as the manual says.
