# PLUG-5: a failed COMMIT makes a temporary table keep its rows

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A transaction dropped a table that was `ON COMMIT DELETE ROWS`, and its COMMIT failed. The table came back, but no later commit emptied it. Three bookings through it became six. After a ROLLBACK it works.

**Cause.** `clear_temporary_tables` (`sql/src/runner/ending.rs`) forgets the action of each dropped table before the commit is sure.

**Fix.** The actions of dropped tables are forgotten only once the commit has succeeded.

**Tests.** `--case PLUG-5`.
