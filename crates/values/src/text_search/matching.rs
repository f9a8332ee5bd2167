//! Whether a document matches a query.

use super::query::{Connective, Node, Operand, Query};
use super::vector::Vector;

/// The places where an operand occurs, in order. `None` if it occurs, but nobody knows where.
type Occurrences<'a> = &'a dyn Fn(&Operand) -> Option<Vec<usize>>;

/// Where the matches of a part of a phrase end: at these places, or if `is_negated` everywhere else.
#[derive(Default)]
struct Ends {
    places: Vec<usize>,
    is_negated: bool,
    /// How far before its end a match starts.
    width: usize,
}

impl Ends {
    fn is_empty(&self) -> bool {
        self.places.is_empty() && !self.is_negated
    }

    fn has(&self, place: usize) -> bool {
        self.places.binary_search(&place).is_ok() != self.is_negated
    }

    fn shift(&mut self, by: usize) {
        self.places.iter_mut().for_each(|place| *place += by);
    }
}

impl Query {
    pub fn matches(&self, vector: &Vector) -> bool {
        self.holds(&|operand| {
            let mut places = Vec::new();
            for (_, positions) in vector.find(&operand.lexeme, operand.is_prefix) {
                if positions.is_empty() {
                    return None;
                }
                places.extend(
                    positions
                        .iter()
                        .filter(|it| operand.admits(it.weight))
                        .map(|it| usize::from(it.place)),
                );
            }
            places.sort_unstable();
            Some(places)
        })
    }

    fn holds(&self, occurrences: Occurrences) -> bool {
        self.0.as_ref().is_some_and(|root| root.holds(occurrences))
    }

    /// Whether it matches a stretch of a document that has only these hits, which are in order.
    pub(super) fn holds_among(&self, hits: &[Hit]) -> bool {
        self.holds(&|operand| {
            let own = hits
                .iter()
                .filter(|hit| hit.operands.iter().any(|it| std::ptr::eq(*it, operand)));
            Some(own.map(|hit| hit.place).collect())
        })
    }

    /// Its operands that stand for this lexeme.
    pub(super) fn operands_for(&self, lexeme: &str) -> Vec<&Operand> {
        let fits =
            |it: &&Operand| it.lexeme == lexeme || it.is_prefix && lexeme.starts_with(&it.lexeme);
        self.operands().filter(fits).collect()
    }
}

/// A word of a document that some operands of a query stand for.
pub(super) struct Hit<'a> {
    pub place: usize,
    pub operands: Vec<&'a Operand>,
}

impl Node {
    fn holds(&self, occurrences: Occurrences) -> bool {
        match self {
            Self::Operand(operand) => occurrences(operand).is_none_or(|places| !places.is_empty()),
            Self::Not(inner) => !inner.holds(occurrences),
            Self::Pair(Connective::And, sides) => sides.iter().all(|it| it.holds(occurrences)),
            Self::Pair(Connective::Or, sides) => sides.iter().any(|it| it.holds(occurrences)),
            Self::Pair(Connective::Phrase(_), _) => {
                self.ends(occurrences).is_some_and(|it| !it.is_empty())
            }
        }
    }

    /// `None` if that takes places which are not known.
    fn ends(&self, occurrences: Occurrences) -> Option<Ends> {
        let (connective, sides) = match self {
            Self::Operand(operand) => {
                return Some(Ends {
                    places: occurrences(operand)?,
                    ..Ends::default()
                });
            }
            Self::Not(inner) => {
                return inner.ends(occurrences).map(|it| Ends {
                    is_negated: !it.is_negated,
                    ..it
                });
            }
            Self::Pair(connective, sides) => {
                (*connective, sides.each_ref().map(|it| it.ends(occurrences)))
            }
        };
        let needs_both = connective != Connective::Or;
        if needs_both && sides.iter().flatten().any(Ends::is_empty) {
            return Some(Ends::default());
        }
        let [left, right] =
            sides.map(|side| side.map(|it| if it.is_empty() { Ends::default() } else { it }));
        let (mut left, mut right) = (left?, right?);
        let width = match connective {
            Connective::Phrase(distance) => left.width + distance + right.width,
            _ => {
                // The two start at one place, and count as ending where the wider does.
                right.shift(left.width.saturating_sub(right.width));
                left.width.max(right.width)
            }
        };
        left.shift(width - left.width);
        let combine = |left: bool, right: bool| {
            if needs_both {
                left && right
            } else {
                left || right
            }
        };
        let is_negated = combine(left.is_negated, right.is_negated);
        let mut places = [&left.places[..], &right.places].concat();
        places.retain(|place| combine(left.has(*place), right.has(*place)) != is_negated);
        places.sort_unstable();
        places.dedup();
        Some(Ends {
            places,
            is_negated,
            width,
        })
    }
}
