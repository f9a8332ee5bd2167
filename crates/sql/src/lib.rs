//! Sessions, DDL, procedural code and the system catalogs.

mod client;
mod engine;
mod logins;
mod session;

pub use client::{Client, Field, Format, Notice, Notification, Reply, TransactionStatus};
pub use engine::{Engine, Startup};
pub use logins::{Login, Verifier};
pub use session::Session;
