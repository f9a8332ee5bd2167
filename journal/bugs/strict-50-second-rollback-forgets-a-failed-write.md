# STRICT-50: a second rollback forgot an INSERT that had found its key

**How it showed.** On a cut-off strict node an INSERT met a key that the peer lacked. Its error passed through two savepoints, as it does through an ORM's
nested blocks, and the commit succeeded. With one savepoint it is refused. It came with the fix of [STRICT-33](strict-33-rolled-back-write-waits.md), and 737ac3f has it too.

**Cause.** Only the first `ROLLBACK TO` follows the error. The second withdrew the attempt that the first had kept.

**Fix.** What was attempted before an error is kept until the transaction ends.

**Test.** The case `second_rollback_forgets_an_insert_that_found_its_key`.

**Cost.** A transaction that had an error after a write waits for its peers, even if it has rolled everything back to a savepoint.
