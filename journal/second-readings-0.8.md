# Second readings of the checks that changed for 0.8.0

A test, case or checker may be changed only if someone else finds the new one as strict. Both readings were made by models that wrote none of the changes.
The first covers de6f7cdb to a3540550, and the second goes on to caf4eeec. Added tests and removed marks of expected failures are left out.
No Rust was built, and a verdict comes from reading unless it names a run.

## Not accepted

| Check | What changed | Why it is weaker | What would mend it |
| --- | --- | --- | --- |
| `Run.week` of the seeded ageing run | A mate that is not in sync after 60 s is excused if it waits for word of moved rows. The first reading found that this also fitted a move between regions. Now it fits only the mate's own. | It still excuses a fault of the product, REST-10, which has an expected failure. | Fix REST-10, and drop the excuse. |
| The simulation's ledger | A version that two transactions share proves neither. The first reading found that it could show with neither whole. `find_torn` and `find_half` now catch that. | `find_shown_without` ignored such a write. | Done: it reports one whose writers all wrote in a scope that is lacking. |
| The lab's mixed fault run | "Previous" now means 0.7.0. | As the first reading found, CI's run no longer meets 0.6.0. | Add a run beside 0.6.0. |
| RECORD-3's case | It is run by hand. CI has one that counts bytes. | CI no longer judges the CPU of rescheduled jobs, and that cost still grows (SEASON-103). | Put it back in CI, where its control judges CPU too. |

## Mended as the second reading asked

The author of each change made the repair in the last column. Nobody has read it since.

| Check | What changed | Why it was weaker | The repair |
| --- | --- | --- | --- |
| The day of `delivered_through` | A node may see a jump of the clock 4 s late, where it was 2 s. | In those two seconds a date may also be a whole jump ahead, which lateness does not explain. | There, allow only a date that is behind. |
| `record.py` | Dismissing a closed row's entry may fail with `55P03`. The manual got that rule in the same commit. | It is allowed on tablets too, which owe `55000`. | Allow it only on depots. |
| `bulk_change_for_a_tablet` | It repeats `siding.check()` for 60 s if the connection fails (LEFT-18). | A restart for any reason passes, in BRINK-3's cases and on the large disk too. | Repeat only in the control that met LEFT-18, and only if the log shows a restart for room. |
| The random twins of late values | They skip the steps that show CELL-6, which has expected failures. | Once a table has any generated column or added default, no column is copied at all. They also draw 40 migrations each time, so every seed has another workload. | Skip only copies of such a column, and stop drawing once the count is reached. |

## Accepted after a repair

| Check | The first reading | Now |
| --- | --- | --- |
| `sector_of_an_older_segment` (STRATA-3) | It passed twice on 0.7.0, which has the bug. | As strict. It picks a group inside one sector, and failed in two of two runs on 0.7.0 by serving the old value. |
| `wipe_is_cut_short` (SHUNT-17) | The empty marker of 0.7.0 had no test. | As strict. That marker has an expected failure and a known issue. |
| The pinned seeds of `Simulation::salvaging` | Without compaction they took other paths. | As strict. They run both ways. With compaction they depend on timing, as they did before. |
| `crew_of_two_releases_returns_to_a_failing_depot` | It no longer met 0.6.0. | Stricter. It runs beside both releases. |
| Three cases of a depot that is too old | They failed beside 0.7.0, which is never too old. | As strict. They are pinned to 0.6.0. |

## Accepted at the first reading

| Check | What changed | Verdict |
| --- | --- | --- |
| `Run.act` of the seeded ageing run | The model changes only once `COMMIT` has answered. | Stricter. |
| The ledger's version of a change of period | It follows the location that it replaces (RECORD-2). | As strict. |
| `an_update_that_a_salvage_has_announced_again_...` | It asks for a deleted row and not a collected one. | As strict. The tombstone must go in the end. |
| `lost_move_takes_two_tablets_updates_and_children` | It waits for the release's merge. | Stricter. |
| `by_held_cursor` | Plain statements replace the driver's cursor. | As strict. Both cases failed on 0.7.0. |
| The lab's `rescope` and `pause_sync` | They skip a node that takes no logins yet. | As strict. It must still agree at the end. |
| The lab's folders and named faults | A failed run keeps its folder. A fault in `--faults` must happen. | Stricter. CI's runs name none. |
| Cases pinned to 0.6.0, twins, `@begins_on`, and the saved fleet of 0.7.0 | Each names its release and runs in CI. The fleet has more in it. | As strict, or stricter. |
| The segments' samples, `unsupported.sql`, the calendar's unit test, the store's invariants, and four cases' helpers | They follow changed types and forms, or wait longer for a start. | As strict. |
| The 309 reported cases | They were filed by topic. Their syntax trees were compared with the originals'. | As strict, but for STRATA-3. |

## Accepted at the second reading

| Check | What changed | Verdict |
| --- | --- | --- |
| The lab's `revoke` | It invites after the revocation, which now bars earlier invites (TRACE-8). | As strict. Only three other faults still use the invites of a restored depot. |
| `upgraded_fleet_keeps_its_logins_...` | Earlier logins are checked before the policy is made, and may not alter a table. | As strict. It had asserted REST-4 itself. Another case checks such a login under a policy. |
| WARDEN-6's case | It plants both bodies before roles are enabled. | Stricter. Both must be refused, and so must a later replacement. |
| The comparison of roles | It has its first workload again, and creates PostgreSQL's roles in the order of Siding's OIDs. | Stricter. It does not compare which of two equally near groups grants, given the same order of creation. |
| The scripts' client | It reads again after `EINTR`. | As strict. A time-out still fails. |
| `months.py`, `fleet.py`, and two helpers' arguments | An invite outlasts the clock's jumps, and nodes get the switch for invariants. | As strict. |
| The testers' cases | Only SHUNT-17's was changed after its first commit. | See above. |

## Accepted at a third reading

| Check | What changed | Verdict |
| --- | --- | --- |
| `depot_does_not_uphold_the_stubs_that_it_drops` | Its set-up takes a second backup, since a depot now archives only what its latest one has (TALLY-3). | As strict. The restore is still from the first. |
| The mate's case of PAWL-3 | It is an expected failure again (SPUR-5). | Its assertions are unchanged, and the known issues list it. |
| BRINK-5's cases | The expected failures have 14 visits, where 7 just fitted the disk. A restart for room fails their check, where it broke the case. | As strict. After such a restart, any failed connection counts as that failure. |
| TRACE-5's case | It has 130 writers, since with 80 the work once came in 45 s. | As strict. A partial fix would not show. |
| CREW-7's cases | They wait for the depot to have the photograph before the link is slowed. | As strict for that bug. They no longer meet a reassignment during a large upload. |
| The runner of cases | It resets `SIGINT`. | As strict. |

## A later reading, of da9a127d to 8d624e6f

An independent model read these changes, and built and ran nothing. The first five were not as strict. Four have been repaired since, as the second table says, and CELL-5's repair is still to be made.

| Check | What changed | Verdict |
| --- | --- | --- |
| The simulation's `failing_over` | Three seeds in four run at the third level, with rushes, turns and diverted frames. | **Partly loose.** Its checks are the same, but CI runs the second level on 4 seeds, where it ran 14. Run all 14 at both levels. |
| `node_notices_that_it_has_outgrown_its_disk_...` | It waits for "short of room", and then wants an update and no restart. | **Partly loose.** That warning comes once, at a milder shortage, and does not show that compaction has changed. Require that it is absent before the disk is filled, and assert the change to steps. |
| The unit test of `calls_for_levels` | It went with its function. | **Rightly deleted, but not replaced.** No unit test pins `Room::is_cramped`, and the cases' databases are small. Assert both of its thresholds, and that 8.8 GB on 20 GB keep their tiers if that still holds. |
| The sorter's property test | It has more keys and prefixes, and always has stems. | **Slightly loose.** `input/changes.rs` sorts without stems, which now has one fixed test with no deletes. Draw whether there are stems. |
| CELL-5's sentence in `docs/migrations.md` | After a `USING` that cannot be repeated, only a dismissal ends an entry. | **A narrower promise,** for a sound reason. Its case is unchanged, and now expects what the manual denies. Have it assert that the entry outlasts the update, and that a dismissal ends it. |
| `bulk_change_for_a_tablet` and `updates_of_other_regions` | No restart is excused, or counted as the expected failure. | Stricter, and as strict. |
| LEFT-18's case in `cases_store_rewrites.py` | It looks for "restarting", which the node logs at every restart. | Stricter. It is still run by hand. |
| `years.py`, its model and its work | Two tables are kept for years, and begin with their past. Times are edited, and a week has seven restarts. | Stricter. It also judges memory and refusals. Its figures of CPU do not compare with earlier runs. |
| `revoke_the_author_of_lost_writes` | The control's mate runs `VACUUM FULL` first. | As strict. The office still knows the lane, and some rows must still be lost. |
| `plain_rows.rs` | It shares two helpers, and calls `rows` in place of `encoded_insert`. | As strict. The same keys are compared. |
| `tablet_of_the_previous_release_follows_a_beaten_grant_...` | It is labelled as a control. | As strict. It is new in this range, and its assertions are unchanged. |
| The steps of PAWL-1, YARD-2, SHUNT-13 and TALLY-8, `power.py`, and sync's links and levels | They were split, or gained options. | As strict. Earlier callers do what they did. |
| The unit tests of decoders and runs | They follow changed types. | As strict. |
| The lab's benchmarks | A tablet has two cores even if the depots leave none. Hosts' tests of CPU are reported. | As strict. On such hosts, figures do not compare with earlier runs. |

An independent model then read 54bf2dd4 to 8204de8a, and built and ran nothing. The first two were not as strict. PLUG-1's cases have been put back, and the first repair is still to be made.

| Check | What changed | Verdict |
| --- | --- | --- |
| The lab's `await_freeing` | If the depots end on two releases, all clocks go on 31 days and not 8, since a full depot of 0.7.0 counts as having 30 (CREW-3). | **Slightly loose.** The manual gives that time to the upgraded depots, but tablets and depots of 0.7.0 get it too. Judge those at 8 days, and then the upgraded depots at 31. Other runs are unchanged. |
| Three cases of PLUG-1 | They came with its fix, and were deleted when that was undone. | **Slightly loose.** `change_of_type_waits_...` tested that fix's own wait, and is rightly gone. `..._beside_a_conversion_a_rename_and_writes` and `..._none_of_their_columns_new_type` state the open bug, whatever fixes it. Put them back as expected failures. |
| PLUG-1's widened integer and padded text, and LEDGE-7's case | They are expected failures. The padded text was a control of the undone fix. | Their assertions are unchanged, and the known issues list both bugs. |
| `a_revoked_node_is_unhealthy_even_offline_...` | A revoked depot refuses writes (YARD-2), so it writes earlier, behind a cut link, and restarts before it hears. | As strict. Every assertion stays. The tablet still hears while it runs, and so does the depot of the next test. |
| `a_file_that_lies_over_more_than_fits_is_cut_up` | No step is taken with 3 MB free, where it was 4. A step may now take seven eighths of the room if no other fits. | As strict for that rule. The file would fit in all 3 MB, so the last eighth is pinned. The test of level 0 still shows that half comes first. |
| The simulation's `failing_over` | All 14 seeds run at both levels. | Repaired. Each level must break off enough downloads by itself. |
| `node_notices_that_it_has_outgrown_its_disk_...` | The change to steps must be absent before the disk is filled, and logged afterwards. | Repaired. It is still run by hand. |
| The unit test of `Room::is_cramped` | It is new, and asserts both thresholds. | Repaired. 8.8 GB on 20 GB keep their tiers if half is tables, which the test assumes. They would not if all were. |
| The sorter's property test | It draws whether there are stems. | Repaired. |

The five cases that starve a tablet (LULL-1 to 3, and two controls) are run by hand only, and nobody else has read that choice. They pin a tablet to a share of one core.
With 128 runnable threads on the machine, LULL-1's set-up once got no connection within 10 s. We did not prove that the load was the cause.

## Checks that were loosened for 0.7.0

| Id | The first reading | Now |
| --- | --- | --- |
| LOOSE-1 | Loose. With deletes, the upgrade under load allows any repair. A twin without them allows none. | **Still loose.** |
| LOOSE-2 | Loose. The mate of an absent tablet is left out of the week's sync. | **Still loose**, while REST-10 is open. |
| LOOSE-3 | As strict as the manual. A late child is excused only if it is listed as an orphan. | Closed. No spoiler tries it. |
| LOOSE-4 | As strict. CI runs `seasons.py --upgrade` again. | Closed. |
| LOOSE-5 | Loose. Groups got no grant option. | Closed. |
| LOOSE-6 | After a jump of a week, an error of one day passed. | That is caught, since only whole jumps are allowed. |
| LOOSE-7 | Loose. No test was known to fail for STORE-407. | **Unproved.** The seeds have compaction again, and there is a directed test. Neither was run without the fix. |
| LOOSE-8 | Stricter. A case shows that the switch for dying at an `fsync` kills. | **Partly loose.** The recorded runs do not count their faults. |
| LOOSE-9 | As strict. A merge is harmed at seven steps again. | Power cuts among segments and SEASONS-6's case are **still run by hand**. |
| LOOSE-10 | Accepted. The order that LIMIT-13's test demanded was never promised. The proof rests on the requirements. | Closed. |
| LOOSE-11 | As strict. A copied tablet must refuse for 60 s again, and the 168 days and the slower link have reasons. | Closed. |
| LOOSE-12 | Loose. Two simulations ran 28 and 32 of 80 seeds. | Closed. Both run all 80. |
