# What became of each known bug and limit of 0.4.0

A model-run review of `c5757dc3` listed its known bugs, the limits that stood in for fixes (LIMIT), the checks that had been loosened (CHECK), and the promises that it found weaker than the requirements or unsafe by default.
This page gives each row of those lists one verdict, as of 0.7.0. The verdicts are model-labelled, from the journal, the tests' marks and the reports of those who made the fixes. Bugs that were found later are in [bugs/](bugs), and the open ones in [the known issues](../docs/known-issues.md).

A row that is partly fixed stands under the verdict of what is left. Most numbers mean what an earlier fix had left of that bug, so one number can have several rows. The lists overlap, so the counts are of rows and not of bugs.
The promises' ids are the review's, and not those of docs/promises.md. `--case` is an option of `scripts/cases`.

| verdict | rows |
| --- | --- |
| [Fixed](#fixed) | 64 |
| [Tried and not reproduced](#tried-and-not-reproduced) | 12 |
| [Shown to have no fix](#shown-to-have-no-fix) | 31 |
| [No bug](#no-bug) | 19 |
| [Open, with an expected failure](#open-with-an-expected-failure) | 28 |
| [Open, no test](#open-no-test) | 67 |
| [Not tried](#not-tried) | 32 |
| All | 253 |

## Fixed

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| LEFT-4 | loss | Two losses were never listed | `--case LEFT-4`: [first-meetings](first-meetings.md) |
| LEFT-6 | wrong answer | A row that is settled twice, or a collected one of 0.1.0, comes back | `late_move_revives_a_collected_row_that_a_lone_node_of_0_1_0_gave_its_scope`. Settling twice was not reproduced |
| LEFT-7 | wrong answer | A restored node answers from old data | `--case LEFT-7`. A whole disk is a limit |
| LIMIT-8 | limit | A restored node serves old data | As LEFT-7 |
| STORE-62, 63, 67, 69, 70, 100 | wrong answer | A salvage lists a loss where there was none | 62 and 67 are fixed, 100 was not reproduced, and the others are limits: [limits-that-stand](limits-that-stand.md) |
| S1 | default | Every login reads every table | [Roles](roles.md) |
| PROM-870 | loss | A losing value left the list | `a_dropped_mark_ends_no_later_edit` |
| UPGRADE-20 | loss | A restart dropped a small held batch | `clean_restart_drops_a_small_held_batch` |
| SYNC-310 | loss | A release erased or revived moved rows | `release_revives_a_row_that_was_deleted_after_the_backup`. Moves from before 0.5.0 have no record to go by (`cases_upgrades_moves.py`) |
| DEFAULT-5 | loss | A migration by a trigger's helper went unnoticed | `migration_by_a_triggers_helper_erases_a_late_update` |
| LEFT-1 | loss | A tight disk or a wrong date dropped the history | `--case LEFT-1` |
| SCHEMA-19 | loss | A delete removed listed values | `value_that_is_only_listed_outlasts_its_row_until_it_is_dismissed` |
| PROM-304 | loss | An archived entry was withdrawn wrongly | `entry_is_withdrawn_if_the_depot_that_dropped_its_stub_is_lost`; [PROM-304](bugs/prom-304-a-restored-depot-archives-ended-entries.md) |
| LEFT-2 | loss | A settled refusal's inserts were dropped | `refused_inserts_can_be_settled_after_a_collection_however_many_they_are`, which was not run without the fix |
| SYNC-910, 911 | wrong answer | An older `set_scopes` won in silence | It can still win, and is listed: `--case SYNC-911`. The change to `distrust` has no test |
| LEFT-8 | wrong answer | A CHECK that reads a table was not judged | `--case LEFT-8` |
| SYNC-311 | wrong answer | A crash left archived entries under old ids | `archived_entries_follow_their_rows_after_a_crash_in_the_move` |
| OTHER-400 | wrong answer | A restored depot's copies showed as complete | `--case OTHER-400` |
| PROM-502 | wrong answer | A strict commit had no author | [PROM-660](bugs/prom-660-a-commit-changed-its-writer.md) |
| SYNC-933 | wrong answer | A release was reported again and again | `a_lost_write_in_a_scope_that_was_given_up_is_released_once` |
| STRICT-5 | wrong answer | A refusal gave the wrong reason | It names both reasons. The wording has no test: [STRICT-5](bugs/strict-5-lagging-peer-is-cut-off.md) |
| LEFT-12 | wrong answer | The status counted hidden entries | `status_counts_no_archived_entry_that_the_list_hides` |
| SYNC-701 | hole | Later tablets were sent overwritten values | `--case LIMIT-14` |
| STORE-250 | hole | The status page took the store's descriptors | `status_page_takes_the_stores_file_descriptors` |
| SYNC-931 | stall | A released move held tablets for good | `released_half_of_a_beaten_move_holds_a_tablet` |
| SYNC-921 | stall | No release reached a tablet behind a mate | `release_does_not_reach_a_tablet_behind_a_mate` |
| SYNC-932 | stall | A called-off merge held later batches | `a_staged_transfer_that_is_lost_between_two_steps_is_sent_again` |
| PROM-503 | stall | Mates held each other's batches | `mates_hold_each_other_behind_a_third_tablet` |
| SYNC-312 | stall | A lost child held a depot's batch for good | `a_tablet_gets_from_its_depot_a_returning_child_that_a_mate_has_lost` |
| SYNC-610 | stall | A held batch stayed staged after a restore | [SYNC-610](bugs/sync-610-lost-batch-in-doubt-holds-later-ones.md) |
| PROM-85 | stall | A full disk made a folder look old | `disk_that_fills_as_a_start_is_counted_makes_the_folder_old`. That an old folder waits is promised |
| UPGRADE-1 | promise | The data of 0.1.0 was refused | `backups_and_seeds_of_0_1_0` |
| LEFT-27 | promise | An old copy's rule left the fleet's edits only listed | `a_copy_from_before_the_first_peer_can_give_a_table_its_scope` |
| Undo | check | A keyless row came back twice | `row_comes_back_once_if_its_second_delete_follows_the_undo` |
| LIMIT-6 | limit | Stalls that a release did not end | As SYNC-921 and 931. The recorded wait was right (LEFT-32) |
| LIMIT-14 | limit | Later tablets were sent overwritten values | `--case LIMIT-14` |
| LIMIT-16 | limit | A restore ended archived entries | `--case LIMIT-16` |
| LIMIT-18 | limit | A tablet held batches with nothing to release | As SYNC-932 and 312 |
| CHECK-1 | check | CI's fault run had no history | Seed 30 runs beside it |
| CHECK-3 | check | Eight failing seeds had no test | Seven are fixed with tests (SYNC-921 to 923, 931 to 933). 534073 has one that shows its limit (PROM-320) |
| CHECK-5 | check | No lost depot had written a moving row | The fault run keeps its narrowing. `cases_promises_lost_depot.py` covers what that leaves out: 25 seeds were clean, 3 needed a release |
| CHECK-20 | check | The recorders were not in CI | `cases_promises_recorded.py` runs each for 20 s |
| CHECK-25 | check | The history, feed and quorum were not in CI's seed | Seed 30 has them |
| SCHEMA-7 | loss | A cascade takes a twin's child from before 0.4.0 | The cascade spares and lists it: [earlier-releases](earlier-releases.md) |
| PROM-310 | wrong answer | A moved row's replaced urgent value is listed | `late_parcel_lists_a_replaced_value_of_a_moved_row` |
| SYNC-600 | wrong answer | An urgent update that a delete saw is listed | [own-records](own-records.md) |
| KNOWN-6, PROM-70 | wrong answer | A seen or beaten update of a collected row is listed | [own-records](own-records.md) |
| SCHEMA-302 | wrong answer | An old index keeps a function's old body after a fork | [earlier-releases](earlier-releases.md) |
| LEFT-11 | wrong answer | Other lexemes than PostgreSQL's | `rare_words_have_postgresqls_lexemes` |
| DEFAULT-1, SEC-300 | hole | Scoped values are copied to every tablet | A tablet's copy stays in its scope or is refused: [private-copies](private-copies.md). Copies through a client cannot be traced |
| LIMIT-3 | limit | The history drops entries, and undo lacks large values | [custody-follows-the-file](custody-follows-the-file.md) |
| LIMIT-4 | limit | A trigger copies scoped values to all | [private-copies](private-copies.md) |
| LIMIT-17 | limit | Replaced values are listed as lost | As PROM-310, KNOWN-6 and PROM-320 |
| LIMIT-22 | limit | Gaps beside merge policies | A table can no longer be given both a sum and `set_aside` |
| LIMIT-24 | limit | `reached_depot()` rests on one depot | [letting-go-of-a-copy](letting-go-of-a-copy.md) |
| S23 | default | Old tables and triggers were not guarded | As LIMIT-4 |
| PROM-14 | loss | A moved late row is lost with its only depot | [letting-go-of-a-copy](letting-go-of-a-copy.md) |
| PROM-320, SYNC-321 | wrong answer | A value that a collected delete saw is listed | [PROM-320](bugs/prom-320-a-collected-delete-forgets-two-kinds-of-copy.md) |
| LIMIT-1 | limit | A drop erases what an unnoticed copy missed | [removed-rows](removed-rows.md) |
| LIMIT-9 | limit | A restore to before a scope rule loses rows | As PROM-14 |
| LIMIT-12 | limit | A restored node's edits of newly scoped rows are only listed | [claims](claims.md), which has what stays listed |
| C7 | weaker | A restore across a scoping move loses rows | As PROM-14 |
| UPGRADE-21 | wrong answer | Queries pass over a doubly unreadable definition | It is refused now: [UPGRADE-21](bugs/upgrade-21-queries-left-out-an-unreadable-column.md) |
| PHOTO-6 | wrong answer | A backup overlooks a file that was deleted just before a crash | By reading only: [PHOTO-6](bugs/photo-6-backup-replaces-the-last-copy.md) |

## Tried and not reproduced

That is no proof of absence.

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| STORE-170 | loss | A loss goes unlisted if one of two mending depots is lost | Tried once: [STORE-170](bugs/store-170-a-loss-that-was-mended-stays-listed.md) |
| LEFT-9 | wrong answer | Two nodes list a late write under different kinds | `--case LEFT-9`, without a salvage: [LEFT-9](bugs/left-9-two-kinds-for-one-late-write.md) |
| LEFT-10 | wrong answer | A later release could replay a change of type differently | 39 conversions in `conversions_of_an_earlier_release_read_as_they_did`, by hand. That says nothing of future releases |
| LEFT-21 | stall | Memory outside the limits | With a limit of 1,024 MB, casts took 489 MB, an index on large values 272, and a move of 1.5M rows 419 |
| STORE-12 | stall | A bad Bloom filter goes unseen | 12 flipped bits: [STORE-12](bugs/store-12-a-passing-read-error.md) |
| LEFT-26 | promise | A fork leaves a definition that fails | None in a third set of 465 pairs. Three of their dumps did not restore in PostgreSQL |
| KNOWN-15 | unexplained | A fault run's closing read took two minutes | [KNOWN-15](bugs/known-15-a-closing-read-took-two-minutes.md) |
| LEFT-33 | unexplained | A depot with 8 GB died | Tried only at a small size |
| PROM-221 | unexplained | A depot merged nothing for five minutes | The seed passed five times, and a possible cause is fixed: [PROM-221](bugs/prom-221-a-depot-merged-nothing-for-five-minutes.md) |
| LEFT-37 | unexplained | `wait_for_sync` stayed false under a tiny quota | Tried once |
| KNOWN-4, 13 | unexplained | A slow fleet, and a tablet that was never ready | `seventy_five_tablets_start_at_once` for 13. Only later fault runs for 4, whose logs are lost |
| LEFT-3 | loss | A live set spreads a loss that another bug caused | Only with rows that a test removes by hand, and not in 624 random salvages |

A lead outside those lists, that a depot's urgent transactions never pass its backlog, was tried in four ways and not reproduced.

## Shown to have no fix

Each rests on an argument, most often that two histories leave a node the same bytes and need different answers.

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| LIMIT-13 | limit | A transaction can show before what it read | [LIMIT-13](bugs/LIMIT-13-a-transaction-shows-before-what-it-read.md) |
| O6, O17 | default | Work can show before what it read | As LIMIT-13 |
| STRICT-11 | loss | An unconfirmed strict commit is dropped | Beaten values are fixed. No peer can know when to warn after a snapshot: [STRICT-11](bugs/strict-11-unconfirmed-commit-is-dropped.md) |
| STRICT-2, 10, SCHEMA-94 | wrong answer | Serial keys repeat after a restore | They are listed: [STRICT-10](bugs/strict-10-restored-tablet-repeats-a-week.md) |
| SCHEMA-71 | wrong answer | A tablet's cascade leaves a listed orphan | [SCHEMA-71](bugs/schema-71-tablet-cascade-spares-older-children.md) |
| DEFAULT-2 | hole | An old dump has no scopes | [DEFAULT-2](bugs/default-2-a-restored-dump-has-no-scopes.md) |
| PROM-81 | hole | A revoked depot's revocation is lost | [PROM-81](bugs/prom-81-shut-out-on-the-word-of-an-emptied-depot.md) |
| PROM-101 | stall | A lost delete of a moved row needs a release | Half a transaction is really lost: [PROM-101](bugs/prom-101-lost-delete-holds-the-old-scope.md) |
| PROM-78 | stall | A move splits a lost transaction | Likewise: [PROM-78](bugs/prom-78-move-splits-a-lost-transaction.md) |
| SYNC-7, STRICT-32 | stall | An emptied depot or a disowned tablet waits for an operator | [SYNC-7](bugs/sync-7-empty-depot-answers-early.md), [STRICT-32](bugs/strict-32-disowned-scopes-are-not-delivered.md) |
| LIMIT-19 | limit | An `08007` commit vanishes after a snapshot | As STRICT-11 |
| LIMIT-20 | limit | Waits for an operator | As SYNC-7 and STRICT-32 |
| LIMIT-21 | limit | A child of a key that two scopes have is refused | Either parent may be meant: [LIMIT-21](bugs/LIMIT-21-child-of-twins-in-two-scopes-is-refused.md) |
| LIMIT-23 | limit | A lost half waits for a release | Lost looks like late. A release now spares what is known to survive: [ending-waits](ending-waits.md) |
| LIMIT-27 | limit | A restored node repeats serial values | As STRICT-10 |
| B14, C15 | weaker | A lost half blocks, and a release or salvage shows parts | As LIMIT-23. The rest of the transaction exists nowhere |
| C75 | weaker | A lost large value reads `XX001` | As SYNC-42 |
| SCHEMA-1, 28, 50, 76 | loss | A write that a copy missed is erased unlisted | Drops are fixed: [removed-rows](removed-rows.md). A delete after an earlier transaction's export (28) is a limit in [Guarantees](../docs/guarantees.md) |
| PROM-3 | loss | `reached_depot()` stays true of a restored depot | `is_safe()` removes the harm: [letting-go-of-a-copy](letting-go-of-a-copy.md) |
| STORE-23, 162, 163 | wrong answer | A salvage revives a deleted row | `row_whose_only_delete_is_lost_reaches_a_new_tablet`; [Guarantees](../docs/guarantees.md) |
| SYNC-42, PROM-100 | loss | An attachment is lost with all its copies | PROM-100 is fixed: [custody-follows-the-file](custody-follows-the-file.md). Losing both copies is a limit in [Guarantees](../docs/guarantees.md) |
| SYNC-63 | wrong answer | A child stays in its old parent's scope | Its case is fixed. A parent in a scope that the child never visited is a limit in [Guarantees](../docs/guarantees.md) |
| PROM-18 | wrong answer | A row that 0.3.0 showed in part stays so | 0.3.0 did not record enough: [Upgrading](../docs/upgrading.md) |
| LIMIT-2 | limit | So does a delete after an export | As SCHEMA-28 |
| LIMIT-15 | limit | A salvage revives a deleted row | As STORE-23 |
| C10 | weaker | Damage leaves parts, and revives rows | As LIMIT-15 |
| C56, C57 | weaker | Unnoticed copies lose writes | As SCHEMA-28 |
| O20, O41 | default | `reached_depot()` is true of one copy, or a restored one | As PROM-3 |
| STORE-11 | wrong answer | A salvage shows the readable part of a transaction | The rest of the transaction exists nowhere, and the part is evidence too. It is listed: [STORE-11](bugs/store-11-losses-are-listed.md) |
| SCHEMA-5, 60, 72, 100, PROM-72 | wrong answer | A drop lists writes that were not lost | A node cannot know whether a row was copied: [Guarantees](../docs/guarantees.md) |
| KNOWN-9, STORE-80 | wrong answer | A stale node lists an overwritten update until a repair | [KNOWN-9](bugs/known-9-listed-update-without-bytes.md); [Guarantees](../docs/guarantees.md) |

## No bug

The requirements ask for it, or PostgreSQL does it too. For the promises this is one model's judgement, and nothing was run.

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| LEFT-32 | unexplained | Depots and a crew held each other's batches | Traced to a half that was really lost, which must not show: [promise-checks](promise-checks.md) |
| LEFT-41 | unexplained | One random statement took over 20 s | One of 18,000 timed out again, and took PostgreSQL over 90 s too |
| LIMIT-26 | limit | A fast clock wins, column by column | The requirements ask for last-writer-wins. Losers are listed |
| Q9 | default | Locks hold on one node | The requirements ask for offline writes |
| Q16 | default | Merges fire no triggers | Nor does PostgreSQL's logical replication, by default |
| Q17 | default | `DISABLE TRIGGER` holds everywhere | In PostgreSQL too it changes the table for every session |
| Q33 | default | Text is ordered by bytes | As PostgreSQL under `C` |
| S4 | default | TLS is only offered | As PostgreSQL |
| S5 | default | Files are not encrypted | As PostgreSQL |
| S8 | default | Tables start unscoped | The requirements ask that every node give the same results |
| O26 | default | Counters lose increments unless advice is applied | The requirements ask for last-writer-wins, and for every row to replicate |
| O32 | default | A wrong clock picks the winner | As LIMIT-26 |
| O38 | default | A shut-out node still commits | The requirements promise local durability, and refusal only in strict mode |
| STRICT-130 | wrong answer | A sequence gives a value that is in use | PostgreSQL does not skip a client's own keys either: `--case STRICT-130` |
| SQL-145, 171, 173 | wrong answer | A row that changes under a query is treated otherwise than in PostgreSQL | 171 is fixed. In the others PostgreSQL's answer fits no order of the transactions |
| Q10 | default | READ COMMITTED can choose other rows | As SQL-145 |
| Q28 | default | `GROUP BY` a duplicated key | PostgreSQL has no answer: `--case Q28` |
| Q34 | default | Collations are dropped | PostgreSQL has no answer: `--case Q34` |
| O19 | default | Keys repeat without `OWNED BY` | As STRICT-130 |

## Open, with an expected failure

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| SEC-19, 41 | hole | A latecomer deletes rows that 0.3.0 scoped | `a_latecomer_cannot_delete_rows_that_0_3_0_scoped_through_a_mates_first_copy`. 41 has none of its own |
| SEC-5 | hole | A thief makes fingerprints differ | `two_signed_cells_for_one_place_leave_no_difference` |
| SYNC-500 | stall | A half holds a crew's work from other depots | `half_holds_a_crews_unrelated_work_from_the_head_office` |
| SYNC-902 | stall | Regional depots wait for each other | Partly fixed. `a_ring_of_regional_depots_takes_such_a_write_from_one_with_no_room_for_cuts` |
| LEFT-17 | stall | No node in reach holds both ends of a row's way | `a_late_write_follows_its_row_through_two_regional_depots` |
| STORE-2 | stall | Compaction sticks on a tight disk | `compaction_by_levels_sticks_on_a_full_disk` |
| LEFT-18 | stall | Large merges swell the folder | `--case LEFT-18`, by hand. One fix failed |
| STRESS-3 | stall | Commits wait for a merge whose parent keeps moving | `commits_pass_a_merge_whose_rows_have_their_parent_moved_again_and_again` |
| LEFT-20 | stall | Work behind a mate cannot pass a held batch | `the_work_of_a_tablet_behind_a_mate_passes_a_half` |
| SYNC-18, 52 | stall | Lost bookkeeping needs a release | `the_old_half_of_a_move_can_be_lost_after_many_writers_rows_have_moved`. 52 was not reproduced |
| STRICT-100, 22 | stall | Moves wait beside a distrusted depot's change | `move_cannot_pass_beside_a_row_that_rests_on_a_late_change` |
| STORE-6 | stall | A damaged tablet refuses logins during a copy | `slow_copy_locks_a_damaged_tablet_out` |
| SYNC-1, 9, 10 | stall | Live sets start again, and must fit in memory | `a_live_set_arrives_over_connections_that_are_each_too_short_for_it`. The memory was not tried |
| PHOTO-23 | stall | Memory for each large value | `memory_grows_with_the_number_of_values` |
| STORE-13, 40 | stall | Damaged tablets with no depot wait | `two_damaged_tablets_wait_for_a_depot`, by hand. 40 was not tried |
| PHOTO-22 | promise | A moved row's old large values stay | `removed_photograph_of_a_moved_row_is_never_freed` |
| GROWTH-4 | cost | A table adds 8 kB to a first sync | `a_table_adds_little_to_a_first_sync` |
| SYNC-290 | cost | A move writes heads for each scope visited | `a_move_writes_no_more_heads_for_the_scopes_that_the_row_has_visited` |
| LIMIT-5 | limit | Moves stall with no full depot in reach | As LEFT-17 and SYNC-902. PROM-503 is fixed |
| LIMIT-7 | limit | A restored depot needs a release | As SYNC-18. PROM-101 has no fix |
| LIMIT-10 | limit | A half stops a crew between depots | As SYNC-500 |
| LIMIT-25 | limit | Revoked or distrusted work is held | As STRICT-100 |
| LIMIT-28 | limit | Damage loses sole copies, and locks a tablet out | As STORE-6. The loss is listed |
| LIMIT-29 | limit | What a stolen tablet can do | As SEC-19. SEC-43 and 45 have no test |
| CHECK-2 | check | The check of work that passes a half was narrowed | Both narrowings are undone. 9 of 3,000 seeds then fail by a needless wait: `a_row_that_was_shared_long_ago_holds_nobody_back` (SYNC-500) |
| B4, C20 | weaker | Moves hold batches, and fail regional reads | As LEFT-17 |
| B8 | weaker | Some commits wait for a merge | As STRESS-3. The waits of large commits and DDL have no expected failure |
| SYNC-312 | wrong answer | A full depot, or a fleet with 0.6.0, takes what is left of a salvaged node's transaction | `--case SYNC-312`, and `nor_does_a_row_that_has_returned_to_an_earlier_scope` |

## Open, no test

These are known to happen, and no test fails for them. LEFT-29 is an exception: it now has an expected failure. Some have a passing test that asserts the limit. "By design" is no proof that a fix is impossible.

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| SEC-45 | hole | A thief edits rows that it once held | It looks like honest offline work. A lapse of that right was not built: [SEC-45](bugs/sec-45-the-admitted-holes.md) |
| SYNC-114 | hole | Newly scoped rows stay everywhere until all have answered | By design: [closing](closing.md) |
| SEC-5, 6 | hole | A thief gets a new allowance through each node | [SEC-5](bugs/sec-5-stored-and-never-sent.md) |
| LEFT-19 | stall | Slow commits on an overloaded depot | Measured before, and not again |
| PHOTO-6, 9, 10, 32 | stall | A lost large value fails backups and scans | By design (`backup_that_lacks_a_value_says_so`): [PHOTO-10](bugs/photo-10-one-damaged-value-stops-all.md) |
| PROM-77, SYNC-60 | stall | A returned scope waits for the tablet's own writes | Chosen over a wrong answer: [PROM-77](bugs/prom-77-scope-comes-back-without-own-write.md) |
| LEFT-22 | stall | A dead depot keeps the right to change the schema | By design, until it is taken: [schema-ownership](schema-ownership.md) |
| LEFT-23 | stall | An endless INSERT under Wine | Seen before, and not run again: [embedding](embedding.md) |
| LEFT-25 | promise | 75 tablets took 80 s to show | A fix is in, and has not been timed as it stands: [after-0.4.0](after-0.4.0.md) |
| STRICT-2 | promise | Late tablets get few serial values | [growth](growth.md) |
| PROM-4, 300, SCHEMA-3, 113, 171, PHOTO-51, SQL-201, 240 | promise | Refusals that PostgreSQL does not have | They guard against wrong answers: [remainders](remainders.md) |
| LEFT-28 | promise | `PARTITION BY`, `ltree`, `$0` and PostGraphile 4 fail | Missing features: [real-schemas](real-schemas.md) |
| LEFT-29 | promise | An urgent move goes with the backlog | `urgent_move_goes_with_the_backlog`. One attempt failed: [urgent](urgent.md) |
| LEFT-30 | promise | Urgent work misses its targets from link-up | Not measured again: [urgent](urgent.md) |
| KNOWN-12 | promise | Fingerprints differ until a repair | [KNOWN-12](bugs/known-12-repair-crawls-through-a-chain.md) |
| False alarms | check | Seeds that fail by a checker's mistake | [SYNC-922](bugs/sync-922-the-check-does-not-excuse-a-promoted-tablets-lanes.md) and [SYNC-923](bugs/sync-923-the-check-misses-lanes-that-pass-during-a-salvage.md) are fixed. [PROM-84](bugs/prom-84-migrations-expect-a-value-that-no-depot-made.md), and seeds 7003 and 7011 of `record.py`, were not taken up |
| Fresh seeds | check | About one in 1,400 failed | Those seeds are under CHECK-3. Later sweeps have failed others: [open-reports](open-reports.md) |
| The fault run | check | Its blind spots | See CHECK-1 and 5. Nothing was added for forgotten attachments |
| The simulation | check | It missed planted bugs | It is stricter ([ending-waits](ending-waits.md)), but they were not planted again |
| Wide excuses | check | Checks that excuse more than their rules | See CHECK-7, 9, 10, 14 and 16 |
| Untested fixes | check | Ten fixes lack a directed test | None is known to have got one |
| LEFT-43 to 50; SYNC-13; ENGINE-7, STORE-2 | cost | The cost of joins, lost updates, repeated uploads, old records, merges, drops, the history, shared or throttled links, and notifying commits | No speed work was done |
| LIMIT-11 | limit | Newly scoped rows stay on every node | Orphans are now listed (`--case LIMIT-11`). The wait is SYNC-114 |
| CHECK-4 | check | Checks stop after a release or a salvage | Tears are now checked after a release, but not causes or policies: [second-reading](second-reading.md) |
| CHECK-7 | check | Missing causes are excused too widely | Narrowed, but an excuse still holds on every node: [second-reading](second-reading.md) |
| CHECK-8 | check | Two excuses for torn transactions | Unchanged. A second model had accepted them |
| CHECK-9 | check | The crossed check excuses gaps in the history | Unchanged |
| CHECK-10 | check | Wrong lost updates of deleted rows pass | Unchanged |
| CHECK-11 | check | Expected failures were rewritten to pass | SCHEMA-1, 28, 50, PROM-14 and STORE-23 have fixes or expected failures again. SEC-5's allowance has neither, and the others have no fix |
| CHECK-12 | check | Tests run at a raised priority | The restored depot's test no longer does. The link emulator still does |
| CHECK-13 | check | Random migrations never borrow the schema | Unchanged |
| CHECK-14 | check | The small Monday checks less | It now reads placed copies. Uploads are still unbounded when a depot dies |
| CHECK-15 | check | Too much may be listed | Not tightened |
| CHECK-16 | check | Unfreed photographs are excused | Not tightened |
| CHECK-17 | check | Doubts and some errors are accepted unverified | Not tightened |
| CHECK-18 | check | Three tests ask for less | Not restored |
| CHECK-19 | check | Many cases run only by hand | There are more now |
| CHECK-21 | check | Undo, collations and others met no faults in CI | Partly covered by those runs |
| CHECK-22 | check | Exclusion constraints and keyless parents meet no faults | No fault run was added |
| CHECK-23 | check | Sums, regional depots and others are not in the fault run | Partly covered by the recorders |
| CHECK-24 | check | No fault run forces pools or relays | `rush.py` does, outside CI |
| B1 | weaker | No partitioning | As LEFT-28 |
| B3 | weaker | Serials run out, and closed rows refuse writes | As STRICT-2 and SYNC-114 |
| B6 | weaker | Ranges cover heads, and items only in a repair | By design: [sync-rounds](sync-rounds.md) |
| B7 | weaker | A missed collection reads a scope's keys | By design: [collection](collection.md) |
| B15 | weaker | Nodes agree only within scopes, and not always in 60 s | By design, and LEFT-25 |
| B17 | weaker | Conflicts are judged among a node's own rows | By design: [conflicts](conflicts.md) |
| B18 | weaker | `08007` is committed, and some writes bypass strict mode | By design: [strict-mode](strict-mode.md) |
| C26 | weaker | Local tables differ between nodes | By design, for a table that is declared so |
| C44 | weaker | Only full depots list old entries | By design: [lost-updates](lost-updates.md) |
| C52 | weaker | Set-aside rows go with the visible row, and were in no dump | Dumps have them now ([LIMIT-22](bugs/LIMIT-22-dump-and-salvage-omit-rows.md)). Deleting or rekeying the visible row still deletes them, by design |
| C76 | weaker | Rows show before their attachments | By design, for a column that is declared so |
| C86 | weaker | Work across regions waits for the head office | By design: [regional-depots](regional-depots.md) |
| Q4 | default | Dumps lack values that are only listed | Unchanged |
| Q18 | default | A tablet's materialized view has only its rows | Unchanged |
| Q19 | default | Some administration survives ROLLBACK | Unchanged |
| S13 | default | A revoked depot's signature lasts 30 days | Unchanged. `distrust` ends it |
| S14 | default | A thief edits former rows | As SEC-45 |
| S15 | default | A row with a foretold key gets the child | Unchanged |
| S24 | default | Who reads overwritten values | Later tablets no longer do (LIMIT-14). Every login still does |
| S25 | default | The status page shows names, and has no TLS | Unchanged |
| O5 | default | A restore loses commits that no peer has | No copy of them is left. The backup's logins still return |
| O7 | default | A backup without `--as-seed` makes a clone | Unchanged |
| O21 | default | An import misses later writes, shows half-filled tables, and has no TLS | Unchanged |
| O25 | default | Imported partitions take any row | Unchanged |
| O28 | default | The export has no TLS or attachments | Unchanged |
| O31 | default | An unpackaged node founds its own fleet | Unchanged |

## Not tried

These were reasoned, or seen once, and nobody has tried to reproduce them since. They count as open.

| row | kind | what | test, page or reason |
| --- | --- | --- | --- |
| LEFT-5 | loss | Durability on Windows | Only ever run under Wine |
| SEC-43 | hole | A relay alters rows | [SEC-43](bugs/sec-43-last-writes-lost-with-a-mate.md) |
| SEC-40, 220 | hole | A tablet's old definitions keep a depot's reach | [schema-rights](schema-rights.md) |
| LEFT-13 | hole | A thief keeps its old scopes from lapsing | [open-reports](open-reports.md) |
| LEFT-14 | hole | A forged time blocks an honest tablet | [stamps](stamps.md) |
| PHOTO-10, SEC-17 | hole | A planted large value fails queries | [SEC-17](bugs/sec-17-a-false-attachment.md) |
| SEC-15, STORE-64, 220 | hole | A thief foretells ids, or edits a salvage's list | [SEC-15](bugs/sec-15-rows-born-deleted.md) |
| STORE-130 | hole | A forged credential starts a trial salvage | [STORE-130](bugs/store-130-a-trial-for-a-tablet.md) |
| SEC-9, 171 | hole | A stolen invite joins, or an invite beats `set_scopes` | [SEC-9](bugs/sec-9-a-planted-key-is-given-scopes.md) |
| SEC-42, PHOTO-29 | hole | Old entries and spared values leak | [SEC-42](bugs/sec-42-a-tablet-hides-lost-attachments.md) |
| LEFT-15 | hole | Scopes' 24-bit hashes collide | [row-identity](row-identity.md) |
| LEFT-16 | hole | A watcher follows a connection id | [discovery](discovery.md) |
| STRESS-3, the rest | stall | A small commit drags newly merged children | [STRESS-3](bugs/stress-3-a-moved-parent-stalled-every-merge.md) |
| LEFT-24 | stall | A restart waits for a large merge | [embedding](embedding.md) |
| SEC-1 | stall | A thread panics at one row for ever | No such row is known |
| STORE-133 | promise | A repair reads a whole scope's keys | [STORE-133](bugs/store-133-every-repair-surveyed-its-scope.md) |
| STRICT-1 | promise | An honest tablet is disowned | [STRICT-1](bugs/strict-1-witnessed-certificate-taken-for-news.md) |
| LEFT-31 | promise | A strict commit took 5.6 s under overload | [promise-checks-0.3](promise-checks-0.3.md) |
| PHOTO-201, 202 | promise | Parts of large values outlive their rows | [PHOTO-202](bugs/photo-202-part-of-a-value-outlives-its-row.md) |
| LEFT-34 | unexplained | 26 of 15,507 seeds failed | Not traced one by one. A later sweep failed 3 of 25,782: [full-size](full-size.md) |
| LEFT-35 | unexplained | Old seeds tore a transaction or lost a row | They pass on later code, with no cause named: [fault-runs](fault-runs.md) |
| LEFT-36 | unexplained | A tablet held a batch for good in two old seeds | [SYNC-900](bugs/sync-900-a-doubt-that-no-head-named.md) fits, unproved |
| PROM-101 | unexplained | A needless wait in fault seed 710001 | [PROM-101](bugs/prom-101-lost-delete-holds-the-old-scope.md) |
| LEFT-38 | unexplained | Endless rounds or kept tombstones in four old seeds | [collection](collection.md) |
| LEFT-39 | unexplained | Three oddities of old fault runs | [fault-runs](fault-runs.md) |
| SEC-46, PROM-222, PHOTO-201 | unexplained | Closed on an inferred cause | [PROM-222](bugs/prom-222-a-row-that-two-depots-scope-goes-back.md) |
| LEFT-40 | unexplained | A depot gave up its relays | [rush](rush.md) |
| OTHER-4, STORE-2 | unexplained | Tests that failed once | [OTHER-4](bugs/other-4-tests-that-failed-now-and-then.md) |
| LEFT-42 | unexplained | Tests that failed on ARM or under Wine | [embedding](embedding.md) |
| LIMIT-30 | limit | A forged time blocks a tablet | As LEFT-14 |
| CHECK-6 | check | Pinned seeds may miss their bugs | Nobody has checked |
| S9 | default | Older tablets may change the schema | As SEC-40 |
