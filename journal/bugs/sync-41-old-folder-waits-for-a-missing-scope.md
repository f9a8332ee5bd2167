# SYNC-41: a restored node waited for a scope that its peer did not have

**How it showed.** Two mates were given a region that neither could fetch yet. One was restored, and answered `57P03` for as long as the other
kept writing.

**Cause.** Since the fix of [SYNC-8](sync-8-old-folder-answers-early.md), a peer was waited for while it had been *granted* a scope that the node
lacked. Any traffic counted as progress.

**Fix.** Once the first batch of a round that covers the scope is applied, the peer has sent what it has. An empty folder still waits for a whole copy.

**Test.** The case `old_folder_does_not_wait_for_a_scope_that_its_peer_lacks`.

**Cost.** None.
