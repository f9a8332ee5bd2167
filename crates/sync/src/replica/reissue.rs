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
    Dependency, Dot, DotSet, Head, Item, Origin, Parcel, PeerView, ScopeId, Seq, Snapshot, Store,
    VersionVector, WriterId,
};

use crate::error::Result;
use crate::proto::manifest::{Early, Span};
use crate::reconcile::sets::position;

/// Each writer leaves its heads for good, so this many are kept for later rounds.
const IDLE_MAX: usize = 8;
/// Beyond this many scopes, it takes too much room for each head to name all the others.
const PAIRED_SCOPES_MAX: usize = 128;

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

/// A writer that one round, or the packing of urgent transactions, has to itself.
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

    /// A writer that has written nothing.
    pub(crate) fn make(self: &Arc<Self>, store: &Store) -> Reissuer {
        let (pool, writer) = (self.clone(), self.new_writer(store, store.writers()[0]));
        Reissuer { pool, writer }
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
            if origin.writer() <= WriterId::LAST_REISSUER {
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

/// What a batch says of the transactions at `dots`, which are this node's.
pub(crate) fn early(snapshot: &Snapshot, dots: DotSet) -> Result<Early> {
    let mut nonces = BTreeSet::new();
    for (scope, writer) in BTreeSet::from_iter(dots.ranges().map(|(lane, _, _)| lane)) {
        nonces.extend(snapshot.head(scope, writer)?.map(|head| head.origin.nonce));
    }
    Ok(Early {
        dots,
        nonces,
        has_more: false,
    })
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
    /// False once the store has dropped scopes, and this writer's heads with them.
    pub(crate) fn is_current(&self, store: &Store) -> bool {
        self.writer.generation == store.writers()[0]
    }

    /// Gives new dots to the items of `parcel`, as one transaction. They follow the stored heads, or else the `unstored` ones. The
    /// caller must store the new heads before it sends any of it.
    ///
    /// If there are many scopes, their heads name only that of the `hub`, which names them all. Every receiver must hold it.
    pub(crate) fn reissue(
        &self,
        store: &Store,
        parcel: &Parcel,
        unstored: &VersionVector,
        hub: Option<ScopeId>,
    ) -> Result<Reissue> {
        let (origin, newest) = (self.writer.origin, store.snapshot());
        let (writer, mut lanes) = (origin.writer(), BTreeMap::new());
        let scopes = BTreeSet::from_iter(parcel.dots.ranges().map(|(lane, ..)| lane.0));
        let hub = hub.filter(|_| scopes.len() > PAIRED_SCOPES_MAX);
        for scope in scopes.iter().copied().chain(hub) {
            let head = unstored.get(&(scope, writer)).cloned();
            let head = head.or(newest.head(scope, writer)?);
            let mut head = head.unwrap_or_else(|| Head::new(origin));
            head.signature = None;
            let (from, originals) = (head.position, Vec::new());
            // A hub with no rows takes an empty position, so that its head is a new one.
            if !scopes.contains(&scope) {
                head.position += 1;
            }
            lanes.insert(
                scope,
                ReissuedLane {
                    head,
                    from,
                    originals,
                },
            );
        }
        for ((scope, author), from, to) in parcel.dots.ranges() {
            let lane = lanes.get_mut(&scope).expect("each scope has a lane");
            if let Some(original) = newest.head(scope, author)? {
                lane.head.note_reissue(&original);
            }
            let original = Span {
                lane: (scope, author),
                from,
                to,
            };
            lane.originals.push((lane.head.position, original));
            lane.head.position += to - from;
        }
        let reach = lanes.iter().map(|(scope, it)| (*scope, it.head.position));
        let reach = Vec::from_iter(reach.map(|(scope, at)| Dependency::at((scope, writer), at)));
        for (scope, lane) in &mut lanes {
            for dependency in reach.iter().filter(|dependency| dependency.scope != *scope) {
                if hub.is_none_or(|hub| hub == *scope || hub == dependency.scope) {
                    lane.head.require(*dependency);
                }
            }
            for crossing in &parcel.crossings {
                lane.head.moves.name(*crossing);
            }
        }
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
    /// The first dots of its items, each range with the position that it follows here.
    originals: Vec<(Seq, Span)>,
}

impl Reissue {
    pub(crate) fn lanes(&self) -> impl Iterator<Item = (Span, Head)> {
        self.lanes.iter().map(|(scope, lane)| {
            let span = Span {
                lane: (*scope, self.writer),
                from: lane.from,
                to: lane.head.position,
            };
            (span, lane.head.clone())
        })
    }

    pub(crate) fn spans(&self) -> Vec<Span> {
        self.lanes().map(|(span, _)| span).collect()
    }

    pub(crate) fn heads(&self) -> VersionVector {
        self.lanes().map(|(span, head)| (span.lane, head)).collect()
    }

    pub(crate) fn head(&self, scope: ScopeId) -> Option<Head> {
        Some(self.lanes.get(&scope)?.head.clone())
    }

    /// The items of a `part` of one of the spans. `snapshot` is the one that they were found in.
    pub(crate) fn items<'a>(
        &'a self,
        snapshot: &'a Snapshot,
        part: Span,
    ) -> impl Iterator<Item = siding_store::Result<Item>> + 'a {
        let originals = self.lanes[&part.lane.0].originals.iter();
        let originals =
            originals.filter(move |(at, it)| *at < part.to && part.from < at + it.len());
        originals.flat_map(move |&(at, original)| {
            let first = original.from + part.from.saturating_sub(at);
            let last = original.to.min(original.from + (part.to - at));
            let items = snapshot.items_to_send_ahead(original.lane, (first, last));
            items.map(move |item| {
                let mut item = item?;
                item.place = Dot::new(self.writer, at + (item.place.position - original.from));
                for cell in &mut item.cells {
                    cell.place = item.place;
                }
                Ok(item)
            })
        })
    }
}
