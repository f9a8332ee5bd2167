//! What the membership says of a depot besides its terms: which scopes it has copies of, and whether it is absent.
//!
//! A depot states its own copies, in its own row. So a node learns another's scopes by one look-up, without knowing
//! the rest of the fleet, and nobody takes a depot to hold a scope before that depot does. `placement.rs` says how it chooses them.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{NodeId, ScopeId, ScopeSet};

use crate::terms::Scopes;

/// What `siding.set_copies` has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyPolicy {
    /// On how many regional depots each scope is to be.
    pub copies: u32,
    /// For how long a depot may be out of sight before others take its scopes on.
    pub absent_after: Duration,
}

impl CopyPolicy {
    pub const DEFAULT_ABSENT_AFTER: Duration = Duration::from_secs(300);
}

/// A policy as one depot has set it. The greatest number wins, and each is one more than its setter had seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedPolicy {
    pub(crate) number: u32,
    pub(crate) policy: CopyPolicy,
}

/// A depot's word about itself. Each replaces the last.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepotState {
    /// The scopes that it has taken on besides its own.
    pub placed: BTreeSet<String>,
    /// Those of all its scopes in which it has caught up with a complete copy, attachments too.
    /// A full depot names only [`ScopeId::DEPOTS`], once it has the rows of every scope.
    pub complete: BTreeSet<ScopeId>,
    /// The pairs of scopes, each in order, that it knows rows to have moved between.
    pub borders: BTreeSet<[ScopeId; 2]>,
    /// How many marks of absence it has answered.
    pub returns: u32,
    /// Whether a backup of it has been made. Only a full depot says so.
    pub is_backed_up: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Depot {
    pub node: NodeId,
    pub name: String,
    /// Those of its invite, or of `siding.set_scopes`. It keeps them whatever else is placed on it.
    pub own: Scopes,
    pub state: DepotState,
    /// Its number of returns when another depot last marked it as absent. The mark stands until it states a greater one.
    pub mark: Option<u32>,
}

impl Depot {
    pub fn is_regional(&self) -> bool {
        self.own != Scopes::Everything
    }

    pub fn is_marked_absent(&self) -> bool {
        self.mark.is_some_and(|mark| mark >= self.state.returns)
    }

    /// Its own, and those that are placed on it.
    pub fn scopes(&self) -> Scopes {
        match &self.own {
            Scopes::Everything => Scopes::Everything,
            Scopes::Only(own) => Scopes::only(own.union(&self.state.placed)),
        }
    }

    /// Whether it says that it has a whole copy of `scope`. A full depot is taken to.
    pub fn is_complete_in(&self, scope: ScopeId) -> bool {
        !self.is_regional()
            || scope == ScopeId::GLOBAL
            || scope.kin_in(&self.state.complete).next().is_some()
    }

    /// Whether it is a full depot, and says that its copy is in.
    pub fn has_every_row(&self) -> bool {
        !self.is_regional() && self.state.complete.contains(&ScopeId::DEPOTS)
    }

    pub fn is_complete_in_all(&self, scopes: &ScopeSet) -> bool {
        match scopes {
            ScopeSet::Everything => !self.is_regional(),
            ScopeSet::Only(scopes) => scopes.iter().all(|scope| self.is_complete_in(*scope)),
        }
    }
}
