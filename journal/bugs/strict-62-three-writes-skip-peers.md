# STRICT-62: three more writes that found their work done skipped a strict node's peers

**How it showed.** On a cut-off strict node a `COPY` met a key that the peer lacked, its error was passed over with a savepoint, and the commit succeeded. So it did for an INSERT
whose error an `EXCEPTION` handler took before a `ROLLBACK TO`, and for `siding.dismiss` of a conflict that was gone here. They are siblings of [STRICT-50](strict-50-second-rollback-forgets-a-failed-write.md).

**Cause.** `COPY` and `siding.dismiss` did not say that they set out to write, and a handler did not keep what had been attempted.

**Fix.** They do.

**Test.** The case `other_writes_that_find_their_key_wait_for_peers`.

**Cost.** A cut-off strict node refuses a `COPY` of no rows, as it does an INSERT of none.
