//! Reading what can be read of a damaged RocksDB database, and telling what cannot.
//!
//! RocksDB reads all of its files together, so a bad block hides the whole range of keys that it spans, in the sound files and
//! the log too. Its repair leaves out ingested files, and forgets their order. So the files are read here without it: every
//! sound block of every table (`table_file.rs`) and every sound write of the logs, with the newest change of each key winning.
//!
//! Whatever could not be read is a [`Gap`]. A key in a gap may have had a newer value than the one that is found, or have
//! been deleted since. Outside the gaps, a scan gives exactly what the sound database would have.
//!
//! That needs the order of the changes, and a file that no list names can be *misplaced* in it: an ingested one has no sequence
//! numbers, and a compaction that reaches the bottom sets them to 0, although its inputs may outlast a crash. So a row that
//! seems overwritten in such a file is visited too. Forms of a row can be joined in any order.
//!
//! Beneath the loose rows lie those of the segments (`damaged_segments.rs`), or before format 12 those of the packs.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashSet};
use std::fs;
use std::path::Path;

use siding_crdt::bytes::Reader;
use siding_crdt::{
    Cell, ColumnId, Document, Dot, DotSet, Fingerprint, Head, ScopeId, Seq, WriterId,
};
use siding_disk::Result;

use crate::keys;
use crate::packs::unpack_each;
use crate::packs::{MARKER, Window};
use crate::read::ranges::{decode_head, head_key};
use crate::repair::damaged_segments::{DamagedSegments, LayeredRow, ReadableList};
use crate::rocks::collected_places::CollectedPlaces;
use crate::rocks::file_list::{Edit, ListedFile, table_name};
use crate::rocks::log_files::{
    ends_of_writes, is_list_damaged, logs, read_around_bad_sectors, skip_a_change, sound_end,
    sound_writes,
};
use crate::rocks::own_heads::OwnHeads;
use crate::rocks::packed::Shape;
use crate::rocks::table_file::{Change, Gap, Kind, TableFile};
use crate::rocks::watermark::{LIST_PREFIX, Level, SPARE_LIST, current_list, last_copy};
use crate::segments::file::Moment;
use crate::segments::list::Listing;
use crate::upgrade::{Format, format_of_damaged};
use crate::write::positions::EmptyPlaces;

pub(crate) struct DamagedDatabase {
    /// In the order of their numbers.
    tables: Vec<Table>,
    /// What the logs have, in the order of the keys.
    logged: Vec<Change>,
    /// With each, a sequence number that none of its changes can be later than.
    gaps: Vec<(Gap, u64)>,
    /// They have gaps of their own.
    segments: DamagedSegments,
    /// Whether a table may be gone that no gap stands for.
    pub(crate) may_lack_tables: bool,
    /// Whether the end of the log may be gone, with no head to show for it. It can have had only local rows and records.
    pub(crate) may_lack_local_writes: bool,
    /// The first sequence number of the oldest file that has lost both rows and items, and so perhaps all trace of a delete.
    pub(crate) traceless_from: Option<u64>,
    /// No change before the one with this sequence number is lost.
    pub(crate) intact_before: u64,
    pub(crate) collected: CollectedPlaces,
    /// The rows whose graves have late writes and no root, without their key space. It is empty if no row is in doubt.
    rootless: HashSet<Vec<u8>>,
    /// Scans give heads in the present format, and local records in this one.
    pub(crate) format: Format,
}

struct Table {
    number: u64,
    file: TableFile,
    /// The sequence number of all of its changes, if they have only one.
    sequence: Option<u64>,
    /// The keys for which a compaction has replaced it, although the list does not say so.
    replaced: Vec<Gap>,
    /// Whether its changes may be newer than their sequence numbers say.
    may_be_misplaced: bool,
}

impl DamagedDatabase {
    /// Reads the database in `rows` through. Nothing there is changed.
    pub(crate) fn open(rows: &Path) -> Result<Self> {
        let mut database = Self {
            tables: Vec::new(),
            logged: Vec::new(),
            gaps: Vec::new(),
            segments: DamagedSegments::default(),
            may_lack_tables: false,
            may_lack_local_writes: false,
            traceless_from: None,
            intact_before: u64::MAX,
            collected: CollectedPlaces::read_for_salvage(rows),
            rootless: HashSet::new(),
            format: format_of_damaged(rows)?,
        };
        let list = FileList::read(rows)?;
        database.read_tables(rows, &list)?;
        database.read_logs(rows, &list)?;
        if database.format > Format::Eleven {
            database.read_segments(rows, &list)?;
        }
        if database.has_gap_in(keys::DOCUMENT) || database.is_order_in_doubt() {
            database.rootless = database.rootless_graves()?;
        }
        Ok(database)
    }

    fn rootless_graves(&self) -> Result<HashSet<Vec<u8>>> {
        let mut rows = HashSet::new();
        self.scan(keys::GRAVE, |key, value| {
            if Document::decode(value).is_ok_and(|grave| !grave.has_root()) {
                rows.insert(key[1..].to_vec());
            }
            Ok(())
        })?;
        Ok(rows)
    }

    fn read_segments(&mut self, rows: &Path, files: &FileList) -> Result<()> {
        let logged = self.logged.iter().map(|it| it.sequence);
        let flushed = self.tables.iter().map(|it| it.file.last_sequence);
        let mut list = ReadableList {
            listings: BTreeMap::new(),
            is_in_doubt: self.may_lack_tables
                || self.is_order_in_doubt()
                || self.has_gap_in(keys::SEGMENT),
            reached: Moment {
                sequence: if files.is_whole || files.has_every_commit {
                    logged.chain(flushed).fold(files.last_sequence, u64::max)
                } else {
                    u64::MAX
                },
                writes: Level::read(rows).writes,
            },
        };
        self.scan(keys::SEGMENT, |key, value| {
            match (Reader(&key[1..]).u64(), Listing::decode(value)) {
                (Some(number), Ok(listing)) => _ = list.listings.insert(number, listing),
                _ => list.is_in_doubt = true,
            }
            Ok(())
        })?;
        self.segments = DamagedSegments::open(rows, &list)?;
        if self.segments.has_gaps() {
            self.intact_before = 0;
        }
        Ok(())
    }

    fn read_tables(&mut self, rows: &Path, list: &FileList) -> Result<()> {
        let knows_its_tables = list.is_whole || list.has_every_commit;
        let present = numbered_files(rows, "", ".sst")?;
        let mut has_unlisted_successor = false;
        let mut last_sequence = 0;
        for &number in &present {
            let listed = list.files.get(&number);
            if listed.is_none() && (list.is_whole || list.removed.contains(&number)) {
                continue;
            }
            let bounds = listed.map_or_else(Gap::everything, |file| file.bounds.clone());
            let table = TableFile::open(&rows.join(table_name(number)), &bounds)?;
            let sequence = match listed {
                Some(file) => {
                    (file.first_sequence == file.last_sequence).then_some(file.last_sequence)
                }
                // Its commit was cut short, and may lack some of its files.
                None if table.is_ingested && list.has_every_commit => continue,
                // The log is flushed before each ingestion, so files with lower numbers have all that came before it.
                None => table.is_ingested.then_some(last_sequence),
            };
            has_unlisted_successor |= listed.is_none() && list.takes_for_compacted(&table);
            last_sequence = last_sequence.max(sequence.unwrap_or(table.last_sequence));
            let newest = listed.map_or(u64::MAX, |file| file.last_sequence);
            self.gaps
                .extend(table.gaps.iter().map(|gap| (gap.clone(), newest)));
            if let Some(file) = listed {
                self.note_lost_traces(file, &table.gaps);
            } else if !table.gaps.is_empty() {
                self.intact_before = 0;
            }
            self.tables.push(Table {
                number,
                may_be_misplaced: listed.is_none() && table.first_sequence == 0,
                file: table,
                sequence,
                replaced: Vec::new(),
            });
        }
        let is_any_missing = list.files.keys().any(|number| !present.contains(number));
        self.may_lack_tables = !knows_its_tables || (has_unlisted_successor && is_any_missing);
        if self.may_lack_tables {
            self.intact_before = 0;
        }
        // Only a list tells of an ingested file, and any key may have been in one that is gone.
        // Format 4 has no watermark to say where its list ends, so there one that reads to its end is taken for whole.
        if !(knows_its_tables || self.format == Format::Four && list.reads_to_its_end) {
            self.gaps.push((Gap::everything(), u64::MAX));
        }
        for file in list.files.values() {
            if present.contains(&file.number) {
                continue;
            }
            // The edit that was spoilt may be that of a compaction, which has replaced the files that are missing.
            if has_unlisted_successor {
                self.note_replaced_below(file, list);
            }
            // If this one was lost instead, the count of the log's writes shows it, unless it was never in the log.
            if !has_unlisted_successor || file.may_be_ingested() {
                self.gaps.push((file.bounds.clone(), file.last_sequence));
                self.note_lost_traces(file, std::slice::from_ref(&file.bounds));
            }
        }
        Ok(())
    }

    /// A compaction that the list lacks has taken the file `missing`. Its other inputs may still be there, since a crash can
    /// come before they are deleted.
    ///
    /// That does no harm unless it reached the bottom. It has then dropped the deletions and set the sequence numbers to 0, so
    /// the inputs below `missing` would win with the very values that `missing` had replaced.
    fn note_replaced_below(&mut self, missing: &ListedFile, list: &FileList) {
        let mut compacted_to = Vec::new();
        for Table { number, file, .. } in &self.tables {
            if list.files.contains_key(number) || !list.takes_for_compacted(file) {
                continue;
            }
            // This one may have taken `missing`, while the one at the bottom has yet to end.
            if file.first_sequence > 0 {
                return;
            }
            compacted_to = compacted_to.max(file.last_key.clone());
        }
        let replaced = Gap {
            first: missing.bounds.first.clone(),
            last: compacted_to.min(missing.bounds.last.clone()),
        };
        for table in &mut self.tables {
            let listed = list.files.get(&table.number);
            if listed.is_some_and(|file| file.lies_below(missing)) {
                table.replaced.push(replaced.clone());
            }
        }
    }

    fn note_lost_traces(&mut self, file: &ListedFile, gaps: &[Gap]) {
        if !gaps.is_empty() {
            self.intact_before = self.intact_before.min(file.spares_all_before());
        }
        let has_lost = |space: u8| {
            let reaches_it =
                |gap: &Gap| gap.first.first() <= Some(&space) && Some(&space) <= gap.last.first();
            gaps.iter().any(reaches_it)
        };
        // Nothing is older than a file whose numbers start at 0, so its loss uncovers nothing.
        if file.first_sequence > 0 && has_lost(keys::DOCUMENT) && has_lost(keys::ITEM) {
            let earlier = self.traceless_from.unwrap_or(u64::MAX);
            self.traceless_from = Some(earlier.min(file.first_sequence));
        }
    }

    /// Every write to the log is counted and numbered (see `count_logged_writes`), which shows whether any is gone.
    fn read_logs(&mut self, rows: &Path, list: &FileList) -> Result<()> {
        let mut skips_a_write = false;
        for log in logs(rows) {
            let bytes = read_around_bad_sectors(&log)?;
            let before_flaw = ends_of_writes(&bytes).len();
            for (index, write) in sound_writes(&bytes).enumerate() {
                skips_a_write |= index >= before_flaw;
                self.logged.extend(changes_of(&write).unwrap_or_default());
            }
        }
        self.logged.sort_by(|one, next| one.key.cmp(&next.key));

        let (mut added_up, mut stated, mut stated_at) = (0, 0, 0);
        self.scan_changes(keys::WRITES_STATED[0], |changes| {
            if changes[0].key == keys::WRITES_STATED {
                (stated, stated_at) = (count(&changes[0]), changes[0].sequence);
            } else {
                added_up = changes.iter().map(count).fold(0, u64::saturating_add);
            }
            Ok(())
        })?;
        if self.add_copy_of_write(rows, stated.saturating_add(1)) {
            (added_up, stated) = (added_up.saturating_add(1), stated.saturating_add(1));
        }
        let numbers = self
            .logged
            .iter()
            .filter(|it| it.key == keys::WRITES_STATED);
        let numbers = Vec::from_iter(numbers.map(count));
        let has_hole = numbers.windows(2).any(|pair| pair[0] + 1 != pair[1]);
        let has_counts =
            !self.is_in_gap(keys::WRITES_ADDED_UP) && !self.is_in_gap(keys::WRITES_STATED);
        // A table may have lost the last count. A start that fails turns the log into a table too, so it is the age that tells.
        let may_hide_last =
            |(gap, newest): &(Gap, u64)| gap.contains(keys::WRITES_STATED) && *newest >= stated_at;
        let is_last_known = !numbers.is_empty() || !self.gaps.iter().any(may_hide_last);
        let may_end_early = stated < Level::read(rows).writes;
        let ends_early = may_end_early && (is_last_known || self.lacks_a_noted_head(rows)?);
        self.may_lack_local_writes = may_end_early;
        let lacks_earlier_write = if has_counts {
            added_up < stated
        } else {
            let flushed = self.tables.iter().map(|it| it.file.last_sequence);
            skips_a_write || skip_a_change(rows, flushed.fold(list.last_sequence, u64::max))?
        };
        if has_hole || ends_early || lacks_earlier_write || stated == 0 {
            self.gaps.push((Gap::everything(), u64::MAX));
            self.intact_before = self.intact_before.min(self.first_change_not_logged());
        }
        Ok(())
    }

    /// Whether the note of heads has a lane further on than can be read, or is lost too.
    fn lacks_a_noted_head(&self, rows: &Path) -> Result<bool> {
        let mut readable = BTreeMap::new();
        self.scan(keys::HEAD, |key, value| {
            if let (Ok(lane), Ok((_, head))) = (head_key(key), decode_head(value)) {
                readable.insert(lane, head.position);
            }
            Ok(())
        })?;
        let Some(noted) = OwnHeads::read(rows) else {
            return Ok(true);
        };
        Ok((noted.iter()).any(|it| it.position > readable.get(&it.lane).copied().unwrap_or(0)))
    }

    /// Adds the watermark's copy of the last write as the newest changes, if it has this number. Tells whether it did.
    fn add_copy_of_write(&mut self, rows: &Path, number: u64) -> bool {
        // With a table lost, that write may have been flushed, and be older than an ingested file.
        if self.has_gaps() || self.may_lack_tables {
            return false;
        }
        let copy = last_copy(rows).filter(|copy| copy.number == number);
        let Some(changes) = copy.and_then(|copy| changes_of(&copy.bytes)) else {
            return false;
        };
        let of_tables = self
            .tables
            .iter()
            .map(|it| it.sequence.unwrap_or(it.file.last_sequence));
        let newest = of_tables
            .chain(self.logged.iter().map(|it| it.sequence))
            .max();
        for (change, sequence) in changes.into_iter().zip(newest.unwrap_or(0) + 1..) {
            self.logged.push(Change { sequence, ..change });
        }
        self.logged.sort_by(|one, next| one.key.cmp(&next.key));
        true
    }

    /// The first sequence number after those of the tables that the logs lack.
    fn first_change_not_logged(&self) -> u64 {
        let last_of = |table: &Table| table.sequence.unwrap_or(table.file.last_sequence);
        let mut next = self.tables.iter().map(last_of).max().unwrap_or(0) + 1;
        let logged = HashSet::<u64>::from_iter(self.logged.iter().map(|it| it.sequence));
        while logged.contains(&next) {
            next += 1;
        }
        next
    }

    /// Whether the damage has taken no key at all, as when it is in a footer or in the list of files.
    pub(crate) fn is_whole(&self) -> bool {
        !self.has_gaps()
    }

    pub(crate) fn has_gaps(&self) -> bool {
        !self.gaps.is_empty() || self.segments.has_gaps()
    }

    pub(crate) fn may_lack_rows(&self) -> bool {
        self.may_lack_tables || self.has_gap_in_rows()
    }

    pub(crate) fn has_gap_in_rows(&self) -> bool {
        self.has_gap_in(keys::DOCUMENT) || self.has_gap_in(keys::GRAVE)
    }

    pub(crate) fn has_gap_in(&self, space: u8) -> bool {
        self.has_gap_between(&[space], &[space, u8::MAX, u8::MAX])
    }

    /// Whether a change of `key` may have been lost, be it a key of its own, in a bucket, in a segment or in a pack.
    pub(crate) fn is_in_gap(&self, key: &[u8]) -> bool {
        let stored = Shape::of(key).map_or(key, |shape| shape.bucket_of(key));
        let is_in_gap = |key: &[u8]| self.has_gap_between(key, key);
        let is_pack_in_gap = |window: Window| self.has_gap_in_rocks(window.key(), window.key());
        is_in_gap(stored) || Window::of_row(key).is_some_and(is_pack_in_gap)
    }

    /// The places of `lane`, after `from` and up to `to`, whose items lie in a gap. A peer can claim any number of places,
    /// so they are not looked at one by one.
    pub(crate) fn places_in_gaps(&self, lane: (ScopeId, WriterId), from: Seq, to: Seq) -> DotSet {
        let shape = Shape::of(&[keys::ITEM]).expect("items are packed");
        // The last position whose bucket is such, as are those of all before it.
        let last_that = |is_such: &dyn Fn(&[u8]) -> bool| {
            let (mut low, mut high) = (from, to);
            while low < high {
                let middle = high - (high - low) / 2;
                let item = keys::item(lane.0, Dot::new(lane.1, middle));
                if is_such(shape.bucket_of(&item)) {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            low
        };
        let mut places = DotSet::default();
        for (gap, _) in &self.gaps {
            let before = last_that(&|bucket| bucket < &gap.first[..]);
            places.insert_range(lane, before, last_that(&|bucket| bucket <= &gap.last[..]));
        }
        places
    }

    pub(crate) fn is_order_in_doubt(&self) -> bool {
        self.tables.iter().any(|table| table.may_be_misplaced)
    }

    /// Whether `document`, which a scan has found at `key`, shows only because the removal of its collected row is lost.
    /// A compaction drops that removal, so a file that it has replaced shows the row too.
    pub(crate) fn is_uncovered_and_collected(&self, key: &[u8], document: &Document) -> bool {
        key[0] == keys::DOCUMENT
            && (self.is_in_gap(key) || self.is_order_in_doubt())
            && (self.collected.names(document)
                || self.collected.shows_outdated(document)
                || self.has_left_only_late_writes(key, document))
    }

    /// Late writes keep their places when a live set removes their row, so the survey does not find all of its places vacant.
    fn has_left_only_late_writes(&self, key: &[u8], document: &Document) -> bool {
        let is_vacant = |root: &Cell| self.collected.is_vacant(root.scope, root.place);
        self.rootless.contains(&key[1..])
            && document.cell(ColumnId::LOCATION).is_some_and(is_vacant)
    }

    pub(crate) fn has_gap_between(&self, first: &[u8], last: &[u8]) -> bool {
        self.has_gap_in_rocks(first, last) || self.segments.has_gap_between(first, last)
    }

    fn has_gap_in_rocks(&self, first: &[u8], last: &[u8]) -> bool {
        let overlaps = |(gap, _): &(Gap, u64)| &gap.first[..] <= last && first <= &gap.last[..];
        self.gaps.iter().any(overlaps)
    }

    /// How many visible rows `table` had. `None` if a part of that count may be lost, or be there twice.
    pub(crate) fn row_count(&self, table: siding_crdt::TableId) -> Result<Option<u64>> {
        let mut count = 0u64;
        let may_lack_changes = self.may_lack_tables || self.may_lack_local_writes;
        if may_lack_changes || self.is_order_in_doubt() || self.has_gap_in(keys::TABLE_SIZE) {
            return Ok(None);
        }
        self.scan_histories(keys::TABLE_SIZE, u64::MAX, |history| {
            for change in history
                .iter()
                .filter(|it| it.key[1..] == table.0.to_be_bytes())
            {
                if change.kind != Kind::Delete {
                    count = count.wrapping_add(Fingerprint::decode(&change.value)?.count);
                }
                if change.kind != Kind::Merge {
                    break;
                }
            }
            Ok(())
        })?;
        Ok(Some(count))
    }

    /// Calls `visit` with each key in `space` and its newest readable value. The space's keys must each be stored by themselves.
    pub(crate) fn scan(
        &self,
        space: u8,
        visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.scan_before(space, u64::MAX, visit)
    }

    /// The same with the values as they were before the change numbered `sequence`, as far as those are still there.
    pub(crate) fn scan_before(
        &self,
        space: u8,
        sequence: u64,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.scan_histories(space, sequence, |history| {
            let mut newest = &history[0];
            if newest.kind != Kind::Put {
                return Ok(());
            }
            if space != keys::HEAD {
                return visit(&newest.key, &newest.value);
            }
            // One that cannot be decoded is visited as empty, which cannot be decoded either.
            let value = |it: &Change| {
                self.format
                    .upgrade_stored_head(&it.value)
                    .unwrap_or_default()
            };
            // A head says itself when it was written.
            for rival in rivals(history) {
                let written_at = |it: &Change| decode_head(&value(it)).ok().map(|(at, _)| at);
                if written_at(rival) > written_at(newest) {
                    newest = rival;
                }
            }
            visit(&newest.key, &value(newest))
        })
    }

    /// Calls `visit` with every readable head that each lane has had since its scope was last given up.
    pub(crate) fn scan_every_head(
        &self,
        mut visit: impl FnMut((ScopeId, WriterId), Head) -> Result<()>,
    ) -> Result<()> {
        self.scan_histories(keys::HEAD, u64::MAX, |history| {
            for change in history.iter().take_while(|it| it.kind == Kind::Put) {
                let value = self.format.upgrade_stored_head(&change.value);
                let head = decode_head(&value.unwrap_or_default());
                if let (Ok(lane), Ok((_, head))) = (head_key(&change.key), head) {
                    visit(lane, head)?;
                }
            }
            Ok(())
        })
    }

    /// The places of all cells that can be read. It reads every row.
    pub(crate) fn readable_places(&self) -> Result<DotSet> {
        let mut readable = DotSet::default();
        for space in [keys::DOCUMENT, keys::GRAVE] {
            self.scan_rows(space, |_, value| {
                for (scope, place) in Document::decode(value).unwrap_or_default().places() {
                    readable.insert(scope, place);
                }
                Ok(())
            })?;
        }
        Ok(readable)
    }

    /// [`Self::scan`] for a packed space. An entry that is known to have been removed is visited with no value.
    pub(crate) fn scan_buckets(
        &self,
        space: u8,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        let shape = Shape::of(&[space]).expect("the space is packed");
        self.scan_changes(space, |changes| {
            let operands = changes.iter().rev().map(|change| &change.value[..]);
            let entries = shape.merge(operands, true).unwrap_or_default();
            for (suffix, value) in shape.entries(&entries) {
                visit(&[&changes[0].key, suffix].concat(), value)?;
            }
            Ok(())
        })
    }

    /// The places that merges are known to have left empty.
    pub(crate) fn empty_places(&self) -> Result<DotSet> {
        let shape = Shape::of(&[keys::ITEM]).expect("items are packed");
        let mut places = DotSet::default();
        self.scan_changes(keys::ITEM, |changes| {
            for change in changes {
                for (suffix, remark) in shape.remarks(&change.value) {
                    if let Some((scope, last)) = keys::split_item(&[&change.key, suffix].concat())
                        && let Some(empty) = EmptyPlaces::decode(last.position, remark)
                    {
                        empty.add_to(&mut places, (scope, last.writer));
                    }
                }
            }
            Ok(())
        })?;
        Ok(places)
    }

    /// The buckets of a packed space that lie in a gap, and have been written out in full since whatever it held.
    pub(crate) fn whole_buckets(&self, space: u8) -> Result<HashSet<Vec<u8>>> {
        let mut buckets = HashSet::new();
        self.scan_changes(space, |changes| {
            let base = &changes[changes.len() - 1];
            let over_it = |(gap, _): &&(Gap, u64)| (&gap.first..=&gap.last).contains(&&base.key);
            let newest_lost = self
                .gaps
                .iter()
                .filter(over_it)
                .map(|(_, newest)| *newest)
                .max();
            if base.kind != Kind::Merge && newest_lost.is_some_and(|lost| lost < base.sequence) {
                buckets.insert(base.key.clone());
            }
            Ok(())
        })?;
        Ok(buckets)
    }

    /// [`Self::scan`] for the records of rows, loose or not. A row in a gap or in a misplaced file can be visited in several forms.
    pub(crate) fn scan_rows(
        &self,
        space: u8,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut scopes = BTreeSet::new();
        self.scan(keys::HEAD, |key, _| {
            scopes.extend(head_key(key).map(|(scope, _)| scope));
            Ok(())
        })?;
        // The rows of the last pack that no loose key has beaten so far.
        let mut packed = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        let (mut pack_sequence, mut may_pack_be_misplaced) = (0, false);
        let layered = (space == keys::DOCUMENT).then(|| self.segments.rows());
        let mut layered = layered.transpose()?.into_iter().flatten().peekable();
        self.scan_histories(space, u64::MAX, |history| {
            let loose = &history[0];
            let is_due = |row: &Result<LayeredRow>| {
                !row.as_ref().is_ok_and(|row| row.key[..] > loose.key[..])
            };
            while let Some(row) = layered.next_if(is_due) {
                let row = row?;
                let is_beneath = loose.kind == Kind::Put && row.key[..] == loose.key[..];
                for record in &row.records {
                    if !is_beneath || self.may_have_replaced(loose, &row, record, &scopes) {
                        visit(&row.key, record)?;
                    }
                }
            }
            for (key, record) in rivals(history).flat_map(rows_in) {
                if self.may_be_current(&record, &scopes) {
                    visit(&key, &record)?;
                }
            }
            let newest = &history[0];
            if newest.kind != Kind::Put {
                return Ok(());
            }
            if Window::of_pack(&newest.key).is_some() {
                for (key, record) in std::mem::take(&mut packed) {
                    visit(&key, &record)?;
                }
                packed.extend(rows_in(newest));
                (pack_sequence, may_pack_be_misplaced) = (newest.sequence, newest.may_be_misplaced);
                return Ok(());
            }
            // A newer pack may have folded the key in, and the key's deletion be lost.
            let may_be_folded_in = pack_sequence > newest.sequence
                && (self.is_in_gap(&newest.key) || self.is_order_in_doubt());
            if !may_be_folded_in
                && let Some(beaten) = packed.remove(&newest.key)
                && may_pack_be_misplaced
                && self.may_be_current(&beaten, &scopes)
            {
                visit(&newest.key, &beaten)?;
            }
            if newest.value != MARKER {
                visit(&newest.key, &newest.value)?;
            }
            Ok(())
        })?;
        for row in layered {
            let row = row?;
            row.records.iter().try_for_each(|it| visit(&row.key, it))?;
        }
        packed
            .iter()
            .try_for_each(|(key, record)| visit(key, record))
    }

    /// Whether `record` of a segment's `row` may have come after its `loose` key, whose deletion is then lost.
    fn may_have_replaced(
        &self,
        loose: &Change,
        row: &LayeredRow,
        record: &[u8],
        scopes: &BTreeSet<ScopeId>,
    ) -> bool {
        let may_be_later = self.is_order_in_doubt()
            || (row.sequence >= loose.sequence && self.is_in_gap(&loose.key));
        let is_later = row.sequence != u64::MAX && !self.is_order_in_doubt();
        may_be_later && (is_later || self.may_be_current(record, scopes))
    }

    /// Whether the `record` of a row that seems overwritten may be its latest form all the same. A later form that has only
    /// added to it would win the join anyway. So this asks whether anything has been taken from it: by a collection, or with a
    /// scope that is not among the `scopes` any more.
    fn may_be_current(&self, record: &[u8], scopes: &BTreeSet<ScopeId>) -> bool {
        let is_kept = |(scope, place)| {
            scopes.contains(&scope)
                && !self.collected.has(scope, place)
                && !self.collected.is_vacant(scope, place)
        };
        Document::decode(record).is_ok_and(|row| row.places().into_iter().all(is_kept))
    }

    /// Calls `visit` for each key in `space`, in order, with the changes that make up its value: the newest first, and
    /// back to the last that was no merge.
    fn scan_changes(
        &self,
        space: u8,
        mut visit: impl FnMut(&[Change]) -> Result<()>,
    ) -> Result<()> {
        self.scan_histories(space, u64::MAX, |history| {
            let base = history.iter().position(|change| change.kind != Kind::Merge);
            visit(&history[..base.map_or(history.len(), |base| base + 1)])
        })
    }

    /// The same with all of each key's changes before the one numbered `sequence`.
    fn scan_histories(
        &self,
        space: u8,
        sequence: u64,
        mut visit: impl FnMut(&[Change]) -> Result<()>,
    ) -> Result<()> {
        let mut sources = Vec::<Box<dyn Iterator<Item = Result<Change>> + '_>>::new();
        for table in &self.tables {
            let is_replaced =
                |it: &Change| table.replaced.iter().any(|keys| keys.contains(&it.key));
            let changes = table.file.scan(space);
            let changes = changes.filter(move |change| !change.as_ref().is_ok_and(is_replaced));
            sources.push(Box::new(changes.map(|change| {
                let change = change?;
                let sequence = table.sequence.unwrap_or(change.sequence);
                Ok(Change {
                    sequence,
                    may_be_misplaced: table.may_be_misplaced,
                    ..change
                })
            })));
        }
        let logged = self.logged.iter().filter(|change| change.key[0] == space);
        sources.push(Box::new(logged.cloned().map(Ok)));

        let (mut fronts, mut next_keys) = (vec![None; sources.len()], BinaryHeap::new());
        let mut advance =
            |source: usize, next_keys: &mut BinaryHeap<_>| -> Result<Option<Change>> {
                let next = sources[source].next().transpose()?;
                if let Some(next) = &next {
                    next_keys.push(Reverse((next.key.clone(), source)));
                }
                Ok(std::mem::replace(&mut fronts[source], next))
            };
        for source in 0..=self.tables.len() {
            advance(source, &mut next_keys)?;
        }
        let mut changes = Vec::new();
        while let Some(Reverse((key, source))) = next_keys.pop() {
            changes.extend(advance(source, &mut next_keys)?);
            if next_keys
                .peek()
                .is_some_and(|Reverse((next, _))| *next == key)
            {
                continue;
            }
            changes.retain(|change| change.sequence < sequence);
            if changes.is_empty() {
                continue;
            }
            // The sort is stable, so of two with one number the later file's wins.
            changes.sort_by_key(|change| change.sequence);
            changes.reverse();
            visit(&changes)?;
            changes.clear();
        }
        Ok(())
    }
}

/// The values in a key's `history` that seem overwritten, and that may really be the newest.
fn rivals(history: &[Change]) -> impl Iterator<Item = &Change> {
    let older = history[1..].iter();
    older.filter(|change| change.may_be_misplaced && change.kind == Kind::Put)
}

/// The key and the record of each row in a pack, or of a loose one.
fn rows_in(change: &Change) -> Vec<(Vec<u8>, Vec<u8>)> {
    match Window::of_pack(&change.key) {
        Some(window) => {
            let rows = unpack_each(window, &change.value).unwrap_or_default();
            Vec::from_iter(rows.into_iter().map(|(key, record)| (key.to_vec(), record)))
        }
        None if change.value == MARKER => Vec::new(),
        None => vec![(change.key.clone(), change.value.clone())],
    }
}

/// What the list of files says, with what its spare copy can add if it is damaged.
#[derive(Default)]
struct FileList {
    files: BTreeMap<u64, ListedFile>,
    removed: BTreeSet<u64>,
    /// Whether the list is sound, so that any other file is a stray.
    is_whole: bool,
    /// Whether it names at least the files of every commit that was acknowledged.
    has_every_commit: bool,
    /// Whether a list was found that has no spoilt edit.
    reads_to_its_end: bool,
    /// The highest sequence number that any edit has had.
    last_sequence: u64,
}

impl FileList {
    fn read(rows: &Path) -> Result<Self> {
        let current = current_list(rows).ok().filter(|(_, path)| path.exists());
        let mut list = Self {
            is_whole: current.is_some() && !is_list_damaged(rows).unwrap_or(true),
            ..Self::default()
        };
        let has_watermark = |(number, _): &(u64, _)| Level::read(rows).length_of_list(*number) > 0;
        let is_end_known = current.as_ref().is_some_and(has_watermark);
        let mut paths = Vec::from_iter(current.map(|(_, path)| path));
        if paths.is_empty() {
            let newest = numbered_files(rows, LIST_PREFIX, "")?.pop_last();
            paths.extend(newest.map(|number| rows.join(format!("{LIST_PREFIX}{number:06}"))));
        }
        let mut edits = Vec::new();
        if !list.is_whole && rows.join(SPARE_LIST).exists() {
            let spare = read_around_bad_sectors(&rows.join(SPARE_LIST))?;
            list.has_every_commit = Level::read(rows).is_reached_by(sound_end(&spare));
            edits.extend(sound_writes(&spare));
        }
        // The copy may lag, so the list's other edits are the newer.
        let copied = HashSet::<Vec<u8>>::from_iter(edits.iter().cloned());
        for path in paths {
            let bytes = read_around_bad_sectors(&path)?;
            list.reads_to_its_end = !bytes.is_empty() && sound_end(&bytes) == bytes.len();
            edits.extend(sound_writes(&bytes).filter(|edit| !copied.contains(edit)));
        }
        for edit in &edits {
            match Edit::decode(edit) {
                Some(edit) => list.apply(edit),
                None => {
                    (list.is_whole, list.has_every_commit, list.reads_to_its_end) =
                        (false, false, false)
                }
            }
        }
        // A young database has all in its log and its segments.
        list.is_whole &= is_end_known || !list.files.is_empty();
        Ok(list)
    }

    /// Whether a `file` that this lacks was made by a compaction. One with nothing but later changes comes from a flush.
    fn takes_for_compacted(&self, file: &TableFile) -> bool {
        let last_listed = self.files.values().map(|it| it.last_sequence).max();
        !file.is_ingested && Some(file.first_sequence) <= last_listed
    }

    fn apply(&mut self, edit: Edit) {
        let sequences = edit.added.iter().map(|file| file.last_sequence);
        self.last_sequence = sequences.fold(self.last_sequence.max(edit.last_sequence), u64::max);
        for number in edit.removed {
            self.files.remove(&number);
            self.removed.insert(number);
        }
        self.files
            .extend(edit.added.into_iter().map(|file| (file.number, file)));
    }
}

/// The numbers of the files in `rows` whose names are `prefix`, a number and `suffix`.
fn numbered_files(rows: &Path, prefix: &str, suffix: &str) -> Result<BTreeSet<u64>> {
    let mut numbers = BTreeSet::new();
    for entry in fs::read_dir(rows)? {
        let name = entry?.file_name();
        let digits = name
            .to_str()
            .and_then(|name| name.strip_prefix(prefix)?.strip_suffix(suffix));
        numbers.extend(digits.and_then(|digits| digits.parse::<u64>().ok()));
    }
    Ok(numbers)
}

/// The changes of one write to the log, each of which is `| kind: 1 | key | value, unless it deletes |`.
fn changes_of(write: &[u8]) -> Option<Vec<Change>> {
    /// RocksDB's tag for bytes that change no key, and take no sequence number.
    const LOG_DATA: u8 = 3;
    let mut reader = Reader(write);
    let (first, _count) = (u64::from_le_bytes(reader.array()?), reader.take(4)?);
    let mut changes = Vec::new();
    while let Some([kind]) = reader.array() {
        if kind == LOG_DATA {
            reader.sized()?;
            continue;
        }
        let kind = Kind::from_byte(kind)?;
        let key = reader.sized().filter(|key| !key.is_empty())?.to_vec();
        let value = match kind {
            Kind::Delete => Vec::new(),
            Kind::Put | Kind::Merge => reader.sized()?.to_vec(),
        };
        changes.push(Change {
            key,
            sequence: first.checked_add(changes.len() as u64)?,
            may_be_misplaced: false,
            kind,
            value,
        });
    }
    Some(changes)
}

/// The number in a change to one of the counts of the log's writes.
fn count(change: &Change) -> u64 {
    Fingerprint::decode(&change.value).map_or(0, |it| it.count)
}
