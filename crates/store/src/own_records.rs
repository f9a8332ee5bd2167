//! What a node knows beside its rows and local keys, and no peer's copy would bring back.
//!
//! A backup and a salvage both make a new database of an old one. Each carries over the [`KEY_SPACES`] and the note of collected
//! places, through an [`OwnRecordsLoader`]. So a restore forgets nothing that a salvage keeps.

use std::sync::atomic::AtomicU64;

use siding_disk::{Error, Result};

use crate::history::PAGES;
use crate::history::copy::HistoryLoader;
use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;
use crate::rocks::collected_places::CollectedPlaces;
use crate::rocks::engine::{Engine, Writes};
use crate::shared::Shared;

/// When a salvage carries a key space over.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Moment {
    /// Before the new database's first change, which goes on from it.
    AtReplacement,
    /// With the rows. A peer's copy comes first, and must not be judged by it.
    WithRows,
}

/// The prefixes of the keys that are carried over.
pub(crate) const KEY_SPACES: [(&[u8], Moment); 3] = [
    (keys::EPOCH, Moment::AtReplacement),
    (PAGES, Moment::AtReplacement),
    (&[keys::LAST_WRITES], Moment::WithRows),
];
/// What the note of collected places goes by, although it is in no database. No key begins with a capital.
const COLLECTED: &[u8] = b"Collected";
const WRITE_BYTES: usize = 4 << 20;

/// A store's own records at one moment.
pub struct OwnRecords {
    /// The rows that they belong with.
    pub snapshot: Snapshot,
    collected: CollectedPlaces,
}

impl OwnRecords {
    pub(crate) fn of(shared: &Shared) -> Self {
        // The note comes first. A later one could name a row that the snapshot has alive.
        let writing = shared.engine.collection_note.lock();
        let collected = CollectedPlaces::read(&shared.engine.folder.rows());
        drop(writing);
        Self {
            collected,
            snapshot: shared.snapshot(),
        }
    }

    /// Gives `visit` the keys and values that [`OwnRecordsLoader::add`] takes.
    pub fn visit<E: From<Error>>(
        &self,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        for (prefix, _) in KEY_SPACES {
            let mut cursor = self.snapshot.scan_prefix(prefix, 0);
            while let Some((key, value)) = cursor.advance()? {
                visit(key, value)?;
            }
        }
        visit(COLLECTED, &self.collected.for_new_database().encode())
    }
}

/// Writes own records into a new database. They count once it has been [flushed](Self::flush).
pub struct OwnRecordsLoader<'a> {
    engine: &'a Engine,
    /// That of the store which has the database open, if one has.
    shared: Option<&'a Shared>,
    history: HistoryLoader<'a>,
    writes: Writes,
    bytes: usize,
}

impl<'a> OwnRecordsLoader<'a> {
    /// For a database that no store has open yet.
    pub(crate) fn for_engine(engine: &'a Engine) -> Self {
        Self {
            engine,
            shared: None,
            history: HistoryLoader::new(None),
            writes: Writes::default(),
            bytes: 0,
        }
    }

    /// `step_numbers` is the counter of the store's history.
    pub(crate) fn for_store(shared: &'a Shared, step_numbers: &'a AtomicU64) -> Self {
        Self {
            shared: Some(shared),
            history: HistoryLoader::new(Some(step_numbers)),
            ..Self::for_engine(&shared.engine)
        }
    }

    /// Takes the keys of each space in their order.
    pub fn add(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if key == COLLECTED {
            let places = CollectedPlaces::decode(value);
            return self.add_collected(places.ok_or_else(|| Error::damaged("rows/COLLECTED"))?);
        }
        if key.starts_with(PAGES) {
            self.history.add(key, value, &mut self.writes)?;
        } else if KEY_SPACES.iter().any(|(prefix, _)| key.starts_with(prefix)) {
            self.writes.put(key, value);
        } else {
            return Err(Error::damaged("one of the node's own records"));
        }
        self.bytes += key.len() + value.len();
        if self.bytes >= WRITE_BYTES {
            self.flush()?;
        }
        Ok(())
    }

    /// Takes what an old database's note of collected places says [of a new one](CollectedPlaces::for_new_database).
    pub(crate) fn add_collected(&mut self, places: CollectedPlaces) -> Result<()> {
        let Engine {
            collection_note,
            folder,
            ..
        } = self.engine;
        if !collection_note.lock().add(folder, places) {
            return Err(Error::Io("rows/COLLECTED cannot be written".into()));
        }
        Ok(())
    }

    /// Makes all that has been added durable.
    pub fn flush(&mut self) -> Result<()> {
        if std::mem::take(&mut self.bytes) == 0 {
            return Ok(());
        }
        let _lock = self.shared.map(|it| it.commit_lock.lock());
        self.engine.write(std::mem::take(&mut self.writes))
    }
}
