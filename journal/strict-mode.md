# Strict mode

**Problem.** A refused write must never be visible, even if a peer already has it, and an acknowledged one must outlive its writer.
The first two options were only reasoned about.

| | what goes wrong |
| --- | --- |
| Commit, sync, and wait for the peers | One round trip, but nothing can be refused: the write is already visible. |
| Peers stage a whole batch, and publish it on the writer's word | The transaction needs its position before it is decided. A refusal then leaves a hole that heads must not pass, and concurrent commits queue behind each other. It is also a second way to publish. |
| **Peers keep an inert copy; the commit then travels by ordinary sync** | The rows cross the link twice. |

With the last, all that makes sync safe applies unchanged, and there is nothing to undo after any crash: a copy is just dropped once the
peer has synced with the writer after the decision. It does not even need to learn what the decision was.

**What precedes a transaction.** A copy is of use only on a node that has all that the transaction read. Having the writer wait for that
before sending would add up to a round trip whenever commits overlap. Instead the request names the heads that the peer may lack, and the
peer answers when it has them; they are already on their way.

**Measured** below SQL, in an unoptimised build, on a 20 ms link: one client 19 commits a second (53 ms each), 32 clients 586 (55 ms each).

## Writers of one row

A commit holds its row locks at the gate. With the peer paused, four clients that updated one row were refused after 3, 6, 9 and 12 s.
Refusing at once whenever a peer is absent would also refuse the first write after a peer's restart, which a short wait saves. So only
time that was spent waiting for locks is taken off, and only while the peers are silent.

## Knowing that a folder is old

Sync can tell when a peer has this node's own writes that the folder lacks. That misses a folder that lost only *other* nodes' writes,
such as a depot that acknowledged strict commits and was then restored. Having peers remember each node's heads would cost a write for
each batch. But a copy is taken from a stopped node, so any later state needs a later start: peers remember just a count of starts, at
one write for each connection.

A restored depot once caught up with its own `--peer` and answered within 0.1 s, without 3,000 rows that it had acknowledged to a strict
caller and not yet passed on. A listening node that finds its folder old now gives its callers two seconds too.

## Without sockets or clocks

The logic was first written among `net`'s tasks, where only real links could test it. It is now three state machines in `sync`, and the
[simulation](simulation.md) drives them. Moving it found two bugs by reading, and the simulation two more:

- With a quorum, a commit let go of its parts as soon as enough peers had them. A slower peer was still sent `Prepare`, and listed a copy with
  parts missing. **Settling that would have committed part of a transaction.** `Prepare` now goes with the parts, and settling counts the rows.
- A peer asked about its copies only when a connection began. One that an older connection stored after that stayed in doubt.
- A peer that lost the transaction's scope kept the copy while it waited to show it.
- Once in 13,000 seeds, the end of a transaction on one connection removed parts that had come on another, and the rest was listed as a copy.

With the collection of tombstones in the same runs, it found a fifth. A transaction can reach a peer by sync while its copy stays, if the writer
is lost before it confirms. **Settling that copy after its rows had been deleted and collected brought them back.** Settling now does nothing if a cell of
the transaction is there, and refuses if the author's head shows that its rows may have been collected.
A restored node can still settle while it lacks what others have collected; [they then drop those rows again](collection.md#copies-that-are-settled-late).

An emptied depot did the same, without 50,000 rows: it has a new key, so no peer remembers its starts. It now knows itself by an earlier
member of its name, and a greeting says whether the caller is strict. Waiting for *every* caller was only reasoned about: after a night
it would keep a depot closed until all of its tablets had delivered.

## A writer that has given the scope up

A peer that was left with a copy dropped it after one sync with the writer. The simulation found a writer that had handed the scope to another depot
by then, so that the sync brought nothing, and a required peer had neither the copy nor the rows. The writer's answer now names its last positions,
which it remembers when it drops a scope, and the peer keeps the copy until it has those from anybody. Making the writer wait for its strict peers
before it drops a scope was only reasoned about: one dead peer would have stopped that for good.
