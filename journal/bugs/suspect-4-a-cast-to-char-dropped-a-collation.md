# SUSPECT-4: a cast to `char(n)` dropped a collation

**Found by** an independent model-run test of suspected bugs.

**How it showed.** `name::char(3) = 'ann'` missed 'Ann' in a caseless column.

**Cause.** Only `text` and `varchar` could carry a collation.

**Fix.** A collated text records whether its trailing blanks count, so `char(n)` carries one too. `CREATE TABLE AS` can then make such a column, so it must be allowed in `CREATE TABLE` as well, or its dump would not restore.
Refusing the cast would have broken queries that only pad a name for output.

**Tests.** `--case SUSPECT-4`, which compares about 35 statements with PostgreSQL.

**Cost.** Not measured. Checks and indexes that were made earlier keep the order of bytes.

**Second fix.** `citext` and `name` carry one in the same way. A `citext` is ordered by the collation of its lower case, and its equality heeds none, as in PostgreSQL.
An earlier attempt for `name` was undone, since its own collation is `C` in PostgreSQL. But that only makes PostgreSQL refuse to compare a plain `name` with collated text, which Siding already did under the text's collation.
