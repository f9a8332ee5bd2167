//! Who takes over the territory of an issuer that is gone, and with it that issuer's banks of values.
//!
//! Every fleet replaces its depots, the founder among them. Their free slots and unlent values must
//! not die with them, so each territory has an *heir*: one depot, which every node works out from the
//! roster alone. It is the first of these that is a depot in good standing:
//!
//! - the issuer itself, if it has joined again;
//! - the depot that has taken its name;
//! - whoever revoked it, or that one's heir;
//! - the depot that joined first.
//!
//! An heir does not know what its predecessor gave out after it last synced. So it is in the position
//! of a restored copy, and chooses as one does (`lineage.rs`).

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{NodeId, ScopeSet};

use crate::certificate::{Certificate, fleet_of};
use crate::layout::{self, invite_row};
use crate::{Member, Refusal, Result, Roster, Scopes};

/// A node that may invite, or once might.
struct Issuer {
    member: Member,
    certificates: Vec<Certificate>,
    revoked_by: Option<NodeId>,
}

struct Issuers(BTreeMap<NodeId, Issuer>);

/// Which full depot stands for each node that is or was one. One in good standing stands for itself.
#[derive(Clone, Debug, PartialEq)]
pub struct Heirs {
    pub by_node: BTreeMap<NodeId, NodeId>,
    pub of_founder: Option<NodeId>,
}

impl Heirs {
    /// For a node that is in no fleet.
    pub fn alone(node: NodeId) -> Self {
        Self {
            by_node: BTreeMap::from([(node, node)]),
            of_founder: Some(node),
        }
    }

    pub fn of(&self, node: NodeId) -> Option<NodeId> {
        self.by_node.get(&node).copied().or(self.of_founder)
    }

    /// The full depots in good standing, with repeats.
    pub fn depots(&self) -> impl Iterator<Item = NodeId> {
        self.by_node.values().copied()
    }
}

impl Roster {
    /// It reads every node's row.
    pub fn heirs(&self) -> Result<Heirs> {
        let issuers = self.issuers()?;
        let mut by_node = BTreeMap::new();
        for (node, issuer) in &issuers.0 {
            by_node.extend(issuers.successor_of(issuer).map(|heir| (*node, heir)));
        }
        let is_founder = |node: NodeId| fleet_of(node) == self.snapshot.fleet();
        let founder = by_node.iter().find(|(node, _)| is_founder(**node));
        Ok(Heirs {
            of_founder: founder.map(|(_, heir)| *heir),
            by_node,
        })
    }

    /// The first slot of each territory that `node` has inherited, in order. It reads every node's row.
    pub fn inherited_slots(&self, node: NodeId) -> Result<Vec<u16>> {
        let issuers = self.issuers()?;
        let mut slots = BTreeSet::new();
        for issuer in issuers.0.values() {
            for certificate in &issuer.certificates {
                if let Some(first) = certificate.offer().territory()
                    && self.heir_of(certificate, issuer, &issuers)? == Some(node)
                {
                    slots.insert(first);
                }
            }
        }
        Ok(Vec::from_iter(slots))
    }

    /// The heir of the territory that `certificate` gave to `issuer`, if that is no longer its own.
    fn heir_of(
        &self,
        certificate: &Certificate,
        issuer: &Issuer,
        issuers: &Issuers,
    ) -> Result<Option<NodeId>> {
        let (member, invite) = (&issuer.member, certificate.claim.invite);
        if self.objection(invite, member.node)? == Some(Refusal::InviteUsed) {
            return Ok(None);
        }
        // Two issuers have had it, and they must not each have an heir.
        if self
            .document(invite_row(invite))?
            .cell(layout::CONTESTED)
            .is_some()
        {
            return Ok(issuers.first_depot());
        }
        let is_demoted = certificate.offer().scopes == Scopes::Everything
            && member.holdings != ScopeSet::Everything;
        let has_it_still = member.shut_out.is_none()
            && member.slot == certificate.offer().slot.number()
            && !is_demoted
            && !issuers.is_replaced(member);
        Ok(if has_it_still {
            None
        } else {
            issuers.successor_of(issuer)
        })
    }

    fn issuers(&self) -> Result<Issuers> {
        let mut issuers = BTreeMap::new();
        for history in self.histories() {
            let history = history?;
            if !history.has_had_right_to_invite() {
                continue;
            }
            let mut revoked_by = None;
            if let Some((current, Some(Refusal::Revoked))) = self.current(&history)? {
                let invite = self.document(invite_row(current.claim.invite))?;
                let seal = invite.cell(layout::REVOKED).and_then(|it| it.seal.as_ref());
                revoked_by = seal.map(|seal| seal.signer);
            }
            let certificates = history.certificates.clone();
            if let Some(member) = self.resolve(history)? {
                issuers.insert(
                    member.node,
                    Issuer {
                        member,
                        certificates,
                        revoked_by,
                    },
                );
            }
        }
        Ok(Issuers(issuers))
    }
}

impl Issuers {
    /// Whether the node was emptied, and has come back with another key. The new key has heard of the
    /// old, which never hears of the new (`namesakes.rs`).
    fn is_replaced(&self, old: &Member) -> bool {
        self.0.values().any(|Issuer { member: new, .. }| {
            new.name == old.name
                && new.shut_out.is_none()
                && new.namesakes.contains(&old.node)
                && !old.namesakes.contains(&new.node)
        })
    }

    fn may_inherit(&self, member: &Member) -> bool {
        member.shut_out.is_none() && member.role().does_chores() && !self.is_replaced(member)
    }

    fn first_depot(&self) -> Option<NodeId> {
        self.first_depot_that(|_| true)
    }

    fn first_depot_that(&self, is_wanted: impl Fn(&Member) -> bool) -> Option<NodeId> {
        let members = self.0.values().map(|issuer| &issuer.member);
        let depots = members.filter(|member| is_wanted(member) && self.may_inherit(member));
        let first = depots.min_by_key(|member| member.joined_at);
        first.map(|member| member.node)
    }

    fn successor_of<'a>(&'a self, mut gone: &'a Issuer) -> Option<NodeId> {
        // Two depots may have revoked each other.
        for _ in 0..self.0.len() {
            if self.may_inherit(&gone.member) {
                return Some(gone.member.node);
            }
            if let Some(namesake) = self.first_depot_that(|it| it.name == gone.member.name) {
                return Some(namesake);
            }
            match gone.revoked_by.and_then(|revoker| self.0.get(&revoker)) {
                Some(revoker) => gone = revoker,
                None => break,
            }
        }
        self.first_depot()
    }
}
