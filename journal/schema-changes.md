# A schema that merges

**The problem.** Depots change the schema while apart, and tablets write for a week under an old one. Sync must never
stop for it, and no write may vanish unlisted. All options here were only reasoned about; the transcripts and the model
test in `crates/siding/tests/nodes` check the one that was built.

**Definitions, not statements.** Replaying DDL needs one order and can fail. So each object is a document, each property
a cell, and the catalog a total function of them that settles clashes by OID. OIDs are hashes of names, so the same
migration on two depots makes one table. Dropped objects keep their documents, to name what late writes were for.

**Changing a type.** Rewriting every row gives each cell a new time, which would beat a tablet's earlier update that has
yet to arrive, and lose it silently. So a cast rewrites nothing: cells say what they hold and are converted as they are
read. A value is written only where reading would give another than the statement did. After any other `USING`, nobody
knows what a late value means (pence or pounds?), so the column moves to a new cell and late writes are listed.

**Volatile defaults.** A late row needs a value that all nodes agree on. Deriving it from the row's id would do for
`gen_random_uuid()` but not for `nextval`. So depots fill it in, with the earliest possible time, so that any real write
wins. At first the background checker did that, and `siding.wait_for_sync` could return before it had. Now the merge that brings
such a row does it before it is acknowledged, and other merges pay one look at a shared time.

**Scope rules outlive their foreign key.** At first, dropping the key made the table unscoped. Migration tools drop keys
only to make them again, and new rows would have gone to every tablet from then on. Dropping the parent or its
unique index still did that. Refusing the drop would break `DROP TABLE parent CASCADE; DROP TABLE child`, so the child refuses new
rows instead, until its column has a foreign key again.

**Cost.** `ADD COLUMN` with a constant default took 2.5 ms on 2M rows. Each change rebuilds the catalog's maps of names,
though it shares the tables that it did not touch: with 1,000 tables, `CREATE TABLE` takes 41 ms. Updating those maps in
place would be faster, but would be a second way to resolve a catalog that must never differ from the first.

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
