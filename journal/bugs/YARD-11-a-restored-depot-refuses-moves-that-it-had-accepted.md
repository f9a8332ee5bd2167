# YARD-11: a restored depot refuses a move that it had accepted before its signer was distrusted

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A depot moves a row, and all nodes sync. It is stolen, revoked and distrusted. The other is restored from a backup from before the move. A tablet of another scope calls first, and brings the distrust. The depot then refuses the batch with the move, and a tablet's edit of that row. The only remedy that it names trusts the stolen depot for 30 more days. If the move comes first, all is taken.

**Cause.** Read, and the control agrees. The move is news to the restored depot (`members/src/lapse.rs:54`), and a distrust does not say how much of its node's work had been accepted. The manual does not ask for a backup after a distrust.

**Open.** A depot signs only a row and the scope that it enters (`SignedMove`), with no time or place. So the restored depot gets the same bytes whether the move was accepted before the distrust or forged after it, and no rule of its own can take one and refuse the other.
The distrust would have to list every move that had been accepted, on every node, or the distrusting depot would have to sign each of those rows again. Neither was built.

**Tests.** `--case YARD-11`: `restored_depot_refuses_a_move_that_it_had_accepted_before_a_distrust`. Controls: `restored_depot_takes_back_a_move_of_a_depot_that_is_only_revoked`.
