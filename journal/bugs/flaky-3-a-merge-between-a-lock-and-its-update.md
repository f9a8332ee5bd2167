# FLAKY-3: a merge between a lock and its UPDATE

**Found by** CI's fault run, on an overloaded machine.

**How it showed.** `every_promise_holds_while_nodes_fail` reported `LostUpdates` 2,518 times. All nodes of a scope had lists of the same length.

**Cause.** Since the fix of LEDGER-8, an UPDATE after `SELECT ... FOR UPDATE` replaces the value that was locked, and a peer's value that came in between is listed. The checker still took the value in the UPDATE's own snapshot for the replaced one. The two differ only if a merge falls between the statements, which a slow machine makes common. A separate model of the record gave 1,443 wrongly listed and 1,075 missing values by the old rule, and none by the new.

Tracing it showed a bug of that fix too, which this run had not reported. The new cell's time was raised only above the value that it replaced. If the peer's clock was ahead, the UPDATE lost to a value that its node had already received, against promise D15.

**Fix.** The checker takes the value at the lock, which the record already had. It still compares the exact sets in both directions, and the workload, timing and seed are the same. The failed run's record passes it. And a commit now raises its cells above the row as the node has it then, while it replaces only what it saw.

**Wrong guesses.** The archive was suspected first, but no entry of the run is 30 days old. Counting a column as seen if *another* assignment reads it would have satisfied the old checker. That was rejected: `SET qty = 95, previous = qty` would cancel a peer's addition again.

**Tests.** `value_that_arrives_under_a_lock_is_listed` forces the race, and states the checker's rule. `update_of_a_locked_row_beats_a_received_value_from_a_fast_clock` and `update_of_a_written_row_beats_a_received_value_from_a_fast_clock` fail without the fix.

**Cost.** If a merge has changed a table during a transaction, its commit reads each row that it updates there once more. That was not measured.

**Still open.** Now and then an UPDATE after `FOR UPDATE` does replace the peer's value, in a few of its rows. That value is then neither shown nor listed, and the locked one may be listed instead. It showed in 1 of 24 runs with seed 1, and in 1 of 6 with a pause of 120 ms between the two statements. In the first, the stored marks prove that the UPDATE ended the peer's edit in 2 of its rows and in no other. The cause is not known. In the second, a trace ruled out the exception for local cells in `version_to_update`.
