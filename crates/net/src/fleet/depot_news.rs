//! What batches that are held back say of who holds which scopes, and where.
//!
//! Such a batch may wait for rows that only a depot which it names can bring. So the choice of whom to call goes by it
//! at once. So does a restored node's wait, and every loss of the right to read. Its statements are signed and reviewed like any others.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_members::{Member, Result, Revocation, Roster};
use siding_store::{NodeId, RowKey};

#[derive(Default, PartialEq)]
pub(crate) struct DepotNews {
    /// The depots that are new or have changed.
    pub depots: BTreeMap<NodeId, Arc<Member>>,
    /// The same for the tablets.
    pub tablets: BTreeMap<NodeId, Arc<Member>>,
    /// The [invites](Roster::standing_invite) of both.
    pub invites: BTreeMap<NodeId, RowKey>,
    pub revocations: Vec<Revocation>,
    /// All addresses, new or not. `None` if no held batch has anything of the membership.
    pub addresses: Option<BTreeMap<NodeId, String>>,
}

impl DepotNews {
    /// `roster` is the membership as it will be with those batches.
    pub fn read(roster: &Roster) -> Result<Self> {
        let (members, mut invites) = (roster.arriving_members()?, BTreeMap::new());
        for member in &members {
            invites.extend(
                roster
                    .standing_invite(member.node)?
                    .map(|it| (member.node, it)),
            );
        }
        let members = members.into_iter().map(|it| (it.node, Arc::new(it)));
        let (depots, tablets) = members.partition(|(_, it)| it.role().is_depot());
        Ok(Self {
            depots,
            tablets,
            invites,
            revocations: roster.arriving_revocations(),
            addresses: Some(roster.addresses()?),
        })
    }

    /// Those of its depots that are not shut out.
    pub fn standing_depots(&self) -> impl Iterator<Item = NodeId> {
        let standing = self.depots.values().filter(|it| it.shut_out.is_none());
        standing.map(|it| it.node)
    }
}
