//! The peer's side of strict mode: keeps one writer's copies for the life of a connection, and answers for them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use siding_store::{Draft, Need, Version};
use siding_sync::Ticket;
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::copies::{self, CopyKey, Header, is_met};
use super::{Message, malformed};
use crate::connection::{Connection, Ending};
use crate::error::Trouble;
use crate::greeting::encode;
use crate::node::Node;

/// How much may wait in memory for the disk.
pub(super) const MOST_BYTES: usize = 4 << 20;
/// More than any node has sessions, each with one commit at a time.
const MOST_OPEN: usize = 16_384;
const MOST_CONDITIONS: usize = 1 << 20;
/// How soon a node that has caught up answers what it had put off.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// A message from the writer, and its share of [`MOST_BYTES`].
pub(super) type Request = (Message, OwnedSemaphorePermit);

/// What the keeper waits for before its next step with a transaction.
enum Wait {
    /// More parts, or word from the writer.
    Writer,
    /// These heads, to answer "stored".
    Before(Vec<Need>),
    /// These heads, to answer "shown".
    Reach(Vec<Need>),
    /// A sync with the writer, which brings the transaction if it was committed.
    Sync(Ticket),
}

struct Open {
    bytes: u64,
    wait: Wait,
}

struct Keeper {
    node: Arc<Node>,
    connection: Arc<Connection>,
    open: BTreeMap<Version, Open>,
}

pub(super) async fn keep(
    node: &Arc<Node>,
    connection: &Arc<Connection>,
    mut inbox: mpsc::UnboundedReceiver<Request>,
) -> Ending {
    let for_keeper = connection.clone();
    let mut keeper = node.blocking(move |node| Keeper::resume(node, for_keeper)).await?;
    loop {
        let mut requests = Vec::new();
        let is_waiting = keeper.open.values().any(|open| !matches!(open.wait, Wait::Writer));
        tokio::select! {
            _ = inbox.recv_many(&mut requests, usize::MAX) => {}
            _ = tokio::time::timeout(RETRY_INTERVAL, connection.strict.woken.notified()), if is_waiting => {}
        }
        keeper = node.blocking(move |_| keeper.step(requests).map(|()| keeper)).await?;
    }
}

impl Keeper {
    /// Asks the writer about the copies that its earlier connections left.
    fn resume(node: &Arc<Node>, connection: Arc<Connection>) -> Result<Self, Trouble> {
        let mut open = BTreeMap::new();
        for (id, bytes) in copies::sizes(&node.store.snapshot(), connection.peer)? {
            connection.send_strict(Message::Enquire { id });
            open.insert(id, Open { bytes, wait: Wait::Writer });
        }
        Ok(Self { node: node.clone(), connection, open })
    }

    /// Takes in all that has arrived, with one fsync, and answers whatever can be answered.
    fn step(&mut self, requests: Vec<Request>) -> Result<(), Trouble> {
        let mut draft = self.node.store.draft(&self.node.store.snapshot());
        let mut ended = Vec::new();
        for (request, _room) in requests {
            self.receive(request, &mut draft, &mut ended)?;
        }
        self.check_limits()?;
        self.node.store.commit(draft)?;
        self.answer(&mut ended)?;
        Ok(copies::remove(&self.node.store, self.connection.peer, &ended)?)
    }

    fn receive(&mut self, request: Message, draft: &mut Draft, ended: &mut Vec<Version>) -> Result<(), Trouble> {
        let writer = self.connection.peer;
        let (id, bytes, wait) = match request {
            Message::Part { id, number, rows } => {
                copies::check_rows(&self.node, writer, &rows)?;
                let encoded = encode(&rows);
                draft.put_local(&CopyKey { writer, id }.part(number), &encoded);
                (id, encoded.len(), Wait::Writer)
            }
            Message::Prepare { id, rows, after } => {
                let encoded = encode(&Header { rows, after: after.clone() });
                draft.put_local(&CopyKey { writer, id }.header(), &encoded);
                (id, encoded.len(), Wait::Before(after))
            }
            Message::Confirm { id, reach } => (id, 0, Wait::Reach(reach)),
            // A confirmation that is under way will remove the copy itself.
            Message::Decided { id } if self.open.get(&id).is_some_and(|open| matches!(open.wait, Wait::Writer)) => {
                let ticket = self.connection.session.ask();
                self.connection.wake();
                (id, 0, Wait::Sync(ticket))
            }
            Message::Decided { .. } => return Ok(()),
            Message::Discard { id } => {
                ended.extend(self.open.remove(&id).map(|_| id));
                return Ok(());
            }
            Message::Stored { .. } | Message::Shown { .. } | Message::Enquire { .. } => {
                return Err(malformed("it is out of turn"));
            }
        };
        let before = self.open.get(&id).map_or(0, |open| open.bytes);
        self.open.insert(id, Open { bytes: before + bytes as u64, wait });
        Ok(())
    }

    fn check_limits(&self) -> Result<(), Trouble> {
        let conditions = self.open.values().map(|open| match &open.wait {
            Wait::Before(needs) | Wait::Reach(needs) => needs.len(),
            Wait::Writer | Wait::Sync(_) => 0,
        });
        let bytes: u64 = self.open.values().map(|open| open.bytes).sum();
        if self.open.len() > MOST_OPEN
            || conditions.sum::<usize>() > MOST_CONDITIONS
            || bytes > self.node.staging_bytes_per_peer
        {
            return Err(malformed("too much is undecided; see siding.in_doubt"));
        }
        Ok(())
    }

    fn answer(&mut self, ended: &mut Vec<Version>) -> Result<(), Trouble> {
        if self.node.catch_up.waiting().is_some() {
            return Ok(());
        }
        let (snapshot, already_ended) = (self.node.store.snapshot(), ended.len());
        for (&id, open) in &mut self.open {
            match &open.wait {
                Wait::Before(needs) if is_met(&snapshot, needs)? => {
                    self.connection.send_strict(Message::Stored { id });
                    open.wait = Wait::Writer;
                }
                Wait::Reach(needs) if is_met(&snapshot, needs)? => {
                    self.connection.send_strict(Message::Shown { id });
                    ended.push(id);
                }
                Wait::Sync(ticket) if self.connection.session.is_answered(*ticket) => ended.push(id),
                _ => {}
            }
        }
        ended[already_ended..].iter().for_each(|id| _ = self.open.remove(id));
        Ok(())
    }
}
