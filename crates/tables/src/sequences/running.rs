//! One sequence during one run of a node: its count, and how far that is saved and marked.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use siding_members::{Lineage, Member, Roster, SIGNED_FLOORS};
use siding_store::{Location, RowKey, ScopeId, ScopeSet, Snapshot, TableId, WriteSet};
use siding_values::{Error, Result, error};

use super::Subject;
use super::columns::Columns;
use super::count::{Count, Position, Stretch, Terms};
use super::floors::{Change, Floor, Floors, Viewpoint};
use super::held::{ColumnKeys, HeldKeys, LOOKED_AHEAD, Rows};
use super::inheritance::Inheritance;
use super::marks::{Mark, MarkKey, Run};
use super::unindexed::UnindexedKeys;
use crate::derive::StoredSchema;
use crate::errors::{from_members, from_store};
use crate::schema::catalog::stored::to_bytes;
use crate::schema::catalog::{Oid, Sequence};
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::layout::{Lane, Layout};
use crate::schema::shares::loans::{self, Need, Request};
use crate::schema::shares::records::{self, LOANS, TABLET_FLOORS};

/// What the local keys of saved counts start with.
const COUNTS: &[u8] = b"sequence/";

/// How many values a crash may cost: as in PostgreSQL at first, and more in a bulk load, which
/// saves less often.
const SAVED_AHEAD_MIN: u64 = 32;
const SAVED_AHEAD_MAX: u64 = 8192;
const MARKED_AHEAD: u64 = 1024;

/// How many values of the plain count one reading of a column without an index is good for.
const PLAIN_READ_AHEAD_MIN: u64 = 1 << 16;

/// What a node would like to have in hand. It asks for more at three quarters of this, which is
/// still more than a crew inserts in a week.
const RESERVE_MAX: u64 = 250_000;
/// Reserves are planned for a fleet that may yet grow to this size.
const FLEET_MIN: u64 = 16;
/// The least that a node asks for once it is using a sequence.
const LOAN_MIN: u64 = 64;

/// How long after a request a statement that has no value waits for the answer, and when the
/// request is made again.
const ANSWER_PATIENCE: Duration = Duration::from_secs(3);
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);

/// How long an heir goes by the loans that it has read. Its predecessor's last ones come in with their borrowers.
const LOANS_FRESH_FOR: Duration = Duration::from_secs(1);

const REMEDY: &str = "Connect it to a depot, which lends it more, and revoke any depot that is gone for good. Or, on a depot, change the column and its sequence to bigint.";

/// A count on disk. It is ahead of all values that have been handed out.
#[derive(Serialize, Deserialize)]
struct Saved {
    run: Run,
    /// See [`Snapshot::replacement`].
    replacement: u64,
    count: Count,
}

/// The last request for a loan, until one comes.
#[derive(Clone, Copy)]
struct Asked {
    at: Instant,
    wanted: u64,
    had_none_left: bool,
}

/// How things stood when all loans were last read.
#[derive(Clone)]
struct LoansRead {
    at: Instant,
    own_merges: u64,
    layout_id: u64,
    inherited: Arc<[u16]>,
}

/// What a commit takes along to other nodes, to be noted once it has succeeded.
pub(super) struct News {
    floor_change: Option<Change>,
    marked_in: Vec<ScopeId>,
    marked_until: u64,
    turns: u64,
}

/// What `nextval` comes to.
pub(super) enum Next {
    Value {
        value: i64,
        warning: Option<String>,
        /// Whether it is of a narrow lane, where the next one may be lower.
        may_go_round: bool,
    },
    /// The next value is a key already, and has been passed over.
    Held,
    /// There is none left, but a loan may be on its way.
    Wait,
}

#[derive(Clone)]
pub(super) struct Running {
    pub count: Count,
    pub terms: Terms,
    /// As they are stored, and a change of this node's that is not.
    floors: Floors,
    floor_change: Option<Change>,
    /// `None` in no fleet, which counts as the founder does.
    member: Option<Member>,
    lineage: Lineage,
    inheritance: Arc<Inheritance>,
    /// Whether the node is set up for peers, so that a copy cannot take itself to be alone.
    expects_peers: bool,
    /// See [`Mark::author`].
    author: u64,
    mark_key: MarkKey,
    run: Run,
    column_max: i64,

    /// The values that come next, so that they need not be looked for each time.
    stretch: Option<Stretch>,
    /// `None` until it is needed, and after a change of the schema.
    held: Option<HeldKeys>,
    /// By column. Shared, so that a clone of this is cheap.
    unindexed: HashMap<Oid, Arc<UnindexedKeys>>,
    /// How many values this run has taken, and may take before the count must be saved again.
    taken: u64,
    saved_until: u64,
    /// How many of them the mark in each scope covers.
    marked_until: HashMap<ScopeId, u64>,
    /// How often the values to come have become others than earlier marks say.
    turns: u64,
    saved_at_turn: u64,
    asked: Option<Asked>,
    has_unsaved_loan: bool,
    warn_below: u64,
    has_moved_away: bool,
    /// Whether the next value from a wide lane is one that another run could come to as well.
    owes_leap: bool,
    /// The same for a narrow lane, where only a node that may have a clone can afford to care.
    owes_jump: bool,

    /// How things stood when the catalog and the store were last read.
    catalog_version: u64,
    read_at: u64,
    own_merges: u64,
    loans_read: Option<LoansRead>,
}

impl Running {
    /// One that has taken nothing, and has not looked for what earlier runs took.
    pub fn new(
        subject: Subject,
        expects_peers: bool,
        column_max: i64,
        inheritance: Arc<Inheritance>,
    ) -> Result<Self> {
        let own_merges = subject.store.own_merges();
        let snapshot = subject.store.snapshot();
        let lineage = Lineage::of(subject.store).map_err(from_members)?;
        let member = Roster::new(&snapshot).local().map_err(from_members)?;
        let seat = member.as_ref().map_or(0, |member| member.seat);
        let viewpoint = Viewpoint::new(subject.sequence, column_max, member.as_ref());
        let floors = Floors::read(&snapshot, subject.sequence, viewpoint)?;
        Ok(Self {
            count: Count::new(subject.sequence),
            terms: terms(subject.sequence, column_max, member.as_ref(), floors),
            floors,
            floor_change: None,
            member,
            lineage,
            inheritance,
            expects_peers,
            author: Mark::author(subject.store.node(), seat),
            mark_key: MarkKey::of(subject.store.key()),
            run: Run {
                directory: lineage.id,
                number: 0,
                id: rand::random(),
            },
            column_max,
            stretch: None,
            held: None,
            unindexed: HashMap::default(),
            taken: 0,
            saved_until: 0,
            marked_until: HashMap::default(),
            turns: 0,
            saved_at_turn: 0,
            asked: None,
            has_unsaved_loan: false,
            warn_below: u64::MAX,
            has_moved_away: false,
            owes_leap: true,
            owes_jump: false,
            catalog_version: subject.catalog.version(),
            read_at: snapshot.sequence(),
            own_merges,
            loans_read: None,
        })
    }

    /// For a sequence that is being created. A clone of this node may be creating it too.
    pub fn start_afresh(&mut self, subject: Subject) -> Result<()> {
        let snapshot = subject.store.snapshot();
        // One that was rolled back may have had its OID.
        let key = local_key(subject.sequence.oid);
        if snapshot.local(&key).map_err(from_store)?.is_some() {
            let mut draft = subject.store.draft(&snapshot);
            draft.delete_local(&key);
            subject.store.commit(draft).map_err(from_store)?;
        }
        // So may the original of a restored founder have done, whose rows are with an absent tablet.
        let may_be_repeated = self.lineage.may_lack_work && !self.is_alone(&snapshot);
        if self.lineage.generation > 0 && (!self.terms.is_founder() || may_be_repeated) {
            self.move_away(subject.sequence);
        }
        Ok(())
    }

    /// Goes on from where earlier runs have come to.
    pub fn resume(&mut self, subject: Subject, started_alone: bool) -> Result<()> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let saved = match snapshot.local(&local_key(oid)).map_err(from_store)? {
            Some(bytes) => Some(
                postcard::from_bytes::<Saved>(&bytes)
                    .map_err(|_| Error::corrupt("the position of a sequence is damaged"))?,
            ),
            None => None,
        };
        let replacement = snapshot.replacement().map_err(from_store)?;
        let is_whole = saved
            .as_ref()
            .is_some_and(|it| it.replacement == replacement);
        let last_run = saved.as_ref().map(|saved| saved.run);
        let is_alone = started_alone && self.may_be_alone();
        match saved {
            Some(saved) => self.count = saved.count,
            None => {
                self.count.checks_plain = !self.is_alone(&snapshot);
                self.follow_cycle(subject.sequence);
            }
        }

        // A mark of a run that the saved count comes from is only further ahead, and would leave a
        // gap. Nor can a lone node's marks be newer than its count, unless that was damaged.
        let own_merges = self.own_merges;
        self.absorb_marks(&snapshot, oid, |run| {
            let is_earlier = last_run
                .is_some_and(|last| last.directory == run.directory && last.number >= run.number);
            !is_whole || own_merges > 0 || !(is_earlier || is_alone)
        })?;
        self.run.number = last_run.map_or(0, |run| run.number.saturating_add(1));
        self.take_loans(&snapshot, oid)?;

        let is_copy = match last_run {
            Some(run) => run.directory != self.lineage.id,
            None => self.lineage.generation > 0,
        };
        if own_merges > 0 || (!is_alone && (is_copy || self.terms.layout.is_wide())) {
            self.move_away(subject.sequence);
        }
        Ok(())
    }

    /// Whether this node counts as PostgreSQL does.
    pub fn is_alone(&self, snapshot: &Snapshot) -> bool {
        !Roster::new(snapshot).is_larger_than(1) && self.may_be_alone()
    }

    /// A copy from before the node's first peer looks alone although its original may not be, and
    /// with 64 bits it need not take that risk.
    fn may_be_alone(&self) -> bool {
        let is_suspect = self.expects_peers && self.lineage.generation > 0;
        self.terms.is_founder() && !(is_suspect && self.terms.layout.is_wide())
    }

    /// Whether the founder has left its plain count, because another run may have gone on in it.
    pub fn has_left_plain_count(&self, snapshot: &Snapshot) -> bool {
        (self.has_moved_away || self.lineage.generation > 0)
            && self.count.position != self.count.plain.position
            && !self.is_alone(snapshot)
    }

    /// Whether this node both may hold every scope and does.
    pub fn is_full_depot(&self, snapshot: &Snapshot) -> bool {
        let member = self.member.as_ref();
        let is_granted = member.is_none_or(|member| member.role().does_chores());
        is_granted && *snapshot.holdings() == ScopeSet::Everything
    }

    pub fn viewpoint(&self, sequence: &Sequence) -> Viewpoint {
        Viewpoint::new(sequence, self.column_max, self.member.as_ref())
    }

    pub fn floors(&self) -> Floors {
        self.floors.with(self.floor_change)
    }

    pub fn column_max(&self) -> i64 {
        self.column_max
    }

    /// For when the values to come have changed, so that nothing which was saved or marked covers
    /// them.
    pub fn turn(&mut self) {
        self.stretch = None;
        self.saved_until = self.taken;
        for until in self.marked_until.values_mut() {
            *until = self.taken.min(*until);
        }
        self.turns += 1;
    }

    /// For when the count has come to a place that a clone of this node would come to as well.
    pub fn note_common_start(&mut self) {
        self.owes_leap = true;
        self.owes_jump |= self.lineage.generation > 0 || self.own_merges > 0;
    }

    fn move_away(&mut self, sequence: &Sequence) {
        if !sequence.cycle {
            self.count.move_away(&self.terms);
            self.has_moved_away = true;
            self.owes_leap = true;
            self.turn();
        }
    }

    /// Takes in a changed definition, and what merges have brought: floors, loans, a slot, and the
    /// marks of another run of this node.
    pub fn refresh(&mut self, subject: Subject) -> Result<()> {
        let (sequence, before) = (subject.sequence, self.terms);
        // In this order, so that the snapshot has all that the number counts.
        let own_merges = subject.store.own_merges();
        let snapshot = subject.store.snapshot();
        let is_redefined = self.catalog_version != subject.catalog.version();
        let has_merged = |table: TableId| {
            snapshot.last_merge() > self.read_at
                && snapshot.merged_since(self.read_at).any(|it| it == table)
        };
        let has_new_floors = has_merged(SIGNED_FLOORS) || has_merged(TABLET_FLOORS);
        let has_new_loans = has_merged(LOANS);
        let has_new_members = Roster::new(&snapshot).has_changed_since(self.read_at);

        if is_redefined {
            self.column_max = Columns::of(subject.catalog).largest_value(sequence.oid);
            self.stretch = None;
            self.held = None;
        }
        if let Some(held) = &mut self.held
            && snapshot.last_merge() > self.read_at
        {
            for table in snapshot.merged_since(self.read_at) {
                held.filled.note_merge(table);
                held.maybe_filled.note_merge(table);
            }
        }
        if has_new_members {
            self.member = Roster::new(&snapshot).local().map_err(from_members)?;
        }
        if is_redefined || has_new_floors {
            let floors = Floors::read(&snapshot, sequence, self.viewpoint(sequence))?;
            let has_moved = floors.highest() != self.floors.highest();
            self.floors = floors;
            if has_moved {
                self.follow_cycle(sequence);
            }
        }
        if is_redefined || has_new_floors || has_new_members {
            self.update_terms(sequence);
        }
        let has_new_layout = before.layout_id != self.terms.layout_id;
        // A node that is offline goes on in the old lanes, which may be in the new plain count.
        self.count.checks_plain |= has_new_layout && !self.is_alone(&snapshot);
        if has_new_loans || has_new_layout {
            self.take_loans(&snapshot, sequence.oid)?;
        }
        if own_merges != self.own_merges {
            self.meet_other_run(subject, &snapshot)?;
        } else if has_new_layout && !self.is_alone(&snapshot) {
            let own = self.run;
            self.absorb_marks(&snapshot, sequence.oid, |run| {
                run.directory != own.directory
            })?;
        }
        self.catalog_version = subject.catalog.version();
        self.read_at = snapshot.sequence();
        self.own_merges = own_merges;
        Ok(())
    }

    fn update_terms(&mut self, sequence: &Sequence) {
        let (member, floors) = (self.member.as_ref(), self.floors());
        let new = terms(sequence, self.column_max, member, floors);
        let old = std::mem::replace(&mut self.terms, new);
        if old == new {
            return;
        }
        // Every run of this node would start at the same place in a new lane or above a new floor.
        let is_new_lane = old.layout_id != new.layout_id || old.slot != new.slot;
        let next = self.count.position.next_rank(&new.layout);
        if is_new_lane || new.floor > old.floor.max(next) {
            self.note_common_start();
        }
        self.turn();
    }

    /// A sequence that cycles promises no unique values, so each node counts on from the last
    /// `setval` by itself.
    fn follow_cycle(&mut self, sequence: &Sequence) {
        let set_to = self.floors.highest().set_to;
        if sequence.cycle && set_to != Floor::NONE.set_to {
            self.count.position = Position::before(set_to, &self.terms.layout);
            self.count.plain.position = self.count.position;
        }
    }

    /// A merge has shown that this directory was restored, or has a clone.
    fn meet_other_run(&mut self, subject: Subject, snapshot: &Snapshot) -> Result<()> {
        let next = |running: &Self| {
            running
                .count
                .next_stretch(&running.terms)
                .map(|it| it.first)
        };
        let (own, next_before) = (self.run, next(self));
        self.absorb_marks(snapshot, subject.sequence.oid, |run| run != own)?;
        // A clone that is still running will go on from where its marks end.
        if !self.has_moved_away || next(self) != next_before {
            self.move_away(subject.sequence);
        }
        Ok(())
    }

    fn absorb_marks(
        &mut self,
        snapshot: &Snapshot,
        sequence: Oid,
        is_news: impl Fn(Run) -> bool,
    ) -> Result<()> {
        let before = self.count.clone();
        for mut mark in Mark::read_own(snapshot, sequence, self.author, &self.mark_key)? {
            if mark.layout_id != self.terms.layout_id {
                mark.used = Default::default();
            }
            if is_news(mark.run) {
                self.count
                    .absorb(&self.terms, mark.plain.as_ref(), &mark.used);
            }
        }
        if self.count != before {
            self.turn();
        }
        Ok(())
    }

    fn take_loans(&mut self, snapshot: &Snapshot, sequence: Oid) -> Result<()> {
        if self.terms.layout.is_wide() {
            return Ok(());
        }
        let (directory, layout_id) = (self.lineage.id, self.terms.layout_id);
        let mut all = loans::lent(snapshot, sequence, Some(directory), layout_id)?;
        let borrowed = &mut self.count.share_mut(&self.terms).borrowed;
        all.insert_all(borrowed);
        if all != *borrowed {
            *borrowed = all;
            self.asked = None;
            self.has_unsaved_loan = true;
            self.warn_below = u64::MAX;
            self.turn();
        }
        Ok(())
    }

    /// Changes this node's floor. Other nodes are told with the next save or commit.
    pub fn change_floor(&mut self, sequence: &Sequence, change: Change) {
        let earlier = self.floor_change;
        self.floor_change = Some(earlier.map_or(change, |earlier| earlier.then(change)));
        self.update_terms(sequence);
        self.turn();
    }

    pub fn next(&mut self, subject: Subject, rows: Rows) -> Result<Next> {
        let (sequence, snapshot) = (subject.sequence, subject.store.snapshot());
        let is_alone = self.is_alone(&snapshot);
        if is_alone && !sequence.cycle {
            self.extend_plain_count(sequence);
        }
        let is_shared = !is_alone && !sequence.cycle;
        if is_shared && !self.find_stretch() {
            self.borrow_if_low(subject, true)?;
            if !self.find_stretch() {
                return self.wait_or_fail(sequence);
            }
        }
        if is_shared && !self.terms.layout.is_wide() {
            if self.taken == 0 && self.run.number == 0 {
                self.put_off_values_of_predecessors(subject, &snapshot)?;
            }
            self.put_off_keys(subject, rows)?;
        }
        let mut warning = None;
        if self.taken >= self.saved_until {
            if is_shared {
                self.borrow_if_low(subject, true)?;
                warning = self.warning(sequence, &snapshot);
            }
            let ahead = (self.taken / 8).clamp(SAVED_AHEAD_MIN, SAVED_AHEAD_MAX);
            self.save(subject, self.affordable(ahead, is_shared))?;
        }
        let mut is_held = false;
        if is_shared && self.find_stretch() {
            is_held = self.is_next_held(subject, rows)?;
            let stretch = self.stretch.as_mut().expect("it was just found");
            self.count.take(&self.terms, stretch, 1);
        } else {
            assert!(!is_shared, "borrowing takes no values away");
            self.count.plain.position.advance(sequence)?;
            self.count.position = self.count.plain.position;
            self.stretch = None;
        }
        self.taken += 1;
        if is_held {
            return Ok(Next::Held);
        }
        let value = self.count.position.last;
        let may_go_round =
            self.stretch.is_some_and(|it| it.is_in_lane()) && !self.terms.layout.is_wide();
        Ok(Next::Value {
            value,
            warning,
            may_go_round,
        })
    }

    /// A sequence that is set forward may be taking over from another, whose lanes are the same. With no column to show
    /// what this node has used of those, it begins after all that it has taken from any sequence. That uses nothing up.
    fn put_off_values_of_predecessors(
        &mut self,
        subject: Subject,
        snapshot: &Snapshot,
    ) -> Result<()> {
        let (sequence, layout) = (subject.sequence, self.terms.layout);
        let is_set_forward =
            sequence.start > 1 || self.floors().highest().set_to != Floor::NONE.set_to;
        let Some(stretch) = self.stretch.filter(|it| it.is_in_lane() && is_set_forward) else {
            return Ok(());
        };
        if Columns::of(subject.catalog).show_values_of(sequence.oid) {
            return Ok(());
        }
        let mut next = stretch.first;
        for count in saved_counts(snapshot)? {
            let following = layout.rank(count.position.last) + layout.step;
            // From further up, this count would soon have to go round.
            if following < layout.plain_end.midpoint(layout.end) {
                next = next.max(following);
            }
        }
        self.count.position = Position::before(next, &layout);
        self.turn();
        self.find_stretch();
        Ok(())
    }

    /// Moves on in the lanes while the next value is a key of a column that the sequence may fill. That uses nothing up.
    fn put_off_keys(&mut self, subject: Subject, rows: Rows) -> Result<()> {
        let (layout, start) = (self.terms.layout, self.count.position);
        let mut put_off = 0;
        while let Some(stretch) = self.stretch.filter(Stretch::is_in_lane) {
            let held = self.held.get_or_insert_with(|| HeldKeys::new(subject));
            let (value, last) = looked_ahead(stretch, &layout);
            let Some(key) = held.maybe_filled.furthest_from(value, last, rows)? else {
                break;
            };
            let next = layout.rank(key) + layout.step;
            put_off += (next - stretch.first) / layout.step;
            self.count.position = Position::before(next, &layout);
            if put_off >= self.count.left(&self.terms).into() {
                held.maybe_filled = ColumnKeys::default();
                self.count.position = start;
            }
            self.turn();
            self.find_stretch();
        }
        Ok(())
    }

    /// Whether the first value of the stretch is a key already, and is to be passed over.
    fn is_next_held(&mut self, subject: Subject, rows: Rows) -> Result<bool> {
        let Some(stretch) = self
            .stretch
            .filter(|it| it.is_in_lane() || self.count.checks_plain)
        else {
            return Ok(false);
        };
        let layout = self.terms.layout;
        let held = &mut self
            .held
            .get_or_insert_with(|| HeldKeys::new(subject))
            .filled;
        let (value, last) = looked_ahead(stretch, &layout);
        if held.contains(value, last, rows)? {
            return Ok(true);
        }
        // Each run leaps in a wide lane, so that is not worth reading a table for.
        if stretch.is_in_lane() && layout.is_wide() {
            return Ok(false);
        }
        for column @ (table, position) in held.unindexed() {
            let oid = table.columns[position].oid;
            let known = self.unindexed.get(&oid);
            if !known.is_some_and(|keys| keys.covers(&layout, value)) {
                let rows = rows();
                // The larger the table, the less often it is read.
                let plain_values = rows.rough_rows(table).max(PLAIN_READ_AHEAD_MIN);
                let upcoming = self.count.upcoming(&self.terms, plain_values);
                let keys = UnindexedKeys::read(&rows, column, upcoming)?;
                self.unindexed.insert(oid, Arc::new(keys));
            }
            let keys = self.unindexed.get_mut(&oid).expect("they were just read");
            if keys.is_outdated(&subject.store.snapshot(), table) {
                Arc::make_mut(keys).update(subject.store, &rows(), column)?;
            }
            if keys.contains(value) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Keeps a restored founder in the lanes while its original may have gone on in the plain count.
    ///
    /// It would come back there at the end of the range, as when a `smallint` column has come to use the sequence,
    /// or because a floor has put the plain count ahead of it.
    fn stay_out_of_plain_count(&mut self) {
        let has_left = self.count.position != self.count.plain.position;
        if !has_left || self.lineage.generation == 0 || !self.lineage.may_lack_work {
            return;
        }
        let next = self.count.next_stretch(&self.terms);
        if next.is_some_and(|stretch| !stretch.is_in_lane()) {
            self.count.position = self.count.plain.position;
            self.count.move_away(&self.terms);
            self.owes_leap = true;
            self.turn();
        }
    }

    /// Tells whether there is a value left.
    fn find_stretch(&mut self) -> bool {
        if self.stretch.is_none_or(|stretch| stretch.count == 0) {
            self.stay_out_of_plain_count();
            self.stretch = self.count.next_stretch(&self.terms);
            let layout = self.terms.layout;
            let next = self.count.position.next_rank(&layout);
            let is_in_lane = self.stretch.is_none_or(|stretch| stretch.is_in_lane());
            let has_gone_round = self.stretch.is_some_and(|stretch| stretch.first < next);
            let must_move = match layout.is_wide() {
                true => self.owes_leap,
                false => self.owes_jump || (has_gone_round && self.own_merges > 0),
            };
            if must_move && is_in_lane {
                match layout.is_wide() {
                    true => self.count.leap(&self.terms),
                    false => self.count.move_away(&self.terms),
                }
                self.owes_leap = false;
                self.owes_jump = false;
                self.turn();
                self.stretch = self.count.next_stretch(&self.terms);
            }
        }
        self.stretch.is_some()
    }

    fn wait_or_fail(&self, sequence: &Sequence) -> Result<Next> {
        if self
            .asked
            .is_some_and(|it| it.at.elapsed() < ANSWER_PATIENCE)
        {
            return Ok(Next::Wait);
        }
        let error = error!(
            SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
            "nextval: this node has used up its share of the values of sequence \"{}\"",
            sequence.name
        );
        Err(error.with_hint(REMEDY))
    }

    /// One when a quarter of the reserve is left, and one each time that has halved again.
    fn warning(&mut self, sequence: &Sequence, snapshot: &Snapshot) -> Option<String> {
        let left = self.count.left(&self.terms);
        if left >= self.warn_below.min(self.reserve(snapshot) / 4) {
            return None;
        }
        self.warn_below = left / 2;
        let name = &sequence.name;
        Some(format!(
            "this node has used three quarters of its share of sequence \"{name}\". {REMEDY}"
        ))
    }

    /// How many of `ahead` values a crash or a restore may cost, where few are left.
    fn affordable(&self, ahead: u64, is_shared: bool) -> u64 {
        match is_shared {
            true => ahead.min(self.count.left(&self.terms) / 16 + 1),
            false => ahead,
        }
    }

    /// The count as it will be after so many more values.
    fn count_after(&self, sequence: &Sequence, snapshot: &Snapshot, ahead: u64) -> Count {
        let mut count = self.count.clone();
        if !self.is_alone(snapshot) && !sequence.cycle {
            count.skip(&self.terms, ahead);
            return count;
        }
        for _ in 0..ahead {
            if count.plain.position.advance(sequence).is_err() {
                break;
            }
            count.position = count.plain.position;
        }
        count
    }

    /// How many values this node would like to have in hand: its part of what the founder can lend,
    /// and at least an ordinary slot's share if it has no slot or has begun to use the sequence.
    fn reserve(&self, snapshot: &Snapshot) -> u64 {
        let Terms { layout, floor, .. } = self.terms;
        if layout.is_wide() {
            return 0;
        }
        let [bank, _] = Lane::banks(0).expect("the founder has banks");
        let bank = layout.addresses_from(bank, floor);
        let fleet = Roster::new(snapshot).size().max(FLEET_MIN);
        let mut reserve = (bank.end - bank.start) / (2 * fleet);
        if self.terms.slot.is_none() || self.is_in_use() {
            reserve = reserve.max(layout.ordinary_share());
        }
        reserve.min(RESERVE_MAX)
    }

    fn is_in_use(&self) -> bool {
        let share = self.count.share(&self.terms);
        share.is_some_and(|share| share.used.ranges().next().is_some())
    }

    /// Whether this node should ask for a loan. Doubling what a bulk load has taken so far keeps it
    /// ahead of the round trips.
    pub fn is_low(&self, subject: Subject, snapshot: &Snapshot) -> bool {
        if self.terms.layout.is_wide() || subject.sequence.cycle || self.is_alone(snapshot) {
            return false;
        }
        let enough = (self.reserve(snapshot) * 3).div_ceil(4).max(self.taken / 2);
        self.count.left(&self.terms) < enough
    }

    /// Asks for a loan if few values are left. `is_needed` says that a statement is taking values.
    pub fn borrow_if_low(&mut self, subject: Subject, is_needed: bool) -> Result<()> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let left = self.count.left(&self.terms);
        let has_run_out = is_needed && left == 0 && !self.terms.layout.is_wide();
        let is_member = self.member.as_ref().is_some_and(|it| it.shut_out.is_none());
        if !is_member || !(has_run_out || self.is_low(subject, &snapshot)) {
            return Ok(());
        }
        let mut wanted = self.reserve(&snapshot).saturating_sub(left).max(self.taken);
        if is_needed {
            wanted = wanted.max(LOAN_MIN);
        }
        let is_repeat = self.asked.is_some_and(|asked| {
            let is_worse = wanted >= 2 * asked.wanted || (has_run_out && !asked.had_none_left);
            !is_worse && asked.at.elapsed() < REQUEST_INTERVAL
        });
        let scope = self.home_scope(&snapshot);
        let key = records::key(LOANS, oid, self.lineage.id, scope);
        let seen = snapshot.document(key).map_err(from_store)?;
        let is_open =
            Request::open_in(&seen).is_some_and(|it| it.layout_id == self.terms.layout_id);
        if is_open && (is_repeat || !is_needed) {
            return Ok(());
        }

        let mut draft = subject.store.draft(&snapshot);
        draft.skip_gate();
        let without_slot = self.member.as_ref().filter(|member| member.slot.is_none());
        let lender = without_slot.map(|member| member.inviter);
        let need = Need {
            wanted,
            left,
            taken: self.taken,
        };
        let request = Request::next_in(&seen, self.terms.layout_id, need, lender);
        request.write(key, &seen, Location::of(scope), &mut draft)?;
        subject.store.commit(draft).map_err(from_store)?;
        self.asked = Some(Asked {
            at: Instant::now(),
            wanted,
            had_none_left: has_run_out,
        });
        // Any other depot keeps its small bank for when the founder cannot be reached.
        let is_first_lender =
            self.terms.is_founder() || self.inheritance.slots(subject.store)?.contains(&0);
        if is_needed && (is_first_lender || has_run_out) {
            self.lend(subject, key)?;
        }
        Ok(())
    }

    /// A scope that this node may write in, that depots hold, and that few other nodes do.
    fn home_scope(&self, snapshot: &Snapshot) -> ScopeId {
        let granted = self.member.as_ref().map(|member| member.scopes.holdings());
        match granted.map(|granted| granted.intersection(snapshot.holdings())) {
            Some(ScopeSet::Everything) => ScopeId::DEPOTS,
            Some(ScopeSet::Only(scopes)) => scopes.first().copied().unwrap_or(ScopeId::GLOBAL),
            None => ScopeId::GLOBAL,
        }
    }

    /// Answers the request in this row, if it is open and this node has anything to lend.
    pub fn lend(&mut self, subject: Subject, key: RowKey) -> Result<()> {
        let (oid, snapshot) = (subject.sequence.oid, subject.store.snapshot());
        let seen = snapshot.document(key).map_err(from_store)?;
        let Some(request) = Request::open_in(&seen) else {
            return Ok(());
        };
        // Only a node that holds everything gets all of its loans back after a restore.
        let holds_everything = *snapshot.holdings() == ScopeSet::Everything;
        if request.layout_id != self.terms.layout_id || !holds_everything {
            return Ok(());
        }
        let inherited = self.inheritance.slots(subject.store)?;
        self.read_loans(&snapshot, oid, &inherited)?;
        let (generation, fleet) = (self.lineage.generation, Roster::new(&snapshot).size());
        let avoided = self.lent_of_predecessors(subject, &snapshot)?;
        let values = self.count.answer(
            &self.terms,
            generation,
            &inherited,
            request.need,
            fleet,
            &avoided,
        );
        if values.ranges().next().is_none() {
            return Ok(());
        }
        let mut draft = subject.store.draft(&snapshot);
        request.answer(key, &seen, values, &mut draft)?;
        self.save_with(subject, 0, draft)?;
        self.take_loans(&subject.store.snapshot(), oid)
    }

    /// What this node has lent of any sequence that this one may be taking over from, with no column to show it.
    fn lent_of_predecessors(&self, subject: Subject, snapshot: &Snapshot) -> Result<AddressSet> {
        let mut lent = AddressSet::default();
        if !Columns::of(subject.catalog).show_values_of(subject.sequence.oid) {
            for count in saved_counts(snapshot)? {
                if let Some(share) = count.share(&self.terms) {
                    lent.insert_all(&share.lent);
                }
            }
        }
        Ok(lent)
    }

    /// Takes in the loans that other runs of this node have made, and the depots that it has inherited from.
    fn read_loans(&mut self, snapshot: &Snapshot, oid: Oid, inherited: &Arc<[u16]>) -> Result<()> {
        let (own_merges, layout_id) = (self.own_merges, self.terms.layout_id);
        let is_fresh = self.loans_read.as_ref().is_some_and(|read| {
            (read.own_merges, read.layout_id, &read.inherited) == (own_merges, layout_id, inherited)
                && (inherited.is_empty() || read.at.elapsed() < LOANS_FRESH_FOR)
        });
        if !is_fresh {
            let known = loans::lent(snapshot, oid, None, layout_id)?;
            self.count.share_mut(&self.terms).lent.insert_all(&known);
            self.loans_read = Some(LoansRead {
                at: Instant::now(),
                own_merges,
                layout_id,
                inherited: inherited.clone(),
            });
        }
        Ok(())
    }

    /// Saves the count as it will be after `ahead` more values.
    pub fn save(&mut self, subject: Subject, ahead: u64) -> Result<()> {
        let draft = subject.store.draft(&subject.store.snapshot());
        self.save_with(subject, ahead, draft)
    }

    /// The commit is this node's own business, so it does not wait for strict mode's peers.
    fn save_with(&mut self, subject: Subject, ahead: u64, mut draft: WriteSet) -> Result<()> {
        let (sequence, snapshot) = (subject.sequence, subject.store.snapshot());
        draft.skip_gate();
        let count = self.count_after(sequence, &snapshot, ahead);
        self.put(sequence.oid, count, &snapshot, &mut draft)?;
        // The floor of a sequence that is being created waits for that transaction.
        let committed = StoredSchema::catalog_of(&**snapshot.schema());
        let change = self
            .floor_change
            .filter(|_| committed.sequence(sequence.oid).is_some());
        if let Some(change) = change {
            change.write(&snapshot, sequence, self.viewpoint(sequence), &mut draft)?;
        }
        // If the commit fails, either count may be the one on disk.
        self.saved_until = self.taken;
        subject.store.commit(draft).map_err(from_store)?;
        self.saved_until = self.taken + ahead;
        self.saved_at_turn = self.turns;
        self.has_unsaved_loan = false;
        self.note_stored(change);
        Ok(())
    }

    /// Adds to a draft the change of the floor that other nodes have yet to be told of.
    pub fn put_floor(
        &self,
        sequence: &Sequence,
        snapshot: &Snapshot,
        draft: &mut WriteSet,
    ) -> Result<()> {
        self.floor_change.map_or(Ok(()), |change| {
            change.write(snapshot, sequence, self.viewpoint(sequence), draft)
        })
    }

    /// Adds the count to a draft just as it stands. It must not change until that is committed.
    pub fn put_exactly(
        &mut self,
        oid: Oid,
        snapshot: &Snapshot,
        draft: &mut WriteSet,
    ) -> Result<()> {
        self.saved_until = self.taken;
        self.put(oid, self.count.clone(), snapshot, draft)
    }

    /// Saves the count if a merge has moved it, so that a restart does not take it back.
    pub fn save_if_it_has_moved(&mut self, subject: Subject) -> Result<()> {
        if self.saved_at_turn != self.turns {
            self.save(subject, 0)?;
        }
        Ok(())
    }

    /// Saves the count if a loan has come. The loan's row goes with its scope, and a copy of this
    /// directory does not look for it.
    pub fn save_new_loans(&mut self, subject: Subject) -> Result<()> {
        if self.has_unsaved_loan {
            self.save(subject, 0)?;
        }
        Ok(())
    }

    /// Whether anything has been lent to this directory.
    pub fn has_borrowed(&self, subject: Subject, snapshot: &Snapshot) -> Result<bool> {
        let (oid, directory) = (subject.sequence.oid, Some(self.lineage.id));
        let lent = loans::lent(snapshot, oid, directory, self.terms.layout_id)?;
        Ok(lent.ranges().next().is_some())
    }

    pub fn is_saved_ahead(&self) -> bool {
        self.taken > 0
    }

    fn put(&self, oid: Oid, count: Count, snapshot: &Snapshot, draft: &mut WriteSet) -> Result<()> {
        let saved = Saved {
            run: self.run,
            replacement: snapshot.replacement().map_err(from_store)?,
            count,
        };
        draft.put_local(&local_key(oid), &to_bytes(&saved));
        Ok(())
    }

    /// Has the next commit leave a mark although no value was taken from this count.
    pub fn owe_mark(&mut self) {
        self.taken += 1;
        self.turn();
    }

    /// Whether values have been taken that no mark covers. Wide lanes need none, as each run leaps.
    pub fn is_unmarked(&self, scope: Option<ScopeId>) -> bool {
        let marked_until = match scope {
            Some(scope) => self.marked_until.get(&scope),
            None => self.marked_until.values().max(),
        };
        let has_marks = self.terms.is_founder() || !self.terms.layout.is_wide();
        has_marks && self.taken > marked_until.copied().unwrap_or(0)
    }

    /// Adds to a transaction's draft this node's floor, if it has changed, and a mark in each of
    /// these scopes that needs one.
    pub fn announce(
        &self,
        subject: Subject,
        scopes: &BTreeSet<ScopeId>,
        draft: &mut WriteSet,
    ) -> Result<Option<News>> {
        let mut marked_in = Vec::from_iter(scopes.iter().copied());
        marked_in.retain(|scope| self.is_unmarked(Some(*scope)));
        if marked_in.is_empty() && self.floor_change.is_none() {
            return Ok(None);
        }
        let (sequence, snapshot) = (subject.sequence, subject.store.snapshot());
        if let Some(change) = self.floor_change {
            change.write(&snapshot, sequence, self.viewpoint(sequence), draft)?;
        }
        let ahead = self.affordable(MARKED_AHEAD, !self.is_alone(&snapshot));
        let count = self.count_after(sequence, &snapshot, ahead);
        let share = count
            .share(&self.terms)
            .filter(|_| !self.terms.layout.is_wide());
        let mark = Mark {
            run: self.run,
            turns: self.turns,
            plain: self.terms.is_founder().then(|| count.plain.clone()),
            layout_id: self.terms.layout_id,
            used: share.map(|share| share.used.clone()).unwrap_or_default(),
        };
        for scope in &marked_in {
            mark.write(
                &snapshot,
                sequence.oid,
                self.author,
                &self.mark_key,
                *scope,
                draft,
            )?;
        }
        Ok(Some(News {
            floor_change: self.floor_change,
            marked_in,
            // A commit that began a little earlier may yet overwrite this mark with its own.
            marked_until: self.taken + ahead / 2,
            turns: self.turns,
        }))
    }

    /// Notes that what [`Self::announce`] added has been committed.
    pub fn note_announced(&mut self, news: News) {
        if news.turns == self.turns {
            for scope in news.marked_in {
                self.marked_until.insert(scope, news.marked_until);
            }
        }
        self.note_stored(news.floor_change);
    }

    fn note_stored(&mut self, change: Option<Change>) {
        if change.is_some() && change == self.floor_change {
            self.floors = self.floors();
            self.floor_change = None;
        }
    }
}

fn terms(sequence: &Sequence, column_max: i64, member: Option<&Member>, floors: Floors) -> Terms {
    let Floor { set_to, narrow, .. } = floors.highest();
    let mut layout = Layout::new(sequence, column_max, set_to);
    // A `smallint` has come to refer to a sequence that is past 2^15 already. Its inserts must go on.
    if column_max <= i16::MAX.into() && narrow >= layout.end {
        layout = Layout::new(sequence, i32::MAX.into(), set_to);
    }
    Terms {
        layout,
        layout_id: layout.id(),
        seat: member.map_or(0, |member| member.seat),
        slot: member.map_or(Some(0), |member| member.slot),
        floor: floors.highest().of_lanes(&layout),
        plain_floor: floors.others.narrow,
    }
}

/// The first value of a stretch, and the last that is looked up with it.
fn looked_ahead(stretch: Stretch, layout: &Layout) -> (i64, i64) {
    let last = stretch.first + i128::from(stretch.count.min(LOOKED_AHEAD) - 1) * layout.step;
    (layout.value(stretch.first), layout.value(last))
}

fn local_key(sequence: Oid) -> Vec<u8> {
    [COUNTS, &sequence.to_be_bytes()].concat()
}

/// This node's counts of all sequences, dropped ones too. A damaged count fails its own sequence only.
fn saved_counts(snapshot: &Snapshot) -> Result<Vec<Count>> {
    let (mut records, mut counts) = (snapshot.locals(COUNTS), Vec::new());
    while let Some((_, bytes)) = records.advance().map_err(from_store)? {
        counts.extend(postcard::from_bytes::<Saved>(bytes).map(|it| it.count));
    }
    Ok(counts)
}
