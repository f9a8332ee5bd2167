# Exclusion constraints, partitions and real schemas

## What real schemas asked for

Each was loaded into PostgreSQL 15 and given to `siding import --dry-run`, after collations and text search had been built.

| schema | what stopped it |
| --- | --- |
| NetBox 4.5's demo | `macaddr8` |
| NetBox 4.7's demo | the same, and `ltree` in 11 tables, which is still missing |
| pagila at e0e35a6 (its head is for PostgreSQL 18 with pgvector) | an aggregate, and three views of it; partitions |
| AdventureWorks | `xml` in five tables, and `crosstab`. Behind `xml` were `xpath` and `money`, which no list had foreseen. |

That last surprise is why the import now tries each type of a table that it leaves out.

## Exclusion constraints

A merge cannot refuse, so overlapping rows must be found afterwards and listed.

| option | |
| --- | --- |
| An interval index, with notes and locks of its own | A write costs a logarithm. But claims, deferral, `ON CONFLICT`, the race with a merge and the listing would all exist twice. Not built. |
| An ordered index, and a look at the two neighbours | Right only while no rows overlap, which a merge does not keep. |
| **Entries of the `=` keys alone** | All that serves a unique index works, with one more test of a candidate. A write reads its whole group, and writers of one group queue. |

The third was chosen, and has not been timed. One thing did not come free: a merge that changes only a range changes no entry, so it must leave a note anyway.

Hiding such an index from scans showed an older fault. A foreign key looked for children in any index that began with its column, an inverted one included.

## Partitions

| option | under offline merges |
| --- | --- |
| A table for each partition, as in PostgreSQL | A change of key is a delete and an insert. Two nodes that move one row make two, and an edit made meanwhile is on the deleted one. Scope rules would have to agree across all the tables. |
| **One table, and a view for each partition** | The key is a cell like any other. A late row for a range that was dropped is still in the table. |

The import does the second. `PARTITION BY` itself still fails with `0A000`. On this design it needs `ATTACH` and `DETACH` as recorded copies,
foreign keys and triggers with a condition (pagila has keys on single partitions), and catalogs that show the views as tables for `pg_dump`.

## Aggregates

An aggregate is a function's document with one more cell, which holds its calls already bound, so renaming a step function does not break it.
The planner knew `min`, `max` and `count` by name alone, which would have given wrong answers for a user's `max(uuid)`. It now asks for the schema too.

`crosstab` runs SQL from a string, past the tracing that keeps a scope's values from being copied to every tablet. It is refused once a table has a scope.

## Tools

Sequelize lacked only `pg_statio_all_tables`. Tryton looks in `pg_proc` for `unaccent`, which listed it before its extension was created.
PostGraphile 4 needed `pg_relation_is_updatable` and `aclexplode`, and still fails because the catalogs have no row types.

The XML library cannot parse `(path)[1]/rest`, which AdventureWorks uses, so that form is evaluated in two steps.
