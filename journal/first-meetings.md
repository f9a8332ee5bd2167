# Updates of 0.3.0 that lose after the upgrade

**Problem.** An update of 0.3.0 or earlier has no [edit](lost-updates.md), so any greater write removes it unlisted ([LEFT-4](bugs/left-4-lost-local-rows-were-not-listed.md)).
That is the usual upgrade of a tablet that was away. The merge rule cannot change, since 0.6.0 must come to the same rows.

**The rule.** A state that covers a write covers all that its writer had seen. So if some state has the greater write and does not cover the old update, that update is lost.
The node that finds this commits the update again with an edit, just before the merge (`store/src/store/first_meetings.rs`). The state is its own if the update is arriving.
If the winner is, it is the sender's, as the round's comparison and first batch show it. Nothing new is sent.

| option (all but the last only reasoned about) | outcome |
| --- | --- |
| Give every old update an edit at the upgrade | Each that an old write had replaced on purpose would be listed. |
| Only the node's own undelivered ones | Exact, but it misses the depot's value that loses to a tablet's. |
| Each upgraded node publishes its heads | Complete between old writes. But every node would get thousands of heads from each of thousands of tablets. |
| Judge inside the merge | Two tablets' batches are joined before they meet the stored row. It would also slow every merge. |
| Judge only an arriving update | The winner can overwrite the only copy before that is sent. |
| Judge before the merge, by both sides' heads | **Chosen.** |

**Wrong guesses.** A step's own manifest looked enough for the sender's heads. But it omits the lanes of earlier steps, so their values would have passed for unseen. All parts of the first batch now share one record.
And we expected a broken link to lose any old value that a later batch had beaten. Twice it was listed all the same, probably because a resumed batch or a step still had it.

**Cost.** A merge that brings old updates reads its rows twice, and such merges take turns. So does a first batch from a peer that lacks something which this node had under 0.3.0.
Other merges only look at each update's cells once more, and each round copies the comparison's result. None of this was timed.

**It errs towards an entry.** A value is listed although a third node had replaced it, if the two that meet do not have that write yet.

**Every batch has a witness.** At first only a round's first batch had one, so a live or urgent write could beat an old value that was then never sent. Now a sender counts as lacking the update until it is known to cover it,
by the comparison, its batches or its acknowledgements (`sync/src/staging/peer_heads.rs`). Knowledge that is newer than the batch will do: take the first node that drops the update without an entry. Its sender covered the update, so it had the cell,
and it had the winner. Either it wrote the winner over the update, or the update arrived there later and was listed.

After a restart a staged batch has no round. We had thought that this needs every peer's acknowledgements on disk. One bit for each peer is enough, that it has had all of the old updates. Without that bit, all that it beats is listed.
The lanes that may have old updates are now also recorded when a folder leaves 0.4.0 to 0.6.0, and when such updates arrive. So after any upgrade, merges from a peer that lacks earlier work read their rows twice until it has caught up.

**After a change of type.** That replaces the update by a converted cell at another dot, and nothing says which dot it had. To judge by the new one would list every value that an offline tablet replaces on purpose.
But the cell's version still names the update's writer and time, and a lane's positions rise with time. So a state lacks the update only if it is behind in that lane, and covers no write there that is as late.
A value that was seen is still listed if no later write of its lane survives among the last 4,096 places that the sender covers. By reading, a client's write that lands during the judged merge is missed.

**A batch could be merged before its round's comparison had ended.** Its sender then counted as lacking every old update, and all that it had replaced on purpose was listed. The random fleet failed for that in 3 of 18 runs
on busy cores. Such a batch now waits for the comparison, unless its sender is known to have caught up, and 24 of 24 runs passed. If the link breaks in that moment, those values are still listed.

**A second design, which was taken out** (4177cbd3). Each node gave every old update an edit as soon as it had it, numbered by its dot, and a node that had already replaced the value wrote the mark.
That deleted all of sync's part here, passed its random fleet on 9 seeds, and left only a scope that is being handed over. But it lost a value that 0.6.0 lists: in `odd_fleet_of_0_1_0`, east's update of visit 29
races with west's delete, and no `update_delete` entry is left, in either order of arrival. The cause was not traced. The rule that erases an edit's copies (`gc/leftovers.rs`) is a guess.
It also listed values falsely in four cases of fleets that never ran 0.3.0. Neither fault has been traced by a run. By reading, the second needs a table to pass for one of 0.3.0, and a value with a new row id for an update.
The first design can only add an entry, and sends nothing again, so it was extended instead.

**Tests.** `cases_upgrades_first_meetings.py` needs the binary of 0.3.0. Its random fleet compares the list with what each node had seen.
