//! Going through pages in the order in which they were applied.

use std::sync::Arc;

use foldhash::HashMap;
use siding_crdt::RowKey;
use siding_crdt::bytes::Reader;
use siding_disk::Result;

use crate::history::page::{StoredEntry, read_entries};
use crate::history::{Coverage, Step, damaged, page_key, voids_prefix};
use crate::keys::Direction;
use crate::read::snapshot::{Snapshot, row_key};

/// The position of a page's step, and its serial there.
pub(crate) type PageId = (u64, u32);

/// A step that is being read.
pub(crate) struct OpenStep {
    pub step: Step,
    /// For each row that was prepared again, the first page whose entries of it count.
    voids: HashMap<RowKey, u32>,
}

impl OpenStep {
    fn new(snapshot: &Snapshot, step: Step) -> Result<Arc<Self>> {
        let mut voids = HashMap::default();
        if step.contents.has_voids {
            let mut stored = snapshot.scan_prefix(&voids_prefix(step.number), 0);
            while let Some((key, serial)) = stored.advance()? {
                let serial = Reader(serial).array().ok_or_else(damaged)?;
                voids.insert(row_key(key)?, u32::from_be_bytes(serial));
            }
        }
        Ok(Arc::new(Self { step, voids }))
    }
}

pub(crate) struct StoredPage {
    pub of: Arc<OpenStep>,
    pub serial: u32,
    pub bytes: Vec<u8>,
}

impl StoredPage {
    pub fn id(&self) -> PageId {
        (self.of.step.position, self.serial)
    }

    /// Those that are not void.
    pub fn entries(&self) -> impl Iterator<Item = Result<StoredEntry<'_>>> {
        let is_void = |entry: &StoredEntry| {
            let first_valid = self.of.voids.get(&entry.key);
            first_valid.is_some_and(|first| self.serial < *first)
        };
        read_entries(&self.bytes).filter(move |entry| !entry.as_ref().is_ok_and(is_void))
    }
}

/// Some chosen pages, and then all from some point on.
pub(crate) struct Pages {
    snapshot: Snapshot,
    chosen: std::vec::IntoIter<PageId>,
    /// The next of the others, or a page before it that does not exist.
    next: PageId,
    steps: Box<dyn Iterator<Item = Result<Step>> + Send>,
    current: Option<Arc<OpenStep>>,
}

impl Pages {
    /// `chosen` ascend, and come before `rest`.
    pub fn new(snapshot: &Snapshot, chosen: Vec<PageId>, rest: PageId) -> Self {
        assert!(chosen.is_sorted() && chosen.last().is_none_or(|last| *last < rest));
        Self {
            snapshot: snapshot.clone(),
            chosen: chosen.into_iter(),
            next: rest,
            steps: Box::new(snapshot.steps(rest.0, Direction::Forward)),
            current: None,
        }
    }

    pub fn starting_at(snapshot: &Snapshot, first: PageId) -> Self {
        Self::new(snapshot, Vec::new(), first)
    }

    pub fn advance(&mut self) -> Result<Option<StoredPage>> {
        while let Some((position, serial)) = self.chosen.next() {
            if self.open_at(position).is_none() {
                let step = self.snapshot.step_at(position)?;
                self.open(step)?;
            }
            if let Some(page) = self.read((position, serial))? {
                return Ok(Some(page));
            }
        }
        loop {
            let (position, serial) = self.next;
            let pages = self.open_at(position).map(|it| it.step.contents.pages);
            if pages.is_some_and(|pages| serial < pages) {
                self.next.1 += 1;
                match self.read((position, serial))? {
                    Some(page) => return Ok(Some(page)),
                    None => continue,
                }
            }
            let Some(step) = self.steps.next().transpose()? else {
                return Ok(None);
            };
            self.next = self.next.max((step.position, 0));
            self.open(Some(step))?;
        }
    }

    fn open_at(&self, position: u64) -> Option<&Arc<OpenStep>> {
        let current = self.current.as_ref();
        current.filter(|it| it.step.position == position)
    }

    fn open(&mut self, step: Option<Step>) -> Result<()> {
        let step = step.filter(|it| it.coverage != Coverage::Expired);
        let open = step.map(|step| OpenStep::new(&self.snapshot, step));
        self.current = open.transpose()?;
        Ok(())
    }

    /// A page may have been lost to damage.
    fn read(&self, (position, serial): PageId) -> Result<Option<StoredPage>> {
        let Some(of) = self.open_at(position) else {
            return Ok(None);
        };
        let page = |bytes: &[u8]| StoredPage {
            of: Arc::clone(of),
            serial,
            bytes: bytes.to_vec(),
        };
        self.snapshot.read(&page_key(of.step.number, serial), page)
    }
}
