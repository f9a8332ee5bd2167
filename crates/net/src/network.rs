//! The blocking surface that the rest of the node uses.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use siding_members::{Coverage, Feature, LastFullDepot, Member, Membership, Refusal, Remains};
use siding_store::{BlobId, NodeId, Reached, ScopeId, Seq, Snapshot, Store, Unsynced, WriterId};
use siding_sync::blobs::Exchange;
use siding_transport::{Dialler, Identity, Listener, TcpDialler, TcpListener};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use crate::error::Trouble;
use crate::fleet::{collection, mutual_mending, office, retirement, safety};
use crate::gathering::Gathering;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::table::Callee;
use crate::peer::{advertised, calls, dialling, discovery, holders};
use crate::strict::StrictGate;
use crate::{
    Collection, Config, Effort, Error, Event, InDoubt, LastSeen, PeerReport, Result, Safety,
    SyncMode, Undelivered, housekeeping, local,
};

/// How long a publication that is under way may delay a shutdown. Cutting one short loses nothing.
const LONGEST_SHUTDOWN: Duration = Duration::from_secs(3);

/// Longer than the pause before a peer calls again.
const FULL_PEER_MEMORY: Duration = Duration::from_secs(3);

/// A node's part in its fleet. Dropping it shuts it down.
pub struct Network {
    pub(crate) node: Arc<Node>,
    local_address: Option<SocketAddr>,
    runtimes: Mutex<Option<Runtimes>>,
}

/// QUIC has threads of its own, so that it goes on acknowledging packets while a session waits for the disk.
struct Runtimes {
    sessions: Runtime,
    packets: Runtime,
}

fn runtime(name: &str, workers: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(workers.max(1))
        .thread_keep_alive(Duration::from_secs(3))
        .thread_name(name)
        .thread_stack_size(siding_store::STACK_BYTES)
        .enable_all();
    builder
}

/// A node whose TCP port is taken goes on with UDP alone. The port may well be meant for another
/// use: a web server's 443, or this node's own port for SQL.
fn listen_by_tcp(
    address: SocketAddr,
    identity: &Identity,
    most_callers: usize,
) -> Option<TcpListener> {
    let listener = TcpListener::new(address, identity, most_callers);
    if let Err(error) = &listener {
        tracing::warn!(
            %address,
            %error,
            hint = "peers whose UDP is blocked cannot reach this node; choose a --sync-listen whose TCP port is free too",
            "listening for peers by UDP only"
        );
    }
    listener.ok()
}

/// It holds the dialler, whose endpoint therefore stops only by a fault.
async fn watch_dialler(node: Arc<Node>, _dialler: Dialler) {
    node.calling.until_stopped().await;
    node.break_down("the socket that calls peers has failed");
}

/// What [`Network::copy_progress`] found.
#[derive(Default)]
pub struct CopyProgress {
    /// The last sign of life from any peer that still has something to send.
    pub heard_at: Option<std::time::Instant>,
    /// The rows that have come from those peers.
    pub rows: u64,
    /// Whether all rows of a batch are here, and it is being merged or its large values fetched.
    pub is_merging: bool,
    /// Whether a whole copy is here, and is being given a limited time to catch up.
    pub awaits_newer: bool,
    /// Whether another damaged depot is being given a limited time to offer what it can read.
    pub awaits_offer: bool,
    pub lacks_room: bool,
}

impl Network {
    /// Founds or joins a fleet if the store is in none, and starts listening and dialling. It does not wait for peers.
    pub fn start(store: Arc<Store>, config: Config) -> Result<Self> {
        config.check()?;
        let bind =
            |address| UdpSocket::bind(address).map_err(|error| Error::Listen(address, error));
        let socket = config.listen.map(bind).transpose()?;
        let local_address = socket.as_ref().map(UdpSocket::local_addr).transpose()?;
        let workers = if socket.is_some() {
            store.options().threads
        } else {
            1
        };
        let gathering = Arc::new(Gathering::default());
        let resting = gathering.clone();
        let runtimes = Runtimes {
            sessions: runtime("net", workers.min(8)).build()?,
            packets: runtime("packets", workers.min(2))
                .on_thread_park(move || resting.rest())
                .build()?,
        };
        let collection_interval = config.collection_interval;
        let (proxy, most_tcp_callers) = (config.proxy.clone(), config.most_tcp_callers);
        let discovering_at = local_address.filter(|_| config.discover);
        let advertised = config.advertise.clone();
        let packets = runtimes.packets.handle().clone();
        let node = Arc::new(Node::open(store, config, packets, gathering)?);
        node.pause_routers();
        if let Err(error) = node.clerk.remove_unfinished() {
            tracing::warn!(%error, hint = "it is tried again at the next start", "could not remove unfinished strict copies");
        }
        node.review()?;
        if let Some(strict) = node.strict {
            node.store
                .set_gate(Some(Arc::new(StrictGate::new(&node, strict))));
        }

        let _inside = runtimes.sessions.enter();
        let identity = node.identity.clone();
        if let Some(socket) = socket {
            let for_endpoints = runtimes.packets.enter();
            let tcp = listen_by_tcp(socket.local_addr()?, &identity, most_tcp_callers);
            let udp = Listener::with_router(socket, &identity, node.listening.clone())?;
            // Callers' sessions run where this task does, and must not hold up the packets.
            drop(for_endpoints);
            node.spawn_vital(calls::keep_listening(node.clone(), udp, tcp));
        }
        let tcp = Arc::new(TcpDialler::new(
            identity.clone(),
            proxy,
            runtimes.packets.handle().clone(),
        ));
        let dials = node.peers.lock().dials.len();
        if dials > 0 || local_address.is_some() {
            let dialler = {
                let _for_endpoint = runtimes.packets.enter();
                Dialler::with_router(&identity, node.calling.clone())?
            };
            node.spawn_vital(watch_dialler(node.clone(), dialler.clone()));
            for index in 0..dials {
                let (udp, tcp, callee) = (dialler.clone(), tcp.clone(), Callee::Named(index));
                node.spawn_vital(dialling::keep_dialling(node.clone(), udp, tcp, callee));
            }
            node.spawn_vital(advertised::keep_calling(
                node.clone(),
                advertised,
                dialler.clone(),
                tcp,
            ));
            if let Some(address) = discovering_at {
                // A neighbour is not behind the proxy.
                let tcp = TcpDialler::new(identity, None, runtimes.packets.handle().clone());
                node.spawn_vital(discovery::keep_discovering(
                    node.clone(),
                    address,
                    dialler,
                    tcp,
                ));
            }
            node.spawn_vital(dialling::follow_network(node.clone()));
        }
        node.spawn_vital(holders::keep_holders(node.clone()));
        housekeeping::start(&node, collection_interval);
        crate::blobs::start(&node);
        node.spawn_vital(collection::keep_collecting(
            node.clone(),
            collection_interval,
        ));
        Ok(Self {
            node,
            local_address,
            runtimes: Mutex::new(Some(runtimes)),
        })
    }

    /// For inviting, revoking, changing scopes and listing members.
    pub fn membership(&self) -> &Membership {
        &self.node.membership
    }

    /// The nodes of the fleet, but for those that are shut out or have been replaced under their name.
    pub fn members(&self) -> Vec<NodeId> {
        let members = siding_sync::Authority::members(&*self.node.authority);
        members.into_iter().map(|(node, _)| node).collect()
    }

    /// Where peers reach this node.
    pub fn local_address(&self) -> Option<SocketAddr> {
        self.local_address
    }

    /// Whether any peer is in reach.
    pub fn is_connected(&self) -> bool {
        !self.node.connections().is_empty()
    }

    /// Fails, with a message for the client, while the node is catching up.
    pub fn readiness(&self) -> Result<(), String> {
        if let Some(reason) = &*self.node.breakdown.borrow() {
            return Err(reason.clone());
        }
        if self.can_be_mended() {
            return Err("the node is about to fetch a new copy of its damaged database".to_owned());
        }
        self.node.catch_up.waiting().map_or(Ok(()), |reason| {
            Err(format!("the node is catching up: {reason}"))
        })
    }

    /// Why this node's fleet does not let it in, if it is known not to. Being offline is no reason.
    pub fn shut_out(&self) -> Option<Refusal> {
        self.node.shut_out()
    }

    /// The enabled features that this node has been told that it is too old for.
    pub fn unknown_features(&self) -> Vec<Feature> {
        self.node.unknown_features()
    }

    /// Whether a depot has ordered this node to erase its folder. It [breaks down](Self::on_breakdown) then.
    pub fn is_wiped(&self) -> bool {
        self.node.is_wiped.load(Ordering::Acquire)
    }

    /// Why the fleet does not let `member` in. That may be known before the roster has it.
    pub fn refusal_of(&self, member: &Member) -> Option<Refusal> {
        if member.node == self.node.id {
            return self.shut_out();
        }
        (member.shut_out).or_else(|| self.node.authority.expelled_for(member.node))
    }

    /// [`Membership::revoke_with`], which refuses a tablet even if the disk is full. Unless it is forced, it needs a depot's word
    /// that all is safe without it, and stops waiting for that soon after `is_cancelled` first returns true.
    pub fn revoke(
        &self,
        name: &str,
        last: LastFullDepot,
        remains: Remains,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<BTreeSet<NodeId>> {
        let node = &self.node;
        let news = node.authority.depot_news();
        let newcomers = Vec::from_iter(news.invites.iter().filter(|(key, _)| {
            let foreseen = node.authority.foreseen_member(**key);
            node.authority.member(**key).is_none()
                && foreseen.is_some_and(|it| it.name == name || key.to_string() == name)
        }));
        if remains == Remains::Wipe && node.authority.may_revoke(node.id) {
            let keys = newcomers.iter().map(|(key, _)| **key).collect();
            node.membership.roster().require_one_key(name, keys)?;
        }
        let is_over = || node.is_stopping.load(Ordering::Relaxed) || is_cancelled();
        let mut _turn = None;
        if last == LastFullDepot::Keep && node.authority.may_revoke(node.id) {
            let roster = node.membership.roster();
            let mut named = match roster.named(name) {
                Err(siding_members::Error::UnknownNode(_)) => BTreeSet::new(),
                outcome => outcome?,
            };
            // A node's name may also be that of its predecessor.
            named.remove(&node.id);
            // A depot that gives its word vouches for nothing for a while, so it is not asked in vain.
            if named.iter().any(|it| node.holds_everything(*it)) {
                last.check((&roster, node.id), &named)?;
            }
            _turn = retirement::require_words(node, name, &named, &is_over)?;
        } else if remains == Remains::Wipe
            && node.authority.may_revoke(node.id)
            && node.holds_everything(node.id)
        {
            let mut named = node.membership.roster().named(name).unwrap_or_default();
            named.remove(&node.id);
            retirement::halt(node, &named, &is_over);
            // A wait that was cut short must not hasten the wipe.
            if is_over() {
                return Err(siding_members::Error::AbsentDepot(name.to_owned()).into());
            }
        }
        // A depot's invites, and the guard for the last full one, go by the roster alone.
        let named = node.membership.roster().named(name).unwrap_or_default();
        let is_tablet = !named.iter().any(|it| node.is_depot(*it));
        let keep = |revocations| is_tablet && node.keep_own_revocations(revocations).is_ok();
        let mut revoked = match node.membership.revoke_with(name, last, remains, keep) {
            Err(siding_members::Error::UnknownNode(_)) if !newcomers.is_empty() => BTreeSet::new(),
            outcome => outcome?,
        };
        for (key, invite) in newcomers {
            node.membership.revoke_newcomer(*key, *invite, remains)?;
            revoked.insert(*key);
        }
        Ok(revoked)
    }

    /// How many attachments a keeper lacks, at the least, that are older than its scopes. Their authors may have let go of them.
    pub fn attachments_to_take_over(&self) -> Result<usize> {
        let own = self.node.authority.member(self.node.id);
        let since = own.map_or(0, |it| it.has_scopes_since());
        Ok(self.blobs().old_attachments_to_fetch(since)?)
    }

    /// The names of the scopes that this node has been given, and of which it shows no row yet.
    pub fn missing_scopes(&self) -> Vec<String> {
        let own = self.node.authority.foreseen_member(self.node.id);
        let shown = self.node.store.snapshot().shown_scopes();
        let names = own.iter().flat_map(|own| own.scopes.names());
        let missing = names.filter(|name| !shown.contains(siding_store::ScopeId::named(name)));
        missing.cloned().collect()
    }

    /// `text` for someone who has not logged in: each `--peer` goes by its number.
    pub fn without_addresses(&self, text: &str) -> String {
        let peers = self.node.peers.lock();
        let mut dials = Vec::from_iter(peers.dials.iter().zip(1..));
        // One address may be a part of another.
        dials.sort_by_key(|(dial, _)| Reverse(dial.address.len()));
        let mut text = text.to_owned();
        for (dial, number) in dials {
            text = text.replace(&dial.address, &format!("peer {number}"));
        }
        text
    }

    /// Calls `give_up` with the reason if this node turns out to have no way into its peers' fleet.
    pub fn on_failed_join(&self, give_up: impl FnOnce(String) + Send + 'static) {
        self.on_failure(self.node.failed_join.subscribe(), give_up);
    }

    /// Calls `give_up` with the reason if a socket or a task has died without which this node cannot sync.
    pub fn on_breakdown(&self, give_up: impl FnOnce(String) + Send + 'static) {
        self.on_failure(self.node.breakdown.subscribe(), give_up);
    }

    fn on_failure(
        &self,
        mut failure: watch::Receiver<Option<String>>,
        give_up: impl FnOnce(String) + Send + 'static,
    ) {
        if let Some(runtimes) = &*self.runtimes.lock() {
            runtimes.sessions.spawn(async move {
                if let Some(reason) = failure
                    .wait_for(Option::is_some)
                    .await
                    .ok()
                    .and_then(|reason| reason.clone())
                {
                    give_up(reason);
                }
            });
        }
    }

    /// Waits until this node and every configured peer (with none: every connected peer) show all that either had at
    /// the call. It is false at the time-out, or soon after `cancelled` first returns true.
    pub fn wait_for_sync(&self, timeout: Duration, cancelled: &dyn Fn() -> bool) -> bool {
        self.node.wait_for_sync(timeout, &|| {
            self.node.is_stopping.load(Ordering::Relaxed) || cancelled()
        })
    }

    /// Dials every absent peer at once, whatever the back-off. It does nothing while sync is paused.
    pub fn sync_now(&self) {
        self.node.hurry();
    }

    /// Lets go of the replaced values that are kept for peers, so that a purge of the store erases them.
    pub fn forget_replaced_values(&self) -> Result<()> {
        crate::peer::old_snapshots::give_up(&self.node);
        Ok(self.node.replica.forget_parcels()?)
    }

    /// How much this node syncs.
    pub fn sync_mode(&self) -> SyncMode {
        self.node.dialling.mode()
    }

    /// Changes how much this node syncs, also after a restart.
    pub fn set_sync_mode(&self, mode: SyncMode) -> Result<()> {
        self.node.set_sync_mode(mode)
    }

    /// Pauses sync whatever the mode, or goes back to the mode. A restart forgets it.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.node.set_suspended(is_suspended);
    }

    /// Whether the store is damaged, and a new copy could be had now.
    pub fn can_be_mended(&self) -> bool {
        self.node.store.is_damaged()
            && self.has_full_peer()
            && self.node.store.has_room_for_a_copy()
            && self.has_steady_contact()
    }

    /// After an attempt has failed, the node sets its database aside only for a connection that has lasted. A damaged
    /// part can end each one early, so in the end any contact will do.
    fn has_steady_contact(&self) -> bool {
        let pause = self.node.store.pause_before_mending();
        let has_lasted = |connection: &Arc<Connection>| connection.age() >= pause;
        self.node.catch_up.started.elapsed() >= 4 * pause
            || self.node.connections().iter().any(has_lasted)
    }

    /// How the new copy of a damaged database is coming along.
    pub fn copy_progress(&self) -> CopyProgress {
        let mut progress = CopyProgress {
            awaits_newer: self.node.catch_up.awaits_newer_copy(),
            awaits_offer: self.node.awaits_offer(),
            ..CopyProgress::default()
        };
        for connection in self.node.connections() {
            let status = connection.status();
            progress.lacks_room |= status.out_of_room;
            if !status.caught_up && !status.out_of_room {
                progress.heard_at = progress
                    .heard_at
                    .max(Some(connection.line.reading().heard_at));
                progress.rows = progress.rows.saturating_add(status.rows_received);
                progress.is_merging |= status.receiving.is_some_and(|it| it.done == it.total);
            }
        }
        progress
    }

    /// Whether a peer that could supply a new copy of all of this node's scopes is connected, or was a moment ago. A
    /// connection that runs into damage may not last for long enough to be seen.
    pub fn has_full_peer(&self) -> bool {
        let was_there = self
            .node
            .full_peer_left_at
            .lock()
            .is_some_and(|at| at.elapsed() < FULL_PEER_MEMORY);
        let has_joined =
            |connection: &&Arc<Connection>| connection.peer_has_joined.load(Ordering::Relaxed);
        was_there
            || self
                .node
                .connections()
                .iter()
                .filter(has_joined)
                .filter(|it| it.status().too_old_for.is_empty())
                .any(|it| self.node.could_supply_copy(&it.line))
    }

    /// The rows of `siding.peers`.
    pub fn peers(&self) -> Vec<PeerReport> {
        self.node.reports()
    }

    /// The rows of `siding.collection`.
    pub fn collections(&self) -> Result<Vec<Collection>> {
        self.node.collections()
    }

    /// Which regional depots have which scopes.
    pub fn coverage(&self) -> Result<Coverage> {
        self.node.coverage()
    }

    /// Lets a new or restored node answer once it has caught up with the peers in its reach.
    pub fn skip_absent_peers(&self) {
        let skips = &self.node.catch_up.skips_absent_peers;
        skips.store(true, Ordering::Release);
    }

    /// The test of whether a copy may be let go.
    pub fn safety<'a>(&'a self, effort: Effort<'a>) -> Safety<'a> {
        Safety::new(&self.node, effort)
    }

    /// How far this node's latest backup has each lane of `scope`.
    pub fn backed_up(&self, scope: ScopeId) -> Result<BTreeMap<WriterId, Seq>> {
        safety::heads_in_backup(&self.node.store, scope)
    }

    /// Has a tablet answer its roll calls, and drop the periods that it can.
    pub fn age_now(&self, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
        crate::fleet::leaving::age_now(&self.node, is_cancelled)
    }

    /// Whether this node has edited rows that the head office had retired, and nobody has dismissed that yet.
    pub fn has_retired_edits(&self) -> bool {
        self.node.authority.leaving.has_retired_edits()
    }

    /// Whether the latest backup has writes that the snapshot `saved` has lost to damage, so that it must stay the latest.
    pub fn is_backup_a_loss(&self, saved: &Snapshot, overwrites: bool) -> Result<bool> {
        safety::is_backup_a_loss(&self.node, saved, overwrites)
    }

    /// Takes in that a backup of the snapshot `saved` has been kept, which is `lacking` some large values.
    pub fn note_backup(&self, saved: &Snapshot, lacking: &HashSet<BlobId>) -> Result<()> {
        safety::record_backup(&self.node, saved, lacking)?;
        local::write(&self.node.store, local::BACKED_UP, &true)?;
        self.node.wakers.review.notify_one();
        Ok(())
    }

    /// When each node was last heard from, by this node or by a depot that has told it.
    pub fn last_seen(&self) -> BTreeMap<NodeId, LastSeen> {
        self.node.sightings()
    }

    /// For each node, a time before which this full depot has all of its work, attachments included.
    pub fn delivered_through(&self) -> BTreeMap<NodeId, std::time::SystemTime> {
        self.node.delivered_through()
    }

    /// The names of this tablet's depots, if all of them have lost the rest of the fleet.
    pub fn cut_off_depots(&self) -> Vec<String> {
        self.node.cut_off_depots()
    }

    /// How far this tablet's clock is behind its own last write, if it is.
    pub fn clock_lag(&self) -> Result<Option<Duration>> {
        self.node.clock_lag()
    }

    /// The earliest clock of the peers that are connected, in seconds since 1970.
    pub fn earliest_peers_clock(&self) -> Option<i64> {
        let connections = self.node.connections();
        let earliest = connections.iter().map(|it| it.peers_clock()).min();
        earliest.map(|micros| micros / 1_000_000)
    }

    /// Says how this node, if it is a tablet, keeps unheard open work out of the periods that it lets go. It lets none go until then.
    pub fn carry_unheard_by(&self, carry: crate::fleet::leaving::CarryUnheard) {
        _ = self.node.authority.leaving.carry_unheard.set(carry);
        self.node.wakers.review.notify_one();
    }

    /// All that this depot has, oldest first.
    pub fn events(&self) -> Result<Vec<Event>> {
        office::events::stored(&self.node.store)
    }

    /// An event of this moment, if this node is a depot. It is yet to be stored.
    pub fn new_event(&self, login: &str, action: &str, detail: String) -> Option<Event> {
        self.node.new_event(login, action, detail)
    }

    /// Passes an event on if it has been stored, as it may have been by a call that failed later.
    pub fn note_event_if_stored(&self, event: Event) -> Result<bool> {
        let (key, _) = event.to_record();
        let is_stored = self.node.store.snapshot().local(&key)?.is_some();
        if is_stored {
            self.note_stored_events(&[event]);
        }
        Ok(is_stored)
    }

    /// Stores an event by itself, and passes it on.
    pub fn store_event(&self, event: Event) -> Result<()> {
        self.node.store_events(&[event], None)
    }

    /// Passes on events whose [records](Event::to_record) a transaction has committed.
    pub fn note_stored_events(&self, events: &[Event]) {
        self.node.office.events.note_stored(events, None);
    }

    /// The commits of this node's clients that have not come this far, if there are any.
    pub fn unsynced(&self, reached: Reached) -> Option<Unsynced> {
        if reached == Reached::Depot && self.node.is_own_depot() {
            return None;
        }
        self.node.unsynced(reached)
    }

    /// Whether a depot has the commit with this number and all before it, with their attachments.
    pub fn has_reached_depot(&self, commit: u64) -> Result<bool> {
        Ok(!self.node.owed(Reached::Depot)?.has_any_through(commit))
    }

    /// This node's own attachments that no depot has, if there are any.
    pub fn undelivered(&self) -> Result<Option<Undelivered>> {
        if self.node.is_own_depot() {
            return Ok(None);
        }
        self.node.undelivered()
    }

    /// Fetches those of the blobs that are not here, side by side, and counts them all as just used.
    /// Returns how many no connected peer can supply.
    pub fn fetch_blobs(
        &self,
        ids: &[BlobId],
        cancelled: &dyn Fn() -> bool,
    ) -> siding_store::Result<usize> {
        let fetched = self.node.fetch_blobs(ids, cancelled);
        fetched.map_err(siding_store::Error::BlobUnavailable)
    }

    /// Gives up waiting for what the named peer's held-back batches lack, and for its attachments that
    /// no peer can supply. Tells whether there were any.
    pub fn release(&self, name: &str) -> Result<bool> {
        let replica = &self.node.replica;
        let mut was_held = self.node.membership.release(name, |peer| {
            // A store that cannot be read fails the transfers too, and the error is reported there.
            let with_survivor = |it| Some((it, replica.surviving_position(&it).ok()?));
            let awaited = replica.releasable(&peer).into_iter();
            awaited.filter_map(with_survivor).collect()
        })?;
        for peer in self.node.membership.roster().named(name)? {
            was_held |= self.node.replica.blobs().give_up(peer)?;
        }
        self.node.wakers.wake_all();
        Ok(was_held)
    }

    /// Strict writers' transactions that are stored here and whose outcome is not known.
    pub fn in_doubt(&self) -> Result<Vec<InDoubt>> {
        self.node.in_doubt()
    }

    /// Those whose writers have come back without them, as after a crash.
    pub fn interrupted_commits(&self) -> Result<Vec<InDoubt>> {
        self.node.interrupted_commits()
    }

    /// The node's dealings in large values.
    pub fn blobs(&self) -> &Exchange {
        self.node.replica.blobs()
    }

    /// Commits or discards a transaction that is in doubt. Tells whether there was one with this id.
    pub fn settle(&self, id: &str, commit: bool) -> Result<bool> {
        self.node.settle(id, commit)
    }

    /// Says goodbye to the peers and stops all threads. Waiting calls return.
    pub fn shutdown(&self) {
        let Some(runtimes) = self.runtimes.lock().take() else {
            return;
        };
        self.node.is_stopping.store(true, Ordering::Relaxed);
        let connections = Vec::from_iter(self.node.peers.lock().kept_connections().cloned());
        connections.iter().for_each(|connection| {
            connection.end(Trouble::Link("this node is stopping".to_owned()))
        });
        if !connections.is_empty() {
            // Time for the closes to leave, which spare the peers a wait for silence.
            std::thread::sleep(Duration::from_millis(50));
        }
        runtimes.sessions.shutdown_timeout(LONGEST_SHUTDOWN);
        runtimes.packets.shutdown_timeout(LONGEST_SHUTDOWN);
        self.node.save_sightings();
        self.node.save_marks();
        // If this fails, some commits count as unsynced until the next contact.
        _ = self.node.store.save_tally();
        self.node.peers.lock().met.clear();
    }

    /// Whether another mending depot waits for this one, and no sound peer is there to supply either.
    pub fn should_offer_salvage(&self) -> bool {
        mutual_mending::should_offer_salvage(&self.node)
    }

    /// Salvages on trial, and offers that until a peer has mended from it or none comes. Tells whether one has mended.
    ///
    /// Call it after `Store::begin_trial`, and restart the node afterwards.
    pub fn offer_salvage(&self) -> Result<bool> {
        mutual_mending::offer_salvage(&self.node)
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.shutdown();
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use siding_members::{Scopes, Terms};
    use siding_sync::{Role, Session};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    fn start(configure: impl FnOnce(&mut Config)) -> (Network, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let schema = Arc::new(siding_store::Unindexed);
        let store = Store::open(folder.path(), Default::default(), schema).unwrap();
        let mut config = Config::new("depot", folder.path().join("staging"));
        configure(&mut config);
        (Network::start(Arc::new(store), config).unwrap(), folder)
    }

    /// Has `to` receive all that `from` has to say just now.
    fn deliver(from: &Session, to: &Session) {
        let now = std::time::Instant::now();
        while let Some(frame) = from.next_control(now).unwrap() {
            to.receive_control(&frame, now).unwrap();
        }
        let mut next = from.next_bulk(now).unwrap();
        while let Some(job) = next {
            let (frame, rest) = job.run().unwrap();
            to.receive_bulk(&frame, now).unwrap();
            next = rest;
        }
    }

    #[test]
    fn a_node_that_stops_while_a_batch_becomes_ready_lets_go_of_it() {
        let (depot, _folder) = start(|config| config.listen = "127.0.0.1:0".parse().ok());
        let invite = || {
            let terms = Terms::new(Scopes::only(["3"]));
            depot.membership().create_invites(&terms, 1).unwrap()[0].to_string()
        };
        let (tablet, _folder) = start(|config| {
            (config.name, config.join) = ("tablet".into(), Some(invite()));
            config.peers = vec![depot.local_address().unwrap().to_string().parse().unwrap()];
        });
        assert!(tablet.wait_for_sync(PATIENCE, &|| false));
        let stopped = tablet
            .runtimes
            .lock()
            .as_ref()
            .map(|it| it.sessions.handle().clone());
        tablet.shutdown();
        invite();
        let sender = Session::new(depot.node.replica.clone(), tablet.node.id, Role::Listener);
        let receiver = Session::new(tablet.node.replica.clone(), depot.node.id, Role::Dialler);
        for session in [&sender, &receiver] {
            session.agree_on(siding_members::own_levels().newest);
        }
        for _ in 0..8 {
            deliver(&receiver, &sender);
            deliver(&sender, &receiver);
        }
        let node = tablet.node.clone();
        assert!(
            node.replica
                .next_apply_task(std::time::Instant::now())
                .is_some()
        );

        let (has_waited, waits) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            let _context = stopped.as_ref().map(|it| it.enter());
            has_waited.send(crate::housekeeping::publish(node).now_or_never())
        });
        assert_eq!(waits.recv_timeout(PATIENCE), Ok(None));
    }

    #[test]
    fn a_node_whose_task_has_panicked_is_not_ready_and_says_so() {
        let (network, _folder) = start(|_| {});
        let (sender, reasons) = std::sync::mpsc::channel();
        network.on_breakdown(move |reason| sender.send(reason).unwrap());

        let sessions = network
            .runtimes
            .lock()
            .as_ref()
            .unwrap()
            .sessions
            .handle()
            .clone();
        sessions.block_on(async { network.node.spawn_vital(async { panic!("a bug") }) });
        let reason = reasons.recv_timeout(PATIENCE).unwrap();
        assert_eq!(network.readiness(), Err(reason));
    }
}
