//! Judges who signed the catalog cells and heads that a peer sends.
//!
//! A verdict must never change from yes to no. A depot's old schema changes are still needed by every new tablet after
//! that depot is revoked, and a cell that one node accepted and another refuses would stop those two syncing for ever.
//! So the question here is always whether the signer *ever* had the right. Revocation works at the door instead, and
//! `lapse.rs` limits who may bring what a former depot has signed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use siding_crdt::Level;
use siding_store::{
    Cell, ColumnId, Dependency, Document, FleetId, Item, Location, NodeId, Origin, RowKey, ScopeId,
    decode_given_up,
};

use crate::certificate::{Certificate, Claim, fleet_of};
use crate::lapse::Standing;
use crate::latecomers::{Admission, admission_column};
use crate::layout::{
    INVITES, Kind, LEVEL, NODES, RELEASES, decode, invite_row, node_row, release_row,
    takes_schema_right,
};
use crate::{Error, Result, Rights, Roster};

/// The membership as it will be once a batch is merged. A first copy brings the signers along with what they signed.
pub struct Review {
    fleet: FleetId,
    roster: Roster,
    /// A first copy has thousands of cells from each of a few signers.
    rights: Mutex<BTreeMap<NodeId, Rights>>,
    /// The terms that each node has been on. One that is not of the fleet has none.
    known: Mutex<BTreeMap<NodeId, Vec<Standing>>>,
}

impl Review {
    /// The caller has checked the signatures of the `arriving` cells.
    pub fn new(fleet: FleetId, roster: Roster, arriving: &[&Item]) -> Result<Self> {
        let mut review = Self {
            fleet,
            roster,
            rights: Mutex::default(),
            known: Mutex::default(),
        };
        let membership = arriving
            .iter()
            .filter(|item| item.key.table.is_catalog() && !takes_schema_right(item.key.table));
        let mut waiting: Vec<_> = membership
            .flat_map(|item| item.cells.iter().map(|cell| (item.key, cell)))
            .collect();
        // Each pass takes in the cells of signers that the last one made known, starting from the founder.
        loop {
            let mut allowed = Vec::new();
            let mut doubtful = Vec::new();
            for (key, cell) in waiting {
                if review.allows(key, cell)? {
                    &mut allowed
                } else {
                    &mut doubtful
                }
                .push((key, cell));
            }
            if allowed.is_empty() {
                return Ok(review);
            }
            let mut rows = BTreeMap::<RowKey, Vec<Cell>>::new();
            for (key, cell) in allowed {
                rows.entry(key).or_default().push(cell.clone());
            }
            for (key, mut cells) in rows {
                cells.extend(review.roster.document(key)?.into_cells());
                let document = Document::from_cells(cells);
                review.roster.arriving.insert(key, document);
            }
            review.rights.get_mut().clear();
            review.known.get_mut().clear();
            review.roster.forget_invites();
            waiting = doubtful;
        }
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Fails unless the signer of each cell of this catalog item may write it.
    pub fn check_item(&self, item: &Item) -> Result<()> {
        for cell in &item.cells {
            if !self.allows(item.key, cell)? || !self.is_by_member(cell)? {
                return Err(Error::Denied(match takes_schema_right(item.key.table) {
                    true => "a change of the schema is signed by a node that may not make one",
                    false => "a change of the membership is signed by a node that may not make one",
                }));
            }
        }
        Ok(())
    }

    /// Fails if these arriving items take `sender` beyond its [allowance](crate::allowance). Unlike
    /// the other verdicts, this one depends on who brings them.
    pub fn check_allowance(&self, sender: NodeId, items: &[&Item]) -> Result<()> {
        if items.is_empty() || self.rights_ever(sender)?.members {
            return Ok(());
        }
        crate::allowance::check(&self.roster, sender, items)
    }

    /// A statement that proves itself still needs a signer who answers for it. That is asked only once
    /// all have been taken in, since two nodes may have recorded each other.
    fn is_by_member(&self, cell: &Cell) -> Result<bool> {
        let Some(seal) = &cell.seal else {
            return Ok(false);
        };
        Ok(fleet_of(seal.signer) == self.fleet || !self.standings(seal.signer)?.is_empty())
    }

    /// Fails unless `node` is or was a member that may write in `scope`.
    pub fn check_writer(&self, node: NodeId, scope: ScopeId) -> Result<()> {
        let history = self.roster.history(node)?;
        if history.certificates.is_empty() {
            Err(Error::Denied(
                "rows were written by a node that is not of this fleet",
            ))
        } else if !history.ever_held().has_region_of(scope) && !history.was_disowned_in(scope) {
            Err(Error::Denied(
                "rows were written by a node outside its scopes",
            ))
        } else {
            Ok(())
        }
    }

    fn allows(&self, key: RowKey, cell: &Cell) -> Result<bool> {
        let Some(seal) = cell.seal.as_ref().filter(|_| cell.scope == ScopeId::GLOBAL) else {
            return Ok(false);
        };
        let rights = self.rights_ever(seal.signer)?;
        if takes_schema_right(key.table) {
            return Ok(rights.schema);
        }
        if cell.erased || cell.column == ColumnId::DELETED {
            return Ok(false);
        }
        if cell.column.is_location() {
            // Elsewhere a tablet has nothing to state, and no allowance counts its empty rows.
            let may_add_rows = rights.members || [NODES, INVITES, RELEASES].contains(&key.table);
            return Ok(may_add_rows && Location::decode(&cell.value) == Some(Location::GLOBAL));
        }
        if rights.members {
            return Ok(true);
        }
        if Kind::Admission.has(cell.column) {
            let is_in_place = |it: Admission| admission_column(seal.signer, &it) == cell.column;
            let is_member = !self.standings(seal.signer)?.is_empty();
            return Ok(key.table == INVITES
                && is_member
                && decode(&cell.value).is_some_and(is_in_place));
        }
        if Kind::GivenUp.has(cell.column) {
            let is_own = |(need, origin, _): (Dependency, Origin, _)| {
                (origin.node, origin.writer()) == (seal.signer, need.writer)
                    && (release_row(&need), Kind::GivenUp.column(&need)) == (key, cell.column)
            };
            return Ok(decode_given_up(&cell.value).is_some_and(is_own));
        }
        if Kind::is_own_word(cell.column) {
            return Ok(key == node_row(seal.signer) && self.may_say(seal.signer, cell)?);
        }
        self.proves_itself(key, cell)
    }

    /// Whether the cell is one of the few that `node` has reason to write about itself. They go to
    /// every node, and cannot be deleted.
    fn may_say(&self, node: NodeId, cell: &Cell) -> Result<bool> {
        if cell.column == LEVEL {
            return Ok(decode::<Level>(&cell.value).is_some() && !self.standings(node)?.is_empty());
        }
        if Kind::Relinquished.has(cell.column) {
            let is_meant = |terms: &Standing| Kind::Relinquished.column(terms) == cell.column;
            return Ok(cell.value.is_empty() && self.standings(node)?.iter().any(is_meant));
        }
        let Some(namesake) = decode::<NodeId>(&cell.value) else {
            return Ok(false);
        };
        Ok(
            Kind::Namesake.column(&namesake) == cell.column
                && !self.standings(namesake)?.is_empty(),
        )
    }

    fn standings(&self, node: NodeId) -> Result<Vec<Standing>> {
        if let Some(standings) = self.known.lock().get(&node) {
            return Ok(standings.clone());
        }
        let standings = self.roster.history(node)?.standings();
        self.known.lock().insert(node, standings.clone());
        Ok(standings)
    }

    /// Whether the cell records an enrolment, which any node may do for a newcomer that it meets.
    fn proves_itself(&self, key: RowKey, cell: &Cell) -> Result<bool> {
        if Kind::Claim.has(cell.column) {
            let belongs = |claim: &Claim| {
                (invite_row(claim.invite), Kind::Claim.column(&claim.node)) == (key, cell.column)
            };
            return Ok(
                decode(&cell.value).is_some_and(|claim| belongs(&claim) && claim.is_authentic())
            );
        }
        let Some(certificate) = Certificate::decode(&cell.value) else {
            return Ok(false);
        };
        let claim = &certificate.claim;
        Ok(
            (node_row(claim.node), Kind::Witnessed.column(&claim.invite)) == (key, cell.column)
                && self.rights_ever(certificate.offer().issuer)?.members
                && certificate.is_authentic(self.fleet),
        )
    }

    fn rights_ever(&self, node: NodeId) -> Result<Rights> {
        if let Some(rights) = self.rights.lock().get(&node) {
            return Ok(*rights);
        }
        let born_with = if fleet_of(node) == self.fleet {
            Rights::ALL
        } else {
            Rights::NONE
        };
        let rights = self
            .roster
            .history(node)?
            .warrants()
            .fold(born_with, |all, warrant| all.union(warrant.rights()));
        self.rights.lock().insert(node, rights);
        Ok(rights)
    }
}
