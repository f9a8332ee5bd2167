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
