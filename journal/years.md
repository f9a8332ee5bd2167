# What grows with the years

**Problem.** The fifth year should cost what the first did, within 1.2x. `scripts/years` runs 260 shrunken weeks of Harrowgate's schema to find out. It is on the cases' rig, which has the clock that ageing needs.

## With long rules and edited times

The script now restarts its tablets daily, and keeps one table for a year and one for two, filled from the start. Each day a tablet writes 20 rows of any age in each of those with one statement, and changes the times of four rows.
**It has not been run for five years.** On four cores that builds shared, two runs with `--rows 700` were stopped after about 24 weeks. Every cell was right, and no tablet was refused or took over 200 MB. But neither run was level:

| Mean of a week | Weeks 5 to 8 | Weeks 21 to 24 | With `--no-backdating`: 5 to 8 | 21 to 24 |
| --- | --- | --- | --- | --- |
| A tablet's CPU, s | 2.8 | 8.4 | 2.6 | 3.5 |
| The regional depot's | 1.7 | 16 | 1.0 | 1.9 |
| The head office's | 1.1 | 14 | 0.6 | 1.6 |
| What a first copy gains each week, kB | | about 200 | | about 60 |

- **Heads.** Each run of a tablet leaves one in each of the 40 periods that it writes in, and those stay until the period leaves. So a tablet's disk, its start and a first copy grow for two years, and the third quarter is no measure of the last.
- **Backdating** adds records for each pair of periods ([SEASON-103](bugs/SEASON-103-backdated-and-moved-rows-cost-more-each-week.md)).

Both runs were made before two changes that their profiles led to. With backdating, 49% of the two depots' CPU went on deciding which clearances to write, and most of that on decoding whole heads for their positions, again for each destination.
Without, 38% went on enquiries, whose every lane was read again after each change. A position is now read by itself, and an enquiry's lanes only in the scopes whose heads have changed. With backdating, weeks 13 to 16 then took the regional depot 3.6 s in place of 7.5, and the head office 2.6 in place of 4.2, in one run each.

## With rules of three weeks

This and all below is of the script before that, with five restarts a week.

Everything here ran on four cores of a busy machine, with incremental builds.

One run of 260 weeks had two regions, 1,000 rows a week in each, and two tablets in each with five restarts a week. Every cell was right on every node in every check. Builds shared its cores in the middle years, and not in the weeks that are compared.

| Mean of a week | Weeks 27 to 39 | The last 13 | Ratio, for 1.2 | In [the first run](#the-first-run) |
| --- | --- | --- | --- | --- |
| A tablet's rows; the regional depot's | 5,935; 31,286 | 6,119; 31,930 | 1.03; 1.02 | 1.05; 1.03 |
| Their disk, MB | 4.6; 12.5 | 6.5; 18.1 | **1.41; 1.44** | 2.8; 1.7 |
| Their memory, MB | 26; 101 | 32; 115 | **1.23**; 1.14 | 1.8; 1.0 |
| A tablet's traffic for the resync and the ageing, kB | 69 | 69 | 1.0 | 2.2 |
| Its CPU for both, ms; the depot's | 186; 683 | 237; 931 | **1.27; 1.36** | 2.3; 2.2 |
| The same for the resync alone | 79; 263 | 93; 378 | 1.17; **1.44** | |
| A first copy, kB | 1,042 | 1,779 | **1.71** | 1.7 |

The run is the first one's, except that tablets are paused for four of their five restarts, which spares the script 6 s of waiting a week.

| Other lines | Target | Measured | Method |
| --- | --- | --- | --- |
| Bytes for a carried row | 50 | 13 | One run. A tablet had a week of 200,000 rows of Harrowgate's schema, and 21,618 were carried. Their values recur, so to send one at first took 6 bytes. |
| A tablet's CPU to drop an aged row | 3 µs | **18** | The same run dropped 178,388, counted until the tablet was quiet. To take a carried row cost 48. |
| An update of a sum after 6,000 restarts | 1 ms | **7.1 to 7.7**, from 16.8 to 18.2 | Three alternating runs of 200. A patched build made the row, by renewing its writers at each commit. A new row takes 0.5. |
| The head office with 100,000 scopes, against 400: a commit's CPU | 1.5x | 1.19 to 1.26x | Three alternating runs of 200 commits, with two peers: 5.1 to 5.5 ms. No audit fell in them. One takes 2 s every 10 minutes. |
| The same: a regional depot's return | 1.5x | 1.27 to 1.50x | Ten returns in each run, of a depot with 26 periods: 19 to 21 ms. |

**What still grows is a head for each run, and its tallies.** A tablet ended with 3,708 heads. With their summaries and items they are about 2 MB before compression, and they add 3.3 kB a week to a first copy.
That does not depend on the number of rows, of which this run has a thousandth. We did not run it larger.

| Way to end that, all only reasoned about | Verdict |
| --- | --- |
| A run goes on with the last one's writers after a clean stop | A copy of the stopped folder would too, and offline neither can know. |
| A new run takes over the last one's tally | Two copies of a folder would both count it. To tell where they forked takes the whole chain. |
| The head office folds tallies that are old | A late tally includes its folded one. Two folds that race lose the tallies that only the loser had. It needs a new merge rule. |
| Depots send heads without signatures | A tablet could not pass them on to a mate. |

**A drop is a merge** that takes each row out of its indexes, and its profile is flat: 18% for index entries, and 21% in compaction. 3 µs would take indexes that are kept for each period.

## What each change gained

| Change | Gain |
| --- | --- |
| Trails of aged periods are struck off, with the own writes there that a returning scope must have | This was the traffic's growth: a tablet asked its depot about every lane that it had ever given up, at each contact. By reading, beyond 8,192 lanes its commits would have counted as unsynced for good. |
| Footprints go with aged periods, and name a row in place of over 64 tallies | Together, 17 MB to 79 kB in week 260. The second was a sixth of a sum's update. |
| A drop makes its tables due for folding | A small table never came due on a tablet that restarts daily, so each dropped row left a marker. There were 74,435 loose keys in week 75, and now 6,475 in week 260. |
| `Document::places` sorts once | It was quadratic, and a quarter of a sum's update. |
| A comparison visits only the trails of the peer's scopes | They were 62% of a depot's return, which took 137 ms when it held 520 periods. |
| Audits rest in proportion to their scopes | A commit at the head office went from 12.2 to 13.2 ms to about 5. We had first taken that cost for noise, since a short profile had missed the audit. |

A tablet still keeps 40 bytes for each run and period, which tell whether a strict commit was made. That was 119 kB.

## The first run

One run, of the build before the changes below: two regions, 1,000 rows a week in each, two tablets in each with five restarts a week, on three busy cores. Every cell was right on every node in every check.

| Mean of a week | Weeks 27 to 39 | The last 13 | Ratio |
| --- | --- | --- | --- |
| A tablet's rows; the regional depot's | 5,935; 31,346 | 6,219; 32,147 | 1.05; 1.03 |
| Their disk, MB | 5.8; 11.5 | 16.3; 19.8 | 2.8; 1.7 |
| Their memory, MB | 33; 116 | 59; 119 | 1.8; 1.0 |
| A tablet's traffic for the resync and the ageing, kB | 100 | 221 | 2.2 |
| Its CPU for both, ms; the depot's | 207; 736 | 480; 1,645 | 2.3; 2.2 |
| A first copy, kB | 1,173 | 1,961 | 1.7 |
| A day's work on a tablet, CPU ms | 61 | 175 | 2.9 |

**So the rows are level, and the target is missed at this size.** The run has a thousandth of the real rows and a fifth of the real restarts, and most of what grows goes by restarts. A first copy gained 3.6 kB a week, and the traffic 0.5 kB.
With eight tablets that restart daily, five years would add about 5 MB to a first copy of 48, and 0.7 MB to a week's 13. That is reasoned, and not run. With one restart a week, a resync's bytes went from 24 to 27 kB between weeks 33 and 72.

A count of one tablet's keys in weeks 95 and 207 showed where its disk goes, before compression.

| Keys | Week 95, kB | Week 207 | |
| --- | --- | --- | --- |
| Footprints of its transactions | 16,720 | 17,340 | They stop at 16 MB, which a real tablet reaches in its first weeks. Each update of a sum lists every tally. |
| Rows | 1,730 | 2,370 | Probably the tallies. |
| Heads, and their summaries | 500 | 1,020 | One for each run that wrote in the region. |
| Trails of dropped periods | 230 | 530 | They are never struck off. |
| Its own positions in dropped periods | 86 | 198 | Likewise. |

We did not find the traffic's growth then, and wrongly ruled out control messages.

A second run had the changes, one restart a week, and 40,000 rows on each tablet before the first rule. It was stopped after 125 weeks, with every cell right. A tablet's rows fell to 7,000. Its first copy stayed at 2.5 MB,
since 13 of the 14 rules were on tables of under 20,000 rows, whose rows are moved.

## The changes after it

Single runs, on a machine with a load of 60 to 190.

| Change | Before | After |
| --- | --- | --- |
| `siding.conflicts` with 50,000 entries: one row's; `LIMIT 20`; all, in CPU ms (STRESS-5) | 450; 390; 420 | under 10; 17; 500 |
| A busy depot archives 10,000 rows' lost updates (STRESS-6) | 59 a second | all within the case's 50 s |

**Conflicts** are described 1,024 at a time, and each lot is sorted as the whole list was. So a short list keeps its order. A statement that reads the list again gets all of it, once, since a look-up for each outer row would read the suspects each time.

**The tidier** took one step in each round of the checker. It now also gets a second after each of the checker's pauses.

**A sum's history** (STRESS-4) compared every tally with every other, in three places. It now skips them among the rivals, and keeps a running total. An update is still linear in the row's tallies, so 1 ms after 6,000 restarts is out of reach.
To fold old tallies was only reasoned about: a run that was thought dead can deliver a later tally, which would then count twice.

**A carried row** has no signature if it stays in the region of its birth, for up to two years. Whoever may write in the later period may write in the earlier. Without that limit, a thief could try 65,536 weeks against a birthmark of 24 bits.
It saves 64 bytes that do not compress.

**100,000 scopes.** The list of scopes is now in memory, and the collector seeks only those that have tombstones. We took that for the whole cost, and it was not: with 37,500 scopes a commit still took the head office 67 ms.
The profile was nearly all in the trails of its own commits, which every acknowledgement went through. It now follows those that have grown, and a commit takes 6 ms, with a flat profile.
A depot's return still goes through them all, and went from 126 to 60 ms.
