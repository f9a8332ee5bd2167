# PHOTO-29: `reached_depot()` was true while the depot lacked an ordinary value that a mate had lost

**How it showed.** Found by reading the fix of PHOTO-10. A mate carries a tablet's row, finds its own copy of the value damaged, and delivers the row
without it. The author, which has the only sound copy, then sees its row on the depot.

**Cause.** An ordinary value was taken to be wherever its row is.

**Fix.** A keeper asks each peer for what it lacks as soon as they meet. An author that is asked for one of its own ordinary values owes it, like an
attachment, until it has a receipt.

**Tests.** `an_author_owes_the_ordinary_value_that_its_mate_delivered_the_row_without`.

**Cost, and what is left.** The author knows only from the question, which it does not store. Until that arrives, as just after a restart, or if the
author loses the row's scope first, it does not wait for the value.
