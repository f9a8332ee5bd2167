//! Giving new cells their places, and moving the heads to match.
//!
//! A transaction that writes several scopes makes each of their heads need the others, which is how a peer knows to wait
//! for the rest. A scope also counts as written when its cell lost the merge or was only copied from: it then uses up a
//! position without an item. Whoever covers that position has all that this node had in the scope at the time.

use std::collections::{BTreeMap, BTreeSet};

use smallvec::SmallVec;

use crate::keys::Sink;
use crate::location::Sources;
use crate::rewrite::Rewriter;
use crate::{Document, Head, Heads, Holdings, Need, Origin, Place, Position, Result, ScopeId, Snapshot, WriterId};

/// The heads that one atomic change moves.
pub(crate) struct Placer {
    origin: Origin,
    writer: WriterId,
    /// Only this placer moves its writer's heads, so any snapshot since the last change by that writer will do.
    snapshot: Snapshot,
    heads: Heads,
    /// The scopes of the open transaction, and whether it has taken a position in each.
    touched: BTreeMap<ScopeId, bool>,
    copied_from: BTreeSet<(ScopeId, WriterId)>,
    horizons: BTreeMap<(ScopeId, WriterId), Position>,
}

impl Placer {
    pub(crate) fn new(origin: Origin, snapshot: Snapshot) -> Self {
        let (heads, touched, copied_from, horizons) = Default::default();
        Self { origin, writer: origin.writer(), snapshot, heads, touched, copied_from, horizons }
    }

    pub(crate) fn touch(&mut self, scope: ScopeId) {
        self.touched.entry(scope).or_default();
    }

    /// Places the cells of `document` that have no place. `sources` says where any of them were copied from.
    pub(crate) fn place(&mut self, document: &mut Document, sources: &Sources) -> Result<()> {
        if !sources.is_empty() {
            document.fragments().for_each(|fragment| self.touch(fragment[0].scope));
            self.copied_from.extend(sources.iter().map(|(scope, place)| (*scope, place.writer)));
        }
        let mut taken = SmallVec::<[(ScopeId, Position); 2]>::new();
        for cell in document.cells_mut().iter_mut().filter(|cell| cell.place == Place::PENDING) {
            if taken.last().is_none_or(|(scope, _)| *scope != cell.scope) {
                taken.push((cell.scope, self.take(cell.scope)?));
            }
            cell.place = Place::new(self.writer, taken[taken.len() - 1].1);
        }
        Ok(())
    }

    /// Takes in heads from a peer.
    pub(crate) fn merge(&mut self, heads: Heads) {
        for (key, head) in heads {
            self.heads.entry(key).or_insert_with(|| head.clone()).join(&head);
        }
    }

    /// Records that the item at `place` may have been collected.
    pub(crate) fn raise_horizon(&mut self, scope: ScopeId, place: Place) {
        let horizon = self.horizons.entry((scope, place.writer)).or_default();
        *horizon = place.position.max(*horizon);
    }

    /// Ends the open transaction, and says how far it reaches in each of its scopes.
    pub(crate) fn end_transaction(&mut self, now: &Snapshot, holdings: &Holdings) -> Result<Vec<Need>> {
        let mut reach = Vec::new();
        for (scope, has_position) in self.touched.clone() {
            let position = if has_position { self.own_head(scope)?.position } else { self.take(scope)? };
            reach.push(Need { scope, writer: self.writer, position });
        }
        self.touched.clear();
        // A copied cell may be part of a transaction with more in scopes that this node cannot vouch for.
        let mut needs = reach.clone();
        for (scope, writer) in std::mem::take(&mut self.copied_from) {
            let (stored, arriving) = (now.head(scope, writer)?, self.heads.get(&(scope, writer)));
            let inherited = stored.iter().chain(arriving).flat_map(|head| &head.needs);
            needs.extend(inherited.filter(|need| !holdings.contains(need.scope)));
        }
        for Need { scope, .. } in &reach {
            let head = self.own_head(*scope)?;
            needs.iter().filter(|need| need.scope != *scope).for_each(|need| head.require(*need));
        }
        Ok(reach)
    }

    /// Writes the heads that are news to `now`, and lists them.
    pub(crate) fn write(
        mut self,
        now: &Snapshot,
        out: &mut Rewriter<'_, impl Sink>,
    ) -> Result<Vec<(ScopeId, WriterId)>> {
        assert!(self.touched.is_empty(), "the last transaction has ended");
        let mut changed = Vec::new();
        for lane @ (scope, writer) in BTreeSet::from_iter(self.heads.keys().chain(self.horizons.keys()).copied()) {
            let (stored, arriving) = (now.head(scope, writer)?, self.heads.remove(&lane));
            let Some(mut head) = stored.clone().or_else(|| arriving.clone()) else { continue };
            if stored.is_none() || arriving.is_some_and(|arriving| head.join(&arriving)) {
                changed.push(lane);
            }
            head.horizon =
                self.horizons.get(&lane).map_or(head.horizon, |new| head.position.min(*new).max(head.horizon));
            if stored.as_ref() != Some(&head) {
                out.head(lane, stored.as_ref(), Some(&head), now.sequence() + 1);
            }
        }
        Ok(changed)
    }

    fn take(&mut self, scope: ScopeId) -> Result<Position> {
        self.touched.insert(scope, true);
        let head = self.own_head(scope)?;
        head.position += 1;
        head.signature = None;
        Ok(head.position)
    }

    fn own_head(&mut self, scope: ScopeId) -> Result<&mut Head> {
        use std::collections::btree_map::Entry;
        Ok(match self.heads.entry((scope, self.writer)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(self.snapshot.head(scope, self.writer)?.unwrap_or_else(|| Head::new(self.origin)))
            }
        })
    }
}
