# Stamps: versions, places and wrong clocks

## One position for each row, not each transaction

**Problem.** The reconciled set is ordered by scope, writer and position, with stored sums for buckets of positions. The starting
design gave a transaction one position. A COPY of a million rows is then a million items at one point, which no bucket can split:
repairing one of them, or resuming in the middle, means a scan of all.

**Choice.** Each row takes its own position, dense within its scope. A bucket holds at most 256 items, a resume point is one
number, and consecutive positions cost nearly nothing to send. Heads move only to the ends of transactions, so nothing is lost.

**Why one item for each row and stamp**, rather than one for each row: in a trial with 4M rows, merging hid older writers' cells
under a newer stamp, and finding them took 0.4-1.6 MB of descent against 2.4 KB.

## Beating a value from the future

**Problem.** A write must beat the value that it saw, and a tablet whose clock says 2037 must not drag the fleet along. These
options were reasoned about; only the last was built.

| | what goes wrong |
| --- | --- |
| A classic hybrid clock, which adopts every time it sees | One bad tablet moves every node to 2037 for good. |
| Refuse times that are too far ahead | Data is refused, and sync stops. |
| Each cell gets its own time, one more than what it replaces | Two overlapping transactions can each win some of the cells, which no order of the two explains. |
| The transaction gets one more than the newest value that it replaces | Its other cells are now in 2037 too. Among them, concurrent writes tie and the writer's id decides instead of real time. |
| **A counter above the time: the era** | See below. |

A transaction that replaces a value more than 5 s ahead of its own clock takes that value's era plus one, and keeps its real time.
Later writes to those cells inherit the era and are ordered by real time again. No clock adopts anything.

**What it costs.** A transaction in a higher era beats a concurrent one in a lower era on every cell that they share, even if it
was earlier. That needs a wrong clock to have touched one of its cells at some time, and the outcome is still the same on all nodes.

## Versions before positions

A transaction gets its version before strict mode's first round trip, and its positions after, under the commit lock. The
starting design had positions first, and then needed a rule that heads never pass an undecided one. Now there is none to pass.

## Testing with wrong clocks

The tests preload the fault run's library, which shifts what the C library reports as the time. An option that shifts the node's
clock would have tested less than the real thing. They first used libfaketime, and [platforms.md](platforms.md) tells what that cost.

Reading the code for those tests also showed that skew was measured only in the greeting, so a clock that was set during a
connection never showed. A node now tells its peers of a step the next time that the connection has work.
