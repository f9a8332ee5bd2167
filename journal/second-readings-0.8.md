# Second readings of the checks that changed for 0.8.0

A test, case or checker may be changed only if someone else finds the new one as strict. This reading was made by a model that wrote none of the changes.
It covers de6f7cdb to a3540550, and 5ba6daa4. Added tests and removed marks of expected failures are left out. No Rust was built, and a verdict comes from reading unless it names a run.

## Changed checks

| Check | What changed, and why | Verdict |
| --- | --- | --- |
| `sector_of_an_older_segment` (STRATA-3) | It compares two segments without their checksums, which now differ between any two files. | **Weaker.** It no longer skips a group whose checksum is in the sector before. It passed in two of two runs on 0.7.0, which has the bug. With the group inside one sector it failed there. |
| `wipe_is_cut_short` (SHUNT-17) | It puts the files back beside a whole marker, because a kill raced with the marker's write. | **Weaker.** The empty marker of 0.7.0 has no test, and today's program keeps that node's files. |
| `Run.week` of the seeded ageing run | A mate that is not in sync after 60 s is excused if it waits for word of moved rows (REST-10). Its neighbour then calls, and both must sync. | **Weaker.** The message also fitted a move between regions, so only a wait for rows that have moved within the mate's own region is excused now. REST-10 has an expected failure, which shows that very message. |
| `Run.act` of the same | The model changes only once `COMMIT` has answered. | Stricter. It compares the confirmed commits with those kept, and a vanished row excuses only three errors. |
| The simulation's ledger | A change of period has the version after the location that it replaces (RECORD-2). A version that two transactions share proves neither. | As strict on the version. **Weaker** on a shared one, which could show although neither transaction was whole. `find_torn` and `find_half` now require that one of them is. |
| `Simulation::salvaging` | It has no compaction, so that seeds replay. | **Weaker.** Its pinned seeds take other paths, so they are not known to fail without their fixes. |
| `an_update_that_a_salvage_has_announced_again_...` | Its set-up asks for a deleted row and not a collected one, since the fix keeps the tombstone. | As strict. The tombstone must go in the end. |
| `lost_move_takes_two_tablets_updates_and_children` | It waits for the release's merge, since its earlier wait was true at once. | Stricter. |
| `by_held_cursor` | Plain statements replace the driver's cursor, whose `CLOSE` hid the error of `COMMIT`. | As strict. Both cases failed on 0.7.0. |
| The lab's `rescope` and `pause_sync` | They skip a node that takes no logins yet. | As strict. That node must still agree at the end. |
| The lab's folders and named faults | Every failed run keeps its folder. A fault in `--faults` must happen. | Stricter. A run that names none, as in CI, is not checked for that. |
| Cases pinned to 0.6.0, and twins by `@also_beside` | "Previous" now means 0.7.0. | As strict. But three cases of a depot that is too old, in `cases_releases_upgrading.py`, failed in a run beside 0.7.0, which is never too old. |
| The lab's mixed fault run, and `crew_of_two_releases_returns_to_a_failing_depot` | They follow "previous" to 0.7.0. | **Weaker.** They no longer meet 0.6.0, with which 0.8.0 syncs. |
| Upgrades' cases with `@begins_on`, the rolling ones among them | Each names its release and runs in CI. They were skipped without a program. | Stricter. |
| The saved fleet of 0.7.0 | It gains a role, a policy and a table that ages. Earlier fleets are as they were. | Stricter. |
| The segments' sample and forgery tests | They give the file's number or salt. The sample of format 12 is unchanged. | As strict. |
| `unsupported.sql` | Its view is now `(give()).b`, since a rename under the earlier form is followed. | As strict. |
| The calendar's unit test, and the switch for the store's invariants | Answers have another type. Slow assertions are on. | As strict, and stricter. |
| `restore_and_back_up`, `words_lost`, `drop_after_a_doubt`, `overwrite_what_passed_a_lock` | A longer wait for a start, a row read as one text, and two parameters with the old defaults. | As strict. |
| The 309 reported cases | They were filed by topic, and four helpers pinned to 0.6.0. Their syntax trees were compared with the originals'. | As strict, but for STRATA-3. |

## Checks that were loosened for 0.7.0

| Id | Now | Verdict |
| --- | --- | --- |
| LOOSE-1 | A twin of the upgrade under load has no deletes, and allows no repair. | **Still loose.** With deletes, any repair passes. |
| LOOSE-2 | The mate of an absent tablet is still left out of the week's sync. | **Still loose**, while REST-10 is open. |
| LOOSE-3 | A late child is excused only if the tablet lists it as an orphan. | As strict as the manual's promise. No spoiler tries it. |
| LOOSE-4 | CI runs `seasons.py --upgrade` again. | As strict. |
| LOOSE-5 | The comparison of roles still gives groups no grant option. | **Still loose** at a3540550. The form in 4f56f363 is as strict. |
| LOOSE-6 | The day of `delivered_through` is checked, and there are three spoilers. | Stricter, and **still a little loose.** After a jump of a week, an error of one day passes. |
| LOOSE-7 | The three seeds are pinned, but run without compaction. | **Still loose.** No test is known to fail for STORE-407. |
| LOOSE-8 | A case shows that the switch for dying at an `fsync` kills. | Stricter. The recorded runs still do not count their faults. |
| LOOSE-9 | A merge is harmed at seven steps again. About half of the cases that were run by hand are in CI. | As strict. Power cuts among segments and SEASONS-6's case take about a minute, and are **still run by hand**. |
| LOOSE-10 | LIMIT-13's test demands that a transaction shows before what it only read. | Accepted. That order was never promised, and the test adds two checks of agreement. The proof rests on the requirements, since the manual promises agreement only between nodes with the same scopes. |
| LOOSE-11 | A copied tablet must refuse for 60 s again. The 168 days have a reason: a visit is carried once more while its defect is there. | As strict. |
| LOOSE-11, c0244f9f | A test of nine minutes' age got a link that is ten times slower. | Accepted. Its assertions are unchanged, and a fast link gets other steps by design. |
| LOOSE-12 | The simulations of two releases and of ageing still run 28 and 32 of 80 seeds. | **Still loose.** |
