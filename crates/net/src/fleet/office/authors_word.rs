//! No node is [marked](super::marks) without its own word on what it [owes](crate::fleet::owed) from before that time.
//!
//! A probe proves only what the session carries. It says nothing of work in a scope or a period that either side has lost, or
//! of an attachment whose row is gone. Only the author knows of those.
//!
//! The author answers once it owes no row, and names the files that it still owes. The mark then waits until each of those is on
//! this keeper, or is named no more. So the author may leave the moment that its last file has crossed.
//! Any other node marks it at once, and passes the files on as a [proviso](super::provisos).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use siding_members::Level;
use siding_store::{BlobId, Reached, ScopeSet};
use siding_transport::timer;
use tokio::sync::{Notify, watch};

use super::ledger::Moment;
use super::provisos::{self, Provisos};
use crate::node::Node;
use crate::office_notices::{OfficeNotice, Part};
use crate::peer::connection::{Connection, Ending};

/// How soon an author that owes something looks again, at first and at most. A receipt raises no signal.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);
/// How often the asker looks whether the files have come.
const FILES_INTERVAL: Duration = Duration::from_secs(2);
/// So many fit in a notice. An author that owes more answers later.
const FILES_MAX: usize = 2048;

#[derive(Default)]
pub(super) struct Lane {
    question: watch::Sender<Option<Moment>>,
    /// The peer's latest answer.
    answer: watch::Sender<Option<(Moment, BTreeSet<BlobId>)>>,
    /// The oldest and the newest, so that a steady stream of files holds up neither.
    waiting: Mutex<Vec<WaitingMark>>,
    has_news: Notify,
}

struct WaitingMark {
    at: Moment,
    fetched: ScopeSet,
    files: BTreeSet<BlobId>,
}

impl Lane {
    pub(super) fn hear_question(&self, at: Moment) {
        self.question.send_replace(Some(at));
    }

    pub(super) fn hear_answer(&self, at: Moment, files: Vec<BlobId>) {
        self.answer
            .send_replace(Some((at, files.into_iter().collect())));
        self.has_news.notify_one();
    }
}

/// Marks the peer, whose rows in the `fetched` scopes are here up to the time `at`, as soon as its word allows. One call at a time.
pub(super) async fn mark(node: &Node, connection: &Connection, at: Moment, fetched: ScopeSet) {
    // An earlier release gives no word. Every session with a full depot carries all that the asker holds, and it keeps what it writes.
    if connection.agreement.level < Level::THIRD || node.holds_everything(connection.peer) {
        let marks = [(connection.peer, Part::AllRows, at)];
        return node.take_in_marks(marks, &Provisos::new(), &fetched);
    }
    let lane = &connection.office.authors_word;
    let mut answers = lane.answer.subscribe();
    connection
        .office
        .send(OfficeNotice::AskWhatIsOwed(at))
        .await;
    let answer = answers.wait_for(|it| it.as_ref().is_some_and(|it| it.0 == at));
    let Some((_, files)) = answer.await.ok().and_then(|it| it.clone()) else {
        return;
    };
    if !is_keeper(node) && !files.is_empty() {
        take_in(node, connection, at, &fetched, files.clone());
    }
    let mut waiting = lane.waiting.lock();
    waiting.truncate(1);
    waiting.push(WaitingMark { at, fetched, files });
    drop(waiting);
    take_in_due_marks(node, connection);
    lane.has_news.notify_one();
}

/// Any other node may evict a file that it has.
fn is_keeper(node: &Node) -> bool {
    node.is_depot(node.id) && !node.replica.blobs().has_attachment_limit()
}

fn take_in(
    node: &Node,
    connection: &Connection,
    at: Moment,
    fetched: &ScopeSet,
    files: BTreeSet<BlobId>,
) {
    let author = connection.peer;
    let mut provisos = connection.office.provisos.heard([author]);
    provisos.entry(author).or_default().files = files;
    node.take_in_marks([(author, Part::AllRows, at)], &provisos, fetched);
}

fn take_in_due_marks(node: &Node, connection: &Connection) {
    let lane = &connection.office.authors_word;
    let latest = lane.answer.borrow().clone();
    let is_keeper = is_keeper(node);
    let is_here = |id: &BlobId| is_keeper && node.store.blobs().has(id);
    let is_due = |mark: &mut WaitingMark| {
        let later = latest.as_ref().filter(|it| it.0 >= mark.at);
        let is_named = |id| later.is_none_or(|(_, files)| files.contains(id));
        mark.files.iter().all(|id| !is_named(id) || is_here(id))
    };
    let due = Vec::from_iter(lane.waiting.lock().extract_if(.., is_due));
    for mark in due {
        take_in(node, connection, mark.at, &mark.fetched, BTreeSet::new());
    }
}

/// Looks after the marks that wait for files, and a last time when the connection ends.
pub(super) async fn follow_files(node: &Node, connection: &Connection) -> Ending {
    struct LastLook<'a>(&'a Node, &'a Connection);
    impl Drop for LastLook<'_> {
        fn drop(&mut self) {
            take_in_due_marks(self.0, self.1);
        }
    }
    let (lane, _last_look) = (&connection.office.authors_word, LastLook(node, connection));
    loop {
        if lane.waiting.lock().is_empty() {
            lane.has_news.notified().await;
        } else {
            _ = timer::timeout(FILES_INTERVAL, lane.has_news.notified()).await;
        }
        take_in_due_marks(node, connection);
    }
}

/// The author's part. A new question takes the place of the last.
pub(super) async fn answer(node: &Arc<Node>, connection: &Connection) -> Ending {
    let lane = &connection.office.authors_word;
    let mut questions = lane.question.subscribe();
    loop {
        _ = questions.wait_for(Option::is_some).await;
        let Some(at) = lane.question.send_replace(None) else {
            continue;
        };
        let last = node.store.last_commit();
        // A mate's mark only travels with the rows, which it may take to a depot long after this node has left.
        let reached = match node.is_depot(connection.peer) {
            true => Reached::Depot,
            false => Reached::Peer,
        };
        let (mut pause, mut has_answered) = (FIRST_PAUSE, false);
        loop {
            let owed = node.blocking(move |node| {
                let files = node.files_owed_through(last, reached)?;
                files
                    .map(|files| Ok::<_, crate::Error>((files, node.own_proviso()?)))
                    .transpose()
            });
            if let Ok(Some((files, proviso))) = owed.await {
                let is_done = files.is_empty();
                if is_done || (!has_answered && files.len() <= FILES_MAX) {
                    provisos::tell(connection, node.id, Some(&proviso)).await;
                    connection.office.send(OfficeNotice::Owes(at, files)).await;
                    has_answered = true;
                }
                if is_done {
                    break;
                }
            }
            if timer::timeout(pause, questions.wait_for(Option::is_some))
                .await
                .is_ok()
            {
                break;
            }
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
        }
    }
}
