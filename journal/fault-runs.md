# Fault runs

**Problem.** Each part had been tested by its author, one fault at a time. The promises are about what clients see while faults
overlap, so the check was written by someone who had written none of the node, from the documents alone.

## How the checker knows what is right

With last-writer-wins and 50-row transactions that overwrite each other, there is no single right state to compare with, and a
missing value may be torn or merely overwritten. The first two options were only reasoned about.

| | |
| --- | --- |
| Compare with a model that replays the writes | It needs each write's version, which means trusting the node or copying its logic. |
| Keep a sum or a generation equal over a group of rows | Groups that overlap break it legitimately, and it says nothing of durability. |
| **Let every snapshot name its transactions** | Each transaction inserts a mark in each scope that it touches, and writes its number as the value. |

Then the rows that a snapshot must have follow from its marks. For overwritten values the checker needs no versions: a snapshot that
contains two writes and shows one has ordered them, and all such facts, from all nodes, must fit one order.

## How disks and clocks fail

A tmpfs needs root, libfaketime is one more package, and neither can fail an fsync. One preloaded C file of 100 lines does all three
to the binary that ships. It also logs each file's length at each fsync, so that a kill can be followed by the loss of everything else.
That does not undo renames, or reorder writes within a file. Virtual machines whose unsynced writes are really dropped are the check on it.

## Can it fail?

The node was broken on purpose, one way at a time, in a patch that was never committed. Each run had CI's size: 9 nodes for 25 s, with seed 1.

| broken | reported as |
| --- | --- |
| commits are not synced | `Durability`, `SerialKeys`, `KeepsRunning` |
| a failed write or fsync is acknowledged | `Durability` |
| a small merge is published in two halves | `WholeTransactions` |
| a batch is published without its part in another scope | `WholeTransactions`, `MergeRule` |
| a large merge overwrites the commits made meanwhile | `WholeTransactions`, `Indexes` and four more |
| one row in 3,000 gets no index entries | `Indexes`, `Convergence`, `KeepsRunning` |
| the write that arrives last wins | `MergeRule`, `Convergence` and two more |
| some nodes date their writes up to 3 s early | `MergeRule`, `ConflictsListed` |
| a write need not beat the value that it saw | `WholeTransactions` |
| merges are not checked for conflicts | `ConflictsListed`, `Convergence` |
| nodes share blocks of serial values | `SerialKeys` |
| a strict node does not ask its peers | `StrictCopies` |
| a refused strict write is committed anyway | **nothing**, and then `Refusals` in a run of partitions only |
| one commit in 3,000 panics | `KeepsRunning` |

The miss was the run's fault: no strict write happened to be refused in it. There is now a fault that sees to that.

## Bugs that it found

All were in what happens after a disk goes wrong. Kills, power cuts, partitions, clocks and copied folders found none.

- **Salvage lost acknowledged commits that were whole in the log** (5 of the first 5 runs with 20 nodes). RocksDB reads all of its files
  together, and the one block of a small table, or any table's footer, spans nearly every key. So every scan failed, and the salvage reported
  no rows and no loss. The store's own tests had always spoilt the largest file. Each file is now also read by itself (`wreck.rs`).
- **A salvage left a mate held back for ever** (2 of 39 runs). The damaged tablet had given its mate one scope's part of a transaction.
  Salvage then announced both parts under a new writer, so the places that the mate's part needed never came, and no depot would take
  anything more from the mate. Salvaged cells now keep their places and bring their heads.
- **A commit that was refused with `53100` appeared after a restart** (both runs of that fault alone). Its fsync had failed with ENOSPC, when the
  record was already in the log. A failed fsync is now `58030` whatever its reason, and the guarantees say that this leaves the outcome open.

## Where the check was wrong

- It first allowed no `schema` conflicts. But a row that is inserted offline gets the default of a column that is being dropped, and is rightly
  listed. It now demands the entry where the row came after the drop, and forbids it where the row never had a dropped column.
- Its bulk loads compressed to almost nothing, so that few transfers were long enough to be interrupted.
- It excused every `23505`, which could have hidden a repeated `bigserial` value.
