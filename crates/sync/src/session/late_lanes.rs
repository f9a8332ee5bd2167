//! Which lanes can go whole to a peer that refuses a late change.
//!
//! A lost depot made a table, and only this tablet heard of it. That change is in a lane of the depot's,
//! in the global scope. If nothing but the catalog is in that lane, the snapshot without it has every
//! row that the snapshot has. So whole scopes can still pass, and they bring what early transactions
//! cannot: moves between scopes, and work that has no footprint.
//!
//! The peer does not say which change it refuses. So each lane that it lacks is read, and any that may
//! have that change, or rest on it, is left out or holds its scope back.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{Dot, Item, Link, NodeId, PeerView, RowKey, ScopeId, Seq, Snapshot};

use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::reconcile::sets::ALL_WRITERS;
use crate::session::whole_lanes::Findings;

/// What has been found in each lane during one round, so that no item is read twice.
#[derive(Default)]
pub(crate) struct LateLanes(BTreeMap<Lane, Contents>);

/// What a lane has between the peer's position and `read_to`.
#[derive(Default)]
struct Contents {
    read_to: Seq,
    has_catalog: bool,
    has_rows: bool,
    /// A row that rests on a definition which the peer lacks, or a move that another node has signed.
    has_doubtful_row: bool,
}

impl LateLanes {
    /// Reads what `peer` lacks of `snapshot`, which is of the node `own`.
    pub(crate) fn inspect(
        &mut self,
        own: NodeId,
        snapshot: &Snapshot,
        peer: &PeerView<'_>,
    ) -> Result<Findings> {
        let definitions = BTreeSet::from_iter(snapshot.lacking_definitions(peer)?.into_keys());
        let mut findings = Findings::default();
        // The nodes that may be the distrusted one, and where other nodes have lanes that would be sent.
        let (mut suspects, mut others_lanes) = (BTreeSet::new(), BTreeSet::new());
        for (&lane @ (scope, writer), &from) in peer.behind {
            let head = snapshot.head(scope, writer)?;
            let Some(head) = head.filter(|head| from < head.position) else {
                continue;
            };
            let contents = self.0.entry(lane).or_default();
            if contents.read_to <= from {
                *contents = Contents {
                    read_to: from,
                    ..Contents::default()
                };
            }
            if contents.read_to < head.position && !contents.blocks() {
                let first = Dot::new(writer, contents.read_to + 1);
                for item in snapshot.items(scope, first..=Dot::new(writer, head.position)) {
                    contents.note(&item?, own, snapshot, &definitions)?;
                }
                contents.read_to = head.position;
            }

            let author = head.origin.node;
            if contents.has_catalog || contents.has_doubtful_row {
                suspects.insert(author);
            }
            // A live set would speak for the lanes that are left out too.
            let needs_live_set = from < head.horizon.position;
            if contents.blocks() || needs_live_set {
                findings.blocked.insert(scope);
            } else if contents.has_catalog {
                findings.left_out.insert(lane);
            } else if author != own {
                others_lanes.insert((scope, author));
            }
        }
        for (scope, author) in others_lanes {
            // An author that the peer does not know may have been enrolled by the distrusted node.
            if suspects.contains(&author) || !has_writes_of(author, scope, snapshot, peer)? {
                findings.blocked.insert(scope);
            }
        }
        Ok(findings)
    }
}

impl Contents {
    fn note(
        &mut self,
        item: &Item,
        own: NodeId,
        snapshot: &Snapshot,
        lacking_definitions: &BTreeSet<RowKey>,
    ) -> Result<()> {
        if item.key.table.is_catalog() {
            self.has_catalog = true;
            return Ok(());
        }
        self.has_rows = true;
        let mut moves = item.cells.iter().filter_map(Link::of).flat_map(Link::moves);
        self.has_doubtful_row |= moves.any(|step| step.signer != own);
        if !lacking_definitions.is_empty() {
            let row = snapshot.document(item.key)?;
            self.has_doubtful_row |=
                snapshot
                    .schema()
                    .rests_on(item.key, &row, lacking_definitions);
        }
        Ok(())
    }

    /// Whether the lane can be neither sent nor left out.
    fn blocks(&self) -> bool {
        self.has_doubtful_row || (self.has_catalog && self.has_rows)
    }
}

/// Whether `peer` has taken any writes of `author` in `scope`, and so knows that it may write there.
fn has_writes_of(
    author: NodeId,
    scope: ScopeId,
    snapshot: &Snapshot,
    peer: &PeerView<'_>,
) -> Result<bool> {
    for found in snapshot.heads(scope, ALL_WRITERS) {
        let (writer, head) = found?;
        if head.origin.node == author && peer.behind.get(&(scope, writer)) != Some(&0) {
            return Ok(true);
        }
    }
    Ok(false)
}
