//! Values with about as much noise as real ones. The bytes that a resync takes depend on this more than on anything.

use jiff::Timestamp;
use jiff::tz::Offset;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, Zipf};

use super::NULL;
use super::schema::Kind;
use super::tables::ENUMS;

const WORDS: usize = 6000;
const DAY: i64 = 86_400_000;
/// 2027-01-04, when the starting rows end and the crews' work begins.
const PRESENT: i64 = 1_799_020_800_000;

/// Milliseconds since 1970.
#[derive(Clone, Copy)]
pub(super) struct Moment(i64);

/// How the rows' times are spread, in milliseconds.
#[derive(Clone, Copy)]
pub(super) struct Calendar {
    history: i64,
    /// The most between two transactions of a crew.
    pub(super) longest_pause: i64,
}

impl Calendar {
    pub(super) const FIVE_YEARS: Self = Self {
        history: 5 * 365 * DAY,
        longest_pause: 120_000,
    };
    /// What a tablet holds if rows age. A week's 75,000 transactions take a week.
    pub(super) const FOUR_WEEKS: Self = Self {
        history: 28 * DAY,
        longest_pause: 16_000,
    };

    /// From 0, the time of the oldest starting row, to 1, the present.
    pub(super) fn moment(self, share: f64) -> Moment {
        Moment(PRESENT - ((1.0 - share) * self.history as f64) as i64)
    }
}

impl Moment {
    pub(super) fn plus(self, milliseconds: i64) -> Self {
        Self(self.0 + milliseconds)
    }

    fn civil(self) -> jiff::civil::DateTime {
        Offset::UTC.to_datetime(
            Timestamp::from_millisecond(self.0).expect("the data set spans a few years"),
        )
    }
}

/// Made-up words, used as unevenly as a language's are.
pub(super) struct Vocabulary {
    words: Vec<String>,
    ranks: Zipf<f64>,
}

impl Vocabulary {
    pub(super) fn new(seed: u64) -> Self {
        const STARTS: &str =
            "b c d f g h j k l m n p r s t v w bl br ch cl cr dr fl fr gr pl pr sh sl sp st th tr";
        const VOWELS: &str = "a e i o u a e i o ai ea ee oa ou";
        const ENDS: &str = "    n r s t l d m ck ng nt st";
        let pieces = [STARTS, VOWELS, ENDS].map(|list| list.split(' ').collect::<Vec<_>>());
        let random = &mut SmallRng::seed_from_u64(seed);
        let word = |rank: usize| -> String {
            // Common words are short.
            let syllables = if rank < 100 {
                1
            } else {
                random.random_range(1..=3)
            };
            pieces
                .iter()
                .cycle()
                .take(3 * syllables)
                .filter_map(|list| list.choose(random).copied())
                .collect()
        };
        Self {
            words: (0..WORDS).map(word).collect(),
            ranks: Zipf::new(WORDS as f64, 1.0).expect("there are words"),
        }
    }

    fn phrase(&self, words: usize, random: &mut SmallRng) -> String {
        (0..words)
            .map(|_| &*self.words[random.sample(self.ranks) as usize - 1])
            .collect::<Vec<_>>()
            .join(" ")
    }
}

pub(super) fn uuid(random: &mut SmallRng) -> String {
    uuid::Builder::from_random_bytes(random.random())
        .into_uuid()
        .to_string()
}

/// A value for a column that neither identifies a row nor refers to one, in a row that is written at `now`.
pub(super) fn draw(
    kind: Kind,
    now: Moment,
    vocabulary: &Vocabulary,
    random: &mut SmallRng,
) -> String {
    match kind {
        Kind::Name => vocabulary.phrase(random.random_range(2..=3), random),
        Kind::Note if random.random_ratio(1, 3) => {
            vocabulary.phrase(random.random_range(3..=14), random)
        }
        Kind::Note => NULL.into(),
        Kind::Time => now
            .plus(-random.random_range(0..60_000))
            .civil()
            .strftime("%F %T%.f+00")
            .to_string(),
        Kind::Due => now
            .plus(random.random_range(0..365 * DAY))
            .civil()
            .date()
            .to_string(),
        Kind::Measure {
            mean,
            deviation,
            scale,
        } => normal(mean, deviation, scale, random),
        Kind::Count(most) => skewed(most as usize + 1, random).to_string(),
        Kind::Flag => if random.random_ratio(3, 4) { "t" } else { "f" }.into(),
        Kind::Choice(name) => {
            let (_, labels) = ENUMS
                .iter()
                .find(|(known, _)| *known == name)
                .expect("the schema has this enum");
            labels[skewed(labels.len(), random)].into()
        }
        // Keys are in the order in which jsonb prints them: by length, then by their bytes.
        Kind::Position => format!(
            r#"{{"lat": {}, "lon": {}, "accuracy_m": {}}}"#,
            normal(53.9, 0.3, 5, random),
            normal(-1.5, 0.4, 5, random),
            normal(6.0, 1.5, 1, random)
        ),
        Kind::Readout => format!(
            r#"{{"gain": {}, "probe": "{}", "battery": {}, "firmware": "4.{}"}}"#,
            normal(54.0, 6.0, 1, random),
            ["0", "37", "45", "70"][skewed(4, random)],
            random.random_range(5..=100),
            skewed(6, random)
        ),
        Kind::Region | Kind::Parent(_) | Kind::Reference(_) | Kind::Code(_) => {
            unreachable!("{kind:?} needs a row")
        }
    }
}

fn normal(mean: f64, deviation: f64, scale: usize, random: &mut SmallRng) -> String {
    let unit = 10_f64.powi(scale as i32);
    let rounded =
        ((mean + deviation * random.sample::<f64, _>(StandardNormal)) * unit).round() / unit;
    // Adding zero turns a negative zero, which `numeric` does not have, into zero.
    format!("{:.scale$}", rounded + 0.0)
}

/// Below `limit`, and more often small than large.
fn skewed(limit: usize, random: &mut SmallRng) -> usize {
    (random.random::<f64>().powi(2) * limit as f64) as usize
}
