//! Who belongs to the fleet: nodes, invites and rights.
//!
//! The membership is ordinary replicated data, in catalog tables that every node holds. Nothing in it needs agreement:
//! any node can decide about any other from what it has, and every decision rests on signatures that lead back to the
//! founder, whose key the fleet's id is made from.
//!
//! - A node with the right to do so signs a *grant*, and hands it out with a secret as an [`Invite`].
//! - The newcomer uses the secret to bind the grant to its own key. That is its *certificate*.
//! - It shows the certificate to whichever peer it meets, which checks it and writes it down ([`Membership::admit`]).
//!
//! [`Roster`] reads the membership, [`Membership`] changes it, and [`Review`] checks the changes that peers send.

mod addresses;
mod admission;
mod allowance;
mod barring;
mod bookings;
mod calendar;
mod calendar_keeping;
mod certificate;
mod depot;
mod directory;
mod disowning;
mod error;
mod expulsion;
mod features;
mod format_2;
mod head_office;
mod invite;
mod invite_list;
mod lapse;
mod latecomers;
mod layout;
mod lineage;
mod membership;
mod namesakes;
mod overruled;
mod placement;
mod restriction;
mod review;
mod riders;
mod roster;
mod slot;
mod slots;
mod succession;
mod terms;
#[cfg(test)]
mod tests;
mod wipe;

pub use admission::{Admitted, Credential, Refusal};
pub use calendar::{Answer, CALENDAR, Calendar, Heard, Progress};
pub use calendar_keeping::QUARTER;
pub use certificate::Witness;
pub use depot::{CopyPolicy, Depot, DepotState, StatedPolicy};
pub use directory::Directory;
pub use error::{Error, Result};
pub use expulsion::Expulsion;
pub use features::{
    AGEING, ROLES_FEATURE, TEST_FEATURE, check_features, known_features, own_levels,
};
pub use head_office::LastFullDepot;
pub use invite::Invite;
pub use invite_list::ListedInvite;
pub use lapse::Relinquishment;
pub use layout::{
    RELEASES, SCHEMA_LINKS, SIGNED_FLOORS, cells_of_rights, may_change_scopes, release_row,
};
pub use lineage::Lineage;
pub use membership::{Caller, Membership};
pub use overruled::Overruled;
pub use placement::{
    Census, CopyState, Coverage, Disk, Placer, ScopeCopies, Sight, Statements, listed,
};
pub use restriction::{Restriction, Revocation, ScopeLimit};
pub use review::Review;
pub use riders::{Rider, Riders};
pub use roster::{Member, Release, Roster, lower};
pub use siding_crdt::{Feature, Level, Levels};
pub use slot::SLOTS;
pub use slots::{ROOMY_SLOTS, TERRITORY};
pub use succession::Heirs;
pub use terms::{Rights, Scopes, Terms};
pub use wipe::{Remains, WipeOrder};
