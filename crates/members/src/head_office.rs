//! A fleet keeps a full depot, its head office.
//!
//! Only a full depot changes the schema, and no node can give more than it holds. So a fleet that has lost its last one
//! can never have another. Each call is judged by what its node knows, since revoking must work in a partition.

use std::collections::BTreeSet;

use siding_store::{NodeId, NodeRole, ScopeSet};

use crate::{Error, Result, Roster};

/// What a revocation or a change of scopes does if it would leave the fleet with no full depot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LastFullDepot {
    /// The call fails.
    Keep,
    /// The call goes ahead, as it must after a theft.
    GiveUp,
}

impl LastFullDepot {
    /// Judges a call after which none of `leaving` is a full depot. The old key of one that was emptied is none.
    pub(crate) fn check(
        self,
        (roster, own): (&Roster, NodeId),
        leaving: &BTreeSet<NodeId>,
    ) -> Result<()> {
        if self == Self::GiveUp {
            return Ok(());
        }
        let mut full_depots = roster.standing(roster.members()?, own)?;
        full_depots.retain(|it| it.role() == NodeRole::FullDepot);
        // A depot that has been promoted cannot take another's place before its copy is in.
        if *roster.snapshot.holdings() != ScopeSet::Everything {
            full_depots.retain(|it| it.node != own);
        }
        match full_depots.first() {
            Some(last) if full_depots.iter().all(|it| leaving.contains(&it.node)) => {
                Err(Error::LastFullDepot(last.name.clone()))
            }
            _ => Ok(()),
        }
    }
}
