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

**What is left.** The sender's heads are known only for a first batch, and only until a restart. If another batch beats the old value, and no copy of that ever reaches a node that has the winner, it is not listed.
`value_that_0_3_0_wrote_is_listed_if_a_later_batch_beats_it_before_it_could_be_sent` is the expected failure. To close it, a node would keep on disk what each peer has acknowledged, and list whenever in doubt.
By reading, these are missed too: a write of today's that lands during the judged merge, an old value that a change of type has converted, and a stored one that today's write beats on a node that did not itself come straight from 0.3.0.

**A second design, which was taken out** (4177cbd3). Each node gave every old update an edit as soon as it had it, numbered by its dot, and a node that had already replaced the value wrote the mark.
That deleted all of sync's part here, passed its random fleet on 9 seeds, and left only a scope that is being handed over. But it lost a value that 0.6.0 lists: in `odd_fleet_of_0_1_0`, east's update of visit 29
races with west's delete, and no `update_delete` entry is left, in either order of arrival. The cause was not traced. The rule that erases an edit's copies (`gc/leftovers.rs`) is a guess.
This first design can only add an entry, so it stays until that is understood.

**Tests.** `cases_upgrades_first_meetings.py` needs the binary of 0.3.0. Its random fleet compares the list with what each node had seen.
