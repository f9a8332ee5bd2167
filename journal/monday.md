# Monday for the whole fleet

**Problem.** `monday` had run only with four depots, fixed copies and no advertised address. So it exercised neither placement nor a tablet's search for another depot.

## One radio, whatever a tablet calls

An advertised address is the same for every caller, so a tablet cannot be given the address of its own emulated link.

| option | |
| --- | --- |
| A network namespace for each tablet | Reasoned. It needs rights that a borrowed machine may lack, and the kernel's shaping in place of ours. |
| One relay at each address, which sorts packets by their source | Reasoned. Two hosts on one machine could not both have the address. |
| **A socket for each caller at that address, connected to the caller's** | The kernel sorts the packets, and the links need no change. It costs about 100 files for each tablet: 240 tablets on one host ran out at 20,000. |

## Counting copies

A tablet that names one depot and meets no trouble sends 1.3 to 1.45 rows for each that it has changed, since a row that was written at several times goes in several parts or steps.
That is now taken as one copy. The earlier figure of 1.7 in [roaming.md](roaming.md) included it.

## What forty depots showed

Every commit woke three reviews whose cost grew with the square of the depots: the plan of placement, the choice of partners and the ways of enquiries.
In 4 s of 12 depots of 40 they took 22%, 6% and 3% of all samples. Each now does nothing unless what it goes by has changed. Resting links are woken 20 a second in all, not 4 a second each.

When the dead depot was marked absent, nearly every link of the backbone was reported silent, again and again for 40 s. We first blamed the thin backbone, but it also happened on perfect links.

- All 39 depots wrote the mark in the same second, and 120 nodes on three cores stalled while they merged 39 changes.
- Each silence changed a depot's contacts, which it sent whole to the 39 others, along with its hubs. Now only changes are sent, those of contacts at most 20 times a second, and at most four hubs.

Single runs of `--regions-each 2 --tablets-each 2 --depth 0.004 --table-scale 0.0003 --spread 60 --absent-after 40`, on three cores of an overloaded machine. With so few tablets, what the mesh costs stands out.
The changes were not measured apart, and the later runs had two hosts.

| a depot's | 40 depots, before | 40, after | 10, after |
| --- | --- | --- | --- |
| CPU in the morning | 1.67 s | 1.39 s | 1.04 s |
| Bytes on the backbone in the morning | 199 kB | 152 kB | 105 kB |
| The same in a minute afterwards | 166 kB | 68 kB | 43 kB |
| Two copies again, from `absent_after` | 68 s | 47 s | 23 s |

That is 1.34 and 1.45 times, not 1.2. The difference is 0.35 s and 47 kB, against 28 s and 5.3 MB for a depot with 15 tablets below, so we expect it to vanish with 75.
The marks still silenced 2,000 ends of links, for 20 s where it was 40.

So five depots now mark at once, and the others in turns if no mark comes. In one more run of 40, 39 ends fell silent, there were two copies again after 24 s, and a depot's morning took 1.11 s and 151 kB.
That binary also had other changes to merging. The first `set_copies`, after which all 40 state their copies together, still silences 2,700 ends for 30 s on these three cores.

**The mesh is still full.** With 10 regions each, a depot shares one with about 16 of 39 others, and visitors would add about 8. So calling fewer would save a third at 40 depots (reasoned), and would change who sees an absence
and where enquiries stop. It pays only with hundreds.

## Whole crews

`--seed 5 --scale 0.1 --regions-each 2 --tablets-each 15 --table-scale 0.01 --absent-after 120` has the figures [below](#four-depots-and-sixty-tablets). Every kind of tablet was bound by its link.
A shallow week takes more bytes for each row, and the applications' commits are not shrunk, so the floors are 70 to 80 s and flatter the target.

The deepest run was `--seed 6 --scale 0.075 --regions-each 1 --tablets-each 3 --depth 0.2 --table-scale 0.1 --spread 30 --absent-after 60 --depot-hosts 1`. The slowest of its nine tablets took 29 s,
one copy was 1.17 rows for each, and the head office took 14 µs of CPU for a row.

## What one machine leaves open

With 75 tablets and 20 regions on each of 40 depots, do tablets meet their targets, and does a depot cost what it does in a fleet of 10? Depots that share three cores stall together,
which no real fleet does. The 3,000 tablets need about 200 GB and 60 cores, so it takes 20 machines of 8 cores.

## Deep, on small disks

When one of three depots dies, each survivor holds everything, so the full size needs about 30 GB on each. In a trial as six hosts on loopback, with 24 tablets and a million changed rows, a starting row took about 125 bytes.
A changed one added 165 on a depot and 260 on the head office. So 24 GB take `--depth 0.25`, or whole weeks with `--table-scale 0.05` and no head office.

Every answer was right in that trial, and every tablet in time. But its three visitors uploaded 2.06 copies. With three depots the dead one is on most visitors' way, which may be why.

**Placed copies** had been checked only where a depot showed them. Now each depot must show all that `siding.placement` calls complete there, and each region must have been checked on two live depots.

## Four depots and sixty tablets

One run of `monday --seed 5 --scale 0.1 --regions-each 2 --tablets-each 15 --table-scale 0.01 --absent-after 120`: 4 depots and 60 tablets in crews of 7 and 8, on three cores of a busy machine.

| | slowest, s | its link floor, s |
| --- | --- | --- |
| A visitor | 68 | 71 |
| A tablet of the dead depot | 78 | 70 |
| A tablet of two regions | 104 | 138 |
| Any other | 73 | 81 |

A floor includes the bytes that crossed before the crew's last link-up. Work showed on a second live depot within 2 s of the first, and the dead depot's regions had two copies 11 s after `absent_after`.
Tablets that named two depots sent 1.35 rows for each that they had changed, and those that named one 1.45. The head office caught up at 44,000 rows a second, with 23 µs of CPU for each.

## With ageing, weak tablets and two releases

`--ageing` gives 14 tables a retention rule and dates the rows over four weeks, so that they lie in periods. No period closes during a run, so this measures what periods cost a resync, and not the drops.
The lab cannot yet time a tablet of 0.6.0 that delivers and is then upgraded in a fleet with ageing. `--previous` mixes the releases without ageing.

**A wrong first workload.** The crews at first edited the columns by which rows age, as they edit any other. Each such edit moves a row and its children to another period, and popular rows have hundreds of children.
In one small run each (`week-end --tablets 30 --regions 1 --scale 0.1 --table-scale 0.02`):

| | no ageing | ageing | ageing, and times are edited |
| --- | --- | --- | --- |
| The slowest tablet, s | 3.6; 4.1 | 5.0 | 9.6 |
| kB down to it | 844 | 1,021 | 1,827 |
| Its µs a row: until visible; until quiet | 28; 31 | 35; 40 | 80; 208 |

The crews now leave those columns alone. An application that does reschedule much of its work pays the last column, mostly for keeping the moves' borders.

**A tablet of two regions could not join.** In the first wide run, 2,850 tablets enrolled in under two minutes. The 150 whose second region is at another depot took over 20 on their machine, and one had used ten minutes of CPU when we stopped.
We first took that for a bad machine, since every twentieth tablet happened to be on the slowest one.

Such a tablet holds its first batch back until the other depot's arrives. For each dependency that was not yet met, each candidate group of batches reviewed the whole arriving membership, in case it had a release.
That is three signatures for each of 3,040 nodes, again for every group and every judgement, and it was 60% of the profile. It now looks whether a batch has the release's row at all.
With 1,500 tablets, the machine with all 75 of that kind then enrolled its 150 in 113 s, and the others in 53. We did not run the old program at that size, or without ageing.
