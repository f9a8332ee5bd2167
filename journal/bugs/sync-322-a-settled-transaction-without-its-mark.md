# SYNC-322: a settled transaction comes without its mark

Open.

**How it shows.** A node shows the value of a strict transaction that was settled, and lists as lost the value which that had knowingly replaced. The entry goes once the node has caught up.

**Cause.** The node's row has the settled cell, and not its mark. Probably the mark gave way, where it was settled, to the loser's next edit, which this node has yet to get. That is not proved.

**Test.** `a_value_is_never_listed_beside_the_settled_one_that_replaced_it` is expected to fail. It is seed 43 of `any_mixture`, without the ledger's excuse.
