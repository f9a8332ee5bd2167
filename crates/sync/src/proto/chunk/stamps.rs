//! Versions, and what else a cell says of its write.

use siding_store::{HybridTimestamp, Version, WriterId};

use super::coder::{Coder, Odds};
use super::flat::{Pools, Slot, Stamp};
use super::models::{Loose, Ranked, Spread};
use super::numbers::{NumberColumn, Numbers};

/// Times of writes, of which nearly all are whole milliseconds with no floors, by a writer that is known.
struct Versions {
    is_usual: Odds,
    is_by_writer: Odds,
    is_whole: Odds,
    milliseconds: NumberColumn,
    microseconds: NumberColumn,
    authors: Ranked<WriterId>,
    floors: Loose,
}

impl Versions {
    fn new() -> Self {
        Self {
            is_usual: Odds::LIKELY,
            is_by_writer: Odds::UNKNOWN,
            is_whole: Odds::LIKELY,
            milliseconds: NumberColumn::default(),
            microseconds: NumberColumn::default(),
            authors: Ranked::default(),
            floors: Loose::default(),
        }
    }

    fn code(
        &mut self,
        coder: &mut impl Coder,
        numbers: &mut Numbers,
        writer: WriterId,
        given: Version,
    ) -> Version {
        let (micros, mut author) = (given.time.micros, writer);
        let mut time =
            HybridTimestamp::at(match coder.flag(&mut self.is_whole, micros % 1000 == 0) {
                true => (numbers.code(coder, &mut self.milliseconds, (micros / 1000) as i64)
                    as u64)
                    .wrapping_mul(1000),
                false => numbers.code(coder, &mut self.microseconds, micros as i64) as u64,
            });
        if !coder.flag(&mut self.is_usual, !given.time.has_floors()) {
            for (floor, given) in time.floors.iter_mut().zip(given.time.floors) {
                *floor = self.floors.code(coder, given);
            }
        }
        if !coder.flag(&mut self.is_by_writer, given.author == writer) {
            author = self.authors.code(coder, given.author, |coder| {
                WriterId(coder.bits(64, given.author.0))
            });
        }
        Version { time, author }
    }
}

pub(super) struct Stamps {
    /// The writer of the lane.
    pub writer: WriterId,
    newest: Versions,
    older: Versions,
    known_older: Ranked<u32>,
    is_as_before: Odds,
    authors: Ranked<u32>,
    /// For a mark or a repeat, and for a change.
    is_first: [Odds; 2],
    firsts: Spread,
    /// By whether the item's last edit had a long range, a short one, or there was none.
    lengths: [Spread; 3],
}

/// What the earlier cells of an item have had.
#[derive(Default)]
pub(super) struct Earlier {
    older: Option<u32>,
    range: usize,
}

impl Stamps {
    pub(super) fn new() -> Self {
        Self {
            writer: WriterId::MIN,
            newest: Versions::new(),
            older: Versions::new(),
            known_older: Ranked::default(),
            is_as_before: Odds::LIKELY,
            authors: Ranked::default(),
            is_first: [Odds::LIKELY; 2],
            firsts: Spread::around(1),
            lengths: [1, 1, 2].map(Spread::around),
        }
    }

    pub(super) fn code_transaction(
        &mut self,
        coder: &mut impl Coder,
        numbers: &mut Numbers,
        given: Version,
    ) -> Version {
        self.newest.code(coder, numbers, self.writer, given)
    }

    /// The version and the edit that the slot's stamp says it has.
    #[inline(never)]
    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (numbers, pools): (&mut Numbers, &mut Pools),
        earlier: &mut Earlier,
        slot: &mut Slot,
    ) {
        if slot.stamp.has(Stamp::IS_OLDER) {
            let (given, before) = (slot.older, earlier.older);
            slot.older = match before.filter(|it| coder.flag(&mut self.is_as_before, *it == given))
            {
                Some(before) => before,
                None => self.known_older.code(coder, given, |coder| {
                    code_pooled::<C, _>(&mut pools.versions, given, Version::PENDING, |version| {
                        self.older.code(coder, numbers, self.writer, version)
                    })
                }),
            };
            earlier.older = Some(slot.older);
        }
        let Some(kind) = slot.stamp.edit_kind() else {
            return;
        };
        if slot.stamp.has(Stamp::HAS_AUTHOR) {
            let given = slot.author;
            slot.author = self.authors.code(coder, given, |coder| {
                code_pooled::<C, _>(&mut pools.authors, given, WriterId::MIN, |author| {
                    WriterId(coder.bits(64, author.0))
                })
            });
        }
        let length = slot.last.wrapping_sub(slot.first);
        slot.first = match coder.flag(&mut self.is_first[usize::from(kind == 0)], slot.first == 1) {
            true => 1,
            false => (self.firsts.code(coder, i64::from(slot.first) - 2) as u32).wrapping_add(2),
        };
        let length = self.lengths[earlier.range].code(coder, length.into()) as u32;
        slot.last = slot.first.wrapping_add(length);
        earlier.range = if length == 0 { 1 } else { 2 };
    }
}

/// Has `spell` code the value that is numbered `given` in a writer's `pool`, and returns its number in this side's.
fn code_pooled<C: Coder, T: Copy>(
    pool: &mut Vec<T>,
    given: u32,
    blank: T,
    spell: impl FnOnce(T) -> T,
) -> u32 {
    if !C::READS {
        spell(pool[given as usize]);
        return given;
    }
    pool.push(spell(blank));
    pool.len() as u32 - 1
}
