# SUSPECT-4: a cast to `char(n)` dropped a collation

**Found by** an independent model-run test of suspected bugs.

**How it showed.** `name::char(3) = 'ann'` missed 'Ann' in a caseless column.

**Cause.** Only `text` and `varchar` could carry a collation.

**Fix.** A collated text records whether its trailing blanks count, so `char(n)` carries one too. `CREATE TABLE AS` can then make such a column, so it must be allowed in `CREATE TABLE` as well, or its dump would not restore.
Refusing the cast would have broken queries that only pad a name for output.

**Tests.** `--case SUSPECT-4`, which compares about 35 statements with PostgreSQL.

**Cost.** Not measured. Checks and indexes that were made earlier keep the order of bytes.

**What is left.** A cast to `citext` or `name` still sorts by bytes. Letting `name` carry a collation was tried and undone: its own is `C` in PostgreSQL, so a join then found rows that PostgreSQL does not. One case is expected to fail.
