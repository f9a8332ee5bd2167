//! Runs Siding the way it runs in the field, on one machine: real processes, real sockets, real disks.
//!
//! A [`Fleet`] is a folder in which [`Node`]s keep their data and logs. A [`Link`] stands between a node and its
//! peer, and is as slow and lossy as its [`Profile`] says. [`Postgres`] is a throw-away PostgreSQL to compare with.
//! For what the emulator cannot show, a [`RoutedPath`] has the real kernel carry the packets, and a
//! [`VirtualMachine`] runs a node on another kernel.
//!
//! ```no_run
//! use siding_fleet::{Fleet, Link, Profile};
//!
//! # fn main() -> anyhow::Result<()> {
//! let fleet = Fleet::temporary("target/release/siding")?;
//! let depot = fleet.node("depot").start()?;
//! let link = Link::start(depot.sync_address(), Profile::POOR, 1)?;
//! let tablet = fleet.node("tablet").join(depot.invite(&["3"])?).peer(link.address()).start()?;
//! link.cut();
//! tablet.connect()?.batch_execute("INSERT INTO defects (region_id) VALUES (3)")?;
//! link.heal();
//! tablet.wait_for_sync()?;
//! # Ok(())
//! # }
//! ```
//!
//! This crate knows nodes only from the outside, through their command line and SQL. It needs Linux.

mod link;
mod namespace;
mod node;
mod port;
mod postgresql;
mod process;
mod proxy;
mod release;
mod small_disk;
mod throttle;
mod virtual_machine;

pub use link::{Access, Alias, Direction, Link, Outages, Profile, ShapedCable, TcpRelay, Traffic};
pub use namespace::{Family, Hop, Host, Hotspot, QueueCounts, RoutedPath, TcpFlow};
pub use node::{Fleet, Node, NodeBuilder, PASSWORD};
pub use port::Port;
pub use postgresql::Postgres;
pub use process::{Usage, WakeUps, wait_until, waits_for_disk};
pub use proxy::Proxy;
pub use release::previous_binary;
pub use siding_platform::process::raise_open_file_limit;
pub use small_disk::SmallDisk;
pub use throttle::Throttle;
pub use virtual_machine::VirtualMachine;
