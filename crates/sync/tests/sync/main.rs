//! The real protocol over real stores, with the network, the clock and the order of events in the test's hands.

mod blobs;
mod collection;
mod costs;
mod custody;
mod failover;
mod fleet;
mod forwarding;
mod handing_over;
mod hold_back;
mod hostile;
mod late_mates;
mod ledger;
mod link;
mod live_commits;
mod membership;
mod needless_waits;
mod overtaking;
mod passing;
mod pooled_end;
mod pooling;
mod regional_depots;
mod relays;
mod releases;
mod resuming;
mod returning;
mod rush;
mod second_depot;
mod settling;
mod silence;
mod simulation;
mod steps;
mod stranded;
mod strictness;
mod transfers;

/// As in the node. It makes the simulation a good deal quicker.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;
mod unbounded_releases;
mod undertaker;
mod urgent;
