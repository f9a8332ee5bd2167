//! What a batch leaves out because its receiver had it, or had been sent it.

use std::collections::BTreeMap;

use siding_store::{Dependency, Seq};

use crate::proto::manifest::Lane;

/// The snapshot that a batch was made from has nothing beyond its spans, the receiver's snapshot `sequence`, and some heads.
#[derive(Clone)]
pub(crate) struct Footing {
    pub sequence: u64,
    heads: BTreeMap<Lane, Seq>,
}

impl Footing {
    pub(crate) fn new(sequence: u64, heads: impl Iterator<Item = Dependency>) -> Self {
        let mut footing = Self {
            sequence,
            heads: BTreeMap::new(),
        };
        footing.add(heads);
        footing
    }

    pub(crate) fn add(&mut self, heads: impl Iterator<Item = Dependency>) {
        for head in heads {
            let known = self.heads.entry(head.lane()).or_default();
            *known = head.position.max(*known);
        }
    }

    pub(crate) fn heads(&self) -> impl ExactSizeIterator<Item = Dependency> {
        let heads = self.heads.iter();
        heads.map(|(&(scope, writer), &position)| Dependency {
            scope,
            writer,
            position,
        })
    }
}
