# SYNC-19: a writer that knows of no move brings half of a transaction

**How it showed.** A defect had been handed from region 1 to region 3. An offline tablet of regions 1 and 2 closed it and a defect of region 2, in one UPDATE. A tablet of regions 2 and 3
heard from that writer, and showed only the second closed, until a depot had forwarded the first.

**Cause.** The batch says that the transaction goes on in region 1, which the reader does not hold. Nothing says that the row there is one that the reader shows in region 3.

**Why it was long left open.** Take a second history, in which the writer's other row is one that is still in region 1. The reader's store is the same in both, and so is the batch, byte for byte but for
its times and signatures. In the first the reader must wait for a depot, and in the second it must not, since tablets are promised each other's work with no depot in reach. Asking does not help if the batch
comes through a mate of region 2, which knows no more than the reader. So no rule on the reader can be right in both.

The safe side would hold back every writer of two regions, on every tablet that shows any row from the other one, until a depot is reached. That trades a rare and passing half for
crews that do not get each other's work. The only exact way is for heads to name the rows that each transaction wrote in other scopes, for good. That is a log, and tells tablets the ids of rows that they may not read.

**The argument was checked again.** It holds for any batch that does not name the rows, and two ways to name them more cheaply fail. A list in the transaction's own cells vanishes when those are overwritten, while the
half that is missing stays missing. A filter of fixed size in the head fills up over a run, and then holds back as the safe side does. Naming them would also not be enough at the reader alone: if it hears from the writer first, and then of the
move from a depot that lacks the write, it shows the same half, so it would have to hold that depot's batch back until the writer has reached it. So a fix is not impossible, but costs a log in the heads and the promise of 60 s.

**Fix.** The safe side after all, made narrow enough to live with: the reader waits only if the write may have been concurrent with a move, and only until any node with both scopes has had the two ([borders.md](../borders.md)).
The half was also less rare than we had thought. A tablet of one region, with no mate, showed it for as long as it reached only one of two depots.

**Tests.** The cases `writer_that_knows_of_no_move_brings_half_a_transaction`, `tablet_between_two_depots_shows_half_an_update` and `statements_of_a_regional_depot_wait_for_the_rest_of_a_transaction`,
and `ledger/halves.rs` in every simulation.
