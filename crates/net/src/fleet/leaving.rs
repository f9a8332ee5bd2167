//! How a tablet lets go of the periods that are cut off. `members/src/calendar.rs` has the steps before that.
//!
//! A cut-off comes with a resync, whose later transactions depend on the last writes in that period. So the period *lingers*:
//! the tablet goes on reading it until it is idle. It then has the same heads as its depot, and nothing to upload. It hands the
//! period over as it does any scope, but only once all that it has there is [safe](super::safety).
//!
//! A regional depot drops a period in the same way, but counts only on full depots.
//!
//! Nothing lingers on a tablet that is overdue. Nor does it once a batch has been held back for a while with no depot in reach that
//! could send the rest: its sender may be a mate that has dropped the period. But a tablet that reaches no depot goes on
//! showing its periods while it has work there that no depot has, since that may be open work which nobody else can carry.
//! Before it hides anything, it carries the open work that the head office had not [heard](Heard) of at the cut-off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_members::{Calendar, Heard, Member, Roster};
use siding_store::{
    Dependency, Fingerprint, NodeId, NodeRole, ScopeId, ScopeSet, Snapshot, Week, WriterId,
};
use tokio::time::timeout;

use super::retired_edits::with_retired_edits;
use super::safety::{Effort, POLL_INTERVAL, Safety};
use crate::Result;
use crate::node::Node;

const PATIENCE: Duration = Duration::from_secs(2);
/// How soon the depots are asked again about a period that was not safe, at first and at most.
const FIRST_REST: Duration = Duration::from_secs(2);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// A mate's batch comes sooner than a depot answers. To hide a period at once would have the tablet upload it again.
const HOLD_PATIENCE: Duration = Duration::from_secs(5);
/// How long `siding.age_now()` waits for a drop.
const DROP_PATIENCE: Duration = Duration::from_secs(60);

/// What a tablet has decided about its periods in this run.
#[derive(Default)]
pub(crate) struct Leaving {
    periods: Mutex<Periods>,
    hold: Mutex<Option<Hold>>,
    /// False while this node has the only copy of some work in its past periods, and until that has been looked into.
    may_hide: AtomicBool,
    /// Held throughout a review.
    rest: Mutex<Option<Rest>>,
    pub carry_unheard: OnceLock<CarryUnheard>,
}

/// Takes out of some periods the rows that must stay by what a node has written after the time that is given for it there. Tells
/// whether it has succeeded.
pub type CarryUnheard =
    Box<dyn Fn(&BTreeSet<ScopeId>, &dyn Fn(ScopeId, NodeId) -> u64) -> bool + Send + Sync>;

#[derive(Default)]
struct Periods {
    /// Those that linger no more.
    let_go: BTreeSet<ScopeId>,
    safe: BTreeSet<ScopeId>,
    has_retired_edits: bool,
    /// Those from which the unheard rows have been carried, each with its heads at the time.
    judged: BTreeMap<ScopeId, Fingerprint>,
}

/// A batch is held back.
struct Hold {
    since: Instant,
    /// What this node may read by the membership that such batches bring, if they bring any.
    readable: Option<ScopeSet>,
    /// Likewise.
    heard: BTreeMap<ScopeId, Heard>,
}

#[derive(Clone, Copy)]
struct Rest {
    until: Instant,
    length: Duration,
}

/// The periods that `own` has stored and is not to hold, although it is to hold their regions.
fn past_periods(own: &Member, snapshot: &Snapshot) -> BTreeSet<ScopeId> {
    let (ScopeSet::Only(stored), ScopeSet::Only(due)) = (snapshot.holdings(), &own.holdings) else {
        return BTreeSet::new();
    };
    let undue = stored.minus(due);
    undue.unordered().filter(|it| due.has_kin_of(*it)).collect()
}

impl Leaving {
    /// Takes in whether batches are held back, and what they make of this node. Tells whether that changes what it may read.
    pub fn note_hold(&self, is_any_held: bool, foreseen: Option<&Member>) -> bool {
        let mut hold = self.hold.lock();
        let (earlier, readable) = (hold.take(), foreseen.map(|it| it.readable.clone()));
        let is_news = earlier.as_ref().and_then(|it| it.readable.as_ref()) != readable.as_ref();
        let since = earlier.map_or_else(Instant::now, |it| it.since);
        let heard = foreseen.map(|it| it.heard.clone()).unwrap_or_default();
        *hold = is_any_held.then_some(Hold {
            since,
            readable,
            heard,
        });
        is_news
    }

    fn has_held_for_long(&self) -> bool {
        self.hold
            .lock()
            .as_ref()
            .is_some_and(|it| it.since.elapsed() > HOLD_PATIENCE)
    }

    /// `own.holdings`, and the periods that linger.
    pub fn with_lingering(&self, own: &Member, snapshot: &Snapshot) -> ScopeSet {
        let mut past = past_periods(own, snapshot);
        if past.is_empty() {
            return own.holdings.clone();
        }
        if !self.may_hide.load(Ordering::Relaxed) {
            past.retain(|it| !snapshot.hidden_scopes().contains(it));
            return own.holdings.union(&ScopeSet::only(past));
        }
        if let Some(Hold {
            readable: Some(readable),
            ..
        }) = &*self.hold.lock()
        {
            past.retain(|it| readable.contains(*it));
        }
        let (periods, hidden) = (self.periods.lock(), snapshot.hidden_scopes());
        past.retain(|it| {
            own.readable.contains(*it) && !hidden.contains(it) && !periods.let_go.contains(it)
        });
        own.holdings.union(&ScopeSet::only(past))
    }

    /// Whether it keeps a period for the sake of its own edits of retired rows.
    pub fn has_retired_edits(&self) -> bool {
        self.periods.lock().has_retired_edits
    }

    /// The periods that are not to be handed over yet.
    pub fn not_known_safe(&self, own: &Member, snapshot: &Snapshot) -> BTreeSet<ScopeId> {
        &past_periods(own, snapshot) - &self.periods.lock().safe
    }
}

pub(crate) async fn keep_ageing(node: Arc<Node>) {
    let mut reviews = node.wakers.reviewed.subscribe();
    loop {
        let mut may_retry = false;
        if node.store.snapshot().row_count(siding_members::CALENDAR) > 0
            && !node.holds_everything(node.id)
        {
            let reviewed = node.blocking(|node| review(node, Effort::of(PATIENCE), false));
            may_retry = reviewed.await.unwrap_or_else(|error| {
                tracing::debug!(%error, "could not see to the periods that are leaving");
                true
            });
        }
        // Nothing here changes when another depot or a backup gets a write.
        if may_retry && !node.connections().is_empty() {
            _ = timeout(FIRST_REST, reviews.changed()).await;
        } else {
            _ = reviews.changed().await;
        }
    }
}

/// For `siding.age_now()`: does the same at once, and waits for the drop.
pub(crate) fn age_now(node: &Arc<Node>, is_cancelled: &dyn Fn() -> bool) -> Result<()> {
    let effort = Effort {
        is_cancelled,
        ..Effort::of(PATIENCE)
    };
    review(node, effort, true)?;
    let (safe, began) = (
        node.authority.leaving.periods.lock().safe.clone(),
        Instant::now(),
    );
    while safe
        .iter()
        .any(|it| node.store.snapshot().holdings().contains(*it))
        && hears_depot(node)
        && began.elapsed() < DROP_PATIENCE
        && !is_cancelled()
    {
        std::thread::sleep(POLL_INTERVAL);
    }
    // Its answer says what it has dropped.
    review(node, effort, false).map(drop)
}

/// Answers the roll calls, and lets go of what it can. Tells whether any period is left that is not known to be safe.
fn review(node: &Arc<Node>, effort: Effort<'_>, ends_rest: bool) -> Result<bool> {
    let leaving = &node.authority.leaving;
    let mut rest = leaving.rest.lock();
    let snapshot = node.store.snapshot();
    let roster = Roster::new(&snapshot);
    let own = node.authority.member(node.id);
    let own = own.filter(|it| it.role() != NodeRole::FullDepot && !node.store.needs_salvage());
    let (Some(own), Some(calendar)) = (own, roster.calendar()?) else {
        return Ok(false);
    };
    // A node that is catching up does not yet know all that it has written.
    let is_catching_up = node.catch_up.waiting().is_some();
    let is_depot = own.role().is_depot();
    if !is_catching_up && !is_depot {
        answer(node, &own, &snapshot, &calendar)?;
    }

    let past = past_periods(&own, &snapshot);
    let kept = with_retired_edits(node.id, &snapshot, &calendar, &past)?;
    let past = &past - &kept;
    let mut periods = leaving.periods.lock();
    periods.has_retired_edits = !kept.is_empty();
    periods.let_go.retain(|it| past.contains(it));
    periods.safe.retain(|it| past.contains(it));
    periods.judged.retain(|it, _| past.contains(it));
    node.store.set_aged(periods.safe.clone());
    let doubtful = &past - &periods.safe;
    drop(periods);
    let is_salvaging = is_catching_up && snapshot.replacement()? != 0;
    let is_undelivered = || {
        node.store
            .has_unsynced_outside(&own.holdings, &|it| node.is_depot(it))
    };
    let may_hide = !past.is_empty()
        && (is_depot
            || is_salvaging
            || ((hears_depot(node) || !is_undelivered())
                && carry_unheard(node, &past, &snapshot)?));
    if leaving.may_hide.swap(may_hide, Ordering::Relaxed) != may_hide {
        node.wakers.wake_all();
    }
    if !may_hide {
        return Ok(!past.is_empty());
    }
    if leaving.has_held_for_long() && !hears_holder_of(node, &past) {
        let let_go = &mut leaving.periods.lock().let_go;
        if !past.is_subset(let_go) {
            let_go.extend(&past);
            node.wakers.wake_all();
        }
    }
    if doubtful.is_empty() || !is_idle(node) {
        return Ok(!doubtful.is_empty());
    }

    node.store
        .borders()
        .set_settled(settled(node, &snapshot, &calendar, &past)?);
    // Its mates have hidden or dropped them, and are to give the same results. After a salvage, logins wait for this.
    if (!hears_depot(node) && !is_depot) || is_salvaging {
        leaving.periods.lock().let_go.extend(&past);
        node.replica.hide_scopes(past);
    }
    if !hears_depot(node) || rest.is_some_and(|it| Instant::now() < it.until && !ends_rest) {
        return Ok(true);
    }
    let heads = heads_in(&snapshot, &doubtful)?;
    let safety = Safety::new(node, effort);
    let safety = if is_depot {
        safety.on_full_depots()
    } else {
        safety
    };
    if safety.risk_to_heads(&heads)?.is_some() {
        let length = rest.map_or(FIRST_REST, |it| LONGEST_REST.min(2 * it.length));
        let until = Instant::now() + length;
        *rest = Some(Rest { until, length });
        return Ok(true);
    }
    *rest = None;
    // The deletes may have come since the review began.
    if !with_retired_edits(node.id, &node.store.snapshot(), &calendar, &doubtful)?.is_empty() {
        return Ok(true);
    }
    // No write may come between the verdict and the drop. So first they are stopped, and then it is checked that none has come.
    leaving.periods.lock().let_go.extend(&doubtful);
    node.store
        .set_writable(leaving.with_lingering(&own, &node.store.snapshot()));
    let is_unchanged = heads_in(&node.store.snapshot(), &doubtful)? == heads;
    if is_unchanged {
        let safe = &mut leaving.periods.lock().safe;
        safe.extend(doubtful);
        node.store.set_aged(safe.clone());
    }
    node.wakers.wake_all();
    Ok(!is_unchanged)
}

/// Tells whether that has been done for all of the `past` periods, which it cannot be while the node is still starting, or its disk is full.
fn carry_unheard(node: &Node, past: &BTreeSet<ScopeId>, snapshot: &Snapshot) -> Result<bool> {
    let leaving = &node.authority.leaving;
    let Some(carry) = leaving.carry_unheard.get() else {
        return Ok(false);
    };
    // More such rows can come while a period lingers.
    let mut unjudged = BTreeMap::new();
    for &period in past.difference(snapshot.hidden_scopes()) {
        let heads = snapshot.head_summary(period, WriterId::MIN..=WriterId::MAX)?;
        if leaving.periods.lock().judged.get(&period) != Some(&heads) {
            unjudged.insert(period, heads);
        }
    }
    if unjudged.is_empty() {
        return Ok(true);
    }
    // The hold is read first: once it has ended, this node's own record has the cut-off that it brought.
    let foreseen = leaving.hold.lock().as_ref().map(|it| it.heard.clone());
    let foreseen = foreseen.filter(|it| !it.is_empty());
    let stored = || node.authority.member(node.id).map(|it| it.heard.clone());
    let heard = foreseen.or_else(stored).unwrap_or_default();
    let heard_until = |period: ScopeId, writer: NodeId| {
        let in_region = heard.iter().find(|it| it.0.shares_region_with(period));
        let listed = in_region.and_then(|it| it.1.until(writer));
        listed.unwrap_or_else(|| {
            // The head office lists only those that still hold the region.
            let member = node.authority.member(writer);
            let has_left = member
                .is_some_and(|it| it.shut_out.is_some() || !it.holdings.has_region_of(period));
            if has_left { u64::MAX } else { 0 }
        })
    };
    if !carry(&unjudged.keys().copied().collect(), &heard_until) {
        return Ok(false);
    }
    leaving.periods.lock().judged.extend(unjudged);
    Ok(true)
}

fn answer(node: &Node, own: &Member, snapshot: &Snapshot, calendar: &Calendar) -> Result<()> {
    let (roster, shown) = (Roster::new(snapshot), snapshot.shown_scopes());
    let past = past_periods(own, snapshot);
    for region in own.scopes.names().map(|name| ScopeId::named(name)) {
        let progress = roster.progress(calendar, region)?;
        let given = roster.answer(node.id, region)?;
        let stored = past.iter().filter(|it| it.shares_region_with(region));
        let dropped = stored
            .map(|it| Week(it.week().0.saturating_sub(1)))
            .fold(progress.cut_off, Week::min);
        let is_drop_awaited = calendar.depot_weeks.is_some() || progress.overdue.contains(&node.id);
        let is_news = progress.closed > progress.cut_off.max(given.closed)
            || (is_drop_awaited && dropped > given.dropped);
        if is_news && shown.contains(region) && own.holdings.contains(region) {
            node.membership
                .answer_roll_call(region, progress.closed, dropped)?;
        }
    }
    Ok(())
}

/// Those of `periods` from which no row can move without this node's writes: the head office had those and every tablet's answer
/// when it cut them off.
fn settled(
    node: &Node,
    snapshot: &Snapshot,
    calendar: &Calendar,
    periods: &BTreeSet<ScopeId>,
) -> Result<BTreeSet<ScopeId>> {
    let (roster, mut settled) = (Roster::new(snapshot), BTreeSet::new());
    for &period in periods {
        let progress = roster.progress(calendar, period)?;
        let Some(region) = progress.region.filter(|_| progress.overdue.is_empty()) else {
            continue;
        };
        // A later answer would hide a write that came after the one that counted, so this also goes by when the period was to close.
        let answer = roster.answer(node.id, region)?;
        let mut is_settled = answer.closed >= period.week() && period.week() <= progress.cut_off;
        let closed_at = Week(period.week().0.saturating_sub(1))
            .start()
            .saturating_mul(1_000_000) as u64;
        for head in snapshot.heads(period, WriterId::MIN..=WriterId::MAX) {
            let (_, head) = head?;
            is_settled &=
                head.origin.node != node.id || head.latest <= answer.given_at.min(closed_at);
        }
        settled.extend(is_settled.then_some(period));
    }
    Ok(settled)
}

/// How far `snapshot` has each lane of these scopes.
pub fn heads_in<'a>(
    snapshot: &Snapshot,
    scopes: impl IntoIterator<Item = &'a ScopeId>,
) -> siding_store::Result<Vec<Dependency>> {
    let mut heads = Vec::new();
    for &scope in scopes {
        for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            // A record of moves has no rows, and any depot writes it again.
            if head.moves.record.is_none() {
                heads.push(Dependency::at((scope, writer), head.position));
            }
        }
    }
    Ok(heads)
}

/// Whether this node can hand its periods over to `peer`.
fn can_take_over(node: &Node, peer: NodeId) -> bool {
    if node.is_depot(node.id) {
        node.holds_everything(peer)
    } else {
        node.is_depot(peer)
    }
}

/// Only a depot counts. A mate seems to hold them for as long as their cut-off is in the batch that is held back.
fn hears_holder_of(node: &Node, periods: &BTreeSet<ScopeId>) -> bool {
    let holds_them = |it: Arc<Member>| {
        it.role().is_depot() && periods.iter().all(|period| it.holdings.contains(*period))
    };
    let connections = node.connections();
    let mut heard = connections.iter().filter(|it| !it.line.is_silent());
    heard.any(|it| node.authority.member(it.peer).is_some_and(holds_them))
}

fn hears_depot(node: &Node) -> bool {
    let connections = node.connections();
    connections
        .iter()
        .any(|it| can_take_over(node, it.peer) && !it.line.is_silent())
}

/// Whether it is in sync with a peer, which is a depot if it hears any. A tablet must also have no backlog on its way.
fn is_idle(node: &Node) -> bool {
    let (needs_depot, mut is_in_sync) = (hears_depot(node), false);
    let is_tablet = !node.is_depot(node.id);
    for connection in node.connections().iter().filter(|it| !it.line.is_silent()) {
        let status = connection.status();
        let is_busy =
            status.sending.is_some() || (status.receiving.is_some() && !status.holding_back);
        if is_busy && is_tablet {
            return false;
        }
        is_in_sync |= status.in_sync && (!needs_depot || can_take_over(node, connection.peer));
    }
    is_in_sync
}
