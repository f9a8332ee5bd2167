//! Transactions: their snapshots, savepoints and ends.
//!
//! A transaction changes nothing that others can see until it commits, when all of its writes go to the store as one
//! draft. Until then it keeps others out with locks, and checks constraints against the newest committed rows.
//!
//! A statement runs like this: `catalog()`, bind, `lock_table` for each table (and bind again if `catalog()` then has
//! another version), `snapshot()`, `start_writing()`, scans and writes, `check_constraints()`.

mod ageing;
mod attachments;
pub(crate) mod authorship;
mod change_type;
mod client_copies;
mod columns;
pub(super) mod commit;
mod constraints;
mod copies;
mod copy_records;
mod define;
mod departed_rows;
mod dismiss_updates;
pub(crate) mod doubts;
mod dumped_children;
mod earlier_rows;
mod load;
mod local_tables;
mod locking;
pub(crate) mod masked_values;
mod merged_rows;
mod merges;
mod numbering;
mod parents;
mod policies;
mod priority;
mod private_rows;
mod recheck;
mod removed_rows;
mod renumber;
mod repair;
mod replication;
mod rescoping;
mod restoring;
mod rights;
mod rows;
mod schema_right;
mod set_aside;
mod shared_copies;
mod twins;
mod undo;
mod unique;
mod validate;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use siding_values::{Result, bail};

pub use attachments::Attachment;
pub use change_type::Using;
pub(crate) use client_copies::FirstReads;
pub use constraints::{DueChecks, PendingChecks};
pub(crate) use copies::{CopiedVectors, SessionCopies};
pub use copies::{Copying, Flow, Showing};
pub use locking::{Locked, LockedRow};
pub(crate) use merges::LocalCommits;
pub use rows::SetColumns;
pub use undo::{Undo, unknown_transaction};

use self::commit::Sweep;
use self::constraints::{Check, Timing};
use self::copies::Copies;
use self::merges::Sight;
use self::renumber::Renumbered;
use self::repair::Dismissal;
use self::schema_right::SchemaRight;
use super::Database;
use super::connection::Connection;
use super::locks::Target;
use super::touches::Watcher;
use crate::derive::catalog_of;
use crate::read::locator::KnownParents;
use crate::read::serializable::Participant;
use crate::read::snapshot::{Host, Reader, Snapshot};
use crate::read::writes::Tick;
use crate::schema::catalog::stored::Cells;
use crate::schema::catalog::{Catalog, Oid};
use crate::sequences::Restart;

/// Among one node's sessions. Between nodes, the merge rule applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// A transaction. Dropping it rolls it back. After an error, roll it back whole or to a savepoint.
pub struct Transaction {
    connection: Connection,
    reader: Arc<Reader>,
    /// Never held while waiting or while an expression runs, since either may come back here.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Where its writes begin among the connection's.
    start: Tick,
    isolation: Isolation,
    has_read: bool,
    is_over: bool,
    /// Whether its commit has begun, which takes the rows as they were written, even those that a peer has deleted since.
    is_writing_out: bool,
    /// The sequence of the first snapshot that it has taken.
    first_sequence: Option<u64>,
    /// `session_replication_role = replica`.
    is_replica: bool,
    /// See `restoring.rs`.
    is_restoring: bool,
    is_dumping: bool,
    /// The tables that it may not restore, since its role does not own them.
    others_tables: Vec<Oid>,
    /// What the labels of the tables that it has restored rows to say of those.
    dumped_scopes: BTreeMap<Oid, dumped_children::DumpedScopes>,
    /// Whether policies have limited one of its statements.
    is_under_policies: bool,
    /// How many advisory locks it has taken for itself.
    advisory_locks: usize,
    /// The one snapshot of a transaction above READ COMMITTED.
    pinned: Option<siding_store::Snapshot>,
    /// The tables that the latest statement reads.
    expected_reads: Vec<Oid>,
    sight: Sight,
    held_rows: departed_rows::HeldRows,
    copies: Copies,
    participant: Option<Arc<Participant>>,
    watcher: Option<Watcher>,
    /// No constraint was checked against an older snapshot than this.
    first_checked: Option<siding_store::Snapshot>,
    /// In the order in which they were taken, each with its mode's bit.
    locks: Vec<(Target, u8)>,
    /// Tables that no other transaction can write, so their rows and keys need no locks. With the place in `locks`.
    exclusive: Vec<(Oid, usize)>,
    checks: Vec<Check>,
    /// While there is a list, new unique keys go there unchecked: each row with its table and the index.
    postponed_keys: Option<Vec<unique::PostponedKey>>,
    load: Option<Box<load::Load>>,
    timing: Timing,
    definitions: Vec<(Tick, Oid, Cells)>,
    schema_right: SchemaRight,
    rights: crate::rights::RightsChange,
    /// The children that an action of each foreign key has left to its parent's twin.
    left_to_twins: foldhash::HashSet<(Oid, siding_store::RowId)>,
    /// Those in doubt that a cascade is about to give a new key, which says nothing of whose they are.
    following_in_doubt: foldhash::HashSet<(Oid, siding_store::RowId)>,
    /// When each statement of DDL ran, in the order of their ends.
    ddl_statements: Vec<std::ops::Range<Tick>>,
    /// The catalog with `definitions`, and the version of the one that it was made from.
    catalog: Option<(u64, Arc<Catalog>)>,
    sweeps: Vec<(Tick, Sweep)>,
    rescoping: rescoping::Rescoping,
    dismissed: Vec<(Tick, Dismissal)>,
    /// The rows that it has deleted along with the one for which they were set aside.
    hidden_deletes: BTreeMap<siding_store::RowId, (Tick, set_aside::Cause)>,
    undone: undo::UndoRecords,
    /// Those whose state the commit must take to other nodes.
    sequences: BTreeSet<Oid>,
    restarts: Vec<(Tick, Oid, Restart)>,
    /// Those of the innermost statement that writes, by sequence.
    batches: std::collections::BTreeMap<Oid, crate::sequences::Batch>,
    /// Keys and values of the node's own, to be stored with the commit.
    local: Vec<(Vec<u8>, Vec<u8>)>,
    parents: KnownParents,
    renumbered: Renumbered,
    /// The stored rows that its foreign keys were found to point to.
    referred_to: Vec<siding_store::RowKey>,
    /// Where the cells were of the rows that it locked. A merge may have replaced them since.
    locked_cells: siding_store::DotSet,
    urgency: priority::Urgency,
    /// The rows that had changed when it locked them, each with the store's sequence number at that time.
    followed_rows: BTreeMap<siding_store::RowId, u64>,
    /// The rows that its queries have locked `FOR UPDATE`.
    held_for_update: Vec<siding_store::RowId>,
    /// Whether the commit leaves work for the checker, as a merge does: a conflict, or a child that has to move.
    keeps_notes: bool,
    /// Whether the node is in a fleet with others, once that has been asked.
    has_peers: Option<bool>,
    /// What it has set out to write, if this node is strict.
    attempt: Option<siding_store::Attempt>,
    /// The part of that which no savepoint takes back.
    kept_attempt: Option<siding_store::Attempt>,
    warnings: Vec<String>,
}

/// A point to roll back to. It needs no releasing.
#[derive(Clone, Debug)]
pub struct Savepoint {
    tick: Tick,
    locks: usize,
    timing: Timing,
    attempt: Option<siding_store::Attempt>,
}

impl Transaction {
    pub(crate) fn new(connection: Connection, isolation: Isolation) -> Self {
        let (database, interrupt) = (
            Some(Arc::clone(&connection.0.database) as Arc<dyn Host>),
            Arc::clone(connection.interrupt()),
        );
        let interpreter = connection.0.database.checker.interpreter();
        let reader = Arc::new(Reader {
            database,
            interpreter,
            interrupt,
            ..Reader::default()
        });
        let start = connection.0.state.lock().tick;
        Self {
            connection,
            reader,
            state: Mutex::new(State {
                start,
                isolation,
                ..State::default()
            }),
        }
    }

    /// Rolls back unless the transaction is over, and becomes the connection's next one. A procedure commits while its
    /// callers still hold this value.
    pub fn begin_again(&self, isolation: Isolation) {
        self.roll_back();
        self.reader.built.clear();
        let start = self.connection.0.state.lock().tick;
        *self.state.lock() = State {
            start,
            isolation,
            ..State::default()
        };
    }

    fn start(&self) -> Tick {
        self.state.lock().start
    }

    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    /// [`Self::catalog`], with the temporary objects of the other connections if those could use one of `objects`.
    pub fn catalog_with_all_users_of(&self, objects: &[Oid]) -> Arc<Catalog> {
        let catalog = self.catalog();
        if objects
            .iter()
            .all(|oid| crate::schema::catalog::identity::is_temporary(*oid))
        {
            return catalog;
        }
        let theirs = self.connection.0.temporary_objects_of_others();
        if theirs.is_empty() {
            return catalog;
        }
        Arc::new(catalog.with(theirs.iter().map(|(oid, cells)| (*oid, cells))))
    }

    fn database(&self) -> &Database {
        &self.connection.0.database
    }

    pub fn isolation(&self) -> Isolation {
        self.state.lock().isolation
    }

    /// Fails with 25001 once a snapshot was taken.
    pub fn set_isolation(&self, isolation: Isolation) -> Result<()> {
        let mut state = self.state.lock();
        if state.has_read && state.isolation != isolation {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            );
        }
        state.isolation = isolation;
        Ok(())
    }

    /// The committed schema, with this transaction's changes and the connection's temporary objects. It is the
    /// newest, unless a peer has changed it after the transaction's one snapshot.
    pub fn catalog(&self) -> Arc<Catalog> {
        let committed = self.connection.0.with_temporary(self.stored_catalog());
        let state = &mut *self.state.lock();
        if state.definitions.is_empty() {
            return committed;
        }
        state
            .catalog
            .take_if(|(version, _)| *version != committed.version());
        let changes = state
            .definitions
            .iter()
            .map(|(_, oid, cells)| (*oid, cells));
        Arc::clone(
            &state
                .catalog
                .get_or_insert_with(|| (committed.version(), Arc::new(committed.with(changes))))
                .1,
        )
    }

    /// What a statement that starts now reads: this transaction's writes so far, and none that follow.
    pub fn snapshot(&self) -> Snapshot {
        let mut state = self.state.lock();
        let pins = !std::mem::replace(&mut state.has_read, true)
            && state.isolation != Isolation::ReadCommitted;
        if pins {
            let is_serializable = state.isolation == Isolation::Serializable;
            state.participant = is_serializable.then(|| Arc::new(self.database().history.join()));
            state.watcher = Some(self.database().touches.watch());
        }
        let pinned = state.pinned.clone();
        drop(state);
        let stored = pinned.unwrap_or_else(|| self.stored_without_doubt());
        let state = &mut *self.state.lock();
        if pins {
            state.sight.schema = Some(Arc::clone(catalog_of(&stored)));
            state.pinned = Some(stored.clone());
        }
        let dismissed = state
            .dismissed
            .iter()
            .map(|(_, dismissal)| dismissal.key.row)
            .collect();
        let snapshot = Snapshot {
            is_pinned: state.pinned.is_some(),
            participant: state.participant.clone(),
            dismissed,
            ..self.overlay_in(state, stored)
        };
        let began = state.first_sequence.unwrap_or_default();
        state.held_rows.look_in(&snapshot.stored, began);
        snapshot
    }

    /// Has a transaction that is yet to read, and will not write, see the rows of `stored`.
    pub fn read_as_of(&self, stored: &siding_store::Snapshot) {
        let mut state = self.state.lock();
        assert!(!state.has_read, "a transaction keeps its first snapshot");
        state.has_read = true;
        state.sight.schema = Some(Arc::clone(catalog_of(stored)));
        state.pinned = Some(stored.clone());
    }

    /// The newest committed rows with this transaction's writes, whatever the isolation. Constraints hold for these.
    fn latest(&self) -> Snapshot {
        let stored = self.stored();
        let state = &mut *self.state.lock();
        state.first_checked.get_or_insert_with(|| stored.clone());
        self.overlay_in(state, stored)
    }

    /// The transaction's own view, if that can be older than [`Self::latest`].
    fn pinned(&self) -> Option<Snapshot> {
        let state = &mut *self.state.lock();
        let stored = state.pinned.clone()?;
        Some(Snapshot {
            is_pinned: true,
            ..self.overlay_in(state, stored)
        })
    }

    /// The rows of `stored` with this transaction's writes.
    fn overlay(&self, stored: siding_store::Snapshot) -> Snapshot {
        self.overlay_in(&mut self.state.lock(), stored)
    }

    fn overlay_in(&self, state: &mut State, stored: siding_store::Snapshot) -> Snapshot {
        let first_sequence = *state.first_sequence.get_or_insert(stored.sequence());
        let follows_merges = state.isolation == Isolation::ReadCommitted && !state.is_writing_out;
        let connection = self.connection.0.state.lock();
        let (writes, reader) = (Arc::clone(&connection.writes), Arc::clone(&self.reader));
        Snapshot {
            stored,
            is_pinned: false,
            writes,
            tick: connection.tick,
            follows_merges_after: follows_merges.then_some(first_sequence),
            reader,
            participant: None,
            dismissed: Vec::new(),
        }
    }

    /// Whether anything was committed after `snapshot` was taken.
    fn is_outdated(&self, snapshot: &Snapshot) -> bool {
        self.stored().sequence() != snapshot.stored.sequence()
    }

    pub fn savepoint(&self) -> Savepoint {
        let state = self.state.lock();
        Savepoint {
            tick: self.connection.0.state.lock().tick,
            locks: state.locks.len(),
            timing: state.timing.clone(),
            attempt: state.attempt,
        }
    }

    /// A strict commit will not vouch for the writes that were attempted since the savepoint.
    pub fn withdraw_attempts_since(&self, savepoint: &Savepoint) {
        let state = &mut *self.state.lock();
        state.attempt = savepoint.attempt.max(state.kept_attempt);
    }

    /// A strict commit will vouch for the writes that were attempted so far, whatever is rolled back later.
    pub fn keep_attempts(&self) {
        let state = &mut *self.state.lock();
        state.kept_attempt = state.attempt;
    }

    /// Undoes writes, schema changes and locks. The savepoint stays good; later ones do not.
    pub fn roll_back_to(&self, savepoint: &Savepoint) {
        let tick = savepoint.tick;
        self.connection.0.roll_back(tick);
        let mut state = self.state.lock();
        state.load = None;
        state.held_rows.roll_back(savepoint.locks);
        while state.checks.pop_if(|check| check.tick >= tick).is_some() {}
        while state.definitions.pop_if(|(at, ..)| *at >= tick).is_some() {
            state.catalog = None;
        }
        state.ddl_statements.retain(|ticks| ticks.end <= tick);
        state.sweeps.retain(|(at, _)| *at < tick);
        state.dismissed.retain(|(at, _)| *at < tick);
        state.hidden_deletes.retain(|_, (at, _)| *at < tick);
        state.rescoping.private_writes.retain(|it| it.tick < tick);
        state.undone.roll_back(tick);
        self.reader.dismissed_updates.lock().roll_back(tick);
        state.restarts.retain(|(at, ..)| *at < tick);
        state.timing = savepoint.timing.clone();
        drop(state);
        self.forget_parents();
        self.release_locks_from(savepoint.locks);
    }

    /// Warnings for the client that have come up since the last call.
    pub fn take_warnings(&self) -> Vec<String> {
        std::mem::take(&mut self.state.lock().warnings)
    }

    /// Does nothing the second time, so that a transaction that is still held leaves its successor alone.
    fn end(&self, is_committed: bool) {
        if std::mem::replace(&mut self.state.lock().is_over, true) {
            return;
        }
        self.pass_on_locks_for_update(is_committed);
        // First, since freeing a large transaction's memory takes a while.
        self.release_locks_from(0);
        self.release_schema();
        *self.connection.interrupt().waited.lock() = std::time::Duration::ZERO;
        if !is_committed {
            self.connection.0.roll_back(self.start());
        }
        self.remember_first_reads();
        self.connection.0.end_transaction();
        self.reader.first_uses.lock().clear();
        self.show_hidden_rows(false);
        self.reader.names.lock().clear();
        self.reader.dismissed_updates.lock().roll_back(0);
        let mut state = self.state.lock();
        *state = State {
            is_over: true,
            isolation: state.isolation,
            ..State::default()
        };
    }

    /// Ends the transaction and undoes it, as dropping it does.
    pub fn roll_back(&self) {
        self.end(false);
    }
}

impl Drop for Transaction {
    fn drop(&mut self) {
        self.roll_back();
    }
}
