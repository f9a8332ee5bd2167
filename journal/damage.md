# A damaged file

**Problem.** Checksums turn a spoilt block into an error, but the node must then get better, and must keep its unsynced commits.

**Options.**

- *Drop the damaged file and let repair fill the hole.* Reasoned about only. The heads would vouch for rows that are gone, older
  values would resurface from lower levels, and the node would hand both to peers until the descent had run.
- **Set the database aside, take a new copy from a peer, then merge whatever the old one has beyond that copy's heads.** It costs
  a whole copy, but it is only joining plus one merge, and at no moment is there a store with a hole in it.

**What went wrong on the way.**

- *RocksDB's default drops commits silently.* It stops reading its log at the first bad record. Refusing every bad record is no
  better, since a power cut can leave one at the end. We now read the log both ways, and accept it only if nothing follows the damage.
- *We assumed that damage would only fail the reads that touch it.* The first end-to-end test showed otherwise: a compaction at
  start-up ran into the block, RocksDB refused all writes, and an offline tablet was left with nothing. A node that has found damage
  now runs without compaction until it can be replaced.
- *A scan cannot step over a bad block*, and the block hides sound newer values in its range too. The salvage leaps past it, walks
  back to its edge, and also looks rows up one by one from the sync order.
- *Even that was not enough, and the salvaged cells should not have been given new places.* [The fault runs](fault-runs.md) found both.

## The damaged node that never fetched its copy

Seen once in 23 short runs, on an overloaded machine. The node waited for `has_full_peer`, and there were three ways for that never to come.

- *The peer had greeted it while itself joining*, after damage of its own, and was never counted for as long as that connection lasted.
  The logs of a second failing run show this one. A node now says when its join has finished.
- *A connection that runs into the damage ends within milliseconds*, and the node looked every 50 ms. It is now told of each that fails.
- *If its own record in the membership was unreadable*, the greeting failed with "this node is not a member", and only failures whose text
  spoke of damage counted. It now asks the store.

We found the last two by reading, and took them for the cause until the logs turned up.

## Any harm to any file

The fault run overwrote 8 bytes of a table or of the list of tables. `damage.rs` now overwrites, zeroes, truncates or deletes each kind of file
in the folder. Reading the code with that in mind found these, and 984 seeds of the test then found nothing more.

| what happened | now |
| --- | --- |
| A truncated or deleted log, or a spoilt last record, looked like a power cut, and acknowledged commits vanished without a word. | The watermark, below. |
| A truncated list of files opened as an older database, with a newer log on top of it and a hole in between. | The same. |
| A flaw in the log cost every commit in the rest of its 32 KiB block. | The salvage rewrites the log from its sound records, and loses one commit. |
| `node.key` had no checksum, so a spoilt one was another identity, and a deleted one was made anew. | The database has a copy, and each mends the other. |
| A spoilt `FORMAT`, `CURRENT` or certificate stopped the node from starting. A deleted `rows/` founded a new fleet. | They are written again, or count as damage. |
| A sector that the disk could not read was an I/O error for ever. | It is damage. |
| A tablet that lost its list of scopes with the block believed that it held everything. | It takes them from its enrolment. |
| Salvaged heads could need places whose own head was lost, which would hold the node back on every depot. | Those needs are dropped. |
| The first peer to supply a copy might be a mate that was behind, so that rows which a depot had whole were salvaged with holes. | The salvage waits up to 5 s for absent peers and 30 s for those that are sending. |
| The count of unsynced commits was cleared when the peer confirmed the new copy, before the salvage had brought them, so `siding.reached_depot()` lied. The fault run found this one. | They count from the salvage on. |
| A tablet whose scope was taken away while it was damaged handed over the new, empty copy of that scope, and the salvage then left out its unsynced commits there. The fault run found this too. | The salvage takes the scope back, and the node answers once it has handed it over. Keeping the scope until the salvage was tried first: the new copy then waits for that scope's part of wider transactions, for ever. |
| `siding salvage` kept only the scopes of the enrolment if the list of scopes was lost, and dropped unsynced commits in those that were gained later. | With no peer it keeps every scope that has a readable head or row. The test then hung: the roster was lost too, so the tablet and its depot each waited for the other's part of that scope. Until the roster has come again, a salvaged node goes by what it holds. |
| With one table cut short, the salvage of a 65 MB depot refused logins for 129 s. It looked up each key that the table hid, and each look-up tried to open it. | It looks up only those that the new copy lacks. A smaller case, of 300,000 rows, went from 5-6 s to 2 on a busy machine. |
| A node was killed during a flush, when it has two logs, and the older was deleted. The newer reached the watermark, so it opened with a hole and served it. The fault run found this in one run of 110. | Each write adds one to a sum and states the total, and the two must agree at the start. The watermark has that total in place of RocksDB's sequence number, which an ingested file could also have raised past a lost log. |

**The watermark** is a file of 28 bytes that says how far the log and the list had got. Syncing it can double the cost of a commit.
It was not synced at first, because it is written after what it names, and is now ([STORE-21](bugs/store-21-power-cut-hid-a-damaged-last-record.md)). RocksDB's own `track_and_verify_wals` was only read about: it covers logs
that are closed, and the one that matters is open.

**Finding damage sooner.** A database of up to 64 MB is read through at every start. A larger one waits for a query, a compaction or the
daily scrub, since reading gigabytes would compete with the resync that usually follows a start.

## A full or failing disk

Once one write fails, RocksDB refuses all others. It retries after a full disk every 5 s, if there is room for a whole memtable, and its C
interface has no way to resume after anything else.

| option | |
| --- | --- |
| Keep a ballast file to delete at the start | Reasoned about only. It costs every node disk, and does nothing for a quota or a limit on file sizes. |
| Open the database again inside the process | Reasoned about only. Every snapshot pins the old one, and a commit whose fsync failed can reappear behind the caches. |
| **Refuse a write that would not fit; otherwise serve reads, and restart once the disk works** | The usual full disk then never reaches RocksDB. On a full 24 MB tmpfs the next write after freeing space succeeded, without a restart. |

A node that cannot open its database for writing opens it for reading, and still sends its commits to its peers.

**Limits.** A transaction that no peer had, and that was
partly in the damaged block or overwritten in part by later ones, is salvaged in part. Two tablets that are damaged at once, with no third node that
holds their scopes, wait for each other until an operator runs `siding salvage`, unless one has lost no row ([STORE-13](bugs/store-13-two-damaged-nodes.md)). Two depots mend each other.

**Serial values repeated after a salvage.** [sequences.md](sequences.md) has the cause.
