# CLIENT-2: the import deadlocked with a `TRUNCATE`

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** The job waited for the import's first session, its other sessions waited behind the job, and the application behind all of them.

**Cause.** PostgreSQL cannot see that the sessions are one program.

**Fix.** The other sessions wait 10 s for a lock, and the import then fails and says why. To copy everything through the first session would never fail, but `pg_dump` needs its own.

**Tests.** `--case CLIENT-2`.

**Cost.** Such an import must be run again, into an empty folder if rows had been copied.
