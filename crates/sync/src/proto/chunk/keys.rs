//! Predicting a row's key from its id, for the row itself and for the foreign keys of its children.
//!
//! Rows that were inserted together have neighbouring counters and evenly spaced keys. So a few *anchors* give the keys
//! of all rows near them. A uuid is known only if its row has come before.

use foldhash::HashMap;

use super::coder::{Coder, Odds, bit_length};
use super::models::{Loose, Spread};
use super::rows::Row;

/// Keeping them in order takes time.
const ANCHORS_MAX: usize = 1024;
/// A row that is this near to an anchor, and agrees with it, need not be one.
const NEAR_ROWS: u32 = 32;
const SLOPE_MAX: i64 = 1 << 16;

#[derive(Clone, Copy)]
struct Anchor {
    /// The series, and then the counter.
    place: u64,
    key: i64,
    /// How much the key grows from one row to the next.
    slope: i64,
}

impl Anchor {
    fn distance(self, row: Row) -> i64 {
        i64::from(row.counter) - i64::from(self.place as u32)
    }

    fn predict(self, row: Row) -> i64 {
        self.key
            .wrapping_add(self.slope.wrapping_mul(self.distance(row)))
    }
}

/// What is known of the keys of one table's rows.
#[derive(Default)]
pub(super) struct Keys {
    anchors: Vec<Anchor>,
    /// The numbers of the strings.
    pub uuids: HashMap<Row, u32>,
}

pub(super) struct KeyOdds {
    /// For the nearer anchor and the other, by the length of the distance, and by whether two anchors agree.
    is_right: [[[Odds; 33]; 2]; 2],
    has_other_slope: Odds,
    is_in_step: Odds,
    round_bits: [Odds; 16],
    misses: Spread,
    /// The slope that was last found in each series.
    slopes: HashMap<u32, i64>,
    loose: Loose,
}

impl KeyOdds {
    pub(super) fn new() -> Self {
        Self {
            is_right: [[[Odds::of(70, 0); 33]; 2]; 2],
            has_other_slope: Odds::UNKNOWN,
            is_in_step: Odds::UNKNOWN,
            round_bits: [Odds::UNKNOWN; 16],
            misses: Spread::around(2),
            slopes: HashMap::default(),
            loose: Loose::default(),
        }
    }

    /// The key of `row`, or a foreign key to it.
    pub(super) fn code(
        &mut self,
        coder: &mut impl Coder,
        keys: &mut Keys,
        row: Row,
        given: i64,
    ) -> i64 {
        let place = u64::from(row.series) << 32 | u64::from(row.counter);
        let at = keys.anchors.partition_point(|it| it.place < place);
        let in_series = |index: usize| {
            keys.anchors
                .get(index)
                .copied()
                .filter(|it| it.place >> 32 == place >> 32)
        };
        let (near, far) = match (in_series(at.wrapping_sub(1)), in_series(at)) {
            (Some(below), Some(above)) if above.place - place < place - below.place => {
                (Some(above), Some(below))
            }
            (None, above) => (above, None),
            both => both,
        };
        let (key, slope) = match near {
            None => {
                let slope = self.slopes.get(&row.series).copied().unwrap_or(1);
                (self.loose.code_signed(coder, given), slope)
            }
            Some(near) => {
                let (guess, distance) = (near.predict(row), near.distance(row).unsigned_abs());
                let agree = far.is_some_and(|far| far.predict(row) == guess);
                let odds = &mut self.is_right[usize::from(agree)];
                let length = bit_length(distance) as usize;
                if coder.flag(&mut odds[0][length], given == guess) {
                    if agree || distance <= NEAR_ROWS.into() {
                        return guess;
                    }
                    (guess, near.slope)
                } else if let Some(far) = far.filter(|_| !agree)
                    && coder.flag(&mut odds[1][length], given == far.predict(row))
                {
                    (far.predict(row), far.slope)
                } else {
                    self.code_miss(coder, near, row, given)
                }
            }
        };
        let anchor = Anchor { place, key, slope };
        if keys.anchors.len() < ANCHORS_MAX
            && keys.anchors.get(at).is_none_or(|it| it.place != place)
        {
            keys.anchors.insert(at, anchor);
        } else {
            keys.anchors[at.min(ANCHORS_MAX - 1)] = anchor;
        }
        key
    }

    /// A key that `anchor` does not predict, and the slope there.
    fn code_miss(
        &mut self,
        coder: &mut impl Coder,
        anchor: Anchor,
        row: Row,
        given: i64,
    ) -> (i64, i64) {
        let (rise, distance) = (given.wrapping_sub(anchor.key), anchor.distance(row));
        let slope = rise
            .checked_div(distance)
            .filter(|it| it * distance == rise);
        // Next to the anchor any key gives a slope, and it is more often a gap.
        let slope = slope.filter(|it| {
            (1..=SLOPE_MAX).contains(it) && (distance.abs() > 3 || anchor.slope != 1 || *it > 3)
        });
        if coder.flag(&mut self.has_other_slope, slope.is_some()) {
            let slope =
                (self.loose.code(coder, slope.unwrap_or(0) as u64) as i64).clamp(1, SLOPE_MAX);
            self.slopes.insert(row.series, slope);
            return (Anchor { slope, ..anchor }.predict(row), slope);
        }
        // Keys and counters are both handed out in round blocks.
        let guess = anchor.predict(row);
        let miss = given.wrapping_sub(guess);
        let known_slope = self
            .slopes
            .get(&row.series)
            .copied()
            .filter(|_| anchor.slope == 1);
        let slope = known_slope.unwrap_or(anchor.slope);
        let anchor = Anchor { slope, ..anchor };
        let other_guess = anchor.predict(row);
        let other_miss = given.wrapping_sub(other_guess);
        let (guess, miss, step) = match coder.flag(&mut self.is_in_step, other_miss % slope == 0) {
            true => (other_guess, other_miss / slope, slope),
            false => (guess, miss, 1),
        };
        let zeros = coder.tree(
            &mut self.round_bits,
            4,
            miss.trailing_zeros().min(15).into(),
        );
        let miss = self.misses.code(coder, miss >> zeros) << zeros;
        (guess.wrapping_add(miss.wrapping_mul(step)), step)
    }
}

/// How well a column's values follow the ids of some rows, from 0 for not at all. `sample` has each row's series and counter.
pub(super) fn follows_evenly(sample: &mut [((u128, u32), i64)]) -> usize {
    sample.sort_unstable();
    let (mut slopes, mut pairs) = (Vec::new(), 0);
    for pair in sample.windows(2) {
        let [((series, from), low), ((next_series, to), high)] = [pair[0], pair[1]];
        if series == next_series && from < to {
            let (rise, distance) = (high.wrapping_sub(low), i64::from(to - from));
            pairs += 1;
            if rise % distance == 0 && (1..=SLOPE_MAX).contains(&(rise / distance)) {
                slopes.push((rise / distance, distance));
            }
        }
    }
    slopes.sort_unstable();
    // The further apart two rows are, the less can a whole slope be chance.
    let weight = |(_, distance): &(i64, i64)| if *distance > 16 { 6 } else { 1 };
    let runs = slopes.chunk_by(|one, next| one.0 == next.0);
    let votes = runs
        .filter(|run| run.len() > 1 || run[0].0 == 1 || run[0].1 > 16)
        .map(|run| run.iter().map(weight).sum());
    votes
        .max()
        .filter(|votes: &usize| 2 * votes >= pairs)
        .unwrap_or(0)
}

/// The same for uuids, given by their numbers. `own` has the keys of the rows that the chunk has inserted.
pub(super) fn follows_exactly(
    sample: &mut [((u128, u32), i64)],
    own: &HashMap<(u128, u32), i64>,
) -> usize {
    sample.sort_unstable();
    let mut votes = sample
        .iter()
        .filter(|(row, key)| own.get(row) == Some(key))
        .count() as isize;
    for pair in sample.windows(2) {
        votes += match (pair[0].0 == pair[1].0, pair[0].1 == pair[1].1) {
            (true, true) => 1,
            (false, false) => 0,
            _ => -4,
        };
    }
    votes.max(0) as usize
}
