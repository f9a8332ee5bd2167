# PLUG-3: with `row_security = off`, hidden duplicates show or not by how a query is sent

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** In one REPEATABLE READ, READ ONLY transaction, a sum over a table with `set_aside` gave 8 as text, 16 when prepared, and then 16 as text. An export whose login has that setting copies the hidden rows, which the same login does not see on the depot.

**Cause.** `Runner::execute` (`sql/src/commands.rs`) takes any read-only transaction with that setting for a dump, and sets a flag that lasts. Statements that run by a template (`sql/src/session/templates.rs`), and `COPY`, do not come through there, and use whatever an earlier one has left.

**Fix.** Hidden rows show only under all of `pg_dump`'s settings, which include an empty search path. That is decided at the start of every message, so it does not matter how a statement is sent.

The export empties its path too, since another fix, and so passed for a dump again once the two met. It now turns `row_security` on, after it has checked that the login's own setting lets it read each table.

**Tests.** `--case PLUG-3`.
