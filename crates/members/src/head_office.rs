//! A fleet keeps a full depot, its head office.
//!
//! Only a full depot changes the schema, and no node can give more than it holds. So a fleet that has lost its last one
//! can never have another. Each call is judged by what its node knows, since revoking must work in a partition.

use std::collections::BTreeSet;

use siding_store::{NodeId, NodeRole, ScopeSet};

use crate::{Error, Member, Result, Roster};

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
    pub fn check(self, (roster, own): (&Roster, NodeId), leaving: &BTreeSet<NodeId>) -> Result<()> {
        if self == Self::GiveUp {
            return Ok(());
        }
        let mut full_depots = roster.standing(roster.members()?, own)?;
        full_depots.retain(|it| it.role() == NodeRole::FullDepot);
        let Some(last) = full_depots.iter().find(|it| leaving.contains(&it.node)) else {
            return Ok(());
        };
        for depot in full_depots.iter().filter(|it| !leaving.contains(&it.node)) {
            if has_every_row(roster, own, depot)? {
                return Ok(());
            }
        }
        Err(Error::LastFullDepot(last.name.clone()))
    }
}

/// A full depot that is new, or has been promoted, cannot take another's place before its copy is in.
fn has_every_row(roster: &Roster, own: NodeId, depot: &Member) -> Result<bool> {
    if depot.node == own {
        return Ok(*roster.snapshot.holdings() == ScopeSet::Everything);
    }
    let needed_no_copy = depot.seat == 0 && roster.history(depot.node)?.changes.is_empty();
    Ok(needed_no_copy || depot.depot.as_ref().is_some_and(|it| it.has_every_row()))
}
