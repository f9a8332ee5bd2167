//! One node's count of one sequence. It has no disk and no peers: `running.rs` sees to those.
//!
//! A node *has* the lane of its slot, what it has borrowed, and if it is the founder the plain
//! count. Its next value is the first that it has and has not used, after the one that it handed
//! out last. When there is none, it goes round to the first that it passed over. So moving on, as
//! `setval` and a copied directory do, wastes nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use siding_members::SLOTS;
use siding_values::{Result, bail};

use super::unindexed::Upcoming;
use crate::schema::catalog::Sequence;
use crate::schema::shares::address_set::{self, AddressSet};
use crate::schema::shares::layout::{Address, Lane, Layout, RANK_LIMIT, Rank, steps_within};
use crate::schema::shares::loans::Need;

/// Two clones that each take `n` wide values collide with a chance of `n` in half of this.
const LEAP_MAX: u64 = 1 << 31;

/// An ordinary slot's share of a `serial`. A third of it is more than a crew inserts in a week.
const SMALL_SHARE_MAX: u64 = 1 << 18;

/// Where a sequence stands, as PostgreSQL has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The value that was last handed out or set.
    pub last: i64,
    /// Whether that value is used.
    pub is_called: bool,
}

impl Position {
    pub fn start_of(sequence: &Sequence) -> Self {
        Self {
            last: sequence.start,
            is_called: false,
        }
    }

    /// Counts as PostgreSQL does, with no thought of other nodes.
    pub fn advance(&mut self, sequence: &Sequence) -> Result<i64> {
        let next = match self.is_called {
            true => self.last.checked_add(sequence.increment),
            false => Some(self.last),
        };
        let (end, last, first) = match sequence.increment > 0 {
            true => ("maximum", sequence.maximum, sequence.minimum),
            false => ("minimum", sequence.minimum, sequence.maximum),
        };
        self.last = match next {
            Some(next) if (sequence.minimum..=sequence.maximum).contains(&next) => next,
            _ if sequence.cycle => first,
            _ => bail!(
                SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached {end} value of sequence \"{}\" ({last})",
                sequence.name
            ),
        };
        self.is_called = true;
        Ok(self.last)
    }

    /// The rank of the value that PostgreSQL would hand out next.
    pub(super) fn next_rank(self, layout: &Layout) -> Rank {
        layout.rank(self.last) + i128::from(self.is_called) * layout.step
    }

    /// The position after which the value of this rank comes.
    pub(super) fn before(rank: Rank, layout: &Layout) -> Self {
        Self {
            last: layout.value(rank - layout.step),
            is_called: true,
        }
    }
}

/// What a count needs to know of its node and of the sequence as they are now.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Terms {
    pub layout: Layout,
    /// That of `layout`.
    pub layout_id: u64,
    /// See [`siding_members::Member::seat`].
    pub seat: u64,
    pub slot: Option<u16>,
    /// No value with a lower rank may be taken from a lane.
    pub floor: Rank,
    /// Nor from the plain count.
    pub plain_floor: Rank,
}

impl Terms {
    pub fn is_founder(&self) -> bool {
        self.seat == 0
    }

    /// Where the lanes are wide, a node with no slot shares one, and leaps to anywhere in it.
    pub fn lane(&self) -> Option<Lane> {
        let shared = (self.seat % u64::from(SLOTS)) as u16;
        let slot = self.slot.or(self.layout.is_wide().then_some(shared));
        slot.map(Lane::of_slot)
    }
}

/// The founder's count of 1, 2, 3.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Plain {
    pub position: Position,
    /// Ranks beyond the plain count's own that it may use too. The floor keeps other nodes off them.
    pub extension: Range<Rank>,
    /// How often `setval` has moved it back, which makes earlier marks void.
    pub resets: u64,
}

/// What a node has done with the values of one layout.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Share {
    pub borrowed: AddressSet,
    pub used: AddressSet,
    /// What the marks of its other runs cover. This stays out of its own marks, or two clones would
    /// each be told that the other has used the values that it is about to.
    pub marked: AddressSet,
    /// From its banks.
    pub lent: AddressSet,
}

impl Share {
    /// The parts of `range` that no run of this node is known to have used.
    fn free_in(&self, range: Range<Address>) -> Vec<Range<Address>> {
        let unused = self.used.gaps(range).into_iter();
        unused.flat_map(|gap| self.marked.gaps(gap)).collect()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Count {
    pub position: Position,
    pub plain: Plain,
    /// Whether the plain count passes over keys, since another sequence or layout may have put them
    /// into the column.
    pub checks_plain: bool,
    /// By the layout's id. A layout can come back, as when a foreign key is dropped and made again.
    shares: BTreeMap<u64, Share>,
}

/// Values that follow each other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Stretch {
    pub first: Rank,
    pub count: u64,
    /// That of the first value. `None` in the plain count.
    address: Option<Address>,
}

impl Stretch {
    pub fn is_in_lane(&self) -> bool {
        self.address.is_some()
    }
}

impl Count {
    pub fn new(sequence: &Sequence) -> Self {
        let position = Position::start_of(sequence);
        Self {
            position,
            plain: Plain {
                position,
                extension: 0..0,
                resets: 0,
            },
            checks_plain: false,
            shares: BTreeMap::new(),
        }
    }

    pub fn share(&self, terms: &Terms) -> Option<&Share> {
        self.shares.get(&terms.layout_id)
    }

    pub fn share_mut(&mut self, terms: &Terms) -> &mut Share {
        self.shares.entry(terms.layout_id).or_default()
    }

    /// The values that come next, if this node has any left.
    pub fn next_stretch(&self, terms: &Terms) -> Option<Stretch> {
        self.first_stretch_from(terms, self.position.next_rank(&terms.layout))
            .or_else(|| self.first_stretch_from(terms, -RANK_LIMIT))
    }

    /// Uses the first `count` values of a stretch that [`Self::next_stretch`] gave, and takes them
    /// off it.
    pub fn take(&mut self, terms: &Terms, stretch: &mut Stretch, count: u64) {
        assert!((1..=stretch.count).contains(&count));
        stretch.first += i128::from(count) * terms.layout.step;
        stretch.count -= count;
        self.position = Position::before(stretch.first, &terms.layout);
        match &mut stretch.address {
            Some(address) => {
                let used = &mut self.share_mut(terms).used;
                assert!(!used.contains(*address), "a value is handed out once");
                used.insert(*address..*address + count);
                *address += count;
            }
            None => self.plain.position = self.position,
        }
    }

    /// Uses the next `count` values, or as many as are left.
    pub fn skip(&mut self, terms: &Terms, mut count: u64) {
        while count > 0
            && let Some(mut stretch) = self.next_stretch(terms)
        {
            let taken = count.min(stretch.count);
            self.take(terms, &mut stretch, taken);
            count -= taken;
        }
    }

    /// How many values this node has yet to use.
    pub fn left(&self, terms: &Terms) -> u64 {
        let plain = self.plain_stretch(terms).map_or(0, |plain| plain.count);
        plain + address_set::total(&self.unused(terms, -RANK_LIMIT))
    }

    /// All that this node has left in the lanes, and up to `plain_values` of the plain count.
    pub fn upcoming(&self, terms: &Terms, plain_values: u64) -> Upcoming {
        let plain = self.plain_stretch(terms).map_or(0..0, |plain| {
            let count = i128::from(plain.count.min(plain_values));
            plain.first..plain.first + count * terms.layout.step
        });
        Upcoming {
            layout: terms.layout,
            plain,
            lanes: self.unused(terms, -RANK_LIMIT).into(),
        }
    }

    fn first_stretch_from(&self, terms: &Terms, rank: Rank) -> Option<Stretch> {
        if let Some(plain) = self.plain_stretch(terms)
            && plain.first >= rank
        {
            return Some(plain);
        }
        let stretches = self.unused(terms, rank).into_iter().map(|range| {
            let (first, in_block) = terms.layout.locate(range.start);
            Stretch {
                first,
                count: in_block.min(range.end - range.start),
                address: Some(range.start),
            }
        });
        stretches.min_by_key(|stretch| stretch.first)
    }

    fn plain_stretch(&self, terms: &Terms) -> Option<Stretch> {
        let Layout { step, .. } = terms.layout;
        let next = self.plain.position.next_rank(&terms.layout);
        let first = next + steps_within(terms.plain_floor - next, step) * step;
        let end = match self.plain.extension.contains(&first) {
            true => self.plain.extension.end,
            false => terms.layout.plain_end,
        };
        let count = steps_within(end.min(terms.layout.end) - first, step);
        let count = count.min((u64::MAX / 2).into()) as u64;
        (terms.is_founder() && count > 0).then_some(Stretch {
            first,
            count,
            address: None,
        })
    }

    /// The addresses that this node has and has not used, from a rank on.
    fn unused(&self, terms: &Terms, rank: Rank) -> Vec<Range<Address>> {
        let usable = |lane| terms.layout.addresses_from(lane, rank.max(terms.floor));
        let nothing = Share::default();
        let share = self.share(terms).unwrap_or(&nothing);
        let mut unused = Vec::new();
        if let Some(lane) = terms.lane() {
            unused.extend(share.free_in(usable(lane)));
        }
        for loan in share.borrowed.ranges() {
            let lane = usable(Lane::containing(loan.start).expect("a set has only lanes"));
            let loan = loan.start.max(lane.start)..loan.end.min(lane.end);
            unused.extend(share.free_in(loan));
        }
        unused
    }

    /// Takes in what another run of this node has used.
    pub fn absorb(&mut self, terms: &Terms, plain: Option<&Plain>, used: &AddressSet) {
        self.share_mut(terms).marked.insert_all(used);
        let Some(plain) = plain.filter(|plain| plain.resets >= self.plain.resets) else {
            return;
        };
        self.plain.resets = plain.resets;
        let next = |plain: &Plain| plain.position.next_rank(&terms.layout);
        if next(plain) > next(&self.plain) {
            if self.position == self.plain.position {
                self.position = plain.position;
            }
            self.plain.position = plain.position;
        }
    }

    /// Moves away from the values that another run of this node may have used, or may be about to.
    pub fn move_away(&mut self, terms: &Terms) {
        let layout = &terms.layout;
        let mut rank = self.position.next_rank(layout);
        if let Some(plain) = self.plain_stretch(terms) {
            rank = rank.max(plain.first + i128::from(plain.count) * layout.step);
            self.position = Position::before(rank, layout);
        }
        if layout.is_wide() {
            // It leaps before it takes anything there.
            return;
        }
        // The order in which the values would be used, but for loans in between.
        let mut ahead = self.unused(terms, rank);
        let all = self.unused(terms, -RANK_LIMIT);
        let total = address_set::total(&all);
        ahead.extend(all);
        // A small share is soon used up, so there the distance is as long as it can safely be.
        let farthest = (total / 8).max(total.min(SMALL_SHARE_MAX) * 2 / 3);
        let distance = rand::random_range(farthest / 2..=farthest);
        if let Some(target) = address_set::slice(&ahead, distance, 1).ranges().next() {
            self.position = Position::before(layout.locate(target.start).0, layout);
        }
    }

    /// Gives up a random number of the next values of a wide lane. A run does so before it counts
    /// from any place that another run of this node could come to as well.
    pub fn leap(&mut self, terms: &Terms) {
        let layout = &terms.layout;
        let Some(lane) = terms.lane().filter(|_| layout.is_wide()) else {
            return;
        };
        let whole = layout.addresses_from(lane, -RANK_LIMIT);
        let allowed = layout.addresses_from(lane, terms.floor);
        let room = allowed.end - allowed.start;
        let wanted = layout.addresses_from(lane, self.position.next_rank(layout));
        let used = &mut self.share_mut(terms).used;
        let frontier = used.gaps(allowed.clone()).pop();
        let mut from = frontier.map_or(allowed.end, |gap| gap.start.max(wanted.start));
        let is_near_end = allowed.end - from < room / 4;
        if is_near_end {
            // Nearly all of the lane was leapt over and not used, so it can be gone through again.
            *used = AddressSet::default();
            from = allowed.start;
        }
        let most = match terms.slot {
            Some(_) => LEAP_MAX.min(room / 8),
            None => room / 8,
        };
        let to = from + rand::random_range(0..=most);
        used.insert(whole.start..to);
        if is_near_end {
            self.position = Position::before(layout.plain_end.max(terms.floor), layout);
        }
    }

    /// What is left in a bank.
    fn unlent(&self, terms: &Terms, bank: Lane) -> Vec<Range<Address>> {
        let allowed = terms.layout.addresses_from(bank, terms.floor);
        match self.share(terms) {
            Some(share) => share.lent.gaps(allowed),
            None => AddressSet::default().gaps(allowed),
        }
    }

    /// Takes what a node is to be lent, from this node's own bank or from those of the `inherited`
    /// slots. `fleet` is how many nodes there have been. Values that are `avoided` come last.
    pub fn answer(
        &mut self,
        terms: &Terms,
        generation: u32,
        inherited: &[u16],
        need: Need,
        fleet: u64,
        avoided: &AddressSet,
    ) -> AddressSet {
        let total = |bank| address_set::total(&self.unlent(terms, bank));
        let banks = inherited.iter().filter_map(|slot| Lane::banks(*slot));
        let others: u64 = banks.flatten().map(total).sum();
        let own = own_bank(terms, generation).map_or(0, total);
        let wanted = need.allowance(own + others, fleet);
        if own / 4 >= wanted || own >= others {
            self.lend(terms, generation, wanted, avoided)
        } else {
            self.lend_inherited(terms, generation, inherited, wanted, avoided)
        }
    }

    /// Takes up to `wanted` values from a bank, for another node or for this one.
    ///
    /// A copy of a directory lends from the other bank than its original, so it cannot lend again
    /// what the original lent after the copy was made. The random start is for two copies of one
    /// original, and for a copy that does not know that it is one.
    pub fn lend(
        &mut self,
        terms: &Terms,
        generation: u32,
        wanted: u64,
        avoided: &AddressSet,
    ) -> AddressSet {
        match own_bank(terms, generation) {
            Some(bank) => self.lend_from(terms, bank, wanted, avoided, generation == 0),
            None => AddressSet::default(),
        }
    }

    /// The same from the banks of the `inherited` slots.
    ///
    /// Their owner may have made loans that nobody has heard of yet, most likely from the first bank of
    /// its two. So an heir begins with the second, and a copy of the heir with the first again.
    fn lend_inherited(
        &mut self,
        terms: &Terms,
        generation: u32,
        inherited: &[u16],
        wanted: u64,
        avoided: &AddressSet,
    ) -> AddressSet {
        let mut candidates = Vec::new();
        for [mut later, mut sooner] in inherited.iter().filter_map(|slot| Lane::banks(*slot)) {
            if generation % 2 == 1 {
                std::mem::swap(&mut later, &mut sooner);
            }
            let total = |bank| address_set::total(&self.unlent(terms, bank));
            candidates.extend([(4 * total(sooner), sooner), (total(later), later)]);
        }
        match candidates.into_iter().max() {
            Some((_, bank)) => self.lend_from(terms, bank, wanted, avoided, false),
            None => AddressSet::default(),
        }
    }

    fn lend_from(
        &mut self,
        terms: &Terms,
        bank: Lane,
        wanted: u64,
        avoided: &AddressSet,
        starts_early: bool,
    ) -> AddressSet {
        let mut free = self.unlent(terms, bank);
        let count = wanted.min(address_set::total(&free).div_ceil(4));
        let preferred = Vec::from_iter(free.iter().flat_map(|it| avoided.gaps(it.clone())));
        if address_set::total(&preferred) >= count {
            free = preferred;
        }
        let total = address_set::total(&free);
        let latest_start = match starts_early {
            true => (total - count) / 4,
            false => total - count,
        };
        let loan = address_set::slice(&free, rand::random_range(0..=latest_start), count);
        self.share_mut(terms).lent.insert_all(&loan);
        loan
    }
}

fn own_bank(terms: &Terms, generation: u32) -> Option<Lane> {
    Some(Lane::banks(terms.slot?)?[generation as usize % 2])
}
