# REGION-4, SUSPECT-3, LEFT-7: new and restored nodes answered too early

**Found by** independent model-run tests of regional depots and of older suspicions.

**How it shows.** A new depot's first answer was 0 of 100,000 rows. A seeded tablet answered without one of its scopes. A restored depot whose link was down for 5 s answered without its own update.

**Cause.** A node stopped waiting once the peers in its reach were done, or after 2 s with none. It also took a peer's rights for what that peer had supplied.

**Fix.** One rule follows the old ones: a node that is new, or that `siding restore` has made, waits while any member in good standing holds one of its scopes in which it has not caught up. It goes by the scopes that peers have served. The refusal names those members, and `siding skip-absent-peers` ends the wait. The first draft began with an empty set of scopes, but every set has the global one, so a restored node with no scope would not have waited.

Many tests restore a node while they keep its peers away. The test rigs then give that command, as an operator would, and the cases of this bug do not use that path.

**Test.** The cases of REGION-4 and those in `cases_catching_up.py`. `nothing_is_lost_when_tablets_are_wiped_beside_changing_depots` checks first answers under faults.

**Cost.** A restored only depot waits for a tablet of every scope, or for its operator.

**A folder that is put back by hand** was first left with its 2 s, since it looks like one that was only moved. Then CI failed once in `an_idle_tablet_tells_a_restored_depot_that_it_is_old_before_that_answers`, which does just that. Its message was not kept, but the test has failed on this race before: an idle caller's keepalives are 1.92 s apart, and a higher priority had only made it rare. The manual offers a copy as a backup, so a depot whose files are a copy now waits like a restored one. A copy is known by a lineage file that is there with another inode. A missing file does not count, since a node that goes back to its damaged database has none. The test has lost its priority, and its rig no longer tells the depot to go on. `folder_that_is_put_back_by_hand_answers_while_a_link_stalls` fails without the fix. It costs a depot that is moved to another disk one such wait.

**A tablet's copy.** A tablet's system can move its files far from any peer, and a week without logins would be worse than an old answer. We first argued that a moved folder and one that was put back have the same bytes, so that nothing could be done.
[A second attempt at that proof](../limits-that-stand.md) found that it holds only for a whole disk. Each start now writes its number beside the folder, and remembers where. A copy waits if either place has a later number, or if no mark could be written.

| Option that lost | Why |
| --- | --- |
| Every copy waits, as a depot's does | It is the least code, but locks out a crew whose system has moved its files. |
| One list of nodes for each user of the machine | It needs a home folder, which services and embedded nodes lack, and it catches no more than the remembered place does. |

**The limit.** On another machine, a folder that was moved and an old copy start on the same bytes and hear the same. The first must answer, so the second does. The same goes for a depot that was backed up before anybody joined, which looks like a fleet of one.
