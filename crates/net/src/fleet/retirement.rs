//! Whether a depot can be revoked without losing what only it has.
//!
//! Only the operator can tell a dead depot from an absent one, and says so with `force`, which skips all of this.

use std::time::{Duration, Instant};

use siding_members::{Error, Member};
use siding_store::{NodeId, ScopeSet};

use crate::Result;
use crate::node::Node;

/// A batch is often on its way in a busy fleet. One that takes longer than this is a backlog.
const ROWS_PATIENCE: Duration = Duration::from_secs(10);
/// Between two packets of a live peer, and between two batches of a backlog.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);

impl Node {
    /// Fails if `peer`, which the operator has called `name`, is a depot that may have the last copy of something.
    pub fn check_retirement(&self, peer: NodeId, name: &str) -> Result<()> {
        // A full depot that has been made a tablet still has its attachments in custody.
        let was_depot = |it: &Member| it.role().is_depot() || it.ever_held == ScopeSet::Everything;
        let leaving = self.authority.member(peer);
        let Some(leaving) =
            leaving.filter(|it| peer != self.id && it.shut_out.is_none() && was_depot(it))
        else {
            return Ok(());
        };
        // First, since it is the rows that tell of attachments.
        if self.keeps_receiving_from(peer) {
            return Err(Error::StillSending(name.to_owned()).into());
        }
        let scopes = leaving.placeable.as_ref().unwrap_or(&leaving.holdings);
        let ever_held = leaving.ever_held.union(scopes);
        let blobs = self.replica.blobs();
        if blobs.has_yet_to_fetch_from(peer, &ever_held, self.has_scopes_since())? {
            return Err(Error::LastKeeper(name.to_owned()).into());
        }
        if !self.has_successor_in_view(&leaving) && self.knows_of_attachments()? {
            return Err(Error::UnjudgedKeeper(name.to_owned()).into());
        }
        Ok(())
    }

    pub fn has_scopes_since(&self) -> u64 {
        let own = self.authority.member(self.id);
        own.map_or(0, |it| it.has_scopes_since())
    }

    /// Waits a little for the rows that are crossing. A held batch would not come of waiting, nor that of a peer which is silent already.
    fn keeps_receiving_from(&self, peer: NodeId) -> bool {
        let mut connections = self.connections().into_iter();
        let Some(connection) = connections.find(|it| it.peer == peer) else {
            return false;
        };
        let ticket = connection.session.ask();
        connection.wake();
        let began = Instant::now();
        let mut received_at = None;
        while !connection.session.is_answered(ticket) {
            let status = connection.status();
            let is_alive = connection.line.reading().heard_at.elapsed() < LONGEST_PAUSE;
            if is_alive && status.receiving.is_some() && !status.holding_back {
                received_at = Some(Instant::now());
            } else if received_at.unwrap_or(began).elapsed() > LONGEST_PAUSE {
                // A backlog that the link has cut short has not arrived.
                return received_at.is_some() && !status.holding_back;
            }
            if began.elapsed() > ROWS_PATIENCE {
                return true;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
        false
    }

    /// A depot knows only what it has yet to fetch itself. So the keeper of all the scopes of `leaving` must be this node, or
    /// a connected one that has had them for as long.
    fn has_successor_in_view(&self, leaving: &Member) -> bool {
        let scopes = leaving.ever_held.union(&leaving.holdings);
        let mut keepers = self.replica.blobs().connected_keepers();
        keepers.retain(|it| *it != leaving.node && self.is_depot(*it));
        let mut keepers = keepers.iter().filter_map(|it| self.authority.member(*it));
        keepers.any(|it| {
            it.holdings.includes(&scopes)
                && (it.node == self.id || it.has_scopes_since() <= leaving.has_scopes_since())
        })
    }

    fn knows_of_attachments(&self) -> Result<bool> {
        for blob in self.store.snapshot().blobs(None) {
            if let (_, true) = blob? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
