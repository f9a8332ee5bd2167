//! Whose a lane is, and how far it has come, without decoding its head each time.
//!
//! A head lists a crossing for each writer that has moved its rows, so it may take kilobytes. A query asks whose it is for each row, and a
//! change asks for its position for each clearance.

use foldhash::HashMap;
use parking_lot::RwLock;
use siding_crdt::{Head, NodeId, ScopeId, Seq, WriterId};
use siding_disk::Result;

const LANES_MAX: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) struct Outline {
    pub(crate) node: NodeId,
    pub(crate) position: Seq,
}

/// Those that have been read from one snapshot.
#[derive(Default)]
pub(super) struct Outlines(RwLock<HashMap<(ScopeId, WriterId), Option<Outline>>>);

impl Outlines {
    pub(super) fn get_or_read(
        &self,
        lane: (ScopeId, WriterId),
        read: impl FnOnce() -> Result<Option<Head>>,
    ) -> Result<Option<Outline>> {
        if let Some(known) = self.0.read().get(&lane) {
            return Ok(*known);
        }
        let outline = read()?.map(|head| Outline {
            node: head.origin.node,
            position: head.position,
        });
        let mut known = self.0.write();
        if known.len() >= LANES_MAX {
            known.clear();
        }
        known.insert(lane, outline);
        Ok(outline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_head_is_read_once_and_only_so_many_are_remembered() {
        let (outlines, mut reads) = (Outlines::default(), 0);
        for row in 0..30_000 {
            let read = || {
                reads += 1;
                Ok(None)
            };
            let lane = (ScopeId::GLOBAL, WriterId(row / 10));
            assert!(outlines.get_or_read(lane, read).unwrap().is_none());
        }
        assert_eq!(reads, 3000);
        assert!(outlines.0.read().len() <= LANES_MAX);
    }
}
