# A second reading of the tests that changed for 0.6.0

These verdicts are model-labelled. The model wrote none of the changes, and read every changed or deleted test and checker since 8ce9202f. It last read 0bf45f59.
It asked of each whether it is as strict as before, or weaker only by what a new rule says. Of the new tests, only one was judged.

## Weaker than its rule allows, and now strict again

Several of these had not been edited at all. A revocation now has two more reasons to fail with `55000`, so a case could pass for the wrong one.

| test | what was lost | now |
| --- | --- | --- |
| CORE-435's two cases | The revocation was refused for lack of a backup. The old keeper stayed up, and could supply the photograph. | The revocation must succeed, and the old keeper is killed before the undo. |
| `last_full_depot_is_neither_revoked_nor_narrowed_by_accident`, `depot_with_room_spares_the_last_full_depot` | They would pass without the guard for the last full depot. | They demand that guard's message. |
| `last_full_depot_is_revoked_by_force` | Its second revocation was given `force`, which it does not need. | It is plain again. |
| SUSPECT-1's two cases | The promoted depot had no backup, so it was refused whatever it held. | It is backed up first. |
| `regional_check.py`, D68 | Any undo could be refused, even all of them. | The head office's own transactions may be refused only for a photograph that it lacks. In one run, 3 of 11 undos were refused, all of other nodes' transactions. |
| `random_migrations_leave_each_peers_value_…` | Its author took copies out of the migrations after the backup, when seeds 3, 4 and 13 stalled. | They are back. The stall is not OPS-4 and no bug: a scoped table's copy is only on depots, so the restore destroys half of a client's transaction. Only then may the run release, and it demands the `incomplete` entry and every value. Seeds 1 to 11 and 13 pass. |
| WAITS-2, LEFT-4 | Expected failures had become tests of limits. | The proofs [fell](limits-that-stand.md), and the expected failures are back. |

`tablets_are_wiped_when_they_say_so`, which is run by hand, revokes a dead depot on half of its seeds. It lacked `force`.
CORE-40's case of a sum that 0.4.0 masked, also run by hand, was still marked as an expected failure, and passes.

## Weaker by exactly a rule

| test | the rule |
| --- | --- |
| `force => true` in some 35 calls, and in `record.py` | An absent depot is revoked only by force. No assertion changed. The cases of refusals back the successor up first, so they still fail for the right reason. |
| `successor_with_every_photograph_revokes_…`, `depot_with_a_full_disk_revokes_…` | The same. The second still demands that nobody is shut out. |
| `restored_fleet_of_one_never_waits` | A restored founder that listens waits, so this one no longer listens. OPS-30's case has the other half. |
| The rig's backup job, and `back_up_if_awaited` | A filled table's rows move only once they are safe. The job would hide a move that waits wrongly, but `cases_safety_moves.py` stops it, and has a second depot, an empty table and a lone node. `Node.sync` gets its time again after a backup. |
| PROM-14's cases restore the latest backup | The spares are deleted. An older backup now loses a late row that a spare would have returned, and `lost_scoping_of_a_late_row_holds_tablet` shows that it is listed. The cases of merging spares run on folders of 0.5.0, with the same assertions. |
| Two cases of SYNC-62 take the schema before the cut | A new owner needs its own roll call. Only the set-up changed. |
| PHOTO-53's and PROM-71's cases, `an_attachment_outlives_its_scope_…`, and the simulation's backup before it asks for freeing | No file is freed until it is safe. The simulation has lost its excuse for one keeper, and also checks custody of files with no row. |
| About a dozen calls of `undo` that are now `undelete`; DRIVER-239's two; `regional_load.py` | An undo is exact or fails. |
| `rows_of_a_mass_delete_come_back_listed_…` | An undelete skips a taken key. It now checks values, where it counted rows. |
| LIMIT-22, LOSSES-2, LIMIT-4, CORE-134 | What cannot be made right is refused. Each also demands that nothing is changed or leaked. |
| Three cases and `set_aside.sql` ignore `removed` entries; TOOLS-209 and LOSSES-1 look in `siding.removed` | Every drop of other nodes' writes leaves an entry, which keeps the rows. |
| `advice_is_printed_…`; the saved answers of 0.1.0 and 0.2.0 | A sum is refused beside hidden rows. A function that a fork dropped is kept. |
| The other expected failures that became tests of limits | [Their proofs stand](limits-that-stand.md). |

## As strict, or stricter

| test | why |
| --- | --- |
| `crossed_load.py` | It records the value at a transaction's first lock of the row, as docs/guarantees.md says of a second update. The value that came in between must now be listed, where it had to be absent, so the check is still exact. A lock by another kind of statement is not recorded, which could only raise a false alarm. |
| `Node.ready()` | It no longer skips absent peers after 20 s. It does so at once for a node that has never had another beside it, and the cases of first answers do not use it. |
| The simulation | Its one new exemption is for the new runs with two releases. Every frame is now checked against the link's level. The ledger is unchanged. |
| `crates/lab/src/faults` | Only a switch for slow syncs was added. The lab's migrations and `nodes/faults.rs` are unchanged. |
| PROM-320's, CORE-275's, CORE-454's and SQL-171's tests, `restored_tablets_writes_merge_…`, `undo_on` in `cases_undo_partial_histories.py` | Each demands more. |

Thirteen cases and three Rust tests have lost their names. Each has a successor with its steps. No case has been taken out of CI.

## PROM-320's fix

A tablet now answers a stand-in for a delete with the erasures of its record (`gc/last_writes.rs`).

| question | answer |
| --- | --- |
| Can it loop? | We found no way. It answers only while it has no fragment in that scope, and its answer makes one. To collect that takes a roll call, by which every other witness has answered too. `witnesses_of_a_collected_delete_do_not_answer_each_other_for_ever` has two witnesses of two scopes collect at every chance, and the heads come to rest. |
| Can it leak across scopes? | Not by sync. Each cell goes back to the scope where it was, and only if the tablet shows that. But the record outlived the scope on the tablet, and its year: [REFUTE-1](bugs/refute-1-a-tablet-kept-records-of-a-former-scope.md), now fixed. |
| Can it end an edit that no delete saw? | No. It repeats cells that the tombstone had, and those end only what they ended then. `witnesses_of_a_collected_delete_end_no_later_edit_of_the_same_writer` has the next edit of the same run. |

**A wrong guess.** That last test first failed, and looked like a loss. It had asked the list of lost updates for a value that had won its column, and that is listed as a late write instead.

## The changes from 7b0b442d to d4814b4a

These verdicts are model-labelled too, by another model that wrote none of the changes. Its own mend has had no second model.

| change | verdict |
| --- | --- |
| `history_keeps_large_values_through_collection_and_a_restore` | The rule for letting go orders its new backup. But that left the files where the later backup would find them. They are now removed in between. |
| The lab's `converge` and `glance.rs` | As strict. A glance can only put a round off. The verdict is still a full round's, and the glance's time counts against the limit. |
| `large_values.rs`, `proxies.rs` | Weaker by exactly the rules for letting go and for custody. No assertion changed. |
| SYNC-14's case | The same assertion. The tablet now keeps its old scope until the new one comes, so it no longer meets the depot with that scope already gone. |
| `cases_sync_proportion.py`, `regional_check.py` | Stricter. |
| `cases_schema_removed_rows.py` | It has its copies back. It may release only if the restore has lost one, and then demands the entry. |
| `cases_money.py`, `cases_sync_rescued_rows.py` | Only the set-up changed. |
| STRICT-2's and STRICT-11's cases | They test [limits that stand](limits-that-stand.md). The other changed tests are as strict, or stricter. |
| One rule for custody and the index | By reading, it loses nothing. The index of 0.5.0 left out the same cells, and such a file now becomes rowless or an orphan. |
| A nearly full keeper frees a deleted attachment | It loses a photograph that the manual promises, as 0.5.0 did. That was then fixed: [READ-1](bugs/read-1-a-nearly-full-keeper-freed-the-only-copy.md). The exception also narrows the promise of `--history-days`, and docs/attachments.md states it. |
