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
scope was entitled to, but they take space until the row is deleted, which [erases them](collection.md#rows-that-have-moved).

**Scoping a table that has rows** would that way leave all of it on every tablet, and was refused at first. Deleting and inserting the rows
again would lose offline edits and leave as many graves. So this one kind of move does erase, which is safe because the copies in the new
scope are *conversions*: they beat the erasure and no other write. A stub for each row remains. A column that another depot dropped at the
same time came back as a late write, so a drop now erases the conversions of what it saw as well. A node that has never had a peer has no
offline edits to lose, and [does delete and insert](#what-signing-needed-elsewhere).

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

## A row that has visited many scopes

**Problem.** Each fragment had a link to every other, and every move told every fragment. So a row had k² cells after k scopes, and several
loops over its cells were quadratic too.

**Choice.** A link is written only where the row leaves and where it arrives. A fragment that already says that the row has left is not told
where it goes next. If a node that holds only stale fragments wrongly brings the row into one of them, that fragment then says that the row
is there, and the next depot tells it. A move now writes the same items and cells at the 40th scope as at the third, and up to three [records](borders.md) for each scope, whatever the number of rows. The row still
keeps its old values in each fragment, so reading and rewriting it is linear.

A move used to need every scope of its row. Needing only the one that each cell was copied from at first tore transactions, which thousands of seeds
missed and reading found: a writer's own copies look like its original. A copy now needs all places that may be the original. So where one run
of a node has edited a row and then moved it through many scopes, a move does touch each of their heads, once for all of its rows.

| a parent and 500 children, timed with `psql` on a busy machine | first move | 10th | 20th | 40th |
| --- | --- | --- | --- | --- |
| before | 65 ms | 207 ms | 632 ms | 3,878 ms |
| after | 69 ms | 108 ms | 143 ms | 186 ms |

## A move is a way into another scope

Found by reading, while asking what a stolen tablet could do. Sync stops it from writing outside its scopes, but it could write a
fragment *in its own scope* for a row that lives in another. A depot would then forward those cells into the real row, or, if the
fragment claimed the newest location, forward the real row to the thief.

**The first design** left unsigned links in both fragments of a move, and believed a tablet's new fragment only if what was stored linked to it.
That depended on the sender and on the order of arrival, and each gap needed a mechanism: batches were *doubted*, heads named *proofs* so that a
batch waited for its links, proofs were given up when their depot was lost, and a release *excused* one peer. A row that had not arrived had no
links, and was protected only by a secret in its id. One moved row gave that secret away, and two attempts found no mend.

| option | why not; all but the last were only reasoned about |
| --- | --- |
| The scope of birth in the id, and refuse a first fragment from any other | Refuses honest rows: one that the receiver has lost, and one whose scope changed in the inserting transaction. |
| The same with unsigned links, keeping what is not yet linked | A regional depot with scopes A and B cannot tell which is true if both say that the row came from C. |
| A secret for each row that travels with it | A node without the scope of birth can check it only by a signature or a Merkle path for each row, and the secrets need distributing. |
| One signature for all rows of a move | Each row needs the list or a Merkle path, which is no smaller than its own signature. As a row of its own, it makes one row's merge depend on another. |
| **The scope of birth in the id, and a signature for each moved row** | Chosen (`provenance.rs`). |

Whether a fragment counts is now a function of the row's own cells. Doubt, proofs and excuses are gone. What was refused is now kept aside
instead, so that the nodes of the thief's scope agree on its fingerprint, and an honest edit to a lost row survives.

**What it costs.** `return` is unchanged: four runs each at `--scale 0.2 --table-scale 0.005` gave 16.71 to 16.80 bytes for each changed row before,
and 16.76 to 16.78 after. Moves pay. One of 101,000 rows sent 167 bytes for each row to a node with both scopes, where it had sent 33, and its
commit took 2.8 s, where it had taken 1.7. A depot that got it from a tablet took 11.3 s, where it had taken 2.2, since it checks each half's signature
on one thread. A depot's batches are not checked again. The times are single runs on an overloaded machine.

### What signing needed elsewhere

- **A new row must be born where it is committed.** Otherwise its first scope could claim it for good. The commit replaces the id's birthmark,
  and so does the pointer that its children have.
- **Rows that a lone node gives scopes** were born in the global scope, which every later tablet holds, and importing and then scoping is the usual way in.
  A signed "this row starts here" would have cost each row 100 bytes for good. They are deleted and inserted again under their new birthmarks, and the tombstones
  are collected at once. For 500,000 rows that took 7.7 s, where forgetting the stubs had taken 3.5 s. A copied data directory
  does not do this: its original may have a fleet by now, whose edits would lose to the deletes.
- **Rows that a fleet gives scopes** are not signed, for the same 100 bytes. They have been on every tablet, and any tablet may still have an edit for them.
- **A signer's rights can lapse.** A depot takes news with such a signature only from a node that could have signed it itself, as with the schema.

### What remains

A tablet can edit, or fetch back, a row that once lived in its scope, and the children that the row has had since then follow it. An honest
tablet does the same when it changes a row's parent or scope offline, and the merge rule says that the later write wins. Refusing that would
change the rule, so it stays.
[security.md](../docs/threat-model.md#rows-that-change-scope) has the full list.

### Keys are a way in too

A depot gave children to whichever row had their parent's key, so plain SQL on a tablet fetched another scope's orphans, and with a foretold
key its new children. `transcripts/claimed_keys.sql` had 10 wrong answers. The options were only reasoned about, but for the last.

| option | why not |
| --- | --- |
| Never move a child across scopes to a new parent | A depot that deletes a parent and inserts it again elsewhere would leave every late child to an operator. |
| Sign each key that has children | About 100 bytes for each parent, for good. It is the only one that stops altered software. |
| Refuse a new child while its parent's key is duplicated across scopes | A statement that makes a conflict no worse must succeed, and any tablet could block a depot's inserts. |
| Keep such a child on depots alone | The real parent's crew would not get it, which any tablet could bring about. |
| A key counts in the scopes that its writer holds | Built, and replaced. |

That rule stopped plain SQL against a depot's keys, and no more. A tablet that foretold another tablet's key still won, by its clock, and altered
software could name a depot as the writer. On running nodes the thief got all three children in `forgeries.rs`, and `transcripts/ambiguous_keys.sql` had 9
wrong answers. So we took the first and the fourth option after all (`heirs.rs`): between two tablets' rows, nothing that a depot can check says which is real.

- **Orphans.** A depot that inserts the missing parent in another scope must still draw them, and a cell cannot prove that a depot wrote it. Looking for
  children at each insert would scan a table with no index. So the commit leaves a local record of its parents' keys, and the checker of conflicts uses
  and deletes it. A child that arrives after that is listed.
- **New children** of a key in several scopes live in the depots' scope, under an id that no row has. The price is the one that we had foreseen: a tablet
  can keep them from the real crew, though not unseen, since both parents are listed.
- **A delete is no repair.** An application that purges old rows deletes the real parent and leaves the thief's. Renumbering one of the two is deliberate, so
  only that releases the waiting children.
- **The same scope is not enough.** A thief can have a depot move its row into any scope, and fetch it back with whatever has come to follow it. So only a row
  that has never moved inherits children. The others leave them unlisted until they go.
- **Cascades and changes of rule** look a child's parent up anew, and were two more ways in.

Nothing is added to a row. On a depot, with a load average of 100 and three runs each, 5,000 commits of a parent and a child took 2.41 to 2.73 CPU seconds before and 2.48 to 2.64
after. A load of 100,000 parents and as many children took 2.66 to 3.09 before and 2.77 to 3.13 after.

**Rows that a fleet gives scopes** stay open to every tablet. Signing their moves would not help: a late edit of the scope column must count, and fetches the row.
Giving them new ids, as a lone node does, would lose every offline edit. That is harmless once all tablets have synced, which only the operator can decide, so
[security.md](../docs/threat-model.md#rows-that-change-scope) gives the statements and `forgeries.rs` runs them.

### A wrong guess

We first let unproven cells count from whenever their proof arrived. A thief could then leave a delete for each id that it could guess, and be
revoked, and each row would vanish when it was handed to that scope months later. Having the mover sign a list of void cells would have added a
column and a rule to the join. Instead each node discards the cells that it had before the row first entered their scope. That is not a join, but
if nodes differ, repair brings the cells back to all, and they were then written at about the time of the move.

### Can the thief's simulation fail?

`simulation/thief.rs` adds to the mixed runs a thief that knows every id and link, and at the end moves all rows into its scope. Rules were broken
one at a time, and seeds 0 to 47 run again:

| broken | seeds that fail |
| --- | --- |
| unproven fragments do not count | 48 |
| a row is not forwarded into a scope without proof | 48 |
| a child is dragged only from a scope where its parent has lived | 47 |
| signatures are checked | 31 |
| signers' rights are checked | 24 |
| a root and a chain must start in the scope of birth; the sieve ignores unproven cells | 0 each; the store's `moves.rs` has tests aimed at both |

The second and the fourth were at first caught by no seed, until the thief also pushed rows of its own and redirected honest links.
Seed 1342 found [a bug in strict mode](strict-mode.md#a-writer-that-has-given-the-scope-up) that has nothing to do with thieves.

## Forwarding that is lost with its depot

**Problem.** Forwarding was placed like a transaction in two scopes, each half needing the other. If a depot gave a tablet one half and was
then lost, that tablet was held back everywhere until `siding.release`, although no client had written across scopes. The fault run met this.

- *No needs at all* tears the transaction that a cell was copied from.
- **Needing only the places that were copied from** is enough, since any depot can forward the rest again. Each half of a drag has the signed
  link, so either can redo the other. Before moves were signed, a batch also had to wait for the links in the other half.

**What the simulation then found.** A copy of a copy needed the first copy's place, which was lost; it now needs the author's. And the copy of a
move needed only one of the two scopes where the move was written, so that a node with the other showed it without the rest of its transaction.

The old half of a client's move [can be redone too](bugs/sync-18-lost-old-half-of-a-move.md).

**Limits.** A head names at most about 64 places that were copied from; the merge after that is placed like a transaction, and starts the count again.
