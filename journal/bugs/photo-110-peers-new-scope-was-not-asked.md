# PHOTO-110: an attachment could not be read just after a regional depot was given its region

**How it showed.** A tablet and its regional depot were given another region. The tablet had the rows, and for up to five seconds reading a photograph failed with `58P01`, with every link up.

**Cause.** A node asks only the peers that hold the row's scope. It noted their scopes at each review of its large values, which is at most every five seconds.

**Fix.** It brings them up to date before it asks for a query, its own or a peer's (`review_peers_scopes` in `sync/src/blobs/tend.rs`).

**Test.** The case `attachment_of_a_new_region_is_refused_behind_a_hub`.

**Cost.** One look-up in memory for each connected peer, when a query needs an attachment that is not on the node.
