# STRICT-81: a tablet's own move could not pass a late change

**How it showed.** A tablet had a change of the schema that only a distrusted depot knew of. Its inserts were delivered, but its move of a row between two of its scopes was not.

**Cause.** What was left of [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md). Only early transactions passed the held batch, and a move cannot be one. Whole scopes pass only with the global scope, which has the change.

**Fix.** A lane that has nothing but the catalog can be left out of the global scope, since no row is lost with it. So the sender reads the lanes that the peer lacks (`session/late_lanes.rs`), and sends whole scopes without those.
A scope is kept back if it needs such a lane, or has a row that rests on a definition which the peer lacks, a move that another node has signed, or writes of a node that the peer may distrust or not know.
The receiver checks the batch as it does any other. So a mate's work passes too, and work that is older than the footprints.

**Tests.** `tablets_own_move_cannot_pass_a_late_change`, `edit_of_a_moved_row_passes_a_late_change` and `mates_work_passes_a_late_change_and_the_distrusted_depots_does_not`.
`move_waits_with_a_row_that_rests_on_a_late_change` and `rows_of_a_late_changes_own_transaction_do_not_pass_it` are the controls.

**Cost.** While a change is refused, the sender reads what the peer lacks once in each round, and its rows may cross the link once more. No format changed.

**What is left.** [STRICT-100](strict-100-move-waits-beside-refused-work.md).

**Second reading (4484122b).** The check is the same, and the wait went from 10 s to 60 s, as in [STRICT-80](strict-80-demoted-depot-with-a-late-change.md).
That does not hide the bug, which kept the move back for good. The whole case takes about 7 s.
