//! A depot tells its tablets when it has lost the rest of the fleet. They would look up to date otherwise.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use siding_sync::Authority;
use siding_transport::timer;

use super::until;
use crate::node::Node;
use crate::office_notices::OfficeNotice;
use crate::peer::connection::{Connection, Ending};

/// A shorter outage, such as another depot's restart, is not worth a notice to each tablet.
const PATIENCE: Duration = Duration::from_secs(20);
/// How often a depot that is alone looks whether the fleet still has others.
const LONELY_INTERVAL: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_secs(1);

pub(super) async fn keep_watching(node: Arc<Node>) {
    until(&node, || node.is_depot(node.id)).await;
    let (mut contacts, mut alone_since) = (node.wakers.contacts.subscribe(), None);
    let say = |is_so| {
        (node.office.is_cut_off).send_if_modified(|told| std::mem::replace(told, is_so) != is_so)
    };
    loop {
        if node.connections().iter().any(|it| node.is_depot(it.peer)) {
            alone_since = None;
            say(false);
            _ = contacts.changed().await;
        } else {
            let alone_for = alone_since.get_or_insert_with(Instant::now).elapsed();
            let left = PATIENCE.checked_sub(alone_for);
            if left.is_none() {
                let look = |node: &Arc<Node>| Ok::<_, crate::Error>(node.has_other_depots());
                say(node.blocking(look).await.unwrap_or(false));
            }
            _ = timer::timeout(left.unwrap_or(LONELY_INTERVAL), contacts.changed()).await;
        }
        timer::sleep(PAUSE).await;
    }
}

pub(super) async fn tell(node: &Node, connection: &Connection) -> Ending {
    let (mut is_cut_off, mut told) = (node.office.is_cut_off.subscribe(), false);
    loop {
        _ = is_cut_off.wait_for(|now| *now != told).await;
        told = !told;
        connection.office.send(OfficeNotice::CutOff(told)).await;
    }
}

impl Node {
    fn has_other_depots(&self) -> bool {
        let members = self.authority.members();
        (members.iter()).any(|(node, _)| *node != self.id && self.is_depot(*node))
    }

    /// The names of this tablet's depots, if each of them has lost contact with every other depot.
    pub fn cut_off_depots(&self) -> Vec<String> {
        let mut depots = self.connections();
        depots.retain(|it| self.is_depot(it.peer));
        let is_cut_off = |it: &Arc<Connection>| it.office.is_peer_cut_off.load(Ordering::Relaxed);
        if self.is_depot(self.id) || !depots.iter().all(is_cut_off) {
            return Vec::new();
        }
        depots.iter().map(|it| it.name.clone()).collect()
    }
}
