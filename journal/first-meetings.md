# Updates of 0.3.0 that lose after the upgrade

**Problem.** An update of 0.3.0 or earlier has no [edit](lost-updates.md), so any greater write removes it unlisted ([LEFT-4](bugs/left-4-lost-local-rows-were-not-listed.md)).
That is the usual upgrade of a tablet that was away. The merge rule cannot change, since 0.6.0 must come to the same rows.

**The rule.** A node gives each such update an edit as soon as it has it, and announces it again (`crdt/src/unmarked.rs`). It does that for its stored rows before it serves, and for an arriving one in the step that merges it.
So none is dropped without a trace. The edit names the dot at which the update lay. A node that has had that dot and has no trace of it therefore knows that it was replaced under the old release, and writes the mark.
The merge and sync know nothing of this. `Store::publish` only adds a batch of the node's own, and only for tables from before 0.4.0.

| option | outcome |
| --- | --- |
| Keep an update only if the heads prove that the winner had not seen it | Built first, in 36745f0b. A sender's heads are known only for a first batch, until a restart. So five forms were still lost, such as a winner in a live or relayed batch. It also made merges take turns. |
| Give the edit only when the merge is about to beat the update | It sends far less. But an overwrite by 0.6.0 in a fleet that is in sync would be listed, and it lives inside the merge. |
| Give it at each comparison, to what the peer lacks | Held batches and parcels merge with no comparison, and the first batch is made before it ends. |
| Only a node's own undelivered updates, and all on depots | It misses a mate's value whose author is destroyed. 0.3.0 did not record whether a depot had those. |
| Each upgraded node publishes its heads | Every node would get thousands of heads from each of thousands of tablets. |
| Number the edit by its time | Heads of 0.1.0 and 0.2.0 have no times, and a copy does not say in which scope to look. |
| **Give it at once, and number it by its dot** | **Chosen.** The options between were only reasoned about. |

**A wrong guess.** The first design rejected this one, because "each update that an old write had replaced on purpose would be listed". It is, but only until it reaches a node that has the replacement.

**Cost.** Each node sends once every value that an old `UPDATE` left in its scopes, unless a peer's announcement came first. A merge that brings any reads those tables' rows twice.
Every other batch has one more look at each cell. None of this was timed.

**The limits, and their proofs.**

- *A value that lost on a node of 0.6.0 or earlier.* That node drops it, and its heads cover both writes. They would be the same, with the same row, had the winner seen the value. Once every holder has merged, no copy is left.
  `update_of_0_3_0_that_has_lost_under_0_6_0_is_not_listed`, and by hand `value_that_lost_under_0_3_0_is_not_listed`.
- *An entry too many.* Those releases write no mark for such a value, and do not answer its announcement. So their overwrite looks the same whether or not they had seen it, and we list it.
  `old_update_that_0_6_0_overwrites_apart_is_listed_all_the_same`. In sync they get the edit first, and then mark it as any other.
- By reading, each copy that a move made gets its own edit, so a moved row can list a value twice. And a row that 0.4.0 to 0.6.0 gave a new id does not say which of its values were updates.

**What is left,** by reading. Nothing is written in a scope that a tablet has hidden to hand it over. Its old updates get their edits on the depot instead.
One is lost if the tablet is given the scope back, and merges the winner, before it has delivered that update.

**Tests.** `cases_upgrades_old_updates.py` runs in CI, on the saved fleet of 0.3.0, also by way of 0.6.0. `cases_upgrades_first_meetings.py` needs the binary of 0.3.0.
Its random fleet demands exactly the unseen values, and passed on seeds 1 to 9.
