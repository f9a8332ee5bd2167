//! How well a document matches a query. Applications sort and filter by these numbers, so the formulas are PostgreSQL's,
//! down to where they round to single precision.

use super::matching::Hit;
use super::query::{Connective, Node, Operand, Query};
use super::vector::{PLACE_MAX, Position, Vector, Weight};
use crate::{Context, Result};

/// What each [`Weight`] counts for.
type Weights = [f32; 4];

pub const DEFAULT_WEIGHTS: Weights = [0.1, 0.2, 0.4, 1.0];

/// The bits of a normalisation, which say what a rank is divided by.
const BY_LOG_OF_LENGTH: i64 = 1;
const BY_LENGTH: i64 = 2;
const BY_DISTANCE_OF_COVERS: i64 = 4;
const BY_LEXEMES: i64 = 8;
const BY_LOG_OF_LEXEMES: i64 = 16;
const BY_ITSELF_PLUS_ONE: i64 = 32;

/// Stands in for the positions of a lexeme that has none.
const NOWHERE: &[Position] = &[Position {
    place: PLACE_MAX,
    weight: Weight(0),
}];

fn or_nowhere(positions: &[Position]) -> &[Position] {
    if positions.is_empty() {
        NOWHERE
    } else {
        positions
    }
}

fn worth(position: &Position, weights: &Weights) -> f32 {
    weights[usize::from(position.weight.0)]
}

fn divisors(
    vector: &Vector,
    normalisation: i64,
    log_of_length: fn(f64) -> f64,
) -> impl Iterator<Item = f64> {
    let length = vector.0.iter().map(|it| it.1.len().max(1)).sum::<usize>() as f64;
    let lexemes = vector.0.len() as f64;
    let all = [
        (BY_LOG_OF_LENGTH, log_of_length(length + 1.0)),
        (BY_LENGTH, length),
        (BY_LEXEMES, lexemes),
        (BY_LOG_OF_LEXEMES, libm::log2(lexemes + 1.0)),
    ];
    all.into_iter()
        .filter(move |(bit, divisor)| normalisation & bit != 0 && *divisor > 0.0)
        .map(|(_, divisor)| divisor)
}

/// `ts_rank`.
pub fn frequency_rank(
    vector: &Vector,
    query: &Query,
    weights: &Weights,
    normalisation: i64,
    context: &dyn Context,
) -> Result<f32> {
    let mut operands = Vec::from_iter(query.operands());
    operands.sort_by_key(|it| &it.lexeme);
    operands.dedup_by_key(|it| &it.lexeme);
    let mut rank = match query.0 {
        _ if operands.is_empty() || vector.0.is_empty() => return Ok(0.0),
        Some(Node::Pair(Connective::And | Connective::Phrase(_), _)) if operands.len() > 1 => {
            nearness(vector, &operands, weights, context)?
        }
        _ => frequency(vector, &operands, weights),
    };
    for divisor in divisors(vector, normalisation, libm::log2) {
        rank = (f64::from(rank) / divisor) as f32;
    }
    if normalisation & BY_ITSELF_PLUS_ONE != 0 {
        Ok(rank / (rank + 1.0))
    } else {
        Ok(rank)
    }
}

/// The nth occurrence of a lexeme counts 1/n², but the weightiest counts in full.
fn frequency(vector: &Vector, operands: &[&Operand], weights: &Weights) -> f32 {
    const SUM_OF_INVERSE_SQUARES: f64 = 1.64493406685;
    let mut rank = 0.0f32;
    for (_, positions) in operands
        .iter()
        .flat_map(|it| vector.find(&it.lexeme, it.is_prefix))
    {
        let (mut sum, mut best, mut share_of_best) = (0.0, -1.0, 0.0);
        for (number, position) in (1..).zip(or_nowhere(positions)) {
            let worth = worth(position, weights);
            let share = worth / (number * number) as f32;
            sum += share;
            if worth > best {
                (best, share_of_best) = (worth, share);
            }
        }
        rank = (f64::from(rank) + f64::from(best + sum - share_of_best) / SUM_OF_INVERSE_SQUARES)
            as f32;
    }
    rank / operands.len() as f32
}

/// Each two occurrences of different operands count for more the nearer they are, and add up as chances do.
fn nearness(
    vector: &Vector,
    operands: &[&Operand],
    weights: &Weights,
    context: &dyn Context,
) -> Result<f32> {
    let (mut rank, mut earlier) = (None::<f32>, Vec::<&[Position]>::new());
    for operand in operands {
        let entries = vector.find(&operand.lexeme, operand.is_prefix);
        for (_, own) in entries {
            for other in &earlier {
                context.check_interrupt()?;
                for chance in chances(own, other, weights) {
                    rank = Some(rank.map_or(chance, |rank| {
                        (1.0 - (1.0 - f64::from(rank)) * (1.0 - f64::from(chance))) as f32
                    }));
                }
            }
        }
        earlier.extend(entries.last().map(|(_, positions)| &positions[..]));
    }
    Ok(rank.unwrap_or(1e-20))
}

fn chances(own: &[Position], others: &[Position], weights: &Weights) -> impl Iterator<Item = f32> {
    let pairs = or_nowhere(own)
        .iter()
        .flat_map(move |one| or_nowhere(others).iter().map(move |other| (one, other)));
    pairs.filter_map(move |(one, other)| {
        let closeness = match one.place.abs_diff(other.place) {
            0 if !own.is_empty() && !others.is_empty() => return None,
            distance @ 1..=100 => {
                (1.0 / (1.005 + 0.05 * libm::exp(f64::from(distance) / 1.5 - 2.0))) as f32
            }
            _ => 1e-30,
        };
        Some((worth(one, weights) * worth(other, weights) * closeness).sqrt())
    })
}

/// `ts_rank_cd`. A *cover* is a shortest stretch of the document that matches, and counts for less the more other words it has.
pub fn cover_density(
    vector: &Vector,
    query: &Query,
    weights: &Weights,
    normalisation: i64,
    context: &dyn Context,
) -> Result<f32> {
    let (hits, costs) = hits(vector, query, weights);
    let (mut rank, mut middles, mut start, mut end) = (0.0, Vec::new(), 0, 0);
    while end < hits.len() {
        context.check_interrupt()?;
        if !query.holds_among(&hits[start..=end]) {
            end += 1;
            continue;
        }
        start = (start..=end)
            .rfind(|start| query.holds_among(&hits[*start..=end]))
            .unwrap_or(start);
        let (first, last, steps) = (hits[start].place, hits[end].place, end - start);
        let other_words = (last - first).checked_sub(steps).unwrap_or(steps / 2);
        rank +=
            (steps + 1) as f64 / costs[start..=end].iter().sum::<f64>() / (1 + other_words) as f64;
        middles.push((first + last) as f64 / 2.0);
        start += 1;
        end = start;
    }
    let gaps = middles.windows(2).map(|pair| pair[1] - pair[0]);
    let closeness: f64 = gaps.filter(|gap| *gap > 0.0).map(f64::recip).sum();
    if normalisation & BY_DISTANCE_OF_COVERS != 0 && closeness > 0.0 {
        rank /= middles.len() as f64 / closeness;
    }
    for divisor in divisors(vector, normalisation, libm::log) {
        rank /= divisor;
    }
    if normalisation & BY_ITSELF_PLUS_ONE != 0 {
        rank /= rank + 1.0;
    }
    Ok(rank as f32)
}

/// The words that the query has a use for, in order, and the inverse of what each is worth.
fn hits<'a>(vector: &Vector, query: &'a Query, weights: &Weights) -> (Vec<Hit<'a>>, Vec<f64>) {
    let mut all = Vec::new();
    for (lexeme, positions) in &vector.0 {
        let candidates = query.operands_for(lexeme);
        for position in positions {
            let operands = Vec::from_iter(
                candidates
                    .iter()
                    .copied()
                    .filter(|it| it.admits(position.weight)),
            );
            if !operands.is_empty() {
                all.push((
                    position,
                    Hit {
                        place: position.place.into(),
                        operands,
                    },
                ));
            }
        }
    }
    all.sort_by_key(|(position, _)| (position.place, position.weight));
    all.into_iter()
        .map(|(position, hit)| (hit, f64::from(worth(position, weights)).recip()))
        .unzip()
}
