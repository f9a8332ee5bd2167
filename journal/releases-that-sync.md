# Releases that sync with each other

## The problem

Up to 0.5.0 no two releases synced. All 40 depots had to restart together, and a tablet with last month's program could not deliver its week.
0.6.0 is the first that a later release must sync with, unchanged. So all that the older side needs had to be in it, before any of the things that will need it existed.

A study ran a mock of a later release against unchanged nodes of 0.5.0:

| it met | result |
| --- | --- |
| A later version of the greeting | Refused |
| Extra bytes after the hello | Admitted |
| An unknown notice, message or flag | The connection was cut |
| An unknown system table, cell or kind of definition | Synced, and silently ignored |
| An unknown kind of constraint | Synced, and inserts into that table failed with `XX001` |

So there are two problems. How things are said concerns one connection. What they mean concerns the fleet: an old node would silently not enforce a grant.

## What was chosen

[The protocol](../docs/protocol.md#levels-and-features) has the rules. A connection agrees on a level, and the fleet enables features.

**A peer that is too old is treated as one whose disk is full.** That state already sent nothing, took batches, gave receipts, passed revocations on as notices, rested no link and made
a tablet look for another depot, and it had been through the fault runs.

**Stored frames are encoded anew as they leave.** The study had a rule for each: skip a relay, narrow a held batch, key both caches by the codec, and refuse to resume.
One function at the one exit replaces the four, and covers whatever is stored next. It costs a decoding and an encoding for each old peer. That has not been measured, since the test's
encoding is no real one. A release whose mixed fleets are too slow can key the caches as well, without any change on the older side.

**The check of a frame's level decodes it**, and only on a connection below the node's newest level. A table of how many kinds each level has would be cheaper, but forgetting it would
show only at run time. An exhaustive `match` does not compile.

**A feature's row names its level**, so a node needs no list of later features. It is among the schema's tables, which nothing that rests on them overtakes. So only a full depot can enable one.

**A member's level is written by a depot that meets it**, and by the node itself only if it meets none. Its own word alone would be simpler, but would give each of 3,000 tablets a lane in the global scope at each upgrade,
and a node that had gone back to a backup could not correct it once it was too old. The study had only the depot's word, which never covers a tablet that syncs through mates.

**The word that a node is too old is not signed.** It decides nothing but a message, and whether a node takes rows from the peer that says it. Only a depot's is kept across a restart.

**Two nodes that are both too old go on syncing.** Otherwise no work would pass an old mate or an old regional depot.

## Options that lost

| option | why |
| --- | --- |
| Syncing with 0.5.0 too | The fixes of 0.6.0 would have had to keep two protocols alive. |
| Redialling with an older version | It costs round trips, and old nodes log false warnings. |
| One codec for the whole fleet | One tablet in a drawer delays the gain for everyone. |
| Sending old nodes only the membership | It needs a batch that is no whole snapshot. So they get no loans, and do not hear of new depots but by meeting them. |
| Counting a staged feature as enabled | A stolen tablet could stage a forged one, and stop all rows to old nodes. A staged one stops only the passing on of held batches. |

## What the next release must do

[The page on 0.7.0](syncing-with-0.6.md) says how it did those that belong to no feature.

- Raise `Levels::THIS_RELEASE.newest`, add its features to `members/src/features.rs`, and call `Membership::use_feature` before each first use. A new fleet enables them as it is founded.
- Answer calls with `Rejection::Upgrading` while it converts its folder, or call and send that. 0.6.0 then counts the depot as present for two minutes after each, and copies none of its scopes.
  0.6.0 itself never says it, since no node that syncs with it can be converting to it.
- Work out `delivered_through` of a 0.6.0 tablet on the depot, from when the round began whose first batch it has applied, and from the attachments that it still wants. 0.6.0 tells no such time.
- Leave a tablet's statements as they are. 0.6.0 refuses any new kind from a tablet, so that is a feature. It takes any from a depot.

## The remote wipe

The order had to be understood by 0.6.0 too. A new reason in an expulsion would have been less code, but an expulsion is signed by whichever depot refuses, and a mate has none to show.
So the order is a statement of its own, in the invite's row, committed together with the revocation.

- **Only a full depot may wipe a depot.** Any depot may revoke any other, but that destroys nothing.
- **An order lapses with its signer.** Otherwise a stolen depot's orders would destroy the work of tablets that return after its revocation. The cost is that an honest depot's lapse too when it is retired.
- **The node exits**, and leaves a marker. An empty folder could found a fleet, and a wipe that was cut short would look like damage, which the node would try to mend.

## Runs

The study had not tried whether a node that is too old can deliver. It did at the first run, directly, through a mate and through a regional depot, with attachments.
One gap was found by thinking and not by a test: a regional depot that was too old heard of revocations but not of wipe orders, so a lost tablet that called only that depot was never wiped.
Orders now travel as notices too. Another came from reading `siding.is_safe()` beside this: it counted only the depots in the node's own list, which one that is too old never updates.
It now also counts a depot that it meets. One that it neither knows nor meets still counts for nothing, and an old mate passes none of that depot's receipts on.

The simulation passed 290 seeds with each node's level drawn at random. In 210 of them, 156 nodes were still too old at the end, and all had delivered.

The samples do not pin the cells that a store announces as it merges, such as forwarded writes, or the handshake. Only runs against 0.6.0's own binary can show those.

## An independent check

A model-run check posed as the next release, and found nothing that it could not add by itself. A node that was too old delivered late writes to a table
that had got scopes, to a dropped table and to deleted or moved rows, also through a regional depot of either release. `siding.is_safe()` became true behind an old regional or full depot,
and both could be revoked without `force`. Unknown system tables and cells were only read about, since the pose writes none.

- A full depot that owns the schema and is too old cannot hand it over, and does not hear of `siding.take_schema()`. It went on changing the schema, and the fork merged.
  The next release had better take the schema as it enables a feature, or refuse while the owner is too old.
- A roll call for a first move waits for a tablet that is too old until that is upgraded, although it delivers.

The upgrade of a depot with 2M rows of six columns and two indexes took 13 s in one run on a busy machine, of which the pass over the rows was 1.5 s.
In proportion, 40M rows take four or five minutes, and that pass 30 s.
