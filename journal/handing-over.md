# Handing a scope over for the cost of the difference

**Problem.** Before a tablet drops a scope, it makes sure that a depot has every item. It compared blocks of 256 positions and sent each whole that differed. With 1% of a million rows changed meanwhile, 92% of the blocks do,
so it uploaded 17 MB that merged to nothing, and began again at each restart (STRESS-9).

The depot cannot tell an item that it has overwritten from one that it has lost. So each item that differs must be sent, and the task is to find those. The figures are reasoned, for that case.

| option | MB up | verdict |
| --- | --- | --- |
| Smaller blocks, in the old message | 4.7 | It works with 0.6.0, but a block takes 35 bytes to name. |
| The depot lists a byte for each item | 0.5 | The tablet has lost the right to the scope, and could collect the hashes of later rows. |
| The tablet does | 1.3 | A byte for each row is not the difference. |
| An invertible Bloom table | 0.6 | It must be sized to the difference first, and fails by chance. |
| **Quarters of what differs, four times over** | 1.0 | Chosen (`reconcile/quarters.rs`). Halves would take twice the round trips, and sixteenths 1.7 times the bytes. |

It is a message of level 1. A depot of 0.6.0 is still sent whole blocks.

**The bookmark** is now a file. It counts only for the same run of the depot, which may have been restored or salvaged by its next. The one in memory had overlooked that.

## Result

With a million rows of which 1% had changed, over `poor`, the tablet sent 10,319 rows and 1.04 MB, and took 9.5 s of CPU. The study of 0.5.0 had 925,698 rows, 17.3 MB and 33 s. It is one run on a busy machine, and the counts of rows were right afterwards.

## A drop that waited for ever

Seed 18 of `two_releases` took a new path with [the changes for failover](failover.md), and a full depot that had been made a tablet never dropped a scope. A mate's batch with rows there was waiting for the large values of the batch before it.
Another depot's held batch had the same rows, so it counted as one that could be passed on, and had to be. But only batches that are held back were ever offered. Now such a one is too.
