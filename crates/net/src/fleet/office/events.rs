//! The [events](Event) that every depot has, and no tablet.
//!
//! Each is in the store's local key space, under its time and its hash. So it is committed with its change, is in backups, and
//! can be neither altered nor removed. Two depots that meet compare the sums of those hashes for each twelve days, send each other
//! the events where they differ, and then pass on each new one.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{NodeId, Store};
use tokio::sync::watch;

use super::{takes_notices, until};
use crate::error::Trouble;
use crate::greeting::encode;
use crate::node::Node;
use crate::office_notices::{Event, OfficeNotice};
use crate::peer::connection::{Connection, Ending};
use crate::{Result, local};

/// A longer detail is cut short.
const LONGEST_DETAIL: usize = 4000;
/// These bound what another depot can make this one keep.
const EVENT_BYTES_MAX: usize = LONGEST_DETAIL + 1000;
const EVENTS_MAX: usize = 1 << 20;
/// So many fit in a frame.
const EVENTS_IN_A_NOTICE: usize = 50;

/// An event's time and hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct EventId(u64, u128);

impl EventId {
    fn of(event: &Event) -> Self {
        let hash = blake3::hash(&encode(event));
        let hash = hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self(event.at, u128::from_be_bytes(*hash))
    }

    fn key(self) -> Vec<u8> {
        [local::EVENTS, &self.0.to_be_bytes(), &self.1.to_be_bytes()].concat()
    }

    /// Stretches come round after 35 years, so that there are few whatever the clocks have said.
    fn stretch(self) -> u16 {
        (self.0 >> 40) as u16 % 1024
    }
}

impl Event {
    /// Its key and value in the store's local key space.
    pub fn to_record(&self) -> (Vec<u8>, Vec<u8>) {
        (EventId::of(self).key(), encode(self).into())
    }
}

/// The ids of the stored events.
#[derive(Default)]
pub(crate) struct EventLog {
    index: Mutex<Index>,
    has_grown: watch::Sender<()>,
}

#[derive(Default)]
struct Index {
    /// In the order in which they came, each with the peer that sent it.
    arrivals: Vec<(EventId, Option<NodeId>)>,
    known: HashSet<EventId>,
    sums: BTreeMap<u16, u64>,
    /// The time of this run's last event.
    last_at: u64,
}

/// All that are stored, oldest first.
pub(crate) fn stored(store: &Store) -> Result<Vec<Event>> {
    let (mut cursor, mut events) = (store.snapshot().locals(local::EVENTS), Vec::new());
    while let Some((_, value)) = cursor.advance()? {
        events.extend(postcard::from_bytes(value).ok());
    }
    Ok(events)
}

impl EventLog {
    /// Other depots send again what cannot be read.
    pub(super) fn load(store: &Store) -> Self {
        let log = Self::default();
        log.note_stored(&stored(store).unwrap_or_default(), None);
        log
    }

    /// Has events that are on disk passed on, but not back to their `sender`.
    pub fn note_stored(&self, events: &[Event], sender: Option<NodeId>) {
        let mut index = self.index.lock();
        for id in events.iter().map(EventId::of) {
            if index.known.insert(id) {
                index.arrivals.push((id, sender));
                let sum = index.sums.entry(id.stretch()).or_default();
                *sum = sum.wrapping_add(id.1 as u64);
            }
        }
        self.has_grown.send_replace(());
    }
}

impl Node {
    /// An event of this moment, if this node is a depot.
    pub fn new_event(&self, login: &str, action: &str, mut detail: String) -> Option<Event> {
        let own = self
            .authority
            .member(self.id)
            .filter(|it| it.role().is_depot())?;
        if detail.len() > LONGEST_DETAIL {
            detail.truncate(detail.floor_char_boundary(LONGEST_DETAIL));
            detail.push_str("...");
        }
        let (now, mut index) = (
            (self.store.options().clock)(),
            self.office.events.index.lock(),
        );
        // Two events that are alike must still be two.
        index.last_at = now + u64::from(now == index.last_at);
        Some(Event {
            at: index.last_at,
            node: own.name.clone(),
            login: login.to_owned(),
            action: action.to_owned(),
            detail,
        })
    }

    pub fn store_events(&self, events: &[Event], sender: Option<NodeId>) -> Result<()> {
        let mut draft = self.store.draft(&self.store.snapshot());
        for (key, value) in events.iter().map(Event::to_record) {
            draft.put_local(&key, &value);
        }
        self.store.commit(draft)?;
        self.office.events.note_stored(events, sender);
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Lane {
    their_sums: watch::Sender<Option<BTreeMap<u16, u64>>>,
}

impl Lane {
    pub fn hear_sums(&self, sums: BTreeMap<u16, u64>) {
        self.their_sums.send_replace(Some(sums));
    }
}

pub(super) async fn hear(
    node: &Arc<Node>,
    peer: NodeId,
    mut events: Vec<Event>,
) -> Result<(), Trouble> {
    let keep = move |node: &Arc<Node>| {
        let index = node.office.events.index.lock();
        let has_room = index.known.len() < EVENTS_MAX;
        events.retain(|it| {
            encode(it).len() <= EVENT_BYTES_MAX && !index.known.contains(&EventId::of(it))
        });
        drop(index);
        if events.is_empty() || !has_room || !node.gossips_with(peer) {
            return Ok(());
        }
        match node.store_events(&events, Some(peer)) {
            // They come again with the next connection.
            Err(crate::Error::Store(error)) if error.is_bad_disk() => Ok(()),
            outcome => outcome,
        }
    };
    node.blocking(keep).await
}

pub(super) async fn tell(node: &Arc<Node>, connection: &Connection) -> Ending {
    let (log, office) = (&node.office.events, &connection.office);
    until(node, || node.gossips_with(connection.peer)).await;
    let sums = log.index.lock().sums.clone();
    office.send(OfficeNotice::EventSums(sums)).await;
    let mut their_sums = office.events.their_sums.subscribe();
    _ = their_sums.wait_for(Option::is_some).await;
    let theirs = their_sums.borrow().clone().unwrap_or_default();

    let mut has_grown = log.has_grown.subscribe();
    let (mut due, mut seen) = {
        let index = log.index.lock();
        let differs = |id: &EventId| index.sums.get(&id.stretch()) != theirs.get(&id.stretch());
        let due = index.arrivals.iter().map(|it| it.0).filter(differs);
        (Vec::from_iter(due), index.arrivals.len())
    };
    loop {
        for ids in due.chunks(EVENTS_IN_A_NOTICE).map(<[_]>::to_vec) {
            let read = move |node: &Arc<Node>| {
                let events = ids.iter().map(|id| local::read(&node.store, &id.key()));
                events
                    .filter_map(Result::transpose)
                    .collect::<Result<Vec<Event>>>()
            };
            // Damage here must not keep rows from the peer.
            let events = node.blocking(read).await.unwrap_or_default();
            office.send(OfficeNotice::Events(events)).await;
        }
        _ = has_grown.changed().await;
        // A link that rests has a way round, unless that leads through a depot of 0.6.0.
        until(node, || {
            let is_old_depot = |it: &Arc<Connection>| !takes_notices(it) && node.is_depot(it.peer);
            !connection.is_resting() || node.connections().iter().any(is_old_depot)
        })
        .await;
        let index = log.index.lock();
        let news = index.arrivals[seen..]
            .iter()
            .filter(|it| it.1 != Some(connection.peer));
        (due, seen) = (news.map(|it| it.0).collect(), index.arrivals.len());
    }
}
