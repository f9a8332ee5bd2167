//! Which tablets can have seen a table before it had scopes.
//!
//! A tablet's late edit of a row that was unscoped must count, wherever the row has gone since. But a
//! tablet that joined afterwards has never had the row, and so only a thief would send one.
//!
//! A tablet gets rows only from nodes that have let it in. Each of those either has a record of it
//! already, and with that all that the record's author had, or takes it for a newcomer. So whoever
//! admits a newcomer states which scope rules it has at that moment. If all of them had a rule, the
//! tablet has never seen the rows that were moved with it. No clock comes into it.

use std::collections::BTreeSet;

use siding_store::{ColumnId, NodeId, ScopeSet, Version};

use crate::certificate::{InviteId, digest};
use crate::layout::Kind;
use crate::{Result, Roster};

/// Names the transaction that gave a table its rule.
type Scoping = [u8; 4];

/// The rules that a node had when it admitted a newcomer.
pub(crate) type Admission = BTreeSet<Scoping>;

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
        Ok(scopings.into_iter().map(scoping).collect())
    }

    /// Whether `node` has never had the rows that `transaction` took out of the global scope.
    pub fn has_joined_after(&self, node: NodeId, transaction: Version) -> Result<bool> {
        let rule = scoping(transaction);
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
                    if !admission.contains(&rule) {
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
