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

RESULTS

## What one machine leaves open

With 75 tablets and 20 regions on each of 40 depots, do tablets meet their targets, and does a depot cost what it does in a fleet of 10? Depots that share three cores stall together,
which no real fleet does. The 3,000 tablets need about 200 GB and 60 cores, so it takes 20 machines of 8 cores.
