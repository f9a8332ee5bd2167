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

The fixes themselves caused 26 of the third wave's 34 bugs, although their own cases passed. Five of the fourth wave's seven are again in rows that merge under an open transaction, so that was [redesigned](open-transactions.md).
The sixth wave found nothing in the redesign. About half of its bugs came from other fixes, and four lie in the rows that a tablet keeps private.
The seventh wave lasted 20 minutes. These fixes have had no independent test: TOOLS-142, CORE-112 to 115 and 120 to 125, MERGE-27 and 28, DRIVER-106, and SCHEMA-1 and 50.

**The record.** The second wave checked 57 fault runs, with 33,351 commits, against the core's promises. 54 passed. In seeds 7019 and 7123 a depot's history had one write twice, as won and as lost, after a move;
that is LEDGER-20. Seed 7021 listed a plain cascade as a `schema` conflict, which may be RESYNC-12, and has not been traced.
The fifth wave checked 17 runs. Seeds 7710102, 7710105, 7710106 and 7710111 listed children that had their parents, each just after a row got its first scope, which is CORE-109. After its fix the first three passed, and so did five new seeds.
Of its 9 runs of the ledger load, 2 failed by rules that 0.5.0 has changed.

**Upgrades.** About 900 cases' end states went through a backup, a restore and new nodes, some after an upgrade from 0.1.0 or 0.4.0. 500 random chains of type changes from each of 0.1.0 and 0.2.0 read the same afterwards.

## Leads

- In four probes, none of a depot's urgent transactions passed its backlog, although all of a tablet's did.
- `DROP USER` fails on a full disk. A depot that was backed up before anybody joined answers at once when it is restored.
- A private copy stays behind when its parent moves. Dropping a sum that a `USING` has read lists a needless `update_update`. A large late text is listed even if its `USING` leaves it as it is.
- Set up on 0.1.0 and then upgraded, `values_that_are_put_off_are_handed_out_last` fails only because its tablet then has loans, which lie at random. No value repeats.
  Set up on 0.2.0, `drop_breaks_the_default_of_a_kept_functions_parameter` has its function and default dropped and listed, as a fork may do.
  Two more are no bugs of the upgrade, since their definitions answer as they did on 0.1.0 and 0.2.0: `later_namesake_takes_a_stored_call_of_a_built_in` and `stored_calls_of_one_name_keep_their_own_functions`.
- With an `updated_at` trigger, the transaction that sets a scope rule cannot change a scope column.
- Gaining a scope takes 4 to 5 s of CPU for each million stored rows since LEDGER-12's fix, against 0.1 s.

## Tests that failed once, with no cause found

They were in one run, with a load average of about 170 on 32 cores.

| Test | What happened | Since then |
| --- | --- | --- |
| `a_download_outlives_a_mate_that_is_killed_with_its_pieces` | The tablet was not in sync after 120 s. | It passed 42 times of 42. FLAKY-7 may have been the cause. |
| `the_links_of_a_crew_with_a_hotspot_carry_each_byte_about_once` | 2.4 times the bytes went up, against a bound of 2, and the upload took 62 s. | It passed four times. At a load of 90 the ratio was 1.0, and the upload took 6 s. |

`every_promise_holds_while_nodes_fail`, unchanged, passed 84 times of 84, on two builds, at loads of up to 280. The count was stopped short of 100 to free the machine.

## What has not been checked

- Some remainders have neither an expected failure nor a line in the README. Their pages name them: CORE-25 and 40, DISK-4, OPS-3 and OPS-11.
- These fixes have no test that fails without them: FLAKY-2, the flush of held batches, and SYNC-910's change to `siding.distrust`.
- `return` and `writes` were timed at f76e016a, before the last fixes.
