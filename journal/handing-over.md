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
