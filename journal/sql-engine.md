# The SQL engine

**Problem.** An existing PostgreSQL application must run unchanged, over our storage, and no slower.

**Options**, each tried before Siding existed on a point query and on 45 ordinary statements:

| | point query, simple / prepared | right |
| --- | --- | --- |
| PostgreSQL 15 | 25 / 16 µs | 45 |
| DataFusion 55 with datafusion-postgres | 389 / 234 µs | 14; some were silently wrong |
| UQA 0.6, with pluggable storage | 360 / 588 µs; a one-row join 60 ms | 45, comparing values only |
| The floor: pgwire's codecs, our own loop, a parse and a map look-up | 11 / 9 µs | |

**Choice.** No library gives PostgreSQL's semantics at its speed over somebody else's storage, so the binder, planner and executor
are ours. Two things rule out a general engine in any case: its planner concludes things from unique keys, which a merge can break,
and its row order depends on hash seeds and estimates, whereas our nodes must agree on it.

**The parser is PostgreSQL's own**, through `pg_raw_parse`: 1.7 µs for a point query, and it survives deep input. `pg_query` took
12 µs and refused 50 joins. `sqlparser` missed 7% of PostgreSQL's regression statements. `pg_raw_parse` is young, so it is pinned
and only the `syntax` crate knows it.

**Numerics are ours too.** On 10,000 divisions, `bigdecimal` agreed with PostgreSQL in 29 and `rust_decimal` in 340.

**A thread for each connection.** Statements wait for row locks and fsyncs in the middle of a deep call stack. pgwire's own
asynchronous loop took 27 µs for a prepared query against 9 µs for a blocking one, and cannot push a NOTIFY to an idle client.
