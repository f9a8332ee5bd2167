//! The arithmetic coder, behind one interface for writing and reading.
//!
//! Each method is *given* what is to be written, and returns what was written or read. A reader ignores what it is given.
//! So code that goes by the results alone does the same on both sides.

use std::hint::{cold_path, select_unpredictable};

/// The learned probability that one choice is yes.
#[derive(Clone, Copy)]
#[repr(align(4))]
pub(super) struct Odds {
    /// In 65,536ths.
    yes: u16,
    seen: u8,
}

/// How odds learn, by how many outcomes they have seen: as a running mean at first, then a slowly forgetting one.
///
/// An item takes some 80 choices, so whatever follows from that count is worked out here.
struct Learning {
    /// The share of the probability that stays, in 65,536ths.
    kept: [u32; 256],
    /// What a no adds to that, and a yes.
    added: [[u32; 256]; 2],
    /// How far they lean on wider odds, in 4,096ths.
    lean: [i32; 256],
    next: [u8; 256],
}

static LEARNING: Learning = {
    /// How many of their own outcomes the wider odds are worth.
    const WEIGHT: i32 = 6;
    let mut learning = Learning {
        kept: [0; 256],
        added: [[0; 256]; 2],
        lean: [0; 256],
        next: [0; 256],
    };
    let mut seen = 0;
    while seen < 256 {
        let rate = (2 << 16) / (2 * seen as u32 + 3);
        learning.kept[seen] = (1 << 16) - rate;
        learning.added[0][seen] = rate;
        learning.added[1][seen] = 0xffff * rate;
        learning.lean[seen] = (WEIGHT << 12) / (WEIGHT + seen as i32);
        learning.next[seen] = (seen as u8).saturating_add(1);
        seen += 1;
    }
    learning
};

impl Odds {
    /// For a choice of which nothing is known, and which may well always go one way.
    pub(super) const UNKNOWN: Self = Self::of(50, 0);
    pub(super) const LIKELY: Self = Self::of(96, 2);
    pub(super) const UNLIKELY: Self = Self::of(4, 2);
    /// For a choice that cannot be yes. It takes no room and stays as it is, so a tree need not ask which of its turns exist.
    pub(super) const NEVER: Self = Self::of(0, 0);

    /// As if learned from so many outcomes.
    pub(super) const fn of(percent: u32, seen: u8) -> Self {
        Self {
            yes: ((percent << 16) / 100) as u16,
            seen,
        }
    }

    #[inline(always)]
    fn learn(&mut self, yes: bool) {
        let seen = usize::from(self.seen);
        let kept = u32::from(self.yes).wrapping_mul(LEARNING.kept[seen]);
        self.yes = (kept.wrapping_add(LEARNING.added[usize::from(yes)][seen]) >> 16) as u16;
        self.seen = LEARNING.next[seen];
    }

    /// The probability of odds that may have seen little, and then lean on those of a `wider` context.
    #[inline(always)]
    fn leaning_on(self, wider: Self) -> u16 {
        let gap = i32::from(wider.yes).wrapping_sub(self.yes.into());
        let lean = gap.wrapping_mul(LEARNING.lean[usize::from(self.seen)]) >> 12;
        self.yes.wrapping_add(lean as u16)
    }
}

/// The open range is never narrower than this, and no one division is by more than [`PIECE_BITS`].
const RANGE_MIN: u64 = 1 << 32;
const PIECE_BITS: u32 = 22;

pub(super) trait Coder {
    const READS: bool = false;
    const SURVEYS: bool = false;

    /// A choice that is yes with this probability, in 65,536ths. It takes no branch, since no processor could guess it.
    fn choose(&mut self, probability: u16, given: bool) -> bool;

    /// The same in fewer instructions, for a caller that branches on the outcome anyway. Each branch ends with `learn`.
    fn decide(&mut self, probability: u16, given: bool, learn: impl FnOnce(bool)) -> bool;

    /// One of `count` numbers that are equally likely. There are at most 2 to the [`PIECE_BITS`].
    fn piece(&mut self, count: u64, given: u64) -> u64;

    /// A choice on which the walk branches.
    #[inline(always)]
    fn flag(&mut self, odds: &mut Odds, given: bool) -> bool {
        self.decide(odds.yes, given, |yes| odds.learn(yes))
    }

    /// The same with odds that [lean](Odds::leaning_on).
    #[inline(always)]
    fn leaning_flag(&mut self, own: &mut Odds, wider: &mut Odds, given: bool) -> bool {
        self.decide(own.leaning_on(*wider), given, |yes| {
            own.learn(yes);
            wider.learn(yes);
        })
    }

    /// A choice that is only a bit of a number.
    #[inline(always)]
    fn bit(&mut self, odds: &mut Odds, given: bool) -> bool {
        if Self::SURVEYS {
            return given;
        }
        let yes = self.choose(odds.yes, given);
        odds.learn(yes);
        yes
    }

    /// The same with odds that [lean](Odds::leaning_on).
    #[inline(always)]
    fn leaning_bit(&mut self, own: &mut Odds, wider: &mut Odds, given: bool) -> bool {
        if Self::SURVEYS {
            return given;
        }
        let yes = self.choose(own.leaning_on(*wider), given);
        own.learn(yes);
        wider.learn(yes);
        yes
    }

    /// A number of `depth` bits, each with the odds that follow from those before it. `N` is at least 2 to the `depth`.
    #[inline(always)]
    fn tree<const N: usize>(&mut self, odds: &mut [Odds; N], depth: u32, given: u64) -> u64 {
        self.branch_of_tree(odds, 1, depth, given)
    }

    /// The same from `node` on, which is 1 followed by the bits that are known.
    #[inline(always)]
    fn branch_of_tree<const N: usize>(
        &mut self,
        odds: &mut [Odds; N],
        mut node: usize,
        depth: u32,
        given: u64,
    ) -> u64 {
        for shift in (0..depth).rev() {
            let yes = self.bit(&mut odds[node % N], given.wrapping_shr(shift) & 1 == 1);
            node = node << 1 | usize::from(yes);
        }
        node as u64 & !u64::MAX.wrapping_shl(depth)
    }

    /// Any number up to `greatest`, all equally likely.
    #[inline(always)]
    fn up_to(&mut self, greatest: u64, given: u64) -> u64 {
        match greatest {
            0 => 0,
            _ if greatest >> PIECE_BITS == 0 => self.piece(greatest + 1, given),
            _ => self.up_to_in_pieces(greatest, given),
        }
    }

    fn up_to_in_pieces(&mut self, mut greatest: u64, given: u64) -> u64 {
        let mut number = 0;
        while greatest >> PIECE_BITS != 0 {
            let shift = bit_length(greatest) - PIECE_BITS;
            let top = self.piece((greatest >> shift) + 1, (given ^ number) >> shift);
            let rest = (1 << shift) - 1;
            greatest = if top == greatest >> shift {
                greatest & rest
            } else {
                rest
            };
            number |= top << shift;
        }
        number | self.piece(greatest + 1, given ^ number)
    }

    /// The last `count` bits of a number, which are noise.
    #[inline(always)]
    fn bits(&mut self, count: u32, given: u64) -> u64 {
        if count <= PIECE_BITS {
            return self.piece(1 << count, given & !(u64::MAX << count));
        }
        let mask = u64::MAX >> (64 - count);
        self.up_to_in_pieces(mask, given & mask)
    }
}

#[inline]
pub(super) fn bit_length(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// Writes nothing and learns nothing, so that a walk only gathers numbers.
pub(super) struct Surveyor;

impl Coder for Surveyor {
    const SURVEYS: bool = true;

    fn choose(&mut self, _: u16, given: bool) -> bool {
        given
    }

    fn decide(&mut self, _: u16, given: bool, _: impl FnOnce(bool)) -> bool {
        given
    }

    fn piece(&mut self, _: u64, given: u64) -> u64 {
        given
    }
}

pub(super) struct Encoder {
    /// The open range begins at `bytes`, followed by `low`.
    bytes: Vec<u8>,
    low: u64,
    range: u64,
}

impl Encoder {
    pub(super) fn new() -> Self {
        Self {
            bytes: Vec::new(),
            low: 0,
            range: u64::MAX,
        }
    }

    #[inline(always)]
    fn narrow(&mut self, start: u64, range: u64) {
        let has_carry;
        ((self.low, has_carry), self.range) = (self.low.overflowing_add(start), range);
        if has_carry {
            self.carry();
        }
        if self.range < RANGE_MIN {
            cold_path();
            self.bytes.extend(((self.low >> 32) as u32).to_be_bytes());
            (self.low, self.range) = (self.low << 32, self.range << 32);
        }
    }

    #[cold]
    fn carry(&mut self) {
        for byte in self.bytes.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                return;
            }
        }
    }

    /// The reader takes zeros past the end, so this names the roundest code in the range.
    pub(super) fn finish(mut self) -> Vec<u8> {
        let unit = 1 << (bit_length(self.range) - 1);
        self.narrow(self.low.wrapping_neg() % unit, u64::MAX);
        self.bytes.extend(self.low.to_be_bytes());
        while self.bytes.pop_if(|byte| *byte == 0).is_some() {}
        self.bytes
    }
}

impl Coder for Encoder {
    #[inline(always)]
    fn choose(&mut self, probability: u16, given: bool) -> bool {
        let middle = (self.range >> 16).wrapping_mul(probability.into());
        let no = (middle, self.range.wrapping_sub(middle));
        let (start, range) = select_unpredictable(given, (0, middle), no);
        self.narrow(start, range);
        given
    }

    #[inline(always)]
    fn decide(&mut self, probability: u16, given: bool, learn: impl FnOnce(bool)) -> bool {
        learn(given);
        self.choose(probability, given)
    }

    #[inline(always)]
    fn piece(&mut self, count: u64, given: u64) -> u64 {
        assert!(given < count, "a plan covers all of its column's numbers");
        let width = self.range / count;
        self.narrow(width.wrapping_mul(given), width);
        given
    }
}

/// Any bytes decode to some choices, each among those that were open.
pub(super) struct Decoder<'a> {
    words: std::slice::Iter<'a, [u8; 4]>,
    /// What follows the whole words, filled up with zeros. Only zeros follow that.
    last_word: [u8; 4],
    /// How far into the open range the code lies.
    code: u64,
    range: u64,
}

impl<'a> Decoder<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        let (words, rest) = bytes.as_chunks();
        let mut decoder = Self {
            words: words.iter(),
            last_word: [0; 4],
            code: 0,
            range: u64::MAX,
        };
        decoder.last_word[..rest.len()].copy_from_slice(rest);
        decoder.code = decoder.next_word() << 32 | decoder.next_word();
        decoder
    }

    /// It calls nothing, so the code and the range can stay in registers.
    #[inline(always)]
    fn next_word(&mut self) -> u64 {
        let word = match self.words.next() {
            Some(word) => *word,
            None => std::mem::take(&mut self.last_word),
        };
        u32::from_be_bytes(word).into()
    }

    #[inline(always)]
    fn narrow(&mut self, code: u64, range: u64) {
        (self.code, self.range) = if range < RANGE_MIN {
            cold_path();
            (code << 32 | self.next_word(), range << 32)
        } else {
            (code, range)
        };
    }
}

impl Coder for Decoder<'_> {
    const READS: bool = true;

    #[inline(always)]
    fn choose(&mut self, probability: u16, _: bool) -> bool {
        let middle = (self.range >> 16).wrapping_mul(probability.into());
        let (beyond, yes) = self.code.overflowing_sub(middle);
        let code = select_unpredictable(yes, self.code, beyond);
        let range = select_unpredictable(yes, middle, self.range.wrapping_sub(middle));
        self.narrow(code, range);
        yes
    }

    #[inline(always)]
    fn decide(&mut self, probability: u16, _: bool, learn: impl FnOnce(bool)) -> bool {
        let middle = (self.range >> 16).wrapping_mul(probability.into());
        if self.code < middle {
            learn(true);
            self.narrow(self.code, middle);
            true
        } else {
            learn(false);
            self.narrow(self.code - middle, self.range.wrapping_sub(middle));
            false
        }
    }

    #[inline(always)]
    fn piece(&mut self, count: u64, _: u64) -> u64 {
        let width = self.range / count;
        let number = (self.code / width).min(count - 1);
        self.narrow(self.code.wrapping_sub(width.wrapping_mul(number)), width);
        number
    }
}
