# Serial keys on 3,040 offline nodes

**The problem.** A lone node must count 1, 2, 3 and obey `setval`. In a fleet, no two nodes may take one value, with 32
bits, with no node to ask, and although folders are restored and cloned. The options were only reasoned about. Tests
check the chosen one for all 4,096 slots, and on real nodes.

| option | why not |
| --- | --- |
| Random values | 32 bits collide after some 50,000 rows. |
| Step by 4,096, with the slot as the offset | A load of 40M rows and its `setval` cost little, but the founder would count 1, 4097, ... from the first invite on, and a depot would have 500,000 values. |
| Leases from a depot | Fits demand best. But it needs one grantor or consensus, a tablet must ask before it is offline, and each sequence costs a write for each of 3,040 nodes. |
| One fixed range for each slot | `setval(max(id))`, which applications call, lands in another node's range. Dividing the ranges anew collides with nodes that are offline. |
| A plain lane, then 256 rounds of a block for each slot | Chosen. Who owns a value never changes, and any `setval` only makes nodes skip rounds. |

The price is a fixed share: 262,000 values of each `serial` for an ordinary tablet, and 8M for a depot. An even division
of all 31 bits among 3,040 nodes would give only 706,000.

## The first design

**Loans** top a share up (`loans.rs`). One grantor would have tied the fleet to its founder, and more slots for a busy node would have run
out of slots. So any node lends from its own count, as if it had called `nextval`, which needs no agreement and no new way of surviving
a crash. Our first idea was to lend the *last* values, to leave the lender no gap. But one `setval(max(id))` would then have put every
node at the end of the range. On real nodes a tablet took 1.5M values in one statement and a depot 20M, with no error or warning. The first
try took 118 s for the tablet and the second 14 s (unoptimised, on a busy machine): each lent value had gone through all 256 used-up blocks.

**Slots.** A depot that had used its own slots used to take those of others, and two that were apart could take the same one. With
loans a node can wait for a slot, so the depot now only wishes for it and its owner confirms. That also ended the limit of 4,096 nodes,
and the reuse of a revoked node's slot.

**Old copies.** With 64 bits each run leaps ahead at random. With 32 there is no room, so a node leaves a mark in the
commit that uses the values. Marks in the scope that all nodes hold would have sent 3,040 nodes' marks to 3,040 nodes,
so a mark goes into a scope that its commit writes anyway. A commit of its own would have made `nextval` wait for peers in
strict mode.

**What a review found.** "Enrol the node again" was the advice for a used-up share, but a node that kept its folder also kept its
count, and was still at the end. The count is now saved under the slot. And a copy from before the founder's first peer never leapt,
since it starts as a lone node. It now leaps when it learns of a first invite that another run made. Until then nothing tells it
from a lone node, which must count on without a gap.
The file system does, though: a copy of a file has another inode or time of change (`copies.rs`).

**After damage.** The fault run saw repeats after a database was replaced. The count is saved again and again under one key, so when its
latest value is in the damaged file, the wreck yields an earlier one of the same run, and only marks of *later* runs overruled it. Letting
every mark do so would widen the gap after each crash. So the store now says when it has been replaced, and a count from before that
yields to the furthest mark. Reading the code found a second hole: `setval` did not make a new mark due, so a restored node went back to the value.

## The second design

**What was wrong.** Fault runs (seeds 7021 and 8002) showed a restored depot using and lending again what it had lent. Eleven new tests on real nodes
then failed on the first design. These are the causes:

| cause | a test's outcome |
| --- | --- |
| A depot lent from the count that it used itself, so a restore took both back | 2,128 distinct values among 3,000 |
| A restored depot gave the lowest free slot again | 100 repeats among 200 rows |
| Marks were read once in a run, and a new run overwrote the old one's | Each of 100 values was repeated after catching up; two connected clones had 550 distinct among 1,050 |
| `setval` moved the plain count to its caller, which could not know how far the last owner had come | 60 repeats among 140 rows |
| `setval(max(id))` raised the floor of all nodes to the busiest one's key | Inserts never ended |
| The lanes followed the definition, and nothing kept old values out of the new lanes | 79 repeats after five `ALTER`s |
| A sequence was taken for wide unless a default named it by OID | Overflows |

**Loans only** would have deleted slots, territories and rounds. It was reasoned through and not built, for three reasons. A slot is one loan that
covers every sequence, those that do not exist yet included; without it a tablet that hears of a table and is cut off before its request is
answered has nothing. The fleet would make 3,040 × 60 loans before a row is written. And it does not remove the hard case: a restored lender and
a borrower who is away have no third party to ask, whether the loan is a slot or a range. So slots stay, and loans stay rare.

**No design can be both safe and available there,** since the restored depot has exactly the state that it had before it gave the slot away. It
must choose differently for a reason outside that state. We use two. The file system tells it that it is a copy (`members/src/lineage.rs`),
and a copy chooses far from its original: another third of the free slots, and the other of two *banks* to lend from. That is certain for one
restore. For two restores of one backup, and for a snapshot of the disk, each choice is also random, and a slot that two nodes turn out to have
is taken from both. The price is that half of what is set aside for lending lies idle.

| option for the restored lender (all reasoned) | why not |
| --- | --- |
| Lend nothing until it has caught up | The only node that knows of a loan may be away for a week. |
| Choose at random, and no more | With 95 slots, or a `smallserial`'s few blocks, one restore in tens would collide. |
| Lend upwards, and downwards after a restore | As safe as two banks only if each direction stops half way. |
| Two banks, by the parity of the copy's generation | Chosen. |

**A count is now a set.** A node keeps the set of the values that it has used, and takes the first unused one after its last. Marks are such
sets, and taking one in is a union, so it can be done after any merge and in any order. It also makes skipping free: `setval(max(id))`, and the
jump of a copy, leave the values in between for later. That replaced the anchor and its owner, the rules for which mark overrules which count,
and the special step after `siding restore`. A mark now goes into every scope that its commit writes, since a restored depot that heard from only one crew
got that crew's rows without the mark.

**`setval` gave up one thing.** Only the founder counts on from the very value. Another depot cannot know whether the founder is counting there
just then, so "the next value is 40,000,001" and "no two nodes take one value" cannot both hold for it.

**Wide values lie above 2^31,** so when an `integer` foreign key is added, every node finds its narrow lane as it left it. Keeping `bigserial` under
2^31 until a copy is noticed would have let old keys fit too, but a snapshot of a disk would then repeat 64-bit values.

**Wrong guesses.** We let the founder alone answer at once, to spare the depots' small banks. A test showed that a tablet with no slot then had
nothing for some seconds after enrolling at a depot that was apart, so such a tablet names its inviter. And a request that was said again with a
larger amount counted as answered by the loan for the smaller one, which had waited in the link: 81 values came where 290 were wanted.
The file by which a copy is known was at first made once and judged by its time of change. `chmod -R` then looked like a copy, and a restore that
skips unchanged files, as `rsync` does, did not. Each start now makes a new one, which is judged by its time of birth.

**What an independent check found.** In 2 of about 45 fault runs a plain `serial` ran out for good. A node passed on, in its own marks, what it had taken
from its clone's, so each was told that its next values were used, and they chased each other across the range. A `setval(max(id))` then raised the floor to
there, since no mark that its node knew covered the key. Marks now have only a node's own values; a node that may have a clone jumps after a `setval`; and a key
counts as handed out if its lane is in use at all. The last can leave an application's keys unprotected in such a lane, where they lie just below its greatest.

**That was not enough.** Seed 10410 ran out again. Two things had to meet: `setval(max(id))` took each caller a round further, so the greatest
key climbed to the end of the range, and then one node took such a key for the application's and raised the floor to it. We did not find out which
node that was. Tests showed a way for a tablet (any value that it could not place) and one for a depot (a key that comes before its lane's first mark).
Three rules now hold, and each has a test that failed before. A tablet's floor stays in the lower half of the plain count. On a depot, once any
lane has a mark, every lane that a node has or had counts as handed out. And a caller follows another node's key only through the first eighth
of the rounds; before, 300 calls took two tablets to 1,363M.

| option (all reasoned) | why not |
| --- | --- |
| A tablet sets no floor at all | The founder would count through a few keys that an application loaded on a tablet. |
| A lane counts as handed out even if no lane has a mark | In a full fleet that is most lanes, so an imported table's keys would be unprotected. |
| The caller never follows a key | Applications expect a value above the one that they set, and in the early rounds that costs nothing. |

**Cost.** On a busy machine, two runs each, in CPU seconds before and after: 3M `nextval` on a lone node 1.5 and 1.7-1.9; on a tablet 1.8-2.0 and 2.0-2.4;
10,000 one-row commits over 500 scopes on a depot 3.5-3.9 and 3.3-4.0; a tablet's enrolment with 60 sequences and 3,040 invites 0.53 and 0.59.
The widened fault run reports `SerialKeys` 95 times in 60 s on the first design.

The model in `sequences/tests.rs` has six nodes take, borrow, set and restore at random. It was written after the code, found nothing, and has no clones
and no second restore before catching up; the tests on real nodes found the mistakes above.

## Against altered software

Each of these was reproduced on running nodes first (`forgeries.rs`, `serial_keys.rs`).

**A forged floor** at 2^31 stopped the founder with `2200H`, since only the tablet itself kept to the cap. A reader cannot tell whose an unsigned cell is. So the
floors of nodes that may change the schema now go into a signed table, and readers cap all others. We did not put them in the schema's own table, where each
`setval` would have rebuilt the catalog. A scope that only depots write would not have reached the tablets.

**A forged mark** did the same by another way: the founder gave up its whole plain count at its next start. Only a mark's author gives values up, so a keyed hash
is enough, at 16 bytes. Other nodes still believe marks when they redefine a sequence or dump it. Signatures would close that in part, but a thief's own marks can say anything.

**A `bigserial` that had been narrow** took its old 32-bit keys for the application's, and put the narrow floor above them. When a foreign key narrowed it again, a
tablet ran out. `setval` now asks both layouts.

**Following late keys.** After a tablet had inserted 50,000 rows, another took 271,603,712 after `setval` to 623,968,079. To follow always is not possible: two nodes
that take turns go up one round each time, and there are 256. But the eighth of the rounds is now counted from the furthest block that some node has half filled,
which the keys themselves show. Nodes that only follow each other fill none.

**Two restores of one backup** (only reasoned) start from the same bytes, so only the clock and chance tell them apart, and a disk's snapshot looks like a power cut.
A choice by the clock, among 95 slots, collides as often as a random one. To treat each start as a copy would give up 1, 2, 3. To wait for every node is what the design avoids. So that limit stays.
