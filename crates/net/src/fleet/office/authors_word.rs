//! No node is [marked](super::marks) without its own word that it [owes](crate::fleet::owed) nothing from before that time.
//!
//! A probe proves only what the session carries. It says nothing of work in a scope or a period that either side has lost, or
//! of an attachment whose row is gone. Only the author knows of those.

use std::sync::Arc;
use std::time::Duration;

use siding_members::Level;
use siding_store::Reached;
use siding_transport::timer;
use tokio::sync::watch;

use crate::node::Node;
use crate::office_notices::OfficeNotice;
use crate::peer::connection::{Connection, Ending};

/// How soon an author that owes something looks again, at first and at most. A receipt raises no signal.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Lane {
    is_asked: watch::Sender<bool>,
    is_answered: watch::Sender<bool>,
}

impl Lane {
    pub(super) fn hear_question(&self) {
        self.is_asked.send_replace(true);
    }

    pub(super) fn hear_answer(&self) {
        self.is_answered.send_replace(true);
    }
}

/// Waits for the peer's word about all that it has committed so far, and tells whether it may be marked. One call at a time.
pub(super) async fn obtain(node: &Node, connection: &Connection) -> bool {
    let Some(author) = node.authority.member(connection.peer) else {
        return false;
    };
    // Every session with a full depot carries all that the asker holds, and it keeps what it writes.
    if node.holds_everything(author.node) {
        return true;
    }
    if connection.agreement.level < Level::THIRD {
        // It gives no word, and once it is distrusted it cannot hand over what it wrote in a scope that it has lost.
        return !author.has_lapsed(0) || author.ever_held == author.lasting;
    }
    let lane = &connection.office.authors_word;
    lane.is_answered.send_replace(false);
    connection.office.send(OfficeNotice::AskIfDelivered).await;
    _ = lane.is_answered.subscribe().wait_for(|it| *it).await;
    true
}

/// The author's part.
pub(super) async fn answer(node: &Arc<Node>, connection: &Connection) -> Ending {
    let lane = &connection.office.authors_word;
    loop {
        _ = lane.is_asked.subscribe().wait_for(|it| *it).await;
        lane.is_asked.send_replace(false);
        let (last, mut pause) = (node.store.last_commit(), FIRST_PAUSE);
        // A mate's mark only travels with the rows, which it may take to a depot long after this node has left.
        let reached = match node.is_depot(connection.peer) {
            true => Reached::Depot,
            false => Reached::Peer,
        };
        loop {
            let owed = node.blocking(move |node| node.owed(reached)).await;
            if owed.is_ok_and(|it| !it.can_still_send_any_through(last)) {
                break;
            }
            timer::sleep(pause).await;
            pause = LONGEST_PAUSE.min(pause * 3 / 2);
        }
        connection.office.send(OfficeNotice::Delivered).await;
    }
}
