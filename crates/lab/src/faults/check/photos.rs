//! Photographs: a read gives the bytes that were committed, none is lost, and deleted ones are freed.
//!
//! Each change of a photograph leaves a mark like any transaction, so the other modules see to it
//! that the change itself lasts. This one ties the rows to the marks, and the bytes to the rows.

use std::collections::{BTreeMap, BTreeSet};

use super::{Fate, History, Promise, Verdict};
use crate::faults::machines::{DEPOTS, LOSABLE_DEPOT};
use crate::faults::photos::{
    Action, Content, Photo, PhotoChange, SHARED_CONTENTS, Viewing, length_of,
};
use crate::faults::record::{Event, Id, Micros, Read, Write};

/// For each row, the transactions that may have changed it.
type Changes<'a> = BTreeMap<Id, Vec<&'a Write>>;

struct Check<'a> {
    history: &'a History<'a>,
    changes: Changes<'a>,
    verdict: &'a mut Verdict,
}

pub fn check(history: &History<'_>, verdict: &mut Verdict) {
    let mut changes = Changes::new();
    for event in history.events {
        if let Event::Write(write) = event
            && let Some(change) = write.photo
            && write.fate() != Fate::Refused
        {
            changes.entry(change.made).or_default().push(write);
            verdict.tally("photo-changes", 1);
        }
    }
    let mut check = Check {
        history,
        changes,
        verdict,
    };
    for event in history.events {
        match event {
            Event::Read(read) => {
                check.rows(read);
                check.listed_losses(read);
                check.listed_updates(read);
            }
            Event::Viewing(viewing) => check.viewing(viewing),
            Event::Attachments(read) => check.kept_by_depot(read),
            Event::Viewed(read) => check.all_viewed(read),
            Event::ForgottenPhoto { node, at, table } => {
                let place = history.place(*node, *at);
                let how =
                    format!("{place} has forgotten the only copy of the attachment in {table}");
                check.verdict.violate(Promise::PhotosKept, how);
            }
            Event::NotInBackup { node, at, photo } => {
                let how = format!(
                    "{} has a backup without {photo:?}",
                    history.place(*node, *at)
                );
                check.verdict.violate(Promise::PhotosKept, how);
            }
            Event::Files { read, lengths } => check.freed(read, lengths),
            _ => {}
        }
    }
    check.copies();
}

/// The attachments that a node neither has nor lists as lost, or has and still lists.
pub fn unsettled(read: &Read) -> Vec<Photo> {
    let is_unsettled = |photo: &&Photo| {
        read.absent_photos.contains(&photo.made) != read.lists("incomplete", photo.made)
    };
    read.photos.iter().filter(is_unsettled).copied().collect()
}

/// Tells which old values may keep their files. An update that lost to a delete is listed with its
/// values, and a scope that a row has `moved` from keeps what was written there until the row is deleted.
/// After that it keeps only the values that the depot lists as lost updates.
pub fn kept_old_values(depot: &Read, moved: BTreeSet<Id>) -> impl Fn(&Photo) -> bool + use<> {
    let mut rows = BTreeSet::new();
    for photo in &depot.photos {
        rows.extend(moved.get(&photo.made));
    }
    for entry in &depot.conflicts {
        if entry.table == "photos" && entry.kind == "update_delete" {
            rows.insert(entry.made);
        }
    }
    let lost = depot.overwritten_photos.clone();
    move |photo| {
        rows.contains(&photo.made) || (moved.contains(&photo.made) && lost.contains(&photo.content))
    }
}

/// Those of the photographs that a node has `shown` which `read` neither shows nor lists as lost updates, are not exempt,
/// and still have a file with one of these `lengths`.
pub fn unfreed(
    shown: &BTreeSet<Photo>,
    read: &Read,
    is_exempt: impl Fn(&Photo) -> bool,
    lengths: &[u32],
) -> Vec<Photo> {
    let is_unfreed = |photo: &&Photo| {
        photo.content >= SHARED_CONTENTS
            && lengths.contains(&photo.length)
            && !read.photos.iter().any(|it| it.content == photo.content)
            && !read.overwritten_photos.contains(&photo.content)
            && !is_exempt(photo)
    };
    shown.iter().filter(is_unfreed).copied().collect()
}

impl Write {
    fn action(&self) -> Option<Action> {
        self.photo.map(|change| change.action)
    }

    fn puts(&self, wanted: Content) -> bool {
        matches!(self.action(), Some(Action::Put { content, .. }) if content == wanted)
    }

    fn replaces(&self, old: Content) -> bool {
        matches!(self.action(), Some(Action::Put { replaced, .. }) if replaced == Some(old))
    }
}

impl<'a> Check<'a> {
    fn violate(&mut self, promise: Promise, read: &Read, how: String) {
        let place = self.history.place(read.node, read.start);
        self.verdict.violate(promise, format!("{place}: {how}"));
    }

    /// The transactions that wrote these bytes in this row. There is one, unless the content is shared.
    fn authors(&self, photo: Photo) -> Vec<&'a Write> {
        let changes = self.changes.get(&photo.made).into_iter().flatten();
        changes
            .filter(|it| it.puts(photo.content))
            .copied()
            .collect()
    }

    /// The rows must be those that the snapshot's own transactions leave.
    fn rows(&mut self, read: &Read) {
        let (member, visible) = (self.history.member_at(read), read.visible());
        let mut problems = Vec::new();
        let mut found = BTreeMap::new();
        for photo in &read.photos {
            let is_repeated = found.insert(photo.made, photo).is_some();
            if is_repeated
                || !member.holds(photo.region)
                || photo.length != length_of(photo.content)
                || self.authors(*photo).is_empty()
            {
                problems.push(format!("{photo:?} does not belong here"));
            }
        }
        for (made, changes) in &self.changes {
            // A tablet lacks the marks of what happened to a row while it was elsewhere.
            let has_moved = changes.iter().any(|it| it.action() == Some(Action::Move));
            if has_moved && !member.holds_everything() {
                continue;
            }
            let here = Vec::from_iter(changes.iter().filter(|it| visible.contains(it.id)));
            let is_deleted = here.iter().any(|it| it.action() == Some(Action::Delete));
            let photo = found.get(made);
            if photo.is_some() != (visible.contains(*made) && !is_deleted) {
                problems.push(format!("the row of photograph {made} is {photo:?}"));
            } else if let Some(photo) = photo {
                let is_stale = photo.content >= SHARED_CONTENTS
                    && here.iter().any(|it| it.replaces(photo.content));
                if is_stale || !here.iter().any(|it| it.puts(photo.content)) {
                    problems.push(format!("{photo:?} is not what the marks say"));
                }
            }
        }
        for problem in problems {
            self.violate(Promise::WholeTransactions, read, problem);
        }
    }

    /// An attachment is taken for lost only once its author is gone, or something with its key lacks it.
    fn listed_losses(&mut self, read: &Read) {
        let history = self.history;
        for entry in read.conflicts.iter().filter(|entry| entry.is_lost_photo()) {
            let mut changes = self.changes.get(&entry.made).into_iter().flatten();
            let may_seem_lost = |write: &&Write| {
                history.events.iter().any(|event| match *event {
                    Event::Clone { node, original } => [node, original].contains(&write.node),
                    Event::Rewind { node, at, .. } => node == write.node && at < read.end,
                    Event::Fault { node, at, ref name } => {
                        node == write.node && name == "revoke" && at < read.end
                    }
                    Event::Release { at } => at < read.end,
                    Event::SpoiltPhoto { content, at, .. } => write.puts(content) && at < read.end,
                    _ => false,
                })
            };
            if !changes.any(may_seem_lost) {
                let how = format!("photograph {} is listed as lost", entry.made);
                self.violate(Promise::ConflictsListed, read, how);
            }
        }
    }

    /// A row is listed as `update_delete` only if it was both updated and deleted.
    fn listed_updates(&mut self, read: &Read) {
        for entry in &read.conflicts {
            // An update that comes after its row was collected may be listed without its key.
            if entry.table != "photos" || entry.kind != "update_delete" || entry.made == 0 {
                continue;
            }
            let changes = self.changes.get(&entry.made).map_or(&[][..], Vec::as_slice);
            let is_delete = |write: &&Write| write.action() == Some(Action::Delete);
            let is_update = |write: &&Write| write.id != entry.made && !is_delete(write);
            if !changes.iter().any(is_delete) || !changes.iter().any(is_update) {
                let how = format!("photograph {} is listed as deleted", entry.made);
                self.violate(Promise::ConflictsListed, read, how);
            }
        }
    }

    fn viewing(&mut self, viewing: &Viewing) {
        let (history, photo) = (self.history, viewing.photo);
        let place = history.place(viewing.node, viewing.end);
        let failure = match &viewing.outcome {
            Ok(found) => {
                self.verdict.tally("photos-viewed", 1);
                let is_same = |write: &&Write| matches!(write.action(), Some(Action::Put { digest, .. }) if digest == *found);
                if !self.authors(photo).iter().any(is_same) {
                    let how = format!("{place} gave other bytes for {photo:?}");
                    self.verdict.violate(Promise::PhotoBytes, how);
                }
                return;
            }
            Err(failure) => failure,
        };
        let span = (viewing.start, viewing.end);
        let is_allowed = match failure.code.as_deref() {
            Some("58P01") => photo.is_attachment,
            // A node whose disk is full has nowhere to put an attachment that it lacks.
            Some("53100") => photo.is_attachment,
            // A damaged database does not excuse a missing file.
            Some("XX001") if failure.message.contains("large value") => {
                self.is_spoilt(photo, viewing.end)
            }
            _ => history.excuses(viewing.node, span, failure, false),
        };
        self.verdict.tally("photos-unavailable", 1);
        if !is_allowed {
            let how = format!("{place} gave {failure:?} for {photo:?}");
            self.verdict.violate(Promise::PhotoBytes, how);
        }
    }

    /// Whether some file of it had been spoilt by then. A seed can pass the lack on to another node.
    fn is_spoilt(&self, photo: Photo, by: Micros) -> bool {
        self.history.events.iter().any(|event| {
            matches!(*event, Event::SpoiltPhoto { content, at, .. } if content == photo.content && at < by)
        })
    }

    /// In the end each node that holds everything has every attachment, unless it may be lost and is listed.
    fn kept_by_depot(&mut self, read: &Read) {
        for photo in unsettled(read) {
            let how = if read.absent_photos.contains(&photo.made) {
                format!("{photo:?} is neither here nor listed as lost")
            } else {
                format!("{photo:?} is here, and listed as lost")
            };
            self.violate(Promise::PhotosKept, read, how);
        }
        for photo in &read.photos {
            if !read.absent_photos.contains(&photo.made) {
                continue;
            }
            self.verdict.tally("photos-lost", u64::from(read.node == 0));
            if !self.may_be_lost(*photo) {
                let authors = self.authors(*photo);
                let names = Vec::from_iter(authors.iter().map(|it| self.history.describe(it.id)));
                let how = format!("{photo:?}, from {names:?}, is lost");
                self.violate(Promise::PhotosKept, read, how);
            }
        }
    }

    /// In the end each node gives the bytes of all that it shows, but for those that may be lost.
    fn all_viewed(&mut self, read: &Read) {
        let mut viewed = BTreeSet::new();
        for event in self.history.events {
            if let Event::Viewing(viewing) = event
                && viewing.node == read.node
                && viewing.outcome.is_ok()
                && viewing.start > self.history.ended_at
            {
                viewed.insert(viewing.photo);
            }
        }
        for photo in read.photos.iter().filter(|it| !viewed.contains(it)) {
            if !read.lists("incomplete", photo.made) || !self.may_be_lost(*photo) {
                let how = format!("{photo:?} cannot be read in the end");
                self.violate(Promise::PhotosKept, read, how);
            }
        }
    }

    /// Whether each copy that the fleet owed may have been thrown away. If two transactions wrote the
    /// same bytes to the row, either one's node may have kept them, unless it saw them overwritten.
    fn may_be_lost(&self, photo: Photo) -> bool {
        let authors = self.authors(photo);
        photo.is_attachment && authors.iter().any(|write| self.may_have_lost(write))
    }

    fn may_have_lost(&self, write: &Write) -> bool {
        let history = self.history;
        let member = &history.members[write.node];
        if member.quorum > 0 && write.fate() == Fate::Acknowledged {
            return false;
        }
        let is_forgotten_by_author = history.has_forgotten(write.node, (write.start, write.end));
        let Some(delivered_at) = self.delivered_at(write) else {
            return is_forgotten_by_author
                || self.may_lose_with_log(write)
                || self.may_lose_with_backup(write);
        };
        // The depot that has it may be the one that can lose its folder, also by way of a mate.
        let may_be_losable = member.depots.iter().any(|peer| *peer >= LOSABLE_DEPOT);
        let is_forgotten_by_depot =
            may_be_losable && history.has_forgotten(LOSABLE_DEPOT, (write.start, delivered_at));
        (is_forgotten_by_author && is_forgotten_by_depot) || self.may_lose_with_backup(write)
    }

    /// An author frees what it has replaced or deleted. If that change then goes with the end of its
    /// log, the row has its old value again, and the file stays gone.
    fn may_lose_with_log(&self, write: &Write) -> bool {
        let Some(Action::Put { content, .. }) = write.action() else {
            return false;
        };
        let frees = |later: &&&Write| {
            later.node == write.node
                && (later.replaces(content) || later.action() == Some(Action::Delete))
        };
        let is_cut_off = |later: &&Write| {
            self.history.events.iter().any(|event| {
                matches!(*event, Event::Rewind { node, to, at, is_copy: false }
                    if node == later.node && to <= later.end && later.start <= at)
            })
        };
        let row = write.photo.and_then(|it| self.changes.get(&it.made));
        row.into_iter().flatten().filter(frees).any(is_cut_off)
    }

    /// One depot and its backup count as two copies, and a run may throw both away.
    fn may_lose_with_backup(&self, write: &Write) -> bool {
        let mut is_in_backup = false;
        for event in self.history.events {
            match *event {
                Event::BackedUp { node, at } if node == LOSABLE_DEPOT && at > write.start => {
                    is_in_backup = true;
                }
                Event::Rewind { node, to: 0, .. } if node == LOSABLE_DEPOT && is_in_backup => {
                    return true;
                }
                _ => {}
            }
        }
        false
    }

    /// When the tablet first said, with the folder that had the write, that all had reached a depot.
    fn delivered_at(&self, write: &Write) -> Option<Micros> {
        let history = self.history;
        if history.members[write.node].depots.is_empty() || write.fate() != Fate::Acknowledged {
            return None;
        }
        let is_after = |node: usize, start: Micros| node == write.node && start > write.end;
        let ends = history.events.iter().filter_map(|event| match *event {
            Event::Read(ref read) if read.has_reached_depot && is_after(read.node, read.start) => {
                Some(read.end)
            }
            Event::Delivered { node, start, end } if is_after(node, start) => Some(end),
            _ => None,
        });
        let end = ends.min()?;
        let is_rewound =
            |&(node, (_, at)): &_| node == write.node && (write.start..end).contains(&at);
        (!history.rewinds.iter().any(is_rewound)).then_some(end)
    }

    /// After a strict commit, and after `siding.reached_depot()`, the next reads on the depots must
    /// show that enough of them have the attachment.
    fn copies(&mut self) {
        let history = self.history;
        for write in self.changes.values().flatten() {
            let member = &history.members[write.node];
            let Some(Action::Put { content, .. }) = write.action() else {
                continue;
            };
            let (promise, since, witnesses, needed) = match self.delivered_at(write) {
                Some(at) => (Promise::ReachedDepot, at, (0..DEPOTS).collect(), 1),
                None if member.quorum > 0 && write.fate() == Fate::Acknowledged => {
                    let guarantors = member.guarantors.clone();
                    (Promise::StrictCopies, write.end, guarantors, member.quorum)
                }
                None => continue,
            };
            let may_have = |node: &&usize| !self.lacks_next(**node, write, content, since);
            if witnesses.iter().filter(may_have).count() < needed {
                let name = history.describe(write.id);
                let how = format!("too few depots have the attachment of {name}");
                self.verdict.violate(promise, how);
            }
        }
    }

    /// Whether the node's first read after `at` shows the row that `write` left, without its bytes.
    fn lacks_next(&self, node: usize, write: &Write, content: Content, at: Micros) -> bool {
        let reads = &self.history.reads[node];
        let Some(read) = reads.iter().find(|read| read.start > at) else {
            return false;
        };
        let is_written = |photo: &&Photo| {
            photo.content == content && write.photo.is_some_and(|it| it.made == photo.made)
        };
        read.photos.iter().find(is_written).is_some_and(|photo| {
            read.absent_photos.contains(&photo.made)
                && self.authors(*photo).len() == 1
                && !self.is_spoilt(*photo, read.end)
                && !self.history.has_forgotten(node, (write.start, read.end))
        })
    }

    fn freed(&mut self, last: &Read, lengths: &[u32]) {
        let mut shown = BTreeSet::new();
        for read in &self.history.reads[last.node] {
            shown.extend(&read.photos);
        }
        let is_stray = |length: &&u32| !last.photos.iter().any(|it| it.length == **length);
        let strays = lengths.iter().filter(is_stray).count();
        self.verdict.tally("files-without-rows", strays as u64);
        let mut moved = BTreeSet::new();
        for write in self.history.writes.values() {
            moved.extend(write.photo.and_then(PhotoChange::moved_row));
        }
        let depot = self.history.reads[0].last();
        let kept = depot.map(|it| kept_old_values(it, moved));
        let is_exempt = |photo: &Photo| kept.as_ref().is_some_and(|is_kept| is_kept(photo));
        for photo in unfreed(&shown, last, is_exempt, lengths) {
            let how = format!("{photo:?} is gone, and its file is not");
            self.violate(Promise::PhotosFreed, last, how);
        }
    }
}
