//! How [marks](super::ledger) move from node to node.
//!
//! A node *probes* its peer: it asks for word once it has applied all that the peer has now. The answer proves two things.
//! This node has the peer's own work up to the time of the probe, and it has whatever the peer had marks for before that.
//!
//! ```text
//! tablet                    depot                                 office
//!        <------ probe
//!   rows, answer ------>    marks the tablet    <---------------  AskForMarks
//!                           Marks  --------------------------->
//!                                               <---------------  probe
//!                           rows, answer  --------------------->  marks the tablet
//! ```
//!
//! A node's own mark also waits for [its word](super::authors_word).
//!
//! A probe is a message that 0.6.0 answers too. Whoever asks for marks sets the pace, so a link carries at most so many a second
//! however large the fleet is. Tablets keep marks only of their mates, for the depot to hear of those that never call it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use siding_members::Level;
use siding_store::{NodeId, ScopeSet};
use siding_sync::Status;
use siding_transport::timer;
use tokio::sync::watch;
use tokio::time::Instant;

use super::ledger::{MarkTable, Moment};
use super::provisos::{self, Provisos};
use super::{authors_word, takes_notices, until};
use crate::fleet::catching_up::Freshness;
use crate::node::Node;
use crate::office_notices::{Marks, OfficeNotice, Part};
use crate::peer::connection::{Connection, Ending};

/// The least time between two probes for a peer's own mark: a depot's of a tablet, and any other.
const TABLET_PROBE_PAUSE: Duration = Duration::from_secs(1);
const OTHER_PROBE_PAUSE: Duration = Duration::from_secs(10);
/// Once the peer sends no rows, each pause is this many times the last, up to the longest.
const PAUSE_GROWTH: u32 = 4;
const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(300);
/// The pause before more marks are asked for: this much, and so much for each that a depot or a tablet has sent.
const QUESTION_PAUSE: Duration = Duration::from_secs(1);
const PAUSE_PER_DEPOTS_MARK: Duration = Duration::from_millis(50);
const PAUSE_PER_TABLETS_MARK: Duration = Duration::from_secs(1);
const MARKS_IN_AN_ANSWER: usize = 200;

#[derive(Default)]
pub(crate) struct Lane {
    rows_received: watch::Sender<u64>,
    probes_answered: watch::Sender<u64>,
    /// When the peer's open question came, and whether it is about attachments too.
    question: watch::Sender<Option<(Instant, bool)>>,
    answer: watch::Sender<Option<Marks>>,
    /// What the peer has been told, or has told this node.
    told: Mutex<MarkTable>,
    /// Up to when the peer has each author's attachments, if this node [borrows](super::delivered) its word.
    pub(super) borrowed: Mutex<BTreeMap<NodeId, Moment>>,
}

impl Lane {
    pub fn observe(&self, status: &Status) {
        for (channel, count) in [
            (&self.rows_received, status.rows_received),
            (&self.probes_answered, status.probes_answered),
        ] {
            channel.send_if_modified(|known| std::mem::replace(known, count) != count);
        }
    }

    pub(super) fn hear_question(&self, with_attachments: bool) {
        (self.question).send_replace(Some((Instant::now(), with_attachments)));
    }

    pub(super) fn hear_answer(&self, mut marks: Marks) {
        marks.ages.truncate(MARKS_IN_AN_ANSWER);
        self.answer.send_replace(Some(marks));
    }
}

/// Keeps this node's marks up with what the peer brings.
pub(super) async fn gather(node: &Node, connection: &Connection) -> Ending {
    let peer = connection.peer;
    until(node, || {
        node.catch_up.waiting().is_none()
            && (node.is_depot(node.id) || vouches_for_mate(node, peer))
    })
    .await;
    // One at a time, since a session has one probe open.
    let turn = tokio::sync::Mutex::new(());
    tokio::select! {
        ending = mark_peer(node, connection, &turn) => ending,
        ending = authors_word::follow_files(node, connection) => ending,
        ending = mark_others(node, connection, &turn) => ending,
    }
}

/// Where rows age, a mate may have late work in a period that this tablet no longer holds.
fn vouches_for_mate(node: &Node, peer: NodeId) -> bool {
    !node.is_depot(peer) && matches!(node.membership.roster().calendar(), Ok(None))
}

fn is_stale(connection: &Connection) -> bool {
    matches!(*connection.peer_freshness.lock(), Freshness::Stale)
}

/// Returns once this node has all that the peer has now in some scopes, with those.
async fn probe(node: &Node, connection: &Connection) -> ScopeSet {
    let number = connection.session.probe();
    connection.wake();
    let mut answered = connection.office.marks.probes_answered.subscribe();
    _ = answered.wait_for(|it| *it >= number).await;
    let fetched = connection.session.probed_scopes();
    until(node, || {
        !node.store.may_go_back()
            && (node.is_depot(node.id) || vouches_for_mate(node, connection.peer))
    })
    .await;
    fetched
}

async fn mark_peer(node: &Node, connection: &Connection, turn: &tokio::sync::Mutex<()>) -> Ending {
    let peer = connection.peer;
    let least_pause = match node.is_depot(node.id) && !node.is_depot(peer) {
        true => TABLET_PROBE_PAUSE,
        false => OTHER_PROBE_PAUSE,
    };
    let (mut rows, mut pause) = (
        connection.office.marks.rows_received.subscribe(),
        least_pause,
    );
    loop {
        // One that is catching up may lack work of its own.
        if connection.peer_has_joined.load(Ordering::Relaxed) && !is_stale(connection) {
            let held_turn = turn.lock().await;
            rows.mark_unchanged();
            let asked_at = node.with_ledger(|_, now| now);
            let fetched = probe(node, connection).await;
            drop(held_turn);
            authors_word::mark(node, connection, asked_at, fetched).await;
        }
        // No row may come when it has handed its scopes over.
        let heard = connection.office.provisos.heard([peer]);
        if (node.authority.member(peer))
            .is_some_and(|it| provisos::may_leave_out_work(&it, heard.get(&peer)))
        {
            pause = pause.min(PAUSE_GROWTH * least_pause);
        }
        timer::sleep(least_pause).await;
        pause = match timer::timeout(pause - least_pause, rows.changed()).await {
            Ok(_) => least_pause,
            Err(_) => (PAUSE_GROWTH * pause).min(LONGEST_PROBE_PAUSE),
        };
    }
}

async fn mark_others(
    node: &Node,
    connection: &Connection,
    turn: &tokio::sync::Mutex<()>,
) -> Ending {
    let (peer, lane) = (connection.peer, &connection.office.marks);
    // Marks travel towards the full depots.
    until(node, || {
        takes_notices(connection)
            && connection.status().has_applied
            && (node.holds_everything(node.id) || !node.holds_everything(peer))
    })
    .await;
    let mut answers = lane.answer.subscribe();
    loop {
        // A keeper's word has no way round.
        let borrows = || node.holds_everything(peer) && node.borrows_marks();
        until(node, || !connection.is_resting() || borrows()).await;
        let (is_depot, with_attachments) = (node.is_depot(peer), borrows());
        // An answer that was sent before the question would be taken for too late a time.
        lane.answer.send_replace(None);
        let asked_at = node.with_ledger(|_, now| now);
        let question = OfficeNotice::AskForMarks { with_attachments };
        connection.office.send(question).await;
        _ = answers.wait_for(Option::is_some).await;
        let Some(Marks { waited, ages }) = lane.answer.send_replace(None) else {
            continue;
        };
        let answered_at = asked_at.saturating_add(micros(waited));
        let answered_at = answered_at.min(node.with_ledger(|_, now| now));
        let pause = match is_depot {
            true => PAUSE_PER_DEPOTS_MARK,
            false => PAUSE_PER_TABLETS_MARK,
        } * ages.len() as u32;

        let mut marks = Vec::new();
        for (author, part, age) in ages {
            let at = answered_at.saturating_sub(micros(age));
            if part != Part::WithAttachments {
                if author != peer && (is_depot || !node.is_depot(author)) {
                    marks.push((author, part, at));
                }
            } else if with_attachments && node.authority.member(author).is_some() {
                lane.borrowed.lock().insert(author, at);
            }
        }
        let provisos = connection
            .office
            .provisos
            .heard(marks.iter().map(|it| it.0));
        // The way round brings the rows, and their marks.
        if with_attachments && connection.is_resting() {
            timer::sleep(QUESTION_PAUSE + pause).await;
            continue;
        }
        let held_turn = turn.lock().await;
        let fetched = probe(node, connection).await;
        drop(held_turn);
        // An earlier release has not asked for the word of an author that gives one.
        let has_asked = connection.agreement.level >= Level::THIRD;
        marks.retain(|(author, ..)| {
            let author = node.authority.member(*author);
            author.is_some_and(|it| has_asked || it.level < Level::THIRD)
        });
        for (author, part, at) in &marks {
            let mut told = lane.told.lock();
            let known = told.entry((*author, *part)).or_insert(*at);
            *known = (*at).max(*known);
        }
        node.take_in_marks(marks, &provisos, &fetched);
        timer::sleep(QUESTION_PAUSE + pause).await;
    }
}

fn micros(milliseconds: u64) -> Moment {
    Moment::try_from(milliseconds.saturating_mul(1000)).unwrap_or(Moment::MAX)
}

/// Answers each question of the peer's, with the marks that have moved furthest since it was told of them.
pub(super) async fn answer(node: &Node, connection: &Connection) -> Ending {
    let lane = &connection.office.marks;
    let (mut questions, mut moved) = (
        lane.question.subscribe(),
        node.office.marks_moved.subscribe(),
    );
    loop {
        _ = questions.wait_for(Option::is_some).await;
        // A depot's marks are of every region, and no tablet's business.
        until(node, || {
            node.is_depot(connection.peer) || !node.is_depot(node.id)
        })
        .await;
        let Some((asked_at, with_attachments)) = lane.question.send_replace(None) else {
            continue;
        };
        let (marks, provisos) = loop {
            moved.mark_unchanged();
            let waited = asked_at.elapsed().as_millis() as u64;
            let (ages, provisos) = untold_marks(node, connection, with_attachments);
            if !ages.is_empty() {
                break (Marks { waited, ages }, provisos);
            }
            _ = moved.changed().await;
            // A busy depot's marks move all the time, and each look reads them all.
            timer::sleep(QUESTION_PAUSE / 4).await;
        };
        for (author, ..) in &marks.ages {
            provisos::tell(connection, *author, provisos.get(author)).await;
        }
        connection.office.send(OfficeNotice::Marks(marks)).await;
    }
}

/// The next to tell, with their ages and their authors' provisos. They then count as told.
fn untold_marks(
    node: &Node,
    connection: &Connection,
    with_attachments: bool,
) -> (Vec<(NodeId, Part, u64)>, Provisos) {
    let with_attachments = with_attachments && !node.borrows_marks();
    let mut told = connection.office.marks.told.lock();
    node.with_ledger(|ledger, now| {
        let mut news = Vec::new();
        for (key @ (author, part), at) in &ledger.marks {
            let advance = at.saturating_sub(told.get(key).copied().unwrap_or(Moment::MIN));
            let is_asked_for = with_attachments || *part != Part::WithAttachments;
            // An earlier release would not wait for the files.
            let is_understood = connection.agreement.level >= Level::THIRD
                || *part == Part::WithAttachments
                || ledger
                    .provisos
                    .get(author)
                    .is_none_or(|it| it.files.is_empty());
            if advance > 0 && is_asked_for && is_understood && *author != connection.peer {
                news.push((Reverse(advance), *key, *at));
            }
        }
        news.sort_unstable();
        news.truncate(MARKS_IN_AN_ANSWER);
        told.extend(news.iter().map(|(_, key, at)| (*key, *at)));
        let age = |at: Moment| (now.saturating_sub(at).max(0) as u64).div_ceil(1000);
        let mut provisos = Provisos::new();
        let ages = news.into_iter().map(|(_, (author, part), at)| {
            provisos::replace(&mut provisos, author, ledger.provisos.get(&author));
            (author, part, age(at))
        });
        (ages.collect(), provisos)
    })
}
