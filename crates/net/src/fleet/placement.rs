//! Runs this depot's [`Placer`]: tells it what the connections and the store show, and publishes what it decides.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_members::{Census, Coverage, Disk, Placer, Sight};
use siding_store::{NodeId, ScopeId};
use siding_sync::Ticket;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout_at};

use crate::fleet::catching_up::Freshness;
use crate::greeting::short_id;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::{Result, local};

/// The least time between two reviews. One that is slow, in a large fleet, is followed by a pause this many times as long.
const PAUSE: Duration = Duration::from_millis(100);
const PAUSE_PER_REVIEW: u32 = 10;
/// How soon it is looked again whether a copy is complete, or a review that failed is repeated.
const RETRY: Duration = Duration::from_millis(500);
/// A warning is logged once it has stood for this long. At a start, every other depot seems absent for a moment.
const WARNING_DELAY: Duration = Duration::from_secs(3);
/// How far word of a restored depot is passed on. It also ends any word that goes round in a circle.
const MOST_LINKS: u8 = 6;

pub(crate) struct Placement {
    /// The connections, the scopes or the membership may have changed.
    pub waker: Notify,
    /// What peers are told of this node's complete copies, if this run began on an old folder.
    pub copies: watch::Sender<Option<BTreeSet<ScopeId>>>,
    /// What other depots are told in a [`Notice::Outdated`](crate::greeting::Notice::Outdated).
    pub outdated: watch::Sender<BTreeMap<NodeId, u8>>,
    /// Held throughout a review.
    driver: Mutex<Driver>,
    /// What reports read. Its lock is never held while the disk is read.
    placer: Mutex<Placer>,
}

#[derive(Default)]
struct Driver {
    /// For each scope that is being copied and each complete depot, the question whose answer will show that this node has caught up.
    questions: BTreeMap<(ScopeId, NodeId), (Weak<Connection>, Ticket)>,
    /// The warnings that stand, each with when it is to be logged, unless it has been.
    warnings: BTreeMap<String, Option<Instant>>,
    /// Every commit wakes the driver, and few change anything that it goes by.
    last_review: Option<Review>,
    has_reviewed: bool,
}

/// What a review went by, and when the next is due although none of that has changed.
struct Review {
    census: Arc<Census>,
    surroundings: (Sight, Disk),
    next_at: Option<Instant>,
}

impl Placement {
    pub fn new(node: NodeId, known: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            waker: Notify::new(),
            copies: watch::Sender::new(None),
            outdated: watch::Sender::default(),
            driver: Mutex::default(),
            placer: Mutex::new(Placer::new(node, known)),
        }
    }
}

pub(crate) async fn keep_placing(node: Arc<Node>) {
    let mut deadline = None;
    loop {
        let woken = node.placement.waker.notified();
        match deadline {
            Some(deadline) => _ = timeout_at(tokio::time::Instant::from_std(deadline), woken).await,
            None => woken.await,
        }
        let began = Instant::now();
        let reviewed = node.blocking(|node| node.review_placement()).await;
        deadline = reviewed.unwrap_or_else(|error| {
            tracing::debug!(%error, "could not review the copies of scopes");
            Some(began + RETRY)
        });
        sleep(
            PAUSE
                .max(began.elapsed() * PAUSE_PER_REVIEW)
                .min(10 * RETRY),
        )
        .await;
    }
}

impl Node {
    pub fn coverage(&self) -> Result<Coverage> {
        // First, so that the census has the statement that ended the doubt.
        let disk = self.disk()?;
        let is_doubting = self.placement.placer.lock().doubts_copies(&disk);
        let census = self.authority.census()?;
        let limits = self.limits_of_copies(is_doubting);
        Ok(self.placement.placer.lock().coverage(&census, &limits))
    }

    /// The depots that are known to run on old folders, each with the copies that it has checked since.
    fn limits_of_copies(&self, is_doubting: bool) -> BTreeMap<NodeId, BTreeSet<ScopeId>> {
        let mut limits = BTreeMap::from_iter(is_doubting.then(|| (self.id, BTreeSet::new())));
        let outdated = self.placement.outdated.borrow().clone();
        limits.extend(outdated.into_keys().map(|it| (it, BTreeSet::new())));
        for connection in self.connections() {
            limits.extend(
                self.limit_of_copies(&connection)
                    .map(|it| (connection.peer, it)),
            );
        }
        limits
    }

    fn limit_of_copies(&self, connection: &Connection) -> Option<BTreeSet<ScopeId>> {
        if !self.is_depot(connection.peer) || self.holds_everything(connection.peer) {
            return None;
        }
        let told = connection.their_copies.lock().clone();
        let was_stale = !matches!(*connection.peer_freshness.lock(), Freshness::Fresh);
        told.or_else(|| (was_stale || self.is_on_old_folder(connection)).then(BTreeSet::new))
    }

    /// Works out which restored depots have yet to check any copy. A connection to one counts for more than hearsay.
    pub fn review_outdated_depots(&self, connections: &[Arc<Connection>]) {
        let mut outdated = BTreeMap::<NodeId, u8>::new();
        let depots = || connections.iter().filter(|it| self.is_depot(it.peer));
        for connection in depots() {
            for (&depot, &links) in connection.their_outdated.lock().iter() {
                if links < MOST_LINKS && depot != self.id {
                    let least = outdated.entry(depot).or_insert(MOST_LINKS);
                    *least = (links + 1).min(*least);
                }
            }
        }
        for connection in depots() {
            outdated.remove(&connection.peer);
            if self
                .limit_of_copies(connection)
                .is_some_and(|it| it.is_empty())
            {
                outdated.insert(connection.peer, 1);
            }
        }
        (self.placement.outdated)
            .send_if_modified(|told| std::mem::replace(told, outdated) != *told);
    }

    /// Tells when to look again if nothing changes.
    fn review_placement(&self) -> Result<Option<Instant>> {
        // An old folder does not yet know what it has said.
        if self.catch_up.waiting().is_some() || !self.is_depot(self.id) || self.shut_out().is_some()
        {
            return Ok(None);
        }
        let (census, now) = (self.authority.census()?, Instant::now());
        let mut driver = self.placement.driver.lock();
        let surroundings = (self.sight(&census), self.disk()?);
        if let Some(last) = &driver.last_review
            && Arc::ptr_eq(&last.census, &census)
            && last.surroundings == surroundings
            && last.next_at.is_none_or(|due| now < due)
        {
            return Ok(last.next_at);
        }
        driver.last_review = None;
        let (sight, disk) = &surroundings;
        let copied = self.copied_scopes(&driver)?;
        let mut asked = BTreeSet::new();
        let mut has_copied = |scope, source| {
            asked.insert((scope, source));
            copied.contains(&(scope, source))
        };
        // A depot calls every advertised one. A new or restored folder has no record of having met them.
        let mut advertised = BTreeMap::new();
        if !driver.has_reviewed {
            advertised = self.membership.roster().addresses()?;
            driver.has_reviewed = true;
        }
        let mut placer = self.placement.placer.lock();
        placer.expect(advertised.into_keys());
        // The review that ends a doubt leaves the copies to the next.
        let was_doubting = placer.doubts_copies(disk);
        let statements = placer.review(&census, (sight, disk), &mut has_copied, now);
        let deadline = placer.deadline();
        drop(placer);
        let limits = self.limits_of_copies(was_doubting);
        let coverage = self.placement.placer.lock().coverage(&census, &limits);
        if let Some(own) = census
            .depot(self.id)
            .filter(|it| disk.is_restored && it.is_regional())
        {
            let complete = Some(
                statements
                    .state
                    .as_ref()
                    .unwrap_or(&own.state)
                    .complete
                    .clone(),
            );
            let tell = |told: &mut _| std::mem::replace(told, complete) != *told;
            self.placement.copies.send_if_modified(tell);
        }

        self.ask_sources(&mut driver, &asked);
        if let (Some(own), Some(state)) = (census.depot(self.id), &statements.state) {
            for scope in state.placed.difference(&own.state.placed) {
                tracing::info!(scope, "this depot takes a scope on");
            }
            for scope in own.state.placed.difference(&state.placed) {
                tracing::info!(
                    scope,
                    "this depot gives a scope up, since enough others have it"
                );
            }
        }
        self.membership.state(&statements)?;
        let retry = (!asked.is_empty()).then_some(now + RETRY);
        let warning = driver.log(coverage.warnings(), now);
        let next_at = [deadline, retry, warning].into_iter().flatten().min();
        if !was_doubting {
            driver.last_review = Some(Review {
                census,
                surroundings,
                next_at,
            });
        }
        Ok(next_at)
    }

    fn sight(&self, census: &Census) -> Sight {
        let (mut sight, mut told) = (Sight::default(), Vec::new());
        for connection in self.connections() {
            // The copies of one that is too old fall behind.
            let answers = !connection.line.is_silent() && !self.is_too_old(&connection);
            if answers && self.is_depot(connection.peer) {
                sight.contacts.insert(connection.peer);
                told.push(connection.neighbours());
            }
        }
        let depots = census.depots.iter().map(|depot| depot.node);
        sight.near = depots
            .filter(|depot| {
                told.iter()
                    .any(|it| it.contacts.contains(&short_id(*depot)))
            })
            .collect();
        sight.near.extend(&sight.contacts);
        sight.near.extend(self.releases.upgrading_depots());
        sight
    }

    fn disk(&self) -> Result<Disk> {
        let snapshot = self.store.snapshot();
        Ok(Disk {
            held: snapshot.holdings().clone(),
            shown: snapshot.shown_scopes(),
            borders: self.store.borders().crossed(),
            is_restored: self.catch_up.is_restored(),
            is_backed_up: local::read(&self.store, local::BACKED_UP)? == Some(true),
        })
    }

    /// The scopes and sources whose questions have been answered, and whose large values are here too.
    fn copied_scopes(&self, driver: &Driver) -> Result<BTreeSet<(ScopeId, NodeId)>> {
        let mut copied = BTreeSet::new();
        for (&(scope, source), (connection, ticket)) in &driver.questions {
            if let Some(connection) = connection.upgrade()
                && self.has_copied_region(&connection, scope, *ticket)?
            {
                copied.insert((scope, source));
            }
        }
        Ok(copied)
    }

    /// The same for one region with its periods.
    fn has_copied_region(
        &self,
        source: &Connection,
        region: ScopeId,
        ticket: Ticket,
    ) -> Result<bool> {
        let mut scopes = BTreeSet::from([region]);
        if let Some(own) = self.authority.member(self.id)
            && let siding_store::ScopeSet::Only(due) = &own.holdings
        {
            scopes.extend(region.kin_in(due));
        }
        for scope in scopes {
            if !source.session.has_copied(scope, ticket)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Keeps a question standing for each of `wanted`, on the newest connection, and forgets the others.
    fn ask_sources(&self, driver: &mut Driver, wanted: &BTreeSet<(ScopeId, NodeId)>) {
        let mut earlier = std::mem::take(&mut driver.questions);
        for &key @ (_, source) in wanted {
            let Some(connection) = self.peers.lock().connection_to(source).cloned() else {
                continue;
            };
            let weak = Arc::downgrade(&connection);
            let standing = earlier
                .remove(&key)
                .filter(|(asked, _)| asked.ptr_eq(&weak));
            let question = standing.unwrap_or_else(|| {
                let ticket = connection.session.ask();
                connection.wake();
                (weak, ticket)
            });
            driver.questions.insert(key, question);
        }
    }
}

impl Driver {
    /// Logs those of `warnings` that are due, and tells when the next is.
    fn log(&mut self, warnings: Vec<String>, now: Instant) -> Option<Instant> {
        let mut earlier = std::mem::take(&mut self.warnings);
        for warning in warnings {
            let mut due = earlier
                .remove(&warning)
                .unwrap_or(Some(now + WARNING_DELAY));
            if due.take_if(|due| *due <= now).is_some() {
                tracing::warn!("{warning}");
            }
            self.warnings.insert(warning, due);
        }
        self.warnings.values().flatten().copied().min()
    }
}
