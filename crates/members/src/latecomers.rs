//! Which tablets can have seen a table before it had scopes.
//!
//! A tablet's late edit of a row that was unscoped must count, wherever the row has gone since. But a
//! tablet that joined afterwards has never had the row, and so only a thief would send one.
//!
//! A tablet gets rows only from nodes that have let it in. Each of those either has a record of it
//! already, and with that all that the record's author had, or takes it for a newcomer. So whoever
//! admits a newcomer states which scope rules it has at that moment. If all of them had a rule, the
//! tablet has never seen the rows that were moved with it. No clock comes into it.
//!
//! A row that reaches a depot after the rule is moved by a later transaction. There is no end to
//! those, so an admission does not name each, but says how far it has their writers' work.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_store::{ColumnId, Departure, NodeId, ScopeSet, Version, WriterId};

use crate::certificate::{InviteId, digest};
use crate::layout::Kind;
use crate::{Result, Roster};

/// Names the transaction that gave a table its rule.
type Scoping = [u8; 4];

/// How many writers of tablets an admission names. A thief could otherwise swell every admission.
const MOST_WRITERS_OF_TABLETS: usize = 256;

/// What a node had heard of when it admitted a newcomer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Admission {
    rules: BTreeSet<Scoping>,
    /// For each writer that has taken rows out of the global scope, the time in microseconds up to which
    /// the node had all of its transactions there.
    movers: BTreeMap<WriterId, u64>,
}

impl Admission {
    fn covers(&self, departure: Departure) -> bool {
        let Version { time, author } = departure.transaction;
        let has_transaction = self
            .movers
            .get(&author)
            .is_some_and(|it| time.micros <= *it);
        self.rules.contains(&scoping(departure.transaction))
            || (has_transaction && !departure.is_drag)
    }
}

fn scoping(transaction: Version) -> Scoping {
    let [a, b, c, d, ..] = digest("scoping", &transaction);
    [a, b, c, d]
}

/// No statement replaces another, not even that of a restored node which admits a tablet again.
pub(crate) fn admission_column(signer: NodeId, admission: &Admission) -> ColumnId {
    Kind::Admission.column(&(signer, admission))
}

impl Roster {
    /// What this node states when it admits a newcomer.
    pub(crate) fn admission(&self) -> Result<Admission> {
        let scopings = self.snapshot.schema().scopings(&self.snapshot)?;
        let (mut movers, mut of_tablets) = (BTreeMap::new(), 0);
        for (writer, head) in self.snapshot.heads_with_departures()? {
            if self.history(head.origin.node)?.ever_held() != ScopeSet::Everything {
                of_tablets += 1;
                if of_tablets > MOST_WRITERS_OF_TABLETS {
                    continue;
                }
            }
            let before_undecided = head.undecided.iter().map(|time| time.saturating_sub(1));
            movers.insert(writer, before_undecided.fold(head.latest, Ord::min));
        }
        Ok(Admission {
            rules: scopings.into_iter().map(scoping).collect(),
            movers,
        })
    }

    /// Whether `node` has never had the rows that left the global scope in this way.
    pub fn has_joined_after(&self, node: NodeId, departure: Departure) -> Result<bool> {
        let mut has_admission = false;
        // The node, and then those whose word it is that they let it in without the rule. That word
        // counts only if they can have lacked the rule themselves.
        let (mut suspects, mut seen) = (vec![node], BTreeSet::<InviteId>::new());
        while let Some(suspect) = suspects.pop() {
            let history = self.history(suspect)?;
            if history.ever_held() == ScopeSet::Everything {
                return Ok(false);
            }
            for invite in history.certificates.iter().map(|it| it.claim.invite) {
                if !seen.insert(invite) {
                    continue;
                }
                let record = self.invite(invite)?;
                for (admission, cell) in Kind::Admission.read::<Admission>(&record.document) {
                    has_admission = true;
                    if !admission.covers(departure) {
                        suspects.extend(cell.seal.as_ref().map(|seal| seal.signer));
                    }
                }
            }
        }
        Ok(has_admission)
    }

    /// Whether the two keys are one node's, or have used one invite.
    pub fn share_an_invite(&self, one: NodeId, other: NodeId) -> Result<bool> {
        if one == other {
            return Ok(true);
        }
        let (one, other) = (self.history(one)?, self.history(other)?);
        Ok(one.certificates.iter().any(|it| other.has(it.claim.invite)))
    }
}
