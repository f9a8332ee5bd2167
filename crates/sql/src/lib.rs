//! Sessions, DDL, procedural code and the system catalogs.
//!
//! An [`Engine`] is what a node's connections share. Each connection has a [`Session`], which speaks to a [`Client`]
//! and keeps track of transactions. Inside a transaction all work goes through one `Runner`: it hands queries and
//! writes to the `query` crate, for which it is the host, and runs every other statement itself.
//!
//! To read the crate, start with `session.rs`, `runner.rs` and `commands.rs`.

// Connections.
mod activity;
mod ageing;
mod client;
mod engine;
mod logins;
mod memory;
mod merges;
mod scoped_authors;
mod session;
mod state;

// Statements.
mod aggregates;
mod authors;
mod collations;
mod commands;
mod copy;
mod crosstab;
mod ddl;
mod names;
mod portal;
mod privacy;
mod procedural;
mod roles;
mod runner;
mod settings;
mod statement;
mod vacuum;

// Built-in functions and relations.
mod administration;
mod extensions;
mod functions;
mod missing;
mod steps;
mod system;
mod totals;
mod unattended;

pub use activity::Watch;
pub use ageing::{Archived, WriteArchive};
pub use client::{Client, Field, Format, Notice, Notification, Reply, TransactionStatus};
pub use engine::{Engine, Startup};
pub use logins::{Login, Verifier};
pub use session::Session;
