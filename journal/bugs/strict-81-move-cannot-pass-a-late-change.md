# STRICT-81: a tablet's own move cannot pass a late change (open)

**How it shows.** A tablet has a change of the schema that only a distrusted depot knew of. Its inserts are delivered, but its move of a row between two of its scopes is not.

**Cause.** What is left of [STRICT-22](strict-22-late-change-shuts-a-tablet-out.md). Only transactions that can overtake pass the held batch, and moves cannot.

**Fix.** None has been tried.

**Test.** `tablets_own_move_cannot_pass_a_late_change` is expected to fail.
