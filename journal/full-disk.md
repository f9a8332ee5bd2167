# Syncing with a full disk

**Problem.** A batch that could not be staged or merged ended its connection, and the dialler called again a second later. So a full tablet
delivered only what got through before the depot's first row arrived, and a download that did not fit was fetched without end. The one test
had a depot with nothing to send. On a real full file system, a tmpfs in a mount namespace, a tablet with 3 MB to deliver on the `yard` link had not
delivered them after two minutes, and neither had a full depot. There were two more faults:

- A download took the last free byte, so the application's own commits failed with `53100` while it was being fetched.
- A commit was counted as unsynced before it was written. One that was then refused could never be confirmed by a peer, and kept
  `siding.reached_depot()` false.

**What was built** (`crates/sync/src/staging/shortage.rs`). The batch is thrown away, and a new round's terms ask that peer to send nothing. A new round was
already the answer to everything unusual, so the protocol grew by one flag. Scratch and staging files leave 2 MB free. Commits are counted after
their write.

## How to stop the sender (all reasoned)

| option | |
| --- | --- |
| Stop reading the bulk stream | Nothing new on the wire. But the peer could not say why it is stuck, and what it has sent counts against the connection's window, which the acknowledgements need. |
| A round that reads no scopes | The peer would send an empty batch, and both sides would call that "in sync". |
| **A flag in the terms** | The round never settles, so `in_sync` and `wait_for_sync` stay false with no code of their own. |

## When to ask again (all reasoned)

| option | |
| --- | --- |
| Keep what was staged, and retry the merge from it | No byte would cross the link twice. But the staged file would sit on the room that the application needs, and a batch of a few large rows is not staged at all. |
| Estimate the room that the batch needs | A manifest has rows and not bytes. One changed cell can rewrite a large row, and one catalog row can build an index. |
| A timer alone | Short, it wastes the link. Long, the node sits idle after somebody has made room. |
| **When the room has clearly grown, and by a slow timer** | It needs no estimate. The timer covers what free space does not show: a quota, or a backlog that has shrunk on the peer. |

The wait is kept for each peer, so that one tablet's huge upload does not keep a depot from taking the others' work. It is kept in memory, so a restart
tries once more.

**The price.** What had arrived is fetched a second time once there is room. And a batch is whole or nothing, so a node with room for the peer's
small rows, but not for its photographs, gets neither.

## A strict writer's copies

A copy that the peer could not store was still an error of the connection. In a test on a real full file system, one commit broke the connection
three times, waited out its 3 s, and was refused without a reason.

The peer now answers `NoRoom`, and stores no more of that copy, so it can never claim one with a part missing. Saying nothing would have kept the
connection too (only reasoned), but the writer would have waited and not known why. It now refuses at once if the other peers cannot be enough.
Two more things could have ended the connection. Removing a copy is a write too, so it is tried again until it works. And a writer with a quorum
asked the full peer to confirm every commit, of which the peer keeps only 16,384 open. It now asks nothing of a peer that takes no batches.
