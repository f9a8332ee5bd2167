# Independent tests since 0.4.0

Each was run by a model that had not written the code, on real nodes. The kinds are model-labelled. [bugs/](bugs) has the pages.

| Wave | What was tested | New bugs | Losses | Wrong answers and leaks | Others |
| --- | --- | --- | --- | --- | --- |
| 1, cut short | The core and the operator's tools | TOOLS-1 | 0 | 0 | 1 |
| 2 | The core | CORE-1 to 10 | 4 | 3 | 3 |
| 2 | Clients and connectors | DRIVER-1 to 9 | 2 | 5 | 2 |
| 2 | The operator's tools | TOOLS-2 to 5 | 1 | 2 | 1 |
| 3 | The fixes of clients, queries and dumps | DRIVER-20 to 30 | 2 | 5 | 4 |
| 3 | Those of transactions, migrations and undo | CORE-20 to 27 | 3 | 3 | 2 |
| 3 | Those of receipts, readiness, disks and upgrades | TOOLS-20 to 28 | 2 | 4 | 3 |
| 3 | Those of held and urgent work, and privacy | CORE-40 to 45 | 1 | 2 | 3 |
| 4 | The fixes of the third wave's bugs | CORE-60 to 66 | 2 | 4 | 1 |
| 5 | The core | CORE-100 to 114 | 7 | 7 | 1 |
| 5 | Clients and connectors | DRIVER-100 to 106 | 0 | 4 | 3 |
| 5 | The operator's tools | TOOLS-100 to 103 | 0 | 4 | 0 |
| 6 | The fixes of undo and privacy | CORE-120 to 134 | 4 | 8 | 3 |
| 6 | Those of transactions, migrations and SQL | CORE-140 to 144 | 1 | 2 | 2 |
| 6 | Those of readiness, receipts and links | TOOLS-120 to 126 | 0 | 4 | 3 |
| 7 | The fixes of the sixth wave's bugs | TOOLS-140 to 143 | 0 | 1 | 3 |
| 8 | The core | CORE-200 to 215 | 1 | 13 | 2 |
| 8 | Clients and connectors | DRIVER-200 to 211 | 3 | 4 | 5 |
| 8 | The operator's tools | TOOLS-200 to 210 | 4 | 6 | 1 |
| 9 | The fixes of undo, sums and private rows | CORE-230 to 239 | 5 | 4 | 1 |
| 9 | Those of revocations, receipts and seeds | TOOLS-230 to 232, 234 to 236 | 2 | 3 | 1 |
| 9 | Those of held batches and lost moves | CORE-250 to 257 | 5 | 1 | 2 |
| 9 | Those of conversions, drops and scope rules | CORE-270 to 275 | 5 | 1 | 0 |
| 9 | Those of SQL, and of undo from a partial history | DRIVER-230 to 239 | 3 | 6 | 1 |
| 10 | The ninth wave's fixes of held batches and lost moves | CORE-300 to 306 | 3 | 3 | 1 |
| 10 | Its fixes of SQL, revocations and undo | TOOLS-300 to 304 | 3 | 1 | 1 |
| 11 | The core | CORE-400 to 404 | 3 | 2 | 0 |
| 11 | Clients and connectors | DRIVER-400 to 408 | 2 | 5 | 2 |
| 11 | The operator's tools | TOOLS-400 to 412 | 11 | 2 | 0 |
| 12 | The fixes of undo, photographs and revocations | CORE-430 to 439 | 7 | 1 | 2 |
| 12 | Those of rescues, moves and regional depots | CORE-450 to 455 | 1 | 4 | 1 |
| 12 | Those of sums, partitions and collations | DRIVER-430 to 442 | 1 | 8 | 4 |
| 13 | Those of receipts, imports and extensions | TOOLS-430 to 438 | 2 | 2 | 5 |

The fixes themselves caused 26 of the third wave's 34 bugs, although their own cases passed. Five of the fourth wave's seven are again in rows that merge under an open transaction, so that was [redesigned](open-transactions.md).
The sixth wave found nothing in the redesign. About half of its bugs came from other fixes, and four lie in the rows that a tablet keeps private.
The seventh wave lasted 20 minutes.
The fixes caused 21 of the ninth wave's 40 bugs. Nine bugs of the ninth and tenth lie in one mechanism, the spares of [PROM-14](bugs/prom-14-lost-scoping-of-a-late-row.md).
Fifteen of the last two waves' 38 bugs were regressions. Three fixes were undone for that: those of DRIVER-404, 406 and 407. Every wave has found new bugs, so more remain.

**The record.** The second wave checked 57 fault runs, with 33,351 commits, against the core's promises. 54 passed. In seeds 7019 and 7123 a depot's history had one write twice, as won and as lost, after a move;
that is LEDGER-20. Seed 7021 listed a plain cascade as a `schema` conflict, which may be RESYNC-12, and has not been traced.
The fifth wave checked 17 runs. Seeds 7710102, 7710105, 7710106 and 7710111 listed children that had their parents, each just after a row got its first scope, which is CORE-109. After its fix the first three passed, and so did five new seeds.
Of its 9 runs of the ledger load, 2 failed by rules that 0.5.0 has changed.
The eighth wave checked 35 new seeds, and 30 passed. 91209 and 91215 met undo's documented `55000`. 91110 held batches while a depot was away, and 91205 and 91219 had entries that the checker does not know.
Those three look like documented behaviour, and were not traced.
The last three waves ran 45 seeds, at loads of 100 to 300, and 34 passed. `rush --lose tablets --seed 714004` led to SYNC-962. None of the other ten was traced:

| Runs | What happened |
| --- | --- |
| `regional --roaming --seed 95106 --seconds 60` | A tablet whose clock was an hour behind was not in sync after 120 s, nor after a crash of all nodes (CORE-456). |
| `crossed` 714001 and 714009 | The lists had entries that the checker did not expect. |
| `record` 714006, 714010 and 7440 | A strict commit answered after 5.9 to 6.6 s. |
| `record` 714014 | A late delete was listed as `schema`. |
| `regional` 714015 | An addition failed once with `42501`. |
| `regional` 7442 and `crossed` 7451 | They had not ended after 280 s. |

**Upgrades.** About 900 cases' end states went through a backup, a restore and new nodes, some after an upgrade from 0.1.0 or 0.4.0. 500 random chains of type changes from each of 0.1.0 and 0.2.0 read the same afterwards.

**The last check**, at 4744fa42, is incomplete. It ran at loads of 240 to 430, and no run that ended showed a loss or a wrong answer.

| Check | Result |
| --- | --- |
| Eight records | Seven passed. In `record` 91801, four commits took 3.7 to 6.5 s. |
| Twenty fault runs of 20 nodes and 45 s, from seed 91811 | Twelve passed, and five did not finish. In 91811 and 91816, collection was still going on at its time limit. In 91818 a tablet was not ready when the lab wanted to give it its scopes. |
| The 148 cases that are run by hand | 55 passed, and one failed as expected. 92 have no result. |
| A small `week-end` | It was stopped during its set-up. |

**A clean machine.** At 35c9a75b, `scripts/demo` built and ran on a minimal Debian 12 that had only Rust and a cache of crates.

## Leads

- `siding.revoke` ignores `statement_timeout` while it waits for rows. A restored founder waits even if its only invite has expired unused. A subtraction through a function that reads the table, or through an `INSTEAD OF` trigger, sets a `sum_or_set`.
- A mass undo that refills its archive table deletes the copies of a dropped table. A regional keeper that has given up a scope does not supply its history's photograph to an undo.
- A private copy stays behind when its parent moves. Dropping a sum that a `USING` has read lists a needless `update_update`. A large late text is listed even if its `USING` leaves it as it is.
- A tablet lists a broken check if its function looks for a row of another scope. After `unset_scope`, a restored tablet's edit is only listed.
- A returned spare's attachment may have lost its bytes, and then replaces a readable one. That is listed. Nobody has tried two full depots that take back one spare, or a quota that runs out between two pieces of a batch.
- Each was seen once: a `foreign_key` conflict vanished in an upgrade from 0.3.0, and a hub stayed held back after one from 0.1.0.
- Set up on 0.2.0 and then upgraded, `drop_breaks_the_default_of_a_kept_functions_parameter` fails: after the fork, the old function's type is not kept, so the function and the default are dropped and listed. It repeats with 0.2.0's binary, and has no case. To let a bare name stand for the type in `mentioned_in` changed nothing, and was undone.
- With an `updated_at` trigger, the transaction that sets a scope rule could not change a scope column. That did not repeat with a `timestamptz` that the trigger sets to `now()`.
- Gaining a scope takes 4 to 5 s of CPU for each million stored rows since LEDGER-12's fix, against 0.1 s.

One lead said that a depot's urgent transactions never pass its backlog. They passed within 4 s in four tries: behind one large commit or 50, and committed before or after the link came up.

Two leads were as the manual says (`cases_tools_disk_faults.py`). `DROP USER` gets `53100` on a full disk, like any write. A paused tablet with a bad block gives `XX001` until it may sync, and then mends itself.
A third is now [OPS-30](bugs/ops-30-a-backup-that-knows-no-member.md).

## Tests that failed once, with no cause found

They were in one run, with a load average of about 170 on 32 cores.

| Test | What happened | Since then |
| --- | --- | --- |
| `a_download_outlives_a_mate_that_is_killed_with_its_pieces` | The tablet was not in sync after 120 s. | It passed 42 times of 42. FLAKY-7 may have been the cause. |
| `the_links_of_a_crew_with_a_hotspot_carry_each_byte_about_once` | 2.4 times the bytes went up, against a bound of 2, and the upload took 62 s. | It passed four times. At a load of 90 the ratio was 1.0, and the upload took 6 s. |

`every_promise_holds_while_nodes_fail`, unchanged, passed 84 times of 84 on two builds, at loads of up to 280.
At df8d264b the same run, started by `siding-lab faults`, passed 100 times of 100, at loads of up to 400. By then its checker had learnt the kind `removed`.

CI's short recorded runs were repeated at loads of 100 to 300. `regional.py` failed 5 times in about 60, and `crossed.py` 3 times in about 55. Only the first kind has been acted on.

| Times | What happened |
| --- | --- |
| 2 | An undo left a row that its transaction had inserted. By reading, the fix of CORE-432 did that, and it was undone after the last check. |
| 2 | `add_to_a_sum` got `42501`. Probably a merge took its locked parent away before it inserted the child, which should give `40001` (FLAKY-16). |
| 2 | A read of a photograph got `58P01`. In one of these a tablet also stayed out of sync, as in CORE-456. In the other it was listed as `incomplete` although `reached_depot()` was true, and FLAKY-15's fix has not been ruled out as the cause. |
| 1 | A value was listed as lost, and was not. |
| 1 | A depot's history lacked an old value that its own client had overwritten (D57). |
| 1 | A tablet's insert got `23503`, probably as with `42501` above. |

## What has not been checked

- The full CI last passed at 4744fa42, before the fix of CORE-432 was undone.
- No test forces the race of FLAKY-14. FLAKY-16 and CORE-456 have no case and no page.
- Some remainders have neither an expected failure nor a line in the README. Their pages name them, such as those of DISK-4 and CORE-254 to 257. [The account](account.md) has the older ones.
- These fixes have no test that fails without them: FLAKY-2, the flush of held batches, and SYNC-910's change to `siding.distrust`.
- These fixes have had no independent test: CORE-271 to 275, 300 to 303, 305, 404, 430 to 432, 434, 436 to 439, 450 and 451, DRIVER-430 to 433, 435, 436, 438 and 440, TOOLS-300, 302, 412 and 435, SYNC-962 and FLAKY-15. Those of TOOLS-121, 142, 143 and 203, SYNC-961 and the last of PROM-3 were read and not tried.
- The stricter simulation has run 7,000 new seeds, and not the 20,000 that were planned, since the machine was full. Four failed, and are fixed: two of the first 2,000, and [two](bugs/sync-961-a-promoted-depot-between-two-full-ones.md) of 4,000 from seed 71000000.
  The 1,000 from seed 72000000 ran after those fixes, and passed. None ran after the fix of SYNC-962.
- `depots_first_and_tablets_as_they_return` cannot be set up with 0.4.0, so it checks no rolling upgrade from that release.
- Sync has three new messages, but still the version 8. Only the greeting's new version keeps 0.4.0 from meeting them.
- The eighth wave's models were given an hour, and ended after 35 to 50 minutes. Two of the twelfth's were given 30 minutes, and ended after about 15.
- LEFT-2's test was not run without its fix, and STRICT-5's wording has no test. Most pages give a fix's cost only by reasoning.
- No fix was built for these losses and wrong answers: SCHEMA-7 and 500, UNDO-500, CORE-433, 435 and 454, DRIVER-238, TOOLS-436 and 437, and LEFT-11.
- One test in `crates/libsiding/tests/embedding.rs` is ignored because it takes minutes.
