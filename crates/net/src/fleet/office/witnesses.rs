//! Dating the [marks](super::ledger) from before a reboot.
//!
//! Nothing on a machine tells how long it was off, so a clock that is set back meanwhile would make its marks seem younger. A node
//! therefore notes how its clock stands to each peer's. After a reboot it uses no earlier mark until it has met one of those
//! *witnesses* again, and has moved the marks back by as much as its clock has lost on that one's.

use std::time::Duration;

use siding_transport::timer;
use tokio::sync::watch;

use super::ledger::Moment;
use crate::node::Node;
use crate::office_notices::OfficeNotice;
use crate::peer::connection::{Connection, Ending};

/// Clocks drift apart.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Lane {
    is_asked: watch::Sender<bool>,
    answer: watch::Sender<Option<Moment>>,
}

impl Lane {
    pub fn hear_question(&self) {
        self.is_asked.send_replace(true);
    }

    pub fn hear_answer(&self, reading: Moment) {
        self.answer.send_replace(Some(reading));
    }
}

pub(super) async fn ask(node: &Node, connection: &Connection) -> Ending {
    let (lane, peer) = (&connection.office.witnesses, connection.peer);
    let mut answers = lane.answer.subscribe();
    loop {
        lane.answer.send_replace(None);
        let asked_at = node.with_ledger(|_, now| now);
        connection.office.send(OfficeNotice::AskForClock).await;
        _ = answers.wait_for(Option::is_some).await;
        if let Some(theirs) = lane.answer.send_replace(None) {
            let is_depot = node.is_depot(peer);
            node.with_ledger(|ledger, now| {
                let lead = asked_at.saturating_sub(theirs)..=now.saturating_sub(theirs);
                ledger.meet_witness((peer, is_depot), lead);
            });
            node.office.marks_moved.send_replace(());
        }
        timer::sleep(COMPARISON_INTERVAL).await;
    }
}

pub(super) async fn answer(node: &Node, connection: &Connection) -> Ending {
    let is_asked = &connection.office.witnesses.is_asked;
    let mut questions = is_asked.subscribe();
    loop {
        _ = questions.wait_for(|it| *it).await;
        is_asked.send_replace(false);
        let now = node.with_ledger(|_, now| now);
        connection.office.send(OfficeNotice::Clock(now)).await;
    }
}
