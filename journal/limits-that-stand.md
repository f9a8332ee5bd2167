# Which limits stand

These verdicts are model-labelled. The model wrote none of the proofs, and tried to refute each for 0.6.0.

**The test of a proof.** A limit stands if two histories need different answers, and the node that must answer cannot tell them apart. It also stands if the fault destroys the very record that would tell.
It falls if the node has what it needs, or merely never wrote it down. That a fix is large is no proof. One that falls is an open bug again, with an expected failure.

## Fallen

Each needed a new record or a new rule, and [0.7.0](making-0.7.0.md) has those. The last column names the tests that then failed.

| Id | The proof | Why it falls | Expected failure |
| --- | --- | --- | --- |
| LEFT-7, a tablet's copied folder | A folder that is put back has the same bytes as one that was moved. | It assumes that all state is in the folder. A count of runs outside it would tell the two apart on one machine, which is the case's. A tablet could also wait, as a depot does. | `tablet_that_is_put_back_by_hand_answers_offline` |
| LEFT-4, values that meet after the upgrade | 0.3.0 did not record what an update saw. | The cells do not say, but the heads do. If neither node covers the other's write when they meet, neither has seen it. This is the usual upgrade of a tablet that was away. | `losing_value_that_0_3_0_wrote_is_listed` |
| WAITS-2, a release by 0.4.0 | The record does not say how far the lane survived. | A depot's head does. And a tablet could let such a record waive nothing in a mate's batch, and wait for a depot. That costs time and no answer. | `release_by_0_4_0_tears_an_earlier_transaction` |
| STORE-67, over 8,192 empty places | A higher limit would only move it. | Ranges need no limit. The damage in its test does not touch the marks: they were never written. The entry is needless, and ends at a sync with the writer. | `nothing_is_listed_however_many_places_a_merge_has_left_empty` |
| LEFT-6, the rest | None was given. | The delete and the collection come after the upgrade, so today's code could leave a record. It is now reproduced, for a row that a lone node of 0.1.0 gave its scope. The form that the manual named, a mover that lacks the first scope, revived nothing in four arrangements. | `late_move_revives_a_collected_row_that_a_lone_node_of_0_1_0_gave_its_scope` |

## Standing, in docs/guarantees.md

| Id | The attempt, and why it fails | Test of what happens |
| --- | --- | --- |
| LEFT-7, a whole disk | A record outside the folder goes back too. To wait at every start would end offline work. | `tablet_whose_whole_disk_is_put_back_answers_from_that_until_it_is_in_reach` (new) |
| STRICT-2 | Leap at each start, or by the clock. But the lost run may have used every value that the disk knows of, and a crashed node must use one. | `offline_tablet_repeats_keys_after_a_disk_snapshot` (was an expected failure) |
| STRICT-11 | Warn whenever a copy is set aside. That warning would follow every crash, and to act on it doubles rows. The copy is kept. | `nothing_warns_of_an_unconfirmed_commit_after_a_snapshot_in_its_midst` (was an expected failure) |
| PROM-3 | Let a receipt lapse. It is then wrong until it lapses, and false afterwards for every tablet that is only offline. `siding.is_safe()` removes the harm. | `reached_depot_stays_true_while_a_restored_depot_is_out_of_reach` |
| SYNC-42 | Ask for a third copy. Three faults then do the same. | `evicted_photograph_is_lost_with_both_keepers` |
| LIMIT-15 | Mirror the log. That saves the case's one record, and the damage can take both copies. | `row_whose_only_delete_is_lost_reaches_a_new_tablet` |
| STORE-63 | Wait longer. A depot that is gone never answers. | `rows_that_no_peer_in_reach_has_are_listed_until_they_are_back` |
| STORE-69 | Trust the log's end. With both witnesses destroyed, a lost last commit leaves the same files. | `a_loss_is_listed_with_no_witness_of_the_last_commit_although_that_is_there` |
| STORE-70 | Check the rows against the fingerprints. Those are stored as sums of changes, so a lost file takes its share of both. | `overwritten_writes_are_listed_with_no_list_of_files_although_every_row_is_saved` |
| KNOWN-9 | Withhold the entry until every node is heard. That hides real losses for as long as one is away. | `an_overwritten_update_of_a_collected_row_is_listed_only_until_its_node_hears_of_that` |
| SCHEMA-28 | Remember each `SELECT`. A glance and an export are the same statement, and PostgreSQL deletes the row too. | `delete_after_an_earlier_transactions_export_leaves_what_that_missed_to_the_history` |
| SCHEMA-5 | Trace which values the insert took. A client may have read the rest and written them as constants. The entry is true, since the delete did come late. | `late_delete_in_a_dropped_table_is_listed_even_if_nobody_has_copied_it`, `second_delete_is_listed_if_its_transaction_has_inserted_from_the_table` |
| CORE-41 | Have the winner put the original back, as for a cast. One `USING` can be a conversion or a mask, and the row has gone to a scope that never had the original. | `value_that_the_loser_of_a_fork_has_masked_is_listed_as_it_was_masked` |
| SYNC-63, the rest | Go by the key if its writer holds the new scope. That writer may have meant the renumbered parent, and the child would leak. | `child_of_a_collected_parent_enters_a_new_scope_only_when_dismissed` |
| LIMIT-12, a change of scope | Apply it. A thief with an old copy sends the same write, and would fetch any such row. | `old_copy_cannot_fetch_a_row_of_another_scope` |
| LIMIT-12, the other forms | Trust a write that its author delivers itself. That would make it rarer, but a mate may carry it, and can forge it. | The three of `cases_schema_unclaimed_writes.py` (new) |
| ACCESS-4, the rest | Keep the stamp for the new scope. The row has no id there until every node has answered. Each node learns the present time from the write's version anyway. | `row_gets_its_first_scope_with_its_stamps`, `only_the_present_time_may_come_with_a_first_scope` |

Three of these are weaker than the rest.

- **LIMIT-12** stands only while cells are unsigned. A signature on every commit would close it for a lost author. It also treats a node that has joined again as new, which the manual did not say, and now does. The write is always listed.
- **SCHEMA-5's** second case could be told by finer tracing. We let it stand because no tracing is complete, and the list errs towards an entry.
- **ACCESS-4** takes a `timestamp` for the present in any zone of whole or half hours. So a third of all times within about half a day pass, and reach every node. docs/scoping.md now says so.

## Standing, in docs/upgrading.md

| Id | The attempt, and why it fails | Test of what happens |
| --- | --- | --- |
| LEFT-4, values that met before the upgrade | Find the loser. 0.3.0 overwrote it. | `value_that_lost_under_0_3_0_is_not_listed` (new) |
| SYNC-310 | Keep every row in doubt. That revives the deleted ones, which leave the same bytes. To list them with their values would help, and is no answer either. | `release_of_a_move_by_0_4_0_revives_a_deleted_row`, `release_of_a_move_by_0_4_0_erases_a_row_whose_region_had_changed` |
| FIELD-1 | The times of the drop and of the new key may tell a replacement, which we did not check. But if the new key came first, they tell nothing. And to move rows at an upgrade, unasked, would send them to other tablets. | `rule_whose_key_0_4_0_has_replaced_follows_the_old_parent_until_it_is_set_again` |
| PROM-18 | Hide such rows until a depot has heard. Rows that 0.3.0 rescued have the same cells, and would vanish offline. | `row_that_0_3_0_showed_in_part_stays_so_until_a_depot_has_heard` |

## No bugs

- **SQL-145, SQL-173.** PostgreSQL's answer fits neither order of the two transactions, and Siding's fits one. It is still a difference, which docs/corner-cases.md now names.
- **STRICT-130.** A sentence of docs/keys.md was narrowed, so we asked whether that is a weaker promise. The old one spoke of keys that were loaded first, and those are skipped. For the rest its case compares with PostgreSQL.

## Stated with no proof

docs/corner-cases.md had what is left of PROM-310: a node that was away for over 30 days and moves a row lists replaced values. Nobody had tried to fix it or to prove it. [0.7.0 fixes it](bugs/prom-310-a-late-parcel-lists-a-replaced-value.md), and [the rest of LEFT-6](bugs/left-6-a-late-move-revives-a-row-of-0.1.0.md).
