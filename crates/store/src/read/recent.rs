//! Which heads changed lately. With it, a peer that was in step a moment ago is told the news without any search.
//!
//! It is only a short cut: it is bounded, and what it has forgotten is found by comparing fingerprints.

use std::collections::{BTreeSet, HashMap};

use siding_crdt::{ScopeId, WriterId};

const REMEMBERED_MAX: usize = 16_384;

type HeadKey = (ScopeId, WriterId);

#[derive(Default)]
pub(crate) struct Recent {
    by_sequence: BTreeSet<(u64, HeadKey)>,
    sequences: HashMap<HeadKey, u64>,
    /// Changes up to this sequence may have been forgotten.
    forgotten: u64,
}

impl Recent {
    pub(crate) fn record(&mut self, sequence: u64, head: HeadKey) {
        if let Some(earlier) = self.sequences.insert(head, sequence) {
            self.by_sequence.remove(&(earlier, head));
        }
        self.by_sequence.insert((sequence, head));
        if self.by_sequence.len() > REMEMBERED_MAX
            && let Some((sequence, head)) = self.by_sequence.pop_first()
        {
            self.sequences.remove(&head);
            self.forgotten = self.forgotten.max(sequence);
        }
    }

    pub(crate) fn since(&self, sequence: u64) -> Option<Vec<HeadKey>> {
        let newer = self
            .by_sequence
            .iter()
            .rev()
            .take_while(|(changed, _)| *changed > sequence);
        (sequence >= self.forgotten).then(|| newer.map(|(_, head)| *head).collect())
    }

    pub(crate) fn newest_first(&self) -> impl Iterator<Item = HeadKey> {
        self.by_sequence.iter().rev().map(|(_, head)| *head)
    }
}
