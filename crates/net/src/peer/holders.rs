//! Which [tunnels](super::tunnels) a tablet keeps.
//!
//! A *holder* of a scope is a depot that has it. A tablet asks the depots that it is connected to for tunnels to
//! holders, until each of its scopes has one that answers. If some regional depot holds all of its scopes, it wants
//! that one too, since only there is a transaction of two of them whole. It also makes [detours](super::detours).
//! It drops a tunnel that others have made needless.
//!
//! A new tablet knows no depot until its first batch is applied, and that may be held back for the other half of a
//! transaction, which only a holder has. So its depot [introduces](introductions) the holders. Later
//! it goes by the [news](crate::fleet::depot_news) in the batches that it holds back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_members::Member;
use siding_store::{NodeId, NodeRole, ScopeId, ScopeSet};
use siding_sync::Authority;
use tokio::task::AbortHandle;

use crate::error::Trouble;
use crate::greeting::short_id;
use crate::node::Node;
use crate::peer::calls::greet_unnamed;
use crate::peer::connection::Connection;
use crate::peer::detours::Detours;
use crate::peer::tunnels::{MOST_TUNNELS, Tunnel};

/// The pause before the same depot is asked for the same holder again. It doubles.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(20);
/// The same for a refusal that a person has to mend.
const LONGEST_PAUSE_WHEN_SHUT_OUT: Duration = Duration::from_secs(120);
/// A tunnel that has lasted this long shows that the trouble before it was over.
const SOUND_TUNNEL: Duration = Duration::from_secs(30);

type Scopes = BTreeSet<ScopeId>;

/// How the search for holders stands, for the rest of the node.
#[derive(Default)]
pub(crate) struct Search {
    is_over: AtomicBool,
    /// Why the last tunnel came to nothing.
    obstacle: Mutex<Option<String>>,
    pub detours: Detours,
}

impl Search {
    /// Whether every holder that is needed has been reached, or has been tried in vain.
    pub fn is_over(&self) -> bool {
        self.is_over.load(Ordering::Relaxed)
    }

    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.lock().clone()
    }
}

/// A go-between, and a holder.
type Way = (NodeId, NodeId);

#[derive(Clone)]
enum Stage {
    Opening,
    Open(Arc<Connection>),
    Ended(Trouble),
}

struct Attempt {
    way: Way,
    started: Instant,
    stage: Arc<Mutex<Stage>>,
    task: AbortHandle,
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A tunnel, and the connection in it. Closing it from this side is no trouble, even if nobody awaited its greeting.
struct Greeted {
    connection: Arc<Connection>,
    tunnel: Tunnel,
}

impl Drop for Greeted {
    fn drop(&mut self) {
        self.connection.release();
    }
}

/// The scopes that a tablet wants holders for, and what it still lacks.
struct Needs {
    all: Scopes,
    /// Those that it may read. The others it has lost, and has yet to hand over.
    own: Scopes,
    unheld: Scopes,
    has_holder_of_all: bool,
    /// The short ids of the depots that are worth a detour.
    detours: BTreeSet<u64>,
}

impl Needs {
    fn of(node: &Node) -> Option<Self> {
        let own = node.authority.member(node.id);
        own.filter(|own| !own.role().is_depot() && own.shut_out.is_none())?;
        let ScopeSet::Only(own) = node.authority.rights(&node.id)?.read else {
            return None;
        };
        let snapshot = node.store.snapshot();
        let mut all = &*own | snapshot.hidden_scopes();
        all.extend(node.replica.scopes_of_stranded_batches());
        if let ScopeSet::Only(stored) = snapshot.holdings() {
            all.extend(stored);
        }
        all.extend(node.replica.blobs().scopes_of_orphans());
        Some(Self {
            unheld: all.clone(),
            has_holder_of_all: own.is_empty(),
            detours: node.search.detours.due(Instant::now()),
            all,
            own: own.to_set(),
        })
    }

    /// Counts on a depot for these scopes. Tells whether it meets any need.
    fn count_on(&mut self, held: &Scopes) -> bool {
        let before = (self.unheld.len(), self.has_holder_of_all);
        self.unheld.retain(|scope| !held.contains(scope));
        self.has_holder_of_all |= held.is_superset(&self.own);
        before != (self.unheld.len(), self.has_holder_of_all)
    }

    fn are_met(&self) -> bool {
        self.unheld.is_empty() && self.has_holder_of_all && self.detours.is_empty()
    }

    /// Those of the tablet's scopes that `depot` is to hold.
    fn meant_for(&self, depot: &Member) -> Scopes {
        let meant = self.all.iter().filter(|it| depot.holdings.contains(**it));
        meant.copied().collect()
    }

    fn is_helped_by(&self, depot: &Member) -> bool {
        let holds = |scope: &ScopeId| depot.holdings.contains(*scope);
        let is_regional = depot.role() == NodeRole::RegionalDepot;
        self.unheld.iter().any(holds)
            || self.detours.contains(&short_id(depot.node))
            || (!self.has_holder_of_all && is_regional && self.own.iter().all(holds))
    }
}

/// Lower is better, as a holder of `scopes`. Tablets with the same scopes come to the same order, so a crew meets at
/// one depot. A full depot is last, since it may be far behind.
pub(super) fn preference(depot: &Member, scopes: &Scopes) -> (bool, usize, u64) {
    // A scope that it is still copying counts as half lacking.
    let is_complete = |scope| {
        depot
            .depot
            .as_ref()
            .is_some_and(|it| it.is_complete_in(scope))
    };
    let halves = |&scope: &ScopeId| {
        usize::from(!depot.holdings.contains(scope)) + usize::from(!is_complete(scope))
    };
    let lacking = scopes.iter().map(halves).sum();
    // Periods come and go, and a crew must go on meeting at the same depot.
    let first = scopes
        .first()
        .map_or(0, |scope| scope.region_key().unwrap_or(scope.0));
    let hash = blake3::hash(&(short_id(depot.node) ^ first).to_be_bytes());
    let lot = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    (depot.role() == NodeRole::FullDepot, lacking, lot)
}

/// Those of `depots` that have a scope of `tablet`'s, the best first.
pub(super) fn introductions(tablet: &Member, depots: &[Arc<Member>]) -> Vec<NodeId> {
    let ScopeSet::Only(scopes) = &tablet.holdings else {
        return Vec::new();
    };
    let is_holder = |depot: &&Arc<Member>| scopes.iter().any(|it| depot.holdings.contains(*it));
    let mut holders = Vec::from_iter(depots.iter().filter(is_holder));
    holders.sort_by_cached_key(|it| preference(it, scopes));
    holders
        .iter()
        .take(MOST_TUNNELS)
        .map(|it| it.node)
        .collect()
}

/// Keeps the tunnels in line with the connections and the membership, for ever.
pub(crate) async fn keep_holders(node: Arc<Node>) {
    let mut seeker = Seeker {
        node: node.clone(),
        attempts: Vec::new(),
        failures: BTreeMap::new(),
        next_review: None,
    };
    let mut reviews = node.wakers.reviewed.subscribe();
    loop {
        seeker.next_review = None;
        let is_over = seeker.review();
        node.search.is_over.store(is_over, Ordering::Relaxed);
        super::until_changed(&mut reviews, seeker.next_review).await;
    }
}

struct Seeker {
    node: Arc<Node>,
    /// Oldest first.
    attempts: Vec<Attempt>,
    /// When each way may be tried again, and the pause before that.
    failures: BTreeMap<Way, (Instant, Duration)>,
    next_review: Option<Instant>,
}

impl Seeker {
    /// Tells whether the search [is over](Search::is_over).
    fn review(&mut self) -> bool {
        self.note_failures();
        let node = self.node.clone();
        let Some(mut needs) = Needs::of(&node) else {
            self.attempts.clear();
            return true;
        };
        let mut go_betweens = node.connections();
        go_betweens
            .retain(|it| !it.line.is_tunnelled && !it.line.is_silent() && node.is_depot(it.peer));
        // In an outage the tunnels are kept, as any connection is.
        if go_betweens.is_empty() {
            return !node.catch_up.is_joining() || self.is_listed();
        }
        let mut depots = node.connections();
        depots.retain(|it| node.is_depot(it.peer));
        if let Some(time) = node.search.detours.review(&depots, Instant::now()) {
            self.review_by(time);
        }
        let is_listed = self.is_listed();
        if is_listed {
            self.drop_needless(&go_betweens);
        }
        needs.detours = node.search.detours.due(Instant::now());
        for attempt in &self.attempts {
            needs.detours.remove(&short_id(attempt.way.1));
        }
        for connection in &go_betweens {
            needs.detours.remove(&short_id(connection.peer));
            needs.count_on(&self.expected_of(connection, &needs));
        }
        let mut is_opening = false;
        for attempt in &self.attempts {
            let stage = attempt.stage.lock().clone();
            match (stage, node.authority.foreseen_member(attempt.way.1)) {
                (Stage::Open(connection), _) if !connection.line.is_silent() => {
                    needs.count_on(&self.expected_of(&connection, &needs));
                }
                (Stage::Opening, Some(holder)) => {
                    is_opening = true;
                    needs.count_on(&needs.meant_for(&holder));
                }
                (Stage::Opening, None) => is_opening = true,
                _ => {}
            }
        }
        if needs.are_met() {
            return !is_opening;
        }
        if let Some(time) = self.others_may_answer_until() {
            self.review_by(time);
            return false;
        }
        if !is_listed {
            if !is_opening && let Some((go_between, holder)) = self.introduced(&go_betweens) {
                self.open(go_between, holder);
            }
            return false;
        }
        while self.attempts.len() < MOST_TUNNELS
            && let Some((go_between, holder)) = self.choose(&needs, &go_betweens)
        {
            needs.count_on(&needs.meant_for(&holder));
            needs.detours.remove(&short_id(holder.node));
            self.open(go_between, holder.node);
            is_opening = true;
        }
        !is_opening
    }

    /// Whether the list of members has come, which a new tablet starts without.
    fn is_listed(&self) -> bool {
        let own = self.node.membership.roster().member(self.node.id);
        !matches!(own, Ok(None))
    }

    fn review_by(&mut self, time: Instant) {
        self.next_review = Some(self.next_review.map_or(time, |next| next.min(time)));
    }

    fn note_failures(&mut self) {
        for attempt in std::mem::take(&mut self.attempts) {
            let Stage::Ended(trouble) = attempt.stage.lock().clone() else {
                self.attempts.push(attempt);
                continue;
            };
            let longest = if trouble.needs_a_person() {
                LONGEST_PAUSE_WHEN_SHUT_OUT
            } else {
                LONGEST_PAUSE
            };
            let pause = match self.failures.get(&attempt.way) {
                Some((_, pause)) if attempt.started.elapsed() < SOUND_TUNNEL => 2 * *pause,
                _ => FIRST_PAUSE,
            };
            let pause = pause.min(longest);
            let retry_at = Instant::now() + pause.mul_f64(rand::random_range(0.7..1.3));
            self.failures.insert(attempt.way, (retry_at, pause));
            if let Some(holder) = self.node.authority.foreseen_member(attempt.way.1) {
                let obstacle = format!("no tunnel to {}: {trouble}", holder.name);
                tracing::debug!("{obstacle}");
                *self.node.search.obstacle.lock() = Some(obstacle);
            }
        }
    }

    /// What a connected depot is counted on for: what it is to hold, until it turns out to be still copying.
    fn expected_of(&self, connection: &Connection, needs: &Needs) -> Scopes {
        self.held_by(connection, needs, connection.status().in_sync)
    }

    fn held_by(&self, connection: &Connection, needs: &Needs, only_served: bool) -> Scopes {
        let depot = self.node.authority.foreseen_member(connection.peer);
        let mut held = depot.map_or_else(Scopes::new, |it| needs.meant_for(&it));
        if only_served {
            let served = connection.session.served_scopes();
            held.retain(|scope| served.contains(*scope) || !needs.own.contains(scope));
        }
        held
    }

    /// A tunnel goes once other connections have served all that it is for. So a depot that has yet to do so, and may
    /// turn out to lack a scope, takes no tunnel's place.
    fn drop_needless(&mut self, direct: &[Arc<Connection>]) {
        if self.attempts.is_empty() {
            return;
        }
        let Some(mut needs) = Needs::of(&self.node) else {
            return;
        };
        for connection in direct {
            needs.count_on(&self.held_by(connection, &needs, true));
        }
        let holder = |attempt: &Attempt| self.node.authority.foreseen_member(attempt.way.1);
        let mut attempts = std::mem::take(&mut self.attempts);
        attempts.retain(|attempt| {
            let is_needed = holder(attempt).is_some_and(|it| needs.is_helped_by(&it));
            let stage = attempt.stage.lock().clone();
            if let Stage::Open(connection) = stage
                && is_needed
                && !connection.line.is_silent()
            {
                needs.count_on(&self.held_by(&connection, &needs, true));
            }
            is_needed
        });
        self.attempts = attempts;
    }

    /// Links that share a radio come up together, give or take a moment. Until when one that is absent may only be late.
    fn others_may_answer_until(&self) -> Option<Instant> {
        let peers = self.node.peers.lock();
        let mut named = peers.dials.iter().map(|dial| peers.connection_for(dial));
        let mut absent_since = named
            .any(|it| it.is_none())
            .then_some(self.node.catch_up.started);
        for connection in peers.kept_connections() {
            absent_since = absent_since.max(connection.silent_since());
        }
        drop(peers);
        let time = self.node.outage_ruled_out_at(absent_since?);
        time.filter(|time| *time > Instant::now())
    }

    /// The next holder to try that a depot has introduced, if the tablet holds that depot's batch back.
    fn introduced(&mut self, go_betweens: &[Arc<Connection>]) -> Option<(Arc<Connection>, NodeId)> {
        let mut ways = Vec::new();
        for go_between in go_betweens.iter().filter(|it| it.status().holding_back) {
            for &holder in &go_between.neighbours().holders {
                if self.node.peers.lock().connection_to(holder).is_none()
                    && let Some(pause) = self.pause_before((go_between.peer, holder))
                {
                    ways.push((pause, go_between.clone(), holder));
                }
            }
        }
        let (_, go_between, holder) = ways.into_iter().min_by_key(|(pause, ..)| *pause)?;
        (self.attempts.len() < MOST_TUNNELS).then_some((go_between, holder))
    }

    /// The pause that its last failure has cost a way, or `None` if it may not be tried now.
    fn pause_before(&mut self, way: Way) -> Option<Duration> {
        match self.failures.get(&way).copied() {
            _ if self.attempts.iter().any(|it| it.way == way) => None,
            Some((retry_at, _)) if retry_at > Instant::now() => {
                self.review_by(retry_at);
                None
            }
            failure => Some(failure.map_or(Duration::ZERO, |(_, pause)| pause)),
        }
    }

    /// The best way to meet some of the `needs`, of those that may be tried now.
    fn choose(
        &mut self,
        needs: &Needs,
        go_betweens: &[Arc<Connection>],
    ) -> Option<(Arc<Connection>, Arc<Member>)> {
        let node = self.node.clone();
        // The review that has woken the seeker has brought the census up to date.
        let census = node.authority.census().ok()?;
        let mut depots = BTreeSet::from_iter(census.depots.iter().map(|it| it.node));
        depots.extend(node.authority.depot_news().standing_depots());
        let members = depots
            .into_iter()
            .map(|it| node.authority.foreseen_member(it));
        let mut holders = Vec::from_iter(members.flatten());
        holders.retain(|it| {
            let connection = node.peers.lock().connection_to(it.node).cloned();
            needs.is_helped_by(it) && connection.is_none_or(|it| it.line.is_silent())
        });
        // The last tunnel has to bring all that is left.
        let is_last = self.attempts.len() + 1 == MOST_TUNNELS;
        holders.sort_by_cached_key(|it| {
            let (is_full, lacking, lot) = preference(it, &needs.all);
            (is_full != is_last, lacking, lot)
        });

        let mut ways = Vec::new();
        for holder in &holders {
            for go_between in go_betweens {
                if let Some(pause) = self.pause_before((go_between.peer, holder.node)) {
                    ways.push((pause, go_between, holder));
                }
            }
        }
        // Or two holders that are slow to fail could take turns, and keep a third from being tried.
        let (_, go_between, holder) = ways.into_iter().min_by_key(|(pause, ..)| *pause)?;
        Some((go_between.clone(), holder.clone()))
    }

    fn open(&mut self, go_between: Arc<Connection>, holder: NodeId) {
        let (node, way) = (self.node.clone(), (go_between.peer, holder));
        let stage = Arc::new(Mutex::new(Stage::Opening));
        let shared = stage.clone();
        let task = tokio::spawn(async move {
            let enter = |stage| {
                *shared.lock() = stage;
                node.wakers.review.notify_one();
            };
            let converse = async {
                let (tunnel, link) = Tunnel::open(&node, &go_between, holder).await?;
                // On a task of its own, since a greeting must not be dropped half way.
                let greeting = greet_unnamed(node.clone(), link);
                let greeting = async {
                    greeting
                        .await
                        .map(|connection| Greeted { connection, tunnel })
                };
                let Greeted { connection, tunnel } = &tokio::spawn(greeting).await??;
                *node.search.obstacle.lock() = None;
                enter(Stage::Open(connection.clone()));
                tokio::select! {
                    trouble = connection.ended() => Ok(trouble),
                    closure = tunnel.until_closed() => Ok(closure.into()),
                }
            };
            let (Ok(trouble) | Err(trouble)): Result<Trouble, Trouble> = converse.await;
            enter(Stage::Ended(trouble));
        });
        self.attempts.push(Attempt {
            way,
            started: Instant::now(),
            stage,
            task: task.abort_handle(),
        });
    }
}
