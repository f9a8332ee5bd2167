//! Binding, planning and executing queries and writes.

#![allow(unused, reason = "the bodies are being written")]

mod host;
mod statement;

pub use host::{Event, Firing, Host, Relation, VirtualRelation};
pub use statement::*;
