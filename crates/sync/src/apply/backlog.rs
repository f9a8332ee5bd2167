//! Which of many large pieces to publish first.
//!
//! When a shift's tablets return together, each is owed its mates' work, and can be sent only what the depot has
//! published. One huge publication would leave every link idle until it ended. So the backlog goes in portions, and the
//! scopes take turns, so that all links have something to carry while the rest is merged.

use std::collections::BTreeMap;

use siding_store::ScopeId;

use crate::staging::inbox::Entry;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The rows that each scope has had published since the backlog was last empty.
    served: BTreeMap<ScopeId, u64>,
}

impl Backlog {
    /// About `rows` rows' worth of `entries`, and all small ones. Both lists are in the order of arrival.
    pub fn portion<'a>(&mut self, entries: &[&'a Entry], rows: u64) -> Vec<&'a Entry> {
        let (large, mut portion): (Vec<&Entry>, Vec<&Entry>) =
            entries.iter().partition(|it| it.piece.is_on_disk);
        let mut waiting = Vec::from_iter(large.into_iter().map(|entry| (main_scope(entry), entry)));
        let mut taken = 0u64;
        while taken < rows
            && let Some(index) =
                (0..waiting.len()).min_by_key(|index| self.served.get(&waiting[*index].0))
        {
            let (scope, entry) = waiting.remove(index);
            let served = self.served.entry(scope).or_default();
            *served = served.saturating_add(entry.size());
            taken = taken.saturating_add(entry.size());
            portion.push(entry);
        }
        if waiting.is_empty() {
            self.served.clear();
        }
        portion.sort_unstable_by_key(|entry| entry.piece.number);
        portion
    }
}

fn main_scope(entry: &Entry) -> ScopeId {
    entry
        .piece
        .manifest
        .spans
        .iter()
        .max_by_key(|span| span.len())
        .map_or(ScopeId::GLOBAL, |span| span.lane.0)
}
