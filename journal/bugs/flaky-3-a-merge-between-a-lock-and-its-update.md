# FLAKY-3: a merge between a lock and its UPDATE

**Found by** CI's fault run, on an overloaded machine.

**How it showed.** `every_promise_holds_while_nodes_fail` reported `LostUpdates` 2,518 times. All nodes of a scope had lists of the same length.

**Cause.** Since the fix of LEDGER-8, an UPDATE after `SELECT ... FOR UPDATE` replaces the value that was locked, and a peer's value that came in between is listed. The checker still took the value in the UPDATE's own snapshot for the replaced one. The two differ only if a merge falls between the statements, which a slow machine makes common. A separate model of the record gave 1,443 wrongly listed and 1,075 missing values by the old rule, and none by the new.

Tracing it showed a bug of that fix too, which this run had not reported. The new cell's time was raised only above the value that it replaced. If the peer's clock was ahead, the UPDATE lost to a value that its node had already received, against promise D15.

**Fix.** The checker takes the value at the lock, which the record already had. It still compares the exact sets in both directions, and the workload, timing and seed are the same. The failed run's record passes it. And a commit now raises its cells above the row as the node has it then, while it replaces only what it saw.

**Wrong guesses.** The archive was suspected first, but no entry of the run is 30 days old. Counting a column as seen if *another* assignment reads it would have satisfied the old checker. That was rejected: `SET qty = 95, previous = qty` would cancel a peer's addition again.

**Tests.** `value_that_arrives_under_a_lock_is_listed` forces the race, and states the checker's rule. `update_of_a_locked_row_beats_a_received_value_from_a_fast_clock` and `update_of_a_written_row_beats_a_received_value_from_a_fast_clock` fail without the fix.

**Cost.** If a merge has changed a table during a transaction, its commit reads each row that it updates there once more. That was not measured.

**A loss that the new checker then found.** In 1 of 24 runs, an UPDATE after `FOR UPDATE` did replace the peer's value in two rows, unlisted. An urgent parcel carries marks that are made from its author's later edits, and have their versions. The locked row had such a mark, so `new_cells`, which compared only column and version, took the later value for one that was there at the lock. Now a mark does not stand for a value there. The page cache, RocksDB's snapshots and the test for local writes were suspected wrongly. A trace in a private build, with a pause between the two statements, showed it. `value_that_follows_urgent_work_under_a_lock_is_listed` fails without that fix.
