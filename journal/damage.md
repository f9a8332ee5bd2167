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

**Limits.** A login or a sequence position whose latest value was in the damaged file can go back to an earlier one.
A transaction that no peer had, and that was partly in the damaged block, is salvaged in part. Damage to the very last
record of the log cannot be told from a power cut.

**Serial values repeated after a salvage.** [sequences.md](sequences.md) has the cause.
