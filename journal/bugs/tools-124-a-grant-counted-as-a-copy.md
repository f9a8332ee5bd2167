# TOOLS-124: a grant counted as a copy

**Found by** an independent model-run test of the fixes for restored nodes.

**How it showed.** A restored depot answered from its backup once it held a batch of a tablet that had been given a scope and never fetched it.

**Cause.** TOOLS-101's fix counted a held batch for all that its sender is to hold.

**Fix.** It counts only for the scopes that the sender has both with and without that batch.

**Tests.** `held_batch_counts_for_a_scope_that_its_sender_has_not_fetched`.

**Cost.** None known.
