//! A depot's signed word that a node is shut out.
//!
//! A revoked node never gets its revocation by sync, because its peers hang up first. So a depot
//! signs its refusal. Whoever is shown that can check it, and need take nobody's word for it.

use serde::{Deserialize, Serialize};
use siding_store::{NodeId, NodeKey, Signature};

use crate::certificate::{InviteId, digest};
use crate::{Refusal, Result, Roster};

/// It counts for as long as its signer may revoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expulsion {
    pub node: NodeId,
    /// The [enrolment](crate::Member::seat) that has ended. A new invite gives another.
    pub seat: u64,
    pub reason: Refusal,
    pub signer: NodeId,
    /// `None` only in what a release before 0.4.0 has noted, which no other node will believe.
    pub signature: Option<Signature>,
}

impl Expulsion {
    /// `None` for a reason that another node, or a later call, may judge otherwise.
    pub fn new(node: NodeId, seat: u64, reason: Refusal, key: &NodeKey) -> Option<Self> {
        matches!(reason, Refusal::Revoked | Refusal::InviteUsed).then(|| Self {
            node,
            seat,
            reason,
            signer: key.id(),
            signature: Some(key.sign(&message(node, seat, reason))),
        })
    }

    pub fn is_authentic(&self) -> bool {
        let message = message(self.node, self.seat, self.reason);
        self.signature
            .is_some_and(|it| it.is_by(self.signer, &message))
    }
}

fn message(node: NodeId, seat: u64, reason: Refusal) -> [u8; 32] {
    digest("expulsion", &(node, seat, reason))
}

impl Roster {
    /// The seat of the certificate that this node shows to its peers.
    pub fn own_seat(&self) -> Result<Option<u64>> {
        Ok(self.enrolment()?.map(|it| it.certificate.seat()))
    }

    /// Whether the membership itself says what `expulsion` does.
    pub fn confirms(&self, expulsion: &Expulsion) -> Result<bool> {
        let Some(invite) = self.invite_of(expulsion)? else {
            return Ok(false);
        };
        Ok(self.objection(invite, expulsion.node)?.is_some())
    }

    pub(crate) fn invite_of(&self, expulsion: &Expulsion) -> Result<Option<InviteId>> {
        let certificates = self.history(expulsion.node)?.certificates;
        let ended = certificates.iter().find(|it| it.seat() == expulsion.seat);
        Ok(ended.map(|it| it.claim.invite))
    }
}
