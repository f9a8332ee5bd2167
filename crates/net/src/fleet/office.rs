//! The office's view of the fleet: how far each node has delivered, what has been changed, and who is cut off or has a wrong clock.
//!
//! It travels as [notices](OfficeNotice), outside sync. No scope is held by every depot and by no tablet.

mod authors_word;
pub(crate) mod clock_check;
mod cut_off;
pub(crate) mod delivered;
pub(crate) mod events;
mod ledger;
mod marks;
mod provisos;
mod witnesses;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use siding_members::Level;
use siding_store::Store;
use tokio::sync::{mpsc, watch};

use self::events::EventLog;
use self::ledger::Ledger;
use crate::error::Trouble;
use crate::greeting::Notice;
use crate::node::Node;
use crate::office_notices::OfficeNotice;
use crate::peer::connection::{Connection, Ending};

pub(crate) struct Office {
    ledger: Mutex<Ledger>,
    /// Raised when a mark has moved.
    marks_moved: watch::Sender<()>,
    pub events: EventLog,
    is_cut_off: watch::Sender<bool>,
}

impl Office {
    pub fn load(store: &Store) -> Self {
        Self {
            ledger: Mutex::new(Ledger::load(store)),
            marks_moved: watch::Sender::default(),
            events: EventLog::load(store),
            is_cut_off: watch::Sender::default(),
        }
    }
}

pub(crate) fn start(node: &Arc<Node>) {
    node.spawn_vital(delivered::keep_reviewing(node.clone()));
    node.spawn_vital(delivered::keep_saving(node.clone()));
    node.spawn_vital(cut_off::keep_watching(node.clone()));
    node.spawn_vital(clock_check::check_at_start(node.clone()));
}

/// One connection's share.
pub(crate) struct Lane {
    unsent: mpsc::Sender<OfficeNotice>,
    to_send: tokio::sync::Mutex<mpsc::Receiver<OfficeNotice>>,
    pub marks: marks::Lane,
    authors_word: authors_word::Lane,
    provisos: provisos::Lane,
    events: events::Lane,
    witnesses: witnesses::Lane,
    is_peer_cut_off: AtomicBool,
}

impl Default for Lane {
    fn default() -> Self {
        let (unsent, to_send) = mpsc::channel(1);
        Self {
            unsent,
            to_send: to_send.into(),
            marks: marks::Lane::default(),
            authors_word: authors_word::Lane::default(),
            provisos: provisos::Lane::default(),
            events: events::Lane::default(),
            witnesses: witnesses::Lane::default(),
            is_peer_cut_off: AtomicBool::new(false),
        }
    }
}

impl Lane {
    /// Waits until there is something to send.
    pub async fn next_notice(&self) -> Notice {
        let next = self.to_send.lock().await.recv().await;
        Notice::Office(next.expect("the lane has the sender"))
    }

    async fn send(&self, notice: OfficeNotice) {
        _ = self.unsent.send(notice).await;
    }
}

fn takes_notices(connection: &Connection) -> bool {
    connection.agreement.level >= Level::SECOND
}

/// Waits for a review after which `is_so`.
async fn until(node: &Node, is_so: impl Fn() -> bool) {
    let mut reviewed = node.wakers.reviewed.subscribe();
    while !is_so() {
        _ = reviewed.changed().await;
    }
}

pub(crate) async fn serve(node: &Arc<Node>, connection: &Connection) -> Ending {
    let (gather, tell) = (marks::gather(node, connection), async {
        if !takes_notices(connection) {
            return std::future::pending().await;
        }
        tokio::select! {
            ending = marks::answer(node, connection) => ending,
            ending = authors_word::answer(node, connection) => ending,
            ending = witnesses::ask(node, connection) => ending,
            ending = witnesses::answer(node, connection) => ending,
            ending = events::tell(node, connection) => ending,
            ending = cut_off::tell(node, connection) => ending,
        }
    });
    tokio::select! {
        ending = gather => ending,
        ending = tell => ending,
    }
}

pub(crate) async fn hear(
    node: &Arc<Node>,
    connection: &Connection,
    notice: OfficeNotice,
) -> Result<(), Trouble> {
    let lane = &connection.office;
    match notice {
        OfficeNotice::AskForMarks { with_attachments } => {
            lane.marks.hear_question(with_attachments)
        }
        OfficeNotice::Marks(marks) => lane.marks.hear_answer(marks),
        OfficeNotice::AskWhatIsOwed(at) => lane.authors_word.hear_question(at),
        OfficeNotice::Owes(at, files) => lane.authors_word.hear_answer(at, files),
        OfficeNotice::Proviso(author, proviso) => lane.provisos.hear(node, author, &proviso),
        OfficeNotice::AskForClock => lane.witnesses.hear_question(),
        OfficeNotice::Clock(reading) => lane.witnesses.hear_answer(reading),
        OfficeNotice::EventSums(sums) => lane.events.hear_sums(sums),
        OfficeNotice::Events(told) => events::hear(node, connection.peer, told).await?,
        OfficeNotice::CutOff(is_so) => lane.is_peer_cut_off.store(is_so, Ordering::Relaxed),
    }
    Ok(())
}
