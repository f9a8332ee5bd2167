# A schema that merges

**The problem.** Depots change the schema while apart, and tablets write for a week under an old one. Sync must never
stop for it, and no write may vanish unlisted. Options without figures were only reasoned about. The transcripts and the model
test in `crates/siding/tests/nodes`, and `siding-lab migrations`, check the ones that were built.

**Definitions, not statements.** Replaying DDL needs one order and can fail. So each object is a document, each property
a cell, and the catalog a total function of them that settles clashes by OID. OIDs are hashes of names, so the same
migration on two depots makes one table. Dropped objects keep their documents, to name what late writes were for.

**Changing a type.** Rewriting every row gives each cell a new time, which would beat a tablet's earlier update that has
yet to arrive, and lose it silently. So a change of type rewrites nothing, and cells are converted as they are read.
[Below](#conversions-are-stored-and-replayed) is how, and how the first design went wrong.

**Volatile defaults.** A late row needs a value that all nodes agree on. Deriving it from the row's id would do for
`gen_random_uuid()` but not for `nextval`. So depots fill it in, with the earliest possible time, so that any real write
wins. At first the background checker did that, and `siding.wait_for_sync` could return before it had. Now the merge that brings
such a row does it before it is acknowledged, and other merges pay one look at a shared time.
It used to run the column's present default, so `ADD COLUMN ... DEFAULT f(); ALTER ... DROP DEFAULT` left late rows NULL. The column now
keeps the bound expression that it was added with, and a digest of the functions that it may call.

**Scope rules outlive their foreign key.** At first, dropping the key made the table unscoped. Migration tools drop keys
only to make them again, and new rows would have gone to every tablet from then on. Dropping the parent or its
unique index still did that. Refusing the drop would break `DROP TABLE parent CASCADE; DROP TABLE child`, so the child refuses new
rows instead, until its column has a foreign key again.

**Cost.** `ADD COLUMN` with a constant default took 2.5 ms on 2M rows. Each change rebuilds the catalog's maps of names,
though it shares the tables that it did not touch: with 1,000 tables, `CREATE TABLE` takes 41 ms. Updating those maps in
place would be faster, but would be a second way to resolve a catalog that must never differ from the first.

## Conversions are stored and replayed

At first a read cast whatever a cell's bytes looked like to the column's present type, in UTC. That made a committed value depend on what
came later. Text that was converted to an enum read NULL once its label was renamed. `01/02/2027` was February in the rows that a
British session had converted, and January in late ones. A chain of two casts was one cast. After any other `USING`, late writes were listed,
except a NULL, which vanished.

| design | |
| --- | --- |
| Convert once: the migration writes every row, and a depot converts each late write | Every row crosses every poor link again. A node with some scopes cannot do it. Of two depots that convert differently, the loser has destroyed the values that the winner needs. |
| A new cell for each change of type, where the newest cell that a row has wins | It gives "as if written before the migration" exactly, even for a `USING` of several columns. But a write from Monday would beat one from Friday, against the merge rule, and scans do not have versions at hand to mend that. |
| **The change is stored, a cell names the last change that its writer knew, and reads replay the rest** | Built: `tables/src/schema/type_history.rs`. One cell for each column, so the latest write wins as ever. |

What is stored is the bound expression with the types, labels and inlined SQL functions of its day, the session's settings and its `now()`. So
reading is still a function of the documents alone. It does rest on the built-in functions and the time zone rules of the release, as generated
columns and expression indexes do.

One depot and one peer, 500,000 rows, `ALTER price TYPE numeric(8, 2) USING price / 100.0`. The machine was busy with other work, so the
times are rough, and each is of one run:

| | before | now |
| --- | --- | --- |
| Bytes that the change sends to a peer | 652,657 | 687 |
| Its CPU time | 5.6 s | 1.9 s |
| CPU time of ten `sum(price)` over the old rows | 0.8 s | 1.7 s |
| The same over rows written afterwards | 0.7 s | 0.8 s |
| Bytes to send 500,000 rows written afterwards | 648,104 | 644,030 |

So an old value pays for its `USING` at each read until it is overwritten. A new one has five more bytes on disk, and none on the link, where
the conversion's id is part of the cell's form. Widening an integer or a string changes no value, and costs neither.

A `USING` that is volatile, calls PL/pgSQL or reads other columns cannot be replayed. It writes each row's value to a new cell, and late
writes to the old one are listed. The columns that it read get a *fence*, a conversion that changes nothing, so that a late write of one of
those shows too. A node that lacks some scopes is refused such a change, since the rows that it cannot see would all be listed.

PostgreSQL casts the stored values of a generated column whose type changes, and computes only later rows anew. We store none, so a change
that would alter a row's value is refused.

## Renumbered keys

A child that is written offline names its parent by a key, and the key may be another row's by the time that it arrives. Storing the parent's row
id in each child would show that, at a cost to every row of the main job. Comparing times does not work, since a tablet goes on writing after the
renumbering without knowing of it. So only a parent whose key has changed is marked, and only its children name it (`tables/src/schema/renumbering.rs`).
Repointing the child would be right under `ON UPDATE CASCADE` alone, and needs a node that holds both parents, so it is listed instead.

The first version gave each former key a cell of its own. A chunk has a column for each cell id, so that would have made a column for each row.
The second named the parent by its row id, which a commit may still change.

With 5,000 parents and 300,000 children, renumbering all parents by a cascade took 20 s of CPU time, against 5.9 s before. Each child of a
renumbered parent cost 3.2 more bytes on the link. Children of other parents cost the same bytes as before.

## What random migrations found

`siding-lab migrations` makes the same writes on a fleet and on PostgreSQL, which makes them before each migration. Listing is accepted only
for a reason that the run has recorded. Once the hand-written transcripts passed, 34 of 400 seeds still failed:

- A listed child was accepted silently by the next migration: by dropping and adding its foreign key, by a cascade that rewrote its key, or
  because its wrong parent came back to its first key. One conversion of a foreign key also lifted two fences.
- Two depots rewrote a column, and one had a late NULL. It wrote no cell for that, so the other's conversion of the older value won.
- Two depots rewrote a column from another, and one had a late write of that other. Either result could win. Giving the result the version
  of its newest input would have let a conversion beat a real write, so the two now leave a pair of cells that disagree (`witness.rs`).
- Dropping a column that was listed behind a fence took the entry with it, while the column computed from it stayed wrong.
- A tablet that updated a row and then deleted it was listed as `update_delete`, against a depot's conversion of the older value.
- Two depots each gave a late row its volatile default, and the second could replace a value that the first had already converted a column by.
  The earlier one now wins.

Later seeds found that a second migration by `USING` and `UPDATE` took a child off the list that the first had put there (2019 and 2267).
Three others were the check's own fault: it expected a listed value as the tablet wrote it, although an earlier step had seen and converted it.
With all of that mended, seeds 2000 to 2799 pass: 11,959 steps, 48,005 tablets' writes that ended as in PostgreSQL, and 11,389 values that were
listed for a recorded reason. The node from before this design failed each of seeds 1 to 24.

Seeds 50000 to 50399 then failed four times. Our first guess, when seed 12 failed once in CI as well, was timing. But each fails every time
with the code of its day:

- 50263 was the second migration by `USING` and `UPDATE` again.
- In 50170 a parent had its first key back, and a `USING` then changed that key's hash, so its rightful late children were listed. A change
  of type now carries the first key along.
- 12, 50148 and 50397 were the check's fault. It took a NULL in an inserted row for a value that a listing must show. That has no cell, so a
  migration converts it like any default, and dropping the result loses nothing that a client wrote.

Two silent cases were found by reasoning. The random runs make neither, so only transcripts check them:

- A fence was lost if another depot changed the same column's type at the same time, since its branch was abandoned. Letting the fence's
  branch win would undo the other's change. Appending the fence to the winner anew would make a conversion that a third node may never derive, and cells
  that it could not read. So the fence stands beside the history, and new cells name a mix of its id and the last step's, which any node can take apart.
- Children that arrived between a committed `DROP CONSTRAINT` and the next `ADD FOREIGN KEY` were taken as they were. Acknowledging parents
  without a foreign key would need its index. So adding the key again accepts only the children whose key was written by the node that
  renumbered their parent, and lists the others.

## Two migrations that use one column

Two silent cases were left after that. Each was reproduced by a transcript first.

One depot converts `amount` by `factor`. The other has seen a later write of `factor`, and rewrites that column, or converts `weight` by it.
Both fences had one id, or the rewrite replaced the fence, so the write looked as if the first depot had seen it.

| design | |
| --- | --- |
| Give each fence its own id, and let it stand beside any branch | Needed, but alone it lists every row: the cell that wins names only one of the two fences. |
| A pair of witness cells for each column that is read or rewritten | It misses what the second depot writes after its own migration. Only reasoned about. |
| **That id, and a mark in each row with the write that the fence read** | Built: `tables/src/schema/read_marks.rs`. It costs a cell of 16 bytes for each row and each other column that a `USING` reads, in a migration that rewrites every row anyway. |

A drop erases the marks that it knows of, so a mark that is left also shows a `USING` that raced with the drop of its input.

The other case was a late child whose foreign key was dropped across two renumberings. The second updated its key along with all the others, so it
looked like the renumbering node's own write. Such an update now carries on the name of the parent that the child meant, and an insert
acknowledges its parent as if the key were still there. Our first version accepted a child whose carried name matched. That was wrong: a tablet that gives a child
another parent carries the old one's name too, and a renumbering can put it back there. So a carried name only speaks against a child.

## A drop needs every row

A drop erases the cells that it saw, and any other cell is listed. On a node with some scopes that listed all the rest. Seed 80378 was this: it
listed a value that a depot had computed and no client had written. The check was right.

| design | |
| --- | --- |
| In the other scopes, list only writes that are later by the clock | An offline write from before the drop would vanish unlisted. Only reasoned about. |
| A depot erases the other scopes' cells when it hears of the drop | It would have to tell what it had before from what came in the same merge, and all nodes would list those rows until it had. Only reasoned about. |
| **Refuse it, as a `USING` that rewrites is refused** | Built, for `DROP TABLE` too. |

The random runs no longer excuse the other scopes' rows. With that and the section above, seeds 90000 to 90499 pass: 7,515 steps, 29,854 writes kept
and 7,042 values listed. They never have two depots run different steps at once, or drop a foreign key across commits, so only transcripts check those.

## Row types

A column of a table's row type stores that type with the names of its day. The catalog now gives it the present names, by position, since the table
cannot change its shape while the column exists. Stored SQL that selects a field is respelt like any other. The text shows a field's type only by the name of the column
that holds it. If that could be of two types that have the field, the text is left alone. A rename that would break a view in that way is refused.

What is still open is in [the README](../README.md#known-issues).

## A conversion is not a write

A review found that `ALTER TYPE` wrote the values that reading cannot cast (`int` to `bool`, say) with the migration's own version.
They silently beat a tablet's week-old updates, and on a second depot they beat the first one's updates from after its migration.
Listing every late write whenever some row needs converting was the other idea, but two depots with different rows would then
choose differently. A converted value now takes the version just after its source's (`conversions.rs`).

A delete that raced with a conversion was then listed as `update_delete`, since the converted cell beat the erased one and so destroyed
the evidence that the deleter had seen its source. Ignoring all conversions would have hidden the real updates among them. So a delete
now records four bytes for each write that it saw, and a conversion's version names its source: the same time, and the next author.

## Stored SQL and other nodes' renames

A rename used to rewrite the views and conditions that mention the object. That missed those which another node made meanwhile, and
worse, the rewritten text overwrote another node's `CREATE OR REPLACE VIEW`. Binding a view against its old names would have mended
queries but not `pg_dump`. So each text is stored with the names of its day, nothing is rewritten on disk, and the catalog shows it
respelt (`catalog/spelling.rs`). The price is that `tables` depends on the parser.
