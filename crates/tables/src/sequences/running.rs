//! One sequence during one run of a node: its counter, and how far that is saved and marked.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use siding_members::{Member, Roster, SLOTS};
use siding_store::{Draft, RowId, RowKey, ScopeId, Snapshot, Store, TableId};
use siding_values::Result;

use super::counter::{Anchor, Counter, Node, REMEDY};
use super::lanes::{Lanes, Place};
use super::{Subject, anchor_key, decode, loans, read, write};
use crate::catalog::stored::to_bytes;
use crate::catalog::{Oid, Sequence};
use crate::errors::{from_members, from_store};

/// The store's table of marks, by sequence, seat and scope. A mark goes into a scope that its commit writes anyway,
/// so that it reaches the node's own depots and crew, and not the whole fleet.
const MARKS: TableId = TableId(18);

/// What the local keys of saved counters start with.
const COUNTERS: &[u8] = b"sequence/";

/// How many values a crash may cost: as in PostgreSQL at first, and more in a bulk load, which saves less often.
const SAVED_AHEAD: std::ops::RangeInclusive<u64> = 32..=8192;
const MARKED_AHEAD: std::ops::RangeInclusive<u64> = 8..=1024;

/// Two clones that each take `n` values collide with a chance of `n` in half of this.
const LEAP_MAX: Place = 1 << 31;

/// How long after a plea a statement that has no value waits for the answer, and when the plea is made again.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
const PLEA_INTERVAL: Duration = Duration::from_secs(10);

/// A counter on disk. The values that may have been taken since are passed over when it is read.
#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    /// Counts the runs of the node that have used the sequence.
    run: u64,
    turns: u64,
    /// How many values the run had taken.
    taken: u64,
    ahead: u64,
    /// See [`Snapshot::replacement`].
    replacement: u64,
    /// Whether the run is known to have gone on after this.
    is_outlived: bool,
    counter: Counter,
}

/// Records that the run of each saved counter went on after it.
pub(crate) fn note_restored(store: &Store) -> Result<()> {
    let snapshot = store.snapshot();
    let mut draft = store.draft(&snapshot);
    for found in snapshot
        .locals(COUNTERS)
        .decoded(|key, value| Ok((key.to_vec(), decode::<Saved>(value))))
    {
        let (key, saved) = found.map_err(from_store)?;
        draft.put_local(
            &key,
            &to_bytes(&Saved {
                is_outlived: true,
                ..saved?
            }),
        );
    }
    store.commit(draft).map(drop).map_err(from_store)
}

#[derive(Clone)]
pub(super) struct Running {
    pub counter: Counter,
    pub lanes: Lanes,
    /// `None` in no fleet, which counts as the founder does.
    member: Option<Member>,
    run: u64,
    replacement: u64,
    pub taken: u64,
    /// How many values may be taken before the counter must be saved again, and before a new mark is due.
    pub saved_until: u64,
    pub marked_until: u64,
    /// How often the values to come have become others than earlier marks say.
    pub turns: u64,
    /// The catalog's version that `lanes` is for, and the store's last merge when the anchor was read.
    catalog_version: Option<u64>,
    last_merge: Option<u64>,
    /// Whether the run began without a leap, because the node seemed to be alone.
    owes_leap: bool,
    pleaded_at: Option<Instant>,
}

impl Running {
    fn new(subject: Subject, snapshot: &Snapshot) -> Result<Self> {
        let (
            run,
            taken,
            saved_until,
            marked_until,
            turns,
            catalog_version,
            last_merge,
            owes_leap,
            pleaded_at,
        ) = Default::default();
        Ok(Self {
            counter: Counter::new(subject.sequence),
            lanes: subject.lanes(),
            member: Roster::new(snapshot).local().map_err(from_members)?,
            replacement: snapshot.replacement().map_err(from_store)?,
            run,
            taken,
            saved_until,
            marked_until,
            turns,
            catalog_version,
            last_merge,
            owes_leap,
            pleaded_at,
        })
    }

    /// For a sequence that is being created. A clone of this node may be creating it too.
    pub fn fresh(subject: Subject) -> Result<Self> {
        let mut running = Self::new(subject, &subject.store.snapshot())?;
        if running.seat() != 0 {
            running.leap(subject.sequence);
        }
        Ok(running)
    }

    pub fn load(subject: Subject, started_alone: bool) -> Result<Self> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let mut running = Self::new(subject, &snapshot)?;
        let local = snapshot
            .local(&running.local_key(oid))
            .map_err(from_store)?;
        let local: Option<Saved> = local.map(|bytes| decode(&bytes)).transpose()?;
        let is_doubtful =
            local.as_ref().map_or(0, |local| local.replacement) != running.replacement;
        let mut marks = Vec::new();
        for scope in snapshot.scopes().map_err(from_store)? {
            marks.extend(read::<Saved>(&snapshot, running.mark_key(oid, scope))?);
        }
        // A mark of the same run as a sound local record is only further ahead. One of a later run shows a lost future.
        marks.retain(|mark| {
            mark.counter
                .anchor
                .is_none_or(|anchor| anchor.is_plausible())
        });
        marks.retain(|mark| {
            is_doubtful
                || local
                    .as_ref()
                    .is_none_or(|local| local.is_outlived || mark.run > local.run)
        });
        let reach = |saved: &Saved| {
            (
                saved.run,
                saved.turns,
                saved.taken.saturating_add(saved.ahead),
            )
        };
        if let Some(saved) = marks.into_iter().chain(local).max_by_key(reach) {
            (running.counter, running.run) = (saved.counter, saved.run.saturating_add(1));
            for _ in 0..saved.ahead.min(*SAVED_AHEAD.end()) {
                // If the values run out, the client hears of it at its own call.
                running.count(subject).ok();
            }
        }
        let leaps = running.seat() != 0 || !started_alone || is_doubtful;
        running.owes_leap = !leaps;
        running.refresh(subject)?;
        if leaps {
            running.leap(subject.sequence);
        }
        Ok(running)
    }

    pub fn seat(&self) -> u64 {
        self.member.as_ref().map_or(0, |member| member.seat)
    }

    fn own_slot(&self) -> Option<u16> {
        self.member.as_ref().map_or(Some(0), |member| member.slot)
    }

    /// Where there are so many values, a node that has no slot shares one, and leaps to anywhere in it.
    fn slot(&self) -> Option<u16> {
        self.own_slot().or(self
            .lanes
            .is_wide()
            .then(|| (self.seat() % u64::from(SLOTS)) as u16))
    }

    fn leap(&mut self, sequence: &Sequence) {
        if let Some(slot) = self
            .slot()
            .filter(|_| self.lanes.is_wide() && !sequence.cycle)
        {
            let most = self
                .own_slot()
                .map_or((self.lanes.share(Some(slot)) / 2).into(), |_| LEAP_MAX);
            self.counter.leap(
                sequence,
                &self.lanes,
                (self.seat(), slot),
                rand::random_range(1..most),
            );
            self.turn();
        }
    }

    /// For when the values to come have changed, so that nothing which was saved or marked covers them.
    pub fn turn(&mut self) {
        (self.saved_until, self.marked_until, self.turns) =
            (self.taken, self.taken, self.turns + 1);
    }

    /// Takes in a changed definition, another node's `setval`, and loans.
    pub fn refresh(&mut self, subject: Subject) -> Result<()> {
        if self.catalog_version.replace(subject.catalog.version())
            != Some(subject.catalog.version())
            && let before = std::mem::replace(&mut self.lanes, subject.lanes())
            && before != self.lanes
        {
            self.turn();
            if self.own_slot().is_none() {
                self.leap(subject.sequence);
            }
        }
        let snapshot = subject.store.snapshot();
        if self.last_merge != Some(snapshot.last_merge()) {
            self.follow_anchor(subject, &snapshot)?;
            self.follow_fleet(subject, &Roster::new(&snapshot))?;
            if snapshot.row_count(loans::LOANS) > 0 {
                self.take_loans(subject, &snapshot)?;
            }
            self.last_merge = Some(snapshot.last_merge());
        }
        Ok(())
    }

    fn follow_anchor(&mut self, subject: Subject, snapshot: &Snapshot) -> Result<()> {
        let anchor: Option<Anchor> =
            read(snapshot, anchor_key(subject.sequence.oid))?.filter(Anchor::is_plausible);
        // A node that stopped just after a commit does not know that its news has been told.
        self.counter.has_news &= self.counter.anchor != anchor;
        if let Some(anchor) =
            anchor.filter(|_| !self.counter.has_news && self.counter.anchor != anchor)
        {
            self.counter.follow(anchor, &self.lanes);
            self.turn();
        }
        Ok(())
    }

    fn follow_fleet(&mut self, subject: Subject, roster: &Roster) -> Result<()> {
        // A node that started alone, and has peers that another run invited, may be a copy from before that run.
        if self.owes_leap && roster.is_larger_than(1) {
            if !roster
                .was_first_invite_by(&subject.store.writers())
                .map_err(from_members)?
            {
                self.leap(subject.sequence);
            }
            self.owes_leap = false;
        }
        if self.own_slot().is_none()
            && let Some(own) = roster.local().map_err(from_members)?
            && own.slot.is_some()
            && own.seat == self.seat()
        {
            self.member = Some(own);
            self.turn();
        }
        Ok(())
    }

    fn take_loans(&mut self, subject: Subject, snapshot: &Snapshot) -> Result<()> {
        let document = snapshot
            .document(loans::key(subject.sequence.oid, self.seat()))
            .map_err(from_store)?;
        for (id, loan) in loans::loans(&document) {
            if !self.counter.loans.contains(&id) {
                self.counter.loans.push(id);
                self.counter
                    .borrow(&loan.stretches, loan.anchor_id, &self.lanes);
                self.pleaded_at = None;
                self.turn();
            }
        }
        Ok(())
    }

    fn count(&mut self, subject: Subject) -> Result<i64> {
        let is_alone = || !Roster::new(&subject.store.snapshot()).is_larger_than(1);
        let node = Node {
            is_alone: &is_alone,
            ..self.node()
        };
        self.counter.next(subject.sequence, &self.lanes, node)
    }

    fn node(&self) -> Node<'static> {
        Node {
            seat: self.seat(),
            slot: self.slot(),
            is_alone: &|| false,
        }
    }

    /// The next value, and perhaps a warning for the client. `None` if there is none yet, but a loan may be on its way.
    pub fn next(&mut self, subject: Subject) -> Result<Option<(i64, Option<String>)>> {
        let mut warning = None;
        if self.taken >= self.saved_until {
            let ahead = (self.taken / 8).clamp(*SAVED_AHEAD.start(), *SAVED_AHEAD.end());
            self.save(subject, ahead)?;
            let left = self
                .left(subject)
                .filter(|left| *left < self.wanted() / 2 + ahead);
            left.into_iter()
                .try_for_each(|left| self.plead(subject, left))?;
            let name = &subject.sequence.name;
            warning = left
                .filter(|left| left.saturating_sub(ahead) < self.lanes.share(self.slot()) / 4)
                .map(|_| format!("this node has used three quarters of its share of sequence \"{name}\". {REMEDY}"));
        }
        let value = self.count(subject);
        if value.is_err() && self.left(subject) == Some(0) {
            self.plead(subject, 0)?;
            if self
                .pleaded_at
                .is_some_and(|at| at.elapsed() < ANSWER_PATIENCE)
            {
                return Ok(None);
            }
        }
        self.taken += u64::from(value.is_ok());
        value.map(|value| Some((value, warning)))
    }

    /// `None` where it does not matter, because nobody lends such values.
    fn left(&self, subject: Subject) -> Option<u64> {
        let is_shared = subject.has_loans(&self.lanes)
            && Roster::new(&subject.store.snapshot()).is_larger_than(1);
        is_shared.then(|| {
            self.counter
                .left(subject.sequence, &self.lanes, self.node())
        })
    }

    /// Doubling what a bulk load has taken so far keeps it ahead of the round trips.
    fn wanted(&self) -> u64 {
        self.lanes.share(self.slot()).max(self.taken)
    }

    fn plead(&mut self, subject: Subject, left: u64) -> Result<()> {
        let is_due = subject.restart.is_none()
            && self
                .pleaded_at
                .is_none_or(|at| at.elapsed() > PLEA_INTERVAL);
        let Some(own) = self
            .member
            .as_ref()
            .filter(|own| is_due && own.shut_out.is_none())
        else {
            return Ok(());
        };
        let (key, snapshot) = (
            loans::key(subject.sequence.oid, own.seat),
            subject.store.snapshot(),
        );
        let (seen, mut draft) = (
            snapshot.document(key).map_err(from_store)?,
            subject.store.draft(&snapshot),
        );
        loans::plead(&mut draft, (key, &seen), own, self.wanted(), left)?;
        draft.skip_gate();
        subject.store.commit(draft).map_err(from_store)?;
        self.pleaded_at = Some(Instant::now());
        Ok(())
    }

    /// Answers the plea in this row if it is open and this node can afford to. The loan is saved and marked as values
    /// that were used are, in the same commit.
    pub fn lend(&mut self, subject: Subject, key: RowKey) -> Result<()> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let seen = snapshot.document(key).map_err(from_store)?;
        let Some((plea, left)) = loans::open_plea(&seen).zip(self.left(subject)) else {
            return Ok(());
        };
        let count = plea.granted(left);
        if count == 0 || key == loans::key(oid, self.seat()) {
            return Ok(());
        }
        let stretches = self
            .counter
            .lend(subject.sequence, &self.lanes, self.node(), count);
        self.turn();
        let mut draft = subject.store.draft(&snapshot);
        draft.skip_gate();
        plea.answer(
            &mut draft,
            (key, &seen),
            self.counter.anchor_id(),
            stretches,
        )?;
        self.put(oid, 0, &mut draft);
        write(
            &snapshot,
            &mut draft,
            self.mark_key(oid, ScopeId::GLOBAL),
            ScopeId::GLOBAL,
            &self.saved(0),
        )?;
        subject.store.commit(draft).map_err(from_store)?;
        if left - count < self.lanes.share(self.slot()) / 2 {
            self.plead(subject, left - count)
        } else {
            Ok(())
        }
    }

    pub fn needs_mark(&self) -> bool {
        !self.lanes.is_wide() && self.taken > self.marked_until
    }

    /// Adds a mark to a commit that writes in `scope`, and tells how many taken values that will cover.
    pub fn mark(
        &self,
        oid: Oid,
        scope: ScopeId,
        snapshot: &Snapshot,
        draft: &mut Draft,
    ) -> Result<u64> {
        let ahead = u64::try_from(self.lanes.block)
            .unwrap_or(u64::MAX)
            .clamp(*MARKED_AHEAD.start(), *MARKED_AHEAD.end());
        write(
            snapshot,
            draft,
            self.mark_key(oid, scope),
            scope,
            &self.saved(ahead),
        )
        .map(|()| self.taken + ahead)
    }

    fn saved(&self, ahead: u64) -> Saved {
        let Self {
            run,
            turns,
            taken,
            replacement,
            ..
        } = *self;
        Saved {
            run,
            turns,
            taken,
            ahead,
            replacement,
            is_outlived: false,
            counter: self.counter.clone(),
        }
    }

    pub fn put(&self, oid: Oid, ahead: u64, draft: &mut Draft) {
        draft.put_local(&self.local_key(oid), &to_bytes(&self.saved(ahead)));
    }

    pub fn save(
        &mut self,
        Subject {
            store,
            sequence,
            restart,
            ..
        }: Subject,
        ahead: u64,
    ) -> Result<()> {
        if restart.is_none() {
            let mut draft = store.draft(&store.snapshot());
            self.put(sequence.oid, ahead, &mut draft);
            store.commit(draft).map_err(from_store)?;
        }
        self.saved_until = self.taken + ahead;
        Ok(())
    }

    /// With the seat, so that a node that is enrolled again starts at the beginning of its new share.
    fn local_key(&self, sequence: Oid) -> Vec<u8> {
        [
            COUNTERS,
            &sequence.to_be_bytes(),
            &self.seat().to_be_bytes(),
        ]
        .concat()
    }

    fn mark_key(&self, sequence: Oid, scope: ScopeId) -> RowKey {
        let id = RowId::named(&[
            &scope.0.to_be_bytes(),
            &self.seat().to_be_bytes(),
            &sequence.to_be_bytes(),
        ]);
        RowKey::new(MARKS, id)
    }
}
