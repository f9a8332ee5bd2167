# STRICT-61: a test of late keys failed now and then

**How it showed.** `nextval_is_above_a_late_key_that_a_busy_node_has_counted_to` expects 50,000 inserts to take a tablet past 600,000,000, and once they did not.

**Cause.** A slot is drawn at random. About one run in 75 draws slot 64, whose share is a depot's: sixteen times as large. The node was right.

**Fix.** The test looks which of its two tablets has an ordinary share, and asserts what it did before.

**Cost.** None.

STRICT-60, a folder that stayed locked after a test had closed it, is part of [OTHER-4](other-4-tests-that-failed-now-and-then.md).
