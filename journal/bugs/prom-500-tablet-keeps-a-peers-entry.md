# PROM-500: a tablet's history has a peer's write

Seed 901 of `scripts/promises crossed --restores --roaming` and seed 21 of `regional --lose depots` each found one entry of a mate's in a tablet's `siding.history`. The entry was true, and nothing was lost.

A small merge joins a group commit. If a client's commit of the same row is in that group, the recorder sees the row once, with both changes, and took the whole difference for the client's.
With two nodes updating one row, that happened to 101 of the peer's 1,000 commits.

Fixed: a node that records only its clients keeps only the writes of the client's writer. The case is `tablet_keeps_no_entry_of_a_merge_that_shares_its_commit`.
