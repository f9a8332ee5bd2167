//! Sending some of this node's own transactions ahead of the others.
//!
//! A head covers its lane without a gap, so a peer cannot take position 9 and leave 8 for later.
//! The transactions are therefore *reissued*: their items are sent with their versions as they are,
//! at new dots of a writer that is made for this. To the peer that is an ordinary batch, and it
//! passes the items on like any others. When the first dots arrive, each cell is the same write,
//! and goes back to its first dot.
//!
//! This node stores the new writer's heads, and no items under them. That is true to what a head
//! means, since each of those cells is here. So the items are not sent back to it. And if the peer
//! is lost after handing on one scope's part, this node can still supply what that part needs.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use siding_store::{
    Crossing, Dependency, Dot, DotSet, Error as StoreError, Head, Item, Origin, PeerView, ScopeId,
    Seq, Snapshot, Store, VersionVector, WriterId,
};

use crate::error::Result;
use crate::proto::manifest::Span;
use crate::reconcile::sets::position;

/// Each writer leaves its heads for good, so this many are kept for later rounds.
const IDLE_MAX: usize = 8;
/// Of two dots of an erased cell the greater is kept. A reissuer's id is below this, so that it
/// nearly always loses. Where it does not, repair brings the two nodes into line.
const WRITER_ID_LIMIT: u64 = u64::MAX >> 12;

/// This run's reissuing writers.
#[derive(Default)]
pub(crate) struct Reissuers {
    idle: Mutex<Vec<Writer>>,
    nonces_tried: AtomicU64,
}

#[derive(Clone, Copy)]
struct Writer {
    origin: Origin,
    /// The store's first writer at the time. It changes when scopes are dropped, heads and all.
    generation: WriterId,
}

/// A writer that one round has to itself.
pub(crate) struct Reissuer {
    pool: Arc<Reissuers>,
    writer: Writer,
}

impl Reissuers {
    /// A writer of which `peer` has all, as far as `basis` tells.
    pub(crate) fn take(
        self: &Arc<Self>,
        store: &Store,
        basis: &Snapshot,
        peer: &PeerView<'_>,
    ) -> Result<Reissuer> {
        let (generation, newest) = (store.writers()[0], store.snapshot());
        let mut idle = self.idle.lock();
        idle.retain(|writer| writer.generation == generation);
        let mut usable = None;
        for (index, writer) in idle.iter().enumerate() {
            if has_all_of(writer.origin.writer(), peer, basis, &newest)? {
                usable = Some(index);
            }
        }
        let writer = match usable {
            Some(index) => idle.remove(index),
            None => self.new_writer(store, generation),
        };
        let pool = self.clone();
        Ok(Reissuer { pool, writer })
    }

    /// The generation is random and new at each start, so no copy of this data directory makes the
    /// same one.
    fn new_writer(&self, store: &Store, generation: WriterId) -> Writer {
        loop {
            let tried = self.nonces_tried.fetch_add(1, Ordering::Relaxed);
            let origin = Origin {
                node: store.node(),
                // The generation itself is the nonce of the store's next writer.
                nonce: generation.0.wrapping_add(tried + 1),
            };
            if origin.writer().0 < WRITER_ID_LIMIT {
                return Writer { origin, generation };
            }
        }
    }
}

fn has_all_of(
    writer: WriterId,
    peer: &PeerView<'_>,
    basis: &Snapshot,
    newest: &Snapshot,
) -> Result<bool> {
    for scope in newest.scopes()? {
        let last = position(newest, (scope, writer))?;
        let is_known = peer.scopes.contains(scope) && position(basis, (scope, writer))? == last;
        if last > 0 && (!is_known || peer.lacks(scope, Dot::new(writer, last))) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The crossings that the transactions at `dots` may have named.
///
/// Their lanes' heads also have those of the transactions that stay behind, and a node that gets a crossing in its own scopes
/// takes that move for seen. The peer has every cell of the rows that go ahead, so they made no crossing that it lacks.
fn crossings_of(
    snapshot: &Snapshot,
    dots: &DotSet,
    peer: &PeerView<'_>,
) -> Result<BTreeSet<Crossing>> {
    let lanes = BTreeSet::from_iter(dots.ranges().map(|(lane, _, _)| lane));
    let written = BTreeSet::from_iter(lanes.iter().map(|(scope, _)| *scope));
    let mut crossings = BTreeSet::new();
    for (scope, writer) in lanes {
        let head = snapshot.head(scope, writer)?;
        for mut crossing in head.into_iter().flat_map(|head| head.moves.crossings) {
            let exit = &mut crossing.exit;
            if peer.lacks(exit.scope, Dot::new(exit.writer, exit.position)) {
                exit.position = peer.behind[&(exit.scope, exit.writer)];
            }
            if exit.position > 0 && written.contains(&crossing.to) {
                crossings.insert(crossing);
            }
        }
    }
    Ok(crossings)
}

impl Drop for Reissuer {
    fn drop(&mut self) {
        let mut idle = self.pool.idle.lock();
        if idle.len() == IDLE_MAX {
            idle.remove(0);
        }
        idle.push(self.writer);
    }
}

impl Reissuer {
    /// Gives new dots to the items that `snapshot` has at `dots`, and stores the new heads.
    /// They are reissued as one transaction.
    pub(crate) fn reissue(
        &self,
        store: &Store,
        snapshot: &Snapshot,
        dots: &DotSet,
        peer: &PeerView<'_>,
    ) -> Result<Reissue> {
        let mut originals = BTreeMap::<ScopeId, Vec<Dot>>::new();
        let crossings = crossings_of(snapshot, dots, peer)?;
        for ((scope, writer), from, to) in dots.ranges() {
            let of_scope = originals.entry(scope).or_default();
            let range = Dot::new(writer, from + 1)..=Dot::new(writer, to);
            for item in snapshot.item_keys(scope, range) {
                of_scope.push(item?.0);
            }
        }

        let (origin, newest) = (self.writer.origin, store.snapshot());
        let writer = origin.writer();
        let mut lanes = BTreeMap::new();
        for (scope, originals) in originals {
            let head = newest.head(scope, writer)?;
            let mut head = head.unwrap_or_else(|| Head::new(origin));
            let from = head.position;
            // A scope in which all was overwritten still takes a position for the others to need.
            head.position += originals.len().max(1) as Seq;
            head.signature = None;
            let lane = ReissuedLane {
                head,
                from,
                originals,
            };
            lanes.insert(scope, lane);
        }
        let reach = Vec::from_iter(lanes.iter().map(|(scope, lane)| Dependency {
            scope: *scope,
            writer,
            position: lane.head.position,
        }));
        let mut heads = VersionVector::new();
        for (scope, lane) in &mut lanes {
            for dependency in reach.iter().filter(|dependency| dependency.scope != *scope) {
                lane.head.require(*dependency);
            }
            for crossing in &crossings {
                lane.head.moves.name(*crossing);
            }
            heads.insert((*scope, writer), lane.head.clone());
        }
        store.store_own_heads(heads)?;
        Ok(Reissue { writer, lanes })
    }
}

/// The heads and items of one batch of reissued transactions.
pub(crate) struct Reissue {
    writer: WriterId,
    lanes: BTreeMap<ScopeId, ReissuedLane>,
}

struct ReissuedLane {
    head: Head,
    from: Seq,
    /// The first dot of the item at each position after `from`.
    originals: Vec<Dot>,
}

impl Reissue {
    pub(crate) fn spans(&self) -> Vec<Span> {
        let span = |(scope, lane): (&ScopeId, &ReissuedLane)| Span {
            lane: (*scope, self.writer),
            from: lane.from,
            to: lane.head.position,
        };
        self.lanes.iter().map(span).collect()
    }

    pub(crate) fn head(&self, scope: ScopeId) -> Option<Head> {
        Some(self.lanes.get(&scope)?.head.clone())
    }

    /// The items of a `part` of one of the spans. `snapshot` is the one that they were found in.
    pub(crate) fn items(
        &self,
        snapshot: &Snapshot,
        part: Span,
    ) -> impl Iterator<Item = siding_store::Result<Item>> {
        let scope = part.lane.0;
        let lane = &self.lanes[&scope];
        let originals = &lane.originals[(part.from - lane.from) as usize..];
        let positions = (part.from + 1..=part.to).zip(originals);
        positions.map(move |(position, original)| {
            let found = snapshot.items(scope, *original..=*original).next();
            let vanished = || StoreError::Damaged("an item has vanished from a snapshot".into());
            let mut item = found.ok_or_else(vanished)??;
            item.place = Dot::new(self.writer, position);
            for cell in &mut item.cells {
                cell.place = item.place;
            }
            Ok(item)
        })
    }
}
