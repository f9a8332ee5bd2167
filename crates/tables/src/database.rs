//! What all connections of a node share.

pub(crate) mod carrying;
pub(crate) mod checker;
pub(crate) mod connection;
mod earlier_releases;
pub(crate) mod earlier_rows;
pub(crate) mod locks;
mod merged_migrations;
pub(crate) mod moving;
mod past_locks;
pub(crate) mod retiring;
pub(crate) mod touches;
pub(crate) mod transaction;
pub(crate) mod upkeep;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::{NodeId, ScopeSet, Store};
use siding_values::{Result, bail, error};

use self::checker::Checker;
use self::connection::{Connection, Shared};
use self::locks::{ListedLock, Locks, Owner};
use self::moving::{Mover, RollCall};
use self::touches::Touches;
use self::transaction::{CopiedVectors, LocalCommits};
use crate::derive::{StoredSchema, closing};
use crate::errors::from_members;
use crate::interpreter::Interpreter;
use crate::interrupt::Interrupt;
use crate::ownership::Ownership;
use crate::read::sample::Samples;
use crate::read::serializable::History;
use crate::read::snapshot::Host;
use crate::schema::catalog::{Catalog, Oid, identity};
use crate::sequences::{EarlierCounts, Sequences};

/// A node's tables.
pub struct Database {
    store: Arc<Store>,
    pub(crate) locks: Locks,
    past_locks: parking_lot::Mutex<past_locks::PastLocks>,
    pub(crate) history: Arc<History>,
    pub(crate) touches: Arc<Touches>,
    pub(crate) local_commits: LocalCommits,
    pub(crate) copied_vectors: CopiedVectors,
    samples: Samples,
    pub(crate) sequences: Arc<Sequences>,
    pub(crate) checker: Checker,
    pub(crate) roll_call: RollCall,
    pub(crate) mover: Mover,
    pub(crate) ownership: Arc<Ownership>,
    /// The memory that uncommitted writes and temporary tables take, and may take.
    pending_bytes: AtomicUsize,
    pending_bytes_max: AtomicUsize,
    connections: AtomicU32,
    /// Those that have had temporary objects, by their ids.
    pub(crate) with_temporary_objects: Mutex<BTreeMap<Owner, Weak<Shared>>>,
    temporary_objects: AtomicU32,
}

impl Database {
    /// The schema to open the store with.
    pub fn empty_schema() -> Arc<dyn siding_store::Schema> {
        Arc::new(StoredSchema::empty())
    }

    /// The schema that a snapshot of the store has.
    pub fn catalog_of(snapshot: &siding_store::Snapshot) -> &Catalog {
        StoredSchema::catalog_of(&**snapshot.schema())
    }

    pub fn new(store: Arc<Store>) -> Result<Arc<Self>> {
        crate::derive::unreadable::load(&store.snapshot())?;
        crate::derive::failures::load(&store.snapshot())?;
        closing::Signs::load(&store.snapshot())?;
        let sequences = Arc::new(Sequences::new(&store));
        let ownership = Arc::new(Ownership::new(&store));
        let database = Arc::new(Self {
            locks: Locks::default(),
            past_locks: Default::default(),
            history: Arc::default(),
            touches: Arc::default(),
            local_commits: LocalCommits::default(),
            copied_vectors: CopiedVectors::default(),
            samples: Samples::default(),
            roll_call: RollCall::default(),
            mover: Mover::default(),
            checker: Checker::new(&store, &sequences, &ownership),
            ownership,
            sequences,
            pending_bytes: AtomicUsize::new(0),
            pending_bytes_max: AtomicUsize::new(usize::MAX),
            connections: AtomicU32::new(0),
            with_temporary_objects: Mutex::default(),
            // A view or a default can outlast the temporary sequence that it names by OID, and reaches other nodes.
            // It must not come to mean some session's object there, or here after a restart.
            temporary_objects: AtomicU32::new(rand::random()),
            store,
        });
        if let Some(earlier) = EarlierCounts::read(&database.store)? {
            let transaction = database.connect().begin(crate::Isolation::ReadCommitted);
            transaction.take_over_sequences(earlier)?;
        }
        if let Err(error) = earlier_releases::mend_rows(&database.store) {
            tracing::warn!(
                "the rows of an earlier release will be looked through again at the next start: {error}"
            );
        }
        Ok(database)
    }

    /// To be called at the start of a node that is set up for peers, before any sequence is used. If
    /// it is alone and its folder is a copy, its 64-bit sequences then leap, since the original may
    /// have had peers and gone on counting.
    pub fn expect_peers(&self) {
        self.sequences.expect_peers();
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    pub fn connect(self: &Arc<Self>) -> Connection {
        Connection::new(
            Arc::clone(self),
            self.connections.fetch_add(1, Ordering::Relaxed),
        )
    }

    /// The [ids](Connection::id) of the connections whose locks a connection is waiting for.
    pub fn blockers_of(&self, connection: u32) -> Vec<u32> {
        self.locks.blockers_of(connection)
    }

    /// The locks on this catalog's relations, the advisory locks, and all waits.
    pub fn list_locks(&self, catalog: &Catalog) -> Vec<ListedLock> {
        self.locks.list(catalog)
    }

    /// For a clean stop: saves where sequences stand, so that they go on without a gap, and ends background work.
    pub fn close(&self) {
        self.checker.stop();
        if let Err(error) = self.sequences.save_exactly(&self.store) {
            tracing::warn!("sequences will skip some values at the next start: {error}");
        }
    }

    /// Starts looking into what merges leave behind, until this is closed or dropped. Some of that takes SQL: giving
    /// late rows a volatile default, and holding rows to checks that call users' functions.
    pub fn start_upkeep(self: &Arc<Self>, interpreter: Arc<dyn Interpreter>) -> Result<()> {
        self.ownership.start(Arc::clone(&interpreter));
        self.checker.start(Arc::downgrade(self), interpreter)
    }

    /// To be called before a backup takes its snapshot.
    pub fn prepare_backup(&self) {
        self.checker.prepare_backup();
    }

    /// Those of the [other members](Self::other_members) that hold every scope.
    pub(crate) fn other_full_depots(&self) -> Result<Vec<NodeId>> {
        let (roster, mut depots) = (Roster::new(&self.store.snapshot()), Vec::new());
        for node in self.other_members()? {
            let member = roster.member(node).map_err(from_members)?;
            if member.is_some_and(|it| it.holdings == ScopeSet::Everything) {
                depots.push(node);
            }
        }
        Ok(depots)
    }

    /// The other nodes that may still write.
    pub(crate) fn other_members(&self) -> Result<Vec<NodeId>> {
        let is_in_fleet = Roster::new(&self.store.snapshot()).is_larger_than(1);
        let Some(interpreter) = self.checker.interpreter().filter(|_| is_in_fleet) else {
            return Ok(Vec::new());
        };
        let mut members = interpreter.members()?;
        // A list that cannot be read is empty, and must not pass for that of a lone node.
        if !members.contains(&self.store.node()) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "this node is not a member of its fleet"
            );
        }
        members.retain(|member| *member != self.store.node());
        Ok(members)
    }

    /// The full depot that owns the schema, as far as this node has heard.
    pub fn schema_owner(&self) -> Result<Option<NodeId>> {
        self.ownership.owner()
    }

    /// Makes this node the owner of the schema, by force if the right does not come soon.
    /// A `record` for the local key space goes into the same commit.
    pub fn take_schema(
        &self,
        interrupt: &Interrupt,
        record: Option<&siding_members::Rider>,
    ) -> Result<()> {
        self.require_schema_rights()?;
        self.ownership.take(interrupt, record)
    }

    /// Does at once what is otherwise done in the background: looks into all that merges have left to look into.
    /// No query needs this to be right.
    pub fn settle(&self) -> Result<()> {
        self.checker.settle()
    }

    /// Limits the memory of all uncommitted writes and temporary tables.
    pub fn limit_pending_writes(&self, bytes: usize) {
        self.pending_bytes_max.store(bytes, Ordering::Relaxed);
    }

    /// Records that a connection's writes have gone from one size to another, and fails if that is too much.
    pub(crate) fn resize_pending_writes(&self, from: usize, to: usize) -> Result<()> {
        let change = to.wrapping_sub(from);
        let total = self
            .pending_bytes
            .fetch_add(change, Ordering::Relaxed)
            .wrapping_add(change);
        let limit = self.pending_bytes_max.load(Ordering::Relaxed);
        if to > from && total > limit {
            let error = error!(
                OUT_OF_MEMORY,
                "uncommitted writes have reached this node's limit of {} MB",
                limit >> 20
            );
            return Err(error.with_hint("Split the work into several transactions."));
        }
        Ok(())
    }

    pub(crate) fn new_temporary_oid(&self) -> Oid {
        identity::temporary_oid(self.temporary_objects.fetch_add(1, Ordering::Relaxed))
    }

    pub(crate) fn require_schema_rights(&self) -> Result<()> {
        let member = Roster::new(&self.store.snapshot())
            .local()
            .map_err(from_members)?;
        if member.is_some_and(|member| !member.may_change_schema()) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied: this node may not change the schema; make the change on a depot that holds everything"
            );
        }
        Ok(())
    }
}

impl Host for Database {
    fn store(&self) -> &Store {
        &self.store
    }

    fn samples(&self) -> &Samples {
        &self.samples
    }

    fn hurry_checker(&self) {
        self.checker.hurry();
    }

    fn review_suspects(&self) {
        self.checker.review_suspects();
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        self.close();
    }
}
