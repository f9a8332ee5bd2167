//! Losses of rights, in a form that can travel without a batch.
//!
//! A node that has no room for a batch, or holds one back, goes on sending rows. It must still hear whom it may no longer
//! send them to. A restriction has its author's signature, so any node can pass it on, and it never gives a right.

use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, CellSignature, CellValue, Dot, FleetId, NodeId, NodeKey, RowId, RowKey, ScopeId,
    ScopeSet, Version,
};

use crate::certificate::Rescoping;
use crate::layout::{self, invite_row};
use crate::{Credential, Expulsion, Refusal, Result, Roster, WipeOrder};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Restriction {
    Revocation(Revocation),
    /// It may as well have added scopes, which counts for nothing here.
    Scopes(ScopeLimit),
    /// It is only shown to a node that is refused for a revocation.
    Wipe(Box<WipeOrder>),
}

/// The signed parts of the cell that revokes an invite.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    invite: RowId,
    version: Version,
    seal: CellSignature,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScopeLimit(Rescoping);

impl Restriction {
    /// It counts for as long as this node may change the membership.
    pub fn signer(&self) -> NodeId {
        match self {
            Self::Revocation(it) => it.seal.signer,
            Self::Scopes(it) => it.0.signer,
            Self::Wipe(it) => it.signer(),
        }
    }

    pub fn is_authentic(&self, fleet: FleetId) -> bool {
        match self {
            Self::Revocation(it) => it.cell().verified_signer(fleet, it.row()).is_some(),
            Self::Scopes(it) => it.0.is_authentic(),
            Self::Wipe(it) => it.is_authentic(fleet),
        }
    }

    /// Whether `other` says nothing more than this does.
    pub fn covers(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Revocation(one), Self::Revocation(other)) => one.invite == other.invite,
            (Self::Scopes(one), Self::Scopes(other)) => one.0.covers(&other.0),
            (Self::Wipe(one), Self::Wipe(other)) => {
                (one.row(), one.signer()) == (other.row(), other.signer())
            }
            _ => false,
        }
    }
}

impl Revocation {
    /// For one that the disk has not taken. `now` is in microseconds since 1970.
    pub(crate) fn sign(invite: RowId, now: u64, fleet: FleetId, key: &NodeKey) -> Self {
        let mut version = Version::STAND_IN;
        version.time.micros = now;
        let mut cell = revoking_cell(version);
        cell.sign(fleet, RowKey::new(layout::INVITES, invite), key);
        Self::of(invite, &cell).expect("the cell is signed")
    }

    fn of(invite: RowId, cell: &Cell) -> Option<Self> {
        Some(Self {
            invite,
            version: cell.version,
            seal: CellSignature::clone(cell.seal.as_ref()?),
        })
    }

    pub(crate) fn row(&self) -> RowKey {
        RowKey::new(layout::INVITES, self.invite)
    }

    fn cell(&self) -> Cell {
        let mut cell = revoking_cell(self.version);
        cell.seal = Some(self.seal.clone().into());
        cell
    }

    /// Whether its author's disk did not take it, so that no batch may ever bring it.
    pub fn was_never_stored(&self) -> bool {
        self.version.author == Version::STAND_IN.author
    }

    pub fn shuts_out(&self, bearer: &Credential) -> bool {
        self.row() == invite_row(bearer.certificate().claim.invite)
    }
}

fn revoking_cell(version: Version) -> Cell {
    Cell {
        scope: ScopeId::GLOBAL,
        column: layout::REVOKED,
        version,
        place: Dot::PENDING,
        erased: false,
        value: CellValue::default(),
        seal: None,
        edit: None,
    }
}

impl ScopeLimit {
    /// Whom it is about.
    pub fn node(&self) -> NodeId {
        self.0.node
    }

    /// The scopes that are left to `bearer`, if this is about its enrolment.
    pub fn leaves(&self, bearer: &Credential) -> Option<ScopeSet> {
        let claim = &bearer.certificate().claim;
        ((claim.invite, claim.node) == (self.0.invite, self.0.node))
            .then(|| self.0.scopes.holdings())
    }
}

impl Roster {
    /// All revocations and wipe orders, and the latest change of scopes of each node that has ever held one of `scopes`.
    pub fn restrictions(&self, scopes: &ScopeSet) -> Result<Vec<Restriction>> {
        let mut found = Vec::new();
        for row in self.snapshot.rows(layout::INVITES).documents() {
            let (key, row) = row?;
            let cell = row.cell(layout::REVOKED);
            let revocation = cell.and_then(|cell| Revocation::of(key.row, cell));
            found.extend(WipeOrder::in_row(&row).map(|it| Restriction::Wipe(it.into())));
            found.extend(revocation.map(Restriction::Revocation));
        }
        for history in self.histories() {
            let history = history?;
            if history.ever_held().intersection(scopes) != ScopeSet::only([])
                && let Some((certificate, None)) = self.current(&history)?
                && let Some(change) = history.latest_change(certificate.claim.invite)
            {
                found.push(Restriction::Scopes(ScopeLimit(change.clone())));
            }
        }
        Ok(found)
    }

    /// Those in the rows of the batch under [review](crate::Review).
    pub fn arriving_revocations(&self) -> Vec<Revocation> {
        let rows = self.arriving.iter();
        rows.filter(|(key, _)| key.table == layout::INVITES)
            .filter_map(|(key, row)| Revocation::of(key.row, row.cell(layout::REVOKED)?))
            .collect()
    }

    /// Whether the membership has `restriction`, or something later.
    pub fn knows(&self, restriction: &Restriction) -> Result<bool> {
        Ok(match restriction {
            Restriction::Revocation(it) => self.document(it.row())?.cell(layout::REVOKED).is_some(),
            Restriction::Scopes(ScopeLimit(change)) => (self.history(change.node)?)
                .latest_change(change.invite)
                .is_some_and(|latest| latest.covers(change)),
            Restriction::Wipe(order) => WipeOrder::in_row(&self.document(order.row())?)
                .is_some_and(|it| it.signer() == order.signer()),
        })
    }

    /// Whose enrolment `revocation` ends, if that node is known. The result is not signed.
    pub fn expulsion_by(&self, revocation: &Revocation) -> Result<Option<Expulsion>> {
        let Some(node) = crate::roster::first_claimant(&self.document(revocation.row())?) else {
            return Ok(None);
        };
        let certificates = self.history(node)?.certificates;
        let ended =
            (certificates.iter()).find(|it| invite_row(it.claim.invite) == revocation.row());
        Ok(ended.map(|it| Expulsion {
            node,
            seat: it.seat(),
            reason: Refusal::Revoked,
            signer: revocation.seal.signer,
            signature: None,
        }))
    }
}
