//! Opens, runs and closes a node, for the program and for the library.
//!
//! It changes nothing of the process that it runs in. [`Node`] says how a node's life goes.

mod ageing;
mod backup;
mod chore;
mod configuration;
pub mod control;
mod damage;
mod history;
mod login;
mod memory;
mod node;
mod opening;
mod packing;
mod parts;
mod settings;
mod wiping;

pub use backup::describe_missing;
pub use login::Password;
pub use node::Node;
pub use opening::open_store;
pub use settings::{Settings, parse_log_filter};
pub use siding_store::STACK_BYTES;

/// Sends panics to the log, rather than to standard error.
pub fn log_panics() {
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        tracing::error!(thread = thread.name(), %backtrace, "this is a bug in Siding: {panic}");
    }));
}
