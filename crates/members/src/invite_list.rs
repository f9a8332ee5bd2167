//! Listing the fleet's invites, and cancelling one.
//!
//! A cancellation is the invite's revocation, which every release heeds and passes on. So it also shuts out a node that has
//! used the invite at a depot which had not heard.

use siding_store::{Document, NodeId, RowId, RowKey};

use crate::certificate::Claim;
use crate::layout::{self, Booking, Kind, decode, invite_row};
use crate::membership::Change;
use crate::roster::first_claimant;
use crate::{Error, Invite, Membership, Result, Roster, Scopes};

pub struct ListedInvite {
    pub id: RowId,
    /// `None` if an earlier release made it, and it has not been used.
    pub scopes: Option<Scopes>,
    /// In microseconds since 1970.
    pub created_at: u64,
    /// In seconds since 1970.
    pub expires_at: u64,
    pub used_by: Option<String>,
}

impl Invite {
    /// Its id in the list.
    pub fn listed_id(&self) -> Result<RowId> {
        Ok(invite_row(self.id()?).row)
    }
}

/// The claim of the node that keeps the invite of this row.
fn holders_claim(row: &Document) -> Option<Claim> {
    let holder = first_claimant(row)?;
    let mut claims = Kind::Claim.read::<Claim>(row).map(|it| it.0);
    claims.find(|it| it.node == holder)
}

impl Roster {
    /// All but the founder's own, and the unused ones that were cancelled or whose issuers are shut out. The oldest comes first.
    pub fn invites(&self) -> Result<Vec<ListedInvite>> {
        let mut invites = Vec::new();
        for row in self.snapshot.rows(layout::INVITES).documents() {
            let (key, row) = row?;
            invites.extend(match holders_claim(&row) {
                Some(claim) => self.used_invite(&claim, &row)?,
                None if self.has_lost_issuer(&row)? => None,
                None => unused_invite(key.row, &row),
            });
        }
        invites.sort_by_key(|it| (it.created_at, it.id));
        Ok(invites)
    }

    /// Each time that a node has joined, in microseconds since 1970, with its name and its key.
    pub fn enrolments(&self) -> Result<Vec<(u64, String, NodeId)>> {
        let mut enrolments = Vec::new();
        for history in self.histories() {
            let history = history?;
            for claim in history.certificates.iter().map(|it| &it.claim) {
                let at = history.joined_at(claim.invite);
                enrolments.extend(at.map(|at| (at, claim.name.clone(), claim.node)));
            }
        }
        Ok(enrolments)
    }

    fn has_lost_issuer(&self, row: &Document) -> Result<bool> {
        // A booking may have been stated again by another depot, but it is all that an invite of 0.6.0 has.
        let stated = row.cell(layout::OFFERED).or(row.cell(layout::BOOKING));
        let Some(seal) = stated.and_then(|it| it.seal.as_ref()) else {
            return Ok(false);
        };
        let issuer = self.member(seal.signer)?;
        Ok(issuer.is_some_and(|it| it.shut_out.is_some()))
    }

    fn used_invite(&self, claim: &Claim, row: &Document) -> Result<Option<ListedInvite>> {
        let certificates = self.history(claim.node)?.certificates;
        let certificate = certificates
            .iter()
            .find(|it| it.claim.invite == claim.invite);
        let Some(certificate) = certificate.filter(|it| it.offer().issuer != claim.node) else {
            return Ok(None);
        };
        let (offer, stated) = (certificate.offer(), row.cell(layout::OFFERED));
        Ok(Some(ListedInvite {
            id: invite_row(claim.invite).row,
            scopes: Some(offer.scopes.clone()),
            created_at: stated.map_or(offer.issued_at.saturating_mul(1_000_000), |it| {
                it.version.time.micros
            }),
            expires_at: offer.expires_at,
            used_by: Some(certificate.claim.name.clone()),
        }))
    }
}

fn unused_invite(id: RowId, row: &Document) -> Option<ListedInvite> {
    let booking = row
        .cell(layout::BOOKING)
        .filter(|_| row.cell(layout::REVOKED).is_none())?;
    Some(ListedInvite {
        id,
        scopes: row.value(layout::OFFERED).and_then(decode),
        created_at: booking.version.time.micros,
        expires_at: Booking::decode(&booking.value)?.expires_at,
        used_by: None,
    })
}

impl Membership {
    /// Has the fleet refuse an unused invite. One that `is_shown` in full need not be known here.
    pub fn cancel_invite(&self, id: RowId, is_shown: bool) -> Result<()> {
        let _turn = self.turn.lock();
        let (roster, _) = self.administrator()?;
        let key = RowKey::new(layout::INVITES, id);
        let row = roster.document(key)?;
        if let Some(claim) = holders_claim(&row) {
            return Err(Error::InviteInUse(claim.name));
        } else if row.is_empty() && !is_shown {
            return Err(Error::UnknownInvite);
        }
        let mut change = Change::default();
        change.state(key, layout::REVOKED, &());
        self.commit(change)
    }
}
