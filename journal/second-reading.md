# A second reading of the tests that changed for 0.4.0

These verdicts are a model's. It wrote none of the changes, and read the whole difference of `tests/`, `crates/*/tests` and `crates/lab` since 0bc5a411.
It asked of each changed test whether it is as strict as before, or weaker only by what a new rule says. It last read cb844e5b.

## Weaker than its rule allows, and now strict again

| test | what was lost | now |
| --- | --- | --- |
| The fault run's checker | Any write could fail with `55P03` for the right to change the schema, though rows never wait for it. | A writer's transaction must have sent DDL. The clients of the gauges record no statements, and keep the wider excuse. |
| `record.py`, D26 | Any entry for `limits` passed, once two nodes had migrated it in any way. | A drop must have followed both. It still does not check which values are listed. |
| The saved fleets | A destroyed member was revoked before anything was compared, which hid all that waits for it. | First the full depots must give every old answer but `siding.rules`, and the others all that closed rows do not touch. Rows that the old release scoped must be writable. This showed that a tablet lists a closed child whose parent is in another scope, which is the documented rule for keys across scopes. |
| PROM-18's test in the store | It was deleted, though unsent work of 0.3.0 still meets the bug. | An expected failure again, and a known issue. |
| `a_move_writes_no_more_for_the_scopes_…` | Heads may now grow with the scopes that a row has visited. No rule asks for that. | An expected failure, [SYNC-290](bugs/sync-290-a-move-writes-for-each-scope-visited.md). |
| SYNC-63's two open cases | They pass because the child is closed. The same steps fail if it goes from one rule to another. | That form is an expected failure, and a known issue. |
| `mates_pass_a_spared_value_…` | It watched for the leak for 10 s, not 60. | 60 s. It passes. |
| PHOTO-21's case | It would pass if the row never moved. | It requires the move. |
| `keys_that_a_second_restore_repeats_are_listed` | It would pass if no key were repeated. | It requires a repeat, which 100,000 keys make certain. |

## Weaker by exactly a rule

| tests | rule |
| --- | --- |
| 32 cases of copies and exports, `shared_inputs.sql`, D16 in `record.py` | A late write is listed even if it was read. Every step still runs, and nothing that was listed has stopped being so. |
| SCHEMA-2, 70, 133, 165, 241 and 243; two transcripts | After a fork a definition is bound anew, or dropped and listed. A real dump must now restore, which is stricter. SCHEMA-65's case has little left to show, since such indexes are dropped. |
| 42 cases and one test of a tablet's DDL | Only a full depot changes the schema. Each began with an invite that is now refused. |
| `take_schema` in cases, transcripts, the model and both fault runs | They fork as before. Half of the fault runs' changes borrow the right instead, by their ids, so no random draw has moved. |
| `ledger/causes.rs`, `a_move_waits_for_what_it_could_read_…` | A scope that rows only left counts as read (SYNC-18). One with any other write is checked as before. |
| PROM-18, 222, SYNC-61, 62, 114, PHOTO-1, 29, SEC-19 and 41; one test of a late edit | Closed rows are public and cannot be changed. SYNC-61 no longer has an edit that the moving depot missed, which the roll call rules out. |
| `PhotosFreed`, `assert_no_value_outlives_its_row` | A lost update keeps its value. Only the values that are listed are excused. |
| Tests of freeing, with `--history-days 0` | The assertions are the same. But the simulation and four fault seeds in five, CI's among them, now run without the default history. |
| STRICT-11's case; the fault run's discarding of interrupted commits | The copy is kept in `siding.interrupted_commits`, and the case now settles it and finds the row. The run discards such copies only after its checks of agreement, as it does those in doubt. |
| STORE-40's test, `a_row_that_was_collected_before_a_first_copy_…` | No head covers a lost delete. So a node that has had the delete must call before a stale one loses the row, which is a stated limit. The mate's case needs no release now, which is stricter. |
| `a_late_write_that_only_one_node_can_tell_…` | A depot remembers what it collected, so the collector is now a tablet. The assertions are the same. |
| The cases of PROM-81 and PHOTO-130 | A signed revocation stands. All must agree on it, and a new invite must end it. |
| The model, and `reassigned` in SCHEMA-290's case | A cascade spares a listed child. The model still compares every row after a delete. |

New kinds of migration, and edits in the simulation, change what a seed does. So an old failure's seed may no longer replay that failure. No seed was removed.

The load of moves, which is itself new, had links that could not be built, and now has a field's. It no longer prompts any sync, which is stricter.

## Closed only by a rewritten case

Each of these is a limit in docs/guarantees.md, and no fix: SCHEMA-1, 28, 50 and 71, STRICT-10, and SEC-5's allowance. These were missing there, and have been added:

- PROM-4 and SQL-201, whose statements are now refused.
- `a_copy_from_before_the_first_peer_can_give_a_table_its_scope`. The fleet's edit and delete used to be applied, and are now only listed. That follows from "nothing waits on a node with no other member", and it is a step back.
- A change of the schema on a depot that must borrow the right can wait for a merge. Its test now takes the schema first.

PROM-14, STRICT-32, SYNC-7 and STORE-23 did ask for the impossible. In each, no copy is left, or the node sees the same bytes in a history where going on would be wrong.
Their tests now demand the wait or the listed loss, and the way out. All four are limits in the guarantees.

## PROM-78's workload

The test was wrong, and the narrowing is accepted. It demanded agreement with no `siding.release` after half of a transaction was lost, which the guarantees rule out.
The rows that the doomed depot now leaves alone are those that others can move: tags belong only to roaming cells. A case has the wait, the release and the entry.
No fault run now loses a depot's own write to a row that moves. `record.py` still has the false premise, which is a known issue.

## PROM-221

Not proved, and back among the known issues. STRESS-2 fits well: a tablet had been restarted just after a large commit, and 304 s is close to the 310 s of a sixth challenge.
But the seed passed five times before the fix too, so one pass after it shows nothing.

## From 0bba45e7 to a979ad43

Another model read these, and had written none of them. Four checks of lost values were narrowed so that seeds would pass. No rule asks for any of the four.

| check | verdict | now |
| --- | --- | --- |
| `find_unlike_list` skips a collected row that lies in several scopes. | It hides a wrong answer: a tablet lists for good what its depot knows to be ended. It would also excuse a tablet that lists less. | An expected failure, [SYNC-321](bugs/sync-321-a-collected-row-lists-ended-values.md). |
| `assert_lost_values_are_listed` allows extra entries of a row with a death record's stand-in. | The same bug. A lost value must still be listed. Three usual seeds failed in that way without a stand-in. | Two of those are pinned, each for one transaction, and are expected failures. |
| `find_replaced_and_listed` skips a value beside a settled transaction, if its author edited the row again. | It hides a passing wrong answer, whose cause is a guess. The check at the end of a run has no such excuse. | An expected failure, [SYNC-322](bugs/sync-322-a-settled-transaction-without-its-mark.md). |
| `assert_no_value_outlives_its_row` skips a collected row's beaten values. | No answer is wrong, but a deleted value stays on disk. | Part of SYNC-321, with no test of its own. |
| `strictness.rs` accepts a commit that fails with `RowHasLeft`. | It follows SYNC-312's rule, and the transaction counts as not committed. Nothing checks that the row had really left. | |
| The new cases of KNOWN-2, PROM-300, SEC-310 and SYNC-310 to 312 | They only add checks. | |
| `crossed_check.py`, which is new | It allows any extra entry of a deleted row, so it cannot see SYNC-321. | |

The pins, and the switch that turns the excuses off, are that reader's own, and have had no second reading.

## Two later changes

These verdicts are a model's too, and it wrote neither change.

- `django_migrates_on_two_depots_at_once` lets a run end in Django's error for a duplicate. That is the limit in docs/schema.md, and the case now demands that the duplicate exists and that nothing else is listed. Accepted.
- The fault run's `PhotosFreed` also exempts a moved row's value for as long as the depot lists that very value as lost. That is PHOTO-22, which was exempt until the row's delete, and a lost value now outlives that. Accepted, and it must go with that bug.

## Steps, relays, urgent transactions and the depots' history

Another model read the diff of each changed check since 5771458f that is named here, and had written none of them.

**Weaker, and made strict again.** `settle_a_copy` excused every doubt of a tablet for the rest of a run, once it was in doubt after any settle. Now a doubt is excused only if that settle
began it, and brought a row back to that scope from one that the node lacks. The excuse names the two scopes, and ends with the doubt unless a backup may have it too.
The 78 usual seeds of `settled_late` and of `any_mixture` pass. It was not counted whether any of them needs the excuse. This change has had no second reading.

**Weaker, and accepted.**

| check | what it no longer shows | why it stands |
| --- | --- | --- |
| `resuming_lists_no_lanes_however_many_differ`, now without cuts | Its limit does not hold by default: steps cost a tenth more there. | The protocol's page states that cost, and a new test bounds it. |
| The simulation makes cuts in six seeds of seven. | A pinned seed may no longer reach the state that it was pinned for. Nobody has checked which still do. | No check has changed. Only a scripted test keeps such a state. |
| `ledger/causes.rs` | In runs with urgent transactions, no reissued one need come with what it overwrote. That takes in those which only passed a held batch, and which must. | All other runs still demand it. Inserts and locks are demanded in all. |
| `simulation/restored.rs` | In the same runs, none of a tablet's work must arrive if it has more of the schema than the depot. | That is the limit in docs/backups.md. |
| `assert_deleted_photos_are_freed` in `simulation/photos.rs` | With a regional keeper, any node may keep an overwritten attachment of a row that has left it. | Only the new variant has one. docs/regional-depots.md states the limit for depots, and the excuse is wider than that. |
| "no-scan" in `history_is_searched_by_row_and_by_transaction` | A search may read 200 keys and not 50, and only once the index has caught up. | The index is now made later. A search by transaction is bounded too. |
| Cases of freeing, with `--history-days 0` on every depot | That a peer's deleted value is freed by default. | It is now kept for undo. `history_keeps_large_values_through_collection_and_a_restore` reads it back. |
| D57 in `crossed_check.py` | It reads no inserts and no beaten values. A regional depot may name no author. | Each entry must now name its author, and a tablet still has only its own. |
| The small Monday in `benchmarks.rs` | That rows are uploaded at most twice when a depot is killed. | That depended on the moment of the kill. `tablet_that_names_two_depots_uploads_once` has the case with no kill. |
| D68 in `regional_check.py` | An undo may put nothing back if two transactions deleted that row. It does not check that the other was the later. | docs/history.md has the rule. Any other undo must bring the whole row back, once. |

**As strict as before.**

| check | why |
| --- | --- |
| SYNC-250's case | The depot is cut off, so that it cannot pass the tablet on. Every check stays, and one is added. The last reads only the depot's row for `in_sync`, and still all rows for errors. |
| `find_torn`, for the old half of a move | It is excused only where the node has no cell of the row. The new half is checked as before, and a scripted test has the late arrival. |
| `count_waits` before a change of scopes | It only gives a regional depot the excuse that the next look would have given. That excuse has always lasted for the run. |
| `…_partly_overwritten_arrives_as_it_was_committed` | The design has changed, and it now checks both rows. |
| `relays.rs` | One test went with its mechanism. The other has lost its 3 s of grace. |
| `cut_off_amid_values`, a resumed transfer behind a large value, and the wait in `no_node_with_scopes_changes_the_schema` | Only the set-up has changed. The first two do not cover a backlog in steps. |
| The simulation's membership, and `as_of_today` | They follow regional depots' new rights, which the changelog has. The simulation's lets them sign any row of the catalog, which is more than the real one does. |
| The other cases of the history, and SCHEMA-1, 28 and 50 | They select the entries that they used to see. |
| `recorded_uploads_replay_to_the_right_rows` | Its assertions are the same, now in steps. |
| The excuses for SYNC-321, 322 and 600 | They are gone. |

## Passing lanes, merge policies and small commits

**Weaker.**

| check | what it no longer demands | why that is right, or is not |
| --- | --- | --- |
| `ledger/causes.rs` | That a transaction shows with all that it could have read, once it has shown without on a depot that held a regional depot's batch. | That is the new rule in docs/guarantees.md. The excuse is wider: it does not ask that the missing write is in the held batch, and then holds on every node. Overwrites, inserts and locks are still demanded. |
| `crossed_check.py`, D41 | That no write of the policies' table fails with 55000 "closed". | One of its rows leaves the global scope, which gives that error. The excuse covers its other rows too. No older kind of write has it. |

**As strict as before.**

| check | why |
| --- | --- |
| `find_torn`, with `is_counted` | It only adds ways for a write to be shown and to be missing. |
| The simulated dismissal skips live tallies, and `crossed_load.py` leaves `bins` out of its listing. | No older run has either. |
| The damaged mate in `returning.rs` | Its assertions are the same, and it has a second size. Its batches are now in one piece, which a single row's were anyway. |
| SQL-83's case | It still demands 53200 of sums that outgrow the limit. Groups that start large now wait on disk, so its own start small. |
| Making `pay` local | It is still refused, now for its parent and not because the mode was missing. |

## Mondays, hand-overs and collected rows

A model that wrote none of them read the other changes to existing checks since 8bd4d744.

**Weaker, and made strict again.** The small Monday asked each depot which regions it shows, and checked only those. One that showed none would have passed.
Each must now show the regions of its invite. Its placed ones are still taken on its word. This change has had no second reading.

**Weaker, and accepted.**

| check | what it no longer shows | why it stands |
| --- | --- | --- |
| `is_collected`, with `was_collected_unmoved` | That a write is there, once any node has collected a later delete in its scope. | The row must be deleted on this node too, and have no root in that scope, so its table shows the same either way. |
| `release_all` | That a tablet's wait for what it has handed over ends by itself. It does not ask whether that write was really lost, and any release ends the checks of halves and causes. | Only runs that lose a depot release, and the guarantees tell an operator to. |
| `an_idle_tablet_tells_a_restored_depot_…`, whose nodes now run before other programs | That it holds on starved cores. There it failed. | The guarantees give a peer 2 s to call. That is a limit, and no fix. |
| `record.py` lets `dismiss` fail with `55000`. | That a dismissal of a closed row of `later` works off the full depots. | docs/lost-updates.md has that rule, and the error must name the table as closed. |

**As strict as before.**

| check | why |
| --- | --- |
| The small Monday's size and `absent_after` | It has 12 tablets for 9, and the same 4 depots and regions. It set no `absent_after` before, and now also demands new copies for the dead depot's. |
| The new known differences in `values/oracle.rs` | They name new types and functions. The order of `tsvector` and `tsquery` is not compared, which docs/text.md states. |
| `polygon`, `xmlcomment` and `<>` as examples of what is refused | The old examples now work. |
| `ddl/advice.sql` | Notices are off for one statement, which has a new one. |
| `strictness.rs`, the simulation's index, and the roles in `chunk/tests.rs` | The first has a longer message, and the others cover more. |
| `crossed_load.py` leaves `labels` out of its listing. | No older run has that table. |

## What that reading left

Another model read these, and had written none of them. It ran none. It agrees with the verdicts above on `dismiss` and on the idle tablet.

| check | as strict? | why |
| --- | --- | --- |
| Each depot of a Monday must show its own regions (81c4c8c6). | Stricter than just before, but **weaker than at 8bd4d744**. | It only adds a demand, with the list that the invite was made from. But the final check of rows used to take both copies of a region from the plan. It still skips a placed copy that shows none of its region's pulses. Of a copy from before the morning, only the arrival of each week is then checked, and of a later one nothing. It should also demand the regions that `siding.placement` has for that depot. |
| The link emulator's threads run before other programs. | Yes. | No limit, seed or link has changed, and links keep closer to their stated delays. But no test now meets the chance delays of a starved link. Where the system refuses the priority, nothing says so. |
| One more client on each writing node of `regional.py` and `crossed.py` | Yes. | The older clients keep their weights, pauses and limits, and `kind not in DDL` makes the same kinds of theirs urgent. The load is higher, so an old seed is another run. |
| `crossed_load.py` leaves `labels` out of its listing. | Yes, but the new table's check has a gap. | `regional_indexes.py` checks that no key shows twice and that searches agree with a scan. Nodes' lists are compared with each other, but nothing checks that the rows which are set aside are in them, which is half of D83. |
| `return --postgres` counts IP bytes, and not TCP's payload. | Yes. | Every row is still verified. PostgreSQL's bytes now include headers and acknowledgements, so they cannot be compared with its earlier ones. |
| STORE-21's two older cases of a power cut | Yes, on the path that they still take. | They are unchanged, but make a run's first commit of its size, for whose copy the watermark has no room yet. The usual path has two new cases and three new tests in `damage.rs`. Those spoil the record alone, tear both it and its copy, and spoil both. |

## From c5757dc3 to the release

A model that wrote none of these changes read them. Its own four repairs, in the first table, have had no second reading.

**Weaker, and made strict again.**

| check | what was lost | now |
| --- | --- | --- |
| The benchmarks' watchers and steady writer outlast a node's own restart. | Only the group runs counted restarts. `return`, `live`, `fleet`, `monday` and others would have passed although a node had restarted before its clock stopped. | Every check of rows on ordinary disks, and `live`, fails if the node's log has a restart. |
| `ledger/causes.rs`, from before | One transaction that had passed a held batch was excused for everything that it could have read, on every node. | Each missing write must be on a regional depot that this depot holds back. Other nodes are excused only for that pair of transactions. The usual seeds of `halved`, `without_the_head_office` and `when_crossed` pass, as does SYNC-923's. |
| `55000` for `dismiss` in `record.py`, from before | Any dismissal of a row of `later` could fail off the full depots. | A transaction that sets the rule must have begun and not failed, and the row must have been inserted by a node that had no rule. That the row is *still* closed is not checked. |
| `55000` for writes of `later` there | The error could name any table, at any time. | It must name `later`, and follow such a transaction. |

**Weaker, and accepted.**

| check | what it no longer shows | why it stands |
| --- | --- | --- |
| `keep_apart_from_moves` in `record.py` | What follows when a folder is lost with its own write of a row that has moved. | That loses half of a transaction, after which the guarantees ask for `siding.release`. The checker is unchanged. The narrowing lasts only while a folder is about to go, and is less than that of the option which it replaces. |
| `kept_for_lost_backlogs` in the simulation | That no tombstone is left, in runs with losses. | docs/collection.md has the rule, and exactly that many must be left. It repeats the node's own reasoning, so it would not notice a mistake in that. |
| "Keeps tombstones" in the fault run | That those which `siding.collection` calls `kept` are collected. | It is the same rule. The run trusts the node's figure, which only the simulation checks. |
| A settled copy's doubt in `waits.rs` | That a tablet has no doubt about the scope to which such a row has moved on. | It needs an excused doubt of the same tablet and origin, and ends with the doubt. It is wider than its reason, since any row that has been in the first scope will do. |
| The rolling upgrade, from 0.1.0 only | That both sides say which node to upgrade. | docs/upgrading.md states the limit. Nothing was checked for 0.1.0 before. |

**As strict as before, or stricter.**

| check | why |
| --- | --- |
| `check_whole(0)` after a salvage | It adds a check of the depot. That can enter an excuse, but only one that a check at any other moment would. |
| The last check of a Monday | It now demands and reads the placed copies, and two live ones of each region, which closes the gap named above. |
| "Most crossed and not shown" in `windows` | It subtracts the smaller of the old figure and a new one. |
| The rings of SYNC-902, and `lone_node_of_0_1_0` | Two expected failures now have to pass, with the same steps. The case only gains checks. |
| `is_lost_successor` in the fault run | It is this reader's own, and another model read it. It excuses only a note that its own node had replaced, with one that a deleter saw and that was then lost. |
| The saved fleet of 0.1.0 | It was an expected failure. A `_row_id` must follow the documented conversion, and only its six new digits are not compared. |
| `damaged_folder_of_0_1_0_is_refused_unchanged` | It replaces the case in which a sound folder was refused, and still demands an unchanged folder. |

## A move of a collected row

Seed 5375091 of `urgent_transactions_among_moves_tear_nothing` failed in `ledger/causes.rs`. The model that changed the check wrote this. Its second reading is [below](#the-fixes-after-that).

A depot deleted a row in C. Another, unaware, moved it to B in transaction 76. A tablet of A and B got both, and collected the tombstone. It then passed 76 and its successor 83 to a tablet of B and C, which already had the delete.
That tablet lacked 76's location cell, so the check said that 83 had come without its cause. The row is deleted there with or without that cell, and the rest of 76 had come.

The check already excused such a write if the node itself had collected the row. It now also excuses a move, and no other write, if the node has the very delete that some node has collected.
That is weaker by one cell of a deleted row. The seed then passes every other check, and all nodes agree in the end.

## Cells that a depot has passed

The repair of `ledger/causes.rs` above was stricter than the guarantees: it failed a tablet for a write that its depot had lawfully passed, if the depot's own rows did not miss that write ([SYNC-975](bugs/sync-975-the-check-misses-what-a-depot-passed.md)).
The new excuse needs the same evidence as the old one, a regional depot that is held back and has the write. It also needs the depot's head to be short of that write, and it covers one cell for one transaction.
What a transaction overwrote, deleted or locked is still never excused. Its second reading is [below](#the-fixes-after-that).

## The last fixes to the product

A model that wrote none of them read these, from c5757dc3 to affab415. Its own fixes, of PROM-801 and STRICT-140, are below.

| change | what was asked | verdict |
| --- | --- | --- |
| STRICT-110, in `strict/prepared.rs` | Does anything else take one cell for a whole transaction? | Yes: settling did, and after a release even the writer's own cell is no proof. That is [STRICT-140](bugs/strict-140-settling-after-a-release.md), now fixed. Within one scope, settling still takes an erasure or a move's copy as proof. No history was found in which that is wrong. |
| The thread of commits | Can there be two leaders or none, a blocked answer, or a thread that outlives the store? | Nothing found. The lead is given up under the lock that adds requests. A caller's channel is empty whenever it is sent to. A group's panic is caught, and the queue joins its thread. |
| PROM-660, `origin_for` | Can two placers share a former writer, or can it count a place twice? | Nothing found. Each size has its own writers and its own lock, and a group with two writers is split before anything is written. |
| `read/sweep.rs` | Can a kept cursor skip a pack, or an error leave a row half read? | Nothing found. A stretch that begins in the last one's window seeks again. An error drops the cursor, and unsettled rows are forgotten and looked up. |
| `fingerprint/batch.rs` | Are the hashes the same on every platform, and is any sum read before its items are hashed? | Nothing found. The flags are those of a keyed hash of one chunk, the byte order is explicit, and the library's portable and NEON entries take any number of whole blocks. Sums are read only after `finish`. It was read, and not run, for ARM and Windows. The library does not promise these functions, so only `Cargo.lock` and the batch's test guard an update. |

## STRICT-140, and a check of photographs

A model that had not written b9bcc923 read it, and found that a moved row still passed for a scope that had not come. That is [STRICT-141](bugs/strict-141-a-moved-row-passed-for-two-scopes.md), now fixed.
The stated cost did not show in the one history that was tried: an insert is settled, deleted, and settled on a second peer after a collection. Its tombstone had stayed. That is now a test.

The same model changed one check. That change, and its fixes of STRICT-141 and [STORE-141](bugs/store-141-a-sound-table-had-a-gap.md), are in the next section.

In seed 5565045 of the urgent runs, two tablets kept a file. They had got it as an ordinary value. It was then written again as an attachment, its row left their scope, and it was overwritten there.
A node has custody of a value that becomes an attachment, so it waits for a second keeper's word, as an author does ([PHOTO-131](bugs/photo-131-freed-on-one-keepers-word.md)). That fleet has one keeper.
The check excused only authors and former keepers, and so asked for the loss that PHOTO-131 ended.

It now also excuses a value that was once written as an ordinary one and is an attachment on that node. The other conditions stay: there is one keeper, and the node's own row still refers to the file and has left.
That is wider than its reason by a reader's copy of such a value. With two keepers the check is unchanged. A new test runs the seed, adds a second keeper, and demands that the files go.

## The fixes after that

Another model read these, and had written none of them. It also ran throwaway cases on real nodes, once each, on a build with the fixes of PROM-800 to 802 and of the converter. Those showed no loss and no wrong answer.

| change | what was asked | verdict |
| --- | --- | --- |
| PROM-801 (75fba8bd) | Can a place be given to the wrong change of a group? | Sound, by reading. A change's reach has only places that it took, and the changes are in order, so the first that covers a place took it. A cell that was already stored is nobody's. |
| PROM-800 (e5ede1f0) | Does it refuse ordinary commits, or miss another way to a new id? | Sound. Local and temporary tables, a transaction's own inserts, and open updates of rows that have left the tablet's scopes still commit. An open delete, and an update across a rule that is removed and set again, get `40001`. So does an open `DROP COLUMN` if one row was deleted and collected meanwhile. The manual lacked these refusals, and now has them. |
| PROM-802 (630c984e) | What else can an urgent delete pass? | Sound. Nine variants listed no conflict early. They had changes of type, drops of edited, raced, summed and cascaded columns, and plain overwrites. The delete still passed the backlog in the three with no DDL. |
| PROM-860 (cae1be2e) | Is a grave now closed that has left the global scope? | Sound, by reading. `is_closed` still asks that the row's present scope be the global one, so graves now follow the rule of live rows. |
| STRICT-140 (b9bcc923) | Does a second settling bring back collected rows, as its page fears? | Not in two cases, with one scope and with two. Two depots had a copy, and the second settled it after the row was collected. The row stayed deleted. This reading missed STRICT-141. |
| Forgotten roots (4cf88ccd, fc9ac4b5) | Does a later move make such a row pass for collected again? | Nothing found. The saved lone node's rows were moved, put under their first rule, moved again and unscoped. Each time, tombstones were collected and a depot and a tablet enrolled, and all nine nodes kept all rows. Only rows of 0.1.0 take the new paths. The fix's price, a deleted row that may come back, is a known issue with no test. The number UPGRADE-21 was already taken by [another bug](bugs/upgrade-21-queries-left-out-an-unreadable-column.md). |
| "Keeps tombstones" in the fault run (c8f02968) | Is it as strict? | **Weaker, and accepted.** The old check demanded more than docs/collection.md promises. The sweep counts a tombstone as `kept` only if it is due and `may_need` holds it, so a stalled roll call still fails. A `may_need` that keeps too much would pass. So would one that never lets go, and that seeds 7808 and 7814 failed only for this rule is reasoned. The figure is in memory, and is 0 from a restart until the next sweep, which errs towards failing. |
| SYNC-970 (215187f3) | Is any parent left whose children nobody looks at? | Sound, by reading. If the parent had wandered before the merge, its moved child is looked at. If it first wanders in the merge, it now looks for its children. The change only adds such looks. It does not search for children that were stranded earlier. |
| `passed_cells` in the simulation (b53e1e51) | Is it as strict? | **Slightly weaker, and accepted.** The guarantees allow what it excuses. It needs a held-back regional depot that has the cell beyond the depot's head, and covers one cell that one transaction could read. Like the older excuse, it then holds on every node, and not only behind that depot. |
| `is_collected_move` in the simulation (31c2eaef) | Is it as strict? | **Slightly weaker, and accepted.** It excuses only the relocation of a row that this node shows as deleted, by the very delete that some node has collected. The move's other writes are still demanded. It does not ask that the collector be this node's source, nor in which scope the grave's entries are listed. |
| `has_become_attachment` in the simulation (f7f1ac04) | Is it as strict? | **Slightly weaker, and accepted.** `blobs/custody.rs` states that rule. It excuses only a file that stays, and never one that is lost. |
| STORE-141 (96bb538d) | Can it drop a real block of data? | Sound, by reading. Data comes first in a table, and the same figure already decided whether its last block had been found. |
| STRICT-141 (96bb538d) | What if the half that has come has no value? | **It undid part of STRICT-140**, by reading. A half that only deletes left `shown` empty, as if nothing had come. `is_worth_keeping` then dropped the only copy of the other half, once the writer came back without the outcome. |
| The fix of that (d5892618) | Does it drop or settle anything that it did not before? | Sound, by reading. A copy is now also kept if a held scope lacks one of its values and no head there covers it. That can only keep more copies, and settling decides as before. Its test has that history. |

The 13 expected failures and the 13 lines in the first three tables of docs/known-issues.md match one to one. What is left of SEC-41 shares the line of SEC-19, and has no test of its own.

## The record and the simulation's ledger, from c5757dc3 to f76e016a

These verdicts are a model's readings of diffs. It wrote none of the changes, and ran none of these tests. It read the whole difference of `tests/cases/record.py`, and of `ledger.rs`, `ledger/` and `simulation.rs`
in `crates/sync/tests/sync`, with the helpers that the changed lines call. Each check is compared with its state at c5757dc3. That covers three of the four repairs that [had no second reading](#from-c5757dc3-to-the-release), but not that of the benchmarks' watchers.

Four changes are weaker. Three follow a documented rule, and the fourth excuses a cell of a row that is deleted anyway. None needs undoing.

**Weaker.**

| change | verdict | what it leaves unchecked |
| --- | --- | --- |
| `keep_apart_from_moves` in `record.py` | It narrows the workload, and leaves the checker alone. It follows a rule: a lost half [waits for `siding.release`](../docs/troubleshooting.md#when-half-a-transaction-is-missing). The earlier reading compared it with `--without lost_deletes`, but that was off by default and spared only deletes. This is always on and covers every kind of write, so the default run is narrower than it was. | Any fault, and not only the wait, that follows when a folder of several scopes is lost with its own write of a moved row. No option brings those writes back. It is wider than its reason, since a move that rolled back counts too. A passing run is therefore no evidence about PROM-78 or PROM-101. |
| `kept_for_lost_backlogs` | It follows the first of [collection's limits](../docs/collection.md#limits). It applies only to runs with losses, and the count must be exact. | The count is one sum over all nodes, so one too many here could hide one too few there. This check never sees those tombstones go. |
| `passed_cells` | It follows the [guarantee's limit](../docs/guarantees.md#whole-transactions) for a transaction that passes a held-back batch. It excuses only what could be read, and never what was overwritten or locked. | The excuse holds on every node, and not only behind the depot that held the batch. |
| `is_collected_move` | The guarantee's limits do not name it. It is accepted because the row is deleted on this node with or without that cell, by the very delete that some node has collected. The move's other writes are still demanded. | That the node which collected the row was this node's source. |

**As strict, or stricter.**

| change | verdict |
| --- | --- |
| `55000` for writes of `later` | Stricter. The error must name that table, and follow the start of a transaction that sets its rule and has not failed. |
| `55000` for `dismiss`, with `had_rule` and `of_row` | Stricter. The row must also have been inserted with no rule in sight. A row that is refused after it should have reopened still passes, as before. |
| `--without lost_deletes` is gone | No check changes. Names are not validated, so that one is now ignored. |
| `excused` and `has_listed_loss` | Stricter. Any release used to switch off `find_torn` and `find_half`. Now only a salvage's listed loss does, as it did before. A release still excuses every transaction that its depot has not wholly received, and not only those given up. It still switches off the checks of causes, policies and replaced values. |
| `release_on` and `release_lost` | As strict. The release now spares what has survived, by the same call as the node's. It trusts `surviving_position`, which the `chained` runs check against every node's heads. |
| `is_urgent` | Stricter. Only an urgent transaction may pass what it replaced, where any could in a run that had urgent ones. The random draws are the same. An abandoned draft leaves the flag set, and `propose_deletes` would inherit it, but that excuses no more than before. |
| Pairs in `passed_between_depots`, and `regional_depots_held_back` | Stricter. Each missing write needs a held-back regional depot that has it, or an earlier excuse of that pair of transactions. One excuse used to cover everything that the transaction could read. |
| `chained`, and the seeds 5375091 and 5495028 | They only add runs. `chained` is off in the others, and no seed was removed. |

The manual disagrees with itself on one of these rules. docs/collection.md says that revoking the node frees the kept tombstones, and docs/corner-cases.md that they stay if it "is revoked or loses a scope". Which is right was not traced.

## Scattered runs, reloads and cut texts

These were read by a model that had written none of them.

| change | verdict |
| --- | --- |
| `simulation/scattered.rs` | It only adds runs. It leaves out those that lose forwarded writes, and uses the hub only if scopes do not change, so neither is tried in that shape. |
| `simulation/reloading.rs` | It only adds a check. It skips a node that already has a table in doubt, and CI runs one seed. |
| One release on each full depot in `chained` | Stricter. Three were allowed, and there are two full depots. |
| `halved` | Stricter. Only this round's rows relate two tablets, and runs of large commits are judged too. Seed 107 fails by it, and is an expected failure. |
| `piece_bytes` | No check changes. One seed in 15 takes another course, so a directed seed that leaves 8 may no longer meet the bug that it was kept for. |
| `cut_texts` in the lab's `migrations.rs` | It follows FIELD-4's rule. Only a text that is late for every runner is taken from PostgreSQL, and it must then be listed. |

## Hooks for an upgrade

Three helpers of `cases_sync_releases.py` and `cases_history_authors.py` got a hook, by which `cases_upgrades_moves.py` upgrades their fleets halfway. No assertion changed, and a model that had not written the change agreed to it.

## Changed checks of 0.6.0 and 0.7.0

These verdicts are model-labelled. The model wrote none of the changes. It wrote the mends, which nobody else has read.

| check | verdict | now |
| --- | --- | --- |
| `awaits_gone_peer` in `record.py` | Weaker than its rule. A restarted strict node rightly takes no login while a peer is gone. But it was also excused if it had failed to reach a living one. | It must wait for that one peer alone. It is still compared in full once the peer is back. |
| `revoke_abandoned_key` in every fault run | Weaker by exactly a rule: an attachment is listed as lost only once its author is revoked. It comes after the rows have agreed, names only the cloned key, and does nothing while a node uses that. | Unchanged. No run now shows that this key's attachments arrive without the revocation. |
| `compaction_at_start_condemns_offline_tablet` | Weaker than it had to be. With `--skip-absent-peers` it no longer started the tablet as a user would, and would miss damage that made it wait for absent peers. | The flag is gone. The mark beside the folder is put back with the folder. |
| `two_depots_that_are_revoked_at_once_…` | Weaker. A crash or a mistyped name would have passed. | A refusal must be `55000`, or `42501` on the depot that has just been revoked. The list of nodes must then match the answers. |
| `successor_with_the_same_name_…`, in place of `depot_that_revokes_itself_needs_its_own_word_too` | The old case was wrong, and its failure was no accident: it wanted a depot to revoke itself, which the product already refused. It also waited in vain for the founder to hear that the other's copy was in, which depots announce only beside regional ones. So the founder's refusal misleadingly calls it the last full depot. The new one is strict, but tests something else. | `depot_cannot_revoke_itself_even_if_all_is_safe` demands both refusals. |
| READ-1's fix, `is_only_member` | Right, and stricter. It counts every node that the fleet has had, and its default keeps the file. The case only lost its expected failure. | Unchanged. `history_takes_nothing_of_a_nearly_full_disk` shows that a lone node still makes room. |
| `write_other_scopes` in `thefts.rs` | Weaker by exactly a rule: a holder may delete its own row, under any of its ids. Every other row is forged as before, and the mate now always carries the claim, which is stricter. | Unchanged. It was read, and not run. |
| `pgbench_rate` | Weaker. A run in which Siding finishes nothing now passes, with an honest 0. But one in which PostgreSQL does would have made the mean infinite. | That measure is left out of the report. |
| `lost_move_takes_two_tablets_updates_and_children` | As strict. Only its set-up has changed, and it still demands the held batch. With a second backup after the move it fails with the same `waits: []`, so that cause fits. | Unchanged. It passed 12 times of 12. |
