//! Enrolments that turn up after the rights of their issuer have lapsed.
//!
//! A depot enrols a crew, and is lost before it has told any other depot. Once its rights have
//! lapsed, nobody can tell its records of that crew from a thief's. But those records are in every
//! batch of each tablet that has heard of them, so to refuse them would shut that tablet's own work
//! out too, even with a new invite.
//!
//! So a depot first *disowns* them: it states that they give nothing. They are then taken like any
//! other cells. A disowned certificate is revoked and has lapsed, and its scopes count only for the
//! heads that its node has signed. A disowned booking sets its slot aside, and no more.
//!
//! Nothing else that a lapsed node has signed is made harmless in this way. An enrolment that gives
//! a right is refused, as is a change of the schema or of somebody's scopes.

use std::collections::BTreeMap;

use siding_store::{Cell, ColumnId, Location, NodeId, RowKey, ScopeId, Store};

use crate::certificate::{Certificate, Warrant};
use crate::layout::{self, Kind, invite_row, node_row};
use crate::{Result, Rights, Roster};

/// What a depot makes of a cell that is news, and that rests on a right which has lapsed.
pub(crate) enum Verdict {
    /// It tells nothing new, or nothing that counts.
    Harmless,
    /// It is harmless once these statements have been made.
    Disown(Vec<(RowKey, ColumnId)>),
    Refuse,
}

impl Roster {
    /// `now` is in seconds since 1970.
    pub(crate) fn judge_late(&self, key: RowKey, cell: &Cell, now: u64) -> Result<Verdict> {
        if key.table == layout::INVITES && cell.column == layout::BOOKING {
            return self.judge_late_booking(key, cell);
        }
        // These come with a booking, and let nobody in by themselves.
        if key.table == layout::INVITES
            && [layout::OFFERED, layout::PAST_BARS].contains(&cell.column)
        {
            return Ok(match self.document(key)?.value(cell.column) {
                Some(known) if *known != *cell.value => Verdict::Refuse,
                _ => Verdict::Harmless,
            });
        }
        let Some(certificate) = Certificate::decode(&cell.value) else {
            return Ok(Verdict::Refuse);
        };
        let (node, invite) = (certificate.claim.node, certificate.claim.invite);
        let is_witnessed = cell.column == Kind::Witnessed.column(&invite);
        let is_vouched = cell.column == Kind::Vouched.column(&invite);
        if key != node_row(node) || !(is_witnessed || is_vouched) {
            return Ok(Verdict::Refuse);
        }

        let history = self.history(node)?;
        // A tablet writes down each member that it meets and has not heard of.
        let is_hidden = is_witnessed && history.states(Kind::Vouched.column(&invite));
        if is_hidden || history.certificates.contains(&certificate) {
            return Ok(Verdict::Harmless);
        }
        if history.has(invite) || !certificate.is_authentic(self.snapshot.fleet()) {
            return Ok(Verdict::Refuse);
        }
        // The lapsed node has only written down another's invitee, as any member may.
        let issuer = self.member(certificate.offer().issuer)?;
        if issuer.is_some_and(|issuer| issuer.rights.members && !issuer.has_lapsed(now)) {
            return Ok(Verdict::Harmless);
        }
        if Warrant::Invited(certificate.into()).rights() != Rights::NONE {
            return Ok(Verdict::Refuse);
        }
        if history.is_disowned(invite) {
            return Ok(Verdict::Harmless);
        }
        Ok(Verdict::Disown(vec![
            (key, Kind::Disowned.column(&invite)),
            (invite_row(invite), layout::REVOKED),
        ]))
    }

    fn judge_late_booking(&self, key: RowKey, cell: &Cell) -> Result<Verdict> {
        let invite = self.document(key)?;
        Ok(match invite.value(layout::BOOKING) {
            Some(known) if *known == *cell.value => Verdict::Harmless,
            Some(_) => Verdict::Refuse,
            None if invite.cell(layout::DISOWNED).is_some() => Verdict::Harmless,
            None => Verdict::Disown(vec![(key, layout::DISOWNED)]),
        })
    }

    /// Whether `node` has a disowned certificate, and no other that gave it `scope`. The disowned one
    /// itself may have yet to be applied.
    pub fn is_disowned_in(&self, node: NodeId, scope: ScopeId) -> Result<bool> {
        let history = self.history(node)?;
        Ok(history.has_disowned() && !history.ever_held().has_region_of(scope))
    }
}

/// Commits the statements of some [`Verdict::Disown`].
pub(crate) fn commit(store: &Store, statements: Vec<(RowKey, ColumnId)>) -> Result<()> {
    let snapshot = store.snapshot();
    let mut rows = BTreeMap::<_, BTreeMap<_, _>>::new();
    for (key, column) in statements {
        rows.entry(key)
            .or_default()
            .insert(column, Vec::<u8>::new());
    }
    let mut draft = store.draft(&snapshot);
    draft.skip_gate();
    for (key, mut cells) in rows {
        let seen = snapshot.document(key)?;
        cells.retain(|column, _| seen.cell(*column).is_none());
        draft.update(key, &seen, Location::GLOBAL, cells)?;
    }
    store.commit(draft)?;
    Ok(())
}
