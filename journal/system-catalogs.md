# The system catalogs

**Problem.** Drivers, ORMs and `pg_dump` learn about a database by querying `pg_catalog`, each with its own SQL, which
changes between their versions. Recognising known queries would break with the next release of any of them.

**Options.** Only the last was built; the others were reasoned about.

- Store the catalogs as tables. They would be a second copy of the schema, to be kept in step with merges of concurrent
  DDL.
- Derive the base catalogs, and write `information_schema` as SQL views over them, as PostgreSQL does. That is less Rust,
  but each look at `information_schema.columns` becomes a join of eight relations that have no indexes.
- Derive all of them from the `Catalog` by plain functions. They are then transactional and the same on every node for
  free. Base catalogs are cached for each version of the catalog.

**Expressions.** PostgreSQL prints a stored expression from its bound form, so `price > 0` comes back as
`(price > (0)::numeric)`, and tools compare such text. We do the same: bound expression to syntax tree to text. The text
depends on the reader's search path (`pg_dump` empties it to get qualified names), so it cannot be in a cached row. A
`pg_node_tree` therefore holds only a reference, such as `{DEFAULT 16400}`, which `pg_get_expr` follows.

Views are the exception: they are stored as text, so `pg_get_viewdef` qualifies names and expands stars on the syntax
tree, and shows no implicit casts. It means the same as PostgreSQL's text, but is not always equal to it.

**What `pg_dump` and `psql` assume.**

- `attnum` has no gaps, so dropped columns need rows.
- A table has foreign keys only if `relhastriggers` is true.
- Any schema but `pg_*` and `information_schema` is dumped, unless its objects belong to an extension with a built-in OID.
  So `siding` is shown as one.

**Testing.** No expected output is written by hand. Each client runs one program against PostgreSQL and against a node,
and the two transcripts must be equal.

**What the comparisons found.** The first run of the clients differed from PostgreSQL in a dozen lines, and two of those mattered:
asyncpg prepares a stale statement again only if the error names the routine `RevalidateCachedQuery`, and JDBC passes a `void`
parameter for each output of a function. A schema written to be awkward, dumped and restored both ways, then showed that a
`regclass` constant in a view was dumped as this database's OID. Writing it also showed two faults before they ran: a star over a
join would have picked up columns added later, and the cast in `n::bigint * 2` was dropped as if it were implicit.

**What SQLAlchemy's suite needed.** We had guessed that materialized views and extensions could wait. The suite does not start
unless `CREATE EXTENSION citext` and `hstore` succeed, and its largest class creates a materialized view in its set-up. Accepting
the two extensions with a warning would have been a clause ignored, so both types were built.

**Size.** With 500 tables of 18 columns, in a debug build on a busy machine, `\d+` of one table took 0.12 s and `pg_dump -s` 13 s.
Creating them took 90 s. That was not profiled; the catalog does resolve all relation names anew for each definition that it stores.
