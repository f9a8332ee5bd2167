# STRICT-110: a peer dropped its copy of a transaction that it lacked

Seed 920022 of the crossed simulation left a committed strict transaction on one peer, where the quorum was two. No row was lost, since the writer and the other peer had it.

The writer was being salvaged, and so told the depot that it had forgotten the outcome. The depot then keeps its copy unless it has the transaction, and it took any cell with that version as proof.
But a third node had seen the write, and had given its version to a mark of its own. That mark had reached the depot, and the transaction had not.

Fixed: only a cell that the transaction's own writer placed is proof. Without one, the copy is kept while it has a value that is newer than the stored one.

We first suspected that the copy had been set aside as interrupted, which the simulation does not count. A trace showed it removed.

The first fix discounted only marks and erasures. By reading, a value that another node's move has copied keeps its version too, and would still have passed for proof.
A test of the rule covers that, but it was not reproduced among nodes.

**Cost.** A copy that was settled elsewhere stays listed here if one of its rows has since been collected, or its scope given up.
