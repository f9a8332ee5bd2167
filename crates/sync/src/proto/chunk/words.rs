//! Free text, word by word. All columns share one vocabulary. A word is spelt when it first comes, and after that goes as its rank.

use foldhash::HashMap;

use super::coder::{Coder, Odds};
use super::models::Ranked;

/// The bytes that have short codes. A space ends a word.
const COMMON: &[u8; 32] = b" aeiouytnsrlhdcmpfgbwkvjxqz-.,'/";
const RARE: usize = COMMON.len();
const CLASSES: [u8; 256] = {
    let (mut classes, mut class) = ([RARE as u8; 256], 0);
    while class < COMMON.len() {
        classes[COMMON[class] as usize] = class as u8;
        class += 1;
    }
    classes
};

/// Whether a byte is rare, and a tree of the common ones.
type Letters = [Odds; 32];

/// Odds for each of many contexts, which take memory once they are used.
struct Contexts<T> {
    /// 1 + where each is, or 0.
    places: Vec<u16>,
    odds: Vec<T>,
}

impl<T: Copy> Contexts<T> {
    fn new() -> Self {
        Self {
            places: Vec::new(),
            odds: Vec::new(),
        }
    }

    #[inline(always)]
    fn get(&mut self, context: usize, first: impl FnOnce() -> T) -> &mut T {
        let place = match self.places.get(context) {
            Some(&place @ 1..) => place,
            _ => self.add(context, first()),
        };
        &mut self.odds[usize::from(place) - 1]
    }

    #[cold]
    fn add(&mut self, context: usize, odds: T) -> u16 {
        self.places.resize(self.places.len().max(context + 1), 0);
        self.odds.push(odds);
        self.places[context] = self.odds.len() as u16;
        self.places[context]
    }
}

/// Where a word is among those that have been spelt. Its length includes its space.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Word {
    start: u32,
    length: u32,
}

pub(super) struct Words {
    /// Those that have been spelt, each with a space after it.
    spelt: Vec<u8>,
    /// Only a writer keeps these.
    known: HashMap<Box<[u8]>, Word>,
    ranked: Ranked<Word>,
    after_one: Contexts<Letters>,
    after_two: Contexts<Letters>,
    rare: [Odds; 256],
    rare_after_one: Contexts<[Odds; 256]>,
    /// How many more bytes a reader will make.
    room: usize,
}

impl Words {
    /// No chunk has more than this many bytes of words, each with a space, and of strings that are made from patterns.
    pub(super) const BYTES_MAX: usize = 16 << 20;

    pub(super) fn new() -> Self {
        Self {
            spelt: Vec::new(),
            known: HashMap::default(),
            ranked: Ranked::default(),
            after_one: Contexts::new(),
            after_two: Contexts::new(),
            rare: [Odds::UNKNOWN; 256],
            rare_after_one: Contexts::new(),
            room: Self::BYTES_MAX,
        }
    }

    /// Takes in that a reader has made so many bytes in some other way.
    pub(super) fn spend(&mut self, bytes: usize) -> Option<()> {
        self.room = self.room.checked_sub(bytes)?;
        Some(())
    }

    pub(super) fn count(text: &[u8]) -> i64 {
        let add = |count: u32, byte: &u8| count.wrapping_add((*byte == b' ').into());
        text.iter().fold(1, add).into()
    }

    /// A text of `count` words, which a reader appends to `out`. `None` if that is too much.
    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        count: i64,
        given: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<()> {
        if C::SURVEYS {
            return Some(());
        }
        let mut words = given.split(|byte| *byte == b' ');
        for _ in 0..count {
            let given = if C::READS { &[] } else { words.next()? };
            let known = (!C::READS)
                .then(|| self.known.get(given).copied())
                .flatten();
            let word = match self.ranked.find(coder, known.unwrap_or_default()) {
                Some(word) => word,
                None => {
                    let word = self.spell(coder, given)?;
                    if !C::READS {
                        self.known.insert(given.into(), word);
                    }
                    self.ranked.add::<C>(word)
                }
            };
            if C::READS {
                self.room = self.room.checked_sub(word.length as usize)?;
                append_front(
                    out,
                    &self.spelt[word.start as usize..],
                    word.length as usize,
                );
            }
        }
        if C::READS && count > 0 {
            out.pop();
        }
        Some(())
    }

    #[inline(never)]
    fn spell(&mut self, coder: &mut impl Coder, given: &[u8]) -> Option<Word> {
        let (start, mut classes, mut last_byte) = (self.spelt.len(), [0, 0], b' ');
        for index in 0..self.room {
            let byte = given.get(index).copied().unwrap_or(b' ');
            let class = usize::from(CLASSES[usize::from(byte)]);
            let wider = self.after_one.get(classes[0], || {
                let mut odds = [Odds::of(50, 1); 32];
                (odds[0], odds[1]) = (Odds::of(10, 1), Odds::of(20, 1));
                odds
            });
            let own = self
                .after_two
                .get(classes[0] * (RARE + 1) + classes[1], || [Odds::UNKNOWN; 32]);
            let mut node = 1;
            last_byte = if coder.leaning_flag(&mut own[0], &mut wider[0], class == RARE) {
                let own = self
                    .rare_after_one
                    .get(last_byte.into(), || [Odds::UNKNOWN; 256]);
                for shift in (0..8).rev() {
                    let bit = coder.leaning_bit(
                        &mut own[node],
                        &mut self.rare[node],
                        byte >> shift & 1 == 1,
                    );
                    node = node << 1 | usize::from(bit);
                }
                node as u8
            } else {
                for shift in (0..5).rev() {
                    let bit = coder.leaning_bit(
                        &mut own[node % 32],
                        &mut wider[node % 32],
                        class >> shift & 1 == 1,
                    );
                    node = node << 1 | usize::from(bit);
                }
                COMMON[node & 31]
            };
            self.spelt.push(last_byte);
            if last_byte == b' ' {
                return Some(Word {
                    start: start as u32,
                    length: index as u32 + 1,
                });
            }
            classes = [CLASSES[usize::from(last_byte)].into(), classes[0]];
        }
        None
    }
}

/// Appends the first `length` of `bytes`. A copy of a fixed size takes two instructions, where any other is a call.
#[inline(always)]
fn append_front(out: &mut Vec<u8>, bytes: &[u8], length: usize) {
    match bytes.first_chunk::<16>() {
        Some(front) if length <= front.len() => {
            let end = out.len() + length;
            out.extend_from_slice(front);
            out.truncate(end);
        }
        _ => out.extend_from_slice(&bytes[..length]),
    }
}
