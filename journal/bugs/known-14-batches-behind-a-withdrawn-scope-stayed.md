# KNOWN-14: a tablet kept a file that no row needed

**How it showed.** Once, in a simulation with hidden scopes whose seed was not kept. About 700 further seeds with photographs gave one with the same signs, 42003113, though its file is 40 kB and that one was 16.

**Cause.** A tablet was given a scope, and lost it again while a mate's batch with it was held back. That batch was thrown away. The mate's later ones were on disk, where they do not name the batch before them
but have its heads as conditions. Those could never be met, so eleven batches stayed held back for good, and one kept a large value that had since been overwritten. The rows themselves had come from another peer.

We first read the custody of attachments for it, in vain: the file was an ordinary value, and only pinned.

**Fix.** A batch is also thrown away if one of its conditions is in a scope that the node neither holds nor is to hold.

**Test.** `batches_behind_one_of_a_withdrawn_scope_do_not_keep_their_large_values`.
