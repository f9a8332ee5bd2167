//! One sender's side of the relays (`fanout/relay.rs`): those that its peer has yet to be sent, and the sending of one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use siding_store::{Error as StoreError, NodeId, ScopeSet, Seq, Snapshot, Store};

use crate::error::Result;
use crate::fanout::relay::{OpenRelay, Relay, Relays};
use crate::proto::frame::Frame;
use crate::proto::manifest::{Lane, Manifest, Span};
use crate::reconcile::sets::is_within;
use crate::session::shortening::Shortening;
use crate::staging::files::OpenFile;
use crate::staging::positions::Positions;
use crate::staging::retained::{Retained, Serial};

/// A relay with its frames, and the spans of it that the peer has yet to be sent.
pub(crate) type EarlyRelay = (OpenRelay, Vec<Span>);

/// The relays that are for one peer, and are in no snapshot that it has been sent.
#[derive(Default)]
pub(crate) struct RelayQueue {
    /// The largest first, since the peer merges the last one while its link is idle.
    waiting: Vec<Arc<Relay>>,
    /// The number of the last that was considered.
    seen: u64,
    is_in_crowd: bool,
    /// How far those that were passed on have taken each lane.
    passed_on: BTreeMap<Lane, Seq>,
    positions: Positions,
}

impl RelayQueue {
    /// Takes in the new ones for `peer`, which is sent `scopes`.
    pub(crate) fn collect(&mut self, relays: &Relays, peer: NodeId, scopes: &ScopeSet) {
        self.is_in_crowd = relays.is_in_crowd(peer);
        self.waiting.retain(|relay| !relay.is_withdrawn());
        for relay in relays.after(self.seen) {
            self.seen = relay.number;
            if !relay.has_rows_of(peer) && is_within(&relay.scopes, scopes) {
                let place = self.waiting.partition_point(|it| it.items >= relay.items);
                self.waiting.insert(place, relay.clone());
            }
        }
    }

    /// Whether one of them waits for a later snapshot than `basis` to be sent.
    pub(crate) fn calls_for_batch(&self, basis: &Snapshot) -> bool {
        let mut relays = self.waiting.iter();
        relays.any(|relay| relay.is_applied() || relay.sequence > basis.sequence())
    }

    fn move_to(&mut self, store: &Store, snapshot: &Snapshot) {
        if self.waiting.is_empty() {
            self.positions = Positions::default();
        } else if !self.positions.are_of(snapshot) {
            self.positions = self.positions.carried_to(snapshot, store);
        }
    }

    /// Takes those that are applied in `snapshot`.
    pub(crate) fn take_applied(
        &mut self,
        store: &Store,
        snapshot: &Snapshot,
    ) -> Result<Vec<Arc<Relay>>> {
        self.move_to(store, snapshot);
        let mut applied = Vec::new();
        for relay in std::mem::take(&mut self.waiting) {
            let mut is_applied = true;
            for span in relay.spans() {
                is_applied &= self.positions.get(snapshot, span.lane)? >= span.to;
            }
            if is_applied {
                applied.push(relay);
            } else {
                self.waiting.push(relay);
            }
        }
        Ok(applied)
    }

    /// Takes one that can go early to a peer which has been sent `scopes` of `basis`, and has or has been sent the positions `beyond`
    /// that. It then counts among those, so that later batches leave it out.
    pub(crate) fn take_early(
        &mut self,
        store: &Store,
        sent: (&Snapshot, &ScopeSet),
        beyond: &mut BTreeMap<Lane, Seq>,
    ) -> Result<Option<EarlyRelay>> {
        self.move_to(store, sent.0);
        let next = find_early(
            &self.waiting,
            |_| self.is_in_crowd,
            (sent, &self.positions),
            beyond,
        )?;
        Ok(next.map(|(index, file, spans)| ((self.waiting.remove(index), file), spans)))
    }

    /// The same for one that is to be passed on to a depot. Later batches do not leave it out, since the peer need not keep it.
    pub(crate) fn next_to_pass_on(
        &mut self,
        store: &Store,
        sent: (&Snapshot, &ScopeSet),
        is_due: fn(&Relay) -> bool,
    ) -> Result<Option<EarlyRelay>> {
        if self.waiting.is_empty() {
            self.passed_on.clear();
        }
        let is_due = |relay: &Relay| relay.is_first_hand() && is_due(relay);
        self.move_to(store, sent.0);
        let next = find_early(
            &self.waiting,
            is_due,
            (sent, &self.positions),
            &mut self.passed_on,
        )?;
        Ok(next.map(|(index, file, spans)| ((self.waiting[index].clone(), file), spans)))
    }
}

/// The first of `relays` that is `wanted`, and can follow `scopes` of `basis` and the positions `beyond`. It is added to those.
fn find_early(
    relays: &[Arc<Relay>],
    wanted: impl Fn(&Relay) -> bool,
    ((basis, scopes), positions): ((&Snapshot, &ScopeSet), &Positions),
    beyond: &mut BTreeMap<Lane, Seq>,
) -> Result<Option<(usize, OpenFile, Vec<Span>)>> {
    'relays: for (index, relay) in relays.iter().enumerate() {
        if !wanted(relay) || relay.sequence > basis.sequence() || !relay.blobs.is_empty() {
            continue;
        }
        let sent = |lane| {
            let position = positions.get(basis, lane)?;
            Result::<Seq>::Ok(position.max(beyond.get(&lane).copied().unwrap_or(0)))
        };
        // The peer must lack some of it, and have all that comes before it.
        let mut spans = relay.spans().to_vec();
        for span in &mut spans {
            let sent = sent(span.lane)?;
            if sent < span.from {
                continue 'relays;
            }
            span.from = sent.min(span.to);
        }
        if spans.iter().all(|span| span.len() == 0) {
            continue;
        }
        for head in &relay.conditions {
            if scopes.contains(head.scope) && sent(head.lane())? < head.position {
                continue 'relays;
            }
        }
        if let Some(file) = relay.open() {
            let brought = spans.iter().filter(|span| span.len() > 0);
            beyond.extend(brought.map(|span| (span.lane, span.to)));
            return Ok(Some((index, file, spans)));
        }
    }
    Ok(None)
}

/// The frames of a relay that are yet to be sent.
pub(crate) struct Replay {
    /// The frame with the manifest, unless that has gone.
    pub heading: Option<Bytes>,
    /// For a batch that can be resumed inside a frame: where its frames are kept, and as which.
    pub retained: Option<(Arc<Retained>, Serial, Manifest)>,
    relay: Arc<Relay>,
    file: OpenFile,
    shortening: Shortening,
    rows_sent: Arc<AtomicU64>,
}

impl Replay {
    /// Of `relay`, only the `spans` are sent.
    pub(crate) fn new(
        (relay, file): OpenRelay,
        spans: &[Span],
        rows_sent: Arc<AtomicU64>,
    ) -> Box<Self> {
        Box::new(Self {
            heading: None,
            retained: None,
            shortening: Shortening::new(relay.manifest(), spans),
            relay,
            file,
            rows_sent,
        })
    }

    /// Whether its frames only have to be read.
    pub(crate) fn is_as_it_came(&self) -> bool {
        !self.shortening.leaves_anything_out()
    }

    /// The next frame, and the rest if there are more.
    pub(crate) fn next(mut self: Box<Self>) -> Result<(Bytes, Option<Box<Self>>)> {
        if let Some(heading) = self.heading.take() {
            return Ok((heading, Some(self)));
        }
        let start = self.shortening.written;
        // The next round then reads those rows from the store.
        let (bytes, is_last) = self.read().inspect_err(|_| self.relay.withdraw())?;
        if let Some((retained, serial, manifest)) = &self.retained {
            retained.keep(*serial, manifest, start, bytes.clone());
        }
        if is_last {
            let items = self.shortening.share_of(self.relay.items);
            self.rows_sent.fetch_add(items, Ordering::Relaxed);
        }
        Ok((bytes, (!is_last).then_some(self)))
    }

    /// The next frame that is to be sent, and whether it is the last.
    fn read(&mut self) -> Result<(Bytes, bool)> {
        loop {
            let bytes = self.file.read_frame()?;
            let damaged = |_| StoreError::Damaged("a staging file has changed".into());
            let frame = Frame::decode(&bytes).map_err(damaged)?;
            let is_last = frame.reach.is_none();
            if let Some(bytes) = self.shortening.next(frame)? {
                return Ok((bytes, is_last));
            }
        }
    }
}
