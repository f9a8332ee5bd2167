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

**Problem.** A write must beat the value that it saw, and a tablet whose clock says 2037 must not drag the fleet along.

The first design was a counter above the time, the *era*. A transaction that replaced a value more than 5 s ahead of its own clock took that
value's era plus one. We had thought only of fast clocks. To a tablet that is 10 s *slow*, every recent value is from the future, so it opened
eras all the time. An era never ended, and each transaction carried it to all the cells that it wrote. From then on an earlier edit beat a later one
between correct nodes. The fault run missed this because, after any step of a clock, it excused every pair of writes.

| option | verdict |
| --- | --- |
| A classic hybrid clock, which adopts every time it sees | One bad tablet moves every node to 2037 for good. Only reasoned about. |
| Refuse times that are too far ahead | Data is refused, and sync stops. Only reasoned about. |
| The transaction gets one more than the newest value that it replaces | Its other cells are now in 2037 too, and among them the writer's id decides. Only reasoned about. |
| Eras | Built, and replaced. |
| An era for each cell | A slow clock still leaves a mark that never ends. Only reasoned about. |
| Keep concurrent losers, as a multi-value register does | The only exact answer, see below. Every cell needs to say what it saw. Only reasoned about. |
| **A floor for each cell** | Built. |

A write keeps its own clock's time, and each cell whose old time was in the future keeps that time as a *floor* in front of it. Times sort like the
numbers of sections: `2037 < 2037.Monday < 2037.Tuesday < 2038`. A floor is a time, so it ends by itself. The floor that a slow clock leaves has passed
already, and so changes nothing.

**What no order of versions can do.** W has a fast clock. A sees W's write and replaces it. B, later, has seen neither. A must beat W, and W's time
beats B's, so A beats B. To let B win, the node where B and W first meet would have to keep B in case A turns up. So this case remains, for that one
cell and until W's time has come.

**Two floors.** The exact rule needs a floor for each ever less wrong clock that writes a cell, and a version has room for two. A third raises the
second by one, which acts as an era did, in that cell and until the floor has passed.

**What it costs.** A transaction no longer always wins or loses as a whole: it can win the cell that has a floor and lose the others. The merge rule
is about columns, so we chose that. To keep transactions whole where clocks are as good as clocks get, a time that is under 10 ms ahead is counted on
from by the whole transaction. Cells without floors take no more bytes on the link or the disk. `return` with `--table-scale 0.02` sent 15.51 to 15.53 bytes
for each row before (three runs), and 15.51 and 15.52 after.

**A clock that is set back.** A node used to count on from its last time if that was under 5 s ahead, which kept it wrong after its clock was right.
When we made it follow the clock at once, the simulation failed 8 of 3,000 seeds. One was a slip in the new check, and two others that we read lacked a
row that a strict node had inserted: whether a row was collected is told by its time, so a writer's times must not go back. Using another part of each
millisecond, which we had tried, kept times distinct but not in order. A node now takes new writers instead, and all 3,000 passed.

## Telling which writes a delete saw

A delete keeps four bytes for each write that it saw, so that another node's conversion of that write is not listed as a lost update. The four bytes
were the time XOR the author, and a conversion is found by subtracting a little from the author. A slow tablet's quick edits had times one apart, so for
half of all authors the second edit looked like a conversion of the first: only 14 of 24 lost updates were listed. Now the author is hashed, and the digests
are not asked about a write that is still as its author announced it, since the delete would have erased it. Hashing the time as well cost a little: 15.57 bytes
for each row in one such run.

## No greatest version

A peer could send the greatest era, and no write could beat that. Any finite set of versions has a greatest, so this cannot be cured by a wider number.
All of these but the last were only reasoned about.

| option | verdict |
| --- | --- |
| Refuse above a fixed limit | The thief sends the limit, and the honest write over it is refused. |
| Numbers of any length | The size of a frame is then the limit. |
| Clamp what is too great | The clamped value is the greatest. |
| Allow only a step beyond what is stored | A restored depot refuses honest nodes for ever. |
| A list of retired versions in the row | Merging is no longer a join, since the losers are gone. |
| **A ceiling beyond all clocks that rises with the receiver's** | Built. |

What the thief got in at one moment is under everybody's ceiling a moment later, together with the writes over it. Wrong clocks upset that, so a depot's
times have a far higher ceiling, and a time just above what the row already has is always taken. [One case remains](../docs/threat-model.md#forged-times).
The greatest author is harmless, because a conversion carries from the author into the time.

## Versions before positions

A transaction gets its version before strict mode's first round trip, and its positions after, under the commit lock. The
starting design had positions first, and then needed a rule that heads never pass an undecided one. Now there is none to pass.

## Testing with wrong clocks

The tests preload the fault run's library, which shifts what the C library reports as the time. An option that shifts the node's
clock would have tested less than the real thing. They first used libfaketime, and [platforms.md](platforms.md) tells what that cost.

Reading the code for those tests also showed that skew was measured only in the greeting, so a clock that was set during a
connection never showed. A node now tells its peers of a step the next time that the connection has work.

## Forged versions outside users' rows

`forgeries.rs` gives the greatest version to every definition, to floors and marks, and to all that a tablet may sign in the membership. DDL, `RESTART`, a change of scopes
and a plain revocation all won at once. One thing failed. Of two claims to an invite the earlier wins, any node may announce a claim again, and `revoke` spared an invite that its node
had lost. So a thief could make its own claim the later, and live on under a second key. `revoke` now spares the invite only if depots' signed times bear the loss out.
Ordering the claims by those times alone would have left out a tablet that had joined through a mate.
