# SQL-172: a join's alias hid a primary key from GROUP BY

**How it showed.** `SELECT title FROM (jobs JOIN visits USING (id)) j GROUP BY id` failed with 42803, although `id` is the primary key of `jobs`.

**Cause.** The table was looked for among the items of FROM that can be named.

**Fix.** A query also remembers the tables that an alias has hidden.

**Test.** The script `queries/grouping_by_a_key_in_an_aliased_join`. It cost nothing.
