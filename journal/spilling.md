# Statements that outgrow memory

**Problem.** With `--cache-mb 256` a session has 512 MB. On a table of 4M rows, the size of a tablet's data, each of eight ordinary queries failed with
`53200`, and an UPDATE of every row took 2.2 GB. Whatever goes to disk, nodes with more or less memory must return the same rows in the same order.

## Queries

| option | verdict |
| --- | --- |
| Plan a sort where a hash table may not fit | The plan, and so the order, would depend on the node. Only reasoned about. |
| Partition both sides by hash, as PostgreSQL does | It reads only sequentially and has no limit. But rows leave by partition, so each operator needs a second sort to restore their order, and a join would stop streaming. Only reasoned about. |
| Keep the hash table, and put the rows that it points to in a file | Built. One type serves joins, DISTINCT, set operations, IN, windows, WITH and RETURNING, and none of them does anything in another order. |

The price is a random read for each match, which relies on the system's cache, and about 35 bytes of budget for each row. So by arithmetic a tablet's join stops at about 10M
rows on its hashed side. It was not timed with a cold cache.

An aggregate's state cannot be written out. So groups that come once memory is short get none, and their inputs are sorted by group. The same sort takes the
inputs of `DISTINCT` and `ORDER BY` in an aggregate.

One run each, on three cores of a busy machine, with the database in memory. Before, all failed at a peak of 615 to 800 MB. A row has an integer key, an MD5 in hex, an integer and a note of 45 bytes.

| | seconds | node's peak, MB |
| --- | --- | --- |
| GROUP BY a unique text, with a sum and a maximum | 6.3 | 421 |
| Two `count(DISTINCT)` | 20.4 | 340 |
| A hash join of the table to itself | 10.4 | 450 |
| `rank` and a running sum over one partition | 21.5 | 386 |
| DISTINCT | 5.0 | 422 |
| EXCEPT | 11.6 | 566 |
| NOT IN | 9.3 | 507 |
| WITH ... MATERIALIZED | 5.7 | 471 |

**What went wrong.** The aggregates' sorts at first had only a sort's limit of 16 GB, so an endless `count(DISTINCT)` on a tiny node wrote all of that before it failed.
The test of runaways caught it. Counting an eighth of their files against the session, as for the other operators, then failed an honest query with grouping sets, which writes each row
once for each set and aggregate. Each may now take eight times the session's limit.

## Updates

By the sizes of its types, an updated row took about 400 bytes: a copy of its document, its changes, 80 in the log, 38 in a tree and 100 for its lock.

- Locking the whole table instead would block writers of rows that the statement does not touch. Not built.
- Reading the document again at the commit would not give the version that the statement saw, if a merge has come between. Not built.
- Built: the documents and changes go to a file, the log's entry has 40 bytes, and a lock that nobody else has asked for has 17 in the table and 9 in its transaction.

The node's peak fell from 2,224 MB to 979 MB, in runs of 51 and 46 s. With 7 more bytes taken off a lock, a later run of 57 s peaked at 915 MB. The other parts were not measured one by one.
Memory still grows with the rows, and inserts stay in memory.
