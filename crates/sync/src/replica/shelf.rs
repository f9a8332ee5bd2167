//! The parcels that a node keeps, its own and those that it has applied, for peers that lack them.
//!
//! A parcel is only a shortcut, since its transactions are in the snapshots too. So it is no loss when one is dropped for its
//! age, for the room, or because a later release cannot read it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use siding_store::{BlobId, DotSet, NodeId, ParcelWrites, ScopeId, Seq, Snapshot, Store};

use crate::blobs::Exchange;
use crate::error::Result;
use crate::proto::manifest::{Lane, Span};
use crate::proto::parcel::ParcelFrame;

/// As long as the cuts, in microseconds.
const LIFE: u64 = 14 * 24 * 3600 * 1_000_000;
const BYTES_MAX: usize = 8 << 20;
/// For one author in one scope, besides its newest parcel. It is also the most by which that author can delay a backlog.
const SHARE_BYTES_MAX: usize = 256 << 10;

/// A parcel on the shelf.
pub(crate) struct Shelved {
    pub frame: ParcelFrame,
    /// Each with whether it is an attachment.
    pub blobs: Vec<(BlobId, bool)>,
    /// The peer that has brought it, unless that was in an earlier run.
    pub from: Option<NodeId>,
    /// In microseconds since 1970.
    pub since: u64,
}

impl Shelved {
    fn share(&self) -> (NodeId, ScopeId) {
        let last = self.frame.spans.last().expect("a parcel has a span");
        (self.frame.author(), last.lane.0)
    }

    fn encode(&self) -> Vec<u8> {
        let fields = (self.since, &self.blobs, &self.frame.bytes[..]);
        postcard::to_stdvec(&fields).expect("parcels serialise")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (since, blobs, frame): (_, _, &[u8]) = postcard::from_bytes(bytes).ok()?;
        Some(Self {
            frame: ParcelFrame::decode(frame.to_vec().into()).ok()?,
            blobs,
            from: None,
            since,
        })
    }
}

pub(crate) struct Shelf {
    store: Arc<Store>,
    exchange: Arc<Exchange>,
    contents: Mutex<Contents>,
    /// The number of the newest parcel that there has been.
    newest: AtomicU64,
    /// Held from a change of the contents until that is stored, so that the writes keep their order.
    storing: Mutex<()>,
}

#[derive(Default)]
struct Contents {
    parcels: BTreeMap<u64, Arc<Shelved>>,
    /// The ends of their spans.
    ends: BTreeSet<(Lane, Seq)>,
    /// Where their transactions were committed.
    dots: DotSet,
    bytes: usize,
    shares: BTreeMap<(NodeId, ScopeId), usize>,
    /// The numbers of those that are gone, and are still stored.
    dropped: Vec<u64>,
    /// Of those that [`Shelf::clear`] has dropped in this run.
    traces: Vec<Trace>,
}

/// What a parcel has brought, without its values. Later ones may rest on that.
struct Trace {
    spans: Vec<Span>,
    dots: DotSet,
    since: u64,
}

impl Contents {
    fn add(&mut self, number: u64, parcel: Arc<Shelved>) {
        let ParcelFrame { spans, bytes, .. } = &parcel.frame;
        self.ends.extend(spans.iter().map(|it| (it.lane, it.to)));
        self.dots.insert_all(&parcel.frame.early.dots);
        self.bytes += bytes.len();
        *self.shares.entry(parcel.share()).or_default() += bytes.len();
        self.parcels.insert(number, parcel);
    }

    fn remove(&mut self, number: u64) {
        let parcel = self.parcels.remove(&number).expect("it is on the shelf");
        for span in &parcel.frame.spans {
            self.ends.remove(&(span.lane, span.to));
        }
        for (lane, from, to) in parcel.frame.early.dots.ranges() {
            self.dots.remove_range(lane, from, to);
        }
        let (share, bytes) = (parcel.share(), parcel.frame.bytes.len());
        self.bytes -= bytes;
        let left = self.shares.remove(&share).expect("it was counted") - bytes;
        self.shares.extend((left > 0).then_some((share, left)));
        self.dropped.push(number);
    }

    /// Drops the oldest parcels until `newest` fits.
    fn make_room(&mut self, newest: &Shelved) {
        let share = newest.share();
        while self.shares.get(&share) > Some(&SHARE_BYTES_MAX) {
            let oldest = self.parcels.iter().find(|(_, it)| it.share() == share);
            self.remove(*oldest.expect("its bytes are counted").0);
        }
        while self.bytes + newest.frame.bytes.len() > BYTES_MAX {
            let oldest = self.parcels.keys().next();
            self.remove(*oldest.expect("one parcel fits"));
        }
    }
}

impl Shelf {
    pub(crate) fn open(store: Arc<Store>, exchange: Arc<Exchange>) -> Result<Self> {
        let (mut contents, mut newest) = (Contents::default(), 0);
        for stored in store.snapshot().parcels() {
            let (number, bytes) = stored?;
            match Shelved::decode(&bytes) {
                Some(parcel) => {
                    exchange.hurry(&parcel.blobs);
                    contents.add(number, Arc::new(parcel));
                }
                None => contents.dropped.push(number),
            }
            newest = number;
        }
        Ok(Self {
            store,
            exchange,
            contents: Mutex::new(contents),
            newest: AtomicU64::new(newest),
            storing: Mutex::default(),
        })
    }

    pub(crate) fn newest(&self) -> u64 {
        self.newest.load(Ordering::Acquire)
    }

    /// The parcels after the one numbered `number`, each with its own.
    pub(crate) fn after(&self, number: u64) -> Vec<(u64, Arc<Shelved>)> {
        let contents = self.contents.lock();
        let later = contents.parcels.range(number + 1..);
        later.map(|(number, it)| (*number, it.clone())).collect()
    }

    /// Whether it has the parcel of these spans, or a wider one.
    pub(crate) fn has(&self, spans: &[Span]) -> bool {
        let ends = &self.contents.lock().ends;
        spans.iter().all(|it| ends.contains(&(it.lane, it.to)))
    }

    /// Whether the transactions at the positions `after + 1..=through` have come in its parcels.
    pub(crate) fn has_dots(&self, lane: Lane, after: Seq, through: Seq) -> bool {
        let contents = self.contents.lock();
        if contents.traces.is_empty() {
            return contents.dots.contains_range(lane, after, through);
        }
        let mut dots = contents.dots.clone();
        (contents.traces.iter()).for_each(|it| dots.insert_all(&it.dots));
        dots.contains_range(lane, after, through)
    }

    pub(crate) fn dots(&self) -> DotSet {
        self.contents.lock().dots.clone()
    }

    /// Keeps parcels whose heads this node has. `announce` is called once sessions can find them, before they are on disk.
    pub(crate) fn keep(&self, parcels: Vec<Shelved>, announce: impl FnOnce()) -> Result<()> {
        let _in_order = self.storing.lock();
        let mut writes = ParcelWrites::default();
        for parcel in parcels {
            if !self.has(&parcel.frame.spans) {
                let number = self.newest() + 1;
                writes.parcels.push((number, Some(parcel.encode())));
                self.put(number, parcel);
            }
        }
        announce();
        self.write(writes)
    }

    /// Keeps parcels that this node has just made. Their heads are among `writes`, and must be on disk before any peer has them.
    pub(crate) fn keep_own(&self, parcels: Vec<Shelved>, mut writes: ParcelWrites) -> Result<()> {
        let _in_order = self.storing.lock();
        let numbers = self.newest() + 1..;
        let encoded = parcels.iter().map(|parcel| Some(parcel.encode()));
        writes.parcels.extend(numbers.clone().zip(encoded));
        self.write(writes)?;
        for (number, parcel) in numbers.zip(parcels) {
            self.put(number, parcel);
        }
        Ok(())
    }

    fn put(&self, number: u64, parcel: Shelved) {
        self.exchange.hurry(&parcel.blobs);
        let mut contents = self.contents.lock();
        contents.make_room(&parcel);
        contents.add(number, Arc::new(parcel));
        self.newest.store(number, Ordering::Release);
    }

    /// Drops the parcels that are too old, or have rows of a scope that the node has given up.
    pub(crate) fn tidy(&self) -> Result<()> {
        let _in_order = self.storing.lock();
        let (snapshot, now) = (self.store.snapshot(), (self.store.options().clock)());
        let stays =
            |since, spans: &[Span]| now.saturating_sub(since) <= LIFE && holds(&snapshot, spans);
        for (number, parcel) in self.after(0) {
            if !stays(parcel.since, &parcel.frame.spans) {
                self.contents.lock().remove(number);
            }
        }
        (self.contents.lock().traces).retain(|it| stays(it.since, &it.spans));
        self.write(ParcelWrites::default())
    }

    /// Drops every parcel, since one may have a value that has been overwritten.
    pub(crate) fn clear(&self) -> Result<()> {
        let _in_order = self.storing.lock();
        for (number, parcel) in self.after(0) {
            let mut contents = self.contents.lock();
            contents.remove(number);
            contents.traces.push(Trace {
                spans: parcel.frame.spans.to_vec(),
                dots: parcel.frame.early.dots.clone(),
                since: parcel.since,
            });
        }
        self.write(ParcelWrites::default())
    }

    fn write(&self, mut writes: ParcelWrites) -> Result<()> {
        let dropped = self.contents.lock().dropped.clone();
        if dropped.is_empty() && writes.parcels.is_empty() && writes.packed_through.is_none() {
            return Ok(());
        }
        writes.parcels.extend(dropped.iter().map(|it| (*it, None)));
        self.store.store_parcels(writes)?;
        self.contents.lock().dropped.drain(..dropped.len());
        Ok(())
    }
}

fn holds(snapshot: &Snapshot, spans: &[Span]) -> bool {
    let holdings = snapshot.holdings();
    spans.iter().all(|span| holdings.contains(span.lane.0))
}
