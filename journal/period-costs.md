# What periods cost

## The problem

Heads and records of moves grew with *pairs* of periods. With `updated_at` as the time column, a table of 200 rows was unusable after five months, and depots then refused its honest tablets for good.
So they did a tablet that wrote in two years of periods after each start.

## The rules

**A later time moves nothing until the closing.** The head office [judges every row](judging-rows.md) then anyway. A row so moves once for each `keep`, by one writer. Tablets ask a row's own time before they refuse a write
in a closed period. An earlier time still moves the row at once, since nothing else would find it in time.

**A change of period beats only the location that it replaces,** whoever makes it. It says nothing of the row's region or parent.

**A region is its periods' hub.** Once a period's head would name more than four of the others, the transaction takes a position in the region, whose head names them all. Readers need nothing new, since whoever
holds a period holds its region. A trial had each period name *only* the region. Reading showed two faults in that:

- A copy of a cell inherits its source's needs. A node that has the copy and another region of the transaction, but not the source's, would have shown half of it. So heads go on naming other regions.
- `possible_originals` tells a copy from its original by what the heads name, also in 0.7.0. So a change that forwards has no hub, and a head goes on naming what it has named.

**Each period adds 1 MB to a tablet's allowance of heads.** A refund when a period leaves would be wrong, since full depots keep its heads. The price is that a thief can sign 52 MB more for each year and region.

## Options that were left

| Option (only reasoned about) | Verdict |
| --- | --- |
| Records of moves for each region | They change signed heads, and are what protects a node that has dropped one of two periods. |
| No edit of a time ever moves a row | Full depots would need an index of backdated rows by week. |

## Sets of scopes

Working out permissions was 63% of a depot's CPU on a Monday with ageing ([BRINK-6](bugs/brink-6-periods-multiplied-a-depots-cpu.md)).

| Option | Verdict |
| --- | --- |
| Check once a second | Tried. It saved 55% of the morning, and sends rows under rights that have changed. |
| Keep them until a counter has moved | Only reasoned about. They have some twenty inputs, in four crates, and one is the clock. A later input that forgot the counter would leak rows. |
| Share the sets, and compare them by identity | Only reasoned about. What a node holds and what it is to hold are equal and not identical, so each step would still walk every period. |
| **Share the sets, and keep them as runs of weeks** | Chosen (`crdt/src/scope_list.rs`). Permissions are 3% of that morning's CPU, in one profile. |

A period's id has its week XOR a hash, so neighbours in time are not neighbours in order. The runs are of ids with that hash taken out. A region then has two runs, itself and its periods, however long rows are kept.
There is no cache to go stale, and every other use of rights gains too. Code that walks a set gets a plain one, which is made once. The stored and sent form is as it was.

**Ageing still costs a small Monday 1.4 times as much, against a target of 1.1.** These are single runs of incremental builds, on four overloaded cores:
`monday --weak --scale 0.075 --regions-each 10 --tablets-each 20 --table-scale 0.002 --spread 30 --absent-after 40 --seed 5`.

| The morning | No ageing | Ageing, in two runs |
| --- | --- | --- |
| A depot's CPU, s | 20.5 | 28.4; 29.7 |
| A tablet's CPU, s | 0.99 | 1.44; 1.36 |
| Its radio, kB | 286 | 384; 361 |

The depot's profile is now flat: permissions take 3%, and summaries of heads 2%. A week of a fiftieth lies in several periods, and each has its own signed heads and its own small chunks. That probably makes the bytes and the rest of the CPU,
but we did not count it. No profile without ageing was taken.
