# STRICT-140: settling after a release dropped the missing half

Found by reading the fix of [STRICT-110](strict-110-a-mark-passed-for-its-transaction.md), and then shown in the simulation.

A strict node commits in two scopes and is destroyed. Only a tablet with one of them has the transaction. The depot holds that half back, and its message asks for `siding.release`.
After that, `siding.settle(id, true)` found one cell of the transaction, took it for the whole, and dropped the only copy of the other half.

Fixed: a cell is proof for its own scope alone. Settling commits the rows of each scope that shows nothing of the transaction, lacks one of its values, and has no head that covers it.
A peer whose writer comes back without the outcome keeps its copy by the same rule. That second path has no test of its own.

Committing all rows again would be simpler, but could bring back one that has been deleted and collected since.

**Cost.** If another peer has settled it, and all of its rows in one scope have since been deleted and collected, settling it again writes those once more. That was already so for a transaction of one scope.

The test is `settling_brings_the_rest_of_a_transaction_whose_half_was_released`.
