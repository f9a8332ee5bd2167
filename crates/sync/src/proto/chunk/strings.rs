//! Columns of byte strings. One that its column has had before goes as its rank, and any other in the column's [`Way`].

use foldhash::{HashMap, HashSet};

use super::coder::{Coder, Odds};
use super::flat::Strings;
use super::models::{Loose, Ranked, Spread};
use super::numbers::{NumberColumn, Numbers};
use super::patterns::{HOLE, Hole, Numeral, PATTERN_BYTES_MAX, take_apart};
use super::words::Words;

const SAMPLE: usize = 64;
/// A string's later numbers share the last hole.
const HOLES_MAX: usize = 16;
/// zstd finds little in fewer bytes than this.
const FEW_BYTES: usize = 1024;
const TRIAL_BYTES: usize = 16 << 10;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Way {
    /// With the column's other strings, under zstd. That is best for long values, and where whole phrases recur.
    #[default]
    Packed,
    Words,
    Patterns,
}

/// Chooses the ways of a chunk's columns, the longest first.
#[derive(Default)]
pub(super) struct Chooser {
    patterns: HashSet<Vec<u8>>,
    /// An upper bound of what goes as words.
    bytes: usize,
}

impl Chooser {
    /// `strings` are a column's distinct ones. It has `bytes` in all, with one more for each, and the chunk has `chunk_bytes`.
    pub(super) fn choose(&mut self, strings: &[&[u8]], bytes: usize, chunk_bytes: usize) -> Way {
        let sample = &strings[..strings.len().min(SAMPLE)];
        // A pattern is spelt once more.
        let bytes = 2 * bytes;
        let longest = strings.iter().map(|it| it.len()).max().unwrap_or(0);
        let count = |is_wanted: fn(&u8) -> bool| {
            sample
                .iter()
                .flat_map(|it| it.iter())
                .filter(|it| is_wanted(it))
                .count()
        };
        if longest > TRIAL_BYTES || self.bytes + bytes > Words::BYTES_MAX {
            return Way::Packed;
        }
        let size = count(|_| true);
        let way = if 16 * count(u8::is_ascii_control) > size {
            Way::Packed
        } else if longest <= PATTERN_BYTES_MAX
            && count(u8::is_ascii_digit) >= sample.len()
            && self.has_patterns(sample)
        {
            Way::Patterns
        } else if chunk_bytes < FEW_BYTES {
            Way::Words
        } else {
            let is_prose = 8 * count(|it| it.is_ascii_alphabetic() || *it == b' ' || *it > 127)
                >= 7 * size
                && 16 * (count(|it| *it == b' ') + sample.len()) >= size;
            if is_prose && !has_phrases(sample) {
                Way::Words
            } else {
                Way::Packed
            }
        };
        self.bytes += if way == Way::Packed { 0 } else { bytes };
        way
    }

    fn has_patterns(&mut self, sample: &[&[u8]]) -> bool {
        let (mut patterns, mut pattern, mut numerals) =
            (HashSet::default(), Vec::new(), Vec::new());
        for string in sample {
            take_apart(string, &mut pattern, &mut numerals);
            if !self.patterns.contains(&pattern) && !patterns.contains(&pattern) {
                patterns.insert(pattern.clone());
            }
        }
        let has_patterns = 3 * patterns.len() <= sample.len();
        if has_patterns {
            self.patterns.extend(patterns);
        }
        has_patterns
    }
}

/// Whether most words follow the same word as they did before, as in messages that are made from templates.
fn has_phrases(sample: &[&[u8]]) -> bool {
    let (mut pairs, mut count) = (HashSet::default(), 0);
    for string in sample {
        let words = string.split(|byte| *byte == b' ');
        for pair in words.clone().zip(words.skip(1)).take(32) {
            pairs.insert(pair);
            count += 1;
        }
    }
    2 * pairs.len() < count
}

pub(super) struct StringColumn {
    way: Way,
    last: Option<u32>,
    is_last: Odds,
    known: Ranked<u32>,
    /// In bytes if they are packed, or else in words.
    sizes: NumberColumn,
    /// Its number among the packed columns, or among the lists of holes once it has had a pattern.
    number: Option<usize>,
    patterns: Option<Box<Ranked<u32>>>,
}

pub(super) struct UuidColumn {
    last: Option<u32>,
    is_last: Odds,
    is_known: Odds,
    ages: Spread,
}

impl Default for UuidColumn {
    fn default() -> Self {
        Self {
            last: None,
            is_last: Odds::UNKNOWN,
            is_known: Odds::UNKNOWN,
            ages: Spread::around(4),
        }
    }
}

/// What all columns of strings share.
pub(super) struct Texts {
    ways: [Odds; 4],
    loose: Loose,
    formats: Loose,
    words: Words,
    /// The strings of each packed column, which a survey gathers.
    pub packed: Vec<Vec<u8>>,
    /// Where each goes on and where it ends, among the bytes with which a reader's strings begin.
    cursors: Vec<(usize, usize)>,
    pub packed_bytes: usize,
    patterns: Strings,
    /// Only a writer keeps these.
    pattern_numbers: HashMap<Box<[u8]>, u32>,
    known_patterns: Ranked<u32>,
    /// Columns that begin with the same pattern share their holes.
    holes: Vec<Vec<Hole>>,
    hole_numbers: HashMap<u32, usize>,
    pattern_words: NumberColumn,
    pattern: Vec<u8>,
    numerals: Vec<Numeral>,
    uuids: Uuids,
}

impl Texts {
    pub(super) fn new() -> Self {
        Self {
            ways: [Odds::UNKNOWN; 4],
            loose: Loose::default(),
            formats: Loose::default(),
            words: Words::new(),
            packed: Vec::new(),
            cursors: Vec::new(),
            packed_bytes: 0,
            patterns: Strings::default(),
            pattern_numbers: HashMap::default(),
            known_patterns: Ranked::default(),
            holes: Vec::new(),
            hole_numbers: HashMap::default(),
            pattern_words: NumberColumn::default(),
            pattern: Vec::new(),
            numerals: Vec::new(),
            uuids: Uuids::new(),
        }
    }

    #[cold]
    pub(super) fn begin_column<C: Coder>(
        &mut self,
        coder: &mut C,
        given: Way,
    ) -> Box<StringColumn> {
        let way = [Way::Packed, Way::Words, Way::Patterns, Way::Packed]
            [coder.tree(&mut self.ways, 2, given as u64) as usize];
        let number = (way == Way::Packed).then_some(self.cursors.len());
        if let Some(number) = number {
            if C::SURVEYS {
                self.packed.push(Vec::new());
            }
            let bytes = self
                .loose
                .code(coder, self.packed.get(number).map_or(0, Vec::len) as u64);
            let start = self.cursors.last().map_or(0, |(_, end)| *end);
            self.cursors.push((
                start,
                start.saturating_add(bytes as usize).min(self.packed_bytes),
            ));
        }
        Box::new(StringColumn {
            way,
            last: None,
            is_last: Odds::of(20, 0),
            known: Ranked::default(),
            sizes: NumberColumn::default(),
            number,
            patterns: None,
        })
    }

    /// A string, by its number in `strings`. `None` if what is read makes no sense.
    pub(super) fn code<C: Coder>(
        &mut self,
        coder: &mut C,
        (numbers, strings): (&mut Numbers, &mut Strings),
        column: &mut StringColumn,
        given: u32,
    ) -> Option<u32> {
        if let Some(last) = column
            .last
            .filter(|last| coder.flag(&mut column.is_last, *last == given))
        {
            return Some(last);
        }
        column.last = column.known.find(coder, given);
        if column.last.is_some() {
            return column.last;
        }
        let (start, mut nothing) = (strings.bytes.len(), Vec::new());
        let (text, out) = match C::READS {
            true => (&[][..], &mut strings.bytes),
            false => (strings.get(given), &mut nothing),
        };
        let mut packed_span = None;
        match column.way {
            Way::Packed => {
                let size = numbers.code(coder, &mut column.sizes, text.len() as i64) as usize;
                if C::SURVEYS {
                    self.packed[column.number?].extend_from_slice(text);
                } else if C::READS {
                    let (next, end) = &mut self.cursors[column.number?];
                    let after = next.checked_add(size).filter(|it| it <= end)?;
                    packed_span = Some((std::mem::replace(next, after), after));
                }
            }
            Way::Words => {
                let count = numbers.code(coder, &mut column.sizes, Words::count(text));
                self.words.code(coder, count, text, out)?;
            }
            Way::Patterns => self.code_patterned(coder, numbers, column, text, out)?,
        }
        let (start, end) = packed_span.unwrap_or((start, strings.bytes.len()));
        let number = if C::READS {
            strings.add_span(start, end)
        } else {
            given
        };
        column.last = Some(column.known.add::<C>(number));
        column.last
    }

    fn code_patterned<C: Coder>(
        &mut self,
        coder: &mut C,
        numbers: &mut Numbers,
        column: &mut StringColumn,
        text: &[u8],
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let mut given = u32::MAX;
        if !C::READS {
            take_apart(text, &mut self.pattern, &mut self.numerals);
            given = self
                .pattern_numbers
                .get(&self.pattern[..])
                .copied()
                .unwrap_or(given);
        }
        let own = column.patterns.get_or_insert_default();
        let number = match own.find(coder, given) {
            Some(number) => number,
            None => own.add::<C>(match self.known_patterns.find(coder, given) {
                Some(number) => number,
                None => self.spell_pattern(coder, numbers)?,
            }),
        };
        let holes = *column.number.get_or_insert_with(|| {
            *self.hole_numbers.entry(number).or_insert_with(|| {
                self.holes.push(Vec::new());
                self.holes.len() - 1
            })
        });
        let holes = &mut self.holes[holes];
        let start = out.len();
        let mut pieces = self.patterns.get(number).split(|byte| *byte == HOLE);
        out.extend_from_slice(pieces.next().filter(|_| C::READS).unwrap_or_default());
        for (index, piece) in pieces.enumerate() {
            if holes.len() == index && index < HOLES_MAX {
                holes.push(Hole::default());
            }
            let given = self.numerals.get(index).copied().unwrap_or_default();
            let numeral =
                holes[index.min(HOLES_MAX - 1)].code(coder, (numbers, &mut self.formats), given);
            if C::READS {
                numeral.write(out);
                out.extend_from_slice(piece);
            }
        }
        self.words.spend(out.len() - start)
    }

    fn spell_pattern<C: Coder>(&mut self, coder: &mut C, numbers: &mut Numbers) -> Option<u32> {
        let count = numbers.code(coder, &mut self.pattern_words, Words::count(&self.pattern));
        let mut read = Vec::new();
        self.words.code(coder, count, &self.pattern, &mut read)?;
        let pattern = if C::READS { &read } else { &self.pattern };
        if pattern.len() > PATTERN_BYTES_MAX {
            return None;
        }
        let number = self.patterns.add(pattern);
        if !C::READS {
            self.pattern_numbers.insert(pattern[..].into(), number);
        }
        Some(self.known_patterns.add::<C>(number))
    }

    /// A string of 16 bytes. Any column may have had it before, as a foreign key's has.
    pub(super) fn code_uuid<C: Coder>(
        &mut self,
        coder: &mut C,
        strings: &mut Strings,
        column: &mut UuidColumn,
        given: u32,
    ) -> Option<u32> {
        if let Some(last) = column
            .last
            .filter(|last| coder.flag(&mut column.is_last, *last == given))
        {
            return Some(last);
        }
        let uuids = &mut self.uuids;
        let used_at = (!C::READS)
            .then(|| uuids.last_uses.insert(given, uuids.uses.len()))
            .flatten();
        let number = if coder.flag(&mut column.is_known, used_at.is_some()) {
            let age = column
                .ages
                .code(coder, (uuids.uses.len() - used_at.unwrap_or(0)) as i64);
            *uuids
                .uses
                .get(uuids.uses.len().wrapping_sub(age as usize))?
        } else if C::READS {
            strings.add(&uuids.spell(coder, 0).to_be_bytes())
        } else {
            uuids.spell(
                coder,
                u128::from_be_bytes(*strings.get(given).first_chunk()?),
            );
            given
        };
        uuids.uses.push(number);
        column.last = Some(number);
        column.last
    }
}

struct Uuids {
    uses: Vec<u32>,
    /// Only a writer keeps these.
    last_uses: HashMap<u32, usize>,
    /// A tree of the version's four bits and the variant's two.
    kinds: [Odds; 64],
    /// Version 7 begins with a time.
    time: u64,
    time_steps: Loose,
}

impl Uuids {
    fn new() -> Self {
        Self {
            uses: Vec::new(),
            last_uses: HashMap::default(),
            kinds: [Odds::UNKNOWN; 64],
            time: 0,
            time_steps: Loose::default(),
        }
    }

    /// `| 48 bits | version: 4 | 12 bits | variant: 2 | 62 bits |`
    fn spell(&mut self, coder: &mut impl Coder, given: u128) -> u128 {
        let (high, low) = ((given >> 64) as u64, given as u64);
        let kind = coder.tree(&mut self.kinds, 6, (high >> 12 & 15) << 2 | low >> 62);
        let first = if kind == 7 << 2 | 2 {
            let step = self
                .time_steps
                .code_signed(coder, (high >> 16).wrapping_sub(self.time) as i64);
            self.time = self.time.wrapping_add_signed(step);
            self.time
        } else {
            coder.bits(48, high >> 16)
        };
        let high = first << 16 | kind >> 2 << 12 | coder.bits(12, high);
        u128::from(high) << 64 | u128::from(kind << 62 | coder.bits(62, low))
    }
}
