//! Getting each row once, when several peers have it.
//!
//! A large batch is *offered* first: its manifest comes alone, and the receiver *trims* from it whatever is published, or
//! staged, or on its way from another peer. The spans that are left out stay in the manifest as conditions, so the trimmed
//! piece *leans on* those others, and is published with them or after them. None of this bears on safety, which is
//! `apply/readiness.rs`'s alone. It is about getting on:
//!
//! - If a piece that is leant on breaks, is thrown away or is held back, the leaning session opens a new round.
//! - If its link falls silent, or it stalls or drags, one leaning session *challenges* it: it opens a round in which that transfer does not count. The
//!   two transfers race for a moment, and the loser opens a round in which it leans on the winner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use siding_store::{NodeId, Snapshot};

use crate::error::Result;
use crate::proto::manifest::{Manifest, Span};
use crate::staging::inbox::{Entry, Inbox, Stage};
use crate::staging::piece::{Fate, Piece};

/// A transfer that has brought no frame for this long counts as dead, unless its frames are always as slow.
const STALL: Duration = Duration::from_secs(4);
/// A transfer drags once it has taken this long, and a long way more if it seems to have less than that to go.
/// The wait doubles with each challenge.
const PATIENCE: Duration = Duration::from_secs(10);
const LONG_WAY: Duration = Duration::from_secs(30);
/// How long two transfers of the same rows run before their speeds are compared.
const RACE: Duration = Duration::from_secs(3);
/// How much sooner a challenger must be set to finish. Two that share one slow link would otherwise take turns for ever.
const MARGIN: f64 = 1.5;

/// A session gives way this often at most before it has a batch shown.
const MOST_RACES_LOST: u32 = 2;

/// What has kept a session from getting on since it last had a batch shown. It lasts from round to round, so that a peer
/// which promises rows and never sends them can hold the others up only once.
#[derive(Default)]
pub(crate) struct Setbacks {
    /// The peers whose running transfers do not count.
    pub doubted: BTreeSet<NodeId>,
    races_lost: u32,
}

impl Setbacks {
    pub fn may_give_way(&self) -> bool {
        self.races_lost < MOST_RACES_LOST
    }

    /// The winner is to be leant on again.
    pub fn note_lost_race(&mut self) {
        self.races_lost += 1;
        self.doubted.clear();
    }
}

impl Inbox {
    /// Leaves out of a manifest of `peer`'s what the node has or is getting. Returns the pieces that it then leans on.
    pub fn trim(
        &self,
        manifest: &mut Manifest,
        (peer, setbacks): (NodeId, &Setbacks),
        snapshot: &Snapshot,
        now: Instant,
    ) -> Result<Vec<Arc<Piece>>> {
        // A peer sends one batch at a time, so another of its own is from a connection that has yet to time out.
        let is_coming = |entry: &Entry| entry.piece.peer != peer && now < stalls_at(entry);
        let is_sound = |piece: &Arc<Piece>| match self.entries.get(&piece.number) {
            Some(entry) if entry.stage == Stage::Arriving => {
                is_coming(entry) && !setbacks.doubted.contains(&piece.peer)
            }
            _ => !self.has_failed(piece),
        };
        let sources = self
            .entries
            .values()
            .filter(|it| is_sound(&it.piece) && it.leans_on.iter().all(is_sound));
        let (sources, mut used) = (Vec::from_iter(sources), BTreeMap::new());
        let untrimmed = manifest.is_relayed.then(|| manifest.spans.clone());
        for span in &mut manifest.spans {
            span.from = self
                .published
                .get(snapshot, span.lane)?
                .clamp(span.from, span.to);
            let mut parts = Vec::from_iter(
                sources
                    .iter()
                    .filter_map(|entry| Some((entry.promised(span)?, *entry))),
            );
            parts.sort_unstable_by_key(|(part, _)| *part);
            for (part, entry) in parts {
                if part.from <= span.from && span.from < part.to.min(span.to) {
                    span.from = part.to.min(span.to);
                    used.insert(entry.piece.number, entry);
                }
            }
        }
        // The sender of a relay has only its frames, so it is all or nothing.
        if let Some(spans) = untrimmed.filter(|_| manifest.positions() > 0) {
            (manifest.spans, used) = (spans, BTreeMap::new());
        }
        Ok(used
            .values()
            .flat_map(|entry| entry.leans_on.iter().chain([&entry.piece]))
            .cloned()
            .collect())
    }

    /// Whether a piece will not be published as things stand.
    pub fn has_failed(&self, piece: &Piece) -> bool {
        match self.entries.get(&piece.number) {
            Some(entry) => entry.stage == Stage::Broken || piece.is_held.load(Ordering::Relaxed),
            None => !matches!(piece.fate.get(), Some(Fate::Shown)),
        }
    }

    /// The peers that will not bring what was left out of this piece, which must therefore be asked for again.
    pub fn let_down_by<'a>(&'a self, entry: &'a Entry) -> impl Iterator<Item = NodeId> {
        entry
            .leans_on
            .iter()
            .filter(|piece| self.has_failed(piece))
            .map(|piece| piece.peer)
    }

    /// The running transfers that a piece leans on.
    pub fn awaited_by<'a>(&'a self, entry: &'a Entry) -> impl Iterator<Item = &'a Entry> {
        let entries = entry
            .leans_on
            .iter()
            .filter_map(|piece| self.entries.get(&piece.number));
        entries.filter(|entry| entry.stage == Stage::Arriving)
    }

    /// The first challenge that a complete piece has reason to make: when, and to which piece.
    pub fn next_challenge(&self, number: u64) -> Option<(Instant, u64)> {
        let entry = self
            .entries
            .get(&number)
            .filter(|entry| entry.stage == Stage::Complete)?;
        self.awaited_by(entry)
            .map(|other| (may_be_challenged_at(other), other.piece.number))
            .min()
    }

    /// Keeps other sessions from challenging the piece for a while, and returns its sender.
    pub fn note_challenge(&mut self, number: u64, now: Instant) -> Option<NodeId> {
        let entry = self.entries.get_mut(&number)?;
        entry.spared_until = now + PATIENCE * (1 << entry.challenges.min(5));
        entry.challenges += 1;
        Some(entry.piece.peer)
    }

    /// Whether another peer's transfer brings most of what this piece lacks, and at least `least`, and brings it sooner.
    pub fn has_lost_race(&self, number: u64, least: u64, now: Instant) -> bool {
        let Some(ours) = self.entries.get(&number) else {
            return false;
        };
        let (manifest, left) = (&ours.piece.manifest, ours.positions - ours.positions_done);
        let is_quicker = |other: &Entry| {
            let margin = if other.piece.number > number {
                MARGIN
            } else {
                1.0 / MARGIN
            };
            let is_running = other.stage == Stage::Arriving && now < stalls_at(other);
            let is_over = now >= ours.began.max(other.began) + RACE;
            is_running && is_over && margin * seconds_left(other, now) < seconds_left(ours, now)
        };
        let is_done =
            |other: &Entry| other.stage == Stage::Complete && !self.has_failed(&other.piece);
        let brings_most = |other: &Entry| {
            let shared = |(_, part): (usize, Span)| {
                other.promised(&part).map_or(0, |theirs| {
                    part.to.min(theirs.to) - part.from.max(theirs.from)
                })
            };
            let shared = manifest
                .between(ours.cursor, manifest.end())
                .map(shared)
                .fold(0, u64::saturating_add);
            shared >= least && shared > left / 2
        };
        let mut others = self
            .entries
            .values()
            .filter(|other| other.piece.peer != ours.piece.peer && other.piece.is_on_disk);
        left >= least
            && others.any(|other| (is_done(other) || is_quicker(other)) && brings_most(other))
    }
}

impl Entry {
    /// The span of its manifest that overlaps `wanted`, if one does.
    fn promised(&self, wanted: &Span) -> Option<Span> {
        let span = self.piece.manifest.spans[self.piece.manifest.find(wanted.lane)?];
        (span.from.max(wanted.from) < span.to.min(wanted.to)).then_some(span)
    }
}

fn stalls_at(entry: &Entry) -> Instant {
    entry.last_touched
        + if entry.is_silent {
            Duration::ZERO
        } else {
            STALL.max(5 * entry.pace)
        }
}

fn may_be_challenged_at(entry: &Entry) -> Instant {
    let is_nearly_done = seconds_left(entry, entry.last_touched) <= LONG_WAY.as_secs_f64();
    let due = stalls_at(entry).min(
        entry.began
            + PATIENCE
            + if is_nearly_done {
                LONG_WAY
            } else {
                Duration::ZERO
            },
    );
    due.max(entry.spared_until)
}

/// At its speed so far. It is infinite, or not a number, before the first rows.
fn seconds_left(entry: &Entry, now: Instant) -> f64 {
    let share_left = (entry.positions - entry.positions_done) as f64 / entry.positions_done as f64;
    now.saturating_duration_since(entry.began).as_secs_f64() * share_left
}
