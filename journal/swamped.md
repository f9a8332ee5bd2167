# What else a depot does while a crowd's rows wait

**Problem.** At `c3224de7` the full-size depot showed everything after 80 s, against a target of 52 ([the run](full-size.md)). It had used only six of its eight cores, and a third of its CPU until quiet
was compaction and the search for conflicts. We expected to win most of the 28 s by filling the cores and putting those two off. **Both guesses were wrong.**

## What the samples showed

These are seconds of CPU from that run's profile, by thread and time. The threads of `net` also decode and lead each merge, so their split is an estimate from thread ids and a local profile.

| | in the first 80 s | afterwards |
| --- | --- | --- |
| merging, from 17 s on | about 335 | |
| decoding, until 17 s | about 75 | |
| sessions with 75 tablets, mostly for the 50 live commits a second | about 30 | |
| packets | 27 | |
| those commits themselves | 14 | |
| indexing the history | 5 | |
| compaction | 0 | 153 |
| looking for conflicts | 0 | 74 |

The machine had about one idle core, not two. Other programs took about 0.8 while the links were busy, and the host stole up to 0.4. Of the idle time a fifth fell in the first 17 s, and the rest in and between ten merges.
So with no idle moment the depot would still have needed about 69 s. The rest has to come from the merge itself.

The search for conflicts was dear because it began after 120 s, before compaction had ended. [That had been changed already](rush.md). In a local run it was 3% of the depot's CPU.

## What was changed

A node is *swamped* while frames queue for its decoders, or while a quarter of a million rows are ready to merge.
The machine had a load of 80 to 240 on 32 cores, and builds were incremental. Only `live --table-scale 0.01` gave figures that could be compared, and even those vary by a third. They are in pairs, by their order.

| change | measure | without | with | cost |
| --- | --- | --- | --- | --- |
| The cache of members outlasts commits to unscoped tables. | depot's ms a commit, in turn | 7.5, 7.5, 7.6 | 6.2, 7.8, 7.2 | |
| A swamped node sends its commits every 500 ms, not 100. | the same, side by side, with the state forced | 6.2, 4.3, 4.1 | 5.3, 4.2, 3.6 | Tablets see a commit up to 0.4 s later. Urgent ones do not wait. |
| | a tablet's ms a commit | 0.68, 0.44, 0.52 | 0.32, 0.32, 0.28 | |
| Decoders and large merges ask the scheduler for slices of 10 ms, so that a thread which wakes goes first. | p99 in ms of a model client beside ten spinning threads | 17, 21, 16 | 17, 10, 15 | |
| | a real depot's p99, with eight tablets on its cores | 249, 113 | 258, 24 | That is only noise. |
| There are ten decoders for eight cores, and each gives up its turn on its own thread. | not timed | | | At best it fills 12 s of idle time. |
| A swamped node judges its inbox a 16th of the time at most, not a quarter, and at once when a large merge ends. | 1% and 3% of two local profiles | | not timed | A relay or a small merge can begin up to 0.2 s later. |
| It collects tombstones every two minutes. | 0.9% of a local profile | | not timed | |

## At full size, with all of those but the judging

One run at `6bf0bb9b`, on other machines and with a faster merge, so it says nothing of any one change. The depot showed all after 63.6 s and 398 s of CPU, and its idle time in the first 20 s was gone.
**But its commits' p99 was 406 ms, and the slowest tablet took 60 s.** The host stole up to 1.7 of its cores.

| finding | evidence | change |
| --- | --- | --- |
| Commits waited for the disk. | The committer stood still twice, for 0.5 and 0.4 s, each time as a merge synced its files. To keep those in the cache we had dropped RocksDB's advice to forget them, and had not seen that it also began writing them. | That advice now begins the writing. In a model with eight files of 40 MB, the slowest small sync took 10, 11 and 8 ms rather than 130, 124 and 143. |
| A merge of parts of all crews began in the rush. | The decoders' queue was empty for 0.24 s. That merge took 13 s and about 29 s of CPU for 1.1M rows. | A depot's rush ends only after a lull of 0.6 s. |
| Downlinks carried 6 s of data in their first 11. | Relays of 0.45 s took up to 1 s, and on a few links that lasted until 20 s. We suspect that the same merge starved the threads for packets, or that acknowledgements queued behind the uploads. | Only the one above. |
| One machine was slow. | Its four tablets merged for 40 to 44 s, and the other 71 for 19 to 33. | |
| Compaction began 8 s before the last merge ended. | The cause was not found. | |

## What bounds it now

One more profiled run, at `05d1c44e` on those machines, had both changes and further work on the merge. These figures are from before its rows were checked.
The depot took 55.0 s and 334 s of CPU, its commits' p99 was 27 ms, and the slowest tablet took 52.7 s against a floor of 45.7. **All three targets are still missed.**

- **The depot** decodes for 14 s, and then makes ten merges of a crew each, with under 10 ms between them. They take 41 s and about 240 s of CPU. No compaction ran before the last.
  Of its cores' 440 s, 52 were idle and 24 stolen. 40 of the idle ones are inside those merges, so beginning one while the last writes its files could gain about 5 s (reasoned). The store has only one turn for large changes.
- **The p99** is about what each merge holds the commit lock for: 19 to 42 ms.
- **Tablets** wait for their links. 71 of 75 had ended their last merge within 51 s, and most crews of seven within 44.
- **Until quiet** the depot spent 548 s, of which 158 compacted and 35 looked for conflicts. That is 24 µs a row against a target of 11.

## The restart on a small disk

A node restarted to compact by levels once its free room was under 1.5 times its files. The full-size depot did so at 7.9 GB on 19.4, and at 8.8 on 19.6. The lab's kept copy had the rest of the disk.
Tiers need one copy of the database, and room for what arrives meanwhile. That slack is now 2 GB, but between an eighth and a half of the database. So nothing changes under 4 GB.
A node that *starts* with less than three times its files still goes by levels, and does not put compaction off.

## What lost

| option | why |
| --- | --- |
| Waking the sessions every 250 ms as well | 4.9, 4.1 and 4.8 ms a commit, beside the pairs above. |
| A local crowd of 75 tablets with 0.03 of a week, and the depot on one core | The committer fell half a minute behind. One run each gave the depot 37 s of CPU without the longer gathering and 41 with it, at a load of 200. |
| No last batch of under 2,048 rows | Such a batch is not staged, and so not relayed. In that crowd every backlog ended in one, and encoding them for each mate took about 30% of the depot. A whole week ends in a large batch. One attempt still left rows to encode in its own test, and changed the course of the simulation's pinned seeds. **This is still worth doing.** |
| Indexing the history afterwards | Reasoned: 1% of the CPU, and a row's history would mean a scan of the whole rush. |
| Decoding only as fast as the links need, to fill the gaps in merges | Reasoned: it risks idle downlinks, which are the tablets' floor. |
| Cheaper decoding or compaction | Both profiles are flat. Decoding takes 2.8 µs a row, three fifths of it in the coder's walk. Compaction is one pass over the whole database, with a sixth in LZ4. Nothing was changed. |
