//! Reading one table or index of one snapshot, a page at a time.
//!
//! What the cache lacks comes from the disk: a whole page for the cache if it is welcoming, and otherwise little more than
//! was asked for. That is kept too if it lay among many deleted keys, or took so long that it must have.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use siding_crdt::{Record, RowId, RowKey, TableId};
use siding_disk::{Error, Result};

use crate::cache::page::{Key, Page};
use crate::cache::space::{CACHED_BYTES_MAX, Found, Space};
use crate::cache::{PAGE_BYTES, Pages, Prefix};
use crate::keys::{self, Direction, prefix_end};
use crate::packs::format::StoredRow;
use crate::read::snapshot::{Cursor, Snapshot};
use crate::read::stream::{RowBatch, Stream};
use crate::rocks::parking::Parked;
use crate::segments::probe::Probe;

/// How many keys a scan first takes from RocksDB when they are not for the cache. That doubles each time.
const FIRST_BATCH: usize = 4;
const SLOW: Duration = Duration::from_micros(300);
/// What lies behind this many deleted keys or markers is kept, however quickly they were passed.
const KEPT_SKIPPED_MIN: u64 = 128;
/// Reading ahead gives up at a run of this many deleted keys.
const SKIPPED_MAX: u64 = 500;
/// After so many misses that each follow the last, the next keys are taken to be wanted too.
const STREAK: u8 = 4;
/// How far ahead a row may be to count as following.
const NEAR: u128 = 8 * RowId::STEP;
/// Pages start where packs do.
const ALIGNMENT: u128 = 64 * RowId::STEP;
/// A scan of rows that has gone through this many pages may go on past the cache.
const LONG_SCAN_PAGES: usize = 8;
/// A guess at what a row takes in a page, and in a block.
const PAGE_ROW_BYTES: u64 = 128;
const BLOCK_ROW_BYTES: u64 = 64;

/// It keeps its last page, so keys that are close are found without a look into the cache.
pub struct Reader {
    snapshot: Snapshot,
    prefix: Prefix,
    space: Arc<RwLock<Space>>,
    page: Option<Arc<Page>>,
    /// What a long scan of rows has read past the cache. While there is one, it stands in for the page.
    streamed: Option<Arc<RowBatch>>,
    stream: Option<Parked<Box<Stream>>>,
    pages_turned: usize,
    /// What is left of the scan: these places in the page, and then the keys from `start` up to `end`.
    places: Range<usize>,
    start: Key,
    end: Key,
    direction: Direction,
    /// Or these, last first.
    dealt: Vec<(Sheet, Range<usize>)>,
    demand: Demand,
    batch: usize,
    /// The last look-up that missed, and how many before it each followed the last.
    missed: Key,
    streak: u8,
    is_loader: bool,
    /// For the rows that it looks up past the cache.
    probe: Option<Box<Probe>>,
}

/// Some consecutive keys of a scan, which any reader of the same table or index can be given.
#[derive(Clone)]
pub struct Portion {
    pages: Vec<(Sheet, Range<usize>)>,
    direction: Direction,
}

#[derive(Clone)]
enum Sheet {
    Page(Arc<Page>),
    Streamed(Arc<RowBatch>),
}

#[derive(Clone, Copy, PartialEq)]
enum Demand {
    Range,
    /// The entries of one key, which the Bloom filters know.
    Key,
    /// The same for a constraint. That seldom finds anything, and is no reason to load a page.
    Check,
}

impl Snapshot {
    /// For the visible rows of a table. Their keys are their ids. The records may have nothing but the values: they cannot
    /// be made into documents.
    pub fn row_reader(&self, table: TableId) -> Reader {
        Reader::new(self, keys::table(keys::DOCUMENT, table))
    }

    /// For the entries that start with these bytes, which the reader's keys leave out.
    pub fn entry_reader(&self, index: [u8; 4]) -> Reader {
        Reader::new(self, keys::join(keys::ENTRY, &[&index]))
    }

    /// Equal for two snapshots only if they have the same entries that start with these bytes. `None` if not known.
    pub fn edition(&self, index: [u8; 4]) -> Option<u64> {
        let changed = self
            .engine()
            .pages
            .space(keys::join(keys::ENTRY, &[&index]))
            .read()
            .changed;
        (changed <= self.version()).then_some(changed)
    }
}

impl Reader {
    fn new(snapshot: &Snapshot, prefix: Prefix) -> Self {
        Self {
            snapshot: snapshot.clone(),
            prefix,
            space: snapshot.engine().pages.space(prefix),
            page: None,
            streamed: None,
            stream: None,
            pages_turned: 0,
            places: 0..0,
            start: Key::default(),
            end: Key::end(),
            direction: Direction::Forward,
            dealt: Vec::new(),
            demand: Demand::Range,
            batch: FIRST_BATCH,
            missed: Key::default(),
            streak: 0,
            is_loader: false,
            probe: None,
        }
    }

    /// Whether this is the [`Snapshot::entry_reader`] that a snapshot would make.
    pub fn is_for(&self, snapshot: &Snapshot, index: [u8; 4]) -> bool {
        self.snapshot.sequence() == snapshot.sequence() && self.prefix[1..] == index
    }

    /// Starts on the keys from `start` up to but not including `end`. A new reader has started on them all.
    #[inline]
    pub fn seek(&mut self, start: &[u8], end: Option<&[u8]>, direction: Direction) {
        self.dealt.clear();
        (self.streamed, self.stream, self.pages_turned) = (None, None, 0);
        (self.start, self.end) = (Key::new(start), end.map_or_else(Key::end, Key::new));
        (self.places, self.direction, self.demand, self.batch) =
            (0..0, direction, Demand::Range, FIRST_BATCH);
    }

    /// The same, for entries that are all `start` followed by a row's id. Say whether this `is_check` of a constraint.
    #[inline]
    pub fn seek_key(&mut self, start: &[u8], end: Option<&[u8]>, is_check: bool) {
        self.seek(start, end, Direction::Forward);
        self.demand = if is_check { Demand::Check } else { Demand::Key };
    }

    /// Takes up to `count` keys off the scan, if it has any left.
    pub fn deal(&mut self, mut count: usize) -> Result<Option<Portion>> {
        let mut pages = Vec::new();
        while count > 0 && self.has_more()? {
            let (Range { start, end }, taken) = (self.places.clone(), count.min(self.places.len()));
            let part;
            (part, self.places) = match self.direction {
                Direction::Forward => (start..start + taken, start + taken..end),
                Direction::Backward => (end - taken..end, start..end - taken),
            };
            let (sheet, bytes) = match (&self.streamed, &self.page) {
                (Some(rows), _) => (Sheet::Streamed(rows.clone()), rows.loose_bytes()),
                (None, Some(page)) => (Sheet::Page(page.clone()), page.memory_size()),
                (None, None) => unreachable!("the places are in a page"),
            };
            // A long value counts as many keys.
            count = count.saturating_sub(taken.max(bytes / PAGE_BYTES * 16));
            pages.push((sheet, part));
        }
        pages.reverse();
        Ok((!pages.is_empty()).then_some(Portion {
            pages,
            direction: self.direction,
        }))
    }

    /// Starts on what a reader of the same snapshot has dealt.
    pub fn take_up(&mut self, portion: Portion) {
        (self.dealt, self.direction, self.places, self.end) =
            (portion.pages, portion.direction, 0..0, Key::default());
    }

    #[inline(never)]
    fn has_more(&mut self) -> Result<bool> {
        while self.places.is_empty() {
            if self.start < self.end {
                self.turn_page()?;
            } else if let Some((sheet, places)) = self.dealt.pop() {
                self.places = places;
                match sheet {
                    Sheet::Page(page) => (self.page, self.streamed) = (Some(page), None),
                    Sheet::Streamed(rows) => self.streamed = Some(rows),
                }
            } else {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The next key and value, for a reader of entries.
    #[inline(always)]
    pub fn advance(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        if self.places.is_empty() && !self.has_more()? {
            return Ok(None);
        }
        let place = if self.direction == Direction::Forward {
            self.places.next()
        } else {
            self.places.next_back()
        };
        Ok(self
            .page
            .as_ref()
            .zip(place)
            .map(|(page, place)| page.entry(place)))
    }

    /// The next row, for a reader of rows. Those are only read forwards.
    #[inline(always)]
    pub fn next_row(&mut self) -> Result<Option<(RowId, StoredRow<'_>)>> {
        if self.places.is_empty() && !self.has_more()? {
            return Ok(None);
        }
        let place = self.places.start;
        self.places.start += 1;
        if let Some(rows) = &self.streamed {
            return Ok(Some(rows.row(place)));
        }
        let page = self.page.as_ref().expect("the places are in a page");
        let (key, value) = page.entry(place);
        let id = key.try_into().map_err(|_| Error::damaged("a row's key"))?;
        let row = StoredRow::Loose(Record(value));
        Ok(Some((RowId(u128::from_be_bytes(id)), row)))
    }

    /// The row that [`Self::next_row`] gave last, if that is still at hand.
    #[inline(always)]
    pub fn last_row(&self) -> Option<(RowId, StoredRow<'_>)> {
        let place = self.places.start.checked_sub(1)?;
        if let Some(rows) = &self.streamed {
            return Some(rows.row(place));
        }
        let (key, value) = self.page.as_ref()?.entry(place);
        let id = RowId(u128::from_be_bytes(key.try_into().ok()?));
        Some((id, StoredRow::Loose(Record(value))))
    }

    /// As [`Snapshot::with_row`]. It ends any scan.
    #[inline]
    pub fn with_row<T>(
        &mut self,
        row: RowId,
        read: impl FnOnce(Record<'_>) -> T,
    ) -> Result<Option<T>> {
        let found = self.with_stored_row(row, |row| Ok(read(row.record(&mut Vec::new())?)));
        found?.transpose()
    }

    /// The same, but a packed row is not put together.
    #[inline]
    pub fn with_stored_row<T>(
        &mut self,
        row: RowId,
        read: impl FnOnce(StoredRow<'_>) -> T,
    ) -> Result<Option<T>> {
        let id = row.0.to_be_bytes();
        let key = Key::new(&id);
        self.places = 0..0;
        if !self
            .page
            .as_ref()
            .is_some_and(|page| page.start <= key && key < page.end)
        {
            self.page = self.row_page(row, &key)?;
        }
        let Some(page) = &self.page else {
            let key = RowKey::new(self.table(), row);
            let probe = self.probe.get_or_insert_default();
            return self.snapshot.read_row(key, probe, read);
        };
        let found = Some(page.rank(&key))
            .filter(|place| *place < page.len())
            .map(|place| page.entry(place));
        Ok(found
            .filter(|(found, _)| *found == id)
            .map(|(_, value)| read(StoredRow::Loose(Record(value)))))
    }

    /// `None` if the row is best read by itself.
    fn row_page(&mut self, row: RowId, key: &Key) -> Result<Option<Arc<Page>>> {
        let found = self
            .space
            .read()
            .find(key, Direction::Forward, self.snapshot.version());
        let (limit, is_wanted) = match found {
            Found::Page(page, stale) => return self.corrected(page, stale),
            Found::Gap(limit) => (limit, self.pages().is_welcoming()),
            Found::Newer(limit) => (limit, false),
        };
        if is_wanted && let Some(page) = self.aligned_page(row, key, &limit) {
            return Ok(Some(page));
        }
        let near = Key::new(&row.0.saturating_sub(NEAR).to_be_bytes());
        let is_streak = self.follows(key, self.missed >= near);
        let count = if is_wanted {
            usize::MAX
        } else {
            4 * FIRST_BATCH
        };
        let page = (is_wanted || is_streak)
            .then(|| self.read_ahead(key, &limit, count, is_wanted))
            .flatten();
        // The rows of the page will not miss, and must not end the streak for that.
        self.missed = page.as_ref().map_or(key, |page| &page.end).clone();
        Ok(page)
    }

    /// Loads from a round id before the row's. Loading from wherever rows are first asked for takes three times as many.
    fn aligned_page(&mut self, row: RowId, key: &Key, limit: &Key) -> Option<Arc<Page>> {
        let before = self
            .space
            .read()
            .find(key, Direction::Backward, self.snapshot.version());
        let Found::Gap(earliest) = before else {
            return None;
        };
        let start = Key::new(&(row.0 / ALIGNMENT * ALIGNMENT).to_be_bytes()).max(earliest);
        self.read_ahead(&start, limit, usize::MAX, true)
            .filter(|page| *key < page.end)
    }

    /// Takes note of a miss, and says whether it is part of a streak.
    fn follows(&mut self, key: &Key, is_near: bool) -> bool {
        let is_next = std::mem::replace(&mut self.missed, key.clone()) <= *key && is_near;
        self.streak = if is_next {
            self.streak.saturating_add(1)
        } else {
            0
        };
        self.streak >= STREAK
    }

    /// Of a reader of rows.
    fn table(&self) -> TableId {
        let [_, table @ ..] = self.prefix;
        TableId(u32::from_be_bytes(table))
    }

    fn pages(&self) -> &Pages {
        &self.snapshot.engine().pages
    }

    /// Moves on to the next part of the scan.
    fn turn_page(&mut self) -> Result<()> {
        self.pages_turned += 1;
        if self.should_stream() {
            return self.stream_on();
        }
        (self.streamed, self.stream) = (None, None);
        let is_forward = self.direction == Direction::Forward;
        let has_next = |page: &Arc<Page>| match is_forward {
            true => page.start <= self.start && self.start < page.end,
            false => page.start < self.end && self.end <= page.end,
        };
        if !self.page.as_ref().is_some_and(has_next) {
            self.page = Some(self.scan_page()?);
        }
        // What is left after this page is only a part of the key's entries.
        self.demand = Demand::Range;
        let page = self.page.as_ref().expect("it was just set");
        let first = if self.start <= page.start {
            0
        } else {
            page.rank(&self.start)
        };
        self.places = first..if self.end >= page.end {
            page.len()
        } else {
            page.rank(&self.end)
        };
        match is_forward {
            true if self.end > page.end => self.start = page.end.clone(),
            false if self.start < page.start => self.end = page.start.clone(),
            _ => self.end = Key::default(),
        }
        Ok(())
    }

    /// Whether the next rows of the scan are to be read past the cache.
    fn should_stream(&self) -> bool {
        if self.prefix[0] != keys::DOCUMENT || self.pages_turned <= LONG_SCAN_PAGES {
            return false;
        }
        // One table may take a quarter of the cache, and only while that has room to spare.
        let deserves_pages = || self.fits(4 * PAGE_ROW_BYTES) && self.pages().is_welcoming();
        if self.stream.is_some() {
            return !deserves_pages();
        }
        let version = self.snapshot.version();
        let found = self.space.read().find(&self.start, self.direction, version);
        !matches!(found, Found::Page(..)) && !deserves_pages()
    }

    /// Whether the cache could hold the table, at this many bytes for each row.
    fn fits(&self, row_bytes: u64) -> bool {
        let rows = self.snapshot.row_count(self.table());
        rows.saturating_mul(row_bytes) <= self.pages().capacity as u64
    }

    fn stream_on(&mut self) -> Result<()> {
        // A stream that fails has lost its place, and is not kept.
        let parking = &self.snapshot.engine().parking;
        let parked = self.stream.take().unwrap_or_else(|| parking.reserve());
        let kept = parked.lock().take();
        let mut stream = kept.unwrap_or_else(|| {
            let (start, end) = (self.stored_key(&self.start), self.stored_key(&self.end));
            let caches_blocks = self.fits(4 * BLOCK_ROW_BYTES);
            Box::new(Stream::new(&self.snapshot, &start, &end, caches_blocks))
        });
        let rows = stream.next_batch()?;
        match rows.last_id() {
            Some(last) => {
                self.start = Key::after(&last.0.to_be_bytes());
                *parked.lock() = Some(stream);
                self.stream = Some(parked);
            }
            None => self.end = Key::default(),
        }
        self.places = 0..rows.len();
        self.streamed = Some(Arc::new(rows));
        Ok(())
    }

    fn scan_page(&mut self) -> Result<Arc<Page>> {
        let is_forward = self.direction == Direction::Forward;
        let from = if is_forward { &self.start } else { &self.end };
        let found = self
            .space
            .read()
            .find(from, self.direction, self.snapshot.version());
        let (limit, is_wanted) = match found {
            Found::Page(page, stale) => {
                return self
                    .corrected(page, stale)?
                    .map_or_else(|| self.scan_page(), Ok);
            }
            Found::Gap(limit) => (
                limit,
                self.demand != Demand::Check && self.pages().is_welcoming(),
            ),
            Found::Newer(limit) => (limit, false),
        };
        let from = from.clone();
        if is_wanted && let Some(page) = self.read_ahead(&from, &limit, usize::MAX, true) {
            return Ok(page);
        }
        // New keys that ascend mostly fall into one empty range, which answers for them all.
        if self.demand == Demand::Check && self.follows(&from, true) && self.streak > 2 * STREAK {
            self.streak = 0;
            if let Some(page) = self.read_ahead(&from, &limit, 1, false) {
                return Ok(page);
            }
        }
        let limit = if is_forward {
            limit.min(self.end.clone())
        } else {
            limit.max(self.start.clone())
        };
        let is_one_key = self.demand != Demand::Range && limit == self.end;
        if is_wanted || !is_one_key {
            self.start_loading();
        }
        let began = Instant::now();
        // It is not kept for the next key: it pins every file of the database, and this reader may last as long as a transaction.
        let read = |skipped_max| {
            let mut cursor = match from.bytes().filter(|_| is_one_key) {
                Some(key) => self
                    .snapshot
                    .entries_with_key(&[&self.prefix[1..], key].concat(), None),
                None => self.cursor(&from, &limit, skipped_max),
            };
            let page = self.fill(&mut cursor, from.clone(), limit.clone(), self.batch)?;
            Ok::<_, Error>((Arc::new(page), cursor.markers_passed()))
        };
        let (page, is_kept) = match (!is_wanted).then(|| read(KEPT_SKIPPED_MIN)) {
            Some(Ok((page, markers))) => (page, markers >= KEPT_SKIPPED_MIN),
            _ => (read(0)?.0, true),
        };
        self.batch = self.batch.saturating_mul(2);
        if is_kept || began.elapsed() > SLOW {
            self.pages()
                .admit(&self.space, &page, self.snapshot.version());
        }
        Ok(page)
    }

    /// `None` if it meets many deleted keys or damage, which may well lie beyond what is needed.
    fn read_ahead(
        &mut self,
        from: &Key,
        limit: &Key,
        count: usize,
        is_wanted: bool,
    ) -> Option<Arc<Page>> {
        if is_wanted {
            self.start_loading();
        }
        let mut cursor = self.cursor(from, limit, SKIPPED_MAX);
        let page = Arc::new(
            self.fill(&mut cursor, from.clone(), limit.clone(), count)
                .ok()?,
        );
        if is_wanted {
            self.pages()
                .admit(&self.space, &page, self.snapshot.version());
        }
        Some(page)
    }

    /// Has the space remember its changes for longer, so that a slow load is not out of date for good when it ends.
    fn start_loading(&mut self) {
        if !std::mem::replace(&mut self.is_loader, true) {
            self.space.write().loaders += 1;
        }
    }

    /// A third of a short row is of no use to queries.
    fn kept_part<'a>(&self, value: &'a [u8]) -> [&'a [u8]; 2] {
        if self.prefix[0] == keys::DOCUMENT {
            Record(value).abridged()
        } else {
            [&[], value]
        }
    }

    fn stored_key(&self, key: &Key) -> Vec<u8> {
        let end = || prefix_end(&self.prefix).expect("a prefix starts with a letter");
        key.bytes()
            .map_or_else(end, |bytes| [&self.prefix[..], bytes].concat())
    }

    fn cursor(&self, from: &Key, limit: &Key, skipped_max: u64) -> Cursor {
        let direction = if from <= limit {
            Direction::Forward
        } else {
            Direction::Backward
        };
        let (start, end) = (
            self.stored_key(from.min(limit)),
            Bound::Excluded(self.stored_key(from.max(limit))),
        );
        self.snapshot
            .scan_impatiently(start, end, direction, 1, skipped_max)
    }

    /// A page of up to `count` keys of a cursor that goes from `from` to `limit`.
    fn fill(&self, cursor: &mut Cursor, from: Key, mut limit: Key, count: usize) -> Result<Page> {
        let (mut page, is_forward) = (
            Page::with_room(count.saturating_mul(64).min(PAGE_BYTES)),
            from <= limit,
        );
        while let Some((key, value)) = cursor.advance()? {
            let key = &key[self.prefix.len() - 1..];
            page.push(key, self.kept_part(value));
            if page.len() >= count || page.memory_size() >= PAGE_BYTES {
                limit = if is_forward {
                    Key::after(key)
                } else {
                    Key::new(key)
                };
                break;
            }
        }
        Ok(if is_forward {
            page.sealed(from, limit)
        } else {
            page.reversed().sealed(limit, from)
        })
    }

    /// The page as the snapshot has it, or `None` if long values have come into it.
    #[inline]
    fn corrected(&self, old: Arc<Page>, mut stale: Vec<Key>) -> Result<Option<Arc<Page>>> {
        if stale.is_empty() {
            return Ok(Some(old));
        }
        stale.sort_unstable();
        stale.dedup();
        let (mut page, mut copied) = (Page::with_room(old.memory_size()), 0);
        for key in &stale {
            let (place, bytes) = (old.rank(key), key.bytes().unwrap_or_default());
            page.extend(&old, copied..place);
            copied = place + usize::from(place < old.len() && old.entry(place).0 == bytes);
            self.snapshot.read(&self.stored_key(key), |value| {
                page.push(bytes, self.kept_part(value))
            })?;
            if page.memory_size() > 2 * CACHED_BYTES_MAX {
                self.pages()
                    .change(&self.space, |space| space.discard(&old));
                return Ok(None);
            }
        }
        page.extend(&old, copied..old.len());
        let page = Arc::new(page.sealed(old.start.clone(), old.end.clone()));
        self.pages().change(&self.space, |space| {
            space.renew(&old, page.clone(), self.snapshot.version())
        });
        self.pages().keep_within_capacity();
        Ok(Some(page))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        if self.is_loader {
            self.space.write().loaders -= 1;
        }
    }
}
