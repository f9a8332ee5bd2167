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
