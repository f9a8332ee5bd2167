//! Batches that bring the same positions, and are merged in one step. `item_room.rs` says why each place must go to one row.

use std::collections::BTreeSet;

use foldhash::HashMap;
use siding_crdt::{Dot, RowKey, ScopeId, Seq, WriterId};
use siding_disk::Result;

use crate::input::changes::Changes;
use crate::item_room::displace;
use crate::shared::Shared;

/// The first and the last position of some items, in each lane that has any.
#[derive(Default)]
pub(crate) struct Extent(HashMap<(ScopeId, WriterId), (Seq, Seq)>);

impl Extent {
    pub(crate) fn add(&mut self, scope: ScopeId, place: Dot) {
        self.widen((scope, place.writer), (place.position, place.position));
    }

    pub(crate) fn contains(&self, (scope, place): (ScopeId, Dot)) -> bool {
        let range = self.0.get(&(scope, place.writer));
        range.is_some_and(|(first, last)| (first..=last).contains(&&place.position))
    }

    fn widen(&mut self, lane: (ScopeId, WriterId), (first, last): (Seq, Seq)) {
        let range = self.0.entry(lane).or_insert((first, last));
        *range = (range.0.min(first), range.1.max(last));
    }

    /// The parts of this that are in `other` too.
    fn shared_with<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = ((ScopeId, WriterId), (Seq, Seq))> + 'a {
        self.0.iter().filter_map(|(lane, ours)| {
            let theirs = other.0.get(lane)?;
            let (first, last) = (ours.0.max(theirs.0), ours.1.min(theirs.1));
            (first <= last).then_some((*lane, (first, last)))
        })
    }
}

/// Leaves each place of `batches` to one row, and returns the extent of them all. Only batches that
/// overlap are read.
pub(crate) fn separate(shared: &Shared, batches: &mut [(Changes, Extent)]) -> Result<Extent> {
    let (mut whole, mut overlap) = (Extent::default(), Extent::default());
    for (_, extent) in batches.iter() {
        for (lane, range) in extent.shared_with(&whole) {
            overlap.widen(lane, range);
        }
        for (lane, range) in &extent.0 {
            whole.widen(*lane, *range);
        }
    }
    let mut rivals = Vec::from_iter(batches.iter_mut());
    rivals.retain(|(_, extent)| extent.shared_with(&overlap).next().is_some());
    // The places of the last need not be kept in memory.
    rivals.sort_by_key(|(changes, _)| changes.count);
    let count = rivals.len();

    let mut owners = HashMap::<(ScopeId, Dot), RowKey>::default();
    for (index, (changes, _)) in rivals.into_iter().enumerate() {
        let mut lost = BTreeSet::new();
        changes.visit(|key, change| {
            for place in change.places() {
                match owners.get(&place) {
                    Some(owner) if *owner != key => _ = lost.insert(place),
                    None if index + 1 < count && overlap.contains(place) => {
                        owners.insert(place, key);
                    }
                    _ => {}
                }
            }
            Ok(())
        })?;
        if lost.is_empty() {
            continue;
        }
        let mut displaced = Changes::new(shared);
        changes.visit(|key, change| {
            let mut change = change.clone();
            for place in change.places().into_iter().filter(|it| lost.contains(it)) {
                displace(key, &mut change, place);
            }
            displaced.add(key, change)
        })?;
        *changes = displaced;
    }
    Ok(whole)
}
