//! The real protocol over real stores, with the network, the clock and the order of events in the test's hands.

mod costs;
mod fleet;
mod hold_back;
mod hostile;
mod ledger;
mod link;
mod membership;
mod simulation;
mod transfers;
mod undertaker;
