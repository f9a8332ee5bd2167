//! The signed statements that membership is made of. Each can be checked alone, by a node that has seen nothing else;
//! what cannot be is whether its signer had the right to make it.

use serde::{Deserialize, Serialize};
use siding_store::{FleetId, NodeId, NodeKey, Signature};

use crate::slot::Slot;
use crate::{Rights, Scopes};

/// The public half of an invite's secret. It names the invite, and the enrolment that comes of it.
pub(crate) type InviteId = NodeId;

pub(crate) const LONGEST_NAME: usize = 255;

/// The fleet that `founder` founds. So a fleet's id is also the root of its trust.
pub(crate) fn fleet_of(founder: NodeId) -> FleetId {
    FleetId(digest("fleet", &founder))
}

/// What is signed or hashed for `purpose`. No two purposes share a message.
pub(crate) fn digest(purpose: &str, content: &impl Serialize) -> [u8; 32] {
    *blake3::hash(&encode(&("siding membership", purpose, content))).as_bytes()
}

pub(crate) fn encode(content: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(content).expect("statements hold nothing that cannot be serialised")
}

/// What an issuer promises to whoever has an invite's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub fleet: FleetId,
    pub issuer: NodeId,
    pub slot: Slot,
    pub scopes: Scopes,
    pub rights: Rights,
    /// Seconds since 1970, by the issuer's clock.
    pub issued_at: u64,
    pub expires_at: u64,
}

/// Where the tag of the slot is in the bytes of an [`Offer`].
pub(crate) const SLOT_IN_OFFER: usize = 64;

impl Offer {
    /// Whether its bytes are those of an offer of 0.1.0 with no scopes, whose signature must not pass for that of a depot's.
    pub fn is_misread(&self) -> bool {
        self.slot.may_be_misread() && self.scopes == Scopes::Everything
    }

    /// The slot that begins the holder's territory, if it has one. 0.1.0 gave one to whoever might invite, without saying so.
    pub fn territory(&self) -> Option<u16> {
        match self.slot {
            Slot::Territory { first, .. } => Some(first),
            Slot::Given(first) if self.rights.members || self.scopes == Scopes::Everything => {
                Some(first)
            }
            _ => None,
        }
    }

    /// What 0.1.0 signed for it, where that differs.
    fn message_of_format_2(&self, invite: InviteId) -> Option<[u8; 32]> {
        let start = (self.fleet, self.issuer);
        let rest = (
            &self.scopes,
            self.rights,
            self.issued_at,
            self.expires_at,
            invite,
        );
        match self.slot {
            Slot::Wished(slot) => Some(digest("grant", &(start, 1u8, slot, rest))),
            Slot::None => Some(digest("grant", &(start, 2u8, rest))),
            Slot::Given(_) | Slot::Territory { .. } => None,
        }
    }
}

/// An offer, signed by its issuer for one invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub offer: Offer,
    signature: Signature,
}

impl Grant {
    pub fn new(offer: Offer, invite: InviteId, issuer: &NodeKey) -> Self {
        Self {
            signature: issuer.sign(&digest("grant", &(&offer, invite))),
            offer,
        }
    }

    pub fn is_for(&self, invite: InviteId) -> bool {
        let signs = |message: [u8; 32]| self.signature.is_by(self.offer.issuer, &message);
        let is_signed = signs(digest("grant", &(&self.offer, invite)))
            || self.offer.message_of_format_2(invite).is_some_and(signs);
        is_signed && !self.offer.is_misread()
    }
}

/// The use of an invite by one node, signed with the invite's secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub invite: InviteId,
    pub node: NodeId,
    pub name: String,
    signature: Signature,
}

impl Claim {
    pub fn is_authentic(&self) -> bool {
        self.name.len() <= LONGEST_NAME
            && self
                .signature
                .is_by(self.invite, &digest("claim", &(self.node, &self.name)))
    }
}

/// A grant that is bound to a node's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Certificate {
    pub grant: Grant,
    pub claim: Claim,
    /// By the node. Without it, anyone with an invite could put another node on that invite's terms.
    consent: Signature,
}

impl Certificate {
    /// See [`Member::seat`](crate::Member::seat).
    pub fn seat(&self) -> u64 {
        // The second is what 0.1.0 gave its founder.
        if [Slot::FOUNDER, Slot::Given(0)].contains(&self.offer().slot) {
            return 0;
        }
        u64::from_be_bytes(
            *self
                .claim
                .invite
                .0
                .first_chunk()
                .expect("an id has 32 bytes"),
        )
        .max(1)
    }

    pub fn new(grant: Grant, invite: &NodeKey, node: &NodeKey, name: &str) -> Self {
        let signature = invite.sign(&digest("claim", &(node.id(), name)));
        let claim = Claim {
            invite: invite.id(),
            node: node.id(),
            name: name.to_owned(),
            signature,
        };
        Self {
            consent: node.sign(&digest("consent", &claim)),
            grant,
            claim,
        }
    }

    pub fn offer(&self) -> &Offer {
        &self.grant.offer
    }

    pub fn is_authentic(&self, fleet: FleetId) -> bool {
        self.offer().fleet == fleet
            && self.grant.is_for(self.claim.invite)
            && self.claim.is_authentic()
            && self
                .consent
                .is_by(self.claim.node, &digest("consent", &self.claim))
    }
}

/// A member's word that it saw a certificate before its invite expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witness {
    pub(crate) node: NodeId,
    signature: Signature,
}

impl Witness {
    pub(crate) fn new(claim: &Claim, witness: &NodeKey) -> Self {
        Self {
            node: witness.id(),
            signature: witness.sign(&digest("witness", claim)),
        }
    }

    pub(crate) fn saw(&self, claim: &Claim) -> bool {
        self.signature.is_by(self.node, &digest("witness", claim))
    }
}

/// New scopes for an enrolment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rescoping {
    pub invite: InviteId,
    pub node: NodeId,
    pub scopes: Scopes,
    /// More than the greatest that its signer had seen, so that a change beats those before it.
    pub number: u32,
    pub signer: NodeId,
    signature: Signature,
}

impl Rescoping {
    pub fn new(claim: &Claim, scopes: Scopes, number: u32, signer: &NodeKey) -> Self {
        let signature = signer.sign(&digest(
            "rescoping",
            &(claim.invite, claim.node, &scopes, number),
        ));
        Self {
            invite: claim.invite,
            node: claim.node,
            scopes,
            number,
            signer: signer.id(),
            signature,
        }
    }

    /// Whether this is `other`, or takes its place.
    pub fn covers(&self, other: &Self) -> bool {
        (self.invite, self.node) == (other.invite, other.node)
            && (self.number, self.signer) >= (other.number, other.signer)
    }

    pub fn is_authentic(&self) -> bool {
        self.signature.is_by(
            self.signer,
            &digest(
                "rescoping",
                &(self.invite, self.node, &self.scopes, self.number),
            ),
        )
    }
}

/// How a node came by the right to invite: one link in the chain from a certificate back to the founder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Warrant {
    Invited(Box<Certificate>),
    Promoted(Box<Rescoping>),
}

impl Warrant {
    pub fn signer(&self) -> NodeId {
        match self {
            Self::Invited(certificate) => certificate.offer().issuer,
            Self::Promoted(change) => change.signer,
        }
    }

    pub fn holder(&self) -> NodeId {
        match self {
            Self::Invited(certificate) => certificate.claim.node,
            Self::Promoted(change) => change.node,
        }
    }

    pub fn invite(&self) -> InviteId {
        match self {
            Self::Invited(certificate) => certificate.claim.invite,
            Self::Promoted(change) => change.invite,
        }
    }

    pub fn rights(&self) -> Rights {
        match self {
            Self::Invited(certificate) => {
                certificate.offer().rights.with(&certificate.offer().scopes)
            }
            Self::Promoted(change) => Rights::NONE.with(&change.scopes),
        }
    }

    pub fn is_authentic(&self, fleet: FleetId) -> bool {
        match self {
            Self::Invited(certificate) => certificate.is_authentic(fleet),
            Self::Promoted(change) => change.is_authentic(),
        }
    }
}
