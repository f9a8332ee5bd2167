//! Changes of a node's scopes that were made unknown to each other.
//!
//! The one with the greatest number counts. Numbers go by the depots' clocks, so it need not be the later one. Each
//! change therefore names those that its signer had seen, and one that loses to a change which does not name it is listed.

use std::collections::BTreeSet;

use siding_store::{NodeId, RowId};

use crate::certificate::{Rescoping, digest};
use crate::layout::{self, Kind, decode};
use crate::roster::History;
use crate::{Result, Roster, Scopes};

/// A call of `siding.set_scopes` that has no effect, although nobody who knew of it has replaced it.
pub struct Overruled {
    /// Stands for this change and the one that counts.
    pub id: RowId,
    /// The name of the node whose scopes they are.
    pub name: String,
    pub scopes: Scopes,
    pub scopes_in_force: Scopes,
    pub signer: NodeId,
    /// In seconds since 1970.
    pub made_at: u64,
}

type ChangeId = [u8; 8];

fn id_of(change: &Rescoping) -> ChangeId {
    *digest("change", change)
        .first_chunk()
        .expect("a hash has 32 bytes")
}

impl History {
    /// What a new change follows.
    pub(crate) fn change_ids(&self) -> BTreeSet<ChangeId> {
        self.changes.iter().map(id_of).collect()
    }
}

impl Roster {
    /// Those of the nodes in good standing, in an order that is the same on all nodes.
    pub fn overruled_changes(&self) -> Result<Vec<Overruled>> {
        let mut overruled = Vec::new();
        for row in self.snapshot.rows(layout::NODES).documents() {
            let (_, row) = row?;
            if Kind::Rescoping.read::<Rescoping>(&row).count() < 2 {
                continue;
            }
            let history = History::read(&row);
            let Some((certificate, None)) = self.current(&history)? else {
                continue;
            };
            let Some(winner) = history.latest_change(certificate.claim.invite) else {
                continue;
            };
            let cell = Kind::Rescoping
                .read::<Rescoping>(&row)
                .find(|it| it.0 == *winner);
            let seen = cell.and_then(|(_, cell)| row.value(Kind::Follows.column(&cell.column)));
            // Up to 0.4.0 a change named none.
            let Some(seen) = seen.and_then(decode::<BTreeSet<ChangeId>>) else {
                continue;
            };
            for change in &history.changes {
                let is_rival = change.invite == winner.invite && change.scopes != winner.scopes;
                if is_rival && !seen.contains(&id_of(change)) {
                    overruled.push(Overruled {
                        id: RowId::named(&[&id_of(change), &id_of(winner)]),
                        name: certificate.claim.name.clone(),
                        scopes: change.scopes.clone(),
                        scopes_in_force: winner.scopes.clone(),
                        signer: change.signer,
                        made_at: history.changed_at(change).unwrap_or(0),
                    });
                }
            }
        }
        Ok(overruled)
    }
}
