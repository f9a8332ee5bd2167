//! The arithmetic coder, behind one interface for writing and reading.
//!
//! Each method is *given* what is to be written, and returns what was written or read. A reader ignores what it is given.
//! So code that goes by the results alone does the same on both sides.

/// The learned probability that one choice is yes.
#[derive(Clone, Copy)]
pub(super) struct Odds {
    /// In 65,536ths, and never 0.
    yes: u16,
    seen: u16,
}

/// How far an outcome moves the probability: a running mean at first, then a slowly forgetting one.
const RATES: [u16; 256] = {
    let (mut rates, mut seen) = ([0; 256], 0);
    while seen < rates.len() {
        rates[seen] = ((2 << 16) / (2 * seen + 3)) as u16;
        seen += 1;
    }
    rates
};

impl Odds {
    /// For a choice of which nothing is known, and which may well always go one way.
    pub(super) const UNKNOWN: Self = Self::of(50, 0);
    pub(super) const LIKELY: Self = Self::of(96, 2);
    pub(super) const UNLIKELY: Self = Self::of(4, 2);

    /// As if learned from so many outcomes.
    pub(super) const fn of(percent: u32, seen: u16) -> Self {
        Self {
            yes: ((percent << 16) / 100) as u16,
            seen,
        }
    }

    #[inline(always)]
    fn learn(&mut self, yes: bool) {
        let (rate, odds) = (RATES[usize::from(self.seen as u8)], i32::from(self.yes));
        let target: i32 = if yes { 0xffff } else { 1 };
        let step = i64::from(target.wrapping_sub(odds)).wrapping_mul(rate.into()) >> 16;
        self.yes = odds.wrapping_add(step as i32) as u16;
        self.seen = self.seen.wrapping_add(u16::from(self.seen < 255));
    }
}

/// The open range is never narrower than this, and no one division is by more than [`PIECE_BITS`].
const RANGE_MIN: u64 = 1 << 32;
const PIECE_BITS: u32 = 22;

pub(super) trait Coder {
    const READS: bool = false;
    const SURVEYS: bool = false;

    /// A choice that is yes with this probability, in 65,536ths.
    fn choose(&mut self, probability: u16, given: bool) -> bool;

    /// One of `count` numbers that are equally likely. There are at most 2 to the [`PIECE_BITS`].
    fn piece(&mut self, count: u64, given: u64) -> u64;

    #[inline(always)]
    fn flag(&mut self, odds: &mut Odds, given: bool) -> bool {
        if Self::SURVEYS {
            return given;
        }
        let yes = self.choose(odds.yes, given);
        odds.learn(yes);
        yes
    }

    /// A flag whose own odds may have seen little, and then lean on those of a `wider` context.
    #[inline(always)]
    fn leaning_flag(&mut self, own: &mut Odds, wider: &mut Odds, given: bool) -> bool {
        /// How many of its own outcomes the wider odds are worth.
        const WEIGHT: i32 = 6;
        const SHARES: [i32; 256] = {
            let (mut shares, mut seen) = ([0; 256], 0);
            while seen < shares.len() {
                shares[seen] = (WEIGHT << 12) / (WEIGHT + seen as i32);
                seen += 1;
            }
            shares
        };
        if Self::SURVEYS {
            return given;
        }
        let lean = i32::from(wider.yes).wrapping_sub(own.yes.into());
        let lean = lean.wrapping_mul(SHARES[usize::from(own.seen as u8)]) >> 12;
        let yes = self.choose(own.yes.wrapping_add(lean as u16), given);
        own.learn(yes);
        wider.learn(yes);
        yes
    }

    /// A number of `depth` bits, each with the odds that follow from those before it.
    #[inline(always)]
    fn tree(&mut self, odds: &mut [Odds], depth: u32, given: u64) -> u64 {
        let mut node = 1;
        for shift in (0..depth).rev() {
            node = node << 1 | usize::from(self.flag(&mut odds[node], given >> shift & 1 == 1));
        }
        node as u64 ^ 1 << depth
    }

    /// Any number up to `greatest`, all equally likely.
    #[inline]
    fn up_to(&mut self, mut greatest: u64, given: u64) -> u64 {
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
        if greatest > 0 {
            number |= self.piece(greatest + 1, given ^ number);
        }
        number
    }

    /// The last `count` bits of a number, which are noise.
    #[inline]
    fn bits(&mut self, count: u32, given: u64) -> u64 {
        let mask = u64::MAX.checked_shr(64 - count).unwrap_or(0);
        self.up_to(mask, given & mask)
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
        let (start, range) = std::hint::select_unpredictable(given, (0, middle), no);
        self.narrow(start, range);
        given
    }

    #[inline(always)]
    fn piece(&mut self, count: u64, given: u64) -> u64 {
        assert!(given < count, "a plan covers all of its column's numbers");
        let width = self.range / count;
        self.narrow(width * given, width);
        given
    }
}

/// Any bytes decode to some choices, each among those that were open.
pub(super) struct Decoder<'a> {
    bytes: &'a [u8],
    /// How far into the open range the code lies.
    code: u64,
    range: u64,
}

impl<'a> Decoder<'a> {
    pub(super) fn new(bytes: &'a [u8]) -> Self {
        let mut decoder = Self {
            bytes,
            code: 0,
            range: u64::MAX,
        };
        decoder.code = decoder.next_word() << 32 | decoder.next_word();
        decoder
    }

    #[cold]
    fn next_word(&mut self) -> u64 {
        let word = [(); 4].map(|()| self.bytes.split_off_first().copied().unwrap_or(0));
        u32::from_be_bytes(word).into()
    }

    #[inline(always)]
    fn narrow(&mut self, start: u64, range: u64) {
        (self.code, self.range) = (self.code.wrapping_sub(start), range);
        if self.range < RANGE_MIN {
            (self.code, self.range) = (self.code << 32 | self.next_word(), self.range << 32);
        }
    }
}

impl Coder for Decoder<'_> {
    const READS: bool = true;

    #[inline(always)]
    fn choose(&mut self, probability: u16, _: bool) -> bool {
        let middle = (self.range >> 16).wrapping_mul(probability.into());
        let (yes, no) = (
            self.code < middle,
            (middle, self.range.wrapping_sub(middle)),
        );
        let (start, range) = std::hint::select_unpredictable(yes, (0, middle), no);
        self.narrow(start, range);
        yes
    }

    #[inline(always)]
    fn piece(&mut self, count: u64, _: u64) -> u64 {
        let width = self.range / count;
        let number = (self.code / width).min(count - 1);
        self.narrow(width * number, width);
        number
    }
}
