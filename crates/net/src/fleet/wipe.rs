//! Passing on a [`WipeOrder`], and obeying one.
//!
//! A revoked node is told nothing but its refusal, so the order goes with that. Only the last frame of a connection has it:
//! everywhere else the refusal is an ordinary one.

use std::sync::atomic::Ordering;

use siding_members::{Credential, Refusal, Restriction, WipeOrder};
use siding_store::NodeId;

use crate::Result;
use crate::greeting::Rejection;
use crate::node::Node;

/// A file in the node's folder. Once it is there, the folder is only ever opened to erase the rest.
pub const WIPED: &str = "WIPED";

pub(crate) const WIPING: &str = "a depot has revoked this node, and ordered it to erase its data";

impl Node {
    /// How `rejection` is sent to the bearer of `credential`.
    pub fn with_wipe_order(&self, rejection: Rejection, credential: &Credential) -> Rejection {
        let Rejection::Membership(Refusal::Revoked, expulsion) = &rejection else {
            return rejection;
        };
        // A store that cannot be read leaves it to the next call.
        let stored = self.membership.roster().wipe_order(credential);
        let mut orders = Vec::from_iter(stored.unwrap_or_default());
        for hearsay in self.authority.hearsay().iter() {
            if let Restriction::Wipe(order) = &hearsay.restriction
                && order.is_for(credential)
            {
                orders.push(WipeOrder::clone(order));
            }
        }
        // A depot that has been revoked since may have been in a thief's hands.
        match orders.into_iter().find(|it| self.counts(it)) {
            Some(order) => Rejection::Wipe(Box::new(order), expulsion.clone()),
            None => rejection,
        }
    }

    fn counts(&self, order: &WipeOrder) -> bool {
        self.authority.may_revoke(order.signer()) && !self.authority.is_expelled(&order.signer())
    }

    /// Acts on what `peer` has sent with its refusal, and returns the refusal itself.
    pub fn hear_rejection(&self, peer: NodeId, rejection: Rejection) -> Result<Rejection> {
        match rejection {
            Rejection::Wipe(order, expulsion) => {
                if self.membership.roster().must_obey(&order)?
                    && !self.authority.is_expelled(&order.signer())
                {
                    self.begin_wipe();
                }
                Ok(Rejection::Membership(Refusal::Revoked, expulsion))
            }
            Rejection::Upgrading => {
                self.note_upgrading(peer);
                Ok(rejection)
            }
            _ => Ok(rejection),
        }
    }

    /// Has whoever runs the node end it, and erase its folder.
    fn begin_wipe(&self) {
        if self.is_wiped.swap(true, Ordering::AcqRel) {
            return;
        }
        tracing::error!("{WIPING}");
        // On a full disk it is tried again once some files are gone.
        _ = self.store.keep_spare(WIPED, &[]);
        self.breakdown.send_replace(Some(WIPING.to_owned()));
    }
}
