# A row that changes scope

**Problem.** A defect is handed from region 3 to region 4 while a crew in region 3, offline, edits it and adds readings to it.
Tablets hold one region each. The edit and the readings must end up in region 4, and a node's fingerprint of a region must not
depend on what else it holds.

**The starting design** erased the row's cells in the old scope. Working through a -> b -> a showed what that needs: an erasure
must beat the cell that it erases, yet yield to the same cell announced again, so every cell must also carry the move that last
touched it. We did not build it.

**Choice: erase nothing.** A document has a fragment for each scope where it has lived, and each fragment merges by itself.
A move writes one cell, the location (apart from the insert's, for the sake of [collection](collection.md)). One pure function then copies the winning cells to wherever the winning location says, on
every node, for commits and merges alike. Returning, racing moves and a move against a delete need no code of their own.

**What it costs.** The old scope keeps the values that the row had when it left, invisible to queries. They are values that the
scope was entitled to, but they take space.

**Scoping a table that has rows** would that way leave all of it on every tablet, and was refused at first. Deleting and inserting the rows
again would lose offline edits and leave as many graves. So this one kind of move does erase, which is safe because the copies in the new
scope are *conversions*: they beat the erasure and no other write. A stub for each row remains, except on a node that has never had a peer,
which forgets them. A column that another depot dropped at the same time came back as a late write, so a drop now erases the
conversions of what it saw as well.

**Children.** Giving a dragged child a fresh version was our first idea, and is wrong twice over: two depots would write different
cells for the same drag, and a drag could beat a real change of parent, leaving the child in a scope that its foreign key does not
point to. A drag keeps the child's version and adds a rank computed from the parent's location (`location.rs`).

**In the same publish.** Forwarding in a follow-up commit would have been simpler, but a tablet could then receive half of a
late transaction before the forwarded half. The obstacle was that a publish prepares its files without the commit lock, so it
cannot know the next position. Large publishes therefore have a writer of their own.

**The store keeps the list of children**, one more key for each child row, rather than using the foreign key's index. A parent can
be renumbered while a child is added under the old number, and the index would then miss the child.

**In waves.** Children were first followed one at a time, each with look-ups of itself and its parent in RocksDB and in every sorted run of
the publish. Moving 230,000 rows in three generations took 32 s, and a second depot had not finished after 3 minutes. They are now sorted and
read 1,024 at a time, so that no block of a run is read twice for one wave: 8 s on the mover and 10 s on the receiver, on a busy machine.
Spreading the waves over threads was only reasoned about.

**Known limit.** The children that a publish drags are listed in memory, about 50 bytes each. A receiver reads them all once more, on one
thread, to see that they are with their parents. Receiving a move of 620,000 rows took a tablet with a 256 MB cache and 16 threads to 547 MB.

**A row that outgrew a frame.** Three writes of 40 MB made a row that a move copied as one item, which no peer would take, so sync stopped for good.
The placer now starts a new item at 64 MB.

## A move is a way into another scope

Found by reading, while asking what a stolen tablet could do. Sync stops it from writing outside its scopes, but it could write a
fragment *in its own scope* for a row that lives in another. A depot would then forward those cells into the real row, or, if the
fragment claimed the newest location, forward the real row to the thief.

- *Putting the scope of birth into the row id* would give every node the same answer, but a node that lacks that scope has nothing
  to check against, and the id has no spare bits.
- *Judging by the location cell* fails on honest races: a -> c can overwrite the only trace of a -> b.
- **Links** (`smuggling.rs`): a move leaves a cell in each fragment that names the other, and is never overwritten. A new fragment
  from a sender that does not hold everything is believed only if what is already stored links to it. And since a row that does
  not exist yet has no links to check, row ids are now made from a secret for each run and scope, so they cannot be foretold.

What remains: a tablet can edit, or fetch back, a row that once lived in its scope. That is exactly what an honest late edit does.

### A second look

Every fragment of a row that has no location here is believed, since believing only one lost an edit. That gives a thief nothing new.
It can send fragments only in scopes where it may write; a location that leads anywhere else is still taken away; and a row that is
stored with a location cannot be brought to have none. For a row that is not here at all, its one fragment was believed already.

The review found two other ways through:

- **A release excused everybody.** A batch that `siding.release` lets through lacks the proof of its moves, so it is not checked. But
  any head can claim to need what was released, and the excuse covered all pieces that were published with it. It now covers only
  the peer that the release names. Our first mend left the other pieces in the group and doubted them. Doubt goes by scope, so it
  fell on the released move too, and the simulation failed in 2 seeds of 1,500. The others are now published afterwards.
- **Ids can be foretold after all, and this is not mended.** A row that moves to the thief's scope shows it the series of the run
  that inserted it. The thief can claim that run's next ids before their rows arrive. We reasoned about marking each id with its scope
  of birth and refusing a first fragment from any other. That refuses honest rows too: one whose scope changed in the transaction
  that inserted it, and one that the receiver has lost. Losing a row seemed worse than this attack, which needs a stolen tablet that
  is not revoked yet.

## Forwarding that is lost with its depot

**Problem.** Forwarding was placed like a transaction in two scopes, each half needing the other. If a depot gave a tablet one half and was
then lost, that tablet was held back everywhere until `siding.release`, although no client had written across scopes. The fault run met this.

- *No needs at all* tears the transaction that a cell was copied from.
- *Needing only the places that were copied from* is enough for late edits, since any depot can forward them again. A drag also writes
  links, though, and a depot that gets the new fragment from a tablet without them takes it for smuggling. `forwarding.rs` shows both.
- *Giving up on links after a while*, reasoned about only, would let a tablet choose a moment at which its moves are believed.
- **The places that were copied from are needs, and the links are *proofs***. A proof is waited for like a need, except from a depot, or when
  the depot that wrote it is known to have lost it: it is this very node, this node has joined under its name, or it has been revoked.

**What the simulation then found.** A copy of a copy needed the first copy's place, which was lost; it now needs the author's. And a depot's
batch that left out what a tablet's held batch had brought waited for that batch's proofs, for ever; once more so after the head that named them
had been published by another way.

**Limits.** A tablet that goes to *another* depot is held there until the lost one is back or revoked. A head names at most about 64 places that
were copied from; the merge after that is placed like a transaction, and starts the count again.
