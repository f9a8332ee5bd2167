# TALLY-6: a strict peer counts for a period that it has dropped

**Found by** an independent model-run test of strict mode beside ageing.

**How it showed.** A strict head office required a regional depot, which had dropped an aged period under `siding.set_depot_retention`. An update of a row in that period was not refused. It was committed, and got `08007`:
"committed here and stored on the peers". The peer had neither the row nor a copy in `siding.in_doubt`. Both nodes were connected, and knew of the drop. A write in a region that the peer lacked rightly got `58000`.

**Cause** (read; the control agrees). `Commit::fits` in `sync/src/strict/commit.rs` asks what the peer may read, and a regional depot may read every period of its regions for good (`Roster::holdings`). It should ask what the peer holds,
as `peers_lacking` does. The peer answers `Stored`, and removes the copy at `Confirm` because it lacks the scope (`strict/participant.rs`).

**Open.**

**Test.** `strict_commit_is_refused_if_its_peer_has_dropped_the_period`.
