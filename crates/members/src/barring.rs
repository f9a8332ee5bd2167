//! A revocation ends every way in that its node has.
//!
//! It revokes the invites that the node is known to have used. But the node may have joined again at a depot that has not said
//! so yet. So it also *bars* the node's key from every invite that was made before it. A depot that finds such an invite on
//! record revokes that too, since the lapsing of rights, hearsay and earlier releases go by the invite's own row.

use crate::layout::{self, invite_row};
use crate::membership::Change;
use crate::{Membership, Result};

impl Membership {
    /// On a depot, revokes the invites that have been recorded for a node which was barred from them.
    pub fn revoke_barred_invites(&self) -> Result<()> {
        let nodes = self.directory()?.barred_nodes();
        if nodes.is_empty() {
            return Ok(());
        }
        let (_turn, roster) = (self.turn.lock(), self.roster());
        let own = roster.local()?;
        if !own.is_some_and(|own| own.rights.members && own.shut_out.is_none()) {
            return Ok(());
        }
        let mut change = Change::default();
        for node in nodes {
            for invite in roster.barred_invites(node)? {
                change.state(invite_row(invite), layout::REVOKED, &());
            }
        }
        self.commit(change)
    }
}
