//! What an administrator does to a node while it works.

use anyhow::Result;
use rand::prelude::*;
use siding_fleet::wait_until;

use super::{PATIENCE, Victim};
use crate::faults::machines::{DEPOTS, ORIGINAL, invite};
use crate::faults::record::{Event, REGIONS, Region};
use crate::faults::writer::Work;

/// So many that the tablet hears that it has lost the region before it has delivered them.
const HAND_OVER_ROWS: u32 = 20_000;

impl Victim<'_> {
    pub(super) fn revoke(&mut self) -> Result<bool> {
        if self.clients.connect(self.node).is_none() || self.clients.connect(0).is_none() {
            return Ok(false);
        }
        let sql = format!(
            "SELECT siding.revoke('{}')",
            self.fleet.members[self.node].name
        );
        let is_revoked = self.clients.run(0, &sql);
        // An invite from before the revocation would not let it in.
        let mut invite = None;
        wait_until("the founder makes an invite", PATIENCE, || {
            invite = self.founders_invite();
            Ok(invite.is_some())
        })?;
        let invite = invite.expect("it was waited for");
        self.wait(0.5, 4.0);
        self.machine.node.reconfigure(|node| node.join(invite));
        self.crash(false).map(|()| is_revoked)
    }

    /// If this is a depot, it makes invites for the tablets with even numbers or for those with odd ones. It does the
    /// one in the time that a restore takes from it, and the other before it has heard of that time.
    pub(super) fn invite_half_of_the_tablets(&self, parity: usize) {
        let Some(mut depot) = (self.node < DEPOTS)
            .then(|| self.clients.connect(self.node))
            .flatten()
        else {
            return;
        };
        for tablet in (ORIGINAL + 1..self.fleet.clone_index()).filter(|tablet| tablet % 2 == parity)
        {
            if let Ok(invite) = invite(&mut depot, &self.fleet.members[tablet]) {
                self.fleet.spare_invites.lock().insert(tablet, invite);
            }
        }
    }

    pub(super) fn new_invite(&self) -> Option<String> {
        let spare = self.fleet.spare_invites.lock().remove(&self.node);
        spare.or_else(|| self.founders_invite())
    }

    fn founders_invite(&self) -> Option<String> {
        invite(
            &mut self.clients.connect(0)?,
            &self.fleet.members[self.node],
        )
        .ok()
    }

    /// The tablet writes in the region while it has it, and may be offline when it is taken away.
    pub(super) fn rescope(&mut self) -> bool {
        let member = &self.fleet.members[self.node];
        let Some(region) = (0..REGIONS)
            .filter(|region| !member.holds(*region))
            .choose(self.random)
        else {
            return false;
        };
        // One that is still joining could not tell its key once it is cut off.
        if self.clients.own_key(self.node).is_none() {
            return false;
        }
        self.record(Event::Rescope {
            node: self.node,
            region,
            at: self.now(),
        });
        let is_given = self.set_scopes(Some(region));
        self.wait(1.0, 5.0);
        let is_offline = self.random.random();
        self.set_offline(is_offline);
        self.clients.write(
            self.node,
            &mut None,
            self.random,
            Work::Backlog(region, HAND_OVER_ROWS),
        );
        self.insist("can be given its own scopes again", || {
            self.set_scopes(None)
        });
        self.wait(0.0, 7.0);
        self.set_offline(false);
        is_given
    }

    pub(super) fn set_scopes(&self, added: Option<Region>) -> bool {
        let member = &self.fleet.members[self.node];
        let scopes = Vec::from_iter(member.regions.iter().copied().chain(added));
        // The name will not do once the node has been emptied, since its former key is not revoked.
        let node = self
            .clients
            .own_key(self.node)
            .unwrap_or_else(|| member.name.clone());
        self.clients.run(
            0,
            &format!("SELECT siding.set_scopes('{node}', ARRAY{scopes:?}::text[])"),
        )
    }
}
