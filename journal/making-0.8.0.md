# Putting 0.8.0 together

Independent tests of 0.7.0 had found about 140 bugs. This stretch took the losses, the false answers of "safe", the holes and the wrong answers first, in families, with one model for each family.
No speed work was done, and next to nothing was timed. All verdicts are model-labelled.

| Family | Its rule |
| --- | --- |
| Salvage and collection | [Absence may hide, and only a witness may erase](witnesses.md) |
| Safe, delivered and stored | [A head is no proof of rows](holes-and-vouchers.md), and [only the author knows what it owes](the-authors-word.md) |
| Ageing | [A row is judged by its own values](judging-rows.md) |
| Offline work and migrations | [A value needs no cell](values-without-cells.md), and [an expression means what its author meant](authors-of-expressions.md) |
| Stored SQL and dumps | [A text binds to the same tree, or the DDL is refused](stored-meanings.md) |
| Rights | [A revocation is recorded as it was stated](revocations.md) |

## What the testers found

Three models tested 0.7.0 anew, for 40 to 50 minutes each. Others were each given one group of fixes to break. Most of those ended before their 30 minutes, on a machine that was overloaded.

| Tested | Bugs | Found | Caused by the fixes |
| --- | --- | --- | --- |
| The core, with a record of clients under faults | TALLY | 7 | |
| Clients and connectors | PLUG | 9 | |
| The operator's tools | YARD | 12 | |
| Disks, salvage and revocation | SHUNT-11 to 18 | 8 | 4 |
| Stored SQL, cursors and the feed | QUILL | 8 | 4 |
| What counts as safe | PAWL | 9 | 4 |
| Ageing | TITHE | 5 | 4 |
| Late values and plans | LEDGE | 10 | 8 |
| Rights | USHER | 9 | 6 |
| The fixes of those finds | SPUR | 5 | 1 |

So a rule for a family did not keep fixes from causing bugs: over half of what those testers found was new. Most of that was a needless refusal, wait or entry, where a rule had erred on the safe side.
TITHE-1, LEDGE-2, USHER-2 and SPUR-5 were not, and SPUR-1 was a gap in a new guard. The fixes of SPUR had no tester of their own.

## Wrong guesses

- **Cells' times are no logical clock.** The first bar on a revoked node's invites compared two of them, and a clock that was 30 s fast locked a tablet out ([SHUNT-11](bugs/SHUNT-11-a-fast-clock-bars-new-invites.md)).
- **A seed cannot just leave rows out.** Without the verifiers, a seeded tablet took no login while its depot was busy. That fix of GRANT-13 was undone.
- **A tablet cannot carry a row that it has only reopened.** That fix of EXCUSE-4 was undone after TITHE-5.
- **One record cannot serve two readers that must err in opposite ways** ([PAWL-1](bugs/PAWL-1-a-backup-with-no-record-is-replaced.md)).

## Tests that failed, and why

| Test | Cause |
| --- | --- |
| The fault run of seed 30 | It invited a tablet and then revoked it, which now bars that invite. It invites afterwards. |
| `a_repair_crosses_a_chain_of_nodes_within_a_minute` | The first fix of SYNC-991 left a child in the wrong scope. |
| The saved fleets of 0.1.0 and 0.2.0 | A [bug of 0.7.0](bugs/UPGRADE-30-a-replaced-function-vanished.md), which the new check of DDL turned into a refusal. |
| Three cases that rename a view of 0.3.0 | That check took the view's rewritten text for a change of meaning. |
| Three cases of a depot that is too old | "Previous" had become 0.7.0, which has every feature. They name 0.6.0. |
| `record.py` | Its checker did not know that dismissing a closed row's entry needs the right to change the schema. |
| A control of BRINK-3 | The tablet restarts for room just after the merge (LEFT-18), on 0.7.0 too. |
| Two cases of ageing, and its simulation | They ran on a fix that was half done. |
| The export's case of PLUG-3 | One fix knew a dump by its empty search path, and another had the export empty its own. |
| A case of PROM-304 | Its set-up needed a value archived that was in no backup, which the fix of TALLY-3 forbids. |
| Two cases of VAULT-4 | The run was a shell's background job, so the restore ignored `SIGINT`. |
| The expected failures of BRINK-5 and TRACE-5 | They were too near their limits, and passed or broke by chance. |
| The control of CREW-7 | **Not confirmed.** The new region once took over 90 s. We infer that the tablet was uploading 30 MB which the depot had from a mate too. If so, that delay is real, and has no case. |
| RECORD-3's case | It measures CPU, which still grows (SEASON-103). |
| The script `first_statement_takes_the_snapshot` | A read failed long before its time-out. We infer a signal, and the client now reads again. |
| `nodes_agree_with_a_model_of_the_merge_rule` | **Not known.** It failed once on an overloaded machine, and its message was cut off. It then passed 12 times. |
| `a_lost_log_with_only_local_rows_is_listed_although_...` | **Not known.** It failed once on an unfinished build, and passed 324 times on another. |

## The speed work, and what its tests found

The designs are those of [two depots](two-depots.md), [decoding first](decoding-first.md), [the merge](merge-caches.md), [periods](period-costs.md), [the commit lock](commit-lock.md) and [compaction in steps](compaction-in-steps.md).
[The runs at full size](where-the-time-goes.md#the-tables-for-080) say what they gain. Each group of changes then had a model of its own to break it, for 20 to 30 minutes on an overloaded machine.

| Tested | Bugs | Found | Caused by the changes |
| --- | --- | --- | --- |
| Two depots, with a record of clients under faults | | 0 | 0 |
| Starved tablets | LULL | 3 | 2 |
| The commit lock and the merge | HASP | 1 | 1 |
| Full disks | CRAMP | 5 | 3 |
| Scopes, moves and delivery | VERGE | 3 | 0, and one unknown |
| Wipes, marks and kept attachments | TOKEN | 7 | 1 |
| Totals, drops, the export and earlier views | TARE | 15 | 7 |
| The fixes of those, for releases, wipes and disks | HINGE | 4 | 2 |

The worst was found by none of them, but by an old case in the full run: [LATCH-1](bugs/LATCH-1-a-rehearsed-release-passed-for-a-peers.md) lost 21,000 rows, and failed fifteen more cases. The fixes of PLUG-1 and LEDGE-7 were undone.

| Test that failed | Cause |
| --- | --- |
| `a_revoked_node_is_unhealthy_even_offline_until_it_joins_again` | It wrote on a revoked depot, which the fix of YARD-2 refuses. |
| The fault run with two releases | Upgraded depots keep deleted attachments for 30 days while a full depot of 0.7.0 cannot state its history. The run now waits that long there. |
| `the_thiefs_forgeries_meet_real_rows` | A change to relays sent its seeds down other paths, on which too few forgeries met a row. That change was narrowed, to relays that were passed on. |
| `full_depot_does_not_wait_for_a_revoked_author_whose_lane_it_has` | One run in three spoilt the segment of rows that had been deleted. |

**A build that mixed two people's code.** Worktrees shared the compiler's incremental cache by hard links, and it rewrites some of those files in place. That cost each about ten minutes.

**Leads that were only read.**

- When a group commit is tried again one by one, a commit whose ticket is closed already may be missing from the undecided ones of the head before it.
- A small merge with a move waits for `moves_turn` while it holds the scheduler's small turn, as in HASP-1.
- A peer that offers a single row of a lost peer's transfer takes all of it over, which might bring CREW-13 back.
- The window in which a stale copy of a tablet goes unnoticed is about a round trip wider.
- Another depot's batches, perhaps with a revocation, can wait for 20 s behind frames that it has passed on.
- A revoked depot's unused invites admit nodes again once it has rejoined.
- To make a table local and drop it in one transaction lists rows that were in sync. 0.7.0 is likely to do so too.
- The size of segments, and of a cut's files, goes by the data folder's disk even if `rows` links to another.
- A second depot that releases a tablet, and is lost before its rescue has synced, might lose rows.
- A log named `270110.log` still passes for one of RocksDB's files (TOKEN-7).
- A total that a trigger returns in another record than `NEW` passes the guard of `sum_or_set` if it equals the value that the field was given.

**What nobody tried to break.** The fixes of LULL-1 to 3, HINGE-1, and TARE-2, 4, 5, 14 and 15 had no independent test. What those of LULL cost was not timed.

[The second readings](second-readings-0.8.md) have each check that was changed, and those that are still loose.
