//! Deciding when this node collects its tombstones: once a GC epoch (`gc/epoch.rs`) shows that
//! every node of their scope has them.
//!
//! ```text
//! l | "gc-epoch/" | scope        how the scope stands
//! l | "gc-barred"                 the authors whose backlogs the next sweeps give up
//! ```

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use siding_store::{Cutoff, NodeId, ScopeId, ScopeSet, Snapshot, Store};

use crate::authority::Authority;
use crate::error::Result;
use crate::gc::epoch::{GcEpoch, initials};
use crate::proto::message::{Body, EpochNews};
use crate::reconcile::sets::ALL_WRITERS;

const PREFIX: &[u8] = b"gc-epoch/";
const BARRED: &[u8] = b"gc-barred";
/// A larger fleet starts epochs less often, so that a depot hears about as many answers a second
/// whatever the size.
const MEMBERS_AT_FULL_PACE: u32 = 5;

/// A node's part in collecting tombstones.
pub(crate) struct Collector {
    store: Arc<Store>,
    authority: Arc<dyn Authority>,
    /// No other lock of sync's is taken while it is held.
    epochs: Mutex<Epochs>,
    /// Called when the sessions have news for their peers.
    wake: Arc<dyn Fn() + Send + Sync>,
}

/// How all scopes stand.
#[derive(Default)]
struct Epochs {
    scopes: BTreeMap<ScopeId, GcEpoch>,
    edition: u64,
    saved: u64,
    /// When a depot last looked for epochs to start, and how long it then decided to wait, in
    /// microseconds.
    looked: (u64, u64),
    /// The sequence of the last snapshot that was searched for new tombstones.
    searched: Option<u64>,
    /// The authors of outstanding backlogs that could no longer deliver them at the last sweep of each scope.
    barred: BTreeSet<(ScopeId, NodeId)>,
}

/// The tombstones of one scope, and who keeps them from being collected.
pub struct Collection {
    /// The scope that this is about.
    pub scope: ScopeId,
    /// How many of them this node has.
    pub tombstones: u64,
    /// Only a depot hears of all answers, so elsewhere this is empty.
    pub waiting_for: Vec<NodeId>,
    /// When they were asked, in microseconds since 1970.
    pub since: u64,
}

impl Epochs {
    /// A record that cannot be read only puts collection off.
    fn load(snapshot: &Snapshot) -> Result<Self> {
        let (mut scopes, mut records) = (BTreeMap::<_, GcEpoch>::new(), snapshot.locals(PREFIX));
        while let Some((key, value)) = records.advance()? {
            scopes.extend(
                postcard::from_bytes(&key[PREFIX.len()..])
                    .ok()
                    .zip(GcEpoch::decode(value)),
            );
        }
        let edition = scopes
            .values()
            .map(|epoch| epoch.changed_in)
            .max()
            .unwrap_or(0);
        let barred = snapshot
            .local(BARRED)?
            .and_then(|it| postcard::from_bytes(&it).ok());
        Ok(Self {
            scopes,
            barred: barred.unwrap_or_default(),
            edition,
            saved: edition,
            ..Self::default()
        })
    }

    /// Runs `change` with the next edition, which counts only if it changes anything.
    fn change<T>(&mut self, scope: ScopeId, change: impl FnOnce(&mut GcEpoch, u64) -> T) -> T {
        let epoch = self.scopes.entry(scope).or_default();
        let outcome = change(epoch, self.edition + 1);
        self.edition = self.edition.max(epoch.changed_in);
        outcome
    }
}

impl Collector {
    pub(crate) fn open(
        store: Arc<Store>,
        authority: Arc<dyn Authority>,
        wake: Arc<dyn Fn() + Send + Sync>,
    ) -> Result<Self> {
        Ok(Self {
            epochs: Mutex::new(Epochs::load(&store.snapshot())?),
            store,
            authority,
            wake,
        })
    }

    /// Does what is due, and says how many tombstones it collected. `history_changed` is called
    /// as soon as any are gone.
    pub(crate) fn collect(&self, interval: Duration, history_changed: impl Fn()) -> Result<u64> {
        let edition = self.epochs.lock().edition;
        self.start_epochs(interval);
        let count = self.collect_due(history_changed)?;
        self.wait_for_new_tombstones()?;
        if self.epochs.lock().edition > edition {
            (self.wake)();
        }
        self.save_epochs()?;
        self.store.trim_outbox()?;
        Ok(count)
    }

    /// Whether [`Collector::collect`] may find something to do merely because time has passed.
    pub(crate) fn has_timed_work(&self) -> bool {
        let leads_epochs = *self.store.snapshot().holdings() == ScopeSet::Everything;
        let epochs = self.epochs.lock();
        leads_epochs && epochs.scopes.values().any(GcEpoch::is_wanted)
    }

    /// The scopes that have tombstones here, or whose GC epoch others wait for.
    pub(crate) fn collections(&self) -> Result<Vec<Collection>> {
        let (snapshot, mut collections) = (self.store.snapshot(), Vec::new());
        let members = if self.authority.role(&self.store.node()).is_depot() {
            self.authority.members()
        } else {
            Vec::new()
        };
        for scope in snapshot.scopes()? {
            let (tombstones, epochs) = (snapshot.tombstone_count(scope)?, self.epochs.lock());
            let epoch = epochs.scopes.get(&scope).filter(|epoch| epoch.is_wanted());
            let waiting_for = Vec::from_iter(
                epoch
                    .into_iter()
                    .flat_map(|epoch| self.silent(scope, epoch, &members)),
            );
            if tombstones > 0 || !waiting_for.is_empty() {
                collections.push(Collection {
                    scope,
                    tombstones,
                    waiting_for,
                    since: epoch.map_or(0, |epoch| epoch.since),
                });
            }
        }
        Ok(collections)
    }

    fn leads_epochs(&self, node: &NodeId) -> bool {
        self.authority.role(node).does_chores()
    }

    fn clock(&self) -> u64 {
        (self.store.options().clock)()
    }

    /// Whether a member is sent no rows, and so no epochs. Nothing waits for it: once it is upgraded, it catches up as a restored node does.
    fn is_too_old(&self, node: &NodeId) -> bool {
        let features = self.authority.features().unwrap_or_default();
        features
            .iter()
            .any(|it| self.authority.level(node) < it.level)
    }

    /// The other members that hold `scope` and have not answered.
    fn silent(
        &self,
        scope: ScopeId,
        epoch: &GcEpoch,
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
            .filter(move |node| *node != own && !epoch.has_answered(node) && !self.is_too_old(node))
    }

    fn start_epochs(&self, interval: Duration) {
        let (clock, epochs) = (self.clock(), self.epochs.lock());
        let (looked_at, pause) = epochs.looked;
        let is_time =
            clock.abs_diff(looked_at) >= pause && epochs.scopes.values().any(GcEpoch::is_wanted);
        drop(epochs);
        if !is_time || *self.store.snapshot().holdings() != ScopeSet::Everything {
            return;
        }
        let members = self.authority.members();
        // A roster without this node has not arrived yet, or is one that it was revoked from.
        if !members.contains(&(self.store.node(), ScopeSet::Everything)) {
            return;
        }
        // One interval passes between two looks anyway.
        let pause = (interval * (members.len() as u32 / MEMBERS_AT_FULL_PACE).saturating_sub(1))
            .as_micros() as u64;
        let mut epochs = self.epochs.lock();
        epochs.looked = (clock, pause);
        let is_over = |(scope, epoch): &(&ScopeId, &GcEpoch)| {
            let has_lasted = clock.abs_diff(epoch.since) >= pause / 2;
            epoch.is_wanted()
                && has_lasted
                && self.silent(**scope, epoch, &members).next().is_none()
        };
        for scope in Vec::from_iter(
            epochs
                .scopes
                .iter()
                .filter(is_over)
                .map(|(scope, _)| *scope),
        ) {
            epochs.change(scope, |epoch, edition| epoch.start_next(edition, clock));
        }
    }

    fn collect_due(&self, history_changed: impl Fn()) -> Result<u64> {
        let mut due = BTreeMap::new();
        for (scope, (cutoff, asked_at)) in self.take_due() {
            due.insert(scope, cutoff);
            if let Some(time) = asked_at {
                self.store.note_acknowledged(scope, time)?;
            }
        }
        if due.is_empty() {
            return Ok(0);
        }
        let (barred_before, barred) = (self.epochs.lock().barred.clone(), RefCell::new(Vec::new()));
        let has_no_more = |author, scope| match self.authority.rights(&author) {
            Some(rights) if rights.read.contains(scope) => !self.is_too_old(&author),
            // It was not asked, and may yet deliver its last writes.
            Some(rights) if rights.write.contains(scope) => false,
            // A member that has not heard so still takes its backlog. The next wait tells them all, and brings what they have taken.
            _ => {
                barred.borrow_mut().push((scope, author));
                barred_before.contains(&(scope, author))
            }
        };
        let sweep = self.store.collect_answered(&due, has_no_more)?;
        let mut epochs = self.epochs.lock();
        epochs.barred.retain(|(scope, _)| !due.contains_key(scope));
        epochs.barred.extend(barred.into_inner());
        drop(epochs);
        if sweep.collected > 0 {
            history_changed();
        }
        Ok(sweep.collected)
    }

    fn take_due(&self) -> BTreeMap<ScopeId, (Cutoff, Option<u64>)> {
        let mut epochs = self.epochs.lock();
        let scopes = Vec::from_iter(epochs.scopes.keys().copied()).into_iter();
        scopes
            .filter_map(|scope| Some((scope, epochs.change(scope, GcEpoch::take_due)?)))
            .collect()
    }

    fn wait_for_new_tombstones(&self) -> Result<()> {
        let snapshot = self.store.snapshot();
        if self.epochs.lock().searched.replace(snapshot.sequence()) == Some(snapshot.sequence()) {
            return Ok(());
        }
        let mut scopes = BTreeSet::from_iter(snapshot.scopes_with_tombstones()?);
        scopes.extend(snapshot.scopes_with_questions()?);
        for scope in snapshot.scopes_in(&ScopeSet::Only(scopes.into())) {
            let epochs = self.epochs.lock();
            let is_waiting = epochs.scopes.get(&scope).is_some_and(GcEpoch::is_waiting);
            drop(epochs);
            if is_waiting {
                continue;
            }
            let cutoff = match snapshot.tombstone_count(scope)? {
                0 => None,
                _ => snapshot.cutoff(scope)?,
            };
            let asked_at = snapshot.asked_at(scope)?;
            if cutoff.is_some() || asked_at.is_some() {
                let clock = self.clock();
                self.epochs.lock().change(scope, |epoch, edition| {
                    epoch.asked_at = asked_at;
                    epoch.wait_for(cutoff.unwrap_or_default(), edition, clock)
                });
            }
        }
        Ok(())
    }

    /// Tablets come by once a week, so a depot must not forget their answers whenever it starts.
    fn save_epochs(&self) -> Result<()> {
        let (mut write_set, epochs) =
            (self.store.draft(&self.store.snapshot()), self.epochs.lock());
        for (scope, epoch) in epochs
            .scopes
            .iter()
            .filter(|(_, epoch)| epoch.changed_in > epochs.saved)
        {
            let key = postcard::to_extend(scope, PREFIX.to_vec()).expect("scopes serialise");
            write_set.put_local(&key, &epoch.encode());
        }
        // It changes only in a sweep, which also ends a scope's wait.
        if epochs.edition > epochs.saved {
            write_set.put_local(
                BARRED,
                &postcard::to_stdvec(&epochs.barred).expect("ids serialise"),
            );
        }
        let edition = epochs.edition;
        drop(epochs);
        write_set.skip_gate();
        self.store.commit(write_set)?;
        self.epochs.lock().saved = edition;
        Ok(())
    }

    /// `scopes` are those that the peer may speak of.
    pub(crate) fn hear_epochs(
        &self,
        peer: &NodeId,
        scopes: &ScopeSet,
        news: Vec<EpochNews>,
    ) -> Result<()> {
        // A tablet can know of an epoch before this depot does, but is not believed that all
        // answered the last.
        let may_lead = self.leads_epochs(peer) || !self.leads_epochs(&self.store.node());
        let (clock, snapshot, mut known) = (self.clock(), self.store.snapshot(), Vec::new());
        for news in news.into_iter().filter(|news| scopes.contains(news.scope)) {
            known.extend(
                (snapshot.head_summary(news.scope, ALL_WRITERS)?.count > 0).then_some(news),
            );
        }
        let mut epochs = self.epochs.lock();
        let edition = epochs.edition;
        for news in known {
            epochs.change(news.scope, |epoch, edition| {
                epoch.hear(news, may_lead, edition, clock)
            });
        }
        if epochs.edition > edition {
            (self.wake)();
        }
        Ok(())
    }
}

/// What one round has told its peer of the GC epochs.
#[derive(Default)]
pub(crate) struct EpochAnnouncer {
    told: u64,
    /// The scopes that this node held then. It could say nothing of others.
    held: Option<ScopeSet>,
    /// News, and the snapshot that the peer must apply first.
    waiting: Option<(u64, Vec<EpochNews>)>,
}

impl EpochAnnouncer {
    /// What to tell `peer`, which has applied this store up to the sequence `peer_applied`. News is
    /// gathered only while it is sent each change of some scopes, which are `live_scopes`.
    pub(crate) fn next_message(
        &mut self,
        collector: &Collector,
        peer: &NodeId,
        live_scopes: Option<&ScopeSet>,
        peer_applied: Option<u64>,
    ) -> Option<Body> {
        if self.waiting.is_none()
            && let Some(scopes) = live_scopes
        {
            self.waiting = self.gather(collector, peer, scopes);
        }
        let (_, news) = self
            .waiting
            .take_if(|(sequence, _)| peer_applied >= Some(*sequence))?;
        Some(Body::GcEpochs { news })
    }

    fn gather(
        &mut self,
        collector: &Collector,
        peer: &NodeId,
        scopes: &ScopeSet,
    ) -> Option<(u64, Vec<EpochNews>)> {
        let snapshot = collector.store.snapshot();
        if self.held.as_ref() != Some(snapshot.holdings()) {
            (self.told, self.held) = (0, Some(snapshot.holdings().clone()));
        }
        if collector.epochs.lock().edition == self.told {
            return None;
        }
        // Answers flow towards the depots. A tablet has no use for those of 3,000 others.
        let own = collector.store.node();
        let is_to_depot = collector.authority.role(peer).is_depot();
        let own = (is_to_depot || !collector.leads_epochs(&own)).then(|| initials(&own));
        let epochs = collector.epochs.lock();
        let (told, snapshot) = (
            std::mem::replace(&mut self.told, epochs.edition),
            collector.store.snapshot(),
        );
        let shared = epochs
            .scopes
            .iter()
            .filter(|(scope, _)| scopes.contains(**scope) && snapshot.holdings().contains(**scope));
        let news =
            Vec::from_iter(shared.filter_map(|(scope, epoch)| epoch.news(*scope, told, own)));
        (!news.is_empty()).then(|| (snapshot.sequence(), news))
    }
}
