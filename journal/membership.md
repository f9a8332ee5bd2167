# Membership without agreement

**Problem.** Tablets enrol, roam and are revoked while the fleet is partitioned, so no decision about a member can wait for a quorum.
The options here were reasoned about, and only the chosen ones built.

## Invites that carry their own proof

| | what goes wrong |
| --- | --- |
| An invite is a random secret, listed in a replicated table | It fails at any peer that has not heard of it, such as the depot that the tablet reaches a second later. |
| The peer that takes the invite signs the newcomer's certificate | A regional depot or a mate cannot enrol anyone, unless it is trusted to invite. |
| **The issuer signs the terms for a one-time key, which then signs the newcomer's key** | The text is 222 characters rather than 30. |

With the last, joining is no separate protocol: a newcomer, a roaming tablet and the first peer of an empty node are all "a key that my
roster does not know, with a certificate". Two holes turned up on paper. The holder of an invite could have certified *another* node's
key, and so changed its scopes: the node now signs too. And a roaming tablet's invite may have expired since it was used: the first peer
gives it a signed note that it came in time.

"Good for one node" cannot be kept across a partition, only restored afterwards. The earlier claim wins. Last-writer-wins would have
thrown out the rightful node in favour of whoever copied its invite.

## Verdicts never change from yes to no

The obvious rule, that a revoked node's signatures stop counting, stops sync: a depot's schema change is accepted by one node before it
hears of the revocation and refused by another after, and those two can then never finish a batch. Cutting off by time is no better,
since the signer chooses the time. So a signature counts if its signer *ever* had the right, and revocation acts at the door. It also forced the layout: every statement has a column of its own, so no
later write can hide what a node was once allowed.

## Lapses

That left a revoked or demoted depot's key good for ever, and a moved tablet able to write in every scope that it had had.

| | what goes wrong |
| --- | --- |
| The revoker names the last change that counts, and later ones are void | A later one has overwritten the value that would have to come back. A thief revokes the revoker in turn. |
| A depot accepts a late change and undoes it | A dropped table, or a revocation, cannot be undone. |
| Refuse late news from the moment of revocation | A depot's last honest change, if only a tablet has it, shuts that tablet out until an administrator acts. |
| **Refuse late news after a month, or on request, and only from peers without the right** | The thief has a month unless someone calls `siding.distrust`. |

The rule is about who *brings* a cell, so no verdict on a cell changes and the depots agree in any order. Tablets cannot apply it to
their mates: one that hears of everything through a regional depot would be stuck for good on a change that the depots had accepted.
A rescoped node's month ends only if it has said that it has handed over, so a tablet that lay in a drawer still delivers.

## Slots

A 32-bit `serial` must not collide among 3,040 nodes, so each needs a unique number below 4,096. A hash of the key collides within about
75 nodes. Striping by issuer needs unique issuer numbers, which is the same problem again. So an issuer owns a range, and cuts a new
issuer's range (96, or a third of what is left) from its own. When a range runs out its owner can only wish for another's slot: see
[sequences.md](sequences.md).

## Cost

No roster is cached: a member is two point look-ups. With 3,041 members in an unoptimised build, a look-up took 75 µs, making 3,040
invites in one call 0.9 s and one more 22 ms, and a first copy of the membership was 2.6 MB and 2.5 s. Most of those bytes are
signatures, five for each member. That is what would hurt first at 30,000 tablets.

## Hearing that a scope has gone

A tablet that had been away was told that it had lost a scope by a batch that it could never publish: the batch also had half of a transaction
whose other half was in that scope, which the depot no longer sent. The fault run found it. The simulation could not, since it tells nodes of
their rights out of band.

Ignoring the need would show a torn transaction beside the old scope's rows. Telling the rights in the greeting, reasoned about only, would
need the chain of signers too. **The held batch already has all that, signed**, so the node reads its own scopes from there, hands the lost one
over and drops it. The batch then comes again and has nothing to wait for. The first mend looked only at held batches, and the fault run
then found the news in a broken transfer that the held one counted on.
