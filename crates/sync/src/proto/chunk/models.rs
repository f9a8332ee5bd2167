//! What can be learned about one series of choices.

use std::hash::Hash;
use std::hint::select_unpredictable;

use foldhash::HashMap;

use super::coder::{Coder, Odds, bit_length};

/// Numbers of any size, which are few. It learns how long they are.
pub(super) struct Loose([Odds; 128]);

impl Default for Loose {
    fn default() -> Self {
        // Only the very longest take the first turn.
        let mut odds = [Odds::UNKNOWN; 128];
        odds[1] = Odds::UNLIKELY;
        Self(odds)
    }
}

impl Loose {
    pub(super) fn code(&mut self, coder: &mut impl Coder, given: u64) -> u64 {
        match coder.tree(&mut self.0, 7, bit_length(given).into()).min(64) as u32 {
            0 => 0,
            length => 1 << (length - 1) | coder.bits(length - 1, given),
        }
    }

    pub(super) fn code_signed(&mut self, coder: &mut impl Coder, given: i64) -> i64 {
        let length = self.code(coder, given.unsigned_abs()) as i64;
        match length != 0 && coder.bits(1, (given < 0).into()) == 1 {
            true => length.wrapping_neg(),
            false => length,
        }
    }
}

/// Numbers around 0. Each goes as its length in bits, counted up or down from a usual one, and then its sign and bits.
pub(super) struct Spread {
    usual_length: u32,
    is_zero: Odds,
    is_shorter: Odds,
    goes_on: [[Odds; Self::STEPS_MAX]; 2],
    /// For each length near the usual one: the sign, and a tree of the two bits after the leading one.
    by_length: [[Odds; 4]; 10],
}

impl Spread {
    const STEPS_MAX: usize = 12;

    pub(super) fn around(usual_length: u32) -> Self {
        let lead = Odds::of(47, 20);
        Self {
            usual_length: usual_length.clamp(1, 64),
            is_zero: if usual_length > 4 {
                Odds::of(1, 8)
            } else {
                Odds::of(30, 1)
            },
            is_shorter: Odds::of(40, 6),
            goes_on: [Odds::of(40, 1), Odds::of(50, 6)].map(|it| [it; Self::STEPS_MAX]),
            by_length: [[Odds::of(50, 1), lead, lead, lead]; 10],
        }
    }

    #[inline(always)]
    pub(super) fn code<C: Coder>(&mut self, coder: &mut C, given: i64) -> i64 {
        if C::SURVEYS {
            return given;
        }
        match coder.flag(&mut self.is_zero, given == 0) {
            true => 0,
            false => self.code_other(coder, given),
        }
    }

    #[inline(never)]
    fn code_other(&mut self, coder: &mut impl Coder, given: i64) -> i64 {
        let size = given.unsigned_abs();
        let length = self.code_length(coder, bit_length(size));
        let near = length.wrapping_add(5).saturating_sub(self.usual_length);
        let odds = &mut self.by_length[near.min(9) as usize];
        let is_negative = coder.bit(&mut odds[0], given < 0);
        let size = match length {
            ..=1 => 1,
            2 => 2 | coder.tree(odds, 1, size),
            _ => {
                let noisy = (length - 3) % 64;
                let top = 4 | coder.tree(odds, 2, size >> noisy);
                top << noisy | coder.bits(noisy, size)
            }
        } as i64;
        select_unpredictable(is_negative, size.wrapping_neg(), size)
    }

    #[inline(always)]
    fn code_length(&mut self, coder: &mut impl Coder, given: u32) -> u32 {
        let usual = self.usual_length;
        let is_shorter = usual > 1 && coder.flag(&mut self.is_shorter, given < usual);
        let (mut length, step, last) = if is_shorter {
            (usual - 1, -1, 1)
        } else {
            (usual, 1, 64)
        };
        for odds in &mut self.goes_on[usize::from(is_shorter)] {
            if length == last || !coder.flag(odds, given != length) {
                return length;
            }
            length = length.wrapping_add_signed(step);
        }
        coder.bits(6, given.wrapping_sub(1).into()) as u32 + 1
    }
}

/// Values that recur. One that has come before goes as its rank, and the commonest so far has the first.
pub(super) struct Ranked<T> {
    /// Each value and how often it has come, by rank.
    entries: Vec<(T, u32)>,
    /// For each count, how many values have a greater one.
    ahead: Vec<u32>,
    /// Only a writer keeps these.
    ranks: HashMap<T, u32>,
    is_new: Odds,
    /// A tree of the ranks' lengths, and for each length one of the next two bits. A turn is [closed](Odds::NEVER) until some
    /// rank takes it.
    lengths: [Odds; 16],
    leads: [[Odds; 4]; 16],
}

impl<T> Default for Ranked<T> {
    fn default() -> Self {
        Self {
            entries: Vec::new(),
            ahead: Vec::new(),
            ranks: HashMap::default(),
            is_new: Odds::UNKNOWN,
            lengths: [Odds::NEVER; 16],
            leads: [[Odds::NEVER; 4]; 16],
        }
    }
}

impl<T: Copy + Eq + Hash> Ranked<T> {
    const ENTRIES_MAX: usize = (1 << 16) - 1;

    /// `None` for a new value, which the caller spells out and [adds](Self::add).
    #[inline(always)]
    pub(super) fn find<C: Coder>(&mut self, coder: &mut C, given: T) -> Option<T> {
        if self.entries.is_empty() {
            return None;
        }
        let known = (!C::READS)
            .then(|| self.ranks.get(&given).copied())
            .flatten();
        if coder.flag(&mut self.is_new, known.is_none()) {
            return None;
        }
        if C::SURVEYS {
            return Some(given);
        }
        Some(self.code_known(coder, known.unwrap_or(0)))
    }

    #[inline(never)]
    fn code_known<C: Coder>(&mut self, coder: &mut C, given: u32) -> T {
        let rank = self.code_rank(coder, given) as usize;
        let (value, count) = self.entries[rank];
        if self.ahead.len() == count as usize {
            self.ahead.push(0);
        }
        // It changes places with the first of those that have come as often.
        let ahead = &mut self.ahead[count as usize];
        let first = std::mem::replace(ahead, ahead.wrapping_add(1));
        let entries = &mut self.entries[..];
        entries[rank].0 = entries[first as usize].0;
        entries[first as usize] = (value, count.wrapping_add(1));
        if !C::READS && rank != first as usize {
            self.ranks.insert(value, first);
            self.ranks.insert(self.entries[rank].0, rank as u32);
        }
        value
    }

    #[inline]
    pub(super) fn add<C: Coder>(&mut self, value: T) -> T {
        if self.entries.len() < Self::ENTRIES_MAX {
            if !C::READS {
                self.ranks.insert(value, self.entries.len() as u32);
            }
            self.entries.push((value, 0));
            self.open_turn(self.entries.len());
        }
        value
    }

    /// Opens the turn that `last`, which counts from 1, is the first to take.
    #[inline]
    fn open_turn(&mut self, last: usize) {
        let length = last.ilog2();
        if last.trailing_zeros() + 2 < length {
            return;
        }
        match last << 2 >> length {
            4 if length == 0 => {}
            4 => self.lengths[first_turn_to(16 | length as usize)] = Odds::of(50, 1),
            leaf => self.leads[length as usize][first_turn_to(leaf)] = Odds::of(46, 8),
        }
    }

    /// Both of those in one.
    #[inline]
    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        given: T,
        spell: impl FnOnce(&mut C) -> T,
    ) -> T {
        match self.find(coder, given) {
            Some(value) => value,
            None => self.add::<C>(spell(coder)),
        }
    }

    #[inline(always)]
    fn code_rank(&mut self, coder: &mut impl Coder, given: u32) -> u32 {
        let (last, given) = (self.entries.len() as u64, u64::from(given) + 1);
        let length = given.ilog2().into();
        // Most series have few values, and need not pass the closed turns.
        let length = match last {
            1 => return 0,
            ..16 => coder.branch_of_tree(&mut self.lengths, 4, 2, length),
            _ => coder.tree(&mut self.lengths, 4, length),
        };
        let lead = coder.tree(&mut self.leads[length as usize], 2, given << 2 >> length);
        let least = (4 | lead) << length >> 2;
        let rest = match length.checked_sub(3) {
            None => 0,
            Some(noisy) if least + (2 << noisy) - 1 <= last => coder.bits(noisy as u32 + 1, given),
            Some(_) => coder.up_to(last - least, given.wrapping_sub(least)),
        };
        (least | rest) as u32 - 1
    }
}

/// The node of a tree at which `leaf` turns right, and no lesser leaf does. A leaf is 1 followed by its turns, not all to the left.
pub(super) fn first_turn_to(leaf: usize) -> usize {
    leaf >> (leaf.trailing_zeros() + 1)
}

/// The first few values of a series that nearly always has only one or two.
#[derive(Clone, Copy)]
pub(super) struct Usual<T> {
    values: [T; 3],
    is_it: [Odds; 3],
    count: u8,
}

impl<T: Copy + Default> Default for Usual<T> {
    fn default() -> Self {
        Self {
            values: [T::default(); 3],
            is_it: [Odds::LIKELY; 3],
            count: 0,
        }
    }
}

impl<T: Copy + Eq> Usual<T> {
    pub(super) fn find(&mut self, coder: &mut impl Coder, given: T) -> Option<T> {
        self.find_from(0, coder, given)
    }

    fn find_from(&mut self, first: usize, coder: &mut impl Coder, given: T) -> Option<T> {
        for index in first..self.count.into() {
            if coder.flag(&mut self.is_it[index], self.values[index] == given) {
                return Some(self.values[index]);
            }
        }
        None
    }

    #[inline(always)]
    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        given: T,
        spell: impl FnOnce(&mut C) -> T,
    ) -> T {
        match self.count > 0 && coder.flag(&mut self.is_it[0], self.values[0] == given) {
            true => self.values[0],
            false => self.code_other(coder, given, spell),
        }
    }

    #[cold]
    #[inline(never)]
    fn code_other<C: Coder>(
        &mut self,
        coder: &mut C,
        given: T,
        spell: impl FnOnce(&mut C) -> T,
    ) -> T {
        if let Some(value) = self.find_from(1, coder, given) {
            return value;
        }
        let value = spell(coder);
        self.values[usize::from(self.count).min(2)] = value;
        self.count = (self.count + 1).min(3);
        value
    }
}
