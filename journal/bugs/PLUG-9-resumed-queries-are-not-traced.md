# PLUG-9: a query that is fetched in parts passes the guards of private values and of sums

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** `SELECT note(pay) FROM salaries` fails with `42501` if the function writes an unscoped table. Through a cursor of asyncpg, or JDBC with a fetch size, it succeeds, and every tablet gets the salaries. `SELECT store(id, qty - 5) FROM stock` likewise passes the `0A000` of `sum_or_set`. Two nodes then took 5 of 100, 95 were left, and nothing was listed. A cursor `WITH HOLD` does both, and so does a returned `refcursor` whose query has a variable.

**Cause.** A plan is traced when it starts, and `start_statement` (`sql/src/session.rs`) forgets that at each message. A named portal starts at Bind and runs at Execute (`sql/src/session/extended.rs`), and a held cursor runs at COMMIT (`hold_cursors` in `sql/src/portal.rs`). Only `FETCH` traces its plan again, and it no longer knows what the variables of a function that has returned were made of.

**Fix.** A cursor keeps what both guards knew when its query started. Every way to take rows from it goes through `Portal::resume`, which gives that back to the running statement. It replaces the list of all that a function's variables had ever held. A cursor that keeps its rows also keeps what its functions have returned, which `SCROLL` and `WITH HOLD` had lost.

**Tests.** `--case PLUG-9`.
