# Moving in, watching and backing up

Options here were reasoned about and not built, unless a figure is given.

## Import: rehearse, rather than keep a list

The import must say first what it cannot take. A list of unsupported features, checked against PostgreSQL's catalogs, would be a second
description of Siding, and wrong after the next change. DDL is transactional here, so the import runs the whole schema on the node with a
savepoint for each statement, and rolls it back. What fails is the list, in the node's own words, dependants included.

The schema comes from `pg_dump`, since reading the catalogs ourselves would be rewriting it. That makes PostgreSQL's client programs a
requirement, so the rows come from `psql` too, and every way of connecting that libpq knows works without any code of ours. The dump is not
fed to `psql`, though: a hostile server can put backslash commands in one.

The first trial on Harrowgate's schema showed that naming the scope column is not enough: some 30 child tables would have gone to every tablet,
without a word. So the import names such tables, and `--scope-children` finds their parents. The first trial with partitioned tables left the
application without the table that it queries, so those become plain tables.

Scopes are set before the rows are copied. Setting them afterwards would write every row twice, and leave its old values in the scope that
every tablet holds.

## Backup: documents, not files

| option | for | against |
| --- | --- | --- |
| A RocksDB checkpoint, in a tar file | Quickest both ways | Carries indexes, items and summaries. Cannot be cut down to a tablet's scopes, so seeds would need a second format. |
| Every key of a snapshot | Simple | The same. |
| A snapshot's documents and heads | One format for backups and seeds. Small. A restore derives the indexes anew, so it does not inherit damage in them. | A restore costs as much as a first sync. |

The last was chosen. A depot is rarely restored, and then has peers, while tablets are seeded by the hundred.

One run each, with Harrowgate's 60 tables and 1,990,798 rows, on a shared 32-core machine that was overloaded, so take the times as rough:

| | time | size |
| --- | --- | --- |
| import | 48 s, half of it for indexes and constraints | a folder of 331 MB |
| backup | 3.9 s | 80 MB |
| restore | 13.6 s | a folder of 283 MB |
| a seed of one region in ten | 2.3 s | 8.7 MB |

A seed reads all of the depot's rows, whatever its scopes. That is one code path and a sequential scan, and a seed serves a whole region.

A copy of a stopped folder ends a run, and a backup is taken in the middle of one. Two things had relied on the former, and were found by
reading the code before the tests were written:

- Peers know a folder is old when it shows a count of starts that they have seen. A restored backup would have shown the next one. So a
  restore takes one off.
- A sequence ignored the marks of the run that saved it, as being merely ahead. After a restore they are a lost future, and 32-bit keys would
  have come twice. So a restore records which run each counter is from.

The first restores wrote the key file and then opened the store, which takes a key without a database for damage. The tests with peers
passed all the same, because the node mended itself by fetching everything. Those that start a restored node with no peer found it.

## Reaching a running node

`siding status` is most wanted when a node refuses logins, and a nightly backup should need no password. So these do not use SQL, but a Unix
socket that checks the caller's user. Its name is abstract: a socket file would be left by a crash, and some programs that copy folders fail on
one. The price is that the command must run in the node's network namespace.

## Counting commits that no peer has

Heads count rows and not commits, and a peer confirms whole snapshots in its own scopes. One counter, cleared by any peer with all of the
node's scopes, would have been wrong on the commonest first fleet: a depot whose only peers are tablets would count every commit for ever.
A record of each commit would grow for ever on a lone node. So commits are counted for each set of scopes, in at most 256 stretches each, at the
cost of one small key in each commit's write.

## The page

It is rendered on the node, one page of nodes at a time, and a short script swaps the parts that change. Sending all 3,000 tablets as JSON
every two seconds would have been simpler, and useless over a poor link. Counting conflicts can take seconds after a large merge and anybody may
ask, so it runs at most a tenth of the time and a report makes do with the last count.

A sender first showed its own count of what it had queued. On a 1 Mbit/s link it showed no transfer at all while the receiver was at 43%,
which no test had noticed and the first look at the page did. So the receiver now tells it, once a second.

"Last seen" was at first each depot's own, which left 2,925 of 3,000 tablets "not seen" on any one page. As replicated rows, 3,000 tablets'
comings and goings would go to 3,000 tablets. So depots pass the times on among themselves, outside sync, over the links that do not rest.

## Saying that all is well

A review found several ways in which an operator's slip went unreported. Each was reproduced first, in `siding/tests/nodes/operating.rs`. The options
that were set aside below were only reasoned about.

**NULL as a default.** `scopes` defaulted to NULL, so a subquery that found nothing made a depot. A second function without `scopes` would have
been plainer, but then `create_invite($1)` with an untyped parameter, which some drivers send, is ambiguous between the array and the interval. So the default is
an array that no query builds by accident. Strict functions had the opposite fault: `revoke(NULL)` did nothing and said nothing.

**Revocation.** The status page already warned when the roster said that this node was revoked. But a node's peers hang up before they would send it that, so
the warning did not come. The node now keeps the refusal itself. It believes only a peer that may revoke, or a stolen tablet could take a depot out of its
load balancer. A refusal for being of another fleet ends only a founder that is alone: if members exited too, one depot started on an empty disk would stop
all of its tablets.

**One name.** An emptied node and a second device look the same at the moment when they join. Always refusing a name with two keys would break
`revoke('tablet-17')` for every tablet that was ever emptied. Taking the newest key would spare a stolen tablet once it had been replaced. Comparing when the earlier one was
last seen with when the later one joined rests on two depots' clocks, and on news that can be five minutes old. So the nodes themselves state what they have heard,
which an emptied node never can. At first only the earlier of two stated it, going by the times of their enrolments. A new check in the fault run then found a name marked as shared
in one run of six, and we blamed the stepped clocks. That guess was wrong: the mark was right, since the run had cloned that tablet before emptying it, and the clone was running
under the old key. But a clock that is set back could have reversed that order, so the change stayed: both must have heard of each other, which needs no clock. One pair marks
the name, or 3,000 tablets from one image would write millions of cells.
Collection had made the same guess from names, and now waits for both.
