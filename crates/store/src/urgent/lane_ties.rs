//! Which of the lanes that a peer lacks can be shown without which others.
//!
//! A depot has no footprints of its tablets' transactions, so it cannot tell those apart (`outbox.rs`). It can tell whole lanes
//! apart. **Lanes that have written no row in common are as they would be if the others had never written.** So the task is to
//! find who has written a row, although a write may have been overwritten before it came here.
//!
//! ```text
//! Ann's lane   5 6 7 _ 9       8 is a hole. Bob has replaced its cell, and his mark in that row names Ann.
//! Bob's lane   1 2 3
//! ```
//!
//! An insert leaves its root, a delete leaves a deleted row, and an [edit](siding_crdt::Edit) leaves at least a mark. Such writes are
//! *traceable*. A writer says in its head since when it has made and replaced no others, and locked no row without writing it
//! ([`Head::traceable_from`](siding_crdt::Head)). Only such a lane goes without the rest of its scope.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use siding_crdt::{ColumnId, Document, Dot, DotSet, Head, Item, NodeId, ScopeId, Seq, WriterId};
use siding_disk::Result;

use crate::keys::Lane;
use crate::read::snapshot::Snapshot;
use crate::urgent::outbox::PeerView;
use crate::urgent::vacancies::Vacancies;

const ITEMS_AT_ONCE: usize = 1024;

/// What has been found for one peer, so that no item is read twice.
#[derive(Default)]
pub struct LaneTies(BTreeMap<Lane, Findings>);

/// Of one lane's rows, between the peer's position and `read_to`. The maps have the furthest position in each other lane.
#[derive(Default)]
struct Findings {
    read_to: Seq,
    /// The other cells of those rows.
    shared: BTreeMap<Lane, Seq>,
    /// Their parents' keys, and what may have freed their own.
    relied_on: BTreeMap<Lane, Seq>,
    editors: BTreeSet<WriterId>,
    /// Whether some row does not tell who has written it.
    has_unknown_writers: bool,
    has_catalog: bool,
}

/// A lane of which the peer lacks something.
struct Lacking {
    lane: Lane,
    from: Seq,
    to: Seq,
    node: NodeId,
    is_traceable: bool,
    has_holes: bool,
}

impl LaneTies {
    /// The lanes that `peer` can show without the rest of their scopes, each with those that it must show too. The
    /// dependencies of their heads are the caller's to see to.
    pub fn find(
        &mut self,
        snapshot: &Snapshot,
        peer: &PeerView<'_>,
    ) -> Result<BTreeMap<Lane, BTreeSet<Lane>>> {
        // A lane moves the peer's head, so it must bring even the cells that have gone early.
        let peer = &PeerView {
            early: &DotSet::default(),
            ..*peer
        };
        let lacking = lacking_lanes(snapshot, peer)?;
        let mut needs = BTreeMap::<Lane, BTreeSet<Lane>>::new();
        for it in lacking.iter().filter(|it| it.is_traceable) {
            needs.insert(it.lane, BTreeSet::new());
        }
        if needs.is_empty() {
            return Ok(needs);
        }
        let scopes = BTreeSet::from_iter(needs.keys().map(|it| it.0).chain([ScopeId::GLOBAL]));

        let mut vacancies = Vacancies::new(snapshot, peer);
        for one in lacking.iter().filter(|it| scopes.contains(&it.lane.0)) {
            let findings = self.0.entry(one.lane).or_default();
            findings.read_on(snapshot, one, &mut vacancies)?;
            for other in findings.fellow_writers(snapshot, peer, one.lane.0, &lacking)? {
                needs.entry(one.lane).and_modify(|it| _ = it.insert(other));
                needs.entry(other).and_modify(|it| _ = it.insert(one.lane));
            }
            if let Some(needs) = needs.get_mut(&one.lane) {
                needs.extend(lanes_lacked(peer, &findings.relied_on));
            }
            // Any row may have been written under that schema, or by a node that it enrols.
            if findings.has_catalog {
                for needs in needs.values_mut() {
                    needs.insert(one.lane);
                }
            }
        }
        Ok(needs)
    }
}

impl Findings {
    fn read_on(
        &mut self,
        snapshot: &Snapshot,
        lacking: &Lacking,
        vacancies: &mut Vacancies<'_>,
    ) -> Result<()> {
        let (scope, writer) = lacking.lane;
        if self.read_to <= lacking.from {
            *self = Self {
                read_to: lacking.from,
                ..Self::default()
            };
        }
        if self.read_to >= lacking.to {
            return Ok(());
        }
        let unread = dots(writer, self.read_to, lacking.to);
        let mut unread = snapshot.items(scope, unread).peekable();
        while unread.peek().is_some() {
            let items = unread.by_ref().take(ITEMS_AT_ONCE);
            self.note(snapshot, items.collect::<Result<_>>()?, vacancies)?;
        }
        self.read_to = lacking.to;
        Ok(())
    }

    fn note(
        &mut self,
        snapshot: &Snapshot,
        mut items: Vec<Item>,
        vacancies: &mut Vacancies<'_>,
    ) -> Result<()> {
        items.sort_by_key(|item| item.key);
        let keys = Vec::from_iter(items.iter().map(|item| item.key));
        let mut parents = BTreeSet::new();
        for (key, row) in keys.iter().zip(snapshot.documents(&keys)?) {
            let row = row?;
            raise(&mut self.shared, row.places());
            let edits = row.all_cells().filter_map(|cell| cell.edit);
            self.editors.extend(edits.map(|edit| edit.author));
            self.has_catalog |= key.table.is_catalog();
            // Of two deletes only one is left, and a move or the passing of time takes marks away.
            self.has_unknown_writers |=
                !row.is_visible() || row.has_moved() || row.cell(ColumnId::MARKS_DROPPED).is_some();
            parents.extend(row.location().and_then(|it| it.parent));
            parents.extend(snapshot.schema().parents(snapshot, *key, &row)?);
        }
        let parents = Vec::from_iter(parents);
        for (key, parent) in parents.iter().zip(snapshot.documents(&parents)?) {
            raise(&mut self.relied_on, snapshot.dots_of_keys(*key, &parent?));
        }
        let change = |item: Item| (item.key, Document::from_cells(item.cells));
        match vacancies.relied_on(&Vec::from_iter(items.into_iter().map(change)))? {
            Some(writes) => raise(
                &mut self.relied_on,
                writes.iter().map(|it| (it.scope, it.dot)),
            ),
            // Only a live set can tell of that delete, and nothing says which.
            None => raise(&mut self.relied_on, vacancies.ends_of_lanes()),
        }
        Ok(())
    }

    /// The lanes that may have written one of these rows, which are in `scope`, at a position that `peer` lacks.
    fn fellow_writers(
        &self,
        snapshot: &Snapshot,
        peer: &PeerView<'_>,
        scope: ScopeId,
        lacking: &[Lacking],
    ) -> Result<Vec<Lane>> {
        let mut nodes = BTreeSet::new();
        for editor in &self.editors {
            nodes.insert(snapshot.node_of(*editor, scope)?);
        }
        let may_be_anybody = self.has_unknown_writers || nodes.contains(&None);
        let mut lanes = Vec::from_iter(lanes_lacked(peer, &self.shared));
        for other in lacking
            .iter()
            .filter(|it| it.lane.0 == scope && it.has_holes)
        {
            if may_be_anybody || nodes.contains(&Some(other.node)) {
                lanes.push(other.lane);
            }
        }
        Ok(lanes)
    }
}

/// Records are left out, since they write no rows.
fn lacking_lanes(snapshot: &Snapshot, peer: &PeerView<'_>) -> Result<Vec<Lacking>> {
    let mut lacking = Vec::new();
    for (&lane @ (scope, writer), &from) in peer.behind {
        let head = snapshot.head(scope, writer)?;
        if let Some(head) = head.filter(|it| from < it.position && !it.is_record()) {
            let items = snapshot.summary(scope, dots(writer, from, head.position))?;
            lacking.push(Lacking {
                lane,
                from,
                to: head.position,
                node: head.origin.node,
                is_traceable: head.traceable_from.is_some_and(|it| it <= from),
                has_holes: items.count < head.position - from
                    && !has_originals(snapshot, scope, &head)?,
            });
        }
    }
    Ok(lacking)
}

/// Whether `head` is a reissuer's, and its node's own lanes have caught up. Its cells have then left for their first dots.
fn has_originals(snapshot: &Snapshot, scope: ScopeId, head: &Head) -> Result<bool> {
    let Some(time) = head.reissued_from() else {
        return Ok(false);
    };
    for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
        let (_, other) = found?;
        if other.origin.node == head.origin.node && time <= other.latest {
            return Ok(true);
        }
    }
    Ok(false)
}

fn dots(writer: WriterId, after: Seq, through: Seq) -> RangeInclusive<Dot> {
    Dot::new(writer, after + 1)..=Dot::new(writer, through)
}

fn raise(furthest: &mut BTreeMap<Lane, Seq>, dots: impl IntoIterator<Item = (ScopeId, Dot)>) {
    for (scope, dot) in dots {
        let known = furthest.entry((scope, dot.writer)).or_default();
        *known = dot.position.max(*known);
    }
}

fn lanes_lacked(peer: &PeerView<'_>, furthest: &BTreeMap<Lane, Seq>) -> impl Iterator<Item = Lane> {
    let lacked = furthest.iter();
    let lacked = lacked.filter(|(lane, at)| peer.lacks(lane.0, Dot::new(lane.1, **at)));
    lacked.map(|(lane, _)| *lane)
}
