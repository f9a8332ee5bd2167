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
Once the node laid zeros ahead of its log, a length no longer said what was safe. So the library also logs the writer's offset, and the cut
zeroes all or any of the pages after it. That does not undo renames. Virtual machines whose unsynced writes are really dropped are the check on it.

## Can it fail?

The node was broken on purpose, one way at a time, in a patch that was never committed. Each run had 9 nodes for 25 s, with seed 1.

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

The node that does not sync was also run on the virtual machines. There it was caught only by its repeated serial values, presumably because its
peers gave the lost commits back before it answered again. So a node now comes back offline from half of its power cuts, and on the virtual
machines from all of them. There a node that syncs only every fourth write is now caught by `Durability`, within three cuts.

The same was done for each promise that came later. These runs had only the faults that bear on the break, and seed 2 for the quorum.

| broken | reported as |
| --- | --- |
| commits are not synced, with zeros ahead of the log | `Durability`, `SerialKeys` and three more |
| only every fourth write is synced | `Durability`, `ReachedDepot` |
| damage to the log is not looked for | `Durability`, `ReachedDepot` |
| the cache of key ranges misses one change in 300 | `Indexes`, `WholeTransactions` and three more |
| a backup leaves out one row in 500 | `Durability`, `WholeTransactions`, `ConflictsListed` |
| a census is ignored | `WholeTransactions`, `ConflictsListed`, `Convergence` |
| tombstones are never collected | `KeepsRunning` |
| a scope is dropped without being handed over | **nothing**, and then `Durability` and two more |
| a quorum is one peer short | `StrictCopies` |
| `siding.reached_depot` is always true | `ReachedDepot` |
| a lender does not skip the values that it lends | `SerialKeys` |
| every need counts as released | `WholeTransactions`, `MergeRule`, `ConflictsListed` |
| a node cannot start on a full disk | `KeepsRunning` |
| a node does not restart after a failed fsync | `KeepsRunning`, `Convergence`, `Durability` |
| relaying a staged batch panics, to show that the run gets there | `KeepsRunning` |

In that miss the tablet had always delivered its few rows before it heard that the scope was gone. It now has a backlog there.

## Bugs that it found

At first all were in what happens after a disk goes wrong. Kills, power cuts, partitions, clocks, revocations and copied folders found none.

- **Salvage lost acknowledged commits that were whole in the log** (5 of the first 5 runs with 20 nodes). RocksDB reads all of its files
  together, and the one block of a small table, or any table's footer, spans nearly every key. So every scan failed, and the salvage reported
  no rows and no loss. The store's own tests had always spoilt the largest file. Each file is now also read by itself (now `store/src/rocks/damaged_database.rs`).
- **A salvage left a mate held back for ever** (2 of 39 runs). The damaged tablet had given its mate one scope's part of a transaction.
  Salvage then announced both parts under a new writer, so the places that the mate's part needed never came, and no depot would take
  anything more from the mate. Salvaged cells now keep their places and bring their heads.
- **A commit that was refused with `53100` appeared after a restart** (both runs of that fault alone). Its fsync had failed with ENOSPC, when the
  record was already in the log. A failed fsync is now `58030` whatever its reason, and the guarantees say that this leaves the outcome open.
- **A damaged list of files went unnoticed, and the node served an index that disagreed with its table.** A spoilt length that points past the
  end of the file looks to RocksDB like a write that was cut short, so it opens as it was earlier and deletes the newer tables. The log has the
  same format. We now read both first, and look for a sound record after a bad one (`log_files.rs`). This cause was inferred, since RocksDB
  had rewritten the list by the time that we looked; the store's tests now do that damage.
- **A damaged list of files lost a committed schema change.** RocksDB's repair throws out every ingested file, which is where large commits are.
  The salvage now ingests each of those into a database of its own, and repairs only copies.
- **A node hung at its start for ever** (2 runs). RocksDB's log reader loops at a record whose kind has been spoilt. The same first reading catches it.
- **A node whose damage was in the membership never mended.** It waited for a peer with all of its scopes, and could not read what scopes its
  peers had. In another case the start itself failed, again and again. Both now set the database aside. One more run ended as the second did,
  but its folder was deleted before anyone looked.
- **A node lost its enrolment with the damaged block** (2 runs), and then no peer would give it a new copy unless it still had its invite. A spare
  is now kept in a file of its own.
- Found by reading while fixing that: a damaged depot that dials nobody would have taken the first tablet's part of the data for its new copy.

Runs with all faults seldom met the later ones. They came quickly from runs of damage and a few other faults, on 2-core machines.

When the run was widened to scopes, backups, collection and lost files, it found these:

- **A tablet that lost a scope never received anything again** (6 of the first 6 runs). The depot no longer sent that scope. The tablet still
  held it, so it held back a batch with a transaction that spanned it, and the news of its own change was in that batch. The simulation had
  missed this because it tells nodes of their scopes directly. The tablet now reads its scopes from the batch that it is holding.
- **The same, if the news was in a transfer that had broken off** (1 run). The next batch left out what was staged, and the first fix had looked
  only at whole batches.
- **Wrong `update_delete` entries for collected rows.** One that came from a salvage lacked its key, and the copy that a late move makes of a
  child row was listed as an update.
- **`siding.reached_depot` was true after a salvage**, while the salvaged commits were on no other node. The count of unsynced commits had
  started again with the new copy.
- **A restored depot gave out values that it had lent before** (seeds 7021 and 8002), in one case 13 s after it was back in touch. It had taken one value while it was
  still behind, and a node reads its marks only when a run first uses the sequence. The check was loosened for that at first. It is strict
  again, and [the second design of sequences](sequences.md#the-second-design) removes the cause.

## Where the check was wrong

- It took a depot's folder away at any moment, and kept that depot's clients to one scope so that no transaction could be left in part. One run
  still ended with tablets held back. By elimination, the part was the depot's own forwarding of a late edit to a moved row, which writes two
  scopes. Waiting for `siding.release` is then the documented outcome, though hardly a fair one. The run was narrowed for a time.
  Now that [lost forwarding holds nobody back](moves.md#forwarding-that-is-lost-with-its-depot), a third of the runs again take the folder without warning.
- It first allowed no `schema` conflicts. But a row that is inserted offline gets the default of a column that is being dropped, and is rightly
  listed. It now demands the entry where the row came after the drop, and forbids it where the row never had a dropped column.
- Its bulk loads compressed to almost nothing, so that few transfers were long enough to be interrupted.
- It held lost updates of collected rows to the rule for all others, and so twice reported what [collection's limits](../docs/corner-cases.md#deleted-rows)
  allow: an entry without its key, and one for a write that a later one had beaten. It now allows them only from a node that collection can
  have overlooked, and also checks which write each entry shows.
- Its clients of other machines had no keepalives, so three of them waited for good on a machine whose power had been cut.
- It excused every `23505`, which could have hidden a repeated `bigserial` value.

## The runs on `4df1060` and `f42c920`

All on virtual machines with 8 cores, one fleet to a machine unless it says otherwise. The node was as in commit `4df1060`:

| run | size | outcome |
| --- | --- | --- |
| All 25 faults | 20 nodes; 28 runs of 130 s, so 61 minutes. 557,865 commits, 73,849 snapshots and 3,645 faults | 27 had no violation. **Seed 8002 broke `SerialKeys`**, as told below. The slowest fleet agreed after 20.7 s. |
| All faults, as in CI | 9 nodes; seeds 8300-8312 for 40 s | No violation |
| `--faults damage` | 12 nodes; seeds 201-208 for 12 s | No violation |
| `--faults damage,damaged-log,lost-file` | 12 nodes; seeds 8201-8208 for 12 s. With the row above, 107 damaged files | No violation |
| `--url`, with unsynced writes really lost | 3 depots, a strict node and 18 tablets on 3 machines; 90 s. 6 power cuts and 14,867 commits | No violation |
| The same | 150 s. 12 power cuts, three of them at once, and 24,213 commits | No violation. The URLs had no keepalives, so the strict node's clients hung from its first cut on, and agreement was not looked for until a minute after the last write. |

The seeds of the first row were 7021, 8000-8005, 8010-8015, 8020-8023, 8030-8033, 8040-8043 and 8050-8052.

On `f42c920`, which lacks only a five-line fix to released moves, there were 32 runs of 120 s with 20 nodes, so 64 minutes, with 587,252 commits
and 3,927 faults. 31 had no violation, and **seed 7021 broke `SerialKeys`**.

Those two had one cause, which has since been fixed. A depot was restored from a backup and started offline. It then used, or lent again, `smallserial`
values that it had lent after the backup was made, and in 7021 went on doing so once it had caught up. No row was lost. For a time the
check excused such values. Seeds 8000-8015 ran before that and the other 16 with the excuse, which is gone again.

The simulation passed 99,999 of seeds 0 to 99,999 on `4df1060`. [Its journal](simulation.md) has the one that failed, which is fixed.

## A second reading, with fresh seeds

Someone who had written none of the node ran fresh seeds while signed moves, new sequences, overtaking and the rest came in, on virtual
machines with 8 cores. A large run has 20 nodes and all faults for 120 s. A small one has 9 or 12 nodes for 15 to 40 s, two to a machine,
and most have only the faults of one subject. No failed seed was run again in the hope that it would pass.

| commit | large runs | failed | small runs | failed |
| --- | --- | --- | --- | --- |
| `ca69e1b` | 16 | 9003, 9012 | 42 | 9103, 9143, 9162 |
| `601fcc3`, with the new checks below | 16 | | 28 | 9202, 9242 |
| `339b938`, with the same | | | 24 | |
| `0981443` | 16 | 9511, 9512, 9520, 9531 | 32 | 9600 |
| `cb81cda` | 6 | 9800, 9801 | 24 | |
| `76704fc` | 8 | 10000, 10030 | 22 | 10020, 10152 |
| `a620d35` | 4 | | 18 | |
| `f6d5eab` | 4 | **10410** | 2 | |

On `3f3e443`, nine nodes on two machines had 8 real power cuts in 150 s, half of them while the machines were apart. There were 20,765
commits and no violation.

| seeds | what was wrong | now |
| --- | --- | --- |
| 9012 | A damaged tablet lost its readable commits in a scope that it had been told to give up. | Fixed. |
| 9600, 9511, 9800, 10000, 10030, 10410 | A tablet and its clone chased each other to the top of a `serial`, and `setval(max(id))` then left no values for any node. | One way to it was fixed in `d1fa4ce`, and 10410 still ran dry after that. Fixed in `580554c`. |
| 9512 | A transaction overtook a held batch without one whose value it had read under a lock. | Fixed. |
| 9103 | A strict commit that waited while its row was collected was listed without its key. | Fixed. |
| 9520, 9531, 9801 | `siding.reached_depot()` was false for good after a scope was handed over and the node crashed. | Fixed. |
| 9202, 9242, 10152 | Collection waited for an emptied tablet's old key. That happens if it joins again with an older invite, which is the likely cause. | Fixed. |
| 9003 | A depot refused logins for 129 s while it salvaged. It looked up every hidden key through a table that was cut short. | It now looks up only those that it wants. That folder was not timed again. |
| 10020 | A tablet that first hears of its revocation on a full disk does not join again, and so delivers nothing, until there is room. | Fixed after the last of these runs. |
| 9162 | The run damaged the only copy of a commit. It had asked the founder whether it was in sync, which is true with nobody connected. | The run was wrong. It now asks a depot that calls the founder too. |
| 9143 | The run wiped the last folder of a key whose name was shared, and expected collection not to wait for it. | The run was wrong. It now revokes that key, as an operator would. |

The simulation ran 2,000 fresh seeds of each kind on `ca69e1b` and `0981443`, 3,000 on `3f3e443`, and fewer on the commits between and after.

- On `ca69e1b`, 201510 left a tombstone. The test had given the depot too few turns.
- On `0981443`, 18 failed. Thirteen no longer failed on `3f3e443`. Of the rest, 231691 tore a transaction, 230606 and 231546 showed one without
  its cause, 230057 ended an honest session, and 230367 announced an erasure wrongly. These are fixed, and are among the seeds that CI runs.
- On `3f3e443`, 240295 tore a transaction, 250787 lost a moved row to a census, and 240345, 240889 and 250843 failed in held batches.
  They pass on `f6d5eab`. A change can shift what a seed does, so that alone does not show that each cause is gone.
- 800 seeds of each kind passed on `a620d35`, and 400 on `f6d5eab`.

`siding-lab migrations` failed 4 of the seeds 50000 to 50399 on `566912c`. Two still failed on `f6d5eab`: 50397, which
[was the check's fault](schema-changes.md#what-random-migrations-found), and 50170, where a child was listed although its parent kept its key. All four pass on `d14aba6`.

**Promises that nothing had checked under faults.** The founder now keeps converting two columns while all nodes write to them
(`Conversions`), and any node refreshes a materialized view of a scoped table (`MaterializedViews`). The node as it was on `f01b2e4` fails
this workload within 2 s: a tablet shows all regions in the view, and late writes read NULL and are listed.

**Checks that had become looser, and are strict again.** The simulation's ledger no longer noticed a cell whose floors were altered. The
excuse for a shared name also covered a node that had only lost the end of its log, or whose clone had been emptied first.

## The last check

A third reader, who had written none of the node either, ran new seeds before the last fixes and again after them. A large run has 20 nodes and all
faults for 130 s. A small one has 9 nodes and all faults for 40 s. The runs that were still going on `580554c` when the last fix came were stopped, and are not counted.

| commit | large runs | failed | small runs | failed | other runs |
| --- | --- | --- | --- | --- | --- |
| `a98ac70` | 41 | 20142 | 138 | 21184 | 7,000 seeds of each kind of simulation. 2021735 of `wrong_clocks` failed. |
| `580554c` | 14 | 9511 | 28 | | 2 real power cuts and more simulation seeds, with no failure |
| `d14aba6` | 48 | 40142 | 172 | | [Another page](promise-checks-0.3.md#the-runs-before-the-fixes) lists them. |

On `d14aba6` the large runs had the old seeds 7021, 8002, 9003, 9511, 10410 and 20142, and the first three or four from each multiple of 20 between
40000 and 40220. The small ones had 1, 10020, 21184, the first nine to eleven from each of 41000, 41030 and so on to 41390, and on 2 cores 42000 to 42031.
The simulation had the first 1,750 to 2,250 from each of 4000000, 4020000, 4040000 and 4060000. Since a seed does not replay a fault run exactly, an old
seed that passes shows little. So the causes of 21184 and 9511 were each confirmed with a script that fails every time.

| seed | what was wrong | now |
| --- | --- | --- |
| 21184 | A depot's log was deleted, and it started without noticing. It served a row with NULLs for good, and never agreed. A node that is killed during a flush has two logs, and the newer one reached the watermark. The script showed 64 of 126 acknowledged commits. | Fixed in `27b3302`. The script's node now reports damage. |
| 2021735 | A transaction passed a held batch without one whose value it had overwritten. The row had moved in between. | Fixed in `d14aba6`, and among CI's seeds. |
| 20142 | The `serial` ran dry, as in 10410. | Fixed in `580554c`. None of the 262 runs since has run dry. |
| 9511 | Collection waited for an emptied tablet's old key. The tablet had joined again through a depot whose clock was a day slow. Our first guess was its salvage, in the middle of a roll call. | Fixed after the last check: the key that has heard of the other counts as the newer. |
| 40142 | The strict node was still collecting when its 60 s were up. | The collector rested for twice as long as its last step had taken. That is [fixed](collection.md#reading-only-what-can-go), and fits what was seen, but the run's logs were not at hand to prove it. A run of seed 7021 on an overloaded machine had once ended alike, with one depot that kept tombstones and waited for nobody. That may have been the same, which was not confirmed. |
| 4020589 | Work that passed a held batch paused after each chunk. | [Fixed](overtaking.md#a-backlog-that-passed-too-slowly), and among CI's seeds. |
| 80378 | A regional depot dropped a column, which listed the values of the scopes that it lacked. | [It is now refused](schema-changes.md#a-drop-needs-every-row). |

**Checks that had become looser, and are strict again.**

- The fault run no longer demanded that a repeated serial value is listed. The tickets have their unique key back, and a `23505` is excused only if it
  names a value that the node itself or its twin has taken. On `d14aba6`, 45 of 220 runs ended with repeated tickets, and each listed exactly as many rows.
- The revocation that was added for seed 9143 took every dead key of the shared name. That hid a bug which the run had found before, where
  collection waited for a key that an emptied tablet had merely replaced. It now takes only the key that was cloned.
- Random migrations had stopped demanding that a listing shows a late NULL which a `USING` read. That holds again for a NULL that an `UPDATE` wrote.
  A NULL that a row was inserted with stays exempt, since it has no cell.

## Faults of the network

Six faults were added: new addresses and ports, blocked UDP (also on the strict node), TCP connections that hang or are reset, very slow links, and paused sync.
Dealing them from the same pack would have made every other fault rarer, so they have threads and random numbers of their own. An open TCP path would have been a way
round the faults of UDP, so a link passes TCP only while its UDP is blocked and for a moment after, and never while it is cut. A block counts only if TCP then carried more than a handshake.

They have found nothing so far. These runs had 514 of them and 230,811 commits, on a machine with a load of 100 to 500, and so with CI's limit of 300 s.

| seeds | run | outcome |
| --- | --- | --- |
| 100-105, 200-205, 300-313, 400-413 | All faults, 9 nodes, 40 s | No violation |
| 500-513 | The six, with kills and partitions; 11 nodes, 40 s | No violation |
| 600-603 | All faults, 20 nodes, 90 s | No violation. The slowest fleet agreed after 27.1 s. |

## Photographs

Someone who had written none of the node added these. A change of a photograph is a transaction with a mark like any other, so the older checks cover its row.
Its bytes follow from a number in the row, and each number has a length of its own. A snapshot therefore says which bytes are due without reading them, and
a file's name says what is in it. Three faults come from a thread of their own, so the others are no rarer.

The node was broken on purpose again, in a patch that was never committed. Each run had 9 nodes for 40 s.

| broken | reported as |
| --- | --- |
| a value's file is not synced before its commit | `Indexes`, since `siding.check()` found a damaged value |
| a read does not check the hash | `PhotoBytes` |
| a batch is applied before its ordinary values have come | `PhotoBytes` |
| an author evicts what no depot has | `PhotosKept`, `ConflictsListed` |
| `siding.reached_depot` ignores attachments | **nothing** among all faults, and then `ReachedDepot` and `PhotosKept` with only the photographs' faults |
| nothing is freed | `PhotosFreed`, 164 times. The sound node then had up to 34 as well, for the reasons below. |
| attachments are not kept when their scope is dropped | **nothing, in eight runs** of up to 80 s. An old snapshot may have kept the files until they were fetched, which was not shown. That promise rests on the simulation and `attachments.rs`. |

**Where the new check was wrong.** It first expected the file of every deleted or overwritten photograph to go within 60 s, and nearly every run failed. A scope that a row
has left keeps its values, which is now exempt until the row is deleted. The run now also ends all connections first, since a silent one keeps its snapshots for ten
minutes, and puts the clocks on by eight days, since a value whose batch was overtaken waits a week. So it would miss a snapshot that a live connection never lets go. Two runs that
waited 15 minutes without those steps still had such files on their depots. That fits an idle node's long pause between two passes, and was not proved.
It also forbade listing an attachment as lost when its author had already deleted it and the delete was still on its way (seed 57022), which the rules allow.

## The check after large values

A large run has 20 nodes and all faults for 120 s, and a small one 9 nodes for 40 s, two to a machine. Runs that were going when a fix landed were stopped, and are not counted.
The first row is from before the fault run had photographs, and the runs made while those were being added are left out.

| commit | large runs | failed | small runs | failed | other runs |
| --- | --- | --- | --- | --- | --- |
| `b23aa1d` | | | 6 | | |
| `fda6622`, with one excuse less | 15 | 60703 | 60 | 60773 | 300 random migrations. 400 seeds of each kind of simulation, and 1,500 to 3,000 more of five kinds: seven failed. |
| `6024e2d` | 5 | 70721, 70740 | 22 | | 400 random migrations, and 4 real power cuts in 150 s. 10,000 simulations: 7000208 failed. |
| `92557c7` | 2 | | 12 | | 400 random migrations |
| `ee50a82` | 13 | | 50 | | [Another page](promise-checks-0.3.md#the-runs-before-the-fixes) lists them. |

| seed | what was wrong | now |
| --- | --- | --- |
| 5000046 of `wrong_clocks`, 5201566 of `collecting` | A batch was relayed while it arrived, although its sender's earlier batches were not applied. The tablet got its rest elsewhere and applied it out of order, which lost a cell in one run and tore a transaction in the other. | Fixed in `c41875d`. The first is among CI's seeds. |
| 60773 | A salvage brought back a row whose ordinary value no node had any longer. The depot refused all of that tablet's batches, so it never answered again. | Fixed in `92557c7`: such a cell is left out. |
| 70740 | A depot lost the table that had the end of a pause. At its next start the pause came back, and it never synced again. | Fixed in `ee50a82`: the mode has a file of its own too. |
| 5000032, 5000350, 5000369 of `large_values` | A keeper never heard that another had an attachment, which had come before its row or before the asker's new scopes were known. | Fixed in `a6d8c6e`, and among CI's seeds. |
| 53002, with a broken node | A query waited 30 s for an author that was gone, since its clone was connected. | Fixed in `fda6622`. |
| 5000075 of the thief's runs | Once a moved row was collected, the ledger wanted all of the deleting transaction, though the node did not hold the scope of the delete. | The check was wrong, and asked more than before the collection. Changed in `8ee0c07`. |
| 60703 | A tablet with a full disk had delivered everything, and `siding.reached_depot()` stayed false until it had room. Two of its attachments had been overwritten or deleted elsewhere, and it could not take that in. That is the likely cause. | Fixed since: [KNOWN-7](bugs/known-7-full-tablet-never-reaches-depot.md). |
| 70721 | A deleted site was listed as `update_delete` with a note that its deleter had seen. The deleter had been restored to a time between the two. | Fixed since, with a remainder: [KNOWN-6](bugs/known-6-seen-update-listed.md). |
| 5100868, 7000208 of `large_values` | "Is lost" for an attachment of a deleted and collected row, to which a late cell still refers. | Fixed since: [KNOWN-9](bugs/known-9-listed-update-without-bytes.md) and [KNOWN-10](bugs/known-10-late-move-wants-a-freed-attachment.md). |
| 8002136 of `settled_late` | A node and the depot ended with different cells of a row that had moved and was deleted on both. | Fixed since: [KNOWN-8](bugs/prom-6-old-cells-in-a-collected-fragment.md). |
| 110353 of the migrations | A late value of a dropped enum column is listed under the label that it was written with, which has since been renamed. | Fixed since: [KNOWN-11](bugs/known-11-stale-label-in-listing.md). |

On `ee50a82` the large runs had the first three seeds from 90700, 90720 and 90740, and the first two from 96001 and 96021. The small ones had the first ten from 91520 and 91540,
nine from 91560 and 91580, and six from 95000 and 95020. The simulation's seeds began at 8000000.

**Checks that others had changed** were read again. One had become looser without need: the ledger took a death record's word for any parent, and now does so only for
one that was deleted. These are looser because the behaviour changed: the ledger lets a moved row be collected one scope at a time, the simulation lets an overwritten
attachment be missing, and a scope's transfers may take three portions at once.
