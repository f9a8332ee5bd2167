//! The exchange's own work: finding out which blobs this node lacks, owes or may evict.
//!
//! Everything follows from one step, [`Exchange::examine`], which looks at one blob and its row. It
//! is taken for each blob that a change refers to, and for all of them after a start. So nothing in
//! memory has to survive a crash.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use siding_store::{BlobId, BlobPin, NodeId, ScopeId, ScopeSet, Snapshot};

use super::fetch::Priority;
use super::message::{Control, Role};
use super::records::{
    self, ARRIVED, Arrival, BACKUPS, CUSTODY, ROWLESS, Record, SPARED, STORED, Stage, WRITTEN,
    Writes,
};
use super::reference::Reference;
use super::rowless::{Rowless, forget_rowless};
use super::{Event, Exchange, State};
use crate::error::Result;

/// How many blobs are examined in one call, so that offers are answered during a long scan.
const SCAN_STEP: usize = 2048;
/// A node that lacks more blobs than this finds the others in a later scan.
const MAX_WANTS: usize = 1 << 15;
/// While anything is wanted or offered, it is looked over this often.
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);
/// The longest that a blob which nobody could supply goes without being asked for again.
const LONGEST_REST_REVIEWS: u32 = 128;
/// A blob that was fetched for a peer is kept for it for this many reviews.
const RELAY_LIFE_REVIEWS: u32 = 12;
/// How soon it is tried again to evict a blob that was in use.
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);
/// A node with copies to give up looks this often whether its disk needs the room. Another program may be filling it.
const ROOM_INTERVAL: Duration = Duration::from_secs(5);
/// How often a keeper is asked about the attachments whose rows have left this node's scopes.
const DEPARTED_INTERVAL: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct Chores {
    scan: Scan,
    /// The first blob that is missing and was not wanted, for lack of room. A scan goes on from it.
    first_skipped: Option<BlobId>,
    /// Whether wants that nobody could supply have been forgotten to make room for others.
    pub has_shed: bool,
    /// Whether scopes are being dropped, so that the marks of their attachments must stay.
    pub is_dropping: bool,
    /// The scopes that stay, from just before such a drop until it is over.
    pub keeps_only: Option<ScopeSet>,
    /// Whether the store was last seen to await a salvage, which makes keep files.
    awaits_salvage: bool,
    pub writes: Writes,
    /// The blobs whose cells in the global scope are to be erased: see `spared.rs`.
    pub spared: BTreeSet<BlobId>,
    /// The offered blobs whose receipts may be due once `writes` are committed.
    pub examined_offers: Vec<BlobPin>,
    /// The rowless files that this keeper has taken into custody, in order to leave.
    pub handed_over: BTreeSet<BlobId>,
    /// The attachments that a commit here has referred to without having their bytes.
    put_back: Vec<BlobId>,
    reviewed_at: Option<Instant>,
    reviews: u32,
    /// When those are next looked for, unless that has not been done since the start.
    departed_due: Option<Instant>,
    /// The count of backups when the offers were last answered.
    backups: u64,
    /// Whether a blob has arrived since the last review, which may then have to take back a loss.
    has_arrivals: bool,
    /// Attachments that several writes refer to. If the newest is overwritten, no event tells that
    /// the record is of a write which is gone, and no keeper gives a receipt for that.
    rewritten: BTreeSet<BlobId>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Scan {
    #[default]
    Due,
    After(Option<BlobId>),
    Done,
}

/// Why a blob is examined.
#[derive(Clone, Copy, PartialEq)]
enum Cause {
    /// A client's commit, with this number or a higher one, refers to it.
    Committed(u64),
    /// A client has brought its bytes, which may be the only copy.
    Resupplied,
    /// A peer's batch refers to it.
    Merged,
    /// A peer says that it can supply it.
    Offered,
    /// If it `had_row` and has none now, the row was deleted meanwhile, and is not yet to come.
    Arrived {
        from: NodeId,
        had_row: bool,
        is_for_rows: bool,
    },
    /// This other keeper has it.
    Copied(NodeId),
    Other,
}

impl Chores {
    pub(super) fn restart_scan(&mut self) {
        self.scan = Scan::Due;
    }

    /// Whether every blob that this node lacks and should have is among its wants, or nobody could supply it.
    pub(super) fn knows_all_wants(&self) -> bool {
        self.scan == Scan::Done && self.first_skipped.is_none()
    }
}

impl Exchange {
    /// Does what is due, which may take a while, and says when to call it again if nothing wakes
    /// it.
    pub fn tend(&self, now: Instant) -> Result<Option<Instant>> {
        let mut chores = self.chores.lock();
        self.examine_news(&mut chores)?;
        let backups = records::read(&self.store.snapshot(), BACKUPS)?.unwrap_or(0);
        let has_new_backup = std::mem::replace(&mut chores.backups, backups) != backups;
        let is_due =
            has_new_backup || (chores.reviewed_at).is_none_or(|at| now >= at + REVIEW_INTERVAL);
        self.review_excused(&mut chores, is_due)?;
        if is_due {
            chores.reviewed_at = Some(now);
            self.review(&mut chores, has_new_backup, now)?;
        }
        let put_back = std::mem::take(&mut chores.put_back);
        self.take_from_old_names(&mut chores, &put_back)?;
        self.give_receipts(&mut chores)?;
        if chores.scan == Scan::Done && (is_due || !self.state.lock().doubted_keepers.is_empty()) {
            self.review_keepers();
        }
        let is_keeper = self.state.lock().role.is_keeper;
        if !is_keeper
            && chores.scan == Scan::Done
            && chores.departed_due.is_none_or(|due| due <= now)
        {
            chores.departed_due = Some(now + DEPARTED_INTERVAL);
            self.find_departed()?;
        }
        self.evict_obsolete()?;
        let is_any_in_use = !is_keeper && self.evict()?;
        self.look_at_disk();

        self.forget_unsent(&mut chores)?;
        let offered = self.make_offers();
        let state = self.state.lock();
        let may_offer_in_vain = (chores.rewritten.iter())
            .any(|id| state.links.values().any(|it| it.offered.contains_key(id)));
        let mut links = state.links.values();
        let is_busy = !state.wants.is_empty()
            || may_offer_in_vain
            || state.has_ignored_receipt
            || links.any(|link| !link.offers.is_empty() || !link.relayed.is_empty());
        let has_copies = !is_keeper && state.custody.has_copies();
        let has_attachments = !is_keeper && state.custody.total_bytes > 0;
        drop(state);
        self.erase_spared(&mut chores)?;
        self.save_custody(&mut chores.writes)?;
        offered?;

        Ok(if chores.scan != Scan::Done {
            Some(now)
        } else if is_any_in_use {
            Some(now + EVICTION_INTERVAL)
        } else if is_busy
            || chores.has_arrivals
            || chores.has_shed
            || chores.first_skipped.is_some()
        {
            chores.reviewed_at.map(|at| at + REVIEW_INTERVAL)
        } else if has_copies {
            Some(now + ROOM_INTERVAL)
        } else {
            chores.departed_due.filter(|_| has_attachments)
        })
    }

    pub(super) fn look_at_disk(&self) {
        let is_nearly_full = self.store.is_disk_of_blobs_nearly_full();
        let mut state = self.state.lock();
        let was_nearly_full = std::mem::replace(&mut state.is_nearly_full, is_nearly_full);
        if is_nearly_full && !was_nearly_full && state.role.is_keeper {
            tracing::warn!(
                hint = "free some space; their authors keep them meanwhile",
                "the disk is nearly full, so no more attachments are fetched in the background"
            );
        }
    }

    /// Returns once every attachment that is in this node's custody is known to be.
    pub(super) fn catch_up(&self) -> Result<()> {
        let mut chores = self.chores.lock();
        loop {
            self.examine_news(&mut chores)?;
            if chores.scan == Scan::Done || self.state.lock().keeps_everything() {
                return Ok(());
            }
        }
    }

    /// Deals with all events, and takes a step of the scan.
    pub(super) fn examine_news(&self, chores: &mut Chores) -> Result<()> {
        let is_depot = self.is_depot(&self.store.node());
        let mut scopes = self.scopes_of(&self.store.node());
        if let Some(staying) = &chores.keeps_only {
            scopes = scopes.intersection(staying);
        }
        let awaits_salvage = self.store.needs_salvage();
        let mut state = self.state.lock();
        let is_keeper = is_depot && self.config.attachment_bytes.is_none() && !state.is_shut_out;
        state.is_depot = is_depot;
        if std::mem::replace(&mut state.scopes, scopes) != state.scopes && is_keeper {
            chores.scan = Scan::Due;
        }
        if std::mem::replace(&mut chores.awaits_salvage, awaits_salvage) && !awaits_salvage {
            chores.scan = Scan::Due;
            (state.wake_tender)();
        }
        if state.role.is_keeper != is_keeper {
            let role = Role {
                is_keeper,
                ..state.role
            };
            state.set_role(role);
            chores.scan = Scan::Due;
        }
        let events = std::mem::take(&mut state.events);
        let mut offered = BTreeSet::new();
        for link in state.links.values_mut() {
            offered.append(&mut link.new_offers);
        }
        drop(state);

        // After an error some events are lost, and a scan makes up for them.
        let scan = std::mem::replace(&mut chores.scan, Scan::Due);
        let mut has_overflowed = false;
        let mut arrivals = Vec::<BlobPin>::new();
        // A delete and its undo can come in one merge, and no event tells of the delete.
        if (events.iter()).any(|it| matches!(it, Event::Referenced(it) if it.commit.is_none())) {
            let owed = self.state.lock().custody.owed.clone();
            self.examine_unreferenced(chores, owed)?;
        }
        for event in events {
            match event {
                Event::Referenced(references) => {
                    let cause = match references.commit {
                        Some(number) => Cause::Committed(number),
                        None if references.is_resupply => Cause::Resupplied,
                        None => Cause::Merged,
                    };
                    for id in references.ids {
                        self.examine(chores, id, cause)?;
                    }
                    has_overflowed |= references.has_more;
                }
                Event::Arrived {
                    pin,
                    from,
                    had_row,
                    is_for_rows,
                } => {
                    self.examine(
                        chores,
                        pin.id(),
                        Cause::Arrived {
                            from,
                            had_row,
                            is_for_rows,
                        },
                    )?;
                    arrivals.push(pin);
                }
                Event::Copied(id, keeper) => self.examine(chores, id, Cause::Copied(keeper))?,
                Event::Withdrawn => {
                    let state = self.state.lock();
                    let in_custody = &state.custody.owed | &state.custody.reached;
                    drop(state);
                    self.examine_unreferenced(chores, in_custody)?
                }
                Event::Damaged(id) | Event::Changed(id) => {
                    self.examine(chores, id, Cause::Other)?
                }
                Event::Used(id, used_at) => {
                    let custody = &mut self.state.lock().custody;
                    if let Some(record) = custody.get(id) {
                        custody.set(id, Some(Record { used_at, ..record }));
                    }
                }
                Event::Abandoned(id) => {
                    arrivals.retain(|pin| pin.id() != id);
                    self.state.lock().advance(id);
                    chores.writes.delete(records::key(ARRIVED, id));
                    let is_unused = || {
                        let snapshot = self.store.snapshot();
                        self.store
                            .blobs()
                            .is_in_any_snapshot(&id)
                            .is_ok_and(|it| !it)
                            && records::is_held(&snapshot, id).is_ok_and(|it| !it)
                            && [CUSTODY, WRITTEN, STORED, ROWLESS]
                                .into_iter()
                                .all(|prefix| {
                                    matches!(snapshot.local(&records::key(prefix, id)), Ok(None))
                                })
                    };
                    self.store.blobs().evict_if(&id, &is_unused)?;
                }
            }
        }
        for id in offered {
            self.examine(chores, id, Cause::Offered)?;
        }
        let scan = self.scan(chores, scan)?;
        if !has_overflowed {
            chores.scan = scan;
        }
        if !arrivals.is_empty() {
            chores.has_arrivals = true;
            // Before their pins go. A full disk must not keep `undelivered` from answering.
            _ = chores.writes.commit(&self.store);
        }
        self.give_receipts(chores)
    }

    /// Examines those of `ids` that no row refers to any more.
    pub(super) fn examine_unreferenced(
        &self,
        chores: &mut Chores,
        ids: BTreeSet<BlobId>,
    ) -> Result<()> {
        let snapshot = self.store.snapshot();
        for id in ids {
            if !snapshot.refers_to(&id)? {
                self.examine(chores, id, Cause::Other)?;
            }
        }
        Ok(())
    }

    /// Takes a step of the scan, and says how it then stands.
    fn scan(&self, chores: &mut Chores, scan: Scan) -> Result<Scan> {
        let snapshot = self.store.snapshot();
        match scan {
            Scan::Due => {
                chores.first_skipped = None;
                chores.has_shed = false;
                chores.spared.extend(records::list(&snapshot, SPARED)?);
                // Those of a scope that it no longer keeps are in its custody.
                if !self.state.lock().keeps_everything() {
                    self.find_rowless(chores)?;
                }
                let mut recorded = BTreeSet::from_iter(self.store.blobs().kept()?);
                for prefix in [CUSTODY, WRITTEN, ARRIVED, ROWLESS] {
                    recorded.extend(records::list(&snapshot, prefix)?);
                }
                for id in recorded {
                    self.examine(chores, id, Cause::Other)?;
                }
                self.scan(chores, Scan::After(None))
            }
            Scan::After(start) => {
                let state = self.state.lock();
                let is_keeper = state.role.is_keeper;
                // Only its row tells whether a blob is of a scope that this keeper is giving up.
                let is_leaving = is_keeper && !state.scopes.includes(snapshot.holdings());
                drop(state);
                let mut last = None;
                for (index, blob) in snapshot.blobs(start).enumerate() {
                    if index == SCAN_STEP {
                        return Ok(Scan::After(last));
                    }
                    let (id, is_attachment) = blob?;
                    if is_keeper
                        && !is_leaving
                        && chores.first_skipped.is_some_and(|first| first <= id)
                    {
                        break;
                    }
                    last = Some(id);
                    // Most are as they should be, and their rows need not be read.
                    let belongs_here = is_keeper || !is_attachment;
                    if is_leaving || self.store.blobs().has(&id) != belongs_here {
                        self.examine(chores, id, Cause::Other)?;
                    } else if is_keeper && is_attachment {
                        // It may have come with a seed, or just before a crash.
                        chores.writes.put(records::key(STORED, id), &());
                    }
                }
                Ok(Scan::Done)
            }
            Scan::Done => Ok(Scan::Done),
        }
    }

    /// Brings all that is known of one blob into line with the store.
    fn examine(&self, chores: &mut Chores, id: BlobId, cause: Cause) -> Result<()> {
        // A receipt must not be given for a file that the collector is just removing.
        let pin = self.store.blobs().pin(id);
        let snapshot = self.store.snapshot();
        let reference = Reference::find(&snapshot, id)?;
        let reference = reference.as_ref();
        let mut came_early =
            self.record_arrival(chores, &snapshot, id, reference.is_some(), cause)?;
        let mut stored = self.stored_record(&snapshot, id)?;
        let is_written = snapshot.local(&records::key(WRITTEN, id))?.is_some();
        let commit = match cause {
            Cause::Committed(number) => Some(number),
            _ => None,
        };
        let (mut orphan, mut is_needed_without_row) = (None, false);
        let known_before = self.state.lock().custody.get_or(id, stored);
        if let Some(reference) = reference {
            if reference.scopes.contains(&ScopeId::GLOBAL) {
                self.note_if_spared(chores, &snapshot, id)?;
            } else if reference.is_attachment {
                stored = stored.or(self.inherit(&snapshot, id)?);
            }
            if reference.is_attachment && stored.is_none() {
                stored = self.copy_orphan(id, reference);
            }
            if Rowless::read(&snapshot, id)?.is_some() {
                came_early = true;
                forget_rowless(chores, id);
            }
        } else {
            orphan = self.follow_file(chores, &snapshot, id, (known_before, commit))?;
            is_needed_without_row = self.examine_without_row(chores, &snapshot, id, cause)?;
        }

        let mut state = self.state.lock();
        let is_here = state.blobs.has(&id);
        let is_keeper = state.role.is_keeper;
        let is_kept = reference.is_some_and(|it| state.keeps(it));
        if !is_kept {
            chores.writes.delete(records::key(STORED, id));
        } else if is_here && reference.is_some_and(|it| it.is_attachment) {
            chores.writes.put(records::key(STORED, id), &());
        }
        let known = match cause {
            // What was known of its copies is void.
            Cause::Resupplied => Some(Record::of_unknown_write()),
            _ => state.custody.get_or(id, stored),
        };
        let record = match reference {
            _ if chores.is_dropping && known.is_some_and(|it| it.dropped_at.is_some()) => known,
            Some(reference) if reference.is_attachment && !is_kept => {
                self.record_for(reference, known, is_here, cause)
            }
            Some(reference) if reference.is_attachment => {
                self.keepers_record_for(reference, known, cause)
            }
            Some(_) => None,
            // A receipt may have come meanwhile. If that is undone here, it is asked for again.
            None => orphan,
        };
        if record.is_some() || known.is_some() || is_written {
            state.custody.set(id, record);
        }
        // The same bytes may once have been an ordinary value, whose offer would stand in the way of this one's.
        if record.is_some_and(|it| !it.stage.is_safe()) {
            state.custody.missed.remove(&id);
        }
        if is_kept {
            state.custody.reached.remove(&id);
        }
        if (state.custody.file_keys.get(&id)).is_some_and(|key| key.is_some() != is_here) {
            state.custody.file_keys.remove(&id);
        }
        if let Some(reference) = reference.filter(|_| record.is_some()) {
            state.custody.dots.insert(id, reference.dot);
        }
        if record.is_some() && reference.is_some_and(|it| it.has_older_write) {
            chores.rewritten.insert(id);
        } else {
            chores.rewritten.remove(&id);
        }

        let has_offer = state.is_offered(id);
        let pin = (is_keeper && has_offer).then_some(pin);
        let priority = match reference {
            Some(reference) if !reference.is_attachment => Some(Priority::Rows),
            Some(it) if state.seeks(it) || (is_kept && has_offer) || record.is_some() => {
                Some(Priority::Background)
            }
            None if is_needed_without_row => Some(Priority::Background),
            _ => None,
        };
        // What a change has just brought goes ahead of what a scan may find again.
        let limit = if cause == Cause::Other { 1 } else { 2 } * MAX_WANTS;
        let is_offered = cause == Cause::Offered || has_offer;
        let has_room = is_offered || state.wants.len() < limit;
        let was_wanted = state.wants.contains_key(&id);
        if !is_here && commit.is_some() && priority.is_some() {
            chores.put_back.push(id);
            (state.wake_tender)();
        }
        if is_here {
            // A client may have written a lost value again.
            chores.has_arrivals |= was_wanted;
            state.finish(id, None);
        } else if was_wanted || (priority.is_some() && has_room) {
            let earlier = std::mem::replace(&mut state.want(id, reference).own_priority, priority);
            state.advance(id);
            if earlier == Some(Priority::Rows) && reference.is_none() {
                // Its row may have left this node's scopes. After an error the collector sees to it.
                _ = state.blobs.discard_partial(&id);
            }
        } else if priority.is_some() {
            chores.first_skipped = Some(chores.first_skipped.map_or(id, |first| first.min(id)));
        }
        if !is_keeper {
            return Ok(());
        }
        // Keepers do not ask each other twice, so they must hear of one that came before its row too.
        let is_news = reference.is_some_and(|reference| {
            matches!(cause, Cause::Arrived { .. })
                || ((came_early || was_wanted) && reference.is_attachment)
        });
        if let Some(reference) = reference.filter(|_| is_news && is_here && is_kept) {
            for link in state.links.values_mut() {
                if link.role.is_keeper && link.holds_any(&reference.scopes) {
                    link.send(Control::Has { blob: id, is_here });
                }
            }
        }
        chores.examined_offers.extend(pin);
        Ok(())
    }

    /// A keeper's part for a blob that no row refers to: passes its bytes on to the names that rows do refer to, and
    /// takes it if it is offered. Tells whether it must be fetched for either.
    fn examine_without_row(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
        cause: Cause,
    ) -> Result<bool> {
        let is_here = self.store.blobs().has(&id);
        let lacking_heir = self.lacking_heir(snapshot, id)?;
        if let Some(heir) = lacking_heir.filter(|_| is_here) {
            self.store.blobs().copy(id, heir.row)?;
            self.examine(chores, heir, Cause::Other)?;
        }
        let state = self.state.lock();
        let is_old_name = state.wants.get(&id).is_some_and(|it| it.is_old_name);
        let (is_keeper, is_offered) = (state.role.is_keeper, state.is_offered(id));
        drop(state);
        if !is_keeper {
            return Ok(lacking_heir.is_some());
        }
        let is_for_undo = matches!(
            cause,
            Cause::Arrived {
                is_for_rows: false,
                ..
            }
        );
        if is_here && (is_offered || is_for_undo) {
            for new in self.give_new_names(id) {
                if self.store.snapshot().refers_to(&new)? {
                    self.examine(chores, new, Cause::Other)?;
                }
            }
        }
        let is_taken = is_offered && self.take_rowless(chores, snapshot, id)?;
        Ok(lacking_heir.is_some() || is_taken || (is_old_name && self.is_awaited_anew(id)))
    }

    /// Supplies those of the `missing` attachments that are here under old names, and asks for the others by those names.
    fn take_from_old_names(&self, chores: &mut Chores, missing: &[BlobId]) -> Result<()> {
        self.seek_old_names(&self.store.snapshot(), missing)?;
        // No event tells of a file that has turned up.
        for id in missing {
            if self.store.blobs().has(id) {
                self.examine(chores, *id, Cause::Other)?;
            }
        }
        Ok(())
    }

    /// Keeps a blob that came before its row through restarts and new rounds, until the row is
    /// here. Tells whether it had been kept so.
    fn record_arrival(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
        is_referenced: bool,
        cause: Cause,
    ) -> Result<bool> {
        let key = records::key(ARRIVED, id);
        let arrival = records::read(snapshot, &key)?;
        if is_referenced || cause == Cause::Merged {
            chores.writes.delete(key);
        } else if let Cause::Arrived {
            from,
            had_row: false,
            is_for_rows: true,
        } = cause
        {
            let at = self.wall_clock();
            chores.writes.put(key, &Arrival { at, from });
        } else if arrival.is_some_and(|arrival| self.has_expired(arrival)) {
            chores.writes.delete(key);
        }
        Ok(arrival.is_some())
    }

    /// A keeper records only which other keeper has an attachment of its own. It needs to know that
    /// if it is ever shut out, and can then ask nobody.
    fn keepers_record_for(
        &self,
        reference: &Reference,
        known: Option<Record>,
        cause: Cause,
    ) -> Option<Record> {
        let known = known.filter(|record| record.version == reference.version);
        let keeper = match (cause, known.and_then(|record| record.stage.first_keeper())) {
            (Cause::Copied(keeper), _) | (_, Some(keeper)) => keeper,
            _ => return None,
        };
        (reference.author == Some(self.store.node())).then(|| Record {
            version: reference.version,
            stage: Stage::Reached(keeper),
            commit: Some(0),
            dropped_at: None,
            used_at: self.wall_clock(),
        })
    }

    /// The record that an attachment should have on a node that is no keeper.
    fn record_for(
        &self,
        reference: &Reference,
        known: Option<Record>,
        is_here: bool,
        cause: Cause,
    ) -> Option<Record> {
        let commit = match cause {
            Cause::Committed(number) => Some(number),
            _ if reference.author == Some(self.store.node()) => Some(0),
            _ => None,
        };
        match known {
            // One that was damaged while in custody is still owed.
            Some(record) if !is_here && record.stage.is_safe() => None,
            Some(record) if record.version == reference.version => Some(Record {
                dropped_at: None,
                ..record
            }),
            None if !is_here => None,
            _ => {
                // Bytes that came ahead of their row were not fetched for a reader. They may be
                // those of a strict commit, whose writer counts on this copy.
                let was_fetched =
                    matches!(cause, Cause::Arrived { had_row: true, .. }) && known.is_none();
                let owed_before = known.filter(|record| !record.stage.is_safe());
                Some(Record {
                    version: reference.version,
                    stage: if was_fetched {
                        Stage::Released
                    } else {
                        Stage::Owed
                    },
                    commit: owed_before.and_then(|record| record.commit).or(commit),
                    dropped_at: None,
                    used_at: self.wall_clock(),
                })
            }
        }
    }

    /// Looks over what no event tells of: deleted rows, stalled links, backups and changed rights.
    fn review(&self, chores: &mut Chores, has_new_backup: bool, now: Instant) -> Result<()> {
        chores.reviews = chores.reviews.wrapping_add(1);
        let snapshot = self.store.snapshot();
        let mut doubtful = self.review_links(has_new_backup, now);

        let mut state = self.state.lock();
        let mut candidates = Vec::from_iter(state.custody.owed.iter().copied());
        if chores.reviews.is_multiple_of(LONGEST_REST_REVIEWS) {
            candidates = state.custody.ids();
        }
        let mut hopeless = Vec::new();
        for id in Vec::from_iter(state.wants.keys().copied()) {
            let can_be_had = state.wants[&id].has_live_supplier(&state.links);
            let want = state.wants.get_mut(&id).expect("only this one is changed");
            if want.own_priority.is_none() {
                state.advance(id);
            } else if can_be_had {
                want.hopeless_reviews = 0;
            } else {
                want.hopeless_reviews += 1;
                hopeless.push(id);
            }
        }
        candidates.extend(&chores.rewritten);
        let is_keeper = state.role.is_keeper;
        let custody = &state.custody;
        chores.rewritten.retain(|id| custody.get(*id).is_some());
        drop(state);

        self.take_from_old_names(chores, &hopeless)?;
        if chores.reviews.is_multiple_of(LONGEST_REST_REVIEWS) {
            doubtful.extend(records::list(&snapshot, ROWLESS)?);
        }
        candidates.extend(&hopeless);
        for id in candidates {
            let is_stale = chores.rewritten.contains(&id) && self.is_stale(&snapshot, id)?;
            if is_stale || !snapshot.refers_to(&id)? {
                doubtful.push(id);
            }
        }
        for id in doubtful {
            self.examine(chores, id, Cause::Other)?;
        }
        chores.has_arrivals = false;
        if is_keeper {
            self.review_losses(&hopeless)?;
        }
        self.ask_again(&hopeless);
        self.resume_scan(chores, &hopeless);
        Ok(())
    }

    /// Whether an attachment's record is of another write than the newest that refers to it.
    fn is_stale(&self, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        let reference = Reference::find(snapshot, id)?;
        let record = self.state.lock().custody.get(id);
        Ok(record.map(|it| it.version) != reference.map(|it| it.version))
    }

    /// Goes on to the missing blobs that there was no room for. The `hopeless` ones make way, or a
    /// tablet that never supplies what it refers to could keep all others from being fetched.
    fn resume_scan(&self, chores: &mut Chores, hopeless: &[BlobId]) {
        if chores.scan != Scan::Done {
            return;
        }
        let Some(first) = chores.first_skipped else {
            if chores.has_shed && chores.reviews.is_multiple_of(LONGEST_REST_REVIEWS) {
                chores.scan = Scan::Due;
            }
            return;
        };
        let mut state = self.state.lock();
        for id in hopeless {
            if let Some(want) = state.wants.get_mut(id) {
                want.own_priority = None;
                state.advance(*id);
                chores.has_shed = true;
            }
        }
        if state.wants.len() < MAX_WANTS / 2 {
            let length = first.length - 1;
            chores.scan = Scan::After(Some(BlobId { length, ..first }));
            chores.first_skipped = None;
        }
    }

    /// Returns the offered blobs that may have a receipt due.
    fn review_links(&self, has_new_backup: bool, now: Instant) -> Vec<BlobId> {
        let mut state = self.state.lock();
        self.review_peers_scopes(&mut state);
        let must_offer_again = std::mem::take(&mut state.has_ignored_receipt);
        let (node, mut offered) = (state.node, Vec::new());
        for id in Vec::from_iter(state.links.keys().copied()) {
            if must_offer_again {
                state.link(id).offered.clear();
                state.pass_offers_to(id);
            }
            let link = state.link(id);
            link.is_over_quota = self.quotas.check(link.peer, &link.scopes, now).is_err();
            link.is_out_of_credit = self.is_out_of_credit(link, now);
            link.relayed.retain(|_, relayed| {
                relayed.idle_reviews += u32::from(relayed.fetch.is_done());
                relayed.idle_reviews < RELAY_LIFE_REVIEWS
            });
            for offer in link.offers.all() {
                if has_new_backup || offer.first_keeper != Some(node) {
                    offered.push(offer.blob);
                }
            }
            if !link.queue.is_empty() {
                (link.wake)();
            }
            if link.is_stalled(now) {
                state.pass_over(id, false);
            } else {
                state.contest_reads(id);
            }
        }
        // One that is wanted is examined when it arrives. Any other may have been overwritten
        // before its row came, and no event tells of that.
        offered.retain(|id| state.role.is_keeper && !state.wants.contains_key(id));
        offered
    }

    /// Brings each link's scopes up to date. They decide which peers are asked for a blob.
    pub(super) fn review_peers_scopes(&self, state: &mut State) {
        let role = state.role;
        for id in Vec::from_iter(state.links.keys().copied()) {
            let link = state.link(id);
            let scopes = self.scopes_of(&link.peer);
            let is_depot = self.is_depot(&link.peer);
            if (&scopes, is_depot) != (&link.scopes, link.is_depot) {
                (link.scopes, link.is_depot) = (scopes, is_depot);
                // The peer may have heard of its scopes first, and was then neither believed nor
                // served. Hearing this node's role makes it ask again.
                link.role.is_keeper = link.claims_to_keep && is_depot;
                link.send(Control::Role(role));
                state.meet(id);
            }
        }
    }

    /// Asks again, less and less often, for blobs that nobody could supply. The peer may not have
    /// had the row yet, or may since have met a node that has the blob. Keepers say when they get
    /// one.
    fn ask_again(&self, hopeless: &[BlobId]) {
        let state = &mut *self.state.lock();
        for id in hopeless {
            let Some(want) = state.wants.get(id) else {
                continue;
            };
            let reviews = want.hopeless_reviews;
            if reviews.is_power_of_two() || reviews.is_multiple_of(LONGEST_REST_REVIEWS) {
                state.repeat_question(*id);
            }
        }
    }
}
