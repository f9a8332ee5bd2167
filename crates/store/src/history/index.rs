//! Finding the pages that have a row or a transaction.
//!
//! A key for each entry would cost a merge as much as another index on every table. So pages are indexed later, a *segment*
//! of many at a time. A search reads one bucket of each segment, and all of the pages that follow the last.
//!
//! ```text
//! key                                   value
//! jr | bucket: 2 | segment: 8           (| the rest of a term: 3 | a page's place in the segment: 2 |)*
//! jr | 256 | segment: 8                 the segment's pages. It is written last, and nothing counts without it.
//! ```
//!
//! A *term* is a hash of 32 bits, whose first byte is its bucket.

use std::collections::BTreeSet;

use foldhash::HashSet;
use siding_crdt::bytes::Reader;
use siding_crdt::{RowId, RowKey, Version, WriterId};
use siding_disk::Result;

use crate::history::pages::{PageId, Pages, StoredPage};
use crate::history::{INDEX, damaged};
use crate::keys::Direction;
use crate::options::Options;
use crate::read::snapshot::Snapshot;

pub(crate) const POSTING_BYTES: usize = 5;
const DIRECTORY: u16 = 256;
/// A page with more transactions than this is found by their writers. A merge's has about one for each row, and few writers.
const TRANSACTIONS_MAX: usize = 16;

/// A hash of something that pages are searched for.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Term(u32);

impl Term {
    pub fn of_row(row: RowId) -> Self {
        Self(crc32c::crc32c(&row.0.to_be_bytes()))
    }

    /// A page that has the transaction has one of these.
    pub fn of_transaction(transaction: Version) -> [Self; 2] {
        let number = u128::from(transaction.time.micros) << 64 | u128::from(transaction.author.0);
        [
            Self::of_row(RowId(number)),
            Self::of_writer(transaction.author),
        ]
    }

    fn of_writer(writer: WriterId) -> Self {
        Self(crc32c::crc32c(&writer.0.to_be_bytes()))
    }
}

/// How many pages, or else how many entries, make a segment. By default that is 1,024 or 262,144.
pub(crate) fn segment_size(options: &Options) -> (u64, u64) {
    let pages = (2 * options.small_rows as u64).clamp(2, u16::MAX.into());
    (pages, 256 * pages)
}

fn prefix(bucket: u16) -> Vec<u8> {
    [INDEX, &bucket.to_be_bytes()].concat()
}

fn key(bucket: u16, segment: u64) -> Vec<u8> {
    [&prefix(bucket)[..], &segment.to_be_bytes()].concat()
}

/// What is stored of a segment besides its buckets.
pub(crate) struct Directory {
    segment: u64,
    pages: Vec<PageId>,
}

impl Directory {
    fn decode(segment: u64, bytes: &[u8]) -> Result<Self> {
        let pages = postcard::from_bytes(bytes).map_err(|_| damaged())?;
        Ok(Self { segment, pages })
    }

    /// The first page after the segment.
    pub fn end(&self) -> PageId {
        let last = self.pages.last();
        last.map_or((0, 0), |(position, serial)| (*position, serial + 1))
    }

    /// The segment's keys, in the order in which to remove them.
    pub fn keys(&self) -> impl Iterator<Item = Vec<u8>> {
        (0..=DIRECTORY).map(|bucket| key(bucket, self.segment))
    }
}

/// A segment that is being made.
pub(crate) struct Segment {
    directory: Directory,
    buckets: Vec<Vec<u8>>,
    entries: u64,
}

impl Segment {
    /// Indexes the pages that follow the last segment, if there are enough of them.
    pub fn next(snapshot: &Snapshot, options: &Options) -> Result<Option<Self>> {
        let last = snapshot.last_segment()?;
        let mut segment = Self {
            directory: Directory {
                segment: last.as_ref().map_or(0, |last| last.segment + 1),
                pages: Vec::new(),
            },
            buckets: vec![Vec::new(); DIRECTORY.into()],
            entries: 0,
        };
        let (pages_max, entries_max) = segment_size(options);
        let mut pages = Pages::starting_at(snapshot, last.map_or((0, 0), |last| last.end()));
        while let Some(page) = pages.advance()? {
            segment.add(&page)?;
            let (pages, entries) = segment.size();
            if pages >= pages_max || entries >= entries_max {
                return Ok(Some(segment));
            }
        }
        Ok(None)
    }

    /// In pages and in entries.
    pub fn size(&self) -> (u64, u64) {
        (self.directory.pages.len() as u64, self.entries)
    }

    fn add(&mut self, page: &StoredPage) -> Result<()> {
        let place = u16::try_from(self.directory.pages.len()).expect("a segment has few pages");
        self.directory.pages.push(page.id());
        let mut post = |Term(term)| {
            let [bucket, a, b, c] = term.to_be_bytes();
            let [high, low] = place.to_be_bytes();
            self.buckets[usize::from(bucket)].extend_from_slice(&[a, b, c, high, low]);
        };
        let (mut transactions, mut writers) = (Vec::new(), Vec::new());
        for entry in page.entries() {
            let entry = entry?;
            self.entries += 1;
            post(Term::of_row(entry.key.row));
            if transactions.len() <= TRANSACTIONS_MAX && !transactions.contains(&entry.transaction)
            {
                transactions.push(entry.transaction);
            }
            if !writers.contains(&entry.transaction.author) {
                writers.push(entry.transaction.author);
            }
        }
        if transactions.len() > TRANSACTIONS_MAX {
            writers.into_iter().map(Term::of_writer).for_each(post);
        } else {
            for transaction in transactions {
                post(Term::of_transaction(transaction)[0]);
            }
        }
        Ok(())
    }

    /// Its keys and values, in the order in which to write them.
    pub fn into_writes(self) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let Directory { segment, pages } = self.directory;
        let directory = postcard::to_stdvec(&pages).expect("numbers serialise");
        let values = self.buckets.into_iter().chain([directory]);
        (0..=DIRECTORY).map(move |it| key(it, segment)).zip(values)
    }
}

impl Snapshot {
    pub(crate) fn segments(
        &self,
        direction: Direction,
    ) -> impl Iterator<Item = Result<Directory>> + use<> {
        let directories = self.scan_history(&prefix(DIRECTORY), prefix(DIRECTORY), direction);
        directories
            .decoded(|key, pages| Directory::decode(Reader(key).u64().ok_or_else(damaged)?, pages))
    }

    pub(crate) fn last_segment(&self) -> Result<Option<Directory>> {
        self.segments(Direction::Backward).next().transpose()
    }

    /// The same as [`Self::pages_with`], for the entries of these rows.
    pub(crate) fn pages_with_rows(&self, rows: &HashSet<RowKey>, position: u64) -> Result<Pages> {
        let terms = HashSet::from_iter(rows.iter().map(|key| Term::of_row(key.row)));
        let first = if rows.is_empty() { u64::MAX } else { position };
        self.pages_with(&terms, first)
    }

    /// All pages from the step at `position` on that have one of `terms`, and some others.
    pub(crate) fn pages_with(&self, terms: &HashSet<Term>, position: u64) -> Result<Pages> {
        let Some(last) = self.last_segment()?.filter(|it| it.end() > (position, 0)) else {
            return Ok(Pages::starting_at(self, (position, 0)));
        };
        let mut found = BTreeSet::new();
        for bucket in BTreeSet::from_iter(terms.iter().map(|term| term.0.to_be_bytes()[0])) {
            let wanted = terms.iter().filter(|it| it.0.to_be_bytes()[0] == bucket);
            let mut wanted = Vec::from_iter(wanted.map(|term| term.0));
            wanted.sort_unstable();
            let prefix = prefix(bucket.into());
            let mut segments = self.scan_prefix(&prefix, prefix.len());
            while let Some((segment, postings)) = segments.advance()? {
                let segment = Reader(segment).u64().ok_or_else(damaged)?;
                for &[a, b, c, high, low] in postings.as_chunks::<POSTING_BYTES>().0 {
                    let term = u32::from_be_bytes([bucket, a, b, c]);
                    if wanted.binary_search(&term).is_ok() {
                        found.insert((segment, u16::from_be_bytes([high, low])));
                    }
                }
            }
        }

        let mut chosen = Vec::new();
        for of_segment in Vec::from_iter(found).chunk_by(|one, next| one.0 == next.0) {
            let segment = of_segment[0].0;
            let directory = |bytes: &[u8]| Directory::decode(segment, bytes);
            let Some(directory) = self.read(&key(DIRECTORY, segment), directory)? else {
                continue;
            };
            let pages = directory?.pages;
            let pages = of_segment
                .iter()
                .filter_map(|it| pages.get(usize::from(it.1)));
            chosen.extend(pages.filter(|page| page.0 >= position));
        }
        Ok(Pages::new(self, chosen, last.end()))
    }
}
