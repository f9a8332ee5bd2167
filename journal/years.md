# What grows with the years

**Problem.** The fifth year should cost what the first did, within 1.2x. `scripts/years` runs 260 shrunken weeks of Harrowgate's schema to find out. It is on the cases' rig, which has the clock that ageing needs.

## The run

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

None of these was changed. The traffic's growth is not in control messages, and was not traced.

A second run had the changes, one restart a week, and 40,000 rows on each tablet before the first rule. It was stopped after 125 weeks, with every cell right. A tablet's rows fell to 7,000. Its first copy stayed at 2.5 MB,
since 13 of the 14 rules were on tables of under 20,000 rows, whose rows are moved.

## What was changed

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
It saves 64 bytes that do not compress. The resulting size was not measured.

**100,000 scopes.** The list of scopes is now in memory, and the collector seeks only those that have tombstones. We took that for the whole cost, and it was not: with 37,500 scopes a commit still took the head office 67 ms.
The profile was nearly all in the trails of its own commits, which every acknowledgement went through. It now follows those that have grown, and a commit takes 6 ms, with a flat profile.
A depot's return still goes through them all, and went from 126 to 60 ms. Neither was compared with 375 scopes, or run with 100,000.
