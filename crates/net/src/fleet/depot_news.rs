//! What batches that are held back say of who holds which scopes, and where.
//!
//! Such a batch may wait for rows that only a depot which it names can bring. So the choice of whom to call goes by it
//! at once. Its statements are signed and reviewed like any others.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_members::{Member, Result, Roster};
use siding_store::NodeId;

#[derive(Default, PartialEq)]
pub(crate) struct DepotNews {
    /// The depots that are new or have changed.
    pub depots: BTreeMap<NodeId, Arc<Member>>,
    /// All addresses, new or not. `None` if no held batch has anything of the membership.
    pub addresses: Option<BTreeMap<NodeId, String>>,
}

impl DepotNews {
    /// `roster` is the membership as it will be with those batches.
    pub fn read(roster: &Roster) -> Result<Self> {
        let depots = roster.arriving_depots()?.into_iter();
        Ok(Self {
            depots: depots.map(|it| (it.node, Arc::new(it))).collect(),
            addresses: Some(roster.addresses()?),
        })
    }

    /// Those of its depots that are not shut out.
    pub fn standing_depots(&self) -> impl Iterator<Item = NodeId> {
        let standing = self.depots.values().filter(|it| it.shut_out.is_none());
        standing.map(|it| it.node)
    }
}
