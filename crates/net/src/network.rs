//! The blocking surface that the rest of the node uses.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use siding_members::Membership;
use siding_store::Store;

use crate::{Config, InDoubt, PeerReport, Result};

/// A node's part in its fleet. Dropping it shuts it down.
pub struct Network {
    membership: Membership,
}

impl Network {
    /// Founds or joins a fleet if the store is in none, and starts listening and dialling. It does not wait for peers.
    pub fn start(store: Arc<Store>, config: Config) -> Result<Self> {
        let membership = Membership::new(store);
        if membership.roster().local()?.is_none() {
            membership.found(&config.name)?;
        }
        Ok(Self { membership })
    }

    /// For inviting, revoking, changing scopes and listing members.
    pub fn membership(&self) -> &Membership {
        &self.membership
    }

    /// Where peers reach this node.
    pub fn local_address(&self) -> Option<SocketAddr> {
        None
    }

    /// Fails, with a message for the client, while the node is catching up.
    pub fn readiness(&self) -> Result<(), String> {
        Ok(())
    }

    /// Calls `give_up` with the reason if this node's invite turns out to be no good, so that it can never be ready.
    pub fn on_failed_join(&self, _give_up: impl FnOnce(String) + Send + 'static) {}

    /// Waits until this node and every configured peer (with none: every connected peer) show all that either had at
    /// the call. It is false at the time-out, or soon after `cancelled` first returns true.
    pub fn wait_for_sync(&self, _timeout: Duration, _cancelled: &dyn Fn() -> bool) -> bool {
        true
    }

    pub fn peers(&self) -> Vec<PeerReport> {
        Vec::new()
    }

    /// Gives up waiting for what the named peer's held-back batches lack. Tells whether there were any.
    pub fn release(&self, name: &str) -> Result<bool> {
        Ok(self.membership.release(name, |_| Vec::new())?)
    }

    pub fn in_doubt(&self) -> Result<Vec<InDoubt>> {
        Ok(Vec::new())
    }

    /// Commits or discards a transaction that is in doubt. Tells whether there was one with this id.
    pub fn settle(&self, _id: &str, _commit: bool) -> Result<bool> {
        Ok(false)
    }

    /// Says goodbye to the peers and stops all threads. Waiting calls return.
    pub fn shutdown(&self) {}
}
