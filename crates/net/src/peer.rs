//! Connections to single peers: making them, driving them and reporting on them.

pub(crate) mod backlogs;
pub(crate) mod barrier;
pub(crate) mod calls;
pub(crate) mod connection;
pub(crate) mod dialling;
pub(crate) mod discovery;
pub(crate) mod fallback;
pub(crate) mod pace;
pub(crate) mod partners;
pub(crate) mod report;
pub(crate) mod schedule;
pub(crate) mod table;
pub(crate) mod udp;
pub(crate) mod waits;
