//! Rewriting several layers as one, so that reads have few to ask and overwritten rows leave the disk.
//!
//! A *pass* takes all layers from some rank up, and moves their rows into the lowest, which is its *base*. It goes through the
//! keys in steps of about one segment, each of which is an atomic change to the list. So it needs little room, and can stop
//! at any time. A step leaves out the large segments of the base that nothing lies above.
//!
//! ```text
//!           before a step                               after it
//! layer 2   [ x    x      x                  x ]        [ . . . . . . x                  x ]    trimmed
//! layer 1     [ x   x ]                                                                         removed
//! base      [ xxxxxxxxx ][ xxxxxx ][ xxx ][ xxxx ]      [ new rows ][ xxxxxx ][ xxx ][ xxxx ]
//! ```
//!
//! It never changes what the layers say of any row, and knows nothing of loose keys. So it needs no turn among the changes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use siding_disk::Result;

use crate::keys;
use crate::packs::{MARKER, Window};
use crate::segments::Key;
use crate::segments::file::SegmentFolder;
use crate::segments::list::{Layers, Segment, Swap};
use crate::segments::window::key_of;
use crate::segments::writer::{PartWriter, SegmentBuilder};

/// A quiet node lets so many layers stand, unless the lowest is due.
const QUIET_LAYERS: usize = 4;
/// A layer is then due once those above it come to this part of it.
const QUIET_RATIO: u64 = 4;
/// During a burst of merges, nothing is rewritten until there are more layers than this.
pub(crate) const BUSY_LAYERS: usize = 64;
/// A long pass waits for a shorter one once so many layers have come on top of it.
const INTERRUPTING_LAYERS: usize = 16;
/// A segment is small if it has less than this part of the usual size.
const SMALL_RATIO: u64 = 4;
/// After the key of every row.
const END: &[u8] = &[keys::DOCUMENT + 1];

/// The ranks of the layers that are to become one.
pub(crate) type Pass = RangeInclusive<u64>;

#[derive(Default)]
pub(crate) struct Passes {
    /// Each lies above the one before, and is finished first.
    begun: Vec<Pass>,
    /// One thread takes all the steps of this, with no lock. The others keep to the layers above it.
    reserved: Option<Pass>,
}

impl Passes {
    /// The pass that should take the next step, if any is due. While the node `is_busy`, fewer are.
    pub(crate) fn due(&self, layers: &Layers, is_busy: bool) -> Option<Pass> {
        let is_reserved = |it: &[Segment]| self.reserved.iter().any(|pass| rank(it) <= *pass.end());
        let layers = layers.layers();
        let layers = &layers[layers.partition_point(|it| is_reserved(it))..];
        let Some(current) = self.begun.last() else {
            return cut_short(layers).or_else(|| worth_rewriting(layers, is_busy));
        };
        let above = &layers[layers.partition_point(|it| rank(it) <= *current.end())..];
        let interruption = worth_rewriting(above, is_busy);
        let interruption = interruption.filter(|_| above.len() >= INTERRUPTING_LAYERS);
        interruption.or_else(|| Some(current.clone()))
    }

    /// Takes in that `pass`, which was [due](Self::due), has taken a step or found none to take.
    pub(crate) fn note(&mut self, pass: Pass, is_over: bool) {
        self.begun.pop_if(|last| *last == pass);
        if !is_over {
            self.begun.push(pass);
        }
    }

    /// Leaves all of `layers` to the caller, as one pass that takes in those which have begun.
    pub(crate) fn reserve_all(&mut self, layers: &Layers) -> Option<Pass> {
        self.begun.clear();
        self.reserved = pass_over(layers.layers());
        self.reserved.clone()
    }

    /// Ends the reservation. Others finish the pass unless it `is_over`.
    pub(crate) fn release(&mut self, is_over: bool) {
        if let Some(pass) = self.reserved.take().filter(|_| !is_over) {
            self.begun.insert(0, pass);
        }
    }
}

fn rank(layer: &[Segment]) -> u64 {
    layer[0].listing.rank
}

/// The pass that takes all of `layers`.
fn pass_over(layers: &[Vec<Segment>]) -> Option<Pass> {
    Some(rank(layers.first()?)..=rank(layers.last()?))
}

/// A pass that finishes what an earlier run has begun.
fn cut_short(layers: &[Vec<Segment>]) -> Option<Pass> {
    let is_trimmed = |layer: &Vec<Segment>| layer.iter().any(|it| it.listing.is_trimmed);
    let lowest = layers.iter().position(is_trimmed)?;
    pass_over(&layers[lowest.saturating_sub(1)..])
}

/// A pass from the lowest layer that is small beside those above it, so that the work is in proportion to the changes.
fn worth_rewriting(layers: &[Vec<Segment>], is_busy: bool) -> Option<Pass> {
    let ratio = if is_busy { 1 } else { QUIET_RATIO };
    let (mut rows_above, mut bytes_above, mut lowest) = (0, 0, None);
    for (place, layer) in layers.iter().enumerate().rev() {
        // Markers weigh by their number, and long rows by their bytes.
        let rows: u64 = layer.iter().map(|it| it.listing.rows).sum();
        let bytes: u64 = layer.iter().map(|it| it.listing.bytes).sum();
        if rows_above * ratio >= rows || bytes_above * ratio >= bytes {
            lowest = Some(place);
        }
        rows_above += rows;
        bytes_above += bytes;
    }
    let lowest = lowest.filter(|lowest| *lowest == 0 || layers.len() > QUIET_LAYERS)?;
    pass_over(&layers[lowest..])
}

/// One step of a pass.
pub(crate) struct Step {
    base_rank: u64,
    base: Vec<Segment>,
    above: Arc<Layers>,
    /// What lies under the pass. A marker is needed only for the rows that these have.
    below: Layers,
    /// The size of the segments that it writes.
    segment_bytes: u64,
}

impl Step {
    pub(crate) fn new(layers: &Layers, pass: &Pass, segment_bytes: u64) -> Self {
        let ranked = |is_wanted: &dyn Fn(u64) -> bool| {
            let segments = layers.segments().filter(|it| is_wanted(it.listing.rank));
            Vec::from_iter(segments.cloned())
        };
        let base_rank = *pass.start();
        let above = ranked(&|rank| rank > base_rank && pass.contains(&rank));
        Self {
            base_rank,
            base: ranked(&|rank| rank == base_rank),
            above: Arc::new(Layers::new(above)),
            below: Layers::new(ranked(&|rank| rank < base_rank)),
            segment_bytes,
        }
    }

    /// Writes its segments and syncs them. `None` if the pass is over.
    pub(crate) fn take(&self, folder: &Arc<SegmentFolder>) -> Result<Option<Swap>> {
        let trimmed = self.base.iter().filter(|it| it.listing.is_trimmed);
        let waiting = self.above.segments().chain(trimmed);
        let Some(first_waiting) = waiting.map(|it| it.listing.first).min() else {
            return Ok(None);
        };
        let (base, limit) = self.choose_from_base(&first_waiting)?;
        let inputs = base.iter().chain(self.above.segments()).cloned();
        let inputs = Arc::new(Layers::new(inputs.collect()));

        let mut swap = Swap::default();
        let end = self.copy(&inputs, (&first_waiting, limit), folder, &mut swap.added)?;
        if !swap.added.is_empty() {
            folder.sync()?;
        }
        for segment in inputs.segments().filter(|it| it.listing.first[..] < *end) {
            match from_key_on(segment, &end)? {
                Some(rest) => swap.added.push(rest),
                None => swap.removed.push(segment.clone()),
            }
        }
        Ok(Some(swap))
    }

    /// The segments of the base that the step takes in, and the key before which it must end.
    fn choose_from_base(&self, first_waiting: &Key) -> Result<(&[Segment], &[u8])> {
        let is_small = |it: &Segment| it.listing.bytes < self.segment_bytes / SMALL_RATIO;
        let next = (self.base).partition_point(|it| it.listing.last < *first_waiting);
        // Small segments join their neighbours, or a table that grows at its end would gain one with each pass.
        let first = next - usize::from(self.base[..next].last().is_some_and(is_small));
        let mut bytes = 0;
        for (place, segment) in self.base.iter().enumerate().skip(next) {
            let listing = &segment.listing;
            let is_wanted = bytes < self.segment_bytes
                && (listing.is_trimmed || is_small(segment) || self.has_rows_above(segment)?);
            if !is_wanted {
                return Ok((&self.base[first..place], &listing.first));
            }
            if !listing.is_trimmed {
                bytes += listing.bytes;
            }
        }
        Ok((&self.base[first..], END))
    }

    fn has_rows_above(&self, Segment { listing, .. }: &Segment) -> Result<bool> {
        let end = [&listing.last[..], &[0]].concat();
        let mut rows = self.above.cursor(&listing.first, &end);
        Ok(rows.advance()?.is_some())
    }

    /// Copies the rows before `limit` to new segments, or only until one is full that reaches past `first_waiting`.
    /// Returns the key before which it has ended.
    fn copy(
        &self,
        inputs: &Arc<Layers>,
        (first_waiting, limit): (&Key, &[u8]),
        folder: &Arc<SegmentFolder>,
        written: &mut Vec<Segment>,
    ) -> Result<Vec<u8>> {
        let mut rows = inputs.cursor(&[keys::DOCUMENT], limit);
        let (mut output, mut window) = (Output::new(folder, self.base_rank)?, None);
        while let Some(row) = rows.peek()? {
            let key = &key_of(row);
            let last_window = std::mem::replace(&mut window, Window::of_row(key));
            let is_long_enough = window != last_window && output.part.bytes() >= self.segment_bytes;
            if is_long_enough || output.part.is_file_full() {
                written.extend(output.finish()?);
                if key > first_waiting {
                    return Ok(key.to_vec());
                }
                output = Output::new(folder, self.base_rank)?;
            }
            if window != last_window && output.part.copy_window(&mut rows)? {
                continue;
            }
            let (_, record) = rows.advance()?.expect("a row was peeked at");
            if record != MARKER || self.below.has_visible(row)? {
                output.part.add(key, record)?;
            }
        }
        written.extend(output.finish()?);
        Ok(limit.to_vec())
    }
}

/// A segment that one thread writes.
struct Output {
    builder: Arc<SegmentBuilder>,
    part: PartWriter,
}

impl Output {
    fn new(folder: &Arc<SegmentFolder>, rank: u64) -> Result<Self> {
        let builder = SegmentBuilder::new(folder.create(rank)?);
        let part = builder.part();
        Ok(Self { builder, part })
    }

    fn finish(self) -> Result<Option<Segment>> {
        let segment = self.builder.finish(vec![self.part.finish()?])?;
        if let Some(segment) = &segment {
            segment.file().sync()?;
        }
        Ok(segment)
    }
}

/// What is left of `segment` without the rows before `key`, if anything is.
fn from_key_on(segment: &Segment, key: &[u8]) -> Result<Option<Segment>> {
    let mut rows = Arc::new(Layers::new(vec![segment.clone()])).cursor(key, END);
    let Some((first, _)) = rows.advance()? else {
        return Ok(None);
    };
    let mut rest = segment.clone();
    (rest.listing.first, rest.listing.is_trimmed) = (*first, true);
    Ok(Some(rest))
}
