//! Urgent sending: finding the transactions and lanes that a peer can be shown ahead of a backlog.

pub(crate) mod footprint;
pub(crate) mod lane_ties;
pub(crate) mod outbox;
pub(crate) mod rekeyed;
pub(crate) mod vacancies;
