# Runs against PostgreSQL and other projects' suites

These runs were made before 0.4.0 added collations and text search. The last scores were 1,519 of 1,519 for SQLAlchemy 2.0.43, 1,209 of 1,224 for seven modules of Django 5.2.7, 239 of 257 for asyncpg 0.30.0,
and 80.5% of 19,409 statements in 74 of PostgreSQL 15's regression files. [Testing](../docs/testing.md#comparisons-with-postgresql) has the commands.

## Other projects' suites

`scripts/suites` fetches them and runs them unchanged. A score is the share of the tests that PostgreSQL passes.

| suite | passed | target | what the failures need |
| --- | --- | --- | --- |
| SQLAlchemy 2.0.43, `test/dialect/test_suite.py`, with psycopg 2 | 1,519 of 1,519 (100%) | 95% | |
| Django 5.2.7: basic, queries, aggregation, expressions, transactions, introspection, schema | 1,209 of 1,224 (98.8%) | 95% | other collations (14, counted before Siding had [ICU's](../docs/text.md)), EXPLAIN in XML (1) |
| asyncpg 0.30.0 | 239 of 257 (93.0%) | 90% | `CREATE DATABASE` (7), `ALTER TYPE ... ATTRIBUTE` (5), missing types (4), privileges on tables (1), PostgreSQL's exact error fields (1) |

PostgreSQL passed 258 of asyncpg's tests in an earlier run, in which Siding also failed 18.
Many of them test the driver alone, and one (`test_executemany_server_failure_during_writes`) is a race that has failed on
a busy machine.

`scripts/suites sqlsmith` sent 64,000 random queries in ten minutes, to a debug build on a busy machine, and 24,370 were answered. The
node did not crash or panic, and no connection was lost. Another node took 100,000 connections, two at a time, and ended at 52 MB.

## Random statements

`siding-lab compare --seed 46`, a seed that had not been run before, ran 100,000 random queries and writes on a node at commit `f42c920` and
on PostgreSQL. 95,278 gave the same result, 54,734 of them with rows, and 4,294 the same error. 426 decided nothing: one side alone met
a data error, or PostgreSQL refused or took too long. One took the node too long. **One differed, and there PostgreSQL is wrong:** when a
query groups by two names for the same column, and a grouping set makes one of them NULL, a subquery is given the other's value for it.
Seeds 42 and 45 ran as many statements at earlier commits, with no difference.

Seed 41 gives two differences, and both are PostgreSQL's mistake too. It leaves out a key of `ORDER BY` that `WHERE` has fixed, although
`ROLLUP` has since made it NULL in some rows. With the same query inside a subquery, it agrees with Siding.

Seeds 4701 to 4703 ran 314,400 statements on a busy machine, 14,400 of them writes over joins. Two differed, both by that same mistake of PostgreSQL's.
Five took the node too long: seconds where PostgreSQL needs a tenth of one, as at `737ac3f`, and one of those runs out of memory. On `737ac3f`, seed 4701 finds
[SQL-1](bugs/sql-1-writes-and-locks-spoil-a-memo.md) within 5,000 statements.

Of 140,000 random regular expressions, with groups and back references, on five texts each, none gave another answer than in PostgreSQL.

## PostgreSQL's regression files

    scripts/regress

runs each statement of these files on a node and on PostgreSQL. It matches if it gives the same column names and rows, or the same
SQLSTATE; `EXPLAIN` is left out. The files are run whole, and nothing is repaired along the way. So where one uses partitions,
inheritance, rules or privileges on single objects, which Siding lacks, the statements that depend on those count as differing. So do
rows that tie under `ORDER BY` and come in another order. The script lists every difference in `target/regress/differences`.

| file | statements | match | refused as unsupported | differ |
| --- | --- | --- | --- | --- |
| aggregates | 394 | 82.7% | 30 | 38 |
| alter_table | 1730 | 63.8% | 296 | 330 |
| arrays | 441 | 96.1% | 2 | 15 |
| bit | 114 | 100.0% | 0 | 0 |
| boolean | 92 | 97.8% | 2 | 0 |
| case | 61 | 90.2% | 2 | 4 |
| char | 29 | 100.0% | 0 | 0 |
| comments | 8 | 100.0% | 0 | 0 |
| constraints | 316 | 65.5% | 29 | 80 |
| copy2 | 197 | 84.8% | 8 | 22 |
| copyselect | 36 | 97.2% | 0 | 1 |
| create_view | 315 | 60.0% | 12 | 114 |
| date | 264 | 99.6% | 0 | 1 |
| delete | 10 | 100.0% | 0 | 0 |
| domain | 416 | 91.6% | 19 | 16 |
| enum | 166 | 100.0% | 0 | 0 |
| errors | 87 | 81.6% | 9 | 7 |
| expressions | 71 | 59.2% | 2 | 27 |
| float4 | 96 | 88.5% | 6 | 5 |
| float8 | 163 | 93.3% | 6 | 5 |
| foreign_key | 1217 | 52.6% | 188 | 389 |
| generated | 367 | 76.0% | 41 | 47 |
| groupingsets | 141 | 95.7% | 1 | 5 |
| horology | 315 | 96.2% | 0 | 12 |
| identity | 194 | 92.8% | 5 | 9 |
| inet | 99 | 96.0% | 1 | 3 |
| insert_conflict | 238 | 64.7% | 18 | 66 |
| int2 | 43 | 100.0% | 0 | 0 |
| int4 | 71 | 94.4% | 0 | 4 |
| int8 | 137 | 100.0% | 0 | 0 |
| interval | 337 | 96.1% | 1 | 12 |
| join | 487 | 95.9% | 7 | 13 |
| json | 455 | 90.8% | 37 | 5 |
| jsonb | 1037 | 96.0% | 36 | 5 |
| jsonb_jsonpath | 440 | 81.8% | 80 | 0 |
| jsonpath | 177 | 96.6% | 2 | 4 |
| limit | 73 | 100.0% | 0 | 0 |
| merge | 504 | 33.7% | 29 | 305 |
| name | 40 | 100.0% | 0 | 0 |
| numeric | 973 | 98.7% | 1 | 12 |
| numerology | 34 | 100.0% | 0 | 0 |
| oid | 27 | 100.0% | 0 | 0 |
| plpgsql | 927 | 94.6% | 25 | 25 |
| portals | 344 | 85.8% | 5 | 44 |
| prepare | 32 | 75.0% | 2 | 6 |
| rangetypes | 386 | 66.8% | 54 | 74 |
| regex | 96 | 99.0% | 0 | 1 |
| returning | 77 | 50.6% | 7 | 31 |
| rowtypes | 275 | 70.9% | 41 | 39 |
| select | 76 | 93.4% | 2 | 3 |
| select_distinct | 54 | 98.1% | 0 | 1 |
| select_distinct_on | 4 | 100.0% | 0 | 0 |
| select_having | 23 | 100.0% | 0 | 0 |
| select_implicit | 44 | 100.0% | 0 | 0 |
| select_into | 57 | 82.5% | 5 | 5 |
| sequence | 260 | 78.5% | 1 | 55 |
| strings | 462 | 96.3% | 6 | 11 |
| subselect | 197 | 89.8% | 7 | 13 |
| temp | 162 | 64.2% | 5 | 53 |
| text | 74 | 100.0% | 0 | 0 |
| time | 39 | 100.0% | 0 | 0 |
| timestamp | 149 | 98.7% | 0 | 2 |
| timestamptz | 339 | 98.2% | 0 | 6 |
| timetz | 52 | 94.2% | 0 | 3 |
| transactions | 414 | 99.3% | 3 | 0 |
| triggers | 1099 | 58.1% | 142 | 318 |
| truncate | 193 | 65.8% | 20 | 46 |
| tsrf | 67 | 86.6% | 3 | 6 |
| union | 147 | 91.8% | 7 | 5 |
| update | 283 | 42.8% | 47 | 115 |
| uuid | 36 | 100.0% | 0 | 0 |
| varchar | 19 | 100.0% | 0 | 0 |
| window | 321 | 85.4% | 7 | 40 |
| with | 289 | 76.8% | 16 | 51 |
| **all** | 19409 | 80.5% | 1275 | 2509 |

That run had the files and a server of 15.20. On the same machine, commit `737ac3f` matched 80.4%, with 2,525 that differed. No statement that it matched differs now,
except a few in `copy2`, which vary from run to run for both.

The statements that differ were sorted by kind in an earlier run, with the files of 15.20 and a server of 15.18. That server crashes on one
statement of `aggregates` and near the ends of `foreign_key` and `rowtypes`, so those parts were left out. Of 19,337 statements 2,535 differed. The
count varies by about ten, since the driver can lose its connection to either server after a `COPY` has failed.

| kind | statements | |
| --- | --- | --- |
| An object is missing, or the transaction has failed | 1,754 | Nearly all follow a statement that was refused. |
| Other rows | 370 | The text of `pg_get_viewdef`; rows that tie, or have no order; catalogs of PostgreSQL's storage; tables that a refused rule, privilege or inheritance has left different; bugs that PostgreSQL has since fixed; and the differences listed in [the manual](../docs/compatibility.md). |
| An error where PostgreSQL answers | 247 | Mostly a role that may only read, since a `GRANT` on a table was refused. Also dates and intervals at the ends of their range, and escapes in JSON paths. |
| An answer where PostgreSQL gives an error | 105 | Checks of features that Siding lacks, such as `plpgsql.extra_errors`, and PostgreSQL's own planner errors. |
| Another SQLSTATE | 59 | |
