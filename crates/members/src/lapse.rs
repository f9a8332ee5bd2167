//! When the powers that a node has lost stop counting.
//!
//! A node that is revoked, or given less, may have work that it did in good faith and that is still on its way: on its
//! own disk, on a tablet in the field, or in an old copy of its folder. Nobody can tell that work from a thief's. So the
//! old powers *lapse* only after a month, or when an administrator distrusts the node.
//!
//! A lapse does not make anything that a node has accepted void, since the nodes would then have to agree on what came
//! before it. It limits whom *news* is taken from. What one depot has accepted, every other takes from it.
//! Late news of an enrolment is made harmless rather than refused (`disowning.rs`).

use serde::{Deserialize, Serialize};
use siding_store::{Cell, Item, NodeId, ScopeId, ScopeSet, Store, TableId};

use crate::certificate::{Certificate, InviteId, digest};
use crate::disowning::{self, Verdict};
use crate::layout::{self, Kind, node_row, takes_schema_right};
use crate::roster::History;
use crate::{Member, Result, Rights, Roster};

/// In seconds. Several times as long as a crew stays offline.
const GRACE: u64 = 30 * 86_400;

/// Names the terms that a node is on: its invite, and the latest change of its scopes. What is stated about them holds
/// until they change.
pub(crate) type Standing = (InviteId, Option<(u32, NodeId)>);

/// A node's word that it has handed over all that it once had and has no longer. It is a digest of its terms, since a restored
/// depot can give two changes one [`Standing`].
///
/// A depot writes it down. The node has new writers after each hand-over, so each word of its own would leave a head on every node.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relinquishment([u8; 32]);

impl Member {
    /// `now` is in seconds since 1970, here and below.
    pub fn has_lapsed(&self, now: u64) -> bool {
        self.lapses_at.is_some_and(|at| at <= now)
    }

    /// The scopes in which writes are taken from this node.
    pub fn writable(&self, now: u64) -> &ScopeSet {
        if self.has_lapsed(now) {
            &self.lasting
        } else {
            &self.ever_held
        }
    }

    /// Whether `receiver` must refuse from `sender` a move between these scopes that this node has
    /// signed, and that is news to it.
    ///
    /// The rule is that of [`Roster::lapsed_signer`]. A tablet takes such a move even from its signer
    /// if it holds nothing that the signer could not get anyway, since it may be an old and honest one.
    pub fn has_lapsed_for_move(
        &self,
        scopes: [ScopeId; 2],
        (receiver, sender): (&Member, &Member),
        now: u64,
    ) -> bool {
        let may_move = |member: &Member| {
            let writable = member.writable(now);
            scopes.iter().all(|scope| writable.contains(*scope))
        };
        let has_lost_right = self.has_lapsed(now) && (self.shut_out.is_some() || !may_move(self));
        if !has_lost_right || may_move(sender) {
            return false;
        }
        let holds_more = receiver.holdings.union(&sender.holdings) != sender.holdings;
        receiver.holdings == ScopeSet::Everything || (self.node == sender.node && holds_more)
    }

    /// The rights that the node has now, which a revoked one does not.
    pub fn present_rights(&self) -> Rights {
        if self.shut_out.is_some() {
            Rights::NONE
        } else {
            self.rights
        }
    }
}

impl History {
    pub fn standing(&self, invite: InviteId) -> Standing {
        (
            invite,
            self.latest_change(invite)
                .map(|change| (change.number, change.signer)),
        )
    }

    /// What the node says once it has handed over under its present terms.
    pub fn relinquishment(&self, invite: InviteId) -> Relinquishment {
        let terms = (invite, self.latest_change(invite));
        Relinquishment(digest("relinquishment", &terms))
    }
}

impl Roster {
    /// `certificate` is the one that counts.
    pub(crate) fn lapses_at(
        &self,
        history: &History,
        certificate: &Certificate,
        is_out: bool,
    ) -> Result<Option<u64>> {
        if history.is_disowned(certificate.claim.invite) {
            return Ok(Some(0));
        }
        let (invite, standing) = (
            certificate.claim.invite,
            history.standing(certificate.claim.invite),
        );
        let distrusted = Kind::Distrusted.column(&standing);
        // Up to 0.4.0 a node's terms were named by their number alone, which a restored depot can repeat.
        if history.states(Kind::Distrusted.column(&history.relinquishment(invite)))
            || history.states(distrusted)
            || (is_out && self.invite(invite)?.document.cell(distrusted).is_some())
        {
            return Ok(Some(0));
        }
        if !is_out && !history.has_relinquished(invite) {
            return Ok(None);
        }
        // The node's own word has no part in the time, since it could put any time on it.
        let change = history.latest_change(invite);
        let changed_at = change.and_then(|change| history.changed_at(change));
        let revoked = if is_out {
            self.invite(invite)?
                .document
                .cell(layout::REVOKED)
                .map(seconds)
        } else {
            None
        };
        let since = changed_at
            .into_iter()
            .chain(revoked)
            .fold(certificate.offer().issued_at, u64::max);
        Ok(Some(since.saturating_add(GRACE)))
    }

    /// The node whose lapsed right some cell of this catalog item rests on, if that cell is news here and `sender` may
    /// not bring it. `member` looks a node up in this roster.
    ///
    /// A depot takes such news only from a node that could have written it itself. A tablet may hear of everything
    /// through a mate, and so refuses it only from its signer.
    pub fn lapsed_signer<M: AsRef<Member>>(
        &self,
        item: &Item,
        (receiver, sender): (&Member, &Member),
        member: impl Fn(NodeId) -> Option<M>,
        now: u64,
    ) -> Result<Option<M>> {
        for (cell, signer) in self.late_cells(item, (receiver, sender), member, now)? {
            // A depot lists lost attachments and its copies by itself, and an honest tablet may be the only one to have heard.
            let is_routine = item.key.table == TableId::LOST_BLOBS
                || (item.key.table == layout::NODES && layout::is_routine(cell.column));
            if is_routine && signer.as_ref().seat != sender.seat {
                continue;
            }
            if !matches!(self.judge_late(item.key, cell, now)?, Verdict::Harmless) {
                return Ok(Some(signer));
            }
        }
        Ok(None)
    }

    /// Disowns the enrolments among these catalog items for which a depot would otherwise refuse
    /// them. The other arguments are those of [`Self::lapsed_signer`].
    pub fn disown<M: AsRef<Member>>(
        &self,
        store: &Store,
        items: &[&Item],
        (receiver, sender): (&Member, &Member),
        member: impl Fn(NodeId) -> Option<M>,
        now: u64,
    ) -> Result<()> {
        if !receiver.role().does_chores() || !receiver.present_rights().members {
            return Ok(());
        }
        let mut statements = Vec::new();
        for item in items {
            for (cell, _) in self.late_cells(item, (receiver, sender), &member, now)? {
                if let Verdict::Disown(more) = self.judge_late(item.key, cell, now)? {
                    statements.extend(more);
                }
            }
        }
        if statements.is_empty() {
            return Ok(());
        }
        disowning::commit(store, statements)
    }

    /// Whether [`Self::disown`] has anything to do for this item.
    pub fn is_disownable<M: AsRef<Member>>(
        &self,
        item: &Item,
        nodes: (&Member, &Member),
        member: impl Fn(NodeId) -> Option<M>,
        now: u64,
    ) -> Result<bool> {
        for (cell, _) in self.late_cells(item, nodes, member, now)? {
            if matches!(self.judge_late(item.key, cell, now)?, Verdict::Disown(_)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The cells of `item` that are news and rest on a lapsed right, each with the node that had it.
    fn late_cells<'a, M: AsRef<Member>>(
        &self,
        item: &'a Item,
        (receiver, sender): (&Member, &Member),
        member: impl Fn(NodeId) -> Option<M>,
        now: u64,
    ) -> Result<Vec<(&'a Cell, M)>> {
        let mut late = Vec::new();
        let may_write = |member: &Member| match takes_schema_right(item.key.table) {
            true => member.shut_out.is_none() && member.may_change_schema(),
            false => member.present_rights().members,
        };
        if may_write(sender) {
            return Ok(late);
        }
        let is_watched =
            |node: &NodeId| receiver.holdings == ScopeSet::Everything || *node == sender.node;
        for cell in &item.cells {
            let Some(signer) = guarantor(item, cell).filter(is_watched).and_then(&member) else {
                continue;
            };
            if signer.as_ref().has_lapsed(now)
                && !may_write(signer.as_ref())
                && self
                    .document(item.key)?
                    .cell(cell.column)
                    .is_none_or(|known| cell.compare_writes(known).is_gt())
            {
                late.push((cell, signer));
            }
        }
        Ok(late)
    }
}

pub(crate) fn seconds(cell: &Cell) -> u64 {
    cell.version.time.micros / 1_000_000
}

/// The node whose right a catalog cell rests on, if it needs any.
fn guarantor(item: &Item, cell: &Cell) -> Option<NodeId> {
    let signer = cell.seal.as_ref()?.signer;
    match cell.column {
        _ if takes_schema_right(item.key.table) => Some(signer),
        column if Kind::Witnessed.has(column) => {
            Some(Certificate::decode(&cell.value)?.offer().issuer)
        }
        column if Kind::is_own_word(column) && item.key == node_row(signer) => None,
        column if Kind::Admission.has(column) => None,
        column if Kind::Claim.has(column) || !column.is_user() => None,
        _ => Some(signer),
    }
}
