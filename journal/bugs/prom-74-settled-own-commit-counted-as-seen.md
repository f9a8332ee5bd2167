# PROM-74: a drop destroyed a node's own strict commit that a peer had settled, unlisted

**How it showed.** In a review of PROM-72. A strict depot copies a table, and its next commit is refused. An operator settles that on the peer, and it comes back. The depot drops the table, and the row is in no copy and is not listed.

**Cause.** The write has the node's own writer as its author, so it counted as one of its sessions', although a merge had brought it.

**Fix.** A write that is not in its author's own place is local only if the author's head covers its time. A head never covers a refused commit of which a peer has a copy.

**Test.** `drop_destroys_an_own_commit_that_a_peer_settled`. It cost nothing.
