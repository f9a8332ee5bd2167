//! `delivered_through`: the time before which a full depot has all of a node's rows, and their attachments.
//!
//! When the [mark](super::ledger) of a node's rows has moved, the depot lists that node's attachments which it lacks. Once it has
//! those, all is there up to that mark, whatever has been written since. A full depot that keeps no attachments *borrows* the
//! word of one that does, and only while it hears from that one, since it would not learn of a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use siding_store::{BlobId, NodeId, ScopeId, ScopeSet};
use siding_transport::timer;

use super::ledger::{FILE, Ledger, Moment};
use super::provisos::{Provisos, has_writes};
use crate::Result;
use crate::node::Node;
use crate::office_notices::Part;

const REVIEW_PAUSE: Duration = Duration::from_millis(250);
/// How often the marks that wait for attachments or for a hand-over are looked at.
const WAITING_INTERVAL: Duration = Duration::from_secs(2);
const SAVING_PAUSE: Duration = Duration::from_secs(1);
const SAVING_PAUSE_PER_MARK: Duration = Duration::from_millis(3);

/// For each author, a mark of its rows and the attachments that were lacking then.
type Waiting = BTreeMap<NodeId, (Moment, BTreeSet<BlobId>)>;

pub(super) async fn keep_reviewing(node: Arc<Node>) {
    let (mut moved, mut waiting) = (node.office.marks_moved.subscribe(), Waiting::new());
    let mut reviewed = node.wakers.reviewed.subscribe();
    loop {
        let review = move |node: &Arc<Node>| {
            let lags = node.review_marks(&mut waiting)?;
            Ok::<_, crate::Error>((lags, waiting))
        };
        let lag;
        (lag, waiting) =
            (node.blocking(review).await).unwrap_or((Lag::Attachments, Waiting::new()));
        timer::sleep(REVIEW_PAUSE).await;
        match lag {
            Lag::None => _ = moved.changed().await,
            Lag::Attachments => _ = timer::timeout(WAITING_INTERVAL, moved.changed()).await,
            Lag::Regions => {
                let change = async {
                    timer::sleep(WAITING_INTERVAL).await;
                    reviewed.changed().await
                };
                tokio::select! { _ = moved.changed() => {}, _ = change => {} }
            }
        }
    }
}

/// What some mark still waits for.
enum Lag {
    None,
    /// The rows of an author's other regions, or a change of the membership.
    Regions,
    Attachments,
}

pub(super) async fn keep_saving(node: Arc<Node>) {
    let mut moved = node.office.marks_moved.subscribe();
    loop {
        _ = moved.changed().await;
        let count = node.with_ledger(|ledger, _| ledger.marks.len() as u32);
        timer::sleep(SAVING_PAUSE + SAVING_PAUSE_PER_MARK * count).await;
        moved.mark_unchanged();
        let node = node.clone();
        _ = tokio::task::spawn_blocking(move || node.save_marks()).await;
    }
}

impl Node {
    pub(super) fn with_ledger<T>(&self, work: impl FnOnce(&mut Ledger, Moment) -> T) -> T {
        let mut ledger = self.office.ledger.lock();
        let now = ledger.catch_up(&self.store);
        work(&mut ledger, now)
    }

    /// Takes in a peer's marks, once this node has all that the peer had in the `fetched` scopes.
    pub(super) fn take_in_marks(
        &self,
        marks: impl IntoIterator<Item = (NodeId, Part, Moment)>,
        provisos: &Provisos,
        fetched: &ScopeSet,
    ) {
        let (snapshot, is_full_depot) = (self.store.snapshot(), self.holds_everything(self.id));
        // Where there are holes, the peer may have rows behind the heads that this node has fetched.
        let Ok(with_holes) = self.scopes_with_holes(&snapshot) else {
            return;
        };
        let mut has_moved = false;
        for (author, part, at) in marks {
            let mut proviso = provisos.get(&author).cloned().unwrap_or_default();
            let author = self.authority.member(author);
            if is_full_depot {
                // A depot that is lost with those writes would stop the marks for good, so they count only until the rights lapse.
                let has_lapsed =
                    (author.as_ref()).is_some_and(|it| it.has_lapsed(self.authority.now()));
                let writes = std::mem::take(&mut proviso.writes);
                if !has_lapsed && !has_writes(&snapshot, &writes).unwrap_or(false) {
                    continue;
                }
            }
            if let Some(author) = author
                && author.node != self.id
                // Once it is distrusted, it cannot hand over what it wrote in a scope that it has lost.
                && (!author.has_lapsed(0) || author.ever_held == author.lasting)
                && !with_holes.iter().any(|it| author.ever_held.contains(*it))
            {
                has_moved |= self.with_ledger(|ledger, _| {
                    ledger.note_proviso(author.node, at, Some(&proviso))
                        | ledger.take_in(&author, (part, at), fetched)
                });
            }
        }
        if has_moved {
            self.office.marks_moved.send_replace(());
        }
    }

    pub(super) fn borrows_marks(&self) -> bool {
        self.holds_everything(self.id) && self.replica.blobs().has_attachment_limit()
    }

    /// For each author, the latest word of the keepers that this node hears from.
    fn borrowed_marks(&self) -> BTreeMap<NodeId, Moment> {
        let mut latest = BTreeMap::new();
        for connection in self.connections().iter().filter(|it| !it.line.is_silent()) {
            for (&author, &at) in connection.office.marks.borrowed.lock().iter() {
                let known = latest.entry(author).or_insert(at);
                *known = at.max(*known);
            }
        }
        latest
    }

    fn review_marks(&self, waiting: &mut Waiting) -> Result<Lag> {
        if self.borrows_marks() {
            // They are from before it had a limit, and it may evict those files now.
            self.with_ledger(|it, _| it.marks.retain(|key, _| key.1 != Part::WithAttachments));
        }
        let in_regions = self.with_ledger(|ledger, _| {
            let keys = ledger.marks.keys();
            Vec::from_iter(
                keys.filter(|it| it.1 == Part::RowsIn(ScopeId::GLOBAL))
                    .map(|it| it.0),
            )
        });
        let mut has_moved = false;
        for author in in_regions
            .iter()
            .filter_map(|it| self.authority.member(*it))
        {
            has_moved |= self.with_ledger(|ledger, _| ledger.join_regions(&author));
        }
        let mut lag = if in_regions.is_empty() {
            Lag::None
        } else {
            Lag::Regions
        };

        if self.holds_everything(self.id) && self.is_depot(self.id) && !self.borrows_marks() {
            let (delivered, is_all) = self.marks_with_attachments(waiting)?;
            if !is_all {
                lag = Lag::Attachments;
            }
            self.with_ledger(|ledger, _| {
                for (author, at) in delivered {
                    // The marks may have been forgotten meanwhile.
                    if ledger.mark(author, Part::AllRows) >= Some(at) {
                        has_moved |= ledger.raise(author, Part::WithAttachments, at);
                        // Its proviso is met, unless a later mark has brought another.
                        ledger.note_proviso(author, at, None);
                    }
                }
            });
        }
        if has_moved {
            self.office.marks_moved.send_replace(());
        }
        Ok(lag)
    }

    /// The marks of rows whose attachments have now come, and whether that is all of them.
    fn marks_with_attachments(
        &self,
        waiting: &mut Waiting,
    ) -> Result<(Vec<(NodeId, Moment)>, bool)> {
        // Before the attachments are listed, or the list could lack those of the latest rows.
        let (ahead, provisos) = self.with_ledger(|ledger, _| {
            let of_rows = ledger
                .marks
                .iter()
                .filter(|(key, _)| key.1 == Part::AllRows);
            let mut ahead = Vec::from_iter(of_rows.map(|(key, at)| (key.0, *at)));
            ahead.retain(|(author, at)| ledger.mark(*author, Part::WithAttachments) < Some(*at));
            let proviso = |author| Some((author, ledger.provisos.get(&author)?.clone()));
            let provisos = Provisos::from_iter(ahead.iter().filter_map(|it| proviso(it.0)));
            (ahead, provisos)
        });
        if ahead.is_empty() {
            return Ok((ahead, true));
        }
        let Some(lacking) = self.replica.blobs().lacking_values()? else {
            return Ok((Vec::new(), false));
        };
        let (mut earlier, mut delivered) = (std::mem::take(waiting), Vec::new());
        for (author, rows_at) in ahead {
            let mut lacks = lacking.of(author);
            let named = provisos.get(&author).into_iter().flat_map(|it| &it.files);
            lacks.extend(named.filter(|id| !self.store.blobs().has(id)));
            match earlier.remove(&author) {
                _ if lacks.is_empty() => delivered.push((author, rows_at)),
                Some(open) if !open.1.is_disjoint(&lacks) => _ = waiting.insert(author, open),
                done => {
                    delivered.extend(done.map(|(at, _)| (author, at)));
                    waiting.insert(author, (rows_at, lacks));
                }
            }
        }
        Ok((delivered, waiting.is_empty()))
    }

    pub fn save_marks(&self) {
        let (is_empty, bytes) = self.with_ledger(|it, _| (it.is_empty(), it.save()));
        if (!is_empty || self.store.spare(FILE).is_some())
            && let Err(error) = self.store.keep_spare(FILE, &bytes)
        {
            tracing::warn!(%error, "could not save how far the nodes have delivered; check the disk's free space");
        }
    }

    /// It is empty but on a full depot.
    pub fn delivered_through(&self) -> BTreeMap<NodeId, SystemTime> {
        if !self.holds_everything(self.id) {
            return BTreeMap::new();
        }
        let borrowed = self.borrows_marks().then(|| self.borrowed_marks());
        self.with_ledger(|ledger, now| {
            let of_rows = ledger.marks.iter().filter(|it| it.0.1 == Part::AllRows);
            let times = of_rows.filter_map(|(&(author, _), &rows_at)| {
                let files_at = match &borrowed {
                    Some(borrowed) => *borrowed.get(&author)?,
                    None => ledger.mark(author, Part::WithAttachments)?,
                };
                Some((author, rows_at.min(files_at)))
            });
            let times = times.chain([(self.id, now)]);
            let time = |at| SystemTime::UNIX_EPOCH + Duration::from_micros(ledger.wall_time(at));
            times.map(|(node, at)| (node, time(at))).collect()
        })
    }
}
