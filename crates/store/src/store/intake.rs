//! Stopping the clients' commits, as a depot must before it says that all which it has is safe without it.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{RwLock, RwLockReadGuard};
use siding_disk::{Error, Result};

use crate::store::Store;

#[derive(Default)]
pub(crate) struct Intake {
    is_stopped: AtomicBool,
    is_revoked: AtomicBool,
    /// Each client's commit holds it from beginning to end.
    commits: RwLock<()>,
}

impl Intake {
    pub(super) fn admit(&self) -> Result<RwLockReadGuard<'_, ()>> {
        // First without the lock, so that a refusal does not wait for a slow commit.
        self.check()?;
        let guard = self.commits.read_recursive();
        self.check()?;
        Ok(guard)
    }

    fn check(&self) -> Result<()> {
        if self.is_revoked.load(Ordering::SeqCst) {
            return Err(Error::Refused(
                "this depot has been revoked, and takes no more writes; write on another node, or start it with a new invite"
                    .to_owned(),
            ));
        }
        if self.is_stopped.load(Ordering::SeqCst) {
            return Err(Error::Refused(
                "this depot is being retired, and takes no more writes; write on another node"
                    .to_owned(),
            ));
        }
        Ok(())
    }
}

impl Store {
    /// Refuses the clients' commits from now on, and returns once those that are under way have ended.
    pub fn stop_taking_work(&self) {
        self.intake.is_stopped.store(true, Ordering::SeqCst);
        drop(self.intake.commits.write());
    }

    pub fn resume_taking_work(&self) {
        self.intake.is_stopped.store(false, Ordering::SeqCst);
    }

    /// Refuses the clients' commits while this is a depot that knows of its revocation.
    pub fn set_revoked(&self, is_revoked: bool) {
        self.intake.is_revoked.store(is_revoked, Ordering::SeqCst);
    }

    /// While it does not, no peer may count on this node's copy either.
    pub fn takes_work(&self) -> bool {
        !self.intake.is_stopped.load(Ordering::SeqCst)
    }
}
