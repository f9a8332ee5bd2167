//! Sequences that count 1, 2, 3 on a lone node, and do not collide among thousands that are offline.
//!
//! `schema/shares/layout.rs` divides the values among the nodes, `count.rs` walks through one node's share, and
//! `schema/shares/loans.rs` tops that up. `setval.rs` and `floors.rs` keep all nodes above the keys that an
//! application chose itself. `running.rs` keeps a node from walking over the same values twice:
//!
//! - **After a crash.** The count is saved in a local key, some values ahead.
//! - **With 64 bits,** each run of a node begins with a random leap.
//! - **With fewer** there is no room for that. A directory that was restored or cloned moves away
//!   from where its original counts, and lends from another bank. Each node also leaves `marks.rs`
//!   with its peers, and passes over whatever a merge shows that it has used before.
//! - **Whatever the count says,** a value of a lane that is already a key here is passed over (`held.rs`).
//!
//! `nextval` waits for a peer only when the node has no value left.

mod columns;
mod count;
mod floors;
mod format_2;
mod held;
mod inheritance;
mod marks;
mod running;
mod setval;
#[cfg(test)]
mod tests;
mod unindexed;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::{Attempt, RowKey, Store, WriteSet};
use siding_values::Result;

pub(crate) use self::columns::Columns;
pub(crate) use self::count::Position;
pub(crate) use self::format_2::EarlierCounts;
use self::held::Rows;
pub(crate) use self::held::index_on;
use self::inheritance::Inheritance;
use self::running::{News, Next, Running};
pub(crate) use self::setval::Keys;
use self::setval::Setting;
use crate::derive::StoredSchema;
use crate::errors::{from_members, from_store};
use crate::schema::catalog::{Catalog, Oid, Sequence};
use crate::schema::shares::layout::Layout;
use crate::schema::shares::loans::{self, Request};
use crate::schema::shares::records;
pub(crate) use crate::schema::shares::records::LOANS;

/// How often a statement that waits for a loan looks for it.
const LOAN_POLL: Duration = Duration::from_millis(5);

/// The sequences of one node.
pub(crate) struct Sequences {
    running: Mutex<HashMap<Oid, Arc<Mutex<Running>>>>,
    /// Those with values that no commit has taken a mark along for.
    unmarked: Mutex<BTreeSet<Oid>>,
    started_alone: bool,
    expects_peers: AtomicBool,
    /// How things stood at the last [`Self::follow_merge`].
    followed: Mutex<Option<Followed>>,
    inheritance: Arc<Inheritance>,
    /// What this node had inherited when it last looked at all open requests.
    offered_inheritance: Mutex<Arc<[u16]>>,
}

#[derive(Clone, Copy)]
struct Followed {
    snapshot: u64,
    catalog_version: u64,
    own_merges: u64,
}

/// A sequence with the catalog that it is from.
#[derive(Clone, Copy)]
pub(crate) struct Subject<'a> {
    pub store: &'a Store,
    pub catalog: &'a Catalog,
    pub sequence: &'a Sequence,
}

/// A RESTART that has not been committed. Other transactions count on from the old position.
#[derive(Clone)]
pub(crate) struct Restart(Arc<Mutex<Setting>>);

/// What a transaction has done with sequences.
pub(crate) struct Uses {
    pub used: BTreeSet<Oid>,
    pub restarts: BTreeMap<Oid, Restart>,
    pub changes_schema: bool,
}

impl Sequences {
    pub fn new(store: &Store) -> Self {
        Self {
            running: Mutex::default(),
            unmarked: Mutex::default(),
            started_alone: !Roster::new(&store.snapshot()).is_larger_than(1),
            expects_peers: AtomicBool::new(false),
            followed: Mutex::default(),
            inheritance: Arc::default(),
            offered_inheritance: Mutex::default(),
        }
    }

    /// Says that the node is set up for peers, so that it is not alone if its directory is a copy.
    pub fn expect_peers(&self) {
        self.expects_peers.store(true, Ordering::Relaxed);
    }

    fn unused(&self, subject: Subject, columns: &Columns) -> Result<Running> {
        let column_max = columns.largest_value(subject.sequence.oid);
        Running::new(
            subject,
            self.expects_peers.load(Ordering::Relaxed),
            column_max,
            self.inheritance.clone(),
        )
    }

    /// For a sequence that is being created.
    pub fn start_afresh(&self, subject: Subject) -> Result<()> {
        let mut running = self.unused(subject, &Columns::of(subject.catalog))?;
        running.start_afresh(subject)?;
        let running = Arc::new(Mutex::new(running));
        self.running.lock().insert(subject.sequence.oid, running);
        Ok(())
    }

    fn loaded(&self, sequence: Oid) -> Option<Arc<Mutex<Running>>> {
        self.running.lock().get(&sequence).cloned()
    }

    fn load(&self, subject: Subject) -> Result<Arc<Mutex<Running>>> {
        if let Some(running) = self.loaded(subject.sequence.oid) {
            return Ok(running);
        }
        let mut running = self.unused(subject, &Columns::of(subject.catalog))?;
        running.resume(subject, self.started_alone)?;
        let mut all = self.running.lock();
        let entry = all.entry(subject.sequence.oid);
        Ok(Arc::clone(entry.or_insert(Arc::new(Mutex::new(running)))))
    }

    fn with<T>(&self, subject: Subject, act: impl FnOnce(&mut Running) -> Result<T>) -> Result<T> {
        let running = self.load(subject)?;
        let mut running = running.lock();
        running.refresh(subject)?;
        act(&mut running)
    }

    /// The next value, and perhaps a warning for the client.
    pub fn next(
        &self,
        subject: Subject,
        restart: Option<&Restart>,
        rows: Rows,
        batch: &mut Batch,
    ) -> Result<(i64, Option<String>)> {
        if let Some(Restart(setting)) = restart {
            let mut setting = setting.lock();
            if self.counts_privately(subject, setting.position)? {
                return Ok((setting.position.advance(subject.sequence)?, None));
            }
        }
        let mut last_warning = None;
        let mut needs_more = batch.taken.is_empty();
        while needs_more {
            match self.with(subject, |running| running.next(subject, rows))? {
                Next::Value {
                    value,
                    warning,
                    may_go_round,
                } => {
                    if let Some(warning) = warning {
                        tracing::warn!("{warning}");
                        last_warning = Some(warning);
                    }
                    batch.taken.insert(value);
                    batch.untaken = batch.untaken.saturating_sub(1);
                    needs_more = may_go_round && batch.untaken > 0;
                }
                Next::Held => {}
                Next::Wait => std::thread::sleep(LOAN_POLL),
            }
        }
        let value = if subject.sequence.increment > 0 {
            batch.taken.pop_first()
        } else {
            batch.taken.pop_last()
        };
        Ok((value.expect("one has been taken"), last_warning))
    }

    /// Whether a transaction that has restarted the sequence may count on from `position` by itself.
    /// Otherwise it takes its values from the node's share, as any other does.
    fn counts_privately(&self, subject: Subject, position: Position) -> Result<bool> {
        self.with(subject, |running| {
            let layout = &running.terms.layout;
            let is_plain =
                running.terms.is_founder() && position.next_rank(layout) < layout.plain_end;
            Ok(is_plain || subject.sequence.cycle || running.is_alone(&subject.store.snapshot()))
        })
    }

    /// `setval`. Gives a warning if this node cannot count on from the value itself.
    pub fn set(
        &self,
        subject: Subject,
        position: Position,
        keys: &dyn Keys,
    ) -> Result<Option<String>> {
        let setting = self.plan(subject, position, keys)?;
        let confirmed = self.pass_gate(subject, setting)?;
        let is_exact = self.with(subject, |running| {
            let is_exact = running.set(subject, setting)?;
            running.save(subject, 0)?;
            Ok(is_exact)
        })?;
        confirmed?;
        let (value, name) = (position.last, &subject.sequence.name);
        Ok((!is_exact).then(|| {
            format!("the values after {value} of sequence \"{name}\" belong to another node, so this one skips them")
        }))
    }

    /// On a strict node, commits what `setting` means for other nodes as any write is committed, before anything
    /// changes here. No lock is held meanwhile, so `nextval` goes on. The inner error is that of a commit which has
    /// happened and was not confirmed.
    fn pass_gate(&self, subject: Subject, setting: Setting) -> Result<Result<()>> {
        let snapshot = subject.store.snapshot();
        let committed = StoredSchema::catalog_of(&**snapshot.schema());
        // The floor of a sequence that is being created goes with that transaction.
        if !subject.store.has_gate() || committed.sequence(subject.sequence.oid).is_none() {
            return Ok(Ok(()));
        }
        let mut after = self.with(subject, |running| Ok(running.clone()))?;
        after.set(subject, setting)?;
        let mut draft = subject.store.draft(&snapshot);
        draft.attempt = Some(Attempt::Rows);
        after.put_floor(subject.sequence, &snapshot, &mut draft)?;
        match subject.store.commit(draft) {
            Ok(_) => Ok(Ok(())),
            Err(error @ siding_store::Error::Unconfirmed(_)) => Ok(Err(from_store(error))),
            Err(error) => Err(from_store(error)),
        }
    }

    /// RESTART, or a `setval` that follows one in its transaction.
    pub fn restart(
        &self,
        subject: Subject,
        position: Position,
        keys: &dyn Keys,
    ) -> Result<Restart> {
        let mut setting = self.plan(subject, position, keys)?;
        setting.is_restart = true;
        if !self.counts_privately(subject, position)? {
            self.with(subject, |running| {
                running.move_on(position);
                Ok(())
            })?;
        }
        Ok(Restart(Arc::new(Mutex::new(setting))))
    }

    fn plan(&self, subject: Subject, position: Position, keys: &dyn Keys) -> Result<Setting> {
        let copy = self.with(subject, |running| Ok(running.clone()))?;
        Setting::plan(&copy, subject, position, keys)
    }

    /// Where the sequence stands. A session that has not used it may be making a dump.
    pub fn position(
        &self,
        subject: Subject,
        restart: Option<&Restart>,
        is_used_by_session: bool,
    ) -> Result<Position> {
        if let Some(Restart(setting)) = restart {
            let position = setting.lock().position;
            if self.counts_privately(subject, position)? {
                return Ok(position);
            }
        }
        let copy = self.with(subject, |running| Ok(running.clone()))?;
        match is_used_by_session {
            true => Ok(copy.count.position),
            false => copy.position_for_dump(subject),
        }
    }

    /// Adds to a transaction's draft what it must take along, and has `commit` commit it. That tells
    /// whether it did, and the transaction's restarts are then put in force.
    pub fn commit(
        &self,
        store: &Store,
        catalog: &Catalog,
        uses: Uses,
        mut draft: WriteSet,
        commit: impl FnOnce(WriteSet) -> bool,
    ) -> Result<()> {
        let subject = |oid: Oid| {
            let sequence = catalog.sequence(oid)?;
            Some(Subject {
                store,
                catalog,
                sequence,
            })
        };
        let old_layouts = match uses.changes_schema {
            true => changed_layouts(store, catalog),
            false => BTreeMap::new(),
        };
        let reset = BTreeSet::from_iter(uses.restarts.keys().chain(old_layouts.keys()).copied());
        let scopes = draft.scopes().clone();

        // Values that an earlier transaction took, and wrote no row with, need a mark in any scope.
        let mut due = uses.used.clone();
        if !scopes.is_empty() {
            due.append(&mut self.unmarked.lock());
        }
        let mut announced: Vec<(Oid, Arc<Mutex<Running>>, Option<News>)> = Vec::new();
        for subject in due.difference(&reset).filter_map(|oid| subject(*oid)) {
            let oid = subject.sequence.oid;
            if let Some(running) = self.loaded(oid) {
                let news = match uses.used.contains(&oid) {
                    true => running.lock().announce(subject, &scopes, &mut draft)?,
                    false => {
                        let first = BTreeSet::from_iter(scopes.first().copied());
                        running.lock().announce(subject, &first, &mut draft)?
                    }
                };
                if news.is_some() || scopes.is_empty() {
                    announced.push((oid, running, news));
                }
            }
        }

        // These stay locked until the commit is done, or another session could save the old position
        // over the new. They are locked in the order of their OIDs.
        let mut to_reset = Vec::new();
        for subject in reset.into_iter().filter_map(subject) {
            to_reset.push((subject, self.load(subject)?));
        }
        let mut locked = Vec::new();
        for (subject, running) in &to_reset {
            let (oid, mut running) = (subject.sequence.oid, running.lock());
            running.refresh(*subject)?;
            // The commit may reach the disk even if it fails.
            running.turn();
            let mut after = running.clone();
            if let Some(old) = old_layouts.get(&oid) {
                after.leave_layout(*subject, old)?;
            }
            if let Some(Restart(setting)) = uses.restarts.get(&oid) {
                after.set(*subject, *setting.lock())?;
                after.owe_mark();
            }
            after.put_exactly(oid, &store.snapshot(), &mut draft)?;
            let news = after.announce(*subject, &scopes, &mut draft)?;
            locked.push((running, after, news));
        }

        let is_committed = commit(draft);
        for (mut running, mut after, news) in locked {
            if is_committed {
                news.into_iter().for_each(|news| after.note_announced(news));
                *running = after;
            }
        }
        for (oid, running, news) in announced {
            let mut running = running.lock();
            match news {
                Some(news) if is_committed => running.note_announced(news),
                _ if running.is_unmarked(None) => _ = self.unmarked.lock().insert(oid),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether this node answers the request in this row at once. Other depots wait to see if it is
    /// answered, since their banks are small.
    pub fn is_first_lender(&self, store: &Store, key: RowKey) -> Result<bool> {
        let snapshot = store.snapshot();
        let own = Roster::new(&snapshot).local().map_err(from_members)?;
        let request = Request::open_in(&snapshot.document(key).map_err(from_store)?);
        let is_named = request.is_some_and(|request| request.lender == Some(store.node()));
        let is_founder = own.is_some_and(|own| own.seat == 0);
        Ok(is_named || is_founder || self.inheritance.slots(store)?.contains(&0))
    }

    /// Answers the request in this row, if it is still open and this node can.
    pub fn lend(&self, store: &Store, catalog: &Catalog, key: RowKey) -> Result<()> {
        let Some(sequence) = catalog.sequence(records::sequence_of(key)) else {
            return Ok(());
        };
        let subject = Subject {
            store,
            catalog,
            sequence,
        };
        self.with(subject, |running| running.lend(subject, key))
    }

    /// Answers the requests that are still open, if this node has inherited banks since it last did.
    /// Nobody may have been able to when they came, and an idle node does not ask again.
    pub fn lend_from_new_banks(&self, store: &Store) -> Result<()> {
        let inherited = self.inheritance.slots(store)?;
        if inherited == *self.offered_inheritance.lock() {
            return Ok(());
        }
        let snapshot = store.snapshot();
        let catalog = StoredSchema::catalog_of(&**snapshot.schema());
        for key in loans::open_requests(&snapshot)? {
            self.lend(store, catalog, key)?;
        }
        *self.offered_inheritance.lock() = inherited;
        Ok(())
    }

    /// Does what cannot wait for the next `nextval`, since the node may be offline or restarted by
    /// then. It asks for a loan of each sequence that it has too little of, and saves what the merge
    /// has shown of another run of this node.
    pub fn follow_merge(&self, store: &Store) -> Result<()> {
        let own_merges = store.own_merges();
        let snapshot = store.snapshot();
        let catalog = StoredSchema::catalog_of(&**snapshot.schema());
        let before = self.followed.lock().replace(Followed {
            snapshot: snapshot.sequence(),
            catalog_version: catalog.version(),
            own_merges,
        });
        let has_met_itself = own_merges > before.map_or(0, |before| before.own_merges);
        let may_be_low = before.is_none_or(|before| {
            before.catalog_version != catalog.version()
                || Roster::new(&snapshot).has_changed_since(before.snapshot)
                || snapshot
                    .merged_since(before.snapshot)
                    .any(|table| records::has_floors(table) || table == LOANS)
        });
        if !has_met_itself && !may_be_low {
            return Ok(());
        }

        let columns = Columns::of(catalog);
        for sequence in catalog.sequences() {
            let subject = Subject {
                store,
                catalog,
                sequence,
            };
            // Most sequences need nothing, and finding that out should not take their marks.
            let is_concerned = has_met_itself || self.loaded(sequence.oid).is_some() || {
                let unused = self.unused(subject, &columns)?;
                unused.is_low(subject, &snapshot) || unused.has_borrowed(subject, &snapshot)?
            };
            if is_concerned {
                self.with(subject, |running| {
                    if has_met_itself {
                        running.save_if_it_has_moved(subject)?;
                    }
                    running.save_new_loans(subject)?;
                    running.borrow_if_low(subject, false)
                })?;
            }
        }
        Ok(())
    }

    /// Saves every count where it stands, so that the next run leaves no gap.
    pub fn save_exactly(&self, store: &Store) -> Result<()> {
        let all = BTreeMap::from_iter(self.running.lock().clone());
        // Held until the write is done, or a value could be taken and saved, and then that save be
        // overwritten.
        let mut locked = Vec::from_iter(all.iter().map(|(oid, running)| (*oid, running.lock())));
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        for (oid, running) in &mut locked {
            if running.is_saved_ahead() {
                running.put_exactly(*oid, &snapshot, &mut draft)?;
            }
        }
        store.commit(draft).map(drop).map_err(from_store)
    }
}

/// The sequences whose values `catalog` divides otherwise than the committed one, each with its
/// layout so far.
fn changed_layouts(store: &Store, catalog: &Catalog) -> BTreeMap<Oid, Layout> {
    let snapshot = store.snapshot();
    let committed = StoredSchema::catalog_of(&**snapshot.schema());
    let (old_columns, new_columns) = (Columns::of(committed), Columns::of(catalog));
    let mut changed = BTreeMap::new();
    for old in committed.sequences() {
        if let Some(new) = catalog.sequence(old.oid).filter(|new| !new.cycle) {
            let layout = Layout::narrow(old, old_columns.largest_value(old.oid));
            if layout != Layout::narrow(new, new_columns.largest_value(new.oid)) {
                changed.insert(old.oid, layout);
            }
        }
    }
    changed
}

/// The values of one sequence for the rows of one INSERT. ORMs sort them to tell which row has which, so where the count
/// may go round, they are all taken at once and handed out in order.
#[derive(Default)]
pub(crate) struct Batch {
    untaken: usize,
    taken: BTreeSet<i64>,
}

impl Batch {
    pub fn of(rows: usize) -> Self {
        Self {
            untaken: rows,
            taken: BTreeSet::new(),
        }
    }
}
