//! Making cuts (`cuts.rs`), each in the same write as the change whose snapshot it records.
//!
//! No cut is made while a medium or large change is being prepared. Such a change marks its kept cells with the snapshot that it
//! began on, long before it knows which will be the last to have them. With no cut between the two, either will do.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use foldhash::HashMap;
use siding_crdt::{NodeId, ScopeId, Seq, WriterId};
use siding_disk::{Result, disk_size};

use crate::cuts::keeper::{Keeper, Kept};
use crate::cuts::{
    CUT, Commits, Generation, HEAD, OPENING, Opening, StoredCut, decode, encode, split_key,
};
use crate::keys::{self, Lane, Sink};
use crate::options::Options;
use crate::read::snapshot::Snapshot;
use crate::size::Size;

pub(crate) const DAY_MICROS: u64 = 24 * 3_600_000_000;
/// A cut stores each head that has moved. So with more lanes than this, it waits for more rows in proportion.
const LANES_OF_A_CUT: u64 = 32;
/// Cuts have only the end of a first copy's long lanes, as long as this many small changes: 16,384 positions by default. A peer
/// that lacks more would get it as one step anyway, and is not worth a kept cell for each update of any row.
const FIRST_COPY_TAIL: u64 = 32;
/// All that is stored for cuts may take this share of the disk's free room.
const SHARE_OF_FREE_ROOM: u64 = 64;
/// Some file systems have no size.
const BYTES_ON_UNSIZED_DISK: u64 = 1 << 28;

/// What the store knows of its cuts without reading. It changes only under the commit lock.
#[derive(Default)]
pub(crate) struct Cutter {
    /// `None` until cuts are kept.
    pub(crate) generation: Option<Generation>,
    /// See [`Keeper::bases`].
    bases: Arc<HashMap<Lane, Seq>>,
    /// The oldest first.
    pub(crate) cuts: VecDeque<CutSummary>,
    /// The lanes that have moved since the newest cut.
    pub(crate) open: BTreeMap<Lane, Opening>,
    /// Their positions and bulk.
    open_rows: u64,
    /// What has been kept since the newest cut, or since the start.
    open_bytes: u64,
    /// Those, and the bytes of all cuts.
    pub(crate) bytes: u64,
    limit: u64,
    /// Whether keys of earlier generations may be left.
    pub(crate) has_garbage: bool,
    /// Those that have expired, and are still stored. After a restart they are among `cuts` again, with no heads to be sent by.
    pub(crate) unremoved: Vec<StoredCut>,
}

#[derive(Clone, Copy)]
pub(crate) struct CutSummary {
    pub(crate) sequence: u64,
    made_at: u64,
    bytes: u64,
}

/// A change that is about to be written, as far as cuts care.
pub(crate) struct Change<'a> {
    /// The snapshot that it follows.
    pub(crate) now: &'a Snapshot,
    pub(crate) kept: Kept,
    /// Whether its snapshot does not follow from the earlier ones.
    pub(crate) breaks_with_past: bool,
    /// Whether no other change is being prepared.
    pub(crate) is_alone: bool,
}

/// What a change does to the [`Cutter`] once it has been written.
pub(crate) enum Outcome {
    Nothing,
    Begun(Generation),
    Grown {
        lanes: BTreeMap<Lane, Opening>,
        rows: u64,
        bytes: u64,
        cut: Option<CutSummary>,
    },
}

impl Cutter {
    pub(crate) fn load(snapshot: &Snapshot, options: &Options) -> Result<Self> {
        let mut cutter = Self {
            generation: snapshot.generation()?,
            has_garbage: true,
            ..Self::default()
        };
        cutter.look_at_room(snapshot, options);
        let Some(generation) = cutter.generation else {
            return Ok(cutter);
        };
        let mut bases = HashMap::default();
        let cuts = snapshot.scan_prefix(&generation.prefix(CUT), 0);
        for cut in cuts.decoded(|_, value| decode::<StoredCut>(value)) {
            let cut = cut?;
            for (lane, from, _) in cut.lanes {
                bases.entry(lane).or_insert(from);
            }
            cutter.bytes += cut.bytes;
            cutter.cuts.push_back(CutSummary {
                sequence: cut.sequence,
                made_at: cut.made_at,
                bytes: cut.bytes,
            });
        }
        let mut openings = snapshot.scan_prefix(&generation.prefix(OPENING), 0);
        while let Some((key, value)) = openings.advance()? {
            let ((lane, _), opening) = (split_key(key)?, decode::<Opening>(value)?);
            let position = snapshot.head(lane.0, lane.1)?.map_or(0, |it| it.position);
            let rows = position.saturating_sub(opening.from) + opening.bulk;
            cutter.open_rows = cutter.open_rows.saturating_add(rows);
            cutter.open.insert(lane, opening);
            bases.entry(lane).or_insert(opening.from);
        }
        cutter.bases = Arc::new(bases);
        Ok(cutter)
    }

    pub(crate) fn look_at_room(&mut self, snapshot: &Snapshot, options: &Options) {
        let disk = disk_size(snapshot.engine().folder.path());
        let by_default = disk.map_or(BYTES_ON_UNSIZED_DISK, |(free, _)| free / SHARE_OF_FREE_ROOM);
        self.limit = options.cut_bytes.unwrap_or(by_default);
    }

    /// When the newest cut was made, or else the generation begun.
    pub(crate) fn opened_at(&self) -> Option<u64> {
        let newest = self.cuts.back().map(|cut| cut.made_at);
        newest.or(self.generation.map(|it| it.began_at))
    }

    /// The cuts from before `expiry`, and as many more as it takes to leave half of the limit free.
    pub(crate) fn due(&self, expiry: u64) -> Vec<u64> {
        let (mut due, mut bytes) = (Vec::new(), self.bytes);
        for cut in &self.cuts {
            if cut.made_at >= expiry && bytes <= self.limit / 2 {
                break;
            }
            due.push(cut.sequence);
            bytes -= cut.bytes;
        }
        due
    }

    /// Takes in that the oldest `count` cuts are gone. `bases` has their lanes in order, each with none if it has not moved since.
    pub(crate) fn expire(&mut self, count: usize, bases: Vec<(Lane, Option<Seq>)>) {
        for cut in self.cuts.drain(..count) {
            self.bytes -= cut.bytes;
        }
        let known = Arc::make_mut(&mut self.bases);
        for (lane, base) in bases {
            match base {
                Some(base) => known.insert(lane, base),
                None => known.remove(&lane),
            };
        }
    }

    /// The expired cuts to remove now. A burst of merges needs the cores, and compacts nothing.
    /// So during one they stay, unless they come to the limit themselves.
    pub(crate) fn take_removable(
        &mut self,
        is_in_burst: bool,
    ) -> Option<(Generation, Vec<StoredCut>)> {
        let bytes: u64 = self.unremoved.iter().map(|cut| cut.bytes).sum();
        if self.unremoved.is_empty() || (is_in_burst && bytes < self.limit) {
            return None;
        }
        Some((self.generation?, std::mem::take(&mut self.unremoved)))
    }

    /// For a change of this `size` to the snapshot `now`.
    pub(crate) fn keeper(&self, now: &Snapshot, size: Size) -> Option<Keeper> {
        Some(Keeper {
            generation: self.generation?,
            bases: self.bases.clone(),
            sequence: now.sequence(),
            size,
            room: self.limit.saturating_sub(self.bytes),
        })
    }

    /// Writes a generation that has no cuts, and whose base is the snapshot that the write makes.
    pub(crate) fn prepare_generation(&self, time: u64, sink: &mut impl Sink) -> Outcome {
        let generation = Generation {
            number: self.generation.map_or(0, |it| it.number.wrapping_add(1)),
            began_at: time,
        };
        sink.put(keys::GENERATION, &encode(&generation));
        Outcome::Begun(generation)
    }

    /// Writes what `change` adds to the cuts. The caller passes the result to [`Self::apply`] once `sink` has been written.
    pub(crate) fn prepare(
        &self,
        change: Change<'_>,
        (node, options): (NodeId, &Options),
        commits: impl FnOnce() -> Commits,
        sink: &mut impl Sink,
    ) -> Result<Outcome> {
        let Some(generation) = self.generation else {
            return Ok(Outcome::Nothing);
        };
        let Change { now, kept, .. } = change;
        let time = (options.clock)();
        let is_overfull = kept.bytes > 0 && self.bytes + kept.bytes > self.limit;
        if change.breaks_with_past || kept.is_short || is_overfull {
            return Ok(self.prepare_generation(time, sink));
        }

        let (mut lanes, mut rows) = (BTreeMap::new(), 0u64);
        for (lane, from, head) in &kept.heads {
            let (known, bulk) = (self.open.get(lane), kept.bulk.get(lane).unwrap_or(&0));
            let mut opening = *known.unwrap_or(&Opening {
                from: base_of_lane(now, options, *from..=head.position)?,
                bulk: 0,
            });
            opening.bulk += bulk;
            rows = rows.saturating_add(head.position - from + bulk);
            if known != Some(&opening) {
                lanes.insert(*lane, opening);
            }
        }
        let new_lanes = lanes.keys().filter(|it| !self.open.contains_key(it));
        let lane_count = (self.open.len() + new_lanes.count()) as u64;
        let rows_due = options.cut_rows * lane_count.max(LANES_OF_A_CUT) / LANES_OF_A_CUT;
        // Cells expire with the cut that follows them, so a quiet node must make one now and then.
        let is_old = time.saturating_sub(self.opened_at().unwrap_or(time)) > DAY_MICROS;
        // Peers must be able to hear of such an exit apart from the transactions that wait for them to have heard.
        let has_untold_exit = (kept.heads.iter()).any(|(_, _, head)| {
            head.moves.has_untold_exit(now.holdings()) && head.origin.node == node
        });
        let is_due = self.open_rows.saturating_add(rows) >= rows_due || is_old || has_untold_exit;

        let mut cut = None;
        // The next run's sequences go on from those of the heads, so a cut that moved none could have its name given again.
        if is_due && change.is_alone && !kept.heads.is_empty() {
            let mut stored = StoredCut {
                sequence: now.sequence() + 1,
                made_at: time,
                bytes: self.open_bytes + kept.bytes,
                lanes: Vec::new(),
                commits: commits(),
            };
            let mut moved = BTreeMap::from_iter(kept.heads.into_iter().map(|it| (it.0, it.2)));
            let mut open = self.open.clone();
            open.extend(&lanes);
            for (lane, opening) in open {
                let head = match moved.remove(&lane) {
                    Some(head) => head,
                    None => now.head(lane.0, lane.1)?.expect("an open lane has a head"),
                };
                let key = generation.dot_key(HEAD, lane, head.position);
                let value = encode(&(stored.sequence, opening, &head));
                sink.put(&key, &value);
                sink.delete(&generation.lane_key(OPENING, lane));
                // The cut's own record names the lane again.
                stored.bytes += (2 * key.len() + value.len()) as u64;
                stored.lanes.push((lane, opening.from, head.position));
            }
            sink.put(&generation.cut_key(stored.sequence), &encode(&stored));
            cut = Some(CutSummary {
                sequence: stored.sequence,
                made_at: time,
                bytes: stored.bytes,
            });
        } else {
            for (lane, opening) in &lanes {
                sink.put(&generation.lane_key(OPENING, *lane), &encode(opening));
            }
        }
        Ok(Outcome::Grown {
            lanes,
            rows,
            bytes: kept.bytes,
            cut,
        })
    }

    pub(crate) fn apply(&mut self, outcome: Outcome) {
        match outcome {
            Outcome::Nothing => {}
            Outcome::Begun(generation) => {
                *self = Self {
                    generation: Some(generation),
                    limit: self.limit,
                    has_garbage: true,
                    ..Self::default()
                }
            }
            Outcome::Grown {
                lanes,
                rows,
                bytes,
                cut,
            } => {
                for (lane, opening) in lanes {
                    if !self.bases.contains_key(&lane) {
                        Arc::make_mut(&mut self.bases).insert(lane, opening.from);
                    }
                    self.open.insert(lane, opening);
                }
                self.open_rows = self.open_rows.saturating_add(rows);
                self.open_bytes += bytes;
                self.bytes += bytes;
                if let Some(cut) = cut {
                    assert!(self.cuts.back().is_none_or(|it| it.sequence < cut.sequence));
                    self.bytes += cut.bytes - self.open_bytes;
                    (self.open_rows, self.open_bytes) = (0, 0);
                    self.open.clear();
                    self.cuts.push_back(cut);
                }
            }
        }
    }
}

/// From where cuts have a lane that a change to `now` takes through these `positions`.
fn base_of_lane(now: &Snapshot, options: &Options, positions: RangeInclusive<Seq>) -> Result<Seq> {
    let (from, to) = positions.into_inner();
    let near_end = to.saturating_sub(options.small_rows as u64 * FIRST_COPY_TAIL);
    if near_end <= from {
        return Ok(from);
    }
    let mut heads = now.heads(ScopeId::GLOBAL, WriterId::MIN..=WriterId::MAX);
    let is_first_copy = heads.next().transpose()?.is_none();
    Ok(if is_first_copy { near_end } else { from })
}
