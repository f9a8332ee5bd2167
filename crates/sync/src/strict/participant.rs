//! The peer's side of strict mode: keeps one writer's prepared transactions for the life of a
//! connection, and answers for them.
//!
//! The writer picks its peers by a roster that may be out of date. So this node says "stored" only while it holds every scope of the
//! transaction, and is to go on holding them. If it loses one afterwards, sync will never bring the rows, and it keeps its copy.
//!
//! A full or failing disk does not end the connection. The writer is told of each transaction that
//! was not stored, and a prepared transaction that cannot be removed is kept until it can.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use siding_store::{Dependency, ScopeId, Version, WriteSet};

use super::prepared::{self, Header, PreparedKey, is_met};
use super::{Channel, Message, Request, encode, interrupted, malformed};
use crate::blobs::{Failure, Fetch, hold};
use crate::error::Result;
use crate::replica::Replica;
use crate::session::Session;
use crate::session::questions::Ticket;

/// A peer outside the quorum can lag by this many commits. It takes no more copies until it has caught up.
const MOST_OPEN: usize = 16_384;
const MOST_CONDITIONS: usize = 1 << 20;

/// What the participant waits for before its next step with a transaction.
#[derive(Default)]
enum Wait {
    /// More parts, or word from the writer.
    #[default]
    Writer,
    /// These heads, to answer "stored".
    Before(Vec<Dependency>),
    /// These heads, to answer "applied".
    Reach(Vec<Dependency>),
    /// A sync with the writer, and these heads, which bring the transaction if it was committed.
    Sync(Ticket, Vec<Dependency>),
    /// A sync with a writer that has forgotten the transaction, after which it is either here or in
    /// doubt.
    Forgotten(Ticket),
    /// The disk to take writes again, to remove the prepared transaction.
    Room,
}

#[derive(Default)]
struct Open {
    /// With its large values.
    bytes: u64,
    wait: Wait,
    /// Whether the disk refused some of the prepared transaction. The rest is then not stored
    /// either.
    is_lost: bool,
    /// From [`Message::Decided`].
    is_of_earlier_run: bool,
    /// Those that the parts which have come by this connection write.
    scopes: BTreeSet<ScopeId>,
    /// Its large values. It is not stored until they are all here.
    blobs: Vec<Arc<Fetch>>,
}

impl Open {
    fn count(&mut self, bytes: u64) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    fn has_blobs(&self) -> bool {
        self.blobs.iter().all(|fetch| fetch.is_done())
    }

    fn has_no_room_for_blobs(&self) -> bool {
        let mut failures = self.blobs.iter().filter_map(|fetch| fetch.failure());
        failures.any(|failure| matches!(failure, Failure::BadDisk(_)))
    }
}

/// Stores and settles the prepared transactions of one connection's peer.
pub struct Participant {
    channel: Arc<Channel>,
    open: BTreeMap<Version, Open>,
    /// The coordinator's count of desertions when the stored prepared transactions were last looked
    /// through.
    adopted_at: Option<u64>,
}

impl Participant {
    /// Make one for each channel.
    pub fn new(channel: Arc<Channel>) -> Self {
        Self {
            channel,
            open: BTreeMap::new(),
            adopted_at: None,
        }
    }

    /// Whether a step may do something without any request, once the store or the session has moved
    /// on.
    pub fn is_waiting(&self) -> bool {
        self.adopted_at != Some(self.desertions())
            || self
                .open
                .values()
                .any(|open| !matches!(open.wait, Wait::Writer))
    }

    /// Takes in all that has arrived, with one fsync, and answers whatever can be answered. A node
    /// that is catching up may not answer. Tells whether `session` was given something to say.
    pub fn step(
        &mut self,
        requests: Vec<Request>,
        session: &Session,
        may_answer: bool,
    ) -> Result<bool> {
        self.adopt()?;
        let has_asked = requests.iter().any(|request| {
            matches!(
                request.0,
                Message::Decided { .. } | Message::Forgotten { .. }
            )
        });
        let store = self.replica().store.clone();
        let (mut write_set, mut ended) = (store.draft(&store.snapshot()), Vec::new());
        let mut being_stored = BTreeSet::new();
        let has_room = !self.lags_far();
        for Request(request) in requests {
            let is_full = !has_room || self.open.len() >= MOST_OPEN;
            match request {
                Message::Part { id, number, .. }
                    if !self.open.contains_key(&id) && (is_full || number > 0) =>
                {
                    continue;
                }
                // Its parts were turned away.
                Message::Prepare { id, .. } | Message::PrepareAs { id, .. }
                    if !self.open.contains_key(&id) =>
                {
                    self.channel.send(Message::NoRoom { id });
                    continue;
                }
                Message::Confirm { id, .. } if is_full && !self.open.contains_key(&id) => continue,
                _ => {}
            }
            if let Message::Part { id, .. }
            | Message::Prepare { id, .. }
            | Message::PrepareAs { id, .. } = request
            {
                if self.open.get(&id).is_some_and(|open| open.is_lost) {
                    continue;
                }
                being_stored.insert(id);
            }
            self.receive(request, session, &mut write_set, &mut ended)?;
        }
        self.check_limits()?;
        match store.commit(write_set) {
            Ok(_) => {}
            Err(error) if error.is_bad_disk() => self.give_up(being_stored),
            Err(error) => return Err(error.into()),
        }
        if may_answer {
            let interrupted = self.answer(session, &mut ended)?;
            self.set_aside(&interrupted)?;
        }
        self.remove(ended)?;
        Ok(has_asked)
    }

    /// Tells the writer that these prepared transactions are not stored, and makes sure that none
    /// is said to be.
    fn give_up(&mut self, ids: BTreeSet<Version>) {
        for id in ids {
            let open = self.open.entry(id).or_default();
            open.is_lost = true;
            if matches!(open.wait, Wait::Before(_)) {
                open.wait = Wait::Writer;
            }
            self.channel.send(Message::NoRoom { id });
        }
    }

    fn set_aside(&mut self, ids: &[Version]) -> Result<()> {
        if ids.is_empty() {
            return Ok(());
        }
        match interrupted::set_aside(self.replica(), self.channel.peer, ids) {
            Ok(()) => {
                for id in ids {
                    self.open.remove(id);
                }
                Ok(())
            }
            // They go on waiting, so the next step tries again.
            Err(error) if error.of_bad_disk().is_some() => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Removes what is stored of the transactions that have `ended`, now or earlier.
    fn remove(&mut self, mut ended: Vec<Version>) -> Result<()> {
        for (id, open) in &self.open {
            if matches!(open.wait, Wait::Room) {
                ended.push(*id);
            }
        }
        // Their pins would keep a refused transaction's large values from being freed.
        for id in &ended {
            self.open.entry(*id).or_default().blobs.clear();
        }
        let (store, writer) = (&self.replica().store, self.channel.peer);
        let still_stored = match prepared::remove(self.replica(), writer, &ended) {
            Ok(()) => BTreeMap::new(),
            Err(error) if error.of_bad_disk().is_some() => {
                prepared::sizes(&store.snapshot(), writer)?
            }
            Err(error) => return Err(error),
        };
        for id in ended {
            if still_stored.contains_key(&id) {
                self.open.entry(id).or_default().wait = Wait::Room;
            } else {
                self.open.remove(&id);
            }
        }
        Ok(())
    }

    fn replica(&self) -> &Replica {
        &self.channel.coordinator.replica
    }

    fn desertions(&self) -> u64 {
        self.channel.coordinator.desertions.load(Ordering::SeqCst)
    }

    /// Asks the writer about the prepared transactions that its other connections have left. One of
    /// those can outlive the start of this.
    fn adopt(&mut self) -> Result<()> {
        let desertions = self.desertions();
        if self.adopted_at.replace(desertions) == Some(desertions) {
            return Ok(());
        }
        let (snapshot, writer) = (self.replica().store.snapshot(), self.channel.peer);
        for (id, bytes) in prepared::sizes(&snapshot, writer)? {
            if interrupted::is_set_aside(&snapshot, PreparedKey { writer, id })? {
                continue;
            }
            self.open.entry(id).or_insert_with(|| {
                self.channel.send(Message::Enquire { id });
                Open {
                    bytes,
                    ..Open::default()
                }
            });
        }
        Ok(())
    }

    fn receive(
        &mut self,
        request: Message,
        session: &Session,
        write_set: &mut WriteSet,
        ended: &mut Vec<Version>,
    ) -> Result<()> {
        let writer = self.channel.peer;
        let nonce = match request {
            Message::PrepareAs { nonce, .. } => Some(nonce),
            _ => None,
        };
        let (id, bytes, wait) = match request {
            Message::Part {
                id,
                number,
                rows,
                awaited,
            } => {
                let awaited = BTreeSet::from_iter(awaited);
                let (blobs, scopes) =
                    prepared::check_rows(self.replica(), writer, &rows, &awaited)?;
                self.open.entry(id).or_default().scopes.extend(scopes);
                // Or a thief could add to a copy that no limit counts.
                let snapshot = self.replica().store.snapshot();
                interrupted::unmark(&snapshot, write_set, PreparedKey { writer, id })?;
                let blob_bytes = prepared::blob_bytes(&rows);
                self.open.entry(id).or_default().count(blob_bytes);
                if !blobs.is_empty() {
                    // Before any of them is fetched.
                    self.check_limits()?;
                    for blob in &blobs {
                        hold(write_set, *blob, &PreparedKey { writer, id }.header());
                    }
                    let kept = blobs.iter().map(|id| (*id, None));
                    let fetch = self.replica().blobs.fetch_for_rows(writer, kept)?;
                    self.open.entry(id).or_default().blobs.push(fetch);
                }
                let encoded = encode(&rows);
                write_set.put_local(&PreparedKey { writer, id }.part(number), &encoded);
                (id, encoded.len(), Wait::Writer)
            }
            Message::Prepare { id, rows, after }
            | Message::PrepareAs {
                id, rows, after, ..
            } => {
                let mut encoded = encode(&Header {
                    rows,
                    after: after.clone(),
                });
                encoded.extend(nonce.into_iter().flat_map(u64::to_be_bytes));
                write_set.put_local(&PreparedKey { writer, id }.header(), &encoded);
                (id, encoded.len(), Wait::Before(after))
            }
            Message::Confirm { id, reach } => (id, 0, Wait::Reach(reach)),
            // A confirmation that is under way will remove the prepared transaction itself.
            Message::Decided {
                id,
                reach,
                is_of_earlier_run,
            } if self
                .open
                .get(&id)
                .is_some_and(|open| matches!(open.wait, Wait::Writer)) =>
            {
                self.open.entry(id).or_default().is_of_earlier_run = is_of_earlier_run;
                (id, 0, Wait::Sync(session.ask(), reach))
            }
            Message::Forgotten { id } if self.open.contains_key(&id) => {
                (id, 0, Wait::Forgotten(session.ask()))
            }
            Message::Decided { .. } | Message::Forgotten { .. } => return Ok(()),
            Message::Discard { id } => {
                ended.push(id);
                (id, 0, Wait::Writer)
            }
            Message::Enquire { id } => {
                return self
                    .channel
                    .coordinator
                    .answer_when_decided(id, &self.channel);
            }
            Message::Stored { .. } | Message::Applied { .. } | Message::NoRoom { .. } => {
                return Err(malformed("it is out of turn"));
            }
        };
        let open = self.open.entry(id).or_default();
        open.count(bytes as u64);
        open.wait = wait;
        Ok(())
    }

    /// Whether committed transactions that are yet to be applied take half of what is allowed. New
    /// ones are then turned away, so that an honest writer never comes to the limits.
    fn lags_far(&self) -> bool {
        let (mut conditions, mut bytes) = (0, 0);
        for open in self.open.values() {
            if let Wait::Reach(needs) | Wait::Sync(_, needs) = &open.wait {
                conditions += needs.len();
                bytes += open.bytes;
            }
        }
        conditions > MOST_CONDITIONS / 2
            || bytes > self.replica().config().staging_bytes_per_peer / 2
    }

    fn check_limits(&self) -> Result<()> {
        let conditions = self.open.values().map(|open| match &open.wait {
            Wait::Before(needs) | Wait::Reach(needs) | Wait::Sync(_, needs) => needs.len(),
            Wait::Writer | Wait::Forgotten(_) | Wait::Room => 0,
        });
        let sizes = self.open.values().map(|open| open.bytes);
        let bytes = sizes.fold(0, u64::saturating_add);
        if conditions.sum::<usize>() > MOST_CONDITIONS
            || bytes > self.replica().config().staging_bytes_per_peer
        {
            return Err(malformed("too much is undecided; see siding.in_doubt"));
        }
        Ok(())
    }

    /// Returns the transactions that have turned out to be interrupted.
    fn answer(&mut self, session: &Session, ended: &mut Vec<Version>) -> Result<Vec<Version>> {
        let Replica {
            store, authority, ..
        } = self.replica();
        // Before the snapshot, which must have all that the exchange has brought.
        let exchanged = session.exchanged();
        let (snapshot, rights) = (store.snapshot(), authority.rights(&store.node()));
        let is_lost = |dependency: &Dependency| {
            rights.as_ref().is_some_and(|it| {
                it.write.contains(dependency.scope) && !it.read.contains(dependency.scope)
            })
        };
        let is_to_hold =
            |scope: &ScopeId| rights.as_ref().is_some_and(|it| it.read.contains(*scope));
        let takes_work = store.takes_work();
        let holds = |scope: &ScopeId| {
            is_to_hold(scope)
                && takes_work
                && snapshot.holdings().contains(*scope)
                && !snapshot.hidden_scopes().contains(scope)
        };
        let (writer, mut interrupted) = (self.channel.peer, Vec::new());
        for (&id, open) in &mut self.open {
            match &open.wait {
                Wait::Before(_) if open.has_no_room_for_blobs() => {
                    self.channel.send(Message::NoRoom { id });
                    open.wait = Wait::Writer;
                }
                Wait::Before(needs)
                    if open.has_blobs()
                        && open.scopes.iter().all(holds)
                        && is_met(&snapshot, needs)? =>
                {
                    self.channel.send(Message::Stored { id });
                    open.wait = Wait::Writer;
                }
                Wait::Reach(needs) if is_met(&snapshot, needs)? => {
                    self.channel.send(Message::Applied { id });
                    ended.push(id);
                }
                // The scope has been taken from this node, which will never apply the transaction.
                Wait::Reach(needs) if needs.iter().any(is_lost) => {
                    if prepared::is_worth_keeping(&snapshot, PreparedKey { writer, id })? {
                        interrupted.push(id);
                    } else {
                        ended.push(id);
                    }
                }
                Wait::Sync(ticket, needs) if *ticket <= exchanged => {
                    let kept = Vec::from_iter(
                        needs
                            .iter()
                            .copied()
                            .filter(|dependency| !is_lost(dependency)),
                    );
                    if !is_met(&snapshot, &kept)? {
                        continue;
                    }
                    let name = PreparedKey { writer, id };
                    let may_never_come = open.is_of_earlier_run
                        || !prepared::scopes(&snapshot, name)?.iter().all(is_to_hold);
                    if may_never_come && prepared::is_worth_keeping(&snapshot, name)? {
                        interrupted.push(id);
                    } else {
                        ended.push(id);
                    }
                }
                Wait::Forgotten(ticket) if *ticket <= exchanged => {
                    if prepared::is_worth_keeping(&snapshot, PreparedKey { writer, id })? {
                        let forgotten = &self.channel.coordinator.forgotten;
                        forgotten.lock().insert((writer, id));
                        open.wait = Wait::Writer;
                    } else {
                        ended.push(id);
                    }
                }
                _ => {}
            }
        }
        Ok(interrupted)
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        if !self.open.is_empty() {
            self.channel
                .coordinator
                .desertions
                .fetch_add(1, Ordering::SeqCst);
            (self.replica().wake)();
        }
    }
}
