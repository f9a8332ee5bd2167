//! Deciding when this node moves closed rows. The move itself is a commit (`database/transaction/rescoping.rs`).
//!
//! Nothing is stored: what is left to do follows from the store, so a crash or a new owner costs only time.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::{NodeId, ScopeSet};
use siding_values::Result;

use super::roll_call;
use super::safeguard::Safeguard;
use crate::database::Database;
use crate::database::transaction::Isolation;
use crate::database::upkeep::Upkeep;
use crate::derive::closing::{closed_rows, has_open_rows, rule_chain, tables_with_closed_rows};
use crate::errors::{from_members, from_store};
use crate::ownership::is_passing;
use crate::read::locator::Locator;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;

/// A merge's acknowledgement does not wait for a larger move than this.
const ROWS_AFTER_MERGE_MAX: usize = 10_000;

/// How long the move waits for a table's lock, and so how long it may keep the writers behind it waiting in vain.
const LOCK_PATIENCE_AFTER_MERGE: Duration = Duration::from_millis(200);
const LOCK_PATIENCE: Duration = Duration::from_secs(1);

/// How long it waits for a second depot to say that it has the rows.
const VOUCHER_PATIENCE: Duration = Duration::from_secs(1);
/// How long the end of a backup waits for an attempt that is under way.
const TURN_PATIENCE_AFTER_BACKUP: Duration = Duration::from_secs(10);

/// Rows can stay closed for weeks. After an attempt that was not brief and has left some, the next waits in proportion.
const BRIEF_ATTEMPT: Duration = Duration::from_millis(100);
const REST_PER_ATTEMPT: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    /// A merge is waiting to be acknowledged, so `siding.wait_for_sync` covers what is done now.
    AfterMerge,
    /// The same for `siding backup`, which is rare enough to end a rest.
    AfterBackup,
    AtLeisure,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Progress {
    /// All has moved that can without a repair.
    Done,
    /// It is up to other nodes.
    Waiting,
    /// It is up to the operator, who must make a backup.
    NeedsBackup,
    /// It should be tried again soon, even if the store does not change.
    PutOff,
}

#[derive(Default)]
pub(crate) struct Mover {
    /// Held throughout an attempt.
    resting_until: Mutex<Option<Instant>>,
    /// Whether that is a large move, whose end no merge should wait for at all.
    is_large: AtomicBool,
    /// A member that was awaited at the last attempt. While it still is, a merge need not look at the 3,000 others.
    awaited: Mutex<Option<NodeId>>,
    pub safeguard: Safeguard,
}

impl Mover {
    pub(crate) fn move_rows(
        &self,
        database: &Arc<Database>,
        occasion: Occasion,
    ) -> Result<Progress> {
        let stored = database.store().snapshot();
        if tables_with_closed_rows(&stored)?.is_empty() {
            return Ok(Progress::Done);
        } else if *stored.holdings() != ScopeSet::Everything
            || database.schema_owner()? != Some(database.store().node())
        {
            return Ok(Progress::Waiting);
        }
        if occasion != Occasion::AtLeisure && self.is_large.load(Ordering::Relaxed) {
            return Ok(Progress::PutOff);
        } else if occasion == Occasion::AfterMerge && self.is_still_waiting(&stored)? {
            return Ok(Progress::Waiting);
        }
        let began = Instant::now();
        let turn = if occasion == Occasion::AfterBackup {
            self.resting_until.try_lock_for(TURN_PATIENCE_AFTER_BACKUP)
        } else {
            let turn = self.resting_until.try_lock_for(BRIEF_ATTEMPT);
            turn.filter(|until| until.is_none_or(|it| it <= began))
        };
        let Some(mut resting_until) = turn else {
            return Ok(Progress::PutOff);
        };
        let outcome = match self.attempt(database, occasion) {
            Err(error) if is_passing(&error) => Ok(Progress::PutOff),
            outcome => outcome,
        };
        self.is_large.store(false, Ordering::Relaxed);
        let has_left_some = !tables_with_closed_rows(&database.store().snapshot())?.is_empty();
        if has_left_some && began.elapsed() > BRIEF_ATTEMPT {
            *resting_until = Some(Instant::now() + began.elapsed() * REST_PER_ATTEMPT);
        }
        outcome
    }

    fn is_still_waiting(&self, stored: &siding_store::Snapshot) -> Result<bool> {
        let Some(node) = *self.awaited.lock() else {
            return Ok(false);
        };
        for table in tables_with_closed_rows(stored)? {
            if roll_call::awaited(stored, &table, vec![node])?.is_empty() {
                return Ok(false);
            }
        }
        let member = Roster::new(stored).member(node).map_err(from_members)?;
        Ok(member.is_some_and(|it| it.shut_out.is_none()))
    }

    fn attempt(&self, database: &Arc<Database>, occasion: Occasion) -> Result<Progress> {
        let interrupt = database.checker.interrupt();
        roll_call::become_caller(database.store())?;
        let stored = database.store().snapshot();
        let tables = self.answered_tables(database, &stored)?;
        if tables.is_empty() {
            return Ok(Progress::Waiting);
        }
        let mut rows = tables.iter().flat_map(|it| closed_rows(&stored, it.oid));
        let is_large = rows.nth(ROWS_AFTER_MERGE_MAX).is_some();
        self.is_large.store(is_large, Ordering::Relaxed);
        let patience = match occasion {
            Occasion::AfterMerge | Occasion::AfterBackup if is_large => {
                return Ok(Progress::PutOff);
            }
            Occasion::AfterMerge => LOCK_PATIENCE_AFTER_MERGE,
            Occasion::AfterBackup | Occasion::AtLeisure => LOCK_PATIENCE,
        };
        // Rows that cannot move must not cost the writers a lock at every attempt.
        let snapshot = &Snapshot::committed(stored.clone(), interrupt, None);
        if !can_any_move(snapshot, &tables)? {
            return Ok(Progress::Done);
        }
        // They have come no later than the answers, and must move with their parents.
        let mut draft = database.store().draft(&stored);
        draft.skip_gate();
        Upkeep { snapshot }.close_late_children(&tables, &mut draft)?;
        database.store().commit(draft).map_err(from_store)?;
        let descends = |table: &Arc<Table>| {
            rule_chain(snapshot.catalog(), table)
                .any(|it| tables.iter().any(|parent| parent.oid == it.oid))
        };
        let answered = self.answered_tables(database, &database.store().snapshot())?;
        let mut tables = Vec::from_iter(answered.into_iter().filter(descends));
        let answered_count = tables.len();
        let safe = self
            .safeguard
            .keep_safe(database, &mut tables, VOUCHER_PATIENCE)?;
        let progress = if tables.len() == answered_count {
            Progress::Done
        } else if !database.other_full_depots()?.is_empty() {
            // Nothing changes here when that has the rows.
            Progress::PutOff
        } else {
            Progress::NeedsBackup
        };
        if tables.is_empty() {
            return Ok(progress);
        }

        let connection = database.connect();
        connection.interrupt().set_lock_timeout(Some(patience));
        let transaction = connection.begin(Isolation::ReadCommitted);
        if !transaction.try_hold_schema()? {
            return Ok(Progress::PutOff);
        }
        transaction.lock_for_move(&tables)?;
        // A rule may have been taken back meanwhile, and been given again.
        let mut answered = self.answered_tables(database, &database.store().snapshot())?;
        answered.retain(|table| tables.iter().any(|locked| locked.oid == table.oid));
        transaction.commit_move(&answered, safe)?;
        Ok(progress)
    }

    /// The tables whose closed rows no other member writes any more.
    fn answered_tables(
        &self,
        database: &Database,
        stored: &siding_store::Snapshot,
    ) -> Result<Vec<Arc<Table>>> {
        // They are read after the answers, so each newcomer is among them that a node let in before it answered.
        let (members, mut answered) = (database.other_members()?, Vec::new());
        let (catalog, mut held_up) = (Database::catalog_of(stored), Vec::new());
        for table in tables_with_closed_rows(stored)? {
            match roll_call::awaited(stored, &table, members.clone())?.pop() {
                Some(member) => {
                    *self.awaited.lock() = Some(member);
                    held_up.extend(rule_chain(catalog, &table).map(|it| it.oid));
                }
                None => answered.push(table),
            }
        }
        // An open row is closed in one transaction with its children, so it does not move without them.
        answered.retain(|it| !(held_up.contains(&it.oid) && has_open_rows(catalog, it)));
        Ok(answered)
    }
}

fn can_any_move(snapshot: &Snapshot, tables: &[Arc<Table>]) -> Result<bool> {
    let mut locator = Locator::new(snapshot.catalog(), snapshot, Default::default());
    locator.leaving = tables.iter().map(|table| table.oid).collect();
    for table in tables {
        for key in closed_rows(&snapshot.stored, table.oid) {
            snapshot.check_interrupt()?;
            if locator.can_leave(table, key?.row)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
