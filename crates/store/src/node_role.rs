//! What a node is to its fleet. This is the one definition, and code asks for the duty that it means.
//!
//! | | tablet | regional depot | full depot |
//! | --- | --- | --- | --- |
//! | [is trusted](NodeRole::is_trusted) | | yes | yes |
//! | [serves its scopes](NodeRole::is_depot) | | yes | yes |
//! | [does the chores](NodeRole::does_chores) | | | yes |
//!
//! Whether a node *has every row* is another question, which only its holdings answer: a full depot that is narrowed
//! holds everything until it has handed over, and a node that is promoted has the role before it has the rows.

use siding_crdt::ScopeSet;

/// It follows from a node's scopes and from whether it may invite, so all who know the member agree on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeRole {
    Tablet,
    /// It has scopes, and may invite.
    RegionalDepot,
    /// It is to hold everything.
    FullDepot,
}

impl NodeRole {
    pub fn new(scopes: &ScopeSet, may_invite: bool) -> Self {
        match scopes {
            ScopeSet::Everything => Self::FullDepot,
            ScopeSet::Only(_) if may_invite => Self::RegionalDepot,
            ScopeSet::Only(_) => Self::Tablet,
        }
    }

    /// Whether it serves the scopes that it holds: tablets call it, and their work counts as delivered once it is there.
    pub fn is_depot(self) -> bool {
        self != Self::Tablet
    }

    /// Whether its word is believed, and the limits against stolen tablets do not apply to it. A regional depot is
    /// trusted as a full one is, since altered software could use its right to invite to become one.
    pub fn is_trusted(self) -> bool {
        self.is_depot()
    }

    /// Whether it does the work that takes a view of the whole fleet, and that no crew waits for: it changes the schema,
    /// leads GC epochs, lends serial values and inherits the slots of depots that are gone.
    pub fn does_chores(self) -> bool {
        self == Self::FullDepot
    }
}
