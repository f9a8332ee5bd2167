//! A depot is revoked only on its own word that all which it has is [safe](super::safety) without it.
//!
//! Nobody else knows what it has. Only the operator can tell a dead depot from an absent one, and says so with `force`, which skips this.
//! A wipe cannot be taken back, so even a forced one first [halts](halt) a depot that is in reach, and gives it a few seconds to deliver.
//!
//! The word must stay true until the depot is switched off, and it may never hear of its revocation. So it stops taking work first: no
//! client's commit, no hand-over and no strict copy. That outlasts a restart, and ends only once it knows that it has not been revoked.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use siding_members::{Error, Level, Member, Refusal};
use siding_store::{NodeId, Store};
use siding_sync::Authority;
use siding_transport::timer;

use super::safety::{Claim, Effort, POLL_INTERVAL, Safety};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::vouching::{Risk, SafetyNotice};
use crate::{Result, local};

/// How long a leaving depot waits for an answer, and how long in all for work that is still crossing.
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const CROSSING_PATIENCE: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// A depot that has said nothing for this long since it was asked is absent, though its link may not have noticed.
const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// An asker that still talks to a depot this long after its word has not revoked it.
const NOTICE_PERIOD: Duration = Duration::from_secs(60);
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Retirement {
    /// Held from asking for a word until the revocation is written.
    turn: Mutex<()>,
    /// The answers, by the depot and the id of its question.
    awaited: Mutex<BTreeMap<(NodeId, u64), Option<Word>>>,
    /// Counts the times that this node has been asked to leave. Each calls the last off.
    requests: AtomicU64,
    /// Held while this node works its word out.
    answering: Mutex<()>,
    given: Mutex<Option<GivenWord>>,
}

/// Who has been given this depot's word, and the depot's [seat](siding_members::Member::seat) then. It is stored.
type Promise = (NodeId, Option<u64>);

#[derive(Clone, Copy)]
struct GivenWord {
    promise: Promise,
    /// When it was given, or when this run began.
    at: Instant,
}

type Word = Result<(), Risk>;

impl Retirement {
    pub fn load(store: &Store) -> Self {
        // A damaged node must start in order to be mended.
        let stored: Option<Option<Promise>> = local::read(store, local::WORD).unwrap_or_default();
        let at = Instant::now();
        let given = stored.flatten().map(|promise| GivenWord { promise, at });
        if given.is_some() {
            store.stop_taking_work();
        }
        Self {
            given: Mutex::new(given),
            ..Self::default()
        }
    }

    /// Whether this depot may be revoked at any moment. It then vouches for nothing, so that two which are revoked at once do not count on each other.
    pub fn is_leaving(&self) -> bool {
        self.answering.is_locked() || self.given.lock().is_some()
    }

    pub fn hear_word(&self, peer: NodeId, id: u64, risk: Option<Risk>) {
        if let Some(answer) = self.awaited.lock().get_mut(&(peer, id)) {
            *answer = Some(risk.map_or(Ok(()), Err));
        }
    }
}

/// Fails unless each depot among the keys `named`, which the operator has called `name`, gives its word.
/// No other is asked for its word while the guard lasts.
pub(crate) fn require_words<'a>(
    node: &'a Node,
    name: &str,
    named: &BTreeSet<NodeId>,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<Option<MutexGuard<'a, ()>>> {
    let mut leaving = Vec::from_iter(named.iter().filter_map(|it| node.authority.member(*it)));
    leaving.retain(|it| it.shut_out.is_none() && it.was_depot());
    if leaving.is_empty() {
        return Ok(None);
    }
    let refusal = |risk: Risk| Error::UnsafeDepot(name.to_owned(), risk.to_string());
    let turn = loop {
        match node.retirement.turn.try_lock_for(POLL_INTERVAL) {
            Some(turn) => break turn,
            None if is_cancelled() => return Err(refusal(Risk::Unknown).into()),
            None => {}
        }
    };
    // The leaving depot may not have heard of the last revocation.
    let census = node.authority.census()?;
    let mut remaining = Vec::from_iter(census.depots.iter().map(|it| it.node));
    remaining.retain(|it| !named.contains(it) && !node.authority.has_left(it));
    // Of several with one name, any that is absent should fail the call before a live one has stopped for it.
    leaving.sort_by_cached_key(|depot| {
        let connection = node.peers.lock().connection_to(depot.node).cloned();
        connection.map(|it| it.line.reading().heard_at)
    });
    for depot in leaving {
        let remaining = remaining.clone();
        let question = |id| SafetyNotice::Leave { id, remaining };
        let connection = node.peers.lock().connection_to(depot.node).cloned();
        let word = connection.and_then(|it| ask_for_word(node, &it, question, is_cancelled));
        word.ok_or_else(|| Error::AbsentDepot(name.to_owned()))?
            .map_err(refusal)?;
    }
    Ok(Some(turn))
}

/// Has the depots among `named` that are in reach stop taking work, and waits a few seconds at most for them to deliver what they have.
pub(crate) fn halt(node: &Node, named: &BTreeSet<NodeId>, is_cancelled: &dyn Fn() -> bool) {
    for &depot in named.iter().filter(|it| node.is_depot(**it)) {
        let connection = node.peers.lock().connection_to(depot).cloned();
        let Some(connection) = connection.filter(|it| it.agreement.level >= Level::THIRD) else {
            continue;
        };
        let began = Instant::now();
        let is_over = || {
            let is_heard = connection.line.reading().heard_at > began;
            let crossing = CROSSING_PATIENCE * u32::from(is_heard);
            began.elapsed() > ANSWER_PATIENCE + crossing || is_cancelled()
        };
        if ask_for_word(node, &connection, |id| SafetyNotice::Halt { id }, &is_over) != Some(Ok(()))
        {
            tracing::warn!(
                %depot,
                hint = "without `force`, the call waits until that is safe",
                "a depot is being wiped that may have work which no other has"
            );
        }
    }
}

/// `None` if the depot has gone out of reach.
fn ask_for_word(
    node: &Node,
    connection: &Arc<Connection>,
    question: impl FnOnce(u64) -> SafetyNotice,
    is_cancelled: &dyn Fn() -> bool,
) -> Option<Word> {
    let (awaited, id, asked_at) = (&node.retirement.awaited, rand::random(), Instant::now());
    let key = (connection.peer, id);
    awaited.lock().insert(key, None);
    connection.safety.send(question(id));
    while awaited.lock()[&key].is_none() {
        let is_connected = node
            .connections()
            .iter()
            .any(|it| Arc::ptr_eq(it, connection));
        let silence = connection.line.reading().heard_at.max(asked_at).elapsed();
        if !is_connected
            || connection.line.is_silent() && silence > LONGEST_SILENCE
            || is_cancelled()
        {
            break;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    awaited.lock().remove(&key).flatten()
}

/// The leaving depot's part. The vouchers that it waits for may come by the same connection, so it answers from another thread.
/// It is told which depots are `remaining`, unless it is to leave by force.
pub(super) fn hear_leave(
    node: &Arc<Node>,
    from: &Arc<Connection>,
    id: u64,
    remaining: Option<Vec<NodeId>>,
) {
    let (node, from) = (node.clone(), from.clone());
    if !node.authority.may_revoke(from.peer) {
        let risk = Some(Risk::Unknown);
        return from.safety.send(SafetyNotice::Word { id, risk });
    }
    let request = node.retirement.requests.fetch_add(1, Ordering::AcqRel) + 1;
    tokio::task::spawn_blocking(move || {
        let is_superseded = || node.retirement.requests.load(Ordering::Acquire) != request;
        let risk = give_word(&node, from.peer, remaining.as_deref(), &is_superseded).err();
        from.safety.send(SafetyNotice::Word { id, risk });
    });
}

fn give_word(
    node: &Arc<Node>,
    asker: NodeId,
    remaining: Option<&[NodeId]>,
    is_cancelled: &dyn Fn() -> bool,
) -> Word {
    let _answering = node.retirement.answering.lock();
    let risk = match remaining {
        Some(remaining) => try_to_give_word(node, asker, remaining, is_cancelled),
        None => stop_and_deliver(node, asker, is_cancelled),
    };
    let risk = risk.unwrap_or_else(|error| {
        tracing::warn!(%error, hint = "check the disk", "could not tell whether this depot may be revoked");
        Some(Risk::Unknown)
    });
    if node.retirement.given.lock().is_none() {
        node.store.resume_taking_work();
    }
    node.wakers.review.notify_one();
    risk.map_or(Ok(()), Err)
}

fn try_to_give_word(
    node: &Arc<Node>,
    asker: NodeId,
    remaining: &[NodeId],
    is_cancelled: &dyn Fn() -> bool,
) -> Result<Option<Risk>> {
    // A call that is bound to fail should not disturb the clients.
    if let Some(risk) = risk_of_leaving(node, remaining, is_cancelled)? {
        return Ok(Some(risk));
    }
    node.store.stop_taking_work();
    if let Some(risk) = risk_of_leaving(node, remaining, is_cancelled)? {
        return Ok(Some(risk));
    }
    promise(node, asker)?;
    Ok(None)
}

fn stop_and_deliver(
    node: &Arc<Node>,
    asker: NodeId,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<Option<Risk>> {
    node.store.stop_taking_work();
    promise(node, asker)?;
    let effort = Effort {
        is_cancelled,
        ..Effort::of(RETRY_PAUSE)
    };
    let safety = Safety::new(node, effort).without_this_node();
    let safety = safety.content_with_one_copy();
    let (claim, began) = (Claim::of_node(node)?, Instant::now());
    loop {
        let risk = safety.risk_to_node(&claim)?;
        if risk.is_none() || began.elapsed() > CROSSING_PATIENCE || is_cancelled() {
            return Ok(risk);
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

fn promise(node: &Node, asker: NodeId) -> Result<()> {
    let (promise, at) = (
        (asker, node.membership.roster().own_seat()?),
        Instant::now(),
    );
    // A depot whose disk is full may well be the one to retire.
    local::write_if_possible(&node.store, local::WORD, &Some(promise))?;
    *node.retirement.given.lock() = Some(GivenWord { promise, at });
    Ok(())
}

/// No peer takes a revoked depot's commits. Unlike a tablet's clients, a depot's have no cause to doubt that theirs are delivered.
pub(crate) fn review_revocation(node: &Node) {
    let own = node.authority.member(node.id);
    let reason = |it: &Member| it.shut_out.or_else(|| node.authority.expelled_for(node.id));
    let is_revoked =
        own.is_some_and(|it| it.role().is_depot() && reason(&it) == Some(Refusal::Revoked));
    node.store.set_revoked(is_revoked);
}

/// Has a depot that has given its word take work again, once it knows that it is still in the fleet.
pub(crate) async fn keep_reviewing_word(node: Arc<Node>) {
    let mut reviews = node.wakers.reviewed.subscribe();
    loop {
        if node.retirement.given.lock().is_none() {
            _ = reviews.changed().await;
            continue;
        }
        timer::sleep(REVIEW_INTERVAL).await;
        if let Err(error) = node.blocking(review_word).await {
            tracing::debug!(%error, "could not tell whether this depot has been revoked");
        }
    }
}

fn review_word(node: &Arc<Node>) -> Result<()> {
    let Some(_answering) = node.retirement.answering.try_lock() else {
        return Ok(());
    };
    let Some(GivenWord { promise, at }) = *node.retirement.given.lock() else {
        return Ok(());
    };
    let (asker, seat) = promise;
    let has_joined_again = node.membership.roster().own_seat()? != seat;
    let connection = node.peers.lock().connection_to(asker).cloned();
    let is_still_heard =
        connection.is_some_and(|it| it.line.reading().heard_at > at + NOTICE_PERIOD);
    let is_void = has_joined_again || is_still_heard || node.authority.has_left(&asker);
    if is_void && node.shut_out().is_none() && !node.is_wiped.load(Ordering::Acquire) {
        local::write_if_possible(&node.store, local::WORD, &None::<Promise>)?;
        *node.retirement.given.lock() = None;
        node.store.resume_taking_work();
    }
    Ok(())
}

fn risk_of_leaving(
    node: &Arc<Node>,
    remaining: &[NodeId],
    is_cancelled: &dyn Fn() -> bool,
) -> Result<Option<Risk>> {
    let effort = Effort {
        is_cancelled,
        ..Effort::of(ANSWER_PATIENCE)
    };
    let safety = Safety::new(node, effort).counting_only(remaining);
    // In a busy fleet something newer is always on its way, so the word is about one moment. What peers bring later, they keep.
    let (claim, began) = (Claim::of_node(node)?, Instant::now());
    loop {
        let risk = safety.risk_to_node(&claim)?;
        let needs_backup = risk == Some(Risk::OnOneDepot) && remaining.len() == 1;
        let is_over =
            began.elapsed() > CROSSING_PATIENCE || node.is_stopping.load(Ordering::Relaxed);
        if risk.is_none() || needs_backup || is_over || is_cancelled() {
            return Ok(risk);
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}
