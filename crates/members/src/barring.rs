//! A revocation ends every way in that its node has.
//!
//! It revokes the invites that the node is known to have used. But the node may have joined again at a depot that has not said
//! so yet. So it also *bars* the node's key from every invite that was made before it. A depot that finds such an invite on
//! record revokes that too, since the lapsing of rights, hearsay and earlier releases go by the invite's own row.
//! An order to wipe names one invite, so the depot that gave one with the bar repeats it for such an invite.
//!
//! The times are in microseconds, and follow what their depots knew: a bar is later than each invite in sight of it, and an invite
//! no earlier than each bar. So the clocks decide only between depots that were apart, and for the invites of earlier releases.

use siding_store::{Document, NodeId};

use crate::certificate::{Claim, InviteId};
use crate::layout::{self, Kind, decode, invite_row, node_row};
use crate::membership::Change;
use crate::roster::History;
use crate::{Credential, Membership, Refusal, Result, Roster, WipeOrder};

/// When the invite of this row was made.
fn made_at(row: &Document) -> Option<u64> {
    // A booking may have been stated again later, but it is all that an invite of 0.6.0 has.
    let cell = row.cell(layout::OFFERED).or(row.cell(layout::BOOKING));
    let past_bars = row.value(layout::PAST_BARS).and_then(decode);
    cell.map(|it| it.version.time.micros).max(past_bars)
}

impl Roster {
    pub(crate) fn last_bar(&self) -> Result<Option<u64>> {
        let mut last = None;
        for row in self.snapshot.rows(layout::NODES).documents() {
            last = last.max(row?.1.value(layout::BARRED).and_then(decode));
        }
        Ok(last)
    }

    /// For a revocation that is made `now`.
    pub(crate) fn next_bar(&self, now: u64) -> Result<u64> {
        let mut last = self.last_bar()?;
        for row in self.snapshot.rows(layout::INVITES).documents() {
            last = last.max(made_at(&row?.1));
        }
        Ok(now.max(last.unwrap_or(0).saturating_add(1)))
    }

    /// Whether the node of `history` has been revoked since `invite` was made.
    pub(crate) fn is_barred(&self, history: &History, invite: InviteId) -> Result<bool> {
        let Some(bar) = history.bar else {
            return Ok(false);
        };
        Ok(made_at(&self.invite(invite)?.document).is_some_and(|it| it < bar))
    }

    /// The invites on record that `node` is barred from, and that have yet to be revoked.
    pub(crate) fn barred_invites(&self, node: NodeId) -> Result<Vec<InviteId>> {
        let (history, mut barred) = (self.history(node)?, Vec::new());
        for certificate in &history.certificates {
            let invite = certificate.claim.invite;
            if self.is_barred(&history, invite)? && self.objection(invite, node)?.is_none() {
                barred.push(invite);
            }
        }
        Ok(barred)
    }

    /// The invites on record that `node` is barred from and that have no order to wipe, if `depot` gave one with that bar.
    /// No other depot signs those, since an order ends with its signer's revocation.
    pub(crate) fn unwiped_invites(&self, node: NodeId, depot: NodeId) -> Result<Vec<InviteId>> {
        let (history, row) = (self.history(node)?, self.document(node_row(node))?);
        let barred_in = row.cell(layout::BARRED).map(|it| it.version.transaction());
        let (mut is_ordered, mut unwiped) = (false, Vec::new());
        for invite in history.certificates.iter().map(|it| it.claim.invite) {
            let row = self.document(invite_row(invite))?;
            if let Some(cell) = row.cell(layout::WIPE) {
                is_ordered |= Some(cell.version.transaction()) == barred_in
                    && WipeOrder::in_row(&row).is_some_and(|it| it.signer() == depot);
            } else if self.is_barred(&history, invite)?
                && matches!(self.objection(invite, node)?, None | Some(Refusal::Revoked))
            {
                unwiped.push(invite);
            }
        }
        unwiped.retain(|_| is_ordered);
        Ok(unwiped)
    }

    fn may_revoke(&self) -> Result<bool> {
        let own = self.local()?;
        Ok(own.is_some_and(|own| own.rights.members && own.shut_out.is_none()))
    }
}

impl Membership {
    /// For a sound `credential` that is not on record, and has been refused as revoked. If only a bar stood in its way, a depot
    /// writes it down as revoked. Its bearer has no other now, and an order to wipe must name it.
    pub(crate) fn record_if_barred(&self, credential: &Credential) -> Result<()> {
        let certificate = credential.certificate();
        let Claim { invite, node, .. } = certificate.claim;
        let is_due = |roster: &Roster| -> Result<bool> {
            Ok(roster.objection(invite, node)?.is_none()
                && roster.may_revoke()?
                && self.can_record(roster, credential)?)
        };
        if !is_due(&self.roster())? {
            return Ok(());
        }
        let (_turn, mut change) = (self.turn.lock(), Change::default());
        if is_due(&self.roster())? {
            change.enrol(certificate, Kind::Vouched);
            change.state(invite_row(invite), layout::REVOKED, &());
        }
        self.commit(change)
    }

    /// On a depot, revokes the invites that have been recorded for a node which was barred from them.
    pub fn revoke_barred_invites(&self) -> Result<()> {
        let nodes = self.directory()?.barred_nodes();
        if nodes.is_empty() {
            return Ok(());
        }
        let (_turn, roster) = (self.turn.lock(), self.roster());
        if !roster.may_revoke()? {
            return Ok(());
        }
        let mut change = Change::default();
        for node in nodes {
            for invite in roster.barred_invites(node)? {
                change.state(invite_row(invite), layout::REVOKED, &());
            }
            for invite in roster.unwiped_invites(node, self.store.node())? {
                let row = invite_row(invite);
                change.wipe(
                    row,
                    &WipeOrder::new(node, row, roster.credential()?, self.store.key()),
                );
            }
        }
        self.commit(change)
    }
}
