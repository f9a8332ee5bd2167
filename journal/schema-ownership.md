# One change of the schema at a time

**The problem.** A depot checked a statement of DDL against its own catalog, and other nodes merged the cells into theirs. Nothing checked the result.
About twenty bugs had that cause, each mended by a rule of its own in the catalog. Then 32 everyday statements were run in pairs on two depots:
20 of the 496 pairs left a broken schema, and none was a known bug ([DEFAULT-6](bugs/default-6-two-depots-break-the-schema.md)). One after the other, all were sound.

| option | |
| --- | --- |
| A rule for each further pair | The pairs grow with the square of the statements. |
| DDL on one depot only | Programs that connect to another would break, although the depots are connected. |
| A majority of depots | A fleet of two stops when either is down. A voter's disk may go back here, so forks would remain. |
| Send the statement to the owner | A migration mixes DDL with rows, temporary tables and settings of its own session. |
| **An owner that lends the right for a transaction** | Chosen. The others were only reasoned about. |

Requests and loans are replicated writes in the global scope. So they need no new message and no direct connection, and whoever has a loan
has all earlier changes of the schema. The decisions are a state machine with no disk or clock (`tables/src/ownership/steward.rs`), which a simulation
drives through kills, pauses, restores, disk snapshots, clones, revocations and force.

**What marks a fork.** The first plan was a log of changes, each naming its parent. That grows with every statement, and cannot see a change by an earlier release, which names nothing.
Instead each link has a digest of the definitions that it leaves, and a schema that no link vouches for must be [checked](schema-forks.md).
A run of a node keeps only its latest link.

**Only DDL that changes something waits.** Applications start with `CREATE TABLE IF NOT EXISTS`, also offline. Only running a statement shows whether it changes anything.
So it runs until its first change, is undone, waits with none of its locks, and runs again on the schema that came with the loan.

**No lease.** A loan that expired would turn every long pause into a fork. So a dead borrower holds DDL up until it starts, is revoked, or the schema is taken.

## What went wrong

- The second run of a statement failed with `40001`, because the first had counted as the transaction's first use of the table.
- A check that changed nothing committed nothing, and so was owed for ever. The simulation has no transactions, and could not show it.
- The founder's first link vouched for the schema that it had at its upgrade. Another depot's unsent DDL from the old release then looked like a fork,
  and the check dropped an old CHECK that still worked. The saved fleet of 0.3.0 showed it. Links now vouch for any schema until this release first changes it.
- Two sessions whose DDL overlapped could have kept the right on one depot for good. That was found by reading. New transactions now wait once another depot has waited 2 s.

## Cost

The median of 200 `COMMENT`s, in ms, in three alternating runs. Two depots shared three cores of a busy machine, on loopback and tmpfs. A real link and disk add a round trip and the fsyncs of two small commits and merges.

| | before | after |
| --- | --- | --- |
| On the owner | 0.76, 0.87, 0.87 | 0.94, 1.04, 1.01 |
| On the other depot | 0.81, 0.86, 0.86 | 6.1, 7.5, 6.2 |

`siding.take_schema()` with its check took 18 to 23 ms for 60 tables, each with 20 defaults, a CHECK, an index on an expression and a view.
