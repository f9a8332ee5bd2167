//! The pieces that have arrived from all peers and are not yet published, and the limits on what they may take up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::{Dependency, DotSet, Item, NodeId, ScopeSet, Snapshot};

use crate::apply::positions::Positions;
use crate::error::{Error, Result};
use crate::fanout::relay::Relays;
use crate::proto::manifest::{Cursor, Lane, Span};
use crate::proto::message::Staged;
use crate::reconcile::sets::is_within;
use crate::session::overtaking::RANGES_MAX;
use crate::staging::piece::{Addition, Fate, Piece};

/// The rows of a piece that has waited this long are kept only in its file.
const SHELVE_AFTER: Duration = Duration::from_secs(120);
/// A broken transfer that nobody has gone on with for this long is given up. A held-back batch never is.
const ABANDON_AFTER: Duration = Duration::from_secs(24 * 3600);
/// Well above a sender's window, so only batches that are held back for long come to this.
const MAX_PIECES_PER_PEER: usize = 192;
/// How many of them then stay. The oldest do, since theirs are the conditions that will be met first.
const PIECES_KEPT: usize = 32;
/// For one peer's manifests, heads and catalog rows. It is enough for a first copy with three million heads.
const MAX_MEMORY_PER_PEER: usize = 1 << 30;
/// A census has the whole scope looked through, so its piece counts as at least this many rows.
const CENSUS_SIZE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Arriving,
    Broken,
    Complete,
}

/// What is known of a piece without waiting for its lock.
pub(crate) struct Entry {
    pub piece: Arc<Piece>,
    /// The node must hold these to publish it. That goes for a new scope without rows too, or its offer would be lost.
    pub scopes: ScopeSet,
    pub stage: Stage,
    pub cursor: Cursor,
    /// Of the heads so far.
    pub needs: Vec<Dependency>,
    pub catalog: Vec<Arc<Item>>,
    /// Whether a publication has it.
    pub is_claimed: bool,
    has_census: bool,
    pub positions_done: u64,
    pub positions: u64,
    pub items: u64,
    bytes: u64,
    memory: usize,
    pub began: Instant,
    pub last_touched: Instant,
    /// The time between the last two frames.
    pub pace: Duration,
    /// Whether its connection has fallen silent.
    pub is_silent: bool,
    /// The pieces that bring what was trimmed from it, or from the batches before it, and those that they lean on.
    pub leans_on: Vec<Arc<Piece>>,
    /// How often it has been challenged, and when it may be again.
    pub challenges: u32,
    pub spared_until: Instant,
}

impl Entry {
    pub fn new(piece: Arc<Piece>, now: Instant) -> Self {
        let spanned = ScopeSet::only(piece.manifest.spans.iter().map(|span| span.lane.0));
        Self {
            positions: piece.manifest.positions(),
            scopes: piece
                .manifest
                .whole_in
                .iter()
                .fold(spanned, |scopes, offered| scopes.union(offered)),
            memory: size_of_val(&piece.manifest.spans[..]) + size_of_val(&piece.conditions[..]),
            piece,
            stage: Stage::Arriving,
            cursor: Cursor::default(),
            needs: Vec::new(),
            catalog: Vec::new(),
            is_claimed: false,
            has_census: false,
            positions_done: 0,
            items: 0,
            bytes: 0,
            began: now,
            last_touched: now,
            pace: Duration::ZERO,
            is_silent: false,
            leans_on: Vec::new(),
            challenges: 0,
            spared_until: now,
        }
    }

    pub fn add(&mut self, addition: Addition, now: Instant) {
        self.cursor = addition.cursor;
        self.has_census |= addition.has_census;
        self.needs.extend(addition.needs);
        self.catalog.extend(addition.catalog);
        self.positions_done = self.positions_done.saturating_add(addition.positions);
        if self.piece.manifest.mends.is_some() {
            self.positions += addition.items;
        }
        self.items += addition.items;
        self.bytes += addition.bytes;
        self.memory += addition.memory;
        self.pace = now.saturating_duration_since(std::mem::replace(&mut self.last_touched, now));
        if addition.is_last {
            self.stage = Stage::Complete;
        }
    }

    /// Whether it is a whole batch of nothing but ordinary rows.
    pub fn is_plain(&self) -> bool {
        self.stage == Stage::Complete
            && self.catalog.is_empty()
            && !self.has_census
            && self.piece.manifest.mends.is_none()
    }

    /// What has arrived of a lane.
    pub fn received(&self, lane: Lane) -> Option<Span> {
        self.piece
            .manifest
            .find(lane)
            .map(|index| self.piece.manifest.part_before(index, self.cursor))
    }

    /// About how many rows or heads publishing it writes.
    pub fn size(&self) -> u64 {
        self.positions
            .max(self.piece.manifest.spans.len() as u64)
            .max(if self.has_census { CENSUS_SIZE } else { 0 })
    }
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// In the order of their arrival.
    pub entries: BTreeMap<u64, Entry>,
    pub next_number: u64,
    /// Whether anything has happened that could make a piece ready.
    pub has_changed: bool,
    /// Counts the times that scopes were dropped. What peers were told of this node before that no longer holds.
    pub epoch: u64,
    pub is_dropping: bool,
    pub relays: Relays,
    pub published: Positions,
    /// The peers' places whose transactions were published early. To forget them only has them sent again.
    pub early: DotSet,
}

impl Inbox {
    pub fn record(&mut self, number: u64, addition: Addition, now: Instant) {
        self.entries
            .entry(number)
            .and_modify(|entry| entry.add(addition, now));
        self.has_changed = true;
    }

    /// Takes a piece out, and with it those that cannot be shown without it.
    pub fn resolve(&mut self, number: u64, fate: Fate) {
        let Some(Entry {
            piece,
            positions_done,
            began,
            last_touched,
            ..
        }) = self.entries.remove(&number)
        else {
            return;
        };
        if piece.is_on_disk {
            let arrived_in = last_touched.saturating_duration_since(began);
            tracing::debug!(peer = %piece.peer, positions_done, ?arrived_in, ?fate, "a large batch is done");
        }
        let is_lost = !matches!(fate, Fate::Shown);
        if let Some(early) = piece.manifest.early.as_ref().filter(|_| !is_lost) {
            if self.early.range_count() > RANGES_MAX {
                self.early = DotSet::default();
            }
            self.early.insert_all(&early.places);
        }
        piece.fate.get_or_init(|| fate);
        if let Some(file) = piece
            .contents
            .lock()
            .take()
            .and_then(|contents| contents.file)
        {
            file.remove();
        }
        self.has_changed = true;
        if is_lost
            && let Some((next, _)) = self
                .entries
                .iter()
                .find(|(_, entry)| entry.piece.after == Some(number))
        {
            self.resolve(*next, Fate::Discarded);
        }
    }

    /// No more of this piece will come. It stays if it is complete, or could be resumed.
    pub fn close(&mut self, number: u64) {
        let Some(entry) = self
            .entries
            .get_mut(&number)
            .filter(|entry| entry.stage == Stage::Arriving)
        else {
            return;
        };
        (entry.stage, self.has_changed) = (Stage::Broken, true);
        if !entry.is_claimed && (!entry.piece.is_on_disk || entry.positions_done == 0) {
            self.resolve(number, Fate::Discarded);
        }
    }

    fn discard(&mut self, numbers: Vec<u64>) {
        numbers
            .into_iter()
            .for_each(|number| self.resolve(number, Fate::Discarded));
    }

    pub fn discard_all(&mut self) {
        self.discard(self.entries.keys().copied().collect());
        self.early = DotSet::default();
    }

    /// Discards the pieces that were asked for under wider rights, and bring scopes outside `wanted`.
    pub fn discard_unwanted(&mut self, wanted: &ScopeSet) {
        let unwanted = self
            .entries
            .values()
            .filter(|entry| !entry.is_claimed && !is_within(&entry.scopes, wanted));
        self.discard(unwanted.map(|entry| entry.piece.number).collect());
    }

    /// Discards the piece `number`, which the disk did not take, and all that `peer` has sent since or left unfinished.
    /// Its earlier whole batches stay, since they may be held back. Says how many bytes went.
    pub fn discard_unfitting(&mut self, peer: NodeId, number: Option<u64>) -> u64 {
        let is_in_vain = |entry: &&Entry| {
            entry.stage != Stage::Complete || number.is_some_and(|first| first < entry.piece.number)
        };
        let failed = number.and_then(|number| self.entries.get(&number));
        let mut bytes = BTreeMap::new();
        for entry in self.unclaimed_of(peer).filter(is_in_vain).chain(failed) {
            bytes.insert(entry.piece.number, entry.bytes);
        }
        self.discard(bytes.keys().copied().collect());
        bytes.values().sum()
    }

    fn unclaimed_of(&self, peer: NodeId) -> impl Iterator<Item = &Entry> {
        self.entries
            .values()
            .filter(move |entry| entry.piece.peer == peer && !entry.is_claimed)
    }

    /// Makes room for one more piece of `peer`. What goes will come again as one batch.
    pub fn limit_pieces(&mut self, peer: NodeId) {
        let small = |entry: &&Entry| !entry.piece.is_on_disk;
        if self.unclaimed_of(peer).filter(small).count() >= MAX_PIECES_PER_PEER {
            let newer = self.unclaimed_of(peer).filter(small).skip(PIECES_KEPT);
            self.discard(newer.map(|entry| entry.piece.number).collect());
        }
    }

    /// Keeps `peer` within `limit`, if giving up its broken transfers will do that.
    pub fn limit_bytes(&mut self, peer: NodeId, limit: u64) -> Result<()> {
        /// What a piece counts as however little it holds, so that they cannot be without number.
        const LEAST_BYTES: u64 = 64 << 10;
        let check = |inbox: &Self| {
            if inbox
                .unclaimed_of(peer)
                .map(|entry| entry.memory)
                .sum::<usize>()
                > MAX_MEMORY_PER_PEER
            {
                return Err(Error::StagingFull(MAX_MEMORY_PER_PEER as u64));
            }
            let bytes: u64 = inbox
                .unclaimed_of(peer)
                .map(|entry| entry.bytes.max(LEAST_BYTES))
                .sum();
            if bytes > limit {
                Err(Error::StagingFull(limit))
            } else {
                Ok(())
            }
        };
        check(self).or_else(|_| {
            let broken = self
                .unclaimed_of(peer)
                .filter(|entry| entry.stage == Stage::Broken);
            self.discard(broken.map(|entry| entry.piece.number).collect());
            check(self)
        })
    }

    pub fn tidy(&mut self, now: Instant) {
        if self.entries.is_empty() {
            self.early = DotSet::default();
        }
        let has_rested = |entry: &Entry, time| {
            entry.stage != Stage::Arriving
                && !entry.is_claimed
                && now.saturating_duration_since(entry.last_touched) > time
        };
        for entry in self
            .entries
            .values()
            .filter(|entry| has_rested(entry, SHELVE_AFTER))
        {
            entry
                .piece
                .contents
                .lock()
                .iter_mut()
                .for_each(|contents| contents.shelve());
        }
        let abandoned = self
            .entries
            .values()
            .filter(|entry| entry.stage == Stage::Broken && has_rested(entry, ABANDON_AFTER));
        self.discard(abandoned.map(|entry| entry.piece.number).collect());
    }

    /// The pieces that a peer which shares `scopes` could go on from, and what to tell it of them.
    pub fn staged(
        &self,
        snapshot: &Snapshot,
        scopes: &ScopeSet,
        is_worth_telling: impl Fn(&Piece) -> bool,
    ) -> Result<Vec<(Arc<Piece>, Staged)>> {
        let mut staged = Vec::new();
        let begun = self
            .entries
            .values()
            .filter(|entry| entry.piece.is_on_disk && entry.positions_done > 0);
        'pieces: for entry in begun.filter(|entry| is_worth_telling(&entry.piece)) {
            let mut basis = Vec::new();
            for need in entry.piece.basis() {
                match self.published.get(snapshot, (need.scope, need.writer))? < need.position {
                    true if scopes.contains(need.scope) => basis.push(need),
                    true => continue 'pieces,
                    false => {}
                }
            }
            let parts = entry
                .piece
                .manifest
                .between(Cursor::default(), entry.cursor);
            let received = parts
                .map(|(_, part)| part)
                .filter(|part| scopes.contains(part.lane.0))
                .collect();
            staged.push((entry.piece.clone(), Staged { basis, received }));
        }
        Ok(staged)
    }
}
