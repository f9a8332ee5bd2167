//! Opening the store, and reading what it keeps in memory. RocksDB has recovered by then, so there is nothing to repair.

pub(crate) mod format_2;
mod packs;
pub(crate) mod progress;
pub(crate) mod upgrade;

use std::ops::Bound;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_crdt::bytes::Reader;
use siding_crdt::{Fingerprint, FleetId, NodeKey, ScopeSet, TableId};
use siding_disk::{Error, Result};

use crate::gc::forget::without_hidden;
use crate::input::row_ids::RowIds;
use crate::input::undecided::Undecided;
use crate::keys::{self, Direction, Sink};
use crate::moves::borders::Borders;
use crate::options::Options;
use crate::read::ranges::{decode_head, head_key};
use crate::read::recent::Recent;
use crate::read::schema::Schema;
use crate::read::snapshot::{Facts, Snapshot};
use crate::repair::salvage;
use crate::rocks::data_directory::{CONDEMNED, FORMAT, Folder, KEY_FILE, LIMPING};
use crate::rocks::deferred_compaction::DeferredCompaction;
use crate::rocks::engine::{Engine, Writes};
use crate::rocks::own_heads::{NotedHead, OwnHeads};
use crate::shared::brake::Brake;
use crate::shared::passing::{BusyTables, Written};
use crate::shared::writers::Writers;
use crate::shared::{CommitLock, Shared};
use crate::sort::run::Scratch;
use crate::start::upgrade::upgrade_folder;
use crate::store::Store;
use crate::store::peer_clocks::PeerClocks;
use crate::store::upkeep::survey_after_crash;
use crate::urgent::footprint::Untrimmed;
use crate::write::pipeline::Pipeline;

pub(crate) struct Loaded {
    pub(crate) key: NodeKey,
    pub(crate) facts: Facts,
    pub(crate) recent: Recent,
    pub(crate) borders: Borders,
    /// The first part of this run's row ids.
    pub(crate) epoch: u32,
    pub(crate) next_note: u64,
}

/// `schema` is that of no documents. A new store draws its key and its fleet from `random`.
pub(crate) fn load(
    engine: &Arc<Engine>,
    schema: Arc<dyn Schema>,
    random: &mut StdRng,
    options: &Options,
) -> Result<Loaded> {
    let (fresh_seed, fleet) = (
        options.key.unwrap_or(random.random()),
        FleetId(random.random()),
    );
    let (holdings, (row_counts, merged)) = (Arc::new(ScopeSet::Everything), Default::default());
    let mut facts = Facts {
        fleet,
        sequence: 0,
        last_merge: 0,
        last_collection: 0,
        last_backfill: 0,
        last_succession: 0,
        schema: schema.with_blobs(&engine.blobs).unwrap_or(schema),
        holdings,
        hidden: Arc::default(),
        scopes: Default::default(),
        row_counts,
        has_wanderers: false,
        in_doubt: Arc::default(),
        merged,
        merged_rows: Arc::default(),
    };
    let stored = Snapshot::new(engine, facts.clone());

    facts.fleet = setting(&stored, keys::FLEET)?.unwrap_or(fleet);
    facts.holdings = setting(&stored, keys::HOLDINGS)?.map_or(facts.holdings, Arc::new);
    facts.hidden = Arc::new(setting(&stored, keys::HIDDEN)?.unwrap_or_default());
    facts.has_wanderers = stored
        .scan_prefix(&[keys::WANDERER], 0)
        .advance()?
        .is_some();
    let counts = stored
        .scan_prefix(&[keys::TABLE_SIZE], 1)
        .decoded(|key, value| {
            let table = Reader(key)
                .array()
                .ok_or_else(|| Error::damaged("a table's count of rows"))?;
            Ok((
                TableId(u32::from_be_bytes(table)),
                Fingerprint::decode(value)?.count,
            ))
        });
    facts.row_counts = Arc::new(counts.collect::<Result<_>>()?);

    let tables = (0..TableId::FIRST_MEMBERSHIP.0).map(TableId);
    let documents = tables.flat_map(|table| {
        stored
            .rows(table)
            .documents()
            .chain(stored.graves(table).documents())
    });
    let documents = documents.collect::<Result<Vec<_>>>()?;
    facts.schema = facts.schema.evolve(&documents).unwrap_or(facts.schema);

    let (mut recent, mut heads) = (Recent::default(), stored.scan_prefix(&[keys::HEAD], 0));
    let seed = key_seed(engine, &stored, fresh_seed)?;
    let (node_key, mut noted) = (NodeKey::from_seed(seed)?, Vec::new());
    let mut borders = Borders::default();
    while let Some((key, value)) = heads.advance()? {
        let (sequence, head) = decode_head(value)?;
        noted.push(NotedHead {
            lane: head_key(key)?,
            position: head.position,
            is_own: head.origin.node == node_key.id(),
        });
        recent.record(sequence, head_key(key)?);
        borders.add(head_key(key)?, &head);
        facts.scopes.insert(head_key(key)?.0);
        facts.sequence = facts.sequence.max(sequence);
    }
    let shown = without_hidden(&facts.holdings, &facts.hidden);
    borders.absorb(&[], (&shown, true), &mut facts.in_doubt);

    let mut notes = stored.scan(
        vec![keys::NOTE],
        Bound::Excluded(vec![keys::NOTE + 1]),
        Direction::Backward,
        1,
    );
    let next_note = notes
        .advance()?
        .and_then(|(key, _)| Reader(key).u64())
        .map_or(0, |last| last + 1);

    // Later than the last run's even if the clock is not, so that new rows sort after old ones.
    let last_epoch: u32 = setting(&stored, keys::EPOCH)?.unwrap_or(0);
    let epoch = u32::try_from((options.clock)() / 1_000_000)
        .unwrap_or(u32::MAX)
        .max(last_epoch.saturating_add(1));
    let mut writes = Writes::default();
    writes.put(
        keys::EPOCH,
        &postcard::to_stdvec(&epoch).expect("numbers serialise"),
    );
    writes.put(keys::FLEET, &facts.fleet.0);
    writes.put(keys::KEY, &seed);
    writes.put(keys::FORMAT, &FORMAT.to_be_bytes());
    // Reads need none of this, so a store that has been opened before does without it on a bad disk.
    let saved = engine
        .write(writes)
        .and_then(|()| engine.folder.keep(KEY_FILE, &seed));
    saved.or_else(|error| {
        if error.is_bad_disk() && last_epoch > 0 {
            Ok(())
        } else {
            Err(error)
        }
    })?;
    if engine.read_only.is_none() {
        engine.raise_watermark();
        let note = OwnHeads::create(&engine.folder.rows(), engine.level(), &noted);
        *engine.own_heads.lock() = note;
        engine.collection_note.lock().mend(&engine.folder);
    }
    Ok(Loaded {
        key: node_key,
        facts,
        recent,
        borders,
        epoch,
        next_note,
    })
}

/// The database's copy comes first, since it has a checksum.
fn key_seed(engine: &Engine, stored: &Snapshot, fresh: [u8; 32]) -> Result<[u8; 32]> {
    let Some(seed) = stored
        .read(keys::KEY, <[u8]>::to_vec)?
        .or(engine.folder.read(KEY_FILE)?)
    else {
        return Ok(fresh);
    };
    seed.try_into().map_err(|_| Error::KeyLost)
}

fn setting<T: serde::de::DeserializeOwned>(snapshot: &Snapshot, key: &[u8]) -> Result<Option<T>> {
    snapshot
        .read(key, |bytes| {
            postcard::from_bytes(bytes).map_err(|_| Error::damaged("a setting"))
        })?
        .transpose()
}

impl Store {
    /// Opens or creates the store in `folder`. `schema` is the schema of no documents, and evolves with the stored ones.
    /// A new store holds everything, in a fleet of its own. An earlier release's folder is upgraded first.
    pub fn open(folder: &Path, options: Options, schema: Arc<dyn Schema>) -> Result<Self> {
        upgrade_folder(folder, &options, &schema, |_| ())?;
        for remedy in [LIMPING, CONDEMNED] {
            match Self::open_as_it_is(Folder::open(folder)?, options.clone(), schema.clone()) {
                Err(Error::Damaged(reason)) => {
                    tracing::error!(%reason, remedy, "the database is damaged");
                    Folder::open(folder)?.mark(remedy)?;
                }
                opened => return opened,
            }
        }
        Self::open_as_it_is(Folder::open(folder)?, options, schema)
    }

    /// Removes the rows, large values and key of a closed store that was never finished, and no other file.
    pub fn discard(folder: &Path) -> Result<()> {
        let folder = Folder::lock(folder)?;
        folder.unmark(KEY_FILE)?;
        for directory in [folder.rows(), folder.blobs()] {
            if directory.exists() {
                std::fs::remove_dir_all(directory)?;
            }
        }
        folder.sync()
    }

    /// Has the next opening draw another key, so that each copy of the folder is a node of its own. It is for a store
    /// that no peer has met, and that is about to be closed.
    pub fn forget_key(&self) -> Result<()> {
        let (engine, mut writes) = (&self.shared.engine, Writes::default());
        let _lock = self.shared.commit_lock.lock();
        writes.delete(keys::KEY);
        engine.write(writes)?;
        engine.folder.unmark(KEY_FILE)
    }

    pub(crate) fn open_as_it_is(
        folder: Folder,
        options: Options,
        schema: Arc<dyn Schema>,
    ) -> Result<Self> {
        let mut random = options
            .seed
            .map_or_else(StdRng::from_os_rng, StdRng::seed_from_u64);
        let engine = Arc::new(salvage::open_or_replace(folder, &options)?);
        let Loaded {
            key,
            facts,
            recent,
            borders,
            epoch,
            next_note,
        } = load(&engine, schema, &mut random, &options)?;
        engine.look_at_room();
        let writers = Writers::new(key.id(), random.random());
        let snapshot = Snapshot::new(&engine, facts);
        let shared = Arc::new(Shared {
            deferred_compaction: DeferredCompaction::default(),
            current: RwLock::new(snapshot),
            scratch: Scratch::new(engine.scratch(), options.run_bytes()),
            engine,
            options,
            key,
            writers: RwLock::new(writers),
            commit_lock: Mutex::new(CommitLock {
                written: Written::default(),
                writable: ScopeSet::Everything,
            }),
            large_turn: Mutex::default(),
            medium_turn: Mutex::default(),
            busy_tables: Mutex::new(BusyTables::NONE),
            large_merges: RwLock::default(),
            brake: Brake::default(),
            pause: Default::default(),
            note_numbers: AtomicU64::new(next_note),
            recent: Mutex::new(recent),
            listeners: RwLock::default(),
        });
        let (queue, clock, gate, salvage_turn) = Default::default();
        let store = Self {
            pipeline: Pipeline::load(&shared, borders)?,
            shared,
            queue,
            clock,
            peer_clocks: PeerClocks::default(),
            undecided: Undecided::default(),
            row_ids: Arc::new(Mutex::new(RowIds::new(epoch, random.random()))),
            used_numbers: Arc::default(),
            untrimmed_footprints: Untrimmed::default(),
            gate,
            before_merge: OnceLock::new(),
            after_merge: OnceLock::new(),
            running_merges: Default::default(),
            first_meetings: Default::default(),
            own_merges: AtomicU64::new(0),
            survey_turn: Mutex::default(),
            salvage_turn,
            follows_holes: AtomicBool::new(false),
            holes_turn: Mutex::default(),
            intake: Default::default(),
            salvage_lacked_room: AtomicBool::new(false),
            is_closed: false.into(),
        };
        survey_after_crash(&store);
        if let Err(error) = store.list_end_in_doubt() {
            tracing::warn!(%error, hint = "test the disk", "the last commits may be lost, which the next start will list");
        }
        Ok(store)
    }
}
