//! Columns of numbers. The sender surveys each, and sends with its first number the [`Plan`] that a sample says is cheapest.
//!
//! | part of a plan | pays for |
//! | --- | --- |
//! | a common step | amounts, times in whole seconds |
//! | ranks for numbers that recur | foreign keys, enums, constants |
//! | equal bins over the whole range | whatever is about uniform |
//! | the distance from a centre | measurements |
//! | the distance from a [`Base`] | serial numbers, the time of writing, an end and its start |

use foldhash::HashMap;

use super::coder::{Coder, Odds, bit_length};
use super::models::{Loose, Ranked, Spread};

/// Any further ones share the first, so that memory is bounded.
const COLUMNS_MAX: usize = 1 << 14;
const SAMPLE: usize = 256;
const BIN_DEPTH_MAX: u32 = 6;

/// The tree that picks a bin.
type Bins = [Odds; 1 << BIN_DEPTH_MAX];

/// What a number is sent as its distance from.
#[derive(Clone, Copy, Default, PartialEq)]
enum Base {
    #[default]
    Zero,
    /// The one before it in its column.
    Last,
    /// The one before it in any column of values.
    Previous,
    /// The time of its transaction.
    Commit,
    /// The last time of any column that has this base.
    Clock,
}

const BASES: [Base; 5] = [
    Base::Zero,
    Base::Last,
    Base::Previous,
    Base::Commit,
    Base::Clock,
];

/// Each number is `remainder + step * scaled`, and all else is about the scaled ones.
#[derive(Clone, Copy, Default)]
struct Plan {
    step: i64,
    remainder: i64,
    recurs: bool,
    base: Base,
    /// The usual distance from the base, or the least if there are bins.
    origin: i64,
    /// How far the bins reach from the origin.
    span: Option<u64>,
    /// How many choices pick a bin, or else the usual length of a distance from the origin.
    depth: u32,
}

/// Only times are tried against the clock and the commit.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Sort {
    #[default]
    Plain,
    Time,
}

/// Names a column of numbers once it has had one.
#[derive(Clone, Copy, Default)]
pub(super) struct NumberColumn(Option<u16>);

struct Column {
    plan: Plan,
    last: Option<i64>,
    /// Where its odds are among the spreads or the bins.
    model: usize,
    ranked: Option<Box<Ranked<i64>>>,
}

/// A number, and its bases other than the first two.
#[derive(Clone, Copy)]
struct Sample {
    number: i64,
    bases: [Option<i64>; 3],
}

#[derive(Default)]
struct Survey {
    sample: Vec<Sample>,
    least: i64,
    greatest: i64,
    /// The greatest common divisor of the distances between all numbers.
    step: u64,
    count: usize,
}

/// The odds of the parts of plans.
struct PlanOdds {
    steps: Ranked<i64>,
    has_remainder: Odds,
    recurs: Odds,
    bases: [[Odds; 8]; 2],
    has_bins: Odds,
    depths: [[Odds; 64]; 3],
    origins: [Loose; 3],
    other: Loose,
}

/// All columns of numbers in a chunk.
pub(super) struct Numbers {
    columns: Vec<Column>,
    /// In the order in which the columns begin.
    surveys: Vec<Survey>,
    plan_odds: PlanOdds,
    spreads: Vec<Spread>,
    bins: Vec<Bins>,
    /// Columns that follow the clock alike share two spreads: for a transaction's first time, and for its others.
    clock_spreads: HashMap<(i64, u32), usize>,
    clock: Option<i64>,
    is_clock_of_transaction: bool,
    previous: Option<i64>,
    commit: i64,
}

impl Numbers {
    pub(super) fn new() -> Self {
        Self {
            columns: Vec::new(),
            surveys: Vec::new(),
            plan_odds: PlanOdds {
                steps: Ranked::default(),
                has_remainder: Odds::UNLIKELY,
                recurs: Odds::of(50, 2),
                bases: [[Odds::UNKNOWN; 8]; 2],
                has_bins: Odds::of(50, 2),
                depths: [[Odds::UNKNOWN; 64]; 3],
                origins: Default::default(),
                other: Loose::default(),
            },
            spreads: Vec::new(),
            bins: Vec::new(),
            clock_spreads: HashMap::default(),
            clock: None,
            is_clock_of_transaction: false,
            previous: None,
            commit: 0,
        }
    }

    /// Readies this to write what `surveyed` has gathered.
    pub(super) fn take_surveys(&mut self, surveyed: Self) {
        self.surveys = surveyed.surveys;
    }

    pub(super) fn begin_transaction(&mut self, micros: u64) {
        self.commit = micros as i64;
        self.is_clock_of_transaction = false;
    }

    /// A number that is part of a user's value, and so may help to predict the next.
    #[inline]
    pub(super) fn code_value(
        &mut self,
        coder: &mut impl Coder,
        name: &mut NumberColumn,
        sort: Sort,
        given: i64,
    ) -> i64 {
        let number = self.code_as(coder, name, sort, given);
        self.previous = Some(number);
        number
    }

    #[inline]
    pub(super) fn code(
        &mut self,
        coder: &mut impl Coder,
        name: &mut NumberColumn,
        given: i64,
    ) -> i64 {
        self.code_as(coder, name, Sort::Plain, given)
    }

    fn code_as<C: Coder>(
        &mut self,
        coder: &mut C,
        name: &mut NumberColumn,
        sort: Sort,
        given: i64,
    ) -> i64 {
        let index = usize::from(*name.0.get_or_insert_with(|| self.begin_column(coder, sort)));
        if C::SURVEYS {
            self.survey(index, sort, given);
            return given;
        }
        let ranked = self.columns[index].ranked.as_mut();
        let number = match ranked.and_then(|it| it.find(coder, given)) {
            Some(number) => number,
            None => self.code_new(coder, index, given),
        };
        self.columns[index].last = Some(number);
        number
    }

    #[inline(always)]
    fn code_new<C: Coder>(&mut self, coder: &mut C, index: usize, given: i64) -> i64 {
        let column = &mut self.columns[index];
        let (plan, mut model) = (&column.plan, column.model);
        let base = match plan.base {
            Base::Zero => Some(plan.remainder),
            Base::Last => column.last,
            Base::Previous => self.previous,
            Base::Commit => Some(self.commit),
            Base::Clock => {
                model += usize::from(self.is_clock_of_transaction);
                self.clock
            }
        };
        let scaled = if C::READS { 0 } else { plan.scale(given) };
        let scaled = match base {
            None => self.plan_odds.other.code_signed(coder, scaled),
            Some(base) => {
                let base = if plan.base == Base::Zero {
                    0
                } else {
                    plan.scale(base)
                };
                let origin = base.wrapping_add(plan.origin);
                let distance = scaled.wrapping_sub(origin);
                origin.wrapping_add(match plan.span {
                    Some(span) => code_in_bins(
                        coder,
                        &mut self.bins[model],
                        plan.depth,
                        span,
                        distance as u64,
                    ) as i64,
                    None => self.spreads[model].code(coder, distance),
                })
            }
        };
        let number = scaled.wrapping_mul(plan.step).wrapping_add(plan.remainder);
        if plan.base == Base::Clock {
            (self.clock, self.is_clock_of_transaction) = (Some(number), true);
        }
        if let Some(ranked) = &mut column.ranked {
            ranked.add::<C>(number);
        }
        number
    }

    fn survey(&mut self, index: usize, sort: Sort, number: i64) {
        let survey = &mut self.surveys[index];
        // The very first time costs the same under any plan.
        let clock = (sort == Sort::Time).then(|| self.clock.replace(number).unwrap_or(number));
        if survey.sample.len() < SAMPLE {
            let commit = (sort == Sort::Time).then_some(self.commit);
            let bases = [self.previous, commit, clock];
            survey.sample.push(Sample { number, bases });
        }
        if survey.count == 0 {
            (survey.least, survey.greatest) = (number, number);
        }
        if survey.step != 1 {
            survey.step = common_divisor(survey.step, number.abs_diff(survey.least));
        }
        survey.least = survey.least.min(number);
        survey.greatest = survey.greatest.max(number);
        survey.count += 1;
    }

    #[cold]
    fn begin_column<C: Coder>(&mut self, coder: &mut C, sort: Sort) -> u16 {
        if C::SURVEYS {
            if self.surveys.len() == COLUMNS_MAX {
                return 0;
            }
            self.surveys.push(Survey::default());
            return self.surveys.len() as u16 - 1;
        }
        let index = self.columns.len();
        if index == COLUMNS_MAX {
            return 0;
        }
        let given = self.surveys.get(index).map(Survey::plan);
        let plan = self.plan_odds.code(coder, sort, given.unwrap_or_default());
        let mut add_spreads = |count| {
            self.spreads
                .extend((0..count).map(|_| Spread::around(plan.depth)));
            self.spreads.len() - count
        };
        let model = if plan.base == Base::Clock {
            let shared = self.clock_spreads.entry((plan.step, plan.depth));
            *shared.or_insert_with(|| add_spreads(2))
        } else if plan.span.is_some() {
            self.bins.push([Odds::of(50, 3); _]);
            self.bins.len() - 1
        } else {
            add_spreads(1)
        };
        self.columns.push(Column {
            plan,
            last: None,
            model,
            ranked: plan.recurs.then(Box::default),
        });
        index as u16
    }
}

/// A number up to `span`, as one of equal bins and a place in that.
#[inline(always)]
fn code_in_bins<C: Coder>(
    coder: &mut C,
    odds: &mut Bins,
    depth: u32,
    span: u64,
    given: u64,
) -> u64 {
    if depth == 0 {
        return coder.up_to(span, given);
    }
    let greatest = span.wrapping_shr(depth);
    let width = greatest.wrapping_add(1);
    let bin = coder.tree(odds, depth, if C::READS { 0 } else { given / width });
    let start = bin.wrapping_mul(width);
    let greatest = span.saturating_sub(start).min(greatest);
    start.wrapping_add(coder.up_to(greatest, given.wrapping_sub(start)))
}

fn common_divisor(mut one: u64, mut other: u64) -> u64 {
    while one != 0 {
        (one, other) = (other % one, one);
    }
    other
}

impl Plan {
    #[inline]
    fn scale(&self, number: i64) -> i64 {
        if self.step == 1 {
            number
        } else {
            number.div_euclid(self.step)
        }
    }
}

impl PlanOdds {
    fn code(&mut self, coder: &mut impl Coder, sort: Sort, given: Plan) -> Plan {
        let other = &mut self.other;
        let step = self.steps.code(coder, given.step, |coder| {
            (other.code(coder, given.step as u64) as i64).max(1)
        });
        let mut plan = Plan {
            step,
            ..Plan::default()
        };
        if step > 1 && coder.flag(&mut self.has_remainder, given.remainder != 0) {
            plan.remainder = coder.up_to(step as u64 - 1, given.remainder as u64) as i64;
        }
        let base = coder.tree(&mut self.bases[sort as usize], 3, given.base as u64);
        plan.base = BASES[(base as usize).min(BASES.len() - 1)];
        if plan.base == Base::Clock {
            plan.depth = coder.tree(&mut self.depths[2], 6, given.depth.into()) as u32;
            return plan;
        }
        plan.recurs = coder.flag(&mut self.recurs, given.recurs);
        if plan.base == Base::Zero && coder.flag(&mut self.has_bins, given.span.is_some()) {
            plan.depth =
                (coder.tree(&mut self.depths[0], 3, given.depth.into()) as u32).min(BIN_DEPTH_MAX);
            plan.span = Some(self.origins[0].code(coder, given.span.unwrap_or(0)));
            plan.origin = self.origins[1].code_signed(coder, given.origin);
        } else {
            plan.depth = coder.tree(&mut self.depths[1], 6, given.depth.into()) as u32;
            let unit = origin_unit(plan.depth);
            plan.origin = self.origins[2].code_signed(coder, given.origin >> unit) << unit;
        }
        plan
    }
}

/// A centre need not be more exact than this many bits, if distances from it usually have `length`.
fn origin_unit(length: u32) -> u32 {
    length.saturating_sub(2)
}

impl Survey {
    fn plan(&self) -> Plan {
        // Few numbers have a common step by chance, which would only move their bits into the plan.
        let mut step = self.step;
        if self.count < 6 || step == 0 {
            let is_round =
                |power: &u64| step.is_multiple_of(*power) && self.least % *power as i64 == 0;
            step = [1_000_000, 1000].into_iter().find(is_round).unwrap_or(1);
        }
        let step = i64::try_from(step).unwrap_or(1);
        let plain = Plan {
            step,
            remainder: self.least.rem_euclid(step),
            ..Plan::default()
        };
        // A plan's own bits are spread over the whole column.
        let share = self.sample.len() as f32 / self.count as f32;
        let mut best = self.in_bins(plain, share);
        for base in BASES {
            if let Some(candidate) = self.around(Plan { base, ..plain }, share)
                && candidate.0 < best.0
            {
                best = candidate;
            }
        }
        let (bits, plan) = best;
        let recurs = plan.base != Base::Clock && self.bits_with_ranks(bits, share) < bits;
        Plan { recurs, ..plan }
    }

    /// The best plan with bins, and about how many bits it takes for the sample.
    fn in_bins(&self, plan: Plan, share: f32) -> (f32, Plan) {
        let origin = plan.scale(self.least);
        let span = plan.scale(self.greatest).abs_diff(origin);
        let size = self.sample.len() as f32;
        let fixed = share * (bit_length(span) + bit_length(origin.unsigned_abs()) + 10) as f32;
        let mut best = (size * (span as f32 + 1.0).log2(), 0);
        let deepest = bit_length(span).min(bit_length(self.count as u64 / 8));
        for depth in 1..=deepest.min(BIN_DEPTH_MAX) {
            let (width, mut counts) = ((span >> depth) + 1, [0; 1 << BIN_DEPTH_MAX]);
            for sample in &self.sample {
                counts[(plan.scale(sample.number).abs_diff(origin) / width) as usize] += 1;
            }
            let bits = bits_to_learn(&counts[..1 << depth], share) + size * (width as f32).log2();
            if bits < best.0 {
                best = (bits, depth);
            }
        }
        let (bits, depth, span) = (best.0 + fixed, best.1, Some(span));
        (
            bits,
            Plan {
                origin,
                span,
                depth,
                ..plan
            },
        )
    }

    /// The same with a centre, if the numbers have that base.
    fn around(&self, plan: Plan, share: f32) -> Option<(f32, Plan)> {
        let (mut distances, mut fixed) = (Vec::with_capacity(self.sample.len()), 8);
        for (index, sample) in self.sample.iter().enumerate() {
            let base = match plan.base {
                Base::Zero => Some(plan.remainder),
                Base::Last => index.checked_sub(1).map(|it| self.sample[it].number),
                Base::Previous => sample.bases[0],
                Base::Commit => Some(sample.bases[1]?),
                Base::Clock => Some(sample.bases[2]?),
            };
            let scaled = plan.scale(sample.number);
            match base {
                Some(base) => distances.push(scaled.wrapping_sub(plan.scale(base))),
                None => fixed += bit_length(scaled.unsigned_abs()) + 6,
            }
        }
        let middle = distances.len().checked_sub(1)? / 2;
        let centre = match plan.base {
            Base::Clock => 0,
            _ => *distances.select_nth_unstable(middle).1,
        };
        let sizes = Vec::from_iter(
            distances
                .iter()
                .map(|it| it.wrapping_sub(centre).unsigned_abs()),
        );
        let mut lengths = Vec::from_iter(sizes.iter().map(|size| bit_length(*size)));
        let mut depth = (*lengths.select_nth_unstable(middle).1).min(63);
        if plan.base == Base::Clock {
            depth = (depth / 6 * 6 + 3).min(63);
        }
        let origin = centre >> origin_unit(depth) << origin_unit(depth);
        fixed += bit_length(origin.unsigned_abs() >> origin_unit(depth));

        // A length, a sign and the first bit after the leading one make a class.
        let (mut counts, mut noise) = ([0; 4 * 65], 0);
        for distance in distances.iter().map(|it| it.wrapping_sub(origin)) {
            let size = distance.unsigned_abs();
            let noisy = bit_length(size).saturating_sub(2);
            let class =
                2 * (2 * noisy as usize + (size >> noisy) as usize) + usize::from(distance < 0);
            counts[class] += 1;
            noise += noisy;
        }
        let learning = if plan.base == Base::Clock { 0.0 } else { share };
        let bits = bits_to_learn(&counts, learning) + noise as f32 + share * fixed as f32;
        Some((
            bits,
            Plan {
                origin,
                depth,
                ..plan
            },
        ))
    }

    /// About how many bits the sample takes with ranks, if it takes `bits` without.
    fn bits_with_ranks(&self, bits: f32, share: f32) -> f32 {
        let (size, mut counts) = (self.sample.len(), HashMap::<i64, u32>::default());
        // For each half of the sample.
        let (mut new, mut ranks) = ([0; 2], [0.0; 2]);
        for (index, sample) in self.sample.iter().enumerate() {
            let (count, half) = (counts.entry(sample.number).or_default(), 2 * index / size);
            match *count {
                0 => new[half] += 1,
                count => ranks[half] += (index as f32 / count as f32).log2(),
            }
            *count += 1;
        }
        let [first, second] = [0, 1].map(|half| {
            let flags = [
                new[half],
                (size.div_ceil(2) as u32).saturating_sub(new[half]),
            ];
            ranks[half] + bits_to_learn(&flags, share) + new[half] as f32 * bits / size as f32
        });
        // The rest of the column is like the second half. Ranks are a little dearer than true counts.
        1.02 * (share * (first + second) + (1.0 - share) * 2.0 * second)
    }
}

/// About how many bits it takes to send symbols with these counts, and this `share` of what learning their odds costs.
fn bits_to_learn(counts: &[u32], share: f32) -> f32 {
    let total = counts.iter().sum::<u32>() as f32;
    let used = counts.iter().filter(|count| **count > 0);
    // The sample flatters itself by some 0.7 bits for each symbol.
    let each = 0.7 + share * 3.0;
    used.map(|count| *count as f32 * (total / *count as f32).log2() + each)
        .sum()
}
