# PROM-85: a busy depot took its folder for old, and refused logins for minutes

**How it showed.** In fault seed 610001, with 20 nodes, on a machine whose load was about 300 for 32 cores. A depot took no logins for 122 s after a power cut, the last 90 s of them with no fault left, and opened
about 30 s after the clients had stopped. In a second run of that seed, made to see the message, the founder took none for 80 s, and said that its folder was old. Nothing was lost or wrong.

**Cause.** Two mistakes made a sound folder old, and three let an old one wait without end. The two runs kept too little to say which they met. A third run of the seed met the first.

- A node that starts on a full disk cannot count that start, but its peers remembered the run. So the next one had the same number, as that of a restored folder has.
- A batch had a flag for "some of this is your own", which its *sender* set. A tablet that got the depot's writes from a mate while it was comparing heads with the depot sent them on, with that flag, although
  the depot had them. That window is a round trip or more, and a fleet with a backlog is always in it. Since [SYNC-8](sync-8-old-folder-answers-early.md) the depot then waited for every peer.
- It needed a moment when the first batch of every *connection* was applied. Each peer that called again began a new wait.
- A tablet waited for a hidden scope that it had been given back, which its mate cannot send, and the mate's other work counted as progress.
- So did what was sent to a peer from which the node takes nothing, because of a quota or a full disk.

**Fix.** Peers do not remember a run that is read-only. A manifest names the receiver's writers, and the receiver looks whether it lacks those spans. An old folder catches up with each peer once in a run, and again only if that peer then returns
writes of its own. So it waits for at most one batch of each member, and for the scopes that it is due. It does not wait for a hidden scope from a peer that cannot take it over, and traffic with a peer from which it takes nothing is no progress.

**Tests.** The case `start_on_a_full_disk_makes_the_folder_old`, and `a_node_is_not_old_because_its_writes_reach_a_peer_during_their_comparison`, `an_old_folder_catches_up_with_each_peer_only_once` and
`an_old_folder_does_not_wait_for_a_hidden_scope_that_its_busy_mate_cannot_send`. The last of the causes has no test.

**Cost.** A hello has one more flag. A manifest, on the wire and in a staging file, has 8 bytes for each of the receiver's own writers in it.
A folder that really is old still takes no logins until each peer's first batch is merged, however long a busy machine takes over that. That is the promise. With 20 nodes on 4 busy cores, and every
start made to look old, one merge took over 20 s and a depot waited for 40 s.

A disk that filled between the opening of the database and the counting of the start still made the next start look old. The flag now says whether the count was stored.
The test is `disk_that_fills_as_a_start_is_counted_makes_the_folder_old`.
