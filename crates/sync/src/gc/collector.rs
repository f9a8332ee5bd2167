//! Deciding when this node collects its tombstones: once a roll call (`gc/epoch.rs`) shows that every node of their
//! scope has them.
//!
//! ```text
//! l | "roll-call/" | scope        how the scope stands
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use siding_store::{Cutoff, NodeId, ScopeId, ScopeSet, Snapshot};

use crate::error::Result;
use crate::gc::epoch::{RollCall, initials};
use crate::proto::message::{Body, News};
use crate::reconcile::sets::ALL_WRITERS;
use crate::replica::Replica;
use crate::session::sender::Sender;

const PREFIX: &[u8] = b"roll-call/";
/// A larger fleet calls less often, so that a depot hears about as many answers a second whatever the size.
const MEMBERS_AT_FULL_PACE: u32 = 5;
/// Collecting reads every deleted row, also those that must stay. The collector rests this long for
/// each of those, so that a node with millions of them does not read them without end. It does not
/// rest for what it removed, which it never reads again, nor for time that it spent waiting.
const REST_PER_ROW_PASSED_OVER: Duration = Duration::from_micros(2);

#[derive(Default)]
pub(crate) struct Collector {
    scopes: BTreeMap<ScopeId, RollCall>,
    edition: u64,
    saved: u64,
    /// When a depot last looked for calls to start, and how long it then decided to wait, in microseconds.
    looked: (u64, u64),
    /// The sequence of the last snapshot that was searched for new tombstones.
    searched: Option<u64>,
    /// How much rest is still owed. Each step takes one interval off it.
    rest: Duration,
}

/// The tombstones of one scope, and who keeps them from being collected.
pub struct Collection {
    pub scope: ScopeId,
    pub tombstones: u64,
    /// Only a depot hears of all answers, so elsewhere this is empty.
    pub waiting_for: Vec<NodeId>,
    /// When they were asked, in microseconds since 1970.
    pub since: u64,
}

impl Collector {
    /// A record that cannot be read only puts collection off.
    pub fn load(snapshot: &Snapshot) -> Result<Self> {
        let (mut scopes, mut records) = (BTreeMap::<_, RollCall>::new(), snapshot.locals(PREFIX));
        while let Some((key, value)) = records.advance()? {
            scopes.extend(
                postcard::from_bytes(&key[PREFIX.len()..])
                    .ok()
                    .zip(postcard::from_bytes(value).ok()),
            );
        }
        let edition = scopes
            .values()
            .map(|call| call.changed_in)
            .max()
            .unwrap_or(0);
        Ok(Self {
            scopes,
            edition,
            saved: edition,
            ..Self::default()
        })
    }

    /// Takes in that `interval` has passed, and says whether there is still rest to be had.
    fn take_rest(&mut self, interval: Duration) -> bool {
        self.rest = self.rest.saturating_sub(interval);
        !self.rest.is_zero()
    }

    /// Runs `change` with the next edition, which counts only if it changes anything.
    fn change<T>(&mut self, scope: ScopeId, change: impl FnOnce(&mut RollCall, u64) -> T) -> T {
        let call = self.scopes.entry(scope).or_default();
        let outcome = change(call, self.edition + 1);
        self.edition = self.edition.max(call.changed_in);
        outcome
    }
}

impl Replica {
    /// Does what is due, and says how many tombstones it collected. Call it once in each `interval`, from one thread.
    /// On a node where nothing changes it reads nothing.
    pub fn collect(&self, interval: Duration) -> Result<u64> {
        let edition = self.collector.lock().edition;
        self.start_calls(interval);
        // Other nodes wait for a depot's calls, so those go on while it rests.
        let is_resting = self.collector.lock().take_rest(interval);
        let mut count = 0;
        if !is_resting {
            count = self.collect_due()?;
            self.wait_for_new_tombstones()?;
        }
        if self.collector.lock().edition > edition {
            (self.wake)();
        }
        self.save_roll_calls()?;
        self.store.trim_outbox()?;
        Ok(count)
    }

    /// The scopes that have tombstones here, or whose roll call others wait for.
    pub fn collections(&self) -> Result<Vec<Collection>> {
        let (snapshot, mut collections) = (self.store.snapshot(), Vec::new());
        let members = if self.is_depot(&self.store.node()) {
            self.authority.members()
        } else {
            Vec::new()
        };
        for scope in snapshot.scopes()? {
            let (tombstones, collector) = (snapshot.tombstone_count(scope)?, self.collector.lock());
            let call = collector.scopes.get(&scope).filter(|call| call.is_wanted());
            let waiting_for = Vec::from_iter(
                call.into_iter()
                    .flat_map(|call| self.silent(scope, call, &members)),
            );
            if tombstones > 0 || !waiting_for.is_empty() {
                collections.push(Collection {
                    scope,
                    tombstones,
                    waiting_for,
                    since: call.map_or(0, |call| call.since),
                });
            }
        }
        Ok(collections)
    }

    fn is_depot(&self, node: &NodeId) -> bool {
        self.authority
            .rights(node)
            .is_some_and(|rights| rights.read == ScopeSet::Everything)
    }

    fn clock(&self) -> u64 {
        (self.store.options().clock)()
    }

    /// The other members that hold `scope` and have not answered.
    fn silent(
        &self,
        scope: ScopeId,
        call: &RollCall,
        members: &[(NodeId, ScopeSet)],
    ) -> impl Iterator<Item = NodeId> {
        let (own, holders) = (
            self.store.node(),
            members
                .iter()
                .filter(move |(_, reads)| reads.contains(scope)),
        );
        holders
            .map(|(node, _)| *node)
            .filter(move |node| *node != own && !call.has_answered(node))
    }

    fn start_calls(&self, interval: Duration) {
        let (clock, collector) = (self.clock(), self.collector.lock());
        let (looked_at, pause) = collector.looked;
        let is_time = clock.abs_diff(looked_at) >= pause
            && collector.scopes.values().any(RollCall::is_wanted);
        drop(collector);
        if !is_time || *self.store.snapshot().holdings() != ScopeSet::Everything {
            return;
        }
        let members = self.authority.members();
        // A roster without this node has not arrived yet, or is one that it was shut out of.
        if !members.contains(&(self.store.node(), ScopeSet::Everything)) {
            return;
        }
        // One interval passes between two looks anyway.
        let pause = (interval * (members.len() as u32 / MEMBERS_AT_FULL_PACE).saturating_sub(1))
            .as_micros() as u64;
        let mut collector = self.collector.lock();
        collector.looked = (clock, pause);
        let is_over = |(scope, call): &(&ScopeId, &RollCall)| {
            let has_lasted = clock.abs_diff(call.since) >= pause / 2;
            call.is_wanted() && has_lasted && self.silent(**scope, call, &members).next().is_none()
        };
        for scope in Vec::from_iter(
            collector
                .scopes
                .iter()
                .filter(is_over)
                .map(|(scope, _)| *scope),
        ) {
            collector.change(scope, |call, edition| call.start_next(edition, clock));
        }
    }

    fn collect_due(&self) -> Result<u64> {
        let due = self.take_due();
        if due.is_empty() {
            return Ok(0);
        }
        let sweep = self.store.collect(&due)?;
        if sweep.collected > 0 {
            self.chunks.clear(self.store.snapshot().sequence());
        }
        let passed_over = u32::try_from(sweep.passed_over).unwrap_or(u32::MAX);
        self.collector.lock().rest = REST_PER_ROW_PASSED_OVER * passed_over;
        Ok(sweep.collected)
    }

    fn take_due(&self) -> BTreeMap<ScopeId, Cutoff> {
        let mut collector = self.collector.lock();
        let scopes = Vec::from_iter(collector.scopes.keys().copied()).into_iter();
        scopes
            .filter_map(|scope| Some((scope, collector.change(scope, RollCall::take_due)?)))
            .collect()
    }

    fn wait_for_new_tombstones(&self) -> Result<()> {
        let (snapshot, mut scopes) = (self.store.snapshot(), Vec::new());
        if self.collector.lock().searched.replace(snapshot.sequence()) == Some(snapshot.sequence())
        {
            return Ok(());
        }
        for scope in snapshot.scopes()? {
            let is_waiting = self
                .collector
                .lock()
                .scopes
                .get(&scope)
                .is_some_and(RollCall::is_waiting);
            scopes.extend((!is_waiting && snapshot.tombstone_count(scope)? > 0).then_some(scope));
        }
        if scopes.is_empty() {
            return Ok(());
        }
        let (mut cutoffs, clock) = (snapshot.cutoffs()?, self.clock());
        for (scope, cutoff) in scopes
            .into_iter()
            .filter_map(|scope| Some((scope, cutoffs.remove(&scope)?)))
        {
            self.collector
                .lock()
                .change(scope, |call, edition| call.wait_for(cutoff, edition, clock));
        }
        Ok(())
    }

    /// Tablets come by once a week, so a depot must not forget their answers whenever it starts.
    fn save_roll_calls(&self) -> Result<()> {
        let (mut draft, collector) = (
            self.store.draft(&self.store.snapshot()),
            self.collector.lock(),
        );
        for (scope, call) in collector
            .scopes
            .iter()
            .filter(|(_, call)| call.changed_in > collector.saved)
        {
            let key = postcard::to_extend(scope, PREFIX.to_vec()).expect("scopes serialise");
            draft.put_local(
                &key,
                &postcard::to_stdvec(call).expect("roll calls serialise"),
            );
        }
        let edition = collector.edition;
        drop(collector);
        draft.skip_gate();
        self.store.commit(draft)?;
        self.collector.lock().saved = edition;
        Ok(())
    }

    /// `scopes` are those that the peer may speak of.
    pub(crate) fn hear_roll_calls(
        &self,
        peer: &NodeId,
        scopes: &ScopeSet,
        news: Vec<News>,
    ) -> Result<()> {
        // A tablet can know of a call before this depot does, but is not believed that all answered the last.
        let may_lead = self.is_depot(peer) || !self.is_depot(&self.store.node());
        let (clock, snapshot, mut known) = (self.clock(), self.store.snapshot(), Vec::new());
        for news in news.into_iter().filter(|news| scopes.contains(news.scope)) {
            known.extend(
                (snapshot.head_summary(news.scope, ALL_WRITERS)?.count > 0).then_some(news),
            );
        }
        let mut collector = self.collector.lock();
        let edition = collector.edition;
        for news in known {
            collector.change(news.scope, |call, edition| {
                call.hear(news, may_lead, edition, clock)
            });
        }
        if collector.edition > edition {
            (self.wake)();
        }
        Ok(())
    }
}

/// What one round has told its peer of the roll calls.
#[derive(Default)]
pub(crate) struct Herald {
    told: u64,
    /// The scopes that this node held then. It could say nothing of others.
    held: Option<ScopeSet>,
    /// News, and the snapshot that the peer must show first.
    waiting: Option<(u64, Vec<News>)>,
}

impl Herald {
    pub fn next_message(
        &mut self,
        replica: &Replica,
        peer: &NodeId,
        outflow: &Sender,
    ) -> Option<Body> {
        if self.waiting.is_none() && outflow.is_live() {
            self.waiting = self.gather(replica, peer, &outflow.scopes);
        }
        let (_, news) = self
            .waiting
            .take_if(|(sequence, _)| outflow.shown_sequence >= Some(*sequence))?;
        Some(Body::RollCalls { news })
    }

    fn gather(
        &mut self,
        replica: &Replica,
        peer: &NodeId,
        scopes: &ScopeSet,
    ) -> Option<(u64, Vec<News>)> {
        let snapshot = replica.store.snapshot();
        if self.held.as_ref() != Some(snapshot.holdings()) {
            (self.told, self.held) = (0, Some(snapshot.holdings().clone()));
        }
        if replica.collector.lock().edition == self.told {
            return None;
        }
        // Answers flow towards the depots. A tablet has no use for those of 3,000 others.
        let own = replica.store.node();
        let own = (replica.is_depot(peer) || !replica.is_depot(&own)).then(|| initials(&own));
        let collector = replica.collector.lock();
        let (told, snapshot) = (
            std::mem::replace(&mut self.told, collector.edition),
            replica.store.snapshot(),
        );
        let shared = collector
            .scopes
            .iter()
            .filter(|(scope, _)| scopes.contains(**scope) && snapshot.holdings().contains(**scope));
        let news = Vec::from_iter(shared.filter_map(|(scope, call)| call.news(*scope, told, own)));
        (!news.is_empty()).then(|| (snapshot.sequence(), news))
    }
}
