//! When a node may answer queries.
//!
//! An empty folder waits for its first copy. Any other may have been put back from an old copy, and cannot tell that
//! by itself, so at each start it gives its peers a moment to say so. They know in two ways:
//!
//! - A folder counts its starts, and peers remember the count. A copy that is put back shows a count that they have
//!   already seen, with another run's id.
//! - Sync finds that a peer has writes of this very node that the folder lacks.
//!
//! An old folder catches up first, once with every peer that is sending. If nobody answers, or the peers go away again, the node answers from
//! what it has, because working offline is its job. Only a strict node waits on for its peers.
//!
//! A node that is new, or that `siding restore` has made, knows by itself that it lacks something. So may one whose
//! files are a copy. It waits for a holder of each of its scopes for as long as that takes, unless its operator tells it to
//! go on (`absentees.rs`). A tablet's system may move its files unasked, and far from any peer, so a tablet's copy waits only
//! if the node may have run since it was made (`run_mark.rs`).
//!
//! An emptied node has a new key, so nobody remembers it. It knows itself by its name, and waits for strict callers too.

mod absentees;
mod run_mark;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use siding_members::{Lineage, Member};
use siding_store::{Dependency, NodeId, ScopeSet, Store};
use siding_sync::Authority;
use tokio::sync::watch;

use self::absentees::Supplied;
pub(crate) use self::absentees::{Absorbed, Freshness};
use crate::error::Trouble;
use crate::greeting::Run;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::table::{Dial, Peers};
use crate::{Result, local};

/// How long a peer has to answer a starting node.
const PATIENCE: Duration = Duration::from_millis(1500);
/// A caller takes longer, since it may be idle and learn of the restart only by its next keepalive.
/// Those are further apart on IPv6.
const CALLER_PATIENCE: Duration = Duration::from_millis(2000);
const IPV6_CALLER_PATIENCE: Duration = Duration::from_millis(2650);
/// A caller that has been heard has this long for each next step of its call, and so long in all.
const CALL_STEP: Duration = Duration::from_millis(700);
const LONGEST_CALL: Duration = Duration::from_secs(2);
/// How long an old folder waits for a peer that it had begun to catch up with.
const RETURN_PATIENCE: Duration = Duration::from_secs(5);
/// How long it waits for one that is connected and sends nothing, which may be stuck or lying.
const STALL_PATIENCE: Duration = Duration::from_secs(30);
/// How long a damaged node waits for a copy that is older than its damaged database to catch up.
const OLD_COPY_PATIENCE: Duration = Duration::from_secs(10);
/// How long it waits if the copy lacks what it cannot read, and a depot that may have that is out of its reach.
const ABSENT_DEPOT_PATIENCE: Duration = Duration::from_secs(60);
/// So many bytes on a connection are progress. An idle one takes many minutes over them, and the slowest link seconds.
const LEAST_PROGRESS_BYTES: u64 = 8 << 10;
/// After this node has given a scope up, its sessions may take this long to show that their batches are held no more.
const SCOPE_CHANGE_PATIENCE: Duration = Duration::from_secs(1);
/// How long a connected peer has to say whether it has writes that this folder lost, besides three round trips. It may
/// not know until it has sent all that it owes, and a node that is merely a week behind must not wait for that.
const VERDICT_PATIENCE: Duration = Duration::from_millis(500);
/// However slow its peers are, a node that is not known to be old answers after this long.
const LONGEST_WAIT: Duration = Duration::from_secs(8);

/// What a node knows of its own state from one run to the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Saved {
    runs: u64,
    /// Known to be an old folder, and not caught up yet.
    behind: bool,
}

pub(crate) struct CatchUp {
    pub run: Run,
    /// Whether the disk has taken its number.
    pub is_counted: bool,
    /// Whether the first copy has come in during this run.
    pub joined: watch::Sender<bool>,
    began_from_backup: bool,
    /// If so, the scopes in which it has caught up. Once it answers, that is all of them.
    pub fresh_scopes: watch::Sender<Option<ScopeSet>>,
    /// And the nodes that were as stale as itself, each with the scopes in which it has all that they had.
    pub absorbed: watch::Sender<BTreeMap<NodeId, ScopeSet>>,
    /// When the folder was restored or found to be a copy, in microseconds since 1970.
    restored_at: u64,
    /// Whether a peer has met a later run than this one.
    is_restored: AtomicBool,
    /// Whether the operator has said to go on without the peers that are out of reach.
    pub skips_absent_peers: AtomicBool,
    pub started: Instant,
    state: Mutex<State>,
}

struct State {
    saved: Saved,
    has_first_copy: bool,
    /// Whether the folder had no rows at the start, not even a seed's.
    began_empty: bool,
    /// Whether `siding restore` has made the folder, or it is a copy that may be old, and it has yet to answer as a member.
    is_from_backup: bool,
    /// What such a folder has caught up with.
    refreshed: Supplied,
    /// Whether it has been behind at any time in this run, or has joined in an earlier node's place.
    was_old: bool,
    /// When a damaged node first had a whole new copy.
    copied_at: Option<Instant>,
    /// See [`Store::shared_before_damage`]. It is read once.
    shared_before_damage: Option<Vec<Dependency>>,
    /// See [`Store::last_unreadable_places`]. It is read once, and only for a copy that is known to be old.
    last_unreadable_places: Option<Vec<Dependency>>,
    /// Whether the salvage waits only for the copy to catch up.
    awaits_newer_copy: bool,
    /// Why queries are not answered yet. Once this is `None`, it stays so.
    waiting: Option<String>,
    /// When catching up last got further, and the rows that had then come.
    advanced_at: Option<Instant>,
    rows_received: u64,
    /// The bytes that had crossed each source's connection when it last got further.
    bytes_moved: BTreeMap<NodeId, u64>,
    /// When this node last held a scope that it is to give up.
    held_more_at: Option<Instant>,
    /// The peers that know of a later state than this folder's, and that it has not caught up with.
    ahead: Vec<NodeId>,
    /// The peers whose first batch has been applied in this run, on any connection.
    applied_from: BTreeSet<NodeId>,
}

impl CatchUp {
    /// Counts this start. A node that the roster lists may still have had only part of its scopes from its first peer.
    pub fn start(store: &Store, own: Option<&Member>, skips_absent_peers: bool) -> Result<Self> {
        // A damaged folder can also be made whole while the node is stopped, so that state is not recorded here.
        if own.is_none() && !store.needs_salvage() {
            local::write(store, local::JOINING, &true)?;
        }
        let has_first_copy =
            local::read(store, local::JOINING)? != Some(true) && !store.needs_salvage();
        let mut saved: Saved = local::read(store, local::SELF)?.unwrap_or_default();
        let is_depot = own.is_some_and(|it| it.role().is_depot());
        let is_from_backup = note_copy(store, is_depot, saved.runs)?
            || local::read(store, local::FROM_BACKUP)? == Some(true);
        saved.runs += 1;
        local::write_if_possible(store, local::SELF, &saved)?;
        let is_counted =
            local::read(store, local::SELF)?.is_some_and(|it: Saved| it.runs == saved.runs);
        if is_counted {
            run_mark::leave(store, saved.runs)?;
        }
        let state = State {
            saved,
            has_first_copy,
            began_empty: store.snapshot().scopes()?.is_empty(),
            is_from_backup,
            refreshed: Supplied::default(),
            was_old: false,
            copied_at: None,
            shared_before_damage: None,
            last_unreadable_places: None,
            awaits_newer_copy: false,
            waiting: Some("it is starting".to_owned()),
            advanced_at: None,
            rows_received: 0,
            bytes_moved: BTreeMap::new(),
            held_more_at: None,
            ahead: Vec::new(),
            applied_from: BTreeSet::new(),
        };
        let run = Run {
            number: saved.runs,
            id: rand::random(),
        };
        Ok(Self {
            run,
            is_counted,
            joined: watch::Sender::new(false),
            began_from_backup: is_from_backup,
            fresh_scopes: watch::Sender::new(None),
            absorbed: watch::Sender::default(),
            restored_at: local::read(store, local::RESTORED_AT)?.unwrap_or_else(|| now(store)),
            is_restored: AtomicBool::new(false),
            skips_absent_peers: skips_absent_peers.into(),
            started: Instant::now(),
            state: state.into(),
        })
    }

    pub fn is_joining(&self) -> bool {
        !self.state.lock().has_first_copy
    }

    pub fn is_stale(&self) -> bool {
        self.began_from_backup && *self.fresh_scopes.borrow() != Some(ScopeSet::Everything)
    }

    /// Whether it takes no login until it has synced.
    pub fn needs_peers(&self) -> bool {
        let state = self.state.lock();
        let waits = state.is_from_backup && !self.skips_absent_peers.load(Ordering::Acquire);
        waits || !state.has_first_copy
    }

    pub fn awaits_newer_copy(&self) -> bool {
        self.state.lock().awaits_newer_copy
    }

    /// Whether this run is known to have begun on an old folder.
    pub fn is_restored(&self) -> bool {
        self.began_from_backup || self.is_restored.load(Ordering::Acquire)
    }

    pub fn waiting(&self) -> Option<String> {
        self.state.lock().waiting.clone()
    }

    /// Whether logins wait until this node has all of its scopes. Those of one that only asks its peers may come at any moment.
    pub fn awaits_copy(&self) -> bool {
        let state = self.state.lock();
        state.waiting.is_some()
            && (!state.has_first_copy || state.saved.behind || state.is_from_backup)
    }

    /// A lost folder may have acknowledged writes that only `peer` now has.
    pub fn note_strict_caller(&self, peer: NodeId) {
        let mut state = self.state.lock();
        if state.waiting.is_some() && (!state.has_first_copy || state.was_old) {
            state.ahead.push(peer);
            state.advanced_at.get_or_insert_with(Instant::now);
        }
    }

    /// Takes in the latest of this node's runs that `peer` remembers.
    pub fn compare_runs(&self, store: &Store, peer: NodeId, remembered: Option<Run>) -> Result<()> {
        let Some(later) =
            remembered.filter(|run| run.number >= self.run.number && *run != self.run)
        else {
            return Ok(());
        };
        let mut state = self.state.lock();
        // So that the next start is not taken for an old one too. A peer cannot make the count overflow.
        state.saved.runs = state.saved.runs.max(later.number.min(u64::MAX / 2));
        if state.waiting.is_some() {
            state.saved.behind = true;
            state.ahead.push(peer);
            state.advanced_at.get_or_insert_with(Instant::now);
        }
        let written = local::write_if_possible(store, local::SELF, &state.saved);
        // Only a peer can tell a snapshot of a whole disk that it is a copy. A bad disk takes no commit anyway.
        if !self.is_restored.swap(true, Ordering::AcqRel) {
            _ = store.skip_commit_numbers();
        }
        written
    }
}

/// The run that this folder's next start will be, unless it is known to lack something.
pub(crate) fn next_run_if_current(store: &Store) -> Result<Option<Run>> {
    let saved: Saved = local::read(store, local::SELF)?.unwrap_or_default();
    let lacks_something = saved.behind
        || local::read(store, local::JOINING)? == Some(true)
        || local::read(store, local::FROM_BACKUP)? == Some(true);
    Ok((!lacks_something).then(|| Run {
        number: saved.runs + 1,
        id: rand::random(),
    }))
}

/// For a store that was restored from a backup of a running node. That run went on after the backup, so the next start
/// is given its number, by which the peers that met it know that this folder is old.
pub fn note_restored(store: &Store) -> Result<()> {
    super::safety::record_restore(store)?;
    local::write(store, local::RESTORED_AT, &now(store))?;
    local::write(store, local::FROM_BACKUP, &true)?;
    let saved: Saved = local::read(store, local::SELF)?.unwrap_or_default();
    local::write(
        store,
        local::SELF,
        &Saved {
            runs: saved.runs.saturating_sub(1),
            ..saved
        },
    )
}

fn now(store: &Store) -> u64 {
    (store.options().clock)()
}

/// Takes a copy of the files for a backup, unless it is a tablet's that was only moved. Tells whether this folder is one.
fn note_copy(store: &Store, is_depot: bool, last_run: u64) -> Result<bool> {
    if !Lineage::is_file_copy(store)? {
        return Ok(false);
    }
    let may_be_old = is_depot || run_mark::may_have_run_since(store, last_run)?;
    if may_be_old {
        local::write_if_possible(store, local::RESTORED_AT, &now(store))?;
        local::write_if_possible(store, local::FROM_BACKUP, &true)?;
    }
    match Lineage::forget_file_copy(store) {
        Err(siding_members::Error::Store(error)) if error.is_bad_disk() => {}
        forgotten => forgotten?,
    }
    Ok(may_be_old)
}

/// For a store that is salvaged with no copy. It may have lost what its peers have, so it catches up as an old folder does.
pub fn note_salvaged(store: &Store) -> Result<()> {
    let mut saved: Saved = local::read(store, local::SELF)?.unwrap_or_default();
    saved.behind = true;
    local::write(store, local::SELF, &saved)
}

/// The connections to peers that have a copy of their own, by whether this node has caught up with them.
#[derive(Default)]
struct Suppliers<'a> {
    done: Vec<&'a Connection>,
    sending: Vec<&'a Connection>,
}

impl State {
    /// Says how far catching up has come, or `None` if there is none to wait for.
    fn follow_sources(&mut self, suppliers: &Suppliers, is_read_only: bool) -> Option<String> {
        // Once a folder is known to be old, any peer may have what it lost, also one that has never met it.
        let is_old = self.waiting.is_some() && (self.was_old || self.saved.behind);
        let is_source = |connection: &&Connection| {
            // After a restart in the middle of catching up, it is no longer known which peer was ahead.
            is_old
                || self.ahead.contains(&connection.peer)
                || (self.saved.behind && self.ahead.is_empty())
                || connection.status().returns_own_writes == Some(true)
        };
        let sources = Vec::from_iter(suppliers.sending.iter().copied().filter(is_source));
        let done = Vec::from_iter(suppliers.done.iter().map(|connection| connection.peer));
        self.ahead.retain(|peer| !done.contains(peer));
        self.saved.behind =
            !sources.is_empty() || !self.ahead.is_empty() || (self.saved.behind && done.is_empty());

        let statuses = Vec::from_iter(sources.iter().map(|connection| connection.status()));
        let rows = statuses
            .iter()
            .map(|status| status.rows_received)
            .fold(0, u64::saturating_add);
        let is_merging = statuses
            .iter()
            .filter_map(|status| status.receiving)
            .any(|it| it.done == it.total);
        // Large values are no rows, one frame can take minutes, and a scope may have to be handed over first.
        let mut has_moved_bytes = false;
        for (source, status) in sources.iter().zip(&statuses) {
            // This node takes nothing from it, so the bytes are other peers' work on its way there.
            if status.over_quota || status.out_of_room {
                continue;
            }
            let reading = source.line.reading();
            let bytes = reading.bytes_received + reading.bytes_sent;
            let known = self.bytes_moved.get(&source.peer);
            if known.is_none_or(|known| known.abs_diff(bytes) >= LEAST_PROGRESS_BYTES) {
                self.bytes_moved.insert(source.peer, bytes);
                has_moved_bytes = true;
            }
        }
        if !sources.is_empty() && (rows > self.rows_received || is_merging || has_moved_bytes) {
            self.advanced_at = Some(Instant::now());
        }
        self.rows_received = rows;
        // A node that started on a full disk can store nothing.
        let patience = if sources.is_empty() || is_read_only {
            RETURN_PATIENCE
        } else {
            STALL_PATIENCE
        };
        let is_advancing =
            self.saved.behind && self.advanced_at.is_some_and(|at| at.elapsed() < patience);
        is_advancing.then(|| {
            sources
                .first()
                .map_or("redialling".to_owned(), |source| source.describe_progress())
        })
    }
}

fn describe_dial(dial: &Dial) -> String {
    dial.trouble.as_ref().map_or_else(
        || dial.address.clone(),
        |trouble| format!("{} ({trouble})", dial.address),
    )
}

impl Node {
    /// Decides again whether to answer queries. Called whenever a connection has got further.
    pub fn review_catch_up(&self) -> Result<()> {
        // Such a database is thrown away, and never answers a query.
        if self.mutual_mending.is_on_trial() {
            return Ok(());
        }
        let mut state = self.catch_up.state.lock();
        if state.has_first_copy {
            self.replica.note_whole();
        }
        if state.waiting.is_none() && !state.saved.behind {
            return Ok(());
        }
        let (connections, was_behind) = (self.connections(), state.saved.behind);
        let suppliers = self.suppliers(&mut state, &connections);
        let has_whole_copy = !state.has_first_copy
            && self.has_whole_copy(&suppliers)?
            && !self.awaits_better_copy(&mut state);
        state.awaits_newer_copy =
            has_whole_copy && self.awaits_newer_copy(&mut state, &connections)?;
        let mut absentees = None;
        if has_whole_copy && !self.store.needs_salvage() {
            absentees = self.wait_for_absentees(&self.first_copy_from(&state, &suppliers));
        }
        let has_copy = has_whole_copy && !state.awaits_newer_copy && absentees.is_none();
        if has_copy && self.store.needs_salvage() {
            // In case the node stops before it has handed over what the salvage takes back.
            local::write(&self.store, local::JOINING, &true)?;
            let writable = match self.authority.member(self.id) {
                Some(own) => own.writable(self.authority.now()).clone(),
                None => ScopeSet::only([]),
            };
            // Logins are turned away meanwhile, and should not have to wait to be told.
            MutexGuard::unlocked(&mut state, || {
                self.replica.salvage(&writable, Instant::now())
            })?;
            self.membership.release_given_up_places()?;
            self.wakers.sessions.notify_one();
            self.wakers.deliveries.notify_one();
        }
        if has_copy && self.has_salvaged_scopes_to_hand_over()? {
            // A scope that was hidden just before the salvage is hidden again only after a pause,
            // and nothing else may look when that is over.
            self.wakers.publications.notify_one();
        } else if has_copy {
            // Before any client is let in, so that the first wait for sync covers it.
            self.membership.note_namesakes()?;
            local::write(&self.store, local::JOINING, &false)?;
            state.has_first_copy = true;
            state.was_old |= self.listens && self.has_namesake()?;
            self.catch_up.joined.send_replace(true);
        }
        let progress = state.follow_sources(&suppliers, self.store.is_read_only());
        state.was_old |= was_behind || state.saved.behind;
        if state.saved.behind != was_behind {
            local::write_if_possible(&self.store, local::SELF, &state.saved)?;
        }
        if state.is_from_backup {
            for connection in &suppliers.done {
                state
                    .refreshed
                    .add(connection, self.scopes_of(connection, true));
            }
            let fresh = &state.refreshed.by_fresh_peers;
            (self.catch_up.fresh_scopes)
                .send_if_modified(|told| std::mem::replace(told, fresh.clone()) != *fresh);
            let stale = &state.refreshed.by_stale_peers;
            (self.catch_up.absorbed)
                .send_if_modified(|told| std::mem::replace(told, stale.clone()) != *stale);
        }
        if state.waiting.is_some() {
            state.waiting = match progress {
                _ if self.store.needs_salvage() => Some(format!(
                    "its database was damaged; if no peer can supply a new copy, stop it and run `siding salvage`: {}",
                    self.describe_join()
                )),
                _ if !state.has_first_copy => {
                    let wait = absentees.unwrap_or_else(|| self.describe_join());
                    Some(format!("it is joining the fleet: {wait}"))
                }
                Some(progress) => Some(format!(
                    "its folder is older than what it once had: {progress}"
                )),
                None => self.unanswered(state.was_old).or_else(|| {
                    let wait = || self.wait_for_absentees(&state.refreshed);
                    // No peer would supply a node that is shut out, unless it joins again.
                    let can_catch_up = state.is_from_backup
                        && (self.shut_out().is_none() || self.may_join_again());
                    let wait = can_catch_up.then(wait)??;
                    Some(format!("it was restored from a backup, or copied: {wait}"))
                }),
            };
            if state.waiting.is_none() {
                // One that is shut out answers, and has still not caught up at its next start.
                if std::mem::take(&mut state.is_from_backup) && self.shut_out().is_none() {
                    (self.catch_up.fresh_scopes).send_replace(Some(ScopeSet::Everything));
                    local::write_if_possible(&self.store, local::FROM_BACKUP, &false)?;
                }
                tracing::info!("ready for queries");
            }
        }
        Ok(())
    }

    /// Catching up with a peer ends when only held-back batches remain. But a batch that is held until this node has
    /// handed a scope over will be applied in a moment, and one that grants a scope is followed by that scope's rows.
    fn suppliers<'a>(
        &self,
        state: &mut State,
        connections: &'a [Arc<Connection>],
    ) -> Suppliers<'a> {
        // In this order, so that the scopes are no older than what the sessions say.
        let statuses = Vec::from_iter(connections.iter().map(|it| it.status()));
        if statuses.iter().any(|it| it.holding_back) {
            self.replica.wait_for_preview();
        }
        let held = self.store.snapshot().shown_scopes();
        let own = self.authority.member(self.id);
        let due = own.map_or_else(|| held.clone(), |own| own.holdings.clone());
        if due.union(&held) != due && !self.has_stranded_scopes() {
            state.held_more_at = Some(Instant::now());
        }
        let is_handing_over = state
            .held_more_at
            .is_some_and(|at| at.elapsed() < SCOPE_CHANGE_PATIENCE);

        let hidden = ScopeSet::Only(self.store.snapshot().hidden_scopes().into());

        let mut suppliers = Suppliers::default();
        for (connection, status) in connections.iter().zip(statuses) {
            // A restored node waits for a holder without end, and this connection may be its only one.
            let counts_by_now =
                state.is_from_backup && connection.peer_has_joined.load(Ordering::Relaxed);
            if connection.peer_joining && !counts_by_now {
                continue;
            }
            if status.has_applied {
                state.applied_from.insert(connection.peer);
            }
            // What a peer brings when it calls again is new work. To wait for that each time might never end.
            let has_applied_before = state.has_first_copy
                && state.applied_from.contains(&connection.peer)
                && status.returns_own_writes != Some(true);
            let peer = self.authority.member(connection.peer);
            // The peer may itself lack a scope that it was granted. Only a first copy waits until it has it.
            let mut settled = match &status.fetched_scopes {
                Some(fetched) if state.has_first_copy => held.union(fetched),
                _ => held.clone(),
            };
            // A hidden scope that was given back is fetched only once it has been handed over.
            if state.has_first_copy && !self.authority.may_take_over(&connection.peer) {
                settled = settled.union(&hidden);
            }
            let has_scope_to_send =
                peer.is_some_and(|it| settled.union(&due.intersection(&it.holdings)) != settled);
            let is_done = if status.holding_back {
                !is_handing_over
            } else {
                (status.has_applied || has_applied_before) && !has_scope_to_send
            };
            if is_done {
                suppliers.done.push(connection);
            } else {
                suppliers.sending.push(connection);
            }
        }
        suppliers
    }

    /// Whether the peers that this node has caught up with hold all of its scopes, or are all that it can reach.
    fn has_whole_copy(&self, suppliers: &Suppliers) -> Result<bool> {
        let done = suppliers.done.iter();
        let done = Vec::from_iter(done.filter_map(|it| self.authority.member(it.peer)));
        let Some(own) = self
            .membership
            .roster()
            .member(self.id)?
            .filter(|_| !done.is_empty())
        else {
            return Ok(false);
        };
        let offered = done
            .iter()
            .fold(ScopeSet::only([]), |all, peer| all.union(&peer.holdings));
        // A batch that is held back has brought no scope.
        let copied = offered.intersection(self.store.snapshot().holdings());
        if copied.union(&own.holdings) == copied {
            return Ok(true);
        }
        // A salvage vouches for all that the damaged database covered, so a copy of a part would leave holes.
        if self.store.needs_salvage() || !suppliers.sending.is_empty() || !self.search.is_over() {
            return Ok(false);
        }
        let peers = self.peers.lock();
        let dials = peers.dials.iter().filter(|dial| !dial.is_itself());
        let dialled = Vec::from_iter(dials.map(|dial| dial.node));
        drop(peers);
        if !dialled.is_empty() {
            let is_done = |node: &Option<NodeId>| done.iter().any(|peer| *node == Some(peer.node));
            return Ok(dialled.iter().all(is_done));
        }
        // A node that calls nobody waits to be called by one that has all of its scopes, if the fleet has any.
        let has_all = |(node, scopes): &(NodeId, ScopeSet)| {
            *node != self.id && scopes.union(&own.holdings) == *scopes
        };
        Ok(!self.may_yet_be_called() && !self.authority.members().iter().any(has_all))
    }

    /// Whether a salvage has brought back a scope that this node is no longer to hold. That scope
    /// is older than the rest, so queries would see transactions in part until it is handed over.
    fn has_salvaged_scopes_to_hand_over(&self) -> Result<bool> {
        let snapshot = self.store.snapshot();
        let Some(own) = self.authority.member(self.id) else {
            return Ok(false);
        };
        let holds_more = own.holdings.union(&snapshot.shown_scopes()) != own.holdings;
        // Nobody takes a stranded scope, so that wait would never end.
        Ok(holds_more && snapshot.replacement()? != 0 && !self.has_stranded_scopes())
    }

    /// What only the damaged database has is salvaged with its holes. Another peer may have those rows whole.
    fn awaits_better_copy(&self, state: &mut State) -> bool {
        if !self.store.needs_salvage() {
            return false;
        }
        let (peers, waited) = (
            self.peers.lock(),
            state.copied_at.get_or_insert_with(Instant::now).elapsed(),
        );
        let is_absent = |dial: &Dial| !dial.is_itself() && peers.connection_for(dial).is_none();
        let may_call = self.listens && self.may_yet_be_called() && self.has_absent_members(&peers);
        let is_sending = peers
            .connections()
            .any(|it| !it.peer_joining && !it.status().caught_up);
        may_call
            || (is_sending && waited < STALL_PATIENCE)
            || (peers.dials.iter().any(is_absent) && waited < RETURN_PATIENCE)
    }

    /// The copy may be from a depot that was restored and has yet to catch up. A salvage would then list as lost what other
    /// nodes have.
    fn awaits_newer_copy(
        &self,
        state: &mut MutexGuard<'_, State>,
        connections: &[Arc<Connection>],
    ) -> Result<bool> {
        let Some(copied_at) = state.copied_at.filter(|_| self.store.needs_salvage()) else {
            return Ok(false);
        };
        if state.shared_before_damage.is_none() {
            let shared = MutexGuard::unlocked(state, || self.store.shared_before_damage())?;
            state.shared_before_damage = Some(shared);
        }
        let waited = copied_at.elapsed();
        let is_old = self.is_short_of(state.shared_before_damage.iter().flatten())?;
        if is_old && waited <= OLD_COPY_PATIENCE {
            return Ok(true);
        }
        // A restored depot may lack nothing but this node's own writes, which no head tells from undelivered ones.
        let may_catch_up = is_old || connections.iter().any(|it| self.is_on_old_folder(it));
        if !may_catch_up || waited > ABSENT_DEPOT_PATIENCE || !self.has_absent_depot(connections) {
            return Ok(false);
        }
        if state.last_unreadable_places.is_none() {
            let places = MutexGuard::unlocked(state, || self.store.last_unreadable_places())?;
            state.last_unreadable_places = Some(places);
        }
        self.is_short_of(state.last_unreadable_places.iter().flatten())
    }

    fn is_short_of<'a>(&self, needs: impl Iterator<Item = &'a Dependency>) -> Result<bool> {
        let copy = self.store.snapshot();
        for need in needs {
            let head = copy.head(need.scope, need.writer)?;
            let covered = head.map_or(0, |head| head.position);
            if covered < need.position && copy.holdings().contains(need.scope) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn is_on_old_folder(&self, connection: &Connection) -> bool {
        let restored_run = local::read(&self.store, &local::restored_key(connection.peer));
        restored_run.is_ok_and(|run| run == Some(connection.run.id))
    }

    fn has_absent_depot(&self, connections: &[Arc<Connection>]) -> bool {
        let is_present = |node| node == self.id || connections.iter().any(|it| it.peer == node);
        let mut members = self.authority.members().into_iter();
        members.any(|(node, scopes)| scopes == ScopeSet::Everything && !is_present(node))
    }

    fn describe_join(&self) -> String {
        let peers = self.peers.lock();
        let troubles = peers
            .dials
            .iter()
            .filter_map(|dial| Some(format!("{}: {}", dial.address, dial.explanation()?)));
        let mut progress = peers
            .connections()
            .next()
            .map(|connection| connection.describe_progress());
        if let Some(progress) = progress.as_mut().filter(|_| peers.dials.is_empty()) {
            progress.push_str(
                "; it waits for a call from a node with all of its scopes. If none is left, name any member in --peer",
            );
        }
        progress
            .or(troubles.reduce(|all, next| format!("{all}; {next}")))
            .unwrap_or_else(|| "calling".to_owned())
    }

    /// Who may still tell this node that its folder is old, if anyone.
    fn unanswered(&self, was_old: bool) -> Option<String> {
        // Nobody will, and even a strict node must take the login that ends the pause.
        if self.dialling.is_paused() {
            return None;
        }
        let elapsed = self.catch_up.started.elapsed();
        let peers = self.peers.lock();
        let has_answered = |connection: &Connection| {
            let status = connection.status();
            let patience = VERDICT_PATIENCE + 3 * connection.line.reading().round_trip;
            status.returns_own_writes.is_some() || status.caught_up || connection.age() > patience
        };
        let is_deciding = peers
            .connections()
            .any(|connection| !has_answered(connection));
        let dials: Vec<_> = peers
            .dials
            .iter()
            .filter(|dial| !dial.is_itself())
            .collect();
        let absent: Vec<_> = dials
            .iter()
            .filter(|dial| peers.connection_for(dial).is_none())
            .collect();
        if let Some(strict) = &self.strict
            && dials.len() - absent.len() < strict.quorum.unwrap_or(dials.len())
        {
            let addresses: Vec<_> = absent.iter().map(|dial| describe_dial(dial)).collect();
            return Some(format!(
                "it is strict, and waits for {}",
                addresses.join(", ")
            ));
        }
        let may_answer = absent.iter().any(|dial| match dial.trouble {
            Some(Trouble::Rejected(_) | Trouble::Rejecting(_)) => false,
            _ => dial.greeting || elapsed < PATIENCE,
        });
        // A node with no peers of its own can only be told by those that call it. One that is known to be old may have
        // acknowledged a strict caller's writes that its own peers never got.
        let may_call = (dials.is_empty() || was_old)
            && self.may_yet_be_called()
            && self.listens
            && self.has_absent_members(&peers);
        let is_asking = (is_deciding || may_answer) && elapsed < LONGEST_WAIT;
        (is_asking || may_call)
            .then(|| "it is asking its peers whether its folder is up to date".to_owned())
    }

    /// Whether it is too soon after the start for all callers that are online to have got through.
    fn may_yet_be_called(&self) -> bool {
        let elapsed = self.catch_up.started.elapsed();
        let patience = if self.listening.has_ipv6_socket() {
            IPV6_CALLER_PATIENCE
        } else {
            CALLER_PATIENCE
        };
        let is_being_called = self
            .listening
            .called_at()
            .is_some_and(|at| at.elapsed() < CALL_STEP);
        elapsed < patience || (is_being_called && elapsed < patience + LONGEST_CALL)
    }

    fn has_namesake(&self) -> Result<bool> {
        let roster = self.membership.roster();
        let name = roster.name(self.id)?;
        Ok(roster
            .members()?
            .iter()
            .any(|member| member.node != self.id && member.name == name))
    }

    fn has_absent_members(&self, peers: &Peers) -> bool {
        self.membership
            .roster()
            .is_larger_than(1 + peers.connections().count())
    }
}
