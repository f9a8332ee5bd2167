//! One connection's two streams of frames about blobs. Both ends ask, and both answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_store::{BLOB_BLOCK_BYTES, BlobId, BlobSlice, NodeId, ScopeSet, Snapshot};

use super::fetch::{Fetch, Priority, Purpose};
use super::link::{Link, LinkId, Relayed};
use super::message::{
    Ask, Control, Data, Denial, MAX_HOPS, MAX_READ_BYTES, News, Read, Reply, Role, decode, encode,
};
use super::reference::{Reference, is_superseded, may_read};
use super::rowless::Rowless;
use super::seal::FileKey;
use super::similar::{MAX_SUMS, NO_SUCH_BLOCK, Sum};
use super::spared::is_withheld;
use super::wants::{Answer, MAX_READS, Waiter};
use super::{Event, Exchange, State, Wake};
use crate::error::{Error, Result};

/// A peer that does not read what it is sent must not make answers pile up.
const MAX_UNSENT: usize = 1 << 19;
/// How many blobs are fetched for one peer at a time. They are kept whatever the node's limit.
const MAX_RELAYED: usize = 1024;
/// How long nothing is read in the background after the disk has refused a slice.
const FULL_DISK_PAUSE: Duration = Duration::from_secs(30);

/// Drop it when the connection ends. Any error ends the connection.
pub struct BlobChannel {
    exchange: Arc<Exchange>,
    id: LinkId,
    peer: NodeId,
}

/// The end of a blob, which has yet to be verified and stored.
pub struct LastSlice {
    read: Read,
    slice: BlobSlice,
}

impl BlobChannel {
    /// `peer` has proved who it is. `wake` is called when there may be a frame to send. Make it before the peer is sent any row.
    pub fn new(exchange: Arc<Exchange>, peer: NodeId, wake: Wake) -> Self {
        exchange.solitude.note_connection(&exchange.store);
        let mut link = Link::new(
            peer,
            exchange.scopes_of(&peer),
            exchange.is_depot(&peer),
            wake,
        );
        link.is_out_of_credit =
            exchange
                .row_quotas
                .was_over(peer, &link.scopes, exchange.credit_for_rows);
        let mut state = exchange.state.lock();
        if state.role != Role::default() {
            link.send(Control::Role(state.role));
        }
        state.ask_author_again(peer);
        let id = LinkId(state.next_number());
        state.links.insert(id, link);
        state.meet(id);
        drop(state);
        Self { exchange, id, peer }
    }

    /// Takes in that the connection has ended, for a driver that cannot drop the channel at once.
    pub fn close(&self) {
        let mut state = self.exchange.state.lock();
        let link = state.link(self.id);
        link.is_closed = true;
        link.is_silent = true;
        link.offers.clear();
        link.relayed.clear();
        link.searches.clear();
        state.rule_out_everywhere(self.id);
        state.pass_over(self.id, true);
    }

    /// Whether the peer has missed a heartbeat, so that others should take over from it.
    pub fn set_silent(&self, is_silent: bool) {
        let mut state = self.exchange.state.lock();
        state.link(self.id).is_silent = is_silent;
        if is_silent {
            state.pass_over(self.id, false);
            state.rule_out_everywhere(self.id);
        } else {
            if std::mem::take(&mut state.link(self.id).is_lost) {
                state.pass_offers_on_again(self.id);
            }
            state.ask_new_link(self.id);
            (state.link(self.id).wake)();
        }
    }

    /// Takes in that a silent peer now counts as disconnected, until it is no longer silent.
    pub fn note_lost(&self) {
        let mut state = self.exchange.state.lock();
        state.link(self.id).is_lost = true;
        state.pass_over(self.id, false);
    }

    /// The next frame of the control stream. It does not read the disk.
    pub fn next_control(&self, now: Instant) -> Option<Bytes> {
        let mut state = self.exchange.state.lock();
        // Reads go first, so that a query does not wait behind thousands of questions.
        let Some(read) = state.next_read(self.id, now) else {
            return Some(encode(&state.link(self.id).unsent.pop_front()?));
        };
        let Some(base) = state.bases.get(read.blob, self.peer) else {
            return Some(encode(&Control::Read(read)));
        };
        state.link(self.id).bases.insert(read.number, base.clone());
        drop(state);
        Some(encode(&Control::ReadSimilar(read, base.sums(&read))))
    }

    /// Takes a frame from the peer's control stream. It may look a row up.
    pub fn receive_control(&self, frame: &[u8]) -> Result<()> {
        match decode(frame)? {
            Control::Role(role) => {
                let scopes = self.exchange.scopes_of(&self.peer);
                let is_depot = self.exchange.is_depot(&self.peer);
                let mut state = self.exchange.state.lock();
                let link = state.link(self.id);
                link.role = Role {
                    is_keeper: role.is_keeper && is_depot,
                    ..role
                };
                link.claims_to_keep = role.is_keeper;
                (link.scopes, link.is_depot) = (scopes, is_depot);
                state.meet(self.id);
            }
            Control::Ask(ask) => self.answer(ask)?,
            Control::Has { blob, is_here } => {
                let mut state = self.exchange.state.lock();
                state.end_searches(blob, self.id);
                state.note_answer(blob, self.id, Answer::Has { is_here });
                if is_here && state.role.is_keeper && state.link(self.id).role.is_keeper {
                    state.note(Event::Copied(blob, self.peer));
                }
                // The want may have been put off for lack of room.
                if state.link(self.id).role.is_keeper && !state.wants.contains_key(&blob) {
                    state.link(self.id).new_offers.insert(blob);
                    (state.wake_tender)();
                }
            }
            Control::Lacks { blob, search } => {
                let mut state = self.exchange.state.lock();
                state.rule_out(search..=search, self.id);
                if let Some(want) = state.wants.get(&blob)
                    && want.search == search
                    && want.answers.get(&self.id) == Some(&Answer::Awaited)
                {
                    state.note_answer(blob, self.id, Answer::Lacks);
                }
            }
            Control::Read(read) => self.queue(read, Vec::new())?,
            Control::ReadSimilar(read, sums) => self.queue(read, sums)?,
            Control::Offer(offer) => self.exchange.state.lock().receive_offer(self.id, offer),
            Control::Receipt(receipt) => self.exchange.receive_receipt(receipt)?,
            Control::Denial(denial) => self.receive_denial(denial),
        }
        if self.exchange.state.lock().link(self.id).unsent.len() > MAX_UNSENT {
            return Err(Error::Malformed("it asks and does not listen"));
        }
        Ok(())
    }

    fn answer(&self, mut ask: Ask) -> Result<()> {
        ask.hops_left = ask.hops_left.min(MAX_HOPS);
        let Ask { blob, search, .. } = ask;
        let snapshot = self.exchange.store.snapshot();
        let is_allowed = self.may_read(blob, &snapshot, &Vec::new)?;
        let reference = Reference::find(&snapshot, blob)?;
        let denial = self.denial(&ask, &snapshot, is_allowed)?;
        let mut state = self.exchange.state.lock();
        if let Some(denial) = denial {
            state.link(self.id).send(Control::Denial(denial));
        }
        if let Some(keeper) = ask.keeper.filter(|_| is_allowed) {
            state.note_lack(blob, keeper);
            let is_own = |it: &&Reference| !it.is_attachment && it.author == Some(state.node);
            if let Some(own) = reference.as_ref().filter(is_own)
                && !state.role.is_keeper
                && state.blobs.has(&blob)
            {
                state.custody.missed.insert(blob, own.version);
                (state.wake_tender)();
            }
        }
        let is_allowed = is_allowed && !(ask.is_background && state.role.is_rows_only);
        if is_allowed && state.blobs.has(&blob) {
            let is_here = true;
            state.link(self.id).send(Control::Has { blob, is_here });
        } else if is_allowed {
            if !ask.is_background {
                self.exchange.review_peers_scopes(&mut state);
            }
            state.search(self.id, ask, reference.as_ref());
        } else {
            state.link(self.id).send(Control::Lacks { blob, search });
        }
        Ok(())
    }

    /// This node's signed answer, if it is asked as the author of a blob that it lacks.
    fn denial(&self, ask: &Ask, snapshot: &Snapshot, is_allowed: bool) -> Result<Option<Denial>> {
        let store = &self.exchange.store;
        if ask.author != Some(store.node()) || store.blobs().has(&ask.blob) {
            return Ok(None);
        }
        // It is being offered under its row's former id.
        if self.exchange.predecessor(ask.blob).is_some() {
            return Ok(None);
        }
        // The answer would pass the delete or the new value, and the blob would be listed as lost.
        if let Some(write) = ask.write
            && is_superseded(snapshot, ask.blob, write)?
        {
            return Ok(None);
        }
        // A peer must not be able to test guesses at a value of another scope. A row that has left
        // this node has none to guess at.
        let may_tell = is_allowed || snapshot.document(ask.blob.row)?.is_empty();
        Ok(may_tell.then(|| Denial::new(store, ask.blob, ask.search)))
    }

    /// One that is not as it should be is ignored: the peer may only have passed it on.
    fn receive_denial(&self, denial: Denial) {
        let mut state = self.exchange.state.lock();
        state.pass_back(denial, self.id);
        let want = state.wants.get(&denial.blob);
        let asked = want.filter(|want| want.search == denial.search);
        let author = asked.and_then(|want| want.author);
        drop(state);
        if !author.is_some_and(|author| denial.is_by(author, self.exchange.store.fleet())) {
            return;
        }
        let mut state = self.exchange.state.lock();
        if let Some(want) = state.wants.get_mut(&denial.blob) {
            want.denied_search = Some(denial.search);
            (state.wake_tender)();
        }
    }

    fn queue(&self, read: Read, sums: Vec<Sum>) -> Result<()> {
        let blob_length = u64::from(read.blob.length);
        let end = read.offset.saturating_add(read.length);
        let is_sound = (1..=MAX_READ_BYTES).contains(&read.length)
            && sums.len() <= MAX_SUMS
            && read.offset.is_multiple_of(BLOB_BLOCK_BYTES)
            && (end == blob_length || (end < blob_length && end.is_multiple_of(BLOB_BLOCK_BYTES)));
        if !is_sound {
            return Err(Error::Malformed("it asks for no slice of a large value"));
        }
        let mut state = self.exchange.state.lock();
        let link = state.link(self.id);
        if link.urgent_requests.len() + link.background_requests.len() >= MAX_READS {
            return Err(Error::Malformed("it asks and does not listen"));
        }
        if !sums.is_empty() {
            link.sums.insert(read.number, sums);
        }
        link.backlogs[0] = Some(read.bytes_to_follow);
        if read.is_background {
            link.background_requests.push_back(read);
        } else {
            link.urgent_requests.push_back(read);
        }
        (link.wake)();
        Ok(())
    }

    /// About how many bytes are still to be sent, and how many to be received, for each direction
    /// that has had a read since the last call.
    pub fn take_backlogs(&self) -> [Option<u64>; 2] {
        std::mem::take(&mut self.exchange.state.lock().link(self.id).backlogs)
    }

    /// Whether [`Session::next_blob_data`](crate::Session::next_blob_data) may have a frame. It
    /// does not read the disk.
    pub fn has_data(&self) -> bool {
        let mut state = self.exchange.state.lock();
        let link = state.link(self.id);
        link.news.len() + link.urgent_requests.len() + link.background_requests.len() > 0
    }

    /// The next frame of the data stream. It reads the disk.
    ///
    /// Only hurried blobs go in the background while `is_sending_rows`. `unacknowledged` gives the snapshots
    /// of the batches that the peer has yet to apply, whose values may have been overwritten since.
    pub(crate) fn next_data(
        &self,
        is_sending_rows: bool,
        unacknowledged: &dyn Fn() -> Vec<Snapshot>,
        now: Instant,
    ) -> Result<Option<Bytes>> {
        let mut state = self.exchange.state.lock();
        let is_rows_only = state.role.is_rows_only;
        let State { links, hurried, .. } = &mut *state;
        let link = links.get_mut(&self.id).expect("it lasts as long as this");
        if let Some((blob, news)) = link.news.pop_front() {
            return Ok(Some(encode(&Data::News { blob, news })));
        }
        let take_next = |reads: &mut VecDeque<Read>, may_be_any: bool| {
            let first_hurried = reads.iter().position(|it| hurried.contains(&it.blob));
            reads.remove(first_hurried.or(may_be_any.then_some(0))?)
        };
        if !is_sending_rows {
            link.bytes_ahead_of_rows = 0;
        }
        let mut next = take_next(&mut link.urgent_requests, true);
        if next.is_none() && link.may_pass_rows() {
            next = take_next(&mut link.background_requests, !is_sending_rows);
        }
        let Some(read) = next else {
            return Ok(None);
        };
        if is_sending_rows && hurried.contains(&read.blob) {
            link.bytes_ahead_of_rows += read.length;
        }
        let sums = link.sums.remove(&read.number).unwrap_or_default();
        drop(state);
        let reply = if read.is_background && is_rows_only {
            Reply::Lacks
        } else {
            self.serve(&read, &sums, unacknowledged, now)?
        };
        let number = read.number;
        Ok(Some(encode(&Data::Reply { number, reply })))
    }

    fn serve(
        &self,
        read: &Read,
        sums: &[Sum],
        unacknowledged: &dyn Fn() -> Vec<Snapshot>,
        now: Instant,
    ) -> Result<Reply<'static>> {
        let (id, blobs) = (read.blob, self.exchange.store.blobs());
        let pin = blobs.pin(id);
        let (snapshot, was_here) = (self.exchange.store.snapshot(), blobs.has(&id));
        if !self.may_read(id, &snapshot, unacknowledged)? {
            let scopes = self.exchange.scopes_of(&self.peer);
            let mut sent = unacknowledged();
            sent.push(snapshot);
            for snapshot in &sent {
                // The peer's rows must not wait for a value that it will never be sent.
                if is_withheld(snapshot, id, &scopes)? {
                    self.exchange
                        .state
                        .lock()
                        .link(self.id)
                        .tell(id, News::Lost);
                    return Ok(Reply::Fetching);
                }
            }
            return Ok(Reply::Lacks);
        }
        // A seal can be checked only once the file is here.
        if let Some(slice) = blobs.read_slice(&id, read.offset, read.length)?
            && (was_here || self.may_read(id, &snapshot, unacknowledged)?)
        {
            let mut state = self.exchange.state.lock();
            let end = read.offset + read.length;
            state.custody.note_sent(id, read.length, end, now);
            let link = state.link(self.id);
            if end == u64::from(id.length) {
                // The file can be read before its waiters are told, and this one is about to go.
                let relayed = link.relayed.remove(&id);
                if relayed.is_some_and(|it| !it.fetch.is_done()) {
                    link.tell(id, News::Arrived);
                }
            } else if let Some(relayed) = link.relayed.get_mut(&id) {
                relayed.idle_reviews = 0;
            }
            drop(state);
            return Ok(Reply::of_slice(id, slice, sums));
        }

        let reference = Reference::find(&snapshot, id)?;
        let is_ordinary = reference.as_ref().is_some_and(|it| !it.is_attachment);
        if is_ordinary {
            blobs.note_unsendable(id);
        }
        let priority = if read.is_background {
            Priority::Background
        } else {
            Priority::Query
        };
        let mut state = self.exchange.state.lock();
        // An offer that this node has passed on may be for a row that has left its scopes.
        let is_old_name = reference.is_none() && !state.is_offered(id);
        if is_old_name && !(read.is_background && state.is_depot && state.link(self.id).is_depot) {
            return Ok(Reply::Lacks);
        }
        if blobs.has(&id) {
            state.link(self.id).tell(id, News::Arrived);
            return Ok(Reply::Fetching);
        }
        let relayed = &mut state.link(self.id).relayed;
        let is_under_way =
            |relayed: &Relayed| !relayed.fetch.is_done() && relayed.fetch.priority() <= priority;
        if relayed.get(&id).is_some_and(is_under_way) {
            return Ok(Reply::Fetching);
        }
        // An ordinary value belongs here anyway, and a refusal would throw its batch away.
        if relayed.len() >= MAX_RELAYED && !is_ordinary {
            return Ok(Reply::Lacks);
        }
        let fetch = Fetch::new(Purpose::Relay(self.id, priority), Box::new(|| {}));
        fetch.add(pin, true);
        let waiter = Waiter::new(&fetch);
        let idle_reviews = 0;
        relayed.insert(
            id,
            Relayed {
                fetch,
                idle_reviews,
                is_ordinary,
                received_before: blobs.received(&id),
            },
        );
        state.want(id, reference.as_ref()).is_old_name |= is_old_name;
        state.wait_for(id, reference.as_ref(), waiter);
        Ok(Reply::Fetching)
    }

    fn may_read(
        &self,
        id: BlobId,
        snapshot: &Snapshot,
        unacknowledged: &dyn Fn() -> Vec<Snapshot>,
    ) -> Result<bool> {
        let Some(rights) = self.exchange.authority.rights(&self.peer) else {
            return Ok(false);
        };
        if may_read(snapshot, id, &rights.read)? {
            return Ok(true);
        }
        let state = self.exchange.state.lock();
        let mut loans = state
            .lent
            .range((id, self.peer, 0)..=(id, self.peer, u64::MAX));
        let dropped_scope = state.custody.dropped_scope(id);
        if loans.next().is_some() || dropped_scope.is_some_and(|it| rights.read.contains(it)) {
            return Ok(true);
        }
        drop(state);
        if self.exchange.is_depot(&self.peer) && self.may_keep(id, snapshot, &rights.read)? {
            return Ok(true);
        }
        for earlier in unacknowledged() {
            if may_read(&earlier, id, &rights.read)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether a depot of `scopes` may have an attachment although no row here says so: it is rowless
    /// in one of those scopes, or its holder has offered it to them.
    fn may_keep(&self, id: BlobId, snapshot: &Snapshot, scopes: &ScopeSet) -> Result<bool> {
        if let Some(rowless) = Rowless::read(snapshot, id)? {
            let home = snapshot.document(id.row)?.scope();
            if scopes.contains(rowless.scope) || home.is_some_and(|it| scopes.contains(it)) {
                return Ok(true);
            }
        }
        let mut offers = self.exchange.offers_of(id);
        offers.retain(|(_, it)| it.written_at.is_some_and(|dot| scopes.contains(dot.scope)));
        if offers.is_empty() {
            return Ok(false);
        }
        Ok(match FileKey::read(self.exchange.store.blobs(), id)? {
            Some(key) => offers.iter().any(|(_, it)| key.proven_scope(it).is_some()),
            // It may be fetched for the peer, and is judged again once it is here.
            None => !snapshot.refers_to(&id)?,
        })
    }

    /// Takes a frame from the peer's data stream. It writes to the disk. If the frame ends a blob,
    /// the caller must [finish](BlobChannel::finish) that, and may go on with later frames meanwhile.
    pub fn receive_data(&self, frame: &[u8], now: Instant) -> Result<Option<LastSlice>> {
        let (number, reply) = match decode(frame)? {
            Data::Reply { number, reply } => (number, reply),
            Data::News { blob, news } => {
                self.receive_news(blob, news)?;
                return Ok(None);
            }
        };
        let mut state = self.exchange.state.lock();
        let link = state.link(self.id);
        let Some((read, departure)) = link.reads.remove(&number) else {
            return Err(Error::Malformed("it answers nothing that was sent"));
        };
        link.replied_at = Some(now);
        (link.wake)();
        let base = link.bases.remove(&number);
        let (reuses, is_compressed, bytes) = match reply {
            Reply::Slice {
                reuses,
                is_compressed,
                bytes,
            } => (reuses, is_compressed, bytes),
            Reply::Lacks => {
                state.note_answer(read.blob, self.id, Answer::Lacks);
                return Ok(None);
            }
            Reply::Fetching => {
                state.note_answer(read.blob, self.id, Answer::Fetching);
                return Ok(None);
            }
        };
        link.window.note_arrival(departure, read.length, now);
        if read.is_background {
            let quotas = &self.exchange.quotas;
            quotas.charge(self.peer, read.length, now);
            link.is_over_quota = quotas.check(self.peer, &link.scopes, now).is_err();
        } else {
            link.urgent_bytes += read.length;
        }
        let Some(want) = state.wants.get(&read.blob) else {
            return Ok(None);
        };
        if !read.is_background && want.is_charged_to(self.peer) {
            self.exchange.row_quotas.charge(self.peer, read.length, now);
            let link = state.link(self.id);
            link.is_out_of_credit = self.exchange.is_out_of_credit(link, now);
        }
        drop(state);
        let mut slice = read.slice(is_compressed, bytes)?;
        if !reuses.is_empty() {
            slice.bytes = base
                .ok_or(NO_SUCH_BLOCK)?
                .put_back(&read, &reuses, &slice.bytes)?;
        }
        if read.offset + read.length == u64::from(read.blob.length) {
            return Ok(Some(LastSlice { read, slice }));
        }
        self.store(&read, &slice, now)?;
        Ok(None)
    }

    /// Makes a blob whole and durable. That waits for the disk, so do several side by side.
    pub fn finish(&self, last: LastSlice, now: Instant) -> Result<()> {
        // Thousands of small values can come between two rounds of tending.
        self.exchange.look_at_disk();
        self.store(&last.read, &last.slice, now)
    }

    fn store(&self, read: &Read, slice: &BlobSlice, now: Instant) -> Result<()> {
        let blobs = self.exchange.store.blobs();
        let pin = blobs.pin(read.blob);
        let written = blobs.write_slice(&read.blob, slice);
        let mut state = self.exchange.state.lock();
        match written {
            Ok(received) => {
                if received == u64::from(read.blob.length) {
                    let want = state.wants.get(&read.blob);
                    let had_row = want.is_some_and(|it| it.had_row());
                    let is_for_rows =
                        want.is_none_or(|it| it.may_be_for_rows(state.is_offered(read.blob)));
                    state.note(Event::Arrived {
                        pin,
                        from: self.peer,
                        had_row,
                        is_for_rows,
                    });
                }
                state.note_slice(self.id, read, received);
            }
            Err(error) if error.is_bad_disk() => {
                state.full_until = Some(now + FULL_DISK_PAUSE);
                state.note_bad_disk(read.blob, &error);
            }
            Err(siding_store::Error::Malformed(why)) => return Err(Error::Malformed(why)),
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    fn receive_news(&self, blob: BlobId, news: News) -> Result<()> {
        let mut state = self.exchange.state.lock();
        let Some(want) = state.wants.get_mut(&blob) else {
            return Ok(());
        };
        if want.answers.get(&self.id) != Some(&Answer::Fetching) {
            return Ok(());
        }
        match news {
            News::Progress(bytes) if want.received_by_relay < bytes => {
                want.received_by_relay = bytes.min(blob.length.into());
                state.report_progress(blob);
            }
            News::Progress(_) => {}
            News::Arrived => state.note_answer(blob, self.id, Answer::Has { is_here: true }),
            News::Failed => state.note_answer(blob, self.id, Answer::Lacks),
            News::Lost => {
                drop(state);
                self.do_without(blob)?;
            }
        }
        Ok(())
    }

    /// Lets the peer's rows go on without an ordinary value that it has lost, once that is on disk.
    fn do_without(&self, blob: BlobId) -> Result<()> {
        let recorded = self.exchange.record_excuse(blob);
        let mut state = self.exchange.state.lock();
        if let Err(error) = recorded {
            let Some(bad_disk) = error.of_bad_disk() else {
                return Err(error);
            };
            state.note_bad_disk(blob, bad_disk);
        } else if let Some(want) = state.wants.get_mut(&blob) {
            let fetches = want.fetches();
            want.excuse(blob, self.peer);
            for fetch in &fetches {
                state.give_turns(fetch);
            }
        }
        state.note_answer(blob, self.id, Answer::Lacks);
        Ok(())
    }
}

impl Drop for BlobChannel {
    fn drop(&mut self) {
        self.close();
        self.exchange.state.lock().links.remove(&self.id);
        (self.exchange.solitude).note_disconnection(&self.exchange.store);
    }
}

impl Exchange {
    /// Whether `peer` is connected, and has not fallen silent.
    pub(crate) fn has_live_link(&self, peer: NodeId) -> bool {
        let state = self.state.lock();
        let mut links = state.links.values();
        links.any(|link| link.peer == peer && !link.is_silent)
    }

    pub(crate) fn is_depot(&self, node: &NodeId) -> bool {
        self.authority.role(node).is_depot()
    }

    /// The scopes that a node is to hold: none, if it is a stranger.
    pub(crate) fn scopes_of(&self, peer: &NodeId) -> ScopeSet {
        match self.authority.rights(peer) {
            Some(rights) => rights.read,
            None => ScopeSet::only([]),
        }
    }
}
