# PEER-1: a full tablet refused commits and kept its cached photographs

**How it showed.** Another program filled a tablet's disk. Every write failed with `53100`, beside 40 MB of attachments that a depot had too.

**Cause.** Only `--attachments-mb` made a node evict anything.

**Fix.** A node with such copies looks at its disk every 5 s. If that is nearly full, it evicts the least recently used until 64 MB are free. To go back to a twentieth of the disk would take what a crew has fetched for its week offline.

**What is left.** A disk that is filled at a stroke refuses commits until the next look. Evicting inside the commit would have the store call sync under its lock.

**Test.** The case `full_tablet_refuses_work_and_keeps_cached_photos`.
