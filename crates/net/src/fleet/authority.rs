//! Answers sync's questions about rights from the membership.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::{Mutex, MutexGuard};
use siding_members::{
    Census, Credential, Expulsion, Member, Membership, Refusal, Restriction, Review, Roster,
};
use siding_store::{
    Cell, ColumnId, Departure, Dependency, Item, NodeId, NodeRole, RowKey, ScopeId, ScopeSet,
    SignedMove, Snapshot, Store,
};
use siding_sync::Rights;
use tokio::sync::watch;

use super::depot_news::DepotNews;
use super::expulsions;
use super::leaving::Leaving;
use super::restrictions::{self, Hearsay};

/// Knows the members that this node deals with, as the newest snapshot has them.
pub(crate) struct Authority {
    store: Arc<Store>,
    membership: Arc<Membership>,
    /// Of the peers that were admitted in this run. The roster may not have heard of them yet.
    credentials: Mutex<HashMap<NodeId, Credential>>,
    /// The peers that were mending at their last hello, and have not said since that they are done.
    mending: Mutex<HashSet<NodeId>>,
    /// Those that the roster does not bear out yet.
    pub expulsions: watch::Sender<Vec<Expulsion>>,
    hearsay: Mutex<Arc<[Hearsay]>>,
    /// Who is known to answer at the configured addresses.
    dialled: Mutex<Vec<NodeId>>,
    /// The scopes that this node is to hold, according to a batch that is held back.
    foreseen: Mutex<Option<ScopeSet>>,
    /// The regions that hearsay leaves to this node, once the batch that says so has proved too large for its disk.
    regions_left: Mutex<Option<ScopeSet>>,
    /// The rights of peers according to a held batch, where those are more than now.
    foreseen_grants: Mutex<HashMap<NodeId, Rights>>,
    depot_news: Mutex<Arc<DepotNews>>,
    pub leaving: Leaving,
    /// False if logins were waiting for a copy at the last review.
    pub is_serving: AtomicBool,
    cache: Mutex<Cache>,
    /// As of the last call of [`Authority::may_have_changed`].
    told: Mutex<Option<(Arc<Census>, u64)>>,
}

#[derive(Default)]
struct Cache {
    /// Of the snapshot at which `members` were last known to be right.
    sequence: u64,
    members: HashMap<NodeId, Arc<Member>>,
}

impl Authority {
    pub fn load(store: Arc<Store>, membership: Arc<Membership>) -> crate::Result<Self> {
        Ok(Self {
            expulsions: watch::Sender::new(expulsions::load(&store)?),
            hearsay: Mutex::new(restrictions::load(&store).into()),
            store,
            membership,
            credentials: Mutex::default(),
            mending: Mutex::default(),
            dialled: Mutex::default(),
            foreseen: Mutex::default(),
            regions_left: Mutex::default(),
            foreseen_grants: Mutex::default(),
            depot_news: Mutex::default(),
            leaving: Leaving::default(),
            is_serving: AtomicBool::new(true),
            cache: Mutex::default(),
            told: Mutex::default(),
        })
    }

    pub fn introduce(&self, node: NodeId, credential: Credential) {
        self.credentials.lock().insert(node, credential);
        self.forget(node);
    }

    /// Tells whether that is news.
    pub fn set_may_go_back(&self, peer: NodeId, may_go_back: bool) -> bool {
        if may_go_back {
            self.mending.lock().insert(peer)
        } else {
            self.mending.lock().remove(&peer)
        }
    }

    pub fn may_revoke(&self, node: NodeId) -> bool {
        self.member(node)
            .is_some_and(|member| member.present_rights().members)
    }

    /// Why a depot has shut `node` out, unless it has joined again since. The roster may not have heard.
    pub fn expelled_for(&self, node: NodeId) -> Option<Refusal> {
        let mut kept = Vec::from_iter(
            self.expulsions
                .borrow()
                .iter()
                .filter(|it| it.node == node)
                .copied(),
        );
        for hearsay in self.hearsay().iter() {
            if let Restriction::Revocation(revocation) = &hearsay.restriction {
                let expulsion = self.membership.roster().expulsion_by(revocation);
                kept.extend(expulsion.ok().flatten().filter(|it| it.node == node));
            }
        }
        let is_current = |expulsion: &Expulsion| {
            if node == self.store.node() {
                return self.is_own_expulsion(expulsion);
            }
            // Either may be the first to tell of a new invite.
            let shown = self.credentials.lock().get(&node).map(Credential::seat);
            let listed = self.member(node).map(|member| member.seat);
            shown
                .into_iter()
                .chain(listed)
                .all(|seat| seat == expulsion.seat)
        };
        let found = kept
            .iter()
            .find(|it| self.may_revoke(it.signer) && is_current(it));
        found.map(|it| it.reason)
    }

    pub fn is_expelled(&self, node: &NodeId) -> bool {
        self.expelled_for(*node).is_some()
    }

    /// Whether it is about the enrolment that this node has now.
    pub fn is_own_expulsion(&self, expulsion: &Expulsion) -> bool {
        let seat = Roster::new(&self.store.snapshot()).own_seat();
        expulsion.node == self.store.node() && seat.is_ok_and(|it| it == Some(expulsion.seat))
    }

    /// Tells whether that is news.
    pub fn set_dialled(&self, nodes: Vec<NodeId>) -> bool {
        let mut dialled = self.dialled.lock();
        std::mem::replace(&mut *dialled, nodes) != *dialled
    }

    /// In seconds since 1970.
    pub fn now(&self) -> u64 {
        (self.store.options().clock)() / 1_000_000
    }

    /// For a change that the roster does not show: a new credential.
    pub fn forget(&self, node: NodeId) {
        self.cache.lock().members.remove(&node);
    }

    /// The cache, without what the returned snapshot may have changed.
    fn fresh_cache(&self) -> (MutexGuard<'_, Cache>, Snapshot) {
        let mut cache = self.cache.lock();
        let snapshot = self.store.snapshot();
        if cache.sequence != snapshot.sequence() {
            let changed = self.store.changed_heads(cache.sequence);
            if changed.is_none_or(|heads| heads.iter().any(|(scope, _)| *scope == ScopeId::GLOBAL))
            {
                // The same lanes have the rows of the unscoped tables.
                if Roster::new(&snapshot).has_changed_since(cache.sequence) {
                    cache.members.clear();
                }
                // This node's own record rests on more than those rows.
                cache.members.remove(&self.store.node());
            }
            cache.sequence = snapshot.sequence();
        }
        (cache, snapshot)
    }

    /// Whether the sets of scopes that members hold may have changed since the last call.
    pub fn may_have_changed(&self) -> bool {
        self.census().is_ok_and(|census| {
            let calendar = self
                .store
                .snapshot()
                .last_merge_into(siding_members::CALENDAR);
            let told = self.told.lock().replace((census.clone(), calendar));
            told.is_none_or(|told| !Arc::ptr_eq(&told.0, &census) || told.1 != calendar)
        })
    }

    /// A node, this one included. One whose record cannot be read counts as a stranger.
    pub fn member(&self, node: NodeId) -> Option<Arc<Member>> {
        let (mut cache, snapshot) = self.fresh_cache();
        if let Some(member) = cache.members.get(&node) {
            return Some(member.clone());
        }
        let roster = Roster::new(&snapshot);
        let found = match self.credentials.lock().get(&node) {
            _ if node == self.store.node() => roster
                .local()
                .map(|own| own.map(|own| self.narrowed(with_salvaged_scopes(own, &snapshot)))),
            Some(credential) => roster.bearer(credential).map(Some),
            None => roster.member(node),
        };
        let member = Arc::new(
            found
                .inspect_err(|error| tracing::error!(%node, %error, hint = "check the disk", "cannot read a member"))
                .ok()??,
        );
        cache.members.insert(node, member.clone());
        Some(member)
    }

    /// What the batches that are held back say of the depots.
    pub fn depot_news(&self) -> Arc<DepotNews> {
        self.depot_news.lock().clone()
    }

    /// A node as it will be with that news. It serves to choose whom to call, and gives no right.
    pub fn foreseen_member(&self, node: NodeId) -> Option<Arc<Member>> {
        let news = self.depot_news();
        let foreseen = news.depots.get(&node).or(news.tablets.get(&node));
        foreseen.cloned().or_else(|| self.member(node))
    }

    /// The losses of rights that the roster lacks.
    pub fn hearsay(&self) -> Arc<[Hearsay]> {
        self.hearsay.lock().clone()
    }

    pub fn set_hearsay(&self, kept: Vec<Hearsay>) {
        *self.hearsay.lock() = kept.into();
    }

    /// Has this node give up all but these `regions`. Tells whether that is news.
    pub fn set_regions_left(&self, regions: Option<ScopeSet>) -> bool {
        let is_news = std::mem::replace(&mut *self.regions_left.lock(), regions.clone()) != regions;
        if is_news {
            self.forget(self.store.node());
        }
        is_news
    }

    /// Whether a held batch or hearsay revokes the invite which `peer` has shown.
    pub fn is_foreseen_revoked(&self, peer: NodeId) -> bool {
        let (news, hearsay) = (self.depot_news(), self.hearsay());
        let heard = hearsay.iter().filter_map(|it| match &it.restriction {
            Restriction::Revocation(revocation) => Some(revocation),
            Restriction::Scopes(_) | Restriction::Wipe(_) => None,
        });
        let mut all = news.revocations.iter().chain(heard);
        (self.credentials.lock().get(&peer))
            .is_some_and(|bearer| all.any(|it| it.shuts_out(bearer)))
    }

    /// What the same leave of the `scopes` that `peer` may read.
    fn still_readable(&self, peer: &Member, mut scopes: ScopeSet) -> ScopeSet {
        // A depot that sheds a placed scope has lost no right.
        if let Some(foreseen) = self.foreseen_member(peer.node)
            && foreseen.rescoping > peer.rescoping
            && foreseen.seat == peer.seat
        {
            scopes = scopes.in_regions_of(&foreseen.holdings);
        }
        for hearsay in self.hearsay().iter() {
            if let Restriction::Scopes(limit) = &hearsay.restriction
                && let Some(left) =
                    (self.credentials.lock().get(&peer.node)).and_then(|it| limit.leaves(it))
            {
                scopes = scopes.in_regions_of(&left);
            }
        }
        scopes
    }

    pub fn census(&self) -> siding_members::Result<Arc<Census>> {
        Ok(self.membership.directory()?.census())
    }

    /// The rights of `peer` by `roster`, if it may then read or write anywhere new.
    fn wider_grant(&self, peer: NodeId, roster: &Roster) -> Option<Rights> {
        let present = self.member(peer)?;
        let credential = self.credentials.lock().get(&peer).cloned();
        let future = match credential {
            Some(credential) => roster.bearer(&credential).ok()?,
            None => roster.member(peer).ok()??,
        };
        let granted = Rights {
            read: future.holdings.clone(),
            write: future.writable(self.now()).clone(),
        };
        let adds_to = |present: &ScopeSet, new: &ScopeSet| present.union(new) != *present;
        let is_wider = adds_to(&present.holdings, &granted.read)
            || adds_to(present.writable(self.now()), &granted.write);
        (future.shut_out.is_none() && is_wider).then_some(granted)
    }

    /// The scopes that a held batch gives to this node, if it is a tablet that loses others by it. It fetches them at once,
    /// since that batch may be applied only together with them, in place of the lost ones.
    fn scopes_due(&self, own: &Member) -> Option<ScopeSet> {
        let foreseen = self.foreseen.lock().clone()?;
        let loses_any = !foreseen.includes(&self.store.snapshot().shown_scopes());
        let is_tablet = !own.role().is_depot() && foreseen != ScopeSet::Everything;
        // The same goes for the periods that it opens in the regions which this node has.
        Some(if is_tablet && loses_any {
            foreseen
        } else {
            foreseen.in_regions_of(&own.holdings)
        })
    }

    /// Adds to these members' regions the periods that they are to hold.
    fn with_periods(
        &self,
        mut members: Vec<(NodeId, ScopeSet)>,
    ) -> siding_members::Result<Vec<(NodeId, ScopeSet)>> {
        if self.membership.roster().calendar()?.is_some() {
            for (node, scopes) in &mut members {
                if let Some(member) = self.member(*node) {
                    scopes.clone_from(&member.holdings);
                }
            }
        }
        Ok(members)
    }

    fn narrowed(&self, own: Member) -> Member {
        let mut holdings = self
            .foreseen
            .lock()
            .iter()
            .fold(own.holdings.clone(), |held, foreseen| {
                held.intersection(foreseen)
            });
        if let Some(regions) = &*self.regions_left.lock() {
            holdings = holdings.in_regions_of(regions);
        }
        Member { holdings, ..own }
    }
}

/// A salvage with no peer can keep a scope and lose the record that granted it. Until a peer has sent
/// that record again, this node goes by what it holds. Otherwise each would wait for the other's
/// part of that scope. Peers judge its rights by their own roster.
fn with_salvaged_scopes(mut own: Member, snapshot: &Snapshot) -> Member {
    let held = snapshot.holdings();
    let lacks_record = own.ever_held.union(held) != own.ever_held;
    if lacks_record && snapshot.replacement().is_ok_and(|number| number != 0) {
        own.holdings = own.holdings.union(held);
        own.ever_held = own.ever_held.union(held);
    }
    own
}

impl siding_sync::Authority for Authority {
    fn rights(&self, node: &NodeId) -> Option<Rights> {
        // This node goes on holding its data when it is revoked.
        let member = self
            .member(*node)
            .filter(|member| member.shut_out.is_none() || *node == self.store.node())?;
        let read = match *node == self.store.node() {
            true => self.leaving.with_lingering(&member, &self.store.snapshot()),
            false => member.readable.clone(),
        };
        let mut rights = Rights {
            read,
            write: member.writable(self.now()).clone(),
        };
        if let Some(granted) = self.foreseen_grants.lock().get(node) {
            rights.read = rights.read.union(&granted.read);
            rights.write = rights.write.union(&granted.write);
        }
        if *node != self.store.node() {
            rights.read = self.still_readable(&member, rights.read);
        } else if let Some(due) = self.scopes_due(&member) {
            rights.read = rights.read.union(&due);
            rights.write = rights.write.union(&due);
        }
        Some(rights)
    }

    fn due_scopes(&self, peer: &NodeId) -> ScopeSet {
        let member = self.member(*peer).filter(|it| it.readable != it.holdings);
        member.map_or(ScopeSet::Everything, |it| it.holdings.clone())
    }

    fn scopes_to_keep(&self) -> BTreeSet<ScopeId> {
        let own = self.member(self.store.node());
        own.map_or_else(BTreeSet::new, |own| {
            self.leaving.not_known_safe(&own, &self.store.snapshot())
        })
    }

    fn is_serving(&self) -> bool {
        self.is_serving.load(Ordering::Relaxed)
    }

    fn may_change_scopes(&self, row: RowKey, column: Option<ColumnId>) -> bool {
        siding_members::may_change_scopes(row, column)
    }

    fn cells_of_rights(
        &self,
        snapshot: &Snapshot,
        node: NodeId,
    ) -> siding_store::Result<Vec<Cell>> {
        siding_members::cells_of_rights(snapshot, node)
    }

    fn role(&self, node: &NodeId) -> NodeRole {
        let member = self.member(*node);
        let member = member.filter(|it| it.shut_out.is_none() || *node == self.store.node());
        member.map_or(NodeRole::Tablet, |member| member.role())
    }

    /// A depot may. A node that was given no depot to call has to trust the peers that it was given,
    /// but only once a depot has signed for its commits there. Such a peer may be lost before it has delivered them.
    fn may_take_over(&self, peer: &NodeId) -> bool {
        let is_depot = |node: &NodeId| self.role(node).is_depot();
        let dialled = self.dialled.lock().clone();
        if self.is_expelled(peer) {
            return false;
        }
        if is_depot(peer) {
            return true;
        }
        if !dialled.contains(peer) || dialled.iter().any(is_depot) {
            return false;
        }
        let is_safe = |node| is_depot(&node) && !self.has_left(&node);
        self.rights(&self.store.node())
            .is_some_and(|own| !self.store.has_unsynced_outside(&own.read, &is_safe))
    }

    fn has_enough_copies(&self, scope: ScopeId, takers: &BTreeSet<NodeId>) -> bool {
        if self.role(&self.store.node()) != NodeRole::RegionalDepot {
            return !takers.is_empty();
        }
        // The other regional depots are dropping such a period too.
        let own = self.member(self.store.node());
        if own.is_some_and(|it| !it.holdings.contains(scope) && it.holdings.has_region_of(scope)) {
            return takers.iter().any(|it| self.role(it) == NodeRole::FullDepot);
        }
        self.census()
            .is_ok_and(|census| census.has_enough_copies(scope, takers))
    }

    fn is_a_counted_copy(&self) -> bool {
        self.member(self.store.node())
            .is_some_and(|own| own.was_depot())
    }

    fn may_go_back(&self, peer: &NodeId) -> bool {
        self.mending.lock().contains(peer)
    }

    fn is_only_member(&self) -> bool {
        !self.membership.roster().is_larger_than(1)
    }

    fn is_distrusted(&self, peer: &NodeId) -> bool {
        self.member(*peer)
            .is_some_and(|member| member.has_lapsed(0))
    }

    fn has_lapsed(&self, peer: &NodeId, scopes: &ScopeSet) -> bool {
        self.member(*peer).is_some_and(|member| {
            let keeps_them =
                member.shut_out.is_none() && member.writable(self.now()).includes(scopes);
            member.has_lapsed(self.now()) && !keeps_them
        })
    }

    fn check_sender(&self, peer: &NodeId, item: &Item) -> Result<(), String> {
        let Some((own, sender)) = self.member(self.store.node()).zip(self.member(*peer)) else {
            return Ok(());
        };
        let roster = Roster::new(&self.store.snapshot());
        let signer =
            roster.lapsed_signer(item, (&own, &sender), |node| self.member(node), self.now());
        signer.map_err(|error| error.to_string())?.map_or(Ok(()), |signer| {
            Err(format!(
                "a change of the schema or the membership is signed by {}, whose right to make one has lapsed; \
                 to accept it, call siding.set_scopes for that node again",
                signer.name
            ))
        })
    }

    fn check_mover(&self, peer: &NodeId, step: &SignedMove) -> Result<(), String> {
        let Some(signer) = self.member(step.signer) else {
            return Ok(());
        };
        let Some((own, sender)) = self.member(self.store.node()).zip(self.member(*peer)) else {
            return Ok(());
        };
        if signer.has_lapsed_for_move([step.from, step.to], (&own, &sender), self.now()) {
            return Err(format!(
                "a row's move between scopes is signed by {}, whose right to make it has lapsed; \
                 to accept it, call siding.set_scopes for that node again",
                signer.name
            ));
        }
        Ok(())
    }

    fn check_late_mover(
        &self,
        peer: &NodeId,
        signer: NodeId,
        scope: ScopeId,
    ) -> Result<(), String> {
        let Some((own, sender)) = self.member(self.store.node()).zip(self.member(*peer)) else {
            return Ok(());
        };
        if own.holdings != ScopeSet::Everything || sender.writable(self.now()).contains(scope) {
            return Ok(());
        }
        let roster = Roster::new(&self.store.snapshot());
        match roster.is_disowned_in(signer, scope) {
            Ok(false) => Ok(()),
            Ok(true) => Err(format!(
                "a row's move between scopes is signed by {signer}, whose inviter's rights had lapsed \
                 before any depot heard of it; start that node with a new invite"
            )),
            Err(error) => Err(error.to_string()),
        }
    }

    fn disarm(&self, peer: &NodeId, items: &[&Item]) -> Result<(), String> {
        if items.is_empty() {
            return Ok(());
        }
        let Some((own, sender)) = self.member(self.store.node()).zip(self.member(*peer)) else {
            return Ok(());
        };
        let (roster, member) = (Roster::new(&self.store.snapshot()), |node| {
            self.member(node)
        });
        let outcome = roster.disown(&self.store, items, (&own, &sender), member, self.now());
        outcome.map_err(|error| error.to_string())
    }

    fn can_disarm(&self, peer: &NodeId, item: &Item) -> bool {
        let Some((own, sender)) = self.member(self.store.node()).zip(self.member(*peer)) else {
            return false;
        };
        let roster = Roster::new(&self.store.snapshot());
        let found = roster.is_disownable(item, (&own, &sender), |it| self.member(it), self.now());
        found.unwrap_or(false)
    }

    fn is_standing(&self, node: &NodeId) -> bool {
        self.membership
            .directory()
            .is_ok_and(|it| it.is_standing(*node))
    }

    fn has_left(&self, node: &NodeId) -> bool {
        if self.is_expelled(node) {
            return true;
        }
        if self.is_standing(node) {
            return false;
        }
        let listed = Roster::new(&self.store.snapshot()).member(*node);
        let is_newcomer = matches!(listed, Ok(None)) && self.rights(node).is_some();
        !is_newcomer
    }

    fn members(&self) -> Vec<(NodeId, ScopeSet)> {
        let standing = self.membership.directory().map(|it| it.standing());
        (standing.and_then(|it| self.with_periods(it)))
            .inspect_err(|error| tracing::error!(%error, "cannot read the members"))
            .unwrap_or_default()
    }

    fn foresee(&self, held_back: &[&Item], senders: &BTreeSet<NodeId>) -> bool {
        let mut review = None;
        if !held_back.is_empty() {
            let roster = Roster::new(&self.store.snapshot());
            review = Review::new(self.store.fleet(), roster, held_back).ok();
        }
        let (mut foreseen, mut grants) = (None, HashMap::new());
        if let Some(roster) = review.as_ref().map(Review::roster) {
            foreseen = roster.local().ok().flatten();
            // A grant begins a new round, which can end the very transfer that made its peer a sender.
            let granted = BTreeSet::from_iter(self.foreseen_grants.lock().keys().copied());
            for &sender in senders.union(&granted) {
                if let Some(granted) = self.wider_grant(sender, roster) {
                    grants.insert(sender, granted);
                }
            }
        }
        let mut known_grants = self.foreseen_grants.lock();
        let have_grants_changed = *known_grants != grants;
        *known_grants = grants;
        drop(known_grants);

        let ends_lingering = self
            .leaving
            .note_hold(!senders.is_empty(), foreseen.as_ref());
        let foreseen = foreseen.map(|own| own.holdings);
        let is_news = std::mem::replace(&mut *self.foreseen.lock(), foreseen.clone()) != foreseen;
        if is_news {
            self.forget(self.store.node());
        }
        let depot_news = review.and_then(|it| DepotNews::read(it.roster()).ok());
        let depot_news = Arc::new(depot_news.unwrap_or_default());
        let earlier = std::mem::replace(&mut *self.depot_news.lock(), depot_news.clone());

        is_news || have_grants_changed || ends_lingering || earlier != depot_news
    }

    fn features(&self) -> siding_store::Result<Arc<[siding_members::Feature]>> {
        self.membership.features()
    }

    fn level(&self, node: &NodeId) -> siding_members::Level {
        if *node == self.store.node() {
            return siding_members::own_levels().newest;
        }
        self.member(*node).map(|it| it.level).unwrap_or_default()
    }

    fn review(&self, arriving: &[&Item]) -> Arc<dyn siding_sync::Review> {
        Arc::new(Verdicts(Review::new(
            self.store.fleet(),
            Roster::new(&self.store.snapshot()),
            arriving,
        )))
    }

    fn may_release(&self, item: &Item, dependency: &Dependency) -> bool {
        item.key.table == siding_members::RELEASES
            && item.key == siding_members::release_row(dependency)
    }
}

struct Verdicts(siding_members::Result<Review>);

impl Verdicts {
    fn ask<T>(
        &self,
        question: impl FnOnce(&Review) -> siding_members::Result<T>,
    ) -> Result<T, String> {
        self.0
            .as_ref()
            .map_err(Clone::clone)
            .and_then(question)
            .map_err(|error| error.to_string())
    }
}

impl siding_sync::Review for Verdicts {
    fn check_item(&self, item: &Item) -> Result<(), String> {
        self.ask(|review| review.check_item(item))
    }

    fn check_allowance(&self, sender: NodeId, items: &[&Item]) -> Result<(), String> {
        self.ask(|review| review.check_allowance(sender, items))
    }

    fn check_writer(&self, node: NodeId, scope: ScopeId) -> Result<(), String> {
        self.ask(|review| review.check_writer(node, scope))
    }

    fn has_joined_after(&self, node: NodeId, departure: Departure) -> bool {
        self.ask(|review| review.roster().has_joined_after(node, departure))
            .unwrap_or(true)
    }

    fn is_same_device(&self, one: NodeId, other: NodeId) -> bool {
        self.ask(|review| review.roster().share_an_invite(one, other))
            .unwrap_or(true)
    }

    fn seat(&self, node: NodeId) -> u64 {
        let member = self.ask(|review| review.roster().member(node));
        member.ok().flatten().map_or(0, |member| member.seat)
    }

    fn lowered(&self, dependency: &Dependency) -> Dependency {
        self.ask(|review| review.roster().lowered(dependency))
            .unwrap_or(*dependency)
    }

    fn is_released_without_bound(&self, dependency: &Dependency) -> bool {
        self.ask(|review| review.roster().is_released_without_bound(dependency))
            .unwrap_or(false)
    }
}
