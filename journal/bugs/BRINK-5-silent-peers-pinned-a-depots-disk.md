# BRINK-5: each tablet that lost its signal kept a copy of the depot's rows on its disk

**Found by** an independent model-run test of sizes.

**How it showed.** A depot had 39 MB on a disk of five times that. Five tablets went out of reach one by one while other regions were updated, and the depot's own updates failed with `53100`. Slow downloads did the same.

**Cause.** A session keeps snapshots, and a snapshot keeps every segment. A silent connection lives for ten minutes. Nothing let go when the disk was short.

| option, by reasoning | verdict |
| --- | --- |
| A basis without segments | It helps only an idle session, and RocksDB's snapshot would still keep old index entries. |
| Snapshots of the peer's scopes alone | Segments are in the order of rows, so each has every scope. |
| End every silent connection sooner | It costs each tablet on a poor link a handshake, however much room there is, and leaves the slow ones. |
| End whoever is behind, once room is short | A download that keeps losing its snapshot may never catch up with the changes. |
| **The same, but spare the oldest download** | Chosen. One snapshot keeps one copy at most, and its download gets to the end. |

**Fix.** The store counts the replaced segments that are still on disk (`segments/replaced.rs`). Once those that were replaced since a peer's oldest snapshot take a quarter of the free room, a silent peer's connection is ended.
Peers that answer may keep one copy of the database more between them. Beyond that all but the oldest are ended, and that one only if it is too much by itself (`net/src/peer/old_snapshots.rs`).

**Tests.** `--case BRINK-5`. With fourteen silent tablets the folder stayed under 73 MB, and with fourteen slow ones under 126. Four slow first copies finished beside constant updates, although connections were ended nine times.

**Cost.** Such a peer must connect and compare again. It keeps what it has staged.

**What is left.** Old values inside RocksDB's tables are not counted, though they lower the free room and so the allowance. A client's long transaction is not ended (REST-11).
