//! Reading what can be read of a damaged database's segments, and telling what cannot.
//!
//! With their list, the highest rank has a row's newest form, as in a sound database. The list is in RocksDB, though, and may
//! be what was lost. Then only the files' names are left (`segments/file.rs`), and three things cannot be told:
//!
//! | what is unknown | what is done |
//! | --- | --- |
//! | Whether a file is missing | Every row counts as lying in a gap, so its items are asked too. |
//! | Whether a file was ever listed | It is read only if RocksDB has gone on since it was named. |
//! | Whether a rewrite has replaced a file, with one of a lower rank | A form of a row is hidden only by a newer file that ranks no lower. The others are joined. |

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;

use siding_crdt::{RowId, RowKey, TableId};
use siding_disk::{Error, Result};

use crate::keys;
use crate::segments::Key;
use crate::segments::file::{Moment, REWRITTEN, SegmentFile, SegmentFolder, SegmentName};
use crate::segments::list::Listing;
use crate::segments::salvage::Remains;

/// What RocksDB's files still say of the segments.
pub(super) struct ReadableList {
    pub(super) listings: BTreeMap<u64, Listing>,
    /// Whether those may be too few, too many or out of date.
    pub(super) is_in_doubt: bool,
    /// Every change that was acknowledged is within one of these two counts.
    pub(super) reached: Moment,
}

impl ReadableList {
    fn may_have_had(&self, name: &SegmentName) -> bool {
        let has_gone_on = |it: Moment| {
            it == REWRITTEN
                || it.sequence < self.reached.sequence
                || it.writes < self.reached.writes
        };
        self.listings.contains_key(&name.number)
            || (self.is_in_doubt && name.moment.is_some_and(has_gone_on))
    }
}

#[derive(Default)]
pub(super) struct DamagedSegments {
    /// The highest rank first, and within it the newest.
    sources: Vec<Source>,
    is_list_in_doubt: bool,
    /// The rows whose newest form may be lost, in order and apart.
    gaps: Vec<RangeInclusive<Key>>,
}

struct Source {
    file: Arc<SegmentFile>,
    remains: Remains,
    /// A rewrite has taken over the rows before this.
    first: Option<Key>,
}

/// What the segments have of one row.
pub(super) struct LayeredRow {
    pub(super) key: Key,
    /// The records that may be the newest, or else the newest that can be read. There is none if a marker hides them all.
    pub(super) records: Vec<Vec<u8>>,
    /// No loose key with a higher sequence number is older than these.
    pub(super) sequence: u64,
    is_spoilt: bool,
}

impl DamagedSegments {
    /// Reads the segments in `rows` through. Nothing there is changed.
    pub(super) fn open(rows: &Path, list: &ReadableList) -> Result<Self> {
        let folder = SegmentFolder::open(rows)?;
        let mut missing = list.listings.clone();
        let (mut sources, mut gaps) = (Vec::new(), Vec::new());
        for name in SegmentName::all_in(rows)?.into_values() {
            if !list.may_have_had(&name) {
                continue;
            }
            let file = match folder.existing(name.number) {
                Err(Error::Damaged(_)) => continue,
                file => file?,
            };
            let mut listing = list.listings.get(&name.number);
            let length = name.path_in(rows).metadata()?.len();
            let remains = Remains::read(&file, length)?;
            if remains
                .seal
                .zip(listing)
                .is_some_and(|(seal, it)| seal != it.seal)
            {
                // It is another file, which only a listing that is out of date excuses.
                if !list.is_in_doubt {
                    continue;
                }
                listing = None;
            }
            missing.remove(&name.number);
            let bounds = listing.map_or_else(every_row, |it| it.first..=it.last);
            gaps.extend(
                remains
                    .gaps
                    .iter()
                    .map(|gap| *gap.start().max(bounds.start())..=*gap.end().min(bounds.end())),
            );
            sources.push(Source {
                file,
                remains,
                first: listing.map(|it| it.first),
            });
        }
        sources.sort_by_key(|it| Reverse((it.file.rank, it.file.number)));
        let mut segments = Self {
            sources,
            is_list_in_doubt: list.is_in_doubt,
            gaps: Vec::new(),
        };
        gaps.extend(missing.values().map(|it| it.first..=it.last));
        gaps.extend(list.is_in_doubt.then(every_row));
        gaps.extend(segments.spoilt_rows()?);
        segments.gaps = united(gaps);
        Ok(segments)
    }

    /// The runs of rows whose newest form is known to be spoilt. Damage to one that is overwritten costs nothing.
    fn spoilt_rows(&self) -> Result<Vec<RangeInclusive<Key>>> {
        let (mut runs, mut start) = (Vec::new(), None);
        if self.sources.iter().all(|it| it.remains.is_whole) {
            return Ok(runs);
        }
        for row in self.rows()? {
            let row = row?;
            if !row.is_spoilt {
                start = None;
                continue;
            }
            if start.is_some() {
                runs.pop();
            }
            runs.push(*start.get_or_insert(row.key)..=row.key);
        }
        Ok(runs)
    }

    pub(super) fn has_gaps(&self) -> bool {
        !self.gaps.is_empty()
    }

    pub(super) fn has_gap_between(&self, first: &[u8], last: &[u8]) -> bool {
        let next = self.gaps.partition_point(|gap| &gap.end()[..] < first);
        self.gaps
            .get(next)
            .is_some_and(|gap| &gap.start()[..] <= last)
    }

    /// In the order of their keys.
    pub(super) fn rows(&self) -> Result<impl Iterator<Item = Result<LayeredRow>>> {
        let mut scans = Vec::from_iter(self.sources.iter().map(|source| {
            let is_trimmed = |row: &Result<(Key, _)>| {
                row.as_ref().is_ok_and(|(key, _)| Some(*key) < source.first)
            };
            source.remains.rows(&source.file).skip_while(is_trimmed)
        }));
        let mut fronts = BinaryHeap::new();
        let mut advance = move |source: usize, fronts: &mut BinaryHeap<_>| -> Result<()> {
            if let Some((key, record)) = scans[source].next().transpose()? {
                fronts.push(Reverse((key, source, record)));
            }
            Ok(())
        };
        for source in 0..self.sources.len() {
            advance(source, &mut fronts)?;
        }
        let mut next_row = move || {
            let Some(&Reverse((key, ..))) = fronts.peek() else {
                return Ok(None);
            };
            let mut forms = Vec::new();
            while fronts.peek().is_some_and(|Reverse(front)| front.0 == key) {
                let Reverse((_, source, record)) = fronts.pop().expect("it has a front");
                forms.push((&*self.sources[source].file, record));
                advance(source, &mut fronts)?;
            }
            Ok(Some(self.row_of(key, forms)))
        };
        Ok(std::iter::from_fn(move || next_row().transpose()))
    }

    /// `forms` has the highest first. Those that are spoilt have no record.
    fn row_of(&self, key: Key, forms: Vec<(&SegmentFile, Option<Vec<u8>>)>) -> LayeredRow {
        let mut row = LayeredRow {
            key,
            records: Vec::new(),
            sequence: 0,
            is_spoilt: forms[0].1.is_none(),
        };
        let mut newest_above = None;
        for (file, record) in forms {
            let is_hidden = |above| !self.is_list_in_doubt || above > file.number;
            let Some(record) = record.filter(|_| !newest_above.is_some_and(is_hidden)) else {
                continue;
            };
            newest_above = Some(file.number);
            let moment = file.moment().filter(|it| *it != REWRITTEN);
            row.sequence = row.sequence.max(moment.map_or(u64::MAX, |it| it.sequence));
            row.records.extend(Some(record).filter(|it| !it.is_empty()));
        }
        row
    }
}

fn every_row() -> RangeInclusive<Key> {
    let key = |table, id| keys::row(keys::DOCUMENT, RowKey::new(table, RowId(id)));
    key(TableId::FIRST_USER, 0)..=key(TableId(u32::MAX), u128::MAX)
}

fn united(mut ranges: Vec<RangeInclusive<Key>>) -> Vec<RangeInclusive<Key>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| *range.start());
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start() <= kept.end();
        if overlaps {
            *kept = *kept.start()..=*kept.end().max(next.end());
        }
        overlaps
    });
    ranges
}
