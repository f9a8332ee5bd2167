//! `setval` and RESTART, and schema changes that divide a sequence's values anew.
//!
//! An application calls `setval` for one of two reasons. It has put keys of its own into a column,
//! which all nodes must now stay above. Or it calls `setval(max(id))` out of habit, with a key that
//! some node handed out. That must cost the fleet nothing, or the busiest node's key would use up
//! everybody's share. So the floor goes above the keys that no node handed out, and only those.
//!
//! A tablet sees too little to tell the two apart. So its floor never passes the middle of the
//! plain count, which is below every lane.
//!
//! The caller itself goes on above the value, unless that is another node's key which is an eighth
//! of the range beyond where any node has counted to: nodes that kept following each other would
//! climb to the end of the range, where no value is greater. The founder
//! counts on from the value, one by one, as far as no other node can have those values. Any other
//! node goes on in its own share: it could not know how far the founder has counted meanwhile.

use std::ops::Range;

use siding_members::{Lineage, Roster};
use siding_store::{ScopeSet, Snapshot};
use siding_values::Result;

use super::Subject;
use super::columns::Columns;
use super::count::{Plain, Position, Terms};
use super::floors::{Change, Floor, tablet_floor_max};
use super::marks::Mark;
use super::running::Running;
use crate::errors::from_members;
use crate::schema::catalog::Sequence;
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::layout::{Lane, Layout, RANK_LIMIT, Rank, steps_within};

/// The most values by which the plain count is extended at a time.
const EXTENSION_MAX: i128 = 1 << 23;

/// The keys in the columns that a sequence fills.
pub(crate) trait Keys {
    /// The furthest key that is not beyond `limit` and that `accept` is true of.
    fn furthest(&self, limit: i64, accept: &dyn Fn(i64) -> bool) -> Result<Option<i64>>;
}

/// What a call of `setval` comes to.
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub position: Position,
    /// Above the keys that no node handed out.
    keys: Floor,
    /// Whether the value is one that some node handed out.
    is_handed_out: bool,
    /// Whether the caller goes on where it was, rather than above the value.
    stays: bool,
    /// Whether the value is the greatest key, or the one after it.
    is_greatest_key: bool,
    /// Whether the values that follow run into keys, which the caller so asks for again.
    is_below_keys: bool,
    pub is_restart: bool,
}

/// Tells the values that nodes have handed out from those that an application chose.
///
/// To take one for the application's by mistake could put the floor at the end of the range, and
/// stop the fleet's inserts. So a key needs no mark, which may come in a later commit: it is enough
/// that some node has its lane, unless no node is known to have counted in any lane.
struct HandedOut {
    layout: Layout,
    marked: AddressSet,
    /// In order.
    active_lanes: Vec<Lane>,
}

impl HandedOut {
    /// Under the present layout, and under the one for 32 bits if that is another: a sequence may
    /// have had to fit an `integer` once, and may have to again.
    fn in_each_layout(
        running: &Running,
        subject: Subject,
        snapshot: &Snapshot,
    ) -> Result<Vec<Self>> {
        let mut found = vec![Self::find(running, &running.terms, subject, snapshot)?];
        let narrow = Layout::narrow(subject.sequence, running.column_max());
        if narrow != running.terms.layout {
            let terms = Terms {
                layout: narrow,
                layout_id: narrow.id(),
                ..running.terms
            };
            found.push(Self::find(running, &terms, subject, snapshot)?);
        }
        Ok(found)
    }

    fn find(
        running: &Running,
        terms: &Terms,
        subject: Subject,
        snapshot: &Snapshot,
    ) -> Result<Self> {
        let mut found = Self {
            layout: terms.layout,
            marked: AddressSet::default(),
            active_lanes: Vec::new(),
        };
        if running.is_alone(snapshot) {
            return Ok(found);
        }
        if let Some(share) = running.count.share(terms) {
            found.marked.insert_all(&share.used);
        }
        let has_all_marks = running.is_full_depot(snapshot) && !terms.layout.is_wide();
        if has_all_marks {
            found
                .marked
                .insert_all(&used_by_all(subject, snapshot, terms.layout_id)?);
            let lanes = found
                .marked
                .ranges()
                .filter_map(|range| Lane::containing(range.start));
            found.active_lanes = lanes.collect();
            if found.active_lanes.is_empty() {
                return Ok(found);
            }
        }
        let lanes = &mut found.active_lanes;
        lanes.extend(lanes_of_others(terms, snapshot)?);
        lanes.extend(terms.lane().filter(|_| !terms.is_founder()));
        lanes.extend(terms.slot.and_then(Lane::banks).into_iter().flatten());
        lanes.sort_unstable();
        Ok(found)
    }

    fn has(&self, rank: Rank, is_key: bool) -> bool {
        let Some((lane, address)) = self.layout.address_at(rank) else {
            return false;
        };
        self.marked.contains(address) || (is_key && self.active_lanes.binary_search(&lane).is_ok())
    }
}

impl Setting {
    /// This reads the columns, so `running` should be a copy that holds up nobody.
    pub fn plan(
        running: &Running,
        subject: Subject,
        position: Position,
        keys: &dyn Keys,
    ) -> Result<Self> {
        let mut setting = Self {
            position,
            keys: Floor::NONE,
            is_handed_out: false,
            stays: false,
            is_greatest_key: false,
            is_below_keys: false,
            is_restart: false,
        };
        if subject.sequence.cycle {
            return Ok(setting);
        }
        let (layout, snapshot) = (running.terms.layout, subject.store.snapshot());
        let handed_out = HandedOut::in_each_layout(running, subject, &snapshot)?;
        let is_handed_out = |rank, is_key| handed_out.iter().any(|it| it.has(rank, is_key));
        let furthest_key = |limit: Rank, accept: &dyn Fn(Rank) -> bool| {
            let found = keys.furthest(layout.value(limit), &|key| accept(layout.rank(key)))?;
            Ok::<_, siding_values::Error>(found.map(|key| layout.rank(key)))
        };

        // Both `max(id)` and `max(id) + 1` are common.
        let value = layout.rank(position.last);
        let furthest = furthest_key(RANK_LIMIT, &|_| true)?;
        let is_greatest_key =
            furthest.is_some_and(|key| (key..=key + layout.step).contains(&value));
        setting.is_greatest_key = is_greatest_key;
        setting.is_below_keys = furthest.is_some_and(|key| key >= position.next_rank(&layout));
        let is_partial = !running.is_full_depot(&snapshot);
        let is_key = furthest.map_or(is_partial, |key| value <= key + layout.step);
        setting.is_handed_out = is_handed_out(value, is_key)
            || is_handed_out(value - layout.step, is_key)
            // A tablet may not have heard of the node that wrote it.
            || (is_partial && is_greatest_key && layout.address_at(value).is_some());
        let Some(furthest) = furthest else {
            return Ok(setting);
        };

        let is_late_key = is_key && (layout.early_rounds_end()..layout.end).contains(&value);
        if is_late_key
            && (setting.is_handed_out || is_partial)
            && let Some(own) = running.count.next_stretch(&running.terms)
            && !is_near_counted_key(&layout, value, &furthest_key)?
        {
            // If its own next value is a key already, the application has loaded keys there.
            setting.stays = furthest_key(own.first, &|_| true)? != Some(own.first);
        }

        // A dump of another fleet has keys in many lanes, while its `setval` tells of only one.
        let narrow_end = match layout.is_wide() {
            _ if is_partial => tablet_floor_max(subject.sequence, &layout),
            true => Layout::narrow(subject.sequence, running.column_max()).end,
            false => layout.end,
        };
        let is_foreign = |rank| !is_handed_out(rank, true);
        let is_settled = |rank| setting.is_handed_out && rank < running.terms.floor;
        let narrow = match furthest < narrow_end && is_foreign(furthest) {
            true => Some(furthest),
            false => furthest_key(narrow_end - 1, &|rank| is_foreign(rank) || is_settled(rank))?,
        };
        if let Some(narrow) = narrow {
            setting.keys = Floor::within_layout(narrow + 1);
        }
        if !is_partial && is_foreign(furthest) {
            setting.keys.wide = furthest + 1;
        }
        Ok(setting)
    }
}

/// Finds the furthest key that is not beyond a rank and that a test is true of.
type KeySearch<'a> = dyn Fn(Rank, &dyn Fn(Rank) -> bool) -> Result<Option<Rank>> + 'a;

/// Whether some node has counted its way to within an eighth of the rounds below `rank`.
///
/// A node that follows another's key takes the first values of a block, and goes on to the next
/// block when it follows again. So only one that is really using values up has keys half a block apart.
fn is_near_counted_key(layout: &Layout, rank: Rank, furthest_key: &KeySearch) -> Result<bool> {
    let lowest = rank - layout.eighth_of_rounds();
    let ends_search = |key| key < lowest || layout.half_a_block_before(key).is_some();
    let deep_key = furthest_key(rank, &ends_search)?.filter(|key| *key >= lowest);
    let Some(earlier) = deep_key.and_then(|key| layout.half_a_block_before(key)) else {
        return Ok(false);
    };
    let found = furthest_key(earlier.end, &|_| true)?;
    Ok(found.is_some_and(|key| key >= earlier.start))
}

impl Running {
    /// Does what `setting` says. Tells whether the next value is the one that PostgreSQL would give.
    pub fn set(&mut self, subject: Subject, setting: Setting) -> Result<bool> {
        let (sequence, snapshot) = (subject.sequence, subject.store.snapshot());
        let position = setting.position;
        let next = position.next_rank(&self.terms.layout);
        let is_depot = self.is_full_depot(&snapshot);
        let is_trusted = is_depot || (self.terms.is_founder() && self.viewpoint(sequence).may_sign);
        let may_bind_others =
            is_trusted || sequence.cycle || next <= tablet_floor_max(sequence, &self.terms.layout);
        let change = match setting.is_handed_out || !may_bind_others {
            true => Change::raise(setting.keys),
            false => Change {
                floor: setting.keys.max(Floor::at(next)),
                replaces: is_depot,
            },
        };
        if self.floors().would_change(change, self.terms.is_founder()) {
            self.change_floor(sequence, change);
        }

        let counts_on = self.terms.is_founder()
            && !setting.is_handed_out
            && may_bind_others
            && !self.must_stay_away(subject, setting)?;
        if sequence.cycle || counts_on {
            // `setval(max(id))` asks for no key twice, so the marks of other runs must still count.
            let goes_back = next < self.count.plain.position.next_rank(&self.terms.layout)
                && (setting.is_restart || !setting.is_greatest_key);
            self.count.position = position;
            self.count.plain.position = position;
            self.count.plain.extension = 0..0;
            self.count.checks_plain &= !goes_back && !setting.is_below_keys;
            if goes_back || sequence.cycle {
                self.count.plain.resets = self.count.plain.resets.saturating_add(1);
            }
            if !sequence.cycle && next >= self.terms.layout.plain_end {
                let limit = self.first_rank_in_use(next, &snapshot)?;
                self.extend_to(sequence, next..limit);
            }
        } else {
            self.raise_plain_count(setting.keys.narrow);
            if !setting.stays {
                self.move_on(position);
            }
        }
        self.turn();
        let stretch = self.count.next_stretch(&self.terms);
        Ok(sequence.cycle || self.is_alone(&snapshot) || stretch.is_none_or(|it| it.first == next))
    }

    /// Whether `setval` must not put the founder back into the plain count that it has left.
    ///
    /// A founder is restored with the keys up to 100, and its tablets have those up to 1,100. To call
    /// `setval(max(id))` then is a common habit, and does not ask for those keys again. Nor does
    /// `RESTART WITH 101`. A lower value does, and so does any other RESTART.
    fn must_stay_away(&self, subject: Subject, setting: Setting) -> Result<bool> {
        if !self.has_left_plain_count(&subject.store.snapshot()) {
            return Ok(false);
        }
        let lineage = Lineage::of(subject.store).map_err(from_members)?;
        if setting.is_restart {
            return Ok(lineage.may_lack_work && setting.is_greatest_key && !setting.is_below_keys);
        }
        let layout = &self.terms.layout;
        let next = setting.position.next_rank(layout);
        let reached = self.count.plain.position.next_rank(layout);
        if setting.is_greatest_key && next <= reached + layout.step {
            return Ok(true);
        }
        Ok(next >= reached && lineage.may_lack_work)
    }

    /// Has this node go on above `position`, if it is not there yet.
    pub fn move_on(&mut self, position: Position) {
        let layout = &self.terms.layout;
        let next = position.next_rank(layout);
        if next > self.count.position.next_rank(layout) || !self.count.position.is_called {
            self.count.position = position;
            self.note_common_start();
            self.turn();
        }
    }

    fn raise_plain_count(&mut self, rank: Rank) {
        let layout = &self.terms.layout;
        let next = self.count.plain.position.next_rank(layout);
        if next < rank {
            let first = next + steps_within(rank - next, layout.step) * layout.step;
            self.count.plain.position = Position::before(first, layout);
        }
    }

    /// Lets a lone node count on where the lanes begin. Nodes that join later start above that.
    pub fn extend_plain_count(&mut self, sequence: &Sequence) {
        let (layout, plain) = (&self.terms.layout, &self.count.plain);
        let next = plain.position.next_rank(layout);
        if next >= layout.plain_end && !plain.extension.contains(&next) {
            self.change_floor(sequence, Change::raise(Floor::at(next)));
            self.extend_to(sequence, next..RANK_LIMIT);
        }
    }

    /// Gives the plain count the first of these ranks, and leaves most of what follows to others.
    fn extend_to(&mut self, sequence: &Sequence, free: Range<Rank>) {
        let Layout { step, end, .. } = self.terms.layout;
        let count = (steps_within(end - free.start, step) / 64 + 1).min(EXTENSION_MAX);
        let extension = free.start..free.end.min(free.start + count * step);
        self.change_floor(sequence, Change::raise(Floor::within_layout(extension.end)));
        self.count.plain.extension = extension;
    }

    /// The first rank from `rank` on that another node may hand out, or that this one has.
    fn first_rank_in_use(&self, rank: Rank, snapshot: &Snapshot) -> Result<Rank> {
        let mut first = RANK_LIMIT;
        if self.is_alone(snapshot) {
            return Ok(first);
        }
        let layout = &self.terms.layout;
        let mut addresses = Vec::new();
        for lane in lanes_of_others(&self.terms, snapshot)? {
            addresses.extend(layout.addresses_from(lane, rank).next());
        }
        if let Some(share) = self.count.share(&self.terms) {
            for lane in lanes_of(0) {
                let ahead = layout.addresses_from(lane, rank);
                addresses.extend(share.used.first_in(&ahead));
                addresses.extend(share.marked.first_in(&ahead));
                addresses.extend(share.lent.first_in(&ahead));
            }
        }
        for address in addresses {
            first = first.min(layout.locate(address).0);
        }
        Ok(first)
    }

    /// For the commit of a schema change after which the lanes are not where they were in `old`.
    /// All nodes then go on above what was handed out before. If there is room, they go above all
    /// that could have been, which also covers the nodes that are offline.
    pub fn leave_layout(&mut self, subject: Subject, old: &Layout) -> Result<()> {
        let (sequence, snapshot) = (subject.sequence, subject.store.snapshot());
        let new = Layout::narrow(sequence, self.column_max());
        let mut floor = -RANK_LIMIT;
        if self.is_alone(&snapshot) {
            floor = self.count.plain.position.next_rank(&new);
        } else if new.sign == old.sign && new.end - old.end >= old.end - old.plain_end {
            floor = old.end;
        } else if new.sign == old.sign {
            floor = self.plain_count_so_far(subject, &snapshot)?;
            for range in used_by_all(subject, &snapshot, old.id())?.ranges() {
                let lane = Lane::containing(range.start).expect("a set has only lanes");
                let end = range.end.min(old.addresses_from(lane, new.end).start);
                if range.start < end {
                    floor = floor.max(old.locate(end - 1).0 + 1);
                }
            }
        }
        self.raise_plain_count(floor);
        self.change_floor(sequence, Change::raise(Floor::within_layout(floor)));
        Ok(())
    }

    /// The rank that the founder's plain count has come to, as far as this node knows.
    fn plain_count_so_far(&self, subject: Subject, snapshot: &Snapshot) -> Result<Rank> {
        let layout = &self.terms.layout;
        let mut plain = self.count.plain.clone();
        if !self.terms.is_founder() {
            let reach = |plain: &Plain| (plain.resets, plain.position.next_rank(layout));
            for mark in Mark::read_all(snapshot, subject.sequence.oid, Some(Mark::FOUNDER))? {
                if let Some(marked) = mark.plain.filter(|marked| reach(marked) > reach(&plain)) {
                    plain = marked;
                }
            }
        }
        Ok(plain.position.next_rank(layout).max(self.terms.plain_floor))
    }

    /// Where a database that is restored from a dump of this node should count on.
    ///
    /// After a value in a narrow lane come those of other nodes, so a depot that is in one tells
    /// where the plain count stands, and if that has ended, the furthest value of any node.
    /// So it does too if the restored database would not find the others' values in its columns.
    pub fn position_for_dump(&self, subject: Subject) -> Result<Position> {
        let (layout, snapshot) = (&self.terms.layout, subject.store.snapshot());
        let own = self.count.position;
        let is_in_lane = layout.address_at(layout.rank(own.last)).is_some();
        let must_tell_of_all = !self.is_alone(&snapshot)
            && holds_everything(&snapshot)
            && !Columns::of(subject.catalog).show_values_of(subject.sequence.oid);
        let is_own_best = match self.terms.is_founder() {
            _ if subject.sequence.cycle => true,
            _ if must_tell_of_all => false,
            true if own == self.count.plain.position => {
                own.next_rank(layout) >= self.terms.plain_floor
            }
            _ => is_in_lane && (layout.is_wide() || !holds_everything(&snapshot)),
        };
        if is_own_best {
            return Ok(own);
        }
        let mut next = self.plain_count_so_far(subject, &snapshot)?;
        if !self.terms.is_founder() {
            next = next.max(self.floors().highest().set_to);
        }
        if next >= layout.plain_end {
            next = next.max(self.terms.floor);
        }
        if next >= layout.plain_end || must_tell_of_all {
            next = next.max(own.next_rank(layout));
            for range in used_by_all(subject, &snapshot, self.terms.layout_id)?.ranges() {
                let lane = Lane::containing(range.start).expect("a set has only lanes");
                let end = range.end.min(layout.addresses_from(lane, -RANK_LIMIT).end);
                if range.start < end {
                    next = next.max(layout.locate(end - 1).0 + layout.step);
                }
            }
        }
        let mut position = Position::before(next.min(layout.end), layout);
        if next == own.next_rank(layout) {
            position = own;
        } else if layout.rank(position.last) < layout.rank(subject.sequence.start) {
            position = Position::start_of(subject.sequence);
        }
        Ok(position)
    }
}

fn holds_everything(snapshot: &Snapshot) -> bool {
    *snapshot.holdings() == ScopeSet::Everything
}

/// What the marks of all nodes cover.
fn used_by_all(subject: Subject, snapshot: &Snapshot, layout_id: u64) -> Result<AddressSet> {
    let mut used = AddressSet::default();
    for mark in Mark::read_all(snapshot, subject.sequence.oid, None)? {
        if mark.layout_id == layout_id {
            used.insert_all(&mark.used);
        }
    }
    Ok(used)
}

fn lanes_of(slot: u16) -> impl Iterator<Item = Lane> {
    let banks = Lane::banks(slot).into_iter().flatten();
    banks.chain([Lane::of_slot(slot)])
}

/// The lanes that other nodes may be counting in, in order.
fn lanes_of_others(terms: &Terms, snapshot: &Snapshot) -> Result<Vec<Lane>> {
    let mut lanes = Vec::new();
    for slot in Roster::new(snapshot).slots_in_use().map_err(from_members)? {
        if Some(slot) != terms.slot {
            lanes.extend(lanes_of(slot));
        }
    }
    lanes.sort_unstable();
    Ok(lanes)
}
