//! What all of a node's connections and tasks share, and how it is set up from the options.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use siding_members::{Invite, Lineage, Member, Membership, Refusal};
use siding_store::{NodeId, Store};
use siding_sync::Replica;
use siding_sync::blobs::BlobConfig;
use siding_sync::pool::{PIECE_BYTES, Pool};
use siding_sync::strict::Coordinator;
use siding_transport::{Identity, Line, Router, Transport};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, watch};

use crate::decoders::Decoders;
use crate::error::Trouble;
use crate::fleet::authority::Authority;
use crate::fleet::catching_up::CatchUp;
use crate::fleet::delivery::Deliveries;
use crate::fleet::last_seen;
use crate::fleet::mutual_mending::MutualMending;
use crate::fleet::office::Office;
use crate::fleet::placement::Placement;
use crate::fleet::releases::Releases;
use crate::fleet::retirement::Retirement;
use crate::fleet::safety::Vouchers;
use crate::fleet::standing::Standing;
use crate::gathering::Gathering;
use crate::greeting::Rejection;
use crate::peer::backlogs::Backlogs;
use crate::peer::connection::Connection;
use crate::peer::diversions::WaitingRoom;
use crate::peer::holders::Search;
use crate::peer::partners::Candidate;
use crate::peer::schedule::Schedule;
use crate::peer::table::Peers;
use crate::peer::tunnels::Tunnels;
use crate::precedence::Precedence;
use crate::signal::Signal;
use crate::{Config, Error, Result, Strict, local};

/// How many callers' hellos are judged at once. Those of members mostly wait for one fsync.
const ADMISSIONS_MAX: usize = 16;

/// What to do about a folder that is in the wrong fleet.
pub(crate) const HOW_TO_CHANGE_FLEETS: &str = "Its rows are untouched. To join the other fleet, first save \
    any rows that you need, by starting without --join and --peer and using pg_dump; then move the folder \
    aside, and start again with --join and --peer";

/// The reasons for the tasks of `housekeeping` to run.
#[derive(Default)]
pub(crate) struct Wakers {
    /// Sessions may have something to say.
    pub sessions: Notify,
    /// A batch may be ready to publish.
    pub publications: Notify,
    /// A connection has come, gone or got further, or the membership may have changed.
    pub review: Notify,
    /// There may be tombstones to collect, or a roll call to go on with.
    pub collection: Notify,
    /// There may be large values that nothing refers to any more.
    pub blobs: Notify,
    /// There may be something that a resting link has not carried.
    pub resting: Notify,
    /// There may be something to ask depots about this node's commits, or to answer.
    pub deliveries: Notify,
    /// A connection has come or gone.
    pub sightings: Notify,
    /// A connection has come or gone, or answers again.
    pub contacts: watch::Sender<()>,
    /// A review has ended.
    pub reviewed: watch::Sender<()>,
    /// What the last review found that the depots should be told.
    pub relinquishment: watch::Sender<Option<siding_members::Relinquishment>>,
    /// There may be sightings to tell other depots of.
    pub gossip: watch::Sender<()>,
    /// While it is false, commits wake only the collectors, and so cost a lone node next to nothing.
    pub is_connected: AtomicBool,
}

impl Wakers {
    pub fn wake_all(&self) {
        [
            &self.sessions,
            &self.publications,
            &self.review,
            &self.collection,
            &self.resting,
            &self.deliveries,
        ]
        .into_iter()
        .for_each(Notify::notify_one);
    }
}

pub(crate) struct Node {
    pub id: NodeId,
    pub store: Arc<Store>,
    pub membership: Arc<Membership>,
    pub authority: Arc<Authority>,
    pub replica: Arc<Replica>,
    /// Never held while waiting for `catch_up`.
    pub peers: Mutex<Peers>,
    pub catch_up: CatchUp,
    pub mutual_mending: MutualMending,
    pub standing: Standing,
    pub deliveries: Deliveries,
    pub vouchers: Vouchers,
    pub retirement: Retirement,
    pub placement: Placement,
    pub releases: Releases,
    pub office: Office,
    pub backlogs: Backlogs,
    pub dialling: Schedule,
    pub identity: Identity,
    pub tunnels: Tunnels,
    pub search: Search,
    /// What the last choice of partners went by.
    pub candidates: Mutex<Vec<Candidate>>,
    pub pool: Arc<Pool>,
    /// Held while a connection takes its turn to upload.
    pub upload_turns: Mutex<()>,
    /// The routers of the two UDP sockets.
    pub listening: Arc<Router>,
    pub calling: Arc<Router>,
    pub listens: bool,
    pub strict: Option<Strict>,
    pub clerk: Arc<Coordinator>,
    pub wakers: Arc<Wakers>,
    /// Raised whenever a connection has come or got further.
    pub progress: Signal,
    /// Turns at encoding and at decoding rows, so that a crowd of tablets does not become a crowd of threads.
    pub encoders: Semaphore,
    pub decoders: Arc<Decoders>,
    pub precedence: Precedence,
    pub gathering: Arc<Gathering>,
    /// Turns at judging callers' hellos.
    pub admissions: Arc<Semaphore>,
    pub waiting_room: WaitingRoom,
    /// Why this node can never join, once that is known.
    pub failed_join: watch::Sender<Option<String>>,
    /// Why this node cannot sync until it is restarted, if something that it needs has died.
    pub breakdown: watch::Sender<Option<String>>,
    pub is_stopping: AtomicBool,
    /// Whether it has been ordered to erase its folder.
    pub is_wiped: AtomicBool,
    /// When a greeting or a connection last failed, with this node damaged and the peer able to supply a new copy.
    pub full_peer_left_at: Mutex<Option<Instant>>,
    /// The invite and name of the options, to fall back on if this node turns out to be revoked.
    spare: Option<(Invite, String)>,
    /// Whether that invite was unused at the start.
    has_new_invite: bool,
}

impl Node {
    /// Tunnels' packets are handled on `packets`, whose threads heed `gathering`.
    pub fn open(
        store: Arc<Store>,
        config: Config,
        packets: Handle,
        gathering: Arc<Gathering>,
    ) -> Result<Self> {
        let membership = Arc::new(Membership::new(store.clone()));
        let releases = Releases::load(&store)?;
        enrol(&membership, &store, &config)?;
        match Lineage::renew(&store) {
            // If this is a copy, no slot or serial value is handed out until that can be recorded.
            Err(siding_members::Error::Store(error)) if error.is_bad_disk() => {}
            recorded => recorded?,
        }
        let own = membership.roster().member(store.node())?;
        let catch_up = CatchUp::start(&store, own.as_ref(), config.skips_absent_peers)?;
        let spare = config
            .join
            .and_then(|text| Some((text.parse().ok()?, config.name)));
        let has_new_invite = spare
            .as_ref()
            .is_some_and(|(it, _)| membership.is_unused(it).unwrap_or(false));
        let mut peers = Peers::new(store.node(), last_seen::load(&store));
        for address in &config.peers {
            if peers.dials.iter().all(|dial| dial.address != *address) {
                peers.add_dial(
                    address.clone(),
                    local::read(&store, &local::dial_key(address))?,
                );
            }
        }

        let wakers = Arc::<Wakers>::default();
        let (for_store, for_sync) = (wakers.clone(), wakers.clone());
        store.listen(move |_| {
            for_store.blobs.notify_one();
            if for_store.is_connected.load(Ordering::SeqCst) {
                for_store.wake_all();
            } else {
                for_store.collection.notify_one();
            }
        });
        store.follow_holes();
        let authority = Arc::new(Authority::load(store.clone(), membership.clone())?);
        let sync_config = siding_sync::Config {
            staging_bytes_per_peer: config.staging_bytes_per_peer,
            daily_bytes_per_scope: config.daily_bytes_per_scope,
            chunk_cache_bytes: config.cache_bytes,
            blobs: BlobConfig {
                attachment_bytes: config.attachment_bytes,
                listens: config.listen.is_some(),
            },
            ..siding_sync::Config::new(config.staging_folder)
        };
        let wake = Box::new(move || for_sync.wake_all());
        let replica = Replica::open(
            store.clone(),
            authority.clone(),
            sync_config,
            wake,
            Instant::now(),
        )?;

        let cores = store.options().threads;
        let decoders = Decoders::new(cores + cores / 4);
        let clerk = Coordinator::new(replica.clone());
        // A directory that cannot record what it is counts as a new one.
        clerk.set_directory(Lineage::of(&store).map_or_else(|_| rand::random(), |it| it.id));

        Ok(Self {
            id: store.node(),
            membership,
            authority,
            clerk,
            replica,
            placement: Placement::new(store.node(), peers.last_seen.keys().copied()),
            peers: Mutex::new(peers),
            office: Office::load(&store),
            backlogs: Backlogs::load(&store)?,
            dialling: Schedule::load(&store, catch_up.needs_peers(), config.is_suspended)?,
            listening: Router::new(false, Transport::Udp),
            calling: Router::new(true, Transport::Udp),
            // Only members, and those who have an invite, know the fleet's id.
            identity: Identity::new(&store.key().to_pkcs8(), &store.fleet().0)?,
            tunnels: Tunnels::new(packets, config.daily_bytes_per_scope),
            search: Search::default(),
            candidates: Mutex::default(),
            pool: Pool::new(PIECE_BYTES),
            upload_turns: Mutex::default(),
            catch_up,
            standing: Standing::default(),
            deliveries: Deliveries::default(),
            vouchers: Vouchers::default(),
            retirement: Retirement::load(&store),
            listens: config.listen.is_some(),
            strict: config.strict,
            wakers,
            progress: Signal::default(),
            encoders: Semaphore::new(store.options().threads),
            decoders,
            precedence: Precedence::default(),
            gathering,
            admissions: Arc::new(Semaphore::new(ADMISSIONS_MAX)),
            waiting_room: WaitingRoom::new(store.options().cache_bytes),
            failed_join: watch::Sender::new(None),
            breakdown: watch::Sender::new(None),
            is_stopping: AtomicBool::new(false),
            is_wiped: AtomicBool::new(false),
            releases,
            full_peer_left_at: Mutex::default(),
            mutual_mending: MutualMending::default(),
            spare,
            has_new_invite,
            store,
        })
    }

    pub fn connections(&self) -> Vec<Arc<Connection>> {
        self.peers.lock().connections().cloned().collect()
    }

    /// Takes up the invite of the options, if `trouble` shows that this node is shut out. Tells whether it did.
    pub fn join_again(&self, trouble: &Trouble) -> bool {
        let Trouble::Rejected(Rejection::Membership(refusal, _)) = trouble else {
            return false;
        };
        self.take_up_invite(*refusal)
            .inspect_err(|error| tracing::debug!(%error, "cannot use the invite in --join"))
            .unwrap_or(false)
    }

    /// Whether this node was started with a new invite, and no depot has signed a refusal of that.
    pub fn may_join_again(&self) -> bool {
        let Some((invite, _)) = self.spare.as_ref().filter(|_| self.has_new_invite) else {
            return false;
        };
        self.membership.is_unused(invite).unwrap_or(true) || !self.authority.is_expelled(&self.id)
    }

    fn take_up_invite(&self, refusal: Refusal) -> Result<bool> {
        let Some((invite, name)) = &self.spare else {
            return Ok(false);
        };
        if !self.membership.should_try(invite, refusal)? {
            return Ok(false);
        }
        let is_new = self.membership.join_again(invite, name)?;
        if is_new {
            tracing::info!(
                "this node was shut out of the fleet, and is joining again with its new invite"
            );
            self.authority.forget(self.id);
            self.wakers.review.notify_one();
            self.wakers.deliveries.notify_one();
        }
        Ok(is_new)
    }

    /// Whether the peer holds every scope that this node does. If damage keeps that from being looked up, any peer will do:
    /// this node could never sync as it is. And one that the operator named is trusted without being listed.
    pub fn could_supply_copy(&self, line: &Line) -> bool {
        let own = self.store.snapshot().holdings().clone();
        let is_full =
            |peer: Member| peer.shut_out.is_none() && peer.holdings.intersection(&own) == own;
        let peer = self.membership.roster().member(NodeId(line.peer_key));
        peer.map_or(true, |peer| peer.map_or(line.is_named, is_full))
    }

    /// Takes in that a greeting or a connection has failed on this side.
    pub fn note_failure(&self, line: &Line) {
        if self.store.is_damaged() && self.could_supply_copy(line) {
            *self.full_peer_left_at.lock() = Some(Instant::now());
        }
    }

    /// Starts a task that the node cannot do without. If it panics, the node [breaks down](Self::break_down).
    pub fn spawn_vital(self: &Arc<Self>, task: impl Future<Output = ()> + Send + 'static) {
        let (node, task) = (self.clone(), tokio::spawn(task));
        tokio::spawn(async move {
            if task.await.is_err_and(|error| error.is_panic()) {
                node.break_down("one of its tasks has panicked");
            }
        });
    }

    /// From now on the node is not ready, and whoever runs it is told to end it.
    pub fn break_down(&self, reason: &str) {
        if !self.is_stopping.load(Ordering::Relaxed) {
            let reason = format!("the node cannot sync, because {reason}; restart it");
            tracing::error!("{reason}");
            self.breakdown.send_replace(Some(reason));
        }
    }

    /// Runs `work`, which may read the disk, on a blocking thread. A panic there costs only the caller's connection.
    pub async fn blocking<T: Send + 'static, E: Into<Trouble>>(
        self: &Arc<Self>,
        work: impl FnOnce(&Arc<Self>) -> Result<T, E> + Send + 'static,
    ) -> Result<T, Trouble> {
        let node = self.clone();
        tokio::task::spawn_blocking(move || work(&node).map_err(Into::into)).await?
    }
}

/// Runs `work`, which is short but may read the disk, in the caller's task. A panic costs only the caller's connection.
pub(crate) fn briefly<T, E: Into<Trouble>>(
    work: impl FnOnce() -> Result<T, E>,
) -> Result<T, Trouble> {
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|_| Trouble::Failed("internal error; see the log".to_owned()))?
        .map_err(Into::into)
}

/// Founds a fleet, or starts to join one, if the store is in none.
fn enrol(membership: &Membership, store: &Store, config: &Config) -> Result<()> {
    membership.restore_enrolment()?;
    let roster = membership.roster();
    let invite = || config.join.as_deref().map(str::parse::<Invite>).transpose();
    let refuse = |message: &str| Err(Error::Options(message.to_owned()));
    if let Some(own) = roster.member(store.node())? {
        if own.name != config.name {
            tracing::info!(
                name = own.name,
                "this node keeps the name that it enrolled under"
            );
        }
        let is_shut_out = roster.local()?.is_some_and(|own| own.shut_out.is_some());
        let is_alone = !roster.is_larger_than(1);
        match invite() {
            Ok(Some(invite)) if invite.fleet() != store.fleet() => {
                let cause = if is_alone {
                    "it founded one of its own when it was started without an invite"
                } else {
                    "if it is to stay there, leave out --join"
                };
                return refuse(&format!(
                    "this folder belongs to another fleet than the invite in --join: {cause}. {HOW_TO_CHANGE_FLEETS}"
                ));
            }
            Ok(Some(invite)) if is_shut_out => {
                membership.join_again(&invite, &config.name)?;
            }
            // A founder that is alone has never used an invite, so this one is meant to be used.
            Err(error) if is_shut_out || is_alone => return Err(error.into()),
            _ => {}
        }
        return Ok(());
    }
    match (invite()?, roster.local()?) {
        _ if store.needs_salvage() && config.peers.is_empty() && config.listen.is_none() => refuse(
            "this folder's database is damaged; give a --peer to fetch a new copy from, put a backup in its place, \
             or run `siding salvage` to keep what can be read",
        ),
        (None, None) if store.needs_salvage() => refuse(
            "this folder's database is damaged, and its enrolment with it; give --join a new invite",
        ),
        (None, None) if !store.snapshot().scopes()?.is_empty() => refuse(
            "this folder was seeded, and is in no fleet yet; give --join an invite from siding.create_invite(), and a --peer",
        ),
        (None, None) if !config.may_found => refuse(
            "this folder is in no fleet yet; give --join (SIDING_JOIN) an invite from siding.create_invite(), \
             and a --peer. On the very first node of a new fleet, set `found = true` instead",
        ),
        (None, None) if config.peers.is_empty() => Ok(membership.found(&config.name)?),
        (None, None) => refuse(
            "this folder is in no fleet yet; give --join an invite from siding.create_invite(), \
             or leave out --peer to found a new fleet",
        ),
        _ if config.peers.is_empty() && config.listen.is_none() => {
            refuse("joining a fleet needs a --peer to join through")
        }
        (Some(invite), _) => Ok(membership.join(&invite, &config.name).map(drop)?),
        (None, Some(_)) => Ok(()),
    }
}
