//! A depot's signed order that a revoked node erase itself.
//!
//! It is kept in the row of the invite that it ends, so whichever member refuses the node can show it. It has its signer's
//! credential, since the node may have been away for longer than that depot has been there.

use serde::{Deserialize, Serialize};
use siding_store::{Document, FleetId, NodeId, NodeKey, NodeRole, RowId, RowKey, Signature};

use crate::certificate::{Claim, digest};
use crate::layout::{self, decode, invite_row};
use crate::{Credential, Result, Roster};

/// What a revoked node is to do with its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remains {
    Keep,
    Wipe,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WipeOrder {
    node: NodeId,
    /// The enrolment that has ended. A node that has joined again has another.
    invite: RowId,
    signer: Credential,
    signature: Signature,
}

/// A stolen regional depot must not be able to erase the copies that the fleet would be rebuilt from.
pub(crate) fn may_wipe(signer: NodeRole, target: NodeRole) -> bool {
    signer == NodeRole::FullDepot || (signer.is_depot() && !target.is_depot())
}

fn message(fleet: FleetId, node: NodeId, invite: RowId) -> [u8; 32] {
    digest("wipe", &(fleet.0, node, invite))
}

impl WipeOrder {
    pub(crate) fn new(node: NodeId, invite: RowKey, signer: Credential, key: &NodeKey) -> Self {
        let fleet = signer.certificate().offer().fleet;
        Self {
            node,
            invite: invite.row,
            signer,
            signature: key.sign(&message(fleet, node, invite.row)),
        }
    }

    pub fn signer(&self) -> NodeId {
        self.signer.certificate().claim.node
    }

    pub(crate) fn is_authentic(&self, fleet: FleetId) -> bool {
        let message = message(fleet, self.node, self.invite);
        self.signature.is_by(self.signer(), &message)
    }

    pub(crate) fn row(&self) -> RowKey {
        RowKey::new(layout::INVITES, self.invite)
    }

    pub(crate) fn in_row(row: &Document) -> Option<Self> {
        row.value(layout::WIPE).and_then(decode)
    }

    pub fn is_for(&self, bearer: &Credential) -> bool {
        self.names(&bearer.certificate().claim)
    }

    fn names(&self, claim: &Claim) -> bool {
        (self.node, self.row()) == (claim.node, invite_row(claim.invite))
    }
}

impl Roster {
    /// The order for the bearer of `credential`, if there is one.
    pub fn wipe_order(&self, credential: &Credential) -> Result<Option<WipeOrder>> {
        let row = self.document(invite_row(credential.certificate().claim.invite))?;
        Ok(WipeOrder::in_row(&row).filter(|it| it.is_for(credential)))
    }

    /// Whether `order` is for the enrolment that this node has now, and is by a depot that may give it as far as this node knows.
    pub fn must_obey(&self, order: &WipeOrder) -> Result<bool> {
        let (Some(enrolment), Some(own)) = (self.enrolment()?, self.local()?) else {
            return Ok(false);
        };
        let fleet = enrolment.certificate.offer().fleet;
        if !order.names(&enrolment.certificate.claim)
            || !order.is_authentic(fleet)
            || (self.refusal(fleet, order.signer(), &order.signer, None)?).is_some()
        {
            return Ok(false);
        }
        let signer = self.bearer(&order.signer)?;
        Ok(signer.present_rights().members && may_wipe(signer.role(), own.role()))
    }
}
