//! An adaptive arithmetic decoder for numbers.
//!
//! A number is coded as its length in bits, then its leading bits, each as a yes-or-no decision
//! with a learned probability. The remaining bits are noise, and go to a separate stream as they
//! are.

use crate::error::Result;
use crate::proto::codec::ByteReader;

/// The learned probability that one decision is yes, in 65,536ths.
#[derive(Clone, Copy)]
struct Odds {
    yes: u16,
    seen: u16,
}

impl Odds {
    const EVEN: Self = Self {
        yes: 1 << 15,
        seen: 0,
    };
    /// How far each outcome moves the probability: a running mean at first, then a slowly
    /// forgetting one.
    const RATES: [u32; 256] = {
        let (mut rates, mut seen) = ([0; 256], 0);
        while seen < rates.len() {
            rates[seen] = (1 << 16) / (seen as u32 + 2);
            seen += 1;
        }
        rates
    };

    #[inline(always)]
    fn learn(&mut self, yes: bool) {
        let (rate, odds) = (
            Self::RATES[usize::from(self.seen as u8)],
            u32::from(self.yes),
        );
        self.yes = if yes {
            odds + (((0xffff - odds) * rate) >> 16)
        } else {
            odds - ((odds * rate) >> 16)
        } as u16;
        self.seen += u16::from(self.seen < 255);
    }
}

/// What has been learned about one column of numbers.
pub(super) struct Model {
    /// How many decisions spell a length.
    depth: u32,
    lengths: [Odds; 128],
    leads: [Odds; 256 + 128 * 8],
}

impl Model {
    /// A model for numbers of at most `longest` bits.
    pub(crate) fn new(longest: u32) -> Self {
        let depth = bit_length(longest.min(64).into());
        Self {
            depth,
            lengths: [Odds::EVEN; 128],
            leads: [Odds::EVEN; 256 + 128 * 8],
        }
    }

    /// The tree for the bits after the leading one, and how many of them it covers: all of a byte,
    /// three of the rest.
    #[inline(always)]
    fn lead_tree(&mut self, length: u32) -> (&mut [Odds], u32) {
        match length {
            ..=8 => (&mut self.leads[1 << (length - 1)..], length - 1),
            _ => (&mut self.leads[256 + length as usize * 8..], 3),
        }
    }
}

pub(super) fn bit_length(number: u64) -> u32 {
    u64::BITS - number.leading_zeros()
}

/// The interval of codes that is still open.
struct Interval {
    low: u32,
    high: u32,
}

impl Interval {
    const WHOLE: Self = Self {
        low: 0,
        high: u32::MAX,
    };

    /// The last code that means yes.
    #[inline(always)]
    fn middle(&self, odds: Odds) -> u32 {
        self.low + ((u64::from(self.high - self.low) * u64::from(odds.yes)) >> 16) as u32
    }

    #[inline(always)]
    fn narrow(&mut self, middle: u32, yes: bool) {
        (self.low, self.high) = if yes {
            (self.low, middle)
        } else {
            (middle + 1, self.high)
        };
    }

    /// Takes off the top byte once all open codes share it.
    #[inline(always)]
    fn settled_byte(&mut self) -> Option<u8> {
        let byte = (self.low >> 24) as u8;
        (byte == (self.high >> 24) as u8).then(|| {
            (self.low, self.high) = (self.low << 8, self.high << 8 | 0xff);
            byte
        })
    }
}

/// Any bytes decode to some numbers, so callers bound how many they take and check what they get.
pub(super) struct Decoder<'a> {
    interval: Interval,
    code: u32,
    decisions: &'a [u8],
    noise: &'a [u8],
    pending: (u128, u32),
}

impl<'a> Decoder<'a> {
    pub(crate) fn new(reader: &mut ByteReader<'a>) -> Result<Self> {
        let (mut decisions, noise) = (reader.bytes()?, reader.bytes()?);
        let code = u32::from_be_bytes(std::array::from_fn(|_| next_byte(&mut decisions)));
        Ok(Self {
            interval: Interval::WHOLE,
            code,
            decisions,
            noise,
            pending: (0, 0),
        })
    }

    #[inline]
    pub(crate) fn get(&mut self, model: &mut Model) -> u64 {
        let length =
            (self.get_tree(&mut model.lengths, model.depth) as u32 - (1 << model.depth)).min(64);
        if length <= 1 {
            return length.into();
        }
        let (tree, depth) = model.lead_tree(length);
        let noisy = length - 1 - depth;
        self.get_tree(tree, depth) << noisy | self.get_noise(noisy)
    }

    /// The bits, after a leading one.
    #[inline(always)]
    fn get_tree(&mut self, tree: &mut [Odds], depth: u32) -> u64 {
        let mut node = 1;
        for _ in 0..depth {
            let middle = self.interval.middle(tree[node]);
            let yes = self.code <= middle;
            self.interval.narrow(middle, yes);
            tree[node].learn(yes);
            node = node << 1 | usize::from(yes);
            while self.interval.settled_byte().is_some() {
                self.code = self.code << 8 | u32::from(next_byte(&mut self.decisions));
            }
        }
        node as u64
    }

    #[inline(always)]
    fn get_noise(&mut self, count: u32) -> u64 {
        let (mut pending, mut length) = self.pending;
        while length < count {
            (pending, length) = (
                pending | u128::from(next_byte(&mut self.noise)) << length,
                length + 8,
            );
        }
        self.pending = (pending >> count, length - count);
        pending as u64 & ((1 << count) - 1)
    }
}

#[inline(always)]
fn next_byte(bytes: &mut &[u8]) -> u8 {
    bytes.split_off_first().copied().unwrap_or(0)
}
