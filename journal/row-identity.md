# What identifies a row

**Problem.** Two crews, offline, each insert "defect 1001". If the primary key is the document's identity, the two merge
column by column into one row that neither wrote, and a defect is lost without a trace.

**Choice.** A row has a hidden id, and the primary key is an ordinary unique index. The two inserts stay two rows and are listed
as a conflict. Synql (Ignat and others) came to the same conclusion. It follows that no query plan may assume that a unique key
is unique.

**The form of the id.** These were reasoned about, not built:

| | order without ORDER BY | cost on the link for an updated row |
| --- | --- | --- |
| random UUID | random, and every insert lands on a random page | 16 bytes |
| writer, counter | insertion order until a restart, then shuffled | about 3 bytes |
| time of the insert, writer | insertion order across all nodes | about 5 bytes: times are sparse |
| **start of the run, a secret of the run and scope, counter** | insertion order on a lone node, for good, within each scope | about 3 bytes |

Applications lean on insertion order more than they should, and 45% of a week's changes are updates, whose id is a large part of
what is sent. The last form serves both. Counters are handed to tables in blocks of 1,024, so one table's ids are nearly dense.

**The scope of birth.** The secret was meant to keep ids from being foretold, and did not ([moves.md](moves.md#a-move-is-a-way-into-another-scope)).
Its 64 bits are now a 40-bit nonce and a 24-bit *birthmark*, a hash of the series and the scope of the insert. Two runs that start in the same second
share a series once in 10^12 times. The birthmark comes after the counter, so that a commit can replace it without changing the rows' order.
The link does not notice, since a chunk spells out everything but the counter once. On disk, 500,000 narrow rows took 78.2 bytes each, where they had taken 78.1.

**A writer is one run of one node**, made from the node's key and a random number. A counter kept on disk would be repeated by a
folder that was restored or cloned, and two different writes would share a stamp. The hash also lets anybody check whose writer
it is without a register of millions of writers.

**A wrong guess.** We first took "a new writer at each start" to be enough. It is not: dropping a scope drops its heads, so a node
that got the scope back in the same run would have counted from 1 again. Dropping scopes now renews the writers too.
