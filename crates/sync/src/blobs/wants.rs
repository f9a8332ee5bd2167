//! The blobs that this node wants, who can supply each, and what to read next.
//!
//! A wanted blob is queued on every link whose peer can supply it, and the first with room in its
//! window *claims* it. So each is read once, faster links take more of the work, and a blob whose
//! link has stalled, or is far slower, goes on over another from where it broke off.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Instant;

use siding_store::{BLOB_BLOCK_BYTES, BlobId, BlobPin, ColumnId, NodeId, ScopeId, Version};

use super::State;
use super::fetch::{Failure, Fetch, Priority, Purpose};
use super::link::{Link, LinkId};
use super::message::{Ask, Control, MAX_HOPS, News, Offer, Read};
use super::reference::Reference;

/// So many reads may be outstanding on a link, however small they are.
pub(super) const MAX_READS: usize = 512;
/// So many of a link's queue are enough to tell whether it has a long way to go.
const BACKLOG_BLOBS_MAX: usize = 256;

pub(super) struct Want {
    _pin: BlobPin,
    /// Wants of one priority are read in this order.
    number: u64,
    waiters: Vec<Waiter>,
    /// Set if the node wants the blob for itself, whether or not anybody waits.
    pub own_priority: Option<Priority>,
    /// The most urgent of that and the waiters', when they were last looked at.
    priority: Priority,
    /// A peer that holds none of these cannot have it, unless its row has moved. Empty if they are not known.
    pub scopes: Vec<ScopeId>,
    pub author: Option<NodeId>,
    /// The newest write of it, if it is an attachment and its row is here.
    pub write: Option<(ColumnId, Version)>,
    /// Whether the author will never answer, so that any tablet's copy is worth asking for.
    pub is_author_gone: bool,
    /// Whether no row is expected to refer to it, so that any depot may have it.
    pub is_old_name: bool,
    /// The id of this node's latest question.
    pub search: u64,
    /// The question to which the author has signed that it lacks the blob.
    pub denied_search: Option<u64>,
    /// Whether a question has been in vain, and was repeated.
    is_asked_again: bool,
    pub answers: BTreeMap<LinkId, Answer>,
    claim: Option<LinkId>,
    /// Where the claimant's next read begins.
    requested: u64,
    pub received: u64,
    /// How far a peer that is fetching it for this node has come.
    pub received_by_relay: u64,
    /// How many reviews in a row have found that nobody can supply it.
    pub hopeless_reviews: u32,
}

/// What a peer has said of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Answer {
    /// Nothing yet.
    Awaited,
    Has {
        is_here: bool,
    },
    /// It is fetching the blob for this node.
    Fetching,
    Lacks,
}

#[derive(Clone)]
pub(super) struct Waiter {
    pub fetch: Weak<Fetch>,
    /// Whether the sender of the rows must supply a slice, even if the blob is here.
    pub needs_proof: bool,
    /// A copy of [`State::turn`], if it had to wait for its turn.
    pub _turn: Option<Arc<()>>,
}

impl Waiter {
    pub(super) fn new(fetch: &Arc<Fetch>) -> Self {
        Self {
            fetch: Arc::downgrade(fetch),
            needs_proof: false,
            _turn: None,
        }
    }

    fn live(&self) -> Option<Arc<Fetch>> {
        let fetch = self.fetch.upgrade();
        fetch.filter(|fetch| fetch.failure().is_none())
    }
}

impl Want {
    /// Whether a row here has referred to the blob while it was wanted.
    pub(super) fn had_row(&self) -> bool {
        !self.scopes.is_empty()
    }

    /// False if it is wanted only by an old name, or since it `is_offered`.
    pub(super) fn may_be_for_rows(&self, is_offered: bool) -> bool {
        let awaits_rows = |fetch: &Arc<Fetch>| matches!(fetch.purpose, Purpose::RowsOf(_));
        !(is_offered || self.is_old_name) || self.fetches().iter().any(awaits_rows)
    }

    /// Whether the author has answered the latest question by signing that it lacks the blob.
    pub(super) fn has_signed_denial(&self) -> bool {
        self.denied_search == Some(self.search)
    }

    /// Whether rows of `peer` wait for it, and count towards its quota.
    pub(super) fn is_charged_to(&self, peer: NodeId) -> bool {
        let is_charged = |fetch: &Arc<Fetch>| {
            fetch.purpose == Purpose::RowsOf(peer) && fetch.is_charged.load(Ordering::Relaxed)
        };
        self.fetches().iter().any(is_charged)
    }

    pub(super) fn fetches(&self) -> Vec<Arc<Fetch>> {
        self.waiters.iter().filter_map(Waiter::live).collect()
    }

    /// `None` if nobody wants it any more.
    fn current_priority(&self) -> Option<Priority> {
        let fetches = self.fetches();
        let priorities = fetches.iter().map(|fetch| fetch.priority());
        priorities.chain(self.own_priority).min()
    }

    /// The links whose peers may yet supply it.
    pub(super) fn suppliers(&self) -> impl Iterator<Item = LinkId> {
        let answers = self.answers.iter();
        let hopeful = answers.filter(|(_, answer)| **answer != Answer::Lacks);
        hopeful.map(|(link, _)| *link)
    }

    /// Whether there is any such link, other than `except`.
    fn has_hope(&self, except: Option<LinkId>) -> bool {
        self.suppliers().any(|link| Some(link) != except)
    }

    /// Whether any such link is live. A silent one is kept for long, and may never come back.
    pub(super) fn has_live_supplier(&self, links: &BTreeMap<LinkId, Link>) -> bool {
        self.suppliers().any(|link| !links[&link].is_silent)
    }

    /// Lets the rows of `sender` go on without the blob, which it has lost. They then read as they do
    /// on the sender, as an error, and the blob is asked for like any that is damaged.
    ///
    /// Rows whose sender must prove that it has the blob go on waiting. Otherwise a reference to a
    /// known hash would get a tablet the bytes.
    pub(super) fn excuse(&mut self, id: BlobId, sender: NodeId) {
        self.waiters.retain(|waiter| {
            let Some(fetch) = waiter.live() else {
                return false;
            };
            let is_excused = fetch.purpose == Purpose::RowsOf(sender) && !waiter.needs_proof;
            if is_excused {
                fetch.note_arrival(id);
            }
            !is_excused
        });
    }

    fn release_claim(&mut self, link: LinkId) {
        if self.claim == Some(link) {
            self.claim = None;
        }
    }

    /// Whether the peer has passed on an offer of it, or made one as its author, and has then not
    /// supplied it. Only a question brings its author's denial.
    fn doubts_offer(&self, id: BlobId, link: &Link) -> bool {
        let is_passed_on = |offer: &Offer| offer.hops_left < MAX_HOPS;
        let leads_to_author =
            self.author == Some(link.peer) || link.offers.of(id).all(is_passed_on);
        self.is_asked_again && link.offers.has(id) && leads_to_author
    }

    /// What is known of a peer without asking it.
    fn foresee(&self, id: BlobId, link: &Link) -> Option<Answer> {
        let sends_rows = |fetch: &Arc<Fetch>| fetch.purpose == Purpose::RowsOf(link.peer);
        if self.fetches().iter().any(sends_rows) {
            return Some(Answer::Has { is_here: true });
        }
        if self.doubts_offer(id, link) {
            return None;
        }
        let hops_left = link.offers.of(id).map(|offer| offer.hops_left).max()?;
        let is_here = hops_left == MAX_HOPS;
        Some(Answer::Has { is_here })
    }

    /// `keeper` is this node, if it is one.
    fn is_worth_asking(
        &self,
        id: BlobId,
        (link_id, link): (LinkId, &Link),
        keeper: Option<NodeId>,
    ) -> bool {
        // The bytes may have stayed with a depot of a scope that the row has left, and its cells here do not say which.
        let has_moved = self.scopes.iter().any(|it| !id.row.row.is_born_in(*it));
        let holds_row =
            link.holds_any(&self.scopes) || ((has_moved || self.is_old_name) && link.is_depot);
        let is_author = self.author == Some(link.peer);
        let has_no_author_to_ask =
            self.is_author_gone || (keeper.is_some() && self.author == keeper);
        let is_likely = is_author || (holds_row && (link.is_hub() || has_no_author_to_ask));
        let is_possible = is_author || holds_row || self.scopes.is_empty();
        for fetch in self.fetches() {
            match fetch.purpose {
                Purpose::Query if is_possible => return true,
                Purpose::Relay(asker, _) if asker != link_id && is_likely => return true,
                _ => {}
            }
        }
        match self.own_priority {
            Some(Priority::Background) => is_likely,
            Some(_) => is_possible,
            None => false,
        }
    }
}

impl State {
    /// Has `waiter` wait for a blob.
    pub(super) fn wait_for(&mut self, id: BlobId, reference: Option<&Reference>, waiter: Waiter) {
        let search = self.next_number();
        let want = self.want(id, reference);
        if let Some(fetch) = waiter.live() {
            fetch.note_received(id, want.received);
        }
        want.waiters.push(waiter);
        // What the peers said before may be out of date, or have been said to a lazier question.
        want.search = search;
        want.answers
            .retain(|_, answer| matches!(answer, Answer::Has { .. } | Answer::Fetching));
        self.advance(id);
        (self.wake_tender)();
    }

    /// The want of a blob, which is made if there is none. [`State::advance`] must follow.
    pub(super) fn want(&mut self, id: BlobId, reference: Option<&Reference>) -> &mut Want {
        let number = self.next_number();
        let want = self.wants.entry(id).or_insert_with(|| Want {
            _pin: self.blobs.pin(id),
            number: self.hurried.rank(&id).unwrap_or(number),
            waiters: Vec::new(),
            own_priority: None,
            priority: Priority::Background,
            scopes: Vec::new(),
            author: None,
            write: None,
            is_author_gone: false,
            is_old_name: false,
            search: number,
            denied_search: None,
            is_asked_again: false,
            answers: BTreeMap::new(),
            claim: None,
            requested: 0,
            received: self.blobs.received(&id),
            received_by_relay: 0,
            hopeless_reviews: 0,
        });
        if let Some(reference) = reference {
            want.scopes.clone_from(&reference.scopes);
            let write = (reference.column, reference.version);
            want.write = reference.is_attachment.then_some(write);
            if std::mem::replace(&mut want.author, reference.author) != reference.author {
                // Another node has written the same bytes since.
                want.denied_search = None;
            }
        }
        want
    }

    /// Does what follows from any change to a want: asks peers, queues it, fails its waiters or
    /// forgets it.
    pub(super) fn advance(&mut self, id: BlobId) {
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        want.waiters.retain(|waiter| waiter.live().is_some());
        let Some(priority) = want.current_priority() else {
            self.forget(id);
            return;
        };
        if priority != want.priority {
            // Reads in the background may be paused, and urgent ones would pass them and leave a
            // gap.
            if want.priority == Priority::Background {
                want.claim = None;
            }
            for link in want.answers.keys() {
                if let Some(link) = self.links.get_mut(link) {
                    link.queue.remove(&(want.priority, want.number, id));
                }
            }
            want.priority = priority;
        }
        for link in Vec::from_iter(self.links.keys().copied()) {
            self.consider(id, link);
        }
        self.fail_hopeless_waiters(id);
    }

    /// Gives a blob another place in the queues, if it is wanted.
    pub(super) fn renumber(&mut self, id: BlobId, number: u64) {
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        for link in self.links.values_mut() {
            link.queue.remove(&(want.priority, want.number, id));
        }
        want.number = number;
        self.advance(id);
    }

    fn forget(&mut self, id: BlobId) {
        let Some(want) = self.wants.remove(&id) else {
            return;
        };
        for link in self.links.values_mut() {
            link.queue.remove(&(want.priority, want.number, id));
        }
    }

    /// Asks one peer for the blob, or queues it there, if either is due.
    fn consider(&mut self, id: BlobId, link_id: LinkId) {
        let (Some(want), Some(link)) = (self.wants.get_mut(&id), self.links.get_mut(&link_id))
        else {
            return;
        };
        let is_background = want.priority == Priority::Background;
        let is_rows_only = self.role.is_rows_only || link.role.is_rows_only;
        if link.is_closed || (is_background && is_rows_only) {
            return;
        }
        if !want.answers.contains_key(&link_id) {
            let keeper = self.role.is_keeper.then_some(self.node);
            if let Some(answer) = want.foresee(id, link) {
                want.answers.insert(link_id, answer);
            } else if (want.is_worth_asking(id, (link_id, link), keeper)
                || want.doubts_offer(id, link))
                && !(is_background && link.is_silent)
            {
                want.answers.insert(link_id, Answer::Awaited);
                link.send(Control::Ask(Ask {
                    blob: id,
                    search: want.search,
                    hops_left: MAX_HOPS,
                    is_background,
                    keeper,
                    author: want.author,
                    write: want.write,
                    is_old_name: want.is_old_name,
                }));
            }
        }
        if let Some(Answer::Has { .. }) = want.answers.get(&link_id)
            && link.queue.insert((want.priority, want.number, id))
        {
            (link.wake)();
        }
    }

    fn fail_hopeless_waiters(&mut self, id: BlobId) {
        let want = &self.wants[&id];
        let mut failed = Vec::new();
        for fetch in want.fetches() {
            let is_hopeless = match fetch.purpose {
                Purpose::Query => !want.has_hope(None),
                Purpose::Relay(asker, _) => {
                    !want.has_hope(Some(asker)) || self.waits_for_lost_peers(id, &fetch, asker)
                }
                // Rows wait for as long as their sender is away.
                Purpose::RowsOf(peer) => {
                    let mut senders = want.answers.iter().filter(|(link, _)| {
                        self.links[link].peer == peer && !self.links[link].is_silent
                    });
                    let lacks = |(_, answer): (_, &Answer)| *answer == Answer::Lacks;
                    senders.next().is_some_and(lacks) && senders.all(lacks)
                }
            };
            if is_hopeless {
                failed.push(fetch);
            }
        }
        for fetch in &failed {
            self.fail(id, fetch, Failure::Unavailable(id));
        }
        if !failed.is_empty() && self.wants[&id].current_priority().is_none() {
            self.forget(id);
        }
    }

    /// Whether an attachment that is being fetched for `asker` could come only from peers that count as disconnected.
    /// A query of this node's would then fail, and so must one of the asker's.
    fn waits_for_lost_peers(&self, id: BlobId, fetch: &Fetch, asker: LinkId) -> bool {
        let want = &self.wants[&id];
        let Some(relayed) = self
            .links
            .get(&asker)
            .and_then(|link| link.relayed.get(&id))
        else {
            return false;
        };
        // Once bytes have come for a query, an outage is waited out.
        let has_begun = fetch.priority() == Priority::Query
            && want.received.max(want.received_by_relay) > relayed.received_before;
        let mut suppliers = want.suppliers().filter(|link| *link != asker);
        // The failure of an ordinary value would let its rows go on without it.
        !relayed.is_ordinary && !has_begun && suppliers.all(|link| self.links[&link].is_lost)
    }

    fn fail(&mut self, id: BlobId, fetch: &Fetch, failure: Failure) {
        let is_unavailable = matches!(failure, Failure::Unavailable(_));
        fetch.fail(failure);
        if let Purpose::Relay(asker, _) = fetch.purpose
            && let Some(link) = self.links.get_mut(&asker)
        {
            let is_ordinary = link.relayed.remove(&id).is_some_and(|it| it.is_ordinary);
            let is_lost = is_ordinary && is_unavailable;
            link.tell(id, if is_lost { News::Lost } else { News::Failed });
        }
    }

    /// Fails all who wait for a blob that the disk has not taken.
    pub(super) fn note_bad_disk(&mut self, id: BlobId, error: &siding_store::Error) {
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        want.claim = None;
        for fetch in want.fetches() {
            self.fail(id, &fetch, Failure::BadDisk(error.clone()));
        }
        self.advance(id);
    }

    pub(super) fn note_answer(&mut self, id: BlobId, link: LinkId, answer: Answer) {
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        if self.links[&link].is_closed {
            return;
        }
        want.answers.insert(link, answer);
        if matches!(answer, Answer::Has { .. }) {
            self.consider(id, link);
        } else {
            want.release_claim(link);
            self.advance(id);
            if self.excused.contains_key(&id) {
                (self.wake_tender)();
            }
        }
    }

    /// Asks the peers for a blob once more, unless one of them may yet supply it.
    pub(super) fn repeat_question(&mut self, id: BlobId) {
        let (search, keeps_everything) = (self.next_number(), self.keeps_everything());
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        if want.has_live_supplier(&self.links) {
            return;
        }
        want.search = search;
        want.is_asked_again = true;
        want.answers.retain(|link, answer| {
            let link = &self.links[link];
            // The author is asked all the same, since its denial holds only for one question.
            let is_author = want.author == Some(link.peer);
            // A regional keeper may have refused a blob that it has, for a move that it had not heard of.
            let will_tell = keeps_everything
                && link.role.is_keeper
                && link.holds_everything()
                && !is_author
                && !want.is_old_name;
            // A silent peer's answer would be to the old question, and would not count.
            let is_stale = matches!(answer, Answer::Lacks | Answer::Awaited);
            !is_stale || (will_tell && *answer == Answer::Lacks)
        });
        self.advance(id);
    }

    pub(super) fn ask_new_link(&mut self, link: LinkId) {
        for id in Vec::from_iter(self.wants.keys().copied()) {
            if let Some(want) = self.wants.get_mut(&id)
                && want.answers.get(&link) == Some(&Answer::Lacks)
            {
                want.answers.remove(&link);
            }
            self.consider(id, link);
        }
    }

    /// Lets the other links take over from one that has stalled, or `is_closed`.
    pub(super) fn pass_over(&mut self, link: LinkId, is_closed: bool) {
        let mut concerned = Vec::new();
        for (id, want) in &mut self.wants {
            if want.answers.contains_key(&link) {
                concerned.push(*id);
            }
            if is_closed {
                want.answers.remove(&link);
                want.release_claim(link);
            }
        }
        for id in concerned {
            self.advance(id);
        }
    }

    /// Lets the other links see whether they should take over what `link` is reading.
    pub(super) fn contest_reads(&mut self, link: LinkId) {
        let reads = self.links[&link].reads.values();
        for id in BTreeSet::from_iter(reads.map(|(read, _)| read.blob)) {
            self.advance(id);
        }
    }

    /// The next read to send on a link, if its window has room.
    pub(super) fn next_read(&mut self, link_id: LinkId, now: Instant) -> Option<Read> {
        loop {
            let link = &self.links[&link_id];
            let entry @ (priority, _, id) = *link.queue.first()?;
            if !self.has_room(link, (priority, id), now) {
                return None;
            }
            if !self.may_claim(id, link_id, now) {
                // Whatever changes that queues it again.
                self.link(link_id).queue.remove(&entry);
                continue;
            }
            if self.wants[&id].current_priority() != Some(priority) {
                self.link(link_id).queue.remove(&entry);
                self.advance(id);
                continue;
            }
            let want = self.wants.get_mut(&id).expect("it may be claimed");
            let link = self.links.get_mut(&link_id).expect("it was there just now");
            let blob_length = u64::from(id.length);
            let is_proof = want.received == blob_length;
            if want.claim.replace(link_id) != Some(link_id) {
                want.requested = want.received;
                if is_proof {
                    want.requested = (blob_length - 1) / BLOB_BLOCK_BYTES * BLOB_BLOCK_BYTES;
                }
            }
            let length = link.window.read_bytes().min(blob_length - want.requested);
            if length == 0 {
                link.queue.remove(&entry);
                continue;
            }
            link.reads_sent += 1;
            let queued = link.queue.iter().take(BACKLOG_BLOBS_MAX);
            let queued_bytes: u64 = queued.map(|(.., id)| u64::from(id.length)).sum();
            let bytes_to_follow = queued_bytes - want.requested - length;
            link.backlogs[1] = Some(bytes_to_follow);
            let read = Read {
                number: link.reads_sent,
                blob: id,
                offset: want.requested,
                length,
                is_background: priority == Priority::Background,
                bytes_to_follow,
            };
            want.requested += length;
            if link.reads.is_empty() {
                link.replied_at = Some(now);
            }
            let departure = link.window.depart(link.in_flight(read.is_background), now);
            link.reads.insert(read.number, (read, departure));
            return Some(read);
        }
    }

    fn has_room(&self, link: &Link, (priority, id): (Priority, BlobId), now: Instant) -> bool {
        if link.is_silent {
            return false;
        }
        if priority == Priority::Rows && link.is_out_of_credit {
            return false;
        }
        // The peer serves a hurried blob before the reads that wait there, so those leave it room.
        let in_flight = |is_background| {
            if !self.hurried.contains(&id) {
                return link.in_flight(is_background);
            }
            let reads = link.reads.values().map(|(read, _)| read);
            // Those in the background wait for rows, which may be waiting for this blob.
            let alike = reads.filter(|read| read.is_background == is_background);
            let hurried = alike.filter(|read| self.hurried.contains(&read.blob));
            hurried.map(|read| read.length).sum()
        };
        if priority != Priority::Background {
            return link.reads.len() < MAX_READS && in_flight(false) < link.window.bytes();
        }
        let is_paused = self.role.is_rows_only
            || link.role.is_rows_only
            || link.is_over_quota
            || self.is_nearly_full
            || self.full_until.is_some_and(|until| now < until);
        !is_paused
            && link.reads.len() < MAX_READS / 2
            && link.in_flight(false) == 0
            && in_flight(true) < link.window.bytes()
    }

    fn may_claim(&self, id: BlobId, link: LinkId, now: Instant) -> bool {
        let Some(want) = self.wants.get(&id) else {
            return false;
        };
        let Some(Answer::Has { is_here }) = want.answers.get(&link) else {
            return false;
        };
        if let Some(claimant) = want.claim {
            if claimant == link {
                return true;
            }
            let (claimant, window) = (&self.links[&claimant], &self.links[&link].window);
            let left = u64::from(id.length) - want.received;
            let is_outpaced = *is_here && claimant.window.yields_to(window, left, now);
            if !is_outpaced && !claimant.is_stalled(now) {
                return false;
            }
        }
        if want.received == u64::from(id.length) {
            let purpose = Purpose::RowsOf(self.links[&link].peer);
            return want.fetches().iter().any(|fetch| fetch.purpose == purpose);
        }
        // A peer that would have to fetch the blob is spared that while there is a direct way.
        let is_direct = |(other, answer): (&LinkId, &Answer)| {
            let other = &self.links[other];
            let is_sure = *answer == Answer::Has { is_here: true }
                || (*answer == Answer::Awaited && want.author == Some(other.peer));
            is_sure && !other.is_stalled(now) && !other.role.is_rows_only
        };
        *is_here || !want.answers.iter().any(is_direct)
    }

    /// Takes in that a read's slice was verified, and that `received` bytes of the blob are now
    /// here.
    pub(super) fn note_slice(&mut self, link: LinkId, read: &Read, received: u64) {
        let id = read.blob;
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        want.received = received;
        if received == u64::from(id.length) {
            let peer = self.links[&link].peer;
            self.finish(id, Some(peer));
        } else if received < read.offset + read.length {
            // It left a gap, or what came before it turned out to be damaged.
            want.release_claim(link);
            self.advance(id);
        } else {
            self.report_progress(id);
        }
    }

    /// Tells those who wait for a blob how far it has come.
    pub(super) fn report_progress(&mut self, id: BlobId) {
        let want = &self.wants[&id];
        let bytes = want.received.max(want.received_by_relay);
        for fetch in want.fetches() {
            fetch.note_received(id, want.received);
            if let Purpose::Relay(asker, Priority::Query) = fetch.purpose
                && let Some(link) = self.links.get_mut(&asker)
                && link.news.is_empty()
            {
                link.tell(id, News::Progress(bytes));
            }
        }
    }

    /// Tells those who wait that a blob is here. `supplier` sent the last of it.
    pub(super) fn finish(&mut self, id: BlobId, supplier: Option<NodeId>) {
        let Some(want) = self.wants.get_mut(&id) else {
            return;
        };
        want.own_priority = None;
        want.claim = None;
        want.received = id.length.into();
        let fetches = want.fetches();
        for waiter in std::mem::take(&mut want.waiters) {
            let Some(fetch) = waiter.live() else {
                continue;
            };
            if waiter.needs_proof && Some(fetch.purpose) != supplier.map(Purpose::RowsOf) {
                want.waiters.push(waiter);
                continue;
            }
            fetch.note_arrival(id);
            if let Purpose::Relay(asker, _) = fetch.purpose
                && let Some(link) = self.links.get_mut(&asker)
            {
                link.tell(id, News::Arrived);
            }
        }
        self.advance(id);
        for fetch in &fetches {
            self.give_turns(fetch);
        }
    }
}
