//! A say in every local commit, for strict mode.
//!
//! The gate sees a transaction after it has its version and before it has any position, and no lock of the store is held
//! meanwhile. So commits wait at the gate side by side, and a refused one leaves no gap for a head to pass.

use std::collections::BTreeSet;
use std::time::Duration;

use siding_blobs::References;
use siding_crdt::{Dependency, Document, RowKey, ScopeId, Version};
use siding_disk::Result;

use crate::input::changes::{ChangeList, Chunk, stamp};
use crate::input::terms::Terms;
use crate::size::Size;
use crate::sort::run::{Merge, Run};

pub trait CommitHook: Send + Sync {
    /// Called before a commit that writes rows. An error, which should be [`Error::Refused`](crate::Error::Refused),
    /// ends the commit with nothing written.
    fn admit(&self, proposal: &Proposal) -> Result<Box<dyn Admission>>;

    /// Called instead for a transaction that set out to write, and found nothing to change. Its result is what this
    /// node showed already, which others may still lack. An error ends it in the same way.
    fn admit_unchanged(&self, _unchanged: &Unchanged) -> Result<()> {
        Ok(())
    }
}

/// What a transaction set out to write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Attempt {
    Schema,
    Rows,
}

/// A transaction that has changed nothing.
pub struct Unchanged<'a> {
    pub attempt: Attempt,
    /// Of the rows that it updated to the values which they had.
    pub scopes: &'a BTreeSet<ScopeId>,
    /// As in a [`Proposal`].
    pub waited: Duration,
}

/// Leave to commit. If the commit then fails, this is dropped without being confirmed.
pub trait Admission {
    /// Called once the transaction is durable and visible here. An error, which should be
    /// [`Error::Unconfirmed`](crate::Error::Unconfirmed), is passed on to the client but undoes nothing.
    fn confirm(self: Box<Self>, receipt: &Receipt) -> Result<()>;
}

/// What a commit came to.
#[derive(Clone, Debug, Default)]
pub struct Receipt {
    /// A node shows the transaction once it covers those of these that are in its scopes.
    pub reach: Vec<Dependency>,
    /// The first snapshot that shows it here.
    pub sequence: u64,
    /// Whether the history had no room for some of the values that it overwrote or deleted.
    pub lacks_history: bool,
}

/// A transaction that is about to commit. To drop it is to roll it back.
pub struct Proposal {
    /// No other transaction has it.
    pub version: Version,
    /// How long it has waited for other transactions, which may themselves have been at the gate.
    pub waited: Duration,
    /// Of the rows that it updated to the values which they had.
    pub touched_scopes: BTreeSet<ScopeId>,
    pub(crate) size: Size,
    pub(crate) changes_schema: bool,
    pub(crate) terms: Terms,
    /// The rows of a small one, which end with those of `unsigned`. Only these have their version.
    pub(crate) listed: ChangeList,
    /// What it takes to give a small one another version.
    pub(crate) unsigned: ChangeList,
    pub(crate) replaces: u64,
    pub(crate) runs: Vec<Run>,
    pub(crate) references: References,
}

impl Proposal {
    pub fn scopes(&self) -> &BTreeSet<ScopeId> {
        &self.terms.scopes
    }

    /// Calls `visit` with each row and the cells written to it, in the form that [`WriteSet::adopt`](crate::WriteSet::adopt)
    /// takes. Local rows are left out.
    pub fn rows(&self, mut visit: impl FnMut(RowKey, &Document) -> Result<()>) -> Result<()> {
        let mut visit = |key, change: &Document| match change.is_local() {
            true => Ok(()),
            false => visit(key, change),
        };
        self.listed
            .iter()
            .try_for_each(|(key, change)| visit(*key, &self.terms.stamped(change)))?;
        for chunk in Chunk::cut(Merge::new(&self.runs, &[], None)?) {
            for row in chunk?.rows() {
                let (key, mut change) = row?;
                stamp(&mut change, self.version);
                visit(key, &change)?;
            }
        }
        Ok(())
    }
}
