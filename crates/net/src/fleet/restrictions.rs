//! The [losses of rights](Restriction) that this node knows of, and that its roster lacks.
//!
//! They come from its own operator while the disk is full, from batches that are held back, and from peers. A peer tells a
//! node that takes no batches all that it has itself. They are kept in the [reserve](crate::reserve), so they outlast a restart.
//!
//! A revocation is final, so it is passed on to every peer, and a depot writes it down if no batch brings it. A change of
//! scopes may have been lost in a restore, so it stands only until this node is in sync with the peer that told of it.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_members::{Restriction, Revocation};
use siding_store::{NodeId, Store};
use siding_sync::Authority;
use tokio::sync::Notify;

use crate::greeting::{LARGEST_FRAME, Notice, encode};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::{Result, reserve};

/// How long a depot that takes batches waits for one to bring another depot's revocation.
const ADOPTION_DELAY: Duration = Duration::from_secs(30);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hearsay {
    pub restriction: Restriction,
    informant: NodeId,
    /// When a batch last could not have brought it.
    #[serde(skip, default = "Instant::now")]
    awaited_since: Instant,
}

pub(crate) fn load(store: &Store) -> Vec<Hearsay> {
    // On a bad disk that can wait for the next start.
    _ = reserve::set_aside(store);
    let content = reserve::read(store).unwrap_or_default();
    let (mut kept, mut rest) = (Vec::new(), &content[..]);
    while let Ok((next, after)) = postcard::take_from_bytes(rest) {
        kept.push(next);
        rest = after;
    }
    kept
}

/// Saves as many as fit. Fails unless that is all of this node's own, which no peer may be able to tell it again.
fn save(store: &Store, kept: &[Hearsay]) -> siding_store::Result<()> {
    let is_own = |it: &Hearsay| [it.informant, it.restriction.signer()] == [store.node(); 2];
    let mut kept = Vec::from_iter(kept);
    kept.sort_by_key(|it| {
        (
            !is_own(it),
            !matches!(it.restriction, Restriction::Revocation(_)),
        )
    });
    let mut content = Vec::new();
    for hearsay in kept {
        let bytes = encode(hearsay);
        if is_own(hearsay) || content.len() + bytes.len() <= reserve::CAPACITY {
            content.extend(bytes);
        }
    }
    reserve::write(store, &content)
}

/// What one peer is told.
#[derive(Default)]
pub(crate) struct Lane {
    state: Mutex<Telling>,
    waker: Notify,
}

#[derive(Default)]
struct Telling {
    due: VecDeque<Notice>,
    /// The hashes of those, and of all that were sent.
    told: HashSet<blake3::Hash>,
    /// The store's sequence when the roster was last read for the peer.
    read_at: Option<u64>,
}

impl Lane {
    pub async fn next_notice(&self) -> Notice {
        loop {
            if let Some(notice) = self.state.lock().due.pop_front() {
                return notice;
            }
            self.waker.notified().await;
        }
    }

    fn tell(&self, restriction: Restriction) {
        let notice = Notice::Restriction(restriction);
        let (bytes, mut state) = (encode(&notice), self.state.lock());
        if bytes.len() <= LARGEST_FRAME && state.told.insert(blake3::hash(&bytes)) {
            state.due.push_back(notice);
            self.waker.notify_one();
        }
    }
}

impl Node {
    /// Takes in what `informant` says, if it is news and a depot has signed it.
    pub fn hear_restriction(&self, restriction: Restriction, informant: NodeId) -> Result<()> {
        let is_kept = |kept: &[Hearsay]| kept.iter().any(|it| it.restriction.covers(&restriction));
        if is_kept(&self.authority.hearsay())
            || self.membership.roster().knows(&restriction)?
            || !self.authority.may_revoke(restriction.signer())
            || !restriction.is_authentic(self.store.fleet())
        {
            return Ok(());
        }
        if let Restriction::Revocation(revocation) = &restriction
            && revocation.was_never_stored()
        {
            self.write_down(|| self.membership.adopt_revocation(revocation))?;
        }
        self.change_hearsay(|kept| add(kept, restriction, informant));
        Ok(())
    }

    /// Has this node's own revocations count, although the store has not taken them. If it fails, none does.
    pub fn keep_own_revocations(&self, revocations: Vec<Revocation>) -> siding_store::Result<()> {
        let _turn = self.standing.saving.lock();
        let mut kept = self.authority.hearsay().to_vec();
        for revocation in revocations {
            let restriction = Restriction::Revocation(revocation);
            kept.retain(|it| !restriction.covers(&it.restriction));
            add(&mut kept, restriction, self.id);
        }
        save(&self.store, &kept)?;
        self.set_hearsay(kept);
        Ok(())
    }

    /// Judges all anew, and tells the peers what they may lack.
    pub fn review_restrictions(&self, connections: &[Arc<Connection>]) -> Result<()> {
        let news = self.authority.depot_news();
        for revocation in &news.revocations {
            self.hear_restriction(Restriction::Revocation(revocation.clone()), self.id)?;
        }
        for connection in connections {
            if connection.status().peer_out_of_room {
                self.tell_roster(connection)?;
            }
        }
        let kept = self.authority.hearsay();
        self.review_own_scopes(&kept)?;
        if kept.is_empty() {
            return Ok(());
        }
        let awaits_batch = news.addresses.is_some()
            || (connections.iter().map(|it| it.status())).any(|it| it.out_of_room || !it.caught_up);
        let mut spent = Vec::new();
        for hearsay in kept.iter() {
            if self.is_spent(hearsay, connections)? {
                spent.push(&hearsay.restriction);
                continue;
            }
            if !matches!(hearsay.restriction, Restriction::Scopes(_)) {
                for connection in connections {
                    connection.restrictions.tell(hearsay.restriction.clone());
                }
            }
            if let Restriction::Revocation(revocation) = &hearsay.restriction {
                let is_overdue = !awaits_batch && hearsay.awaited_since.elapsed() > ADOPTION_DELAY;
                if is_overdue || revocation.was_never_stored() {
                    self.write_down(|| self.membership.adopt_revocation(revocation))?;
                }
            }
        }
        self.change_hearsay(|kept| {
            kept.retain(|it| !spent.contains(&&it.restriction));
            for hearsay in kept.iter_mut().filter(|_| awaits_batch) {
                hearsay.awaited_since = Instant::now();
            }
        });
        Ok(())
    }

    /// A tablet's change of scopes comes in a batch, which may not fit until the lost scopes are gone. Peers leave those out
    /// from now on, so it asks for that batch once more. If that fails too, it gives them up on the word of the hearsay.
    fn review_own_scopes(&self, kept: &[Hearsay]) -> Result<()> {
        let mut heard = None;
        for Hearsay { restriction, .. } in kept {
            if let Restriction::Scopes(limit) = restriction
                && limit.node() == self.id
                && !self.is_depot(self.id)
                && !self.membership.roster().knows(restriction)?
            {
                heard = heard.or(limit.leaves(&self.membership.credential()?));
            }
        }
        let mut own_limit = self.standing.own_limit.lock();
        *own_limit = match (heard, own_limit.take()) {
            (None, _) => None,
            (Some(regions), Some((earlier, gives_way))) if regions == earlier => {
                Some((regions, gives_way || self.replica.has_found_disk_full()))
            }
            (Some(regions), _) => {
                self.replica.ask_for_batches_again();
                Some((regions, false))
            }
        };
        let left = own_limit.clone().filter(|(_, gives_way)| *gives_way);
        if (self.authority).set_regions_left(left.map(|(regions, _)| regions)) {
            self.wakers.wake_all();
        }
        Ok(())
    }

    fn is_spent(&self, hearsay: &Hearsay, connections: &[Arc<Connection>]) -> Result<bool> {
        let has_given_all = || {
            let mut own = connections.iter().filter(|it| it.peer == hearsay.informant);
            own.any(|it| it.status().in_sync) || self.authority.has_left(&hearsay.informant)
        };
        Ok(!self.authority.may_revoke(hearsay.restriction.signer())
            || (matches!(hearsay.restriction, Restriction::Scopes(_)) && has_given_all())
            || self.membership.roster().knows(&hearsay.restriction)?)
    }

    fn tell_roster(&self, connection: &Connection) -> Result<()> {
        let (sequence, roster) = (self.store.snapshot().sequence(), self.membership.roster());
        let lane = &connection.restrictions;
        let read_at = lane.state.lock().read_at;
        let Some((own, peer)) =
            (self.authority.member(self.id)).zip(self.authority.member(connection.peer))
        else {
            return Ok(());
        };
        if read_at.is_none_or(|it| roster.has_changed_since(it)) {
            for restriction in roster.restrictions(&own.ever_held.intersection(&peer.ever_held))? {
                lane.tell(restriction);
            }
        }
        lane.state.lock().read_at = Some(sequence);
        Ok(())
    }

    fn change_hearsay(&self, change: impl FnOnce(&mut Vec<Hearsay>)) {
        let _turn = self.standing.saving.lock();
        let old = self.authority.hearsay();
        let mut new = old.to_vec();
        change(&mut new);
        if (old.iter().map(|it| &it.restriction)).eq(new.iter().map(|it| &it.restriction)) {
            return self.authority.set_hearsay(new);
        }
        if let Err(error) = save(&self.store, &new) {
            tracing::warn!(%error, hint = "check the disk before the next start", "could not save that a node has lost rights");
        }
        self.set_hearsay(new);
    }

    fn set_hearsay(&self, kept: Vec<Hearsay>) {
        self.authority.set_hearsay(kept);
        self.wakers.review.notify_one();
        self.wakers.deliveries.notify_one();
        self.wakers.sessions.notify_one();
    }
}

fn add(kept: &mut Vec<Hearsay>, restriction: Restriction, informant: NodeId) {
    if !kept.iter().any(|it| it.restriction.covers(&restriction)) {
        kept.retain(|it| !restriction.covers(&it.restriction));
        kept.push(Hearsay {
            restriction,
            informant,
            awaited_since: Instant::now(),
        });
    }
}
