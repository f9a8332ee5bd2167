# SYNC-330: `wait_for_sync` timed out on a fleet that was in sync

**How it showed.** The set-up of `tablet_that_loses_its_link_stops_a_depot_for_minutes` twice got false after 60 s. That set-up takes about 7 s on a busy machine.
Repeated by itself with 1 to 16 tablets, it stalled once in 752 runs. Both of that tablet's peers were then `in_sync` and silent, and the next call was true.

**Cause.** A round on a resting link answers only the questions that were asked before it began. A later question waits for that answer, and then gets a round of its own.
But `advance` renews the round at its start, and notices answers at its end. If the answer was the last thing that the peer had to say, nothing called it again
until a commit, another question or an audit, which on an idle node takes ten minutes. One caller is enough, since a node visits a resting link by itself 5 to 15 s after a change.

**Wrong guesses.** The new check of served scopes in `wait_for_sync`, and the new challenges of silent peers. 0.3.0 has neither, and has the bug.
The simulation cannot show it, since it polls its sessions and ignores their wake-ups.

**Fix.** A session that notices an answer while a later question waits asks to be woken.

Eight tablets with two depots each made pairs of overlapping calls for 50 s, with a time-out of 5 s:

| build | pairs | timed out |
| --- | --- | --- |
| 0.3.0 | 239 | 66 |
| before | 268 | 68 |
| after | 1,367 | 0 |

**Test.** The case `question_behind_another_on_a_resting_link_is_never_asked`.

**Cost.** One wake-up of the node's sessions for each such overlap. No format changed.
