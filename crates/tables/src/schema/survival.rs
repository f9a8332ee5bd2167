//! Whether a value survives a change of type: whether the result still tells what it was.
//!
//! A migration writes each cell whose value does not, so any other such cell is late, and is listed whole. An expression
//! loses a value unless it is shown here to keep it. Blanks, case and the way that a number is spelt do not count.

use serde::{Deserialize, Serialize};
use siding_values::{
    Category, Coercion, Comparison, Context, Expr, ExprKind, NoSession, Type, Value,
};

use super::layout::evaluate;

/// Whether every value is known to survive `conversion`, in which column 0 is the old value.
pub(crate) fn keeps_all(conversion: &Expr) -> bool {
    conversion.as_column().is_some()
        || parsed(conversion).is_none() && restated(conversion).is_some_and(keeps_all)
}

/// Whether `old` does.
pub(crate) fn survives(
    conversion: &Expr,
    old: &Value,
    scrutiny: Scrutiny,
    context: &dyn Context,
) -> bool {
    let trial = Trial {
        old,
        scrutiny,
        context,
    };
    old.is_null() || trial.is_told_by(conversion)
}

/// How a conversion's values are compared with what it makes of them. A migration has written those that failed this
/// test, so a stored conversion keeps the one of its day. 0.5.0 stored the first two as a `bool`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Scrutiny {
    None,
    /// Times and `jsonb` are taken to have all of the text that they were read from.
    ExceptParsing,
    Full,
}

/// The operand that `expression` reads as times, `jsonb` or `hstore`, which pass over what they have no room for.
fn parsed(expression: &Expr) -> Option<&Expr> {
    let operands = expression.children();
    let operand = *operands.iter().find(|it| !it.columns().is_empty())?;
    let [from, to] = [operand, expression].map(|it| innermost(&it.ty));
    let is_parsed = match expression.kind {
        _ if is_time(&to) => is_spelt(&from) || from.category() == Category::Numeric,
        // To a function, a text is only a string.
        ExprKind::Call { .. } => to.is(&Type::JSONB) && from.is(&Type::JSON),
        _ => (to.is(&Type::JSONB) || to.is(&Type::HSTORE)) && is_spelt(&from),
    };
    is_parsed.then_some(operand)
}

fn innermost(data_type: &Type) -> Type {
    let base = data_type.base();
    base.element().map_or(base.clone(), |it| it.base().clone())
}

fn is_time(data_type: &Type) -> bool {
    matches!(
        data_type.category(),
        Category::DateTime | Category::Timespan
    )
}

/// The operand that an expression always gives whole: in another type, unit or case, or with something added.
fn restated(expression: &Expr) -> Option<&Expr> {
    let operands = expression.children();
    let mut variable = operands.iter().filter(|it| !it.columns().is_empty());
    let (operand, None) = (*variable.next()?, variable.next()) else {
        return None;
    };
    let (from, to) = (operand.ty.base(), expression.ty.base());
    let is_first = std::ptr::eq(operand, operands[0]);
    let constant = operands.iter().find_map(|it| it.peel().as_constant());
    let text = constant.and_then(Value::as_str);
    let is_whole = match &expression.kind {
        ExprKind::Relabel(_) | ExprKind::Not(_) | ExprKind::Array(_) | ExprKind::Row(_) => true,
        ExprKind::Coalesce(_) | ExprKind::NullIf { .. } => is_first,
        ExprKind::Cast { explicit, .. } if is_text(to) => {
            !is_float(from) && (to.typmod() < 0 || !explicit) && !to.is(&Type::NAME)
        }
        ExprKind::Cast { .. } => is_spelt(from) && finer_type(to).is_none() && !takes_a_part(to),
        ExprKind::Call { function, .. } => match function.name.as_str() {
            "+" | "-" => matches!(to.category(), Category::Numeric | Category::Timespan),
            "||" => is_text(to) || to.is_array() || to.is(&Type::BYTEA),
            "upper" | "lower" | "initcap" => is_text(from),
            "btrim" | "ltrim" | "rtrim" => is_first && text.is_some_and(|it| it.trim().is_empty()),
            "extract" | "date_part" => text == Some("epoch"),
            "to_timestamp" => operands.len() == 1,
            "concat" | "timezone" | "make_interval" | "to_json" | "to_jsonb" | "encode"
            | "decode" | "convert_to" | "convert_from" | "string_to_array"
            | "jsonb_build_array" | "jsonb_build_object" => true,
            _ => false,
        },
        _ => false,
    };
    // An operand that is NULL makes most results so.
    let is_voided =
        constant.is_some_and(Value::is_null) && matches!(expression.kind, ExprKind::Call { .. });
    (is_whole && !is_voided).then_some(operand)
}

/// One value on its way through a conversion.
struct Trial<'a> {
    old: &'a Value,
    scrutiny: Scrutiny,
    context: &'a dyn Context,
}

impl Trial<'_> {
    fn value(&self, expression: &Expr) -> Option<Value> {
        evaluate(expression, std::slice::from_ref(self.old), self.context).ok()
    }

    fn cast(&self, value: &Value, from: &Type, to: &Type) -> Option<Value> {
        let cast = value
            .clone()
            .cast(from, to, Coercion::Explicit, self.context);
        cast.ok()
    }

    /// Whether `expression` passes over a part of the value that it [reads](parsed).
    fn is_dropped_in_parsing(&self, expression: &Expr) -> Option<bool> {
        let operand = parsed(expression).filter(|_| self.scrutiny == Scrutiny::Full)?;
        let (value, from) = (self.value(operand)?, operand.ty.base());
        let text = self.cast(&value, from, &Type::TEXT)?;
        let text = text.as_str()?;
        if is_time(&innermost(&expression.ty)) {
            return Some(is_finer_than_microseconds(text));
        }
        let to = match expression.kind {
            ExprKind::Cast { .. } => expression.ty.base().clone(),
            _ => from
                .element()
                .map_or(Some(Type::JSONB), |_| Type::from_name("_jsonb"))?,
        };
        let read = self.cast(&self.cast(&value, from, &to)?, &to, &Type::TEXT)?;
        if innermost(&to).is(&Type::HSTORE) {
            // Of two pairs with one key, it keeps the first.
            return Some(read.as_str()?.matches("=>").count() < text.matches("=>").count());
        }
        Some(lacks_member(read.as_str()?, text))
    }

    fn is_told_by(&self, expression: &Expr) -> bool {
        if self.is_dropped_in_parsing(expression) == Some(true) {
            return false;
        }
        if let Some(operand) = restated(expression) {
            return self.is_told_by(operand);
        }
        match &expression.kind {
            ExprKind::Column(_) => true,
            ExprKind::Case {
                branches,
                otherwise,
            } => {
                let is_taken =
                    |(test, _): &&(Expr, Expr)| self.value(test).is_some_and(|it| it.is_true());
                let result = branches
                    .iter()
                    .find(is_taken)
                    .map_or(&**otherwise, |it| &it.1);
                let results = branches.iter().map(|it| &it.1).chain([&**otherwise]);
                let mut tests = branches
                    .iter()
                    .filter(|it| it.1 == *result || **otherwise == *result);
                self.is_told_by(result)
                    || is_unique(result, results) && tests.any(|it| self.is_told_by(&it.0))
            }
            ExprKind::Switch {
                operand,
                branches,
                otherwise,
            } => {
                let Some(value) = self.value(operand) else {
                    return false;
                };
                let taken = branches.iter().find(|(named, test, _)| {
                    let pair = [value.clone(), self.value(named).unwrap_or(Value::Null)];
                    evaluate(test, &pair, self.context).is_ok_and(|it| it.is_true())
                });
                let Some((_, _, result)) = taken else {
                    return self.is_told_by(otherwise);
                };
                let results = branches.iter().map(|it| &it.2).chain([&**otherwise]);
                self.is_told_by(result) || is_unique(result, results) && self.is_told_by(operand)
            }
            _ => expression.children().into_iter().any(|operand| {
                self.is_told_by(operand) && self.tells(expression, operand) == Some(true)
            }),
        }
    }

    /// Whether the value of `expression` tells that of one of its operands.
    fn tells(&self, expression: &Expr, operand: &Expr) -> Option<bool> {
        let (from, to) = (operand.ty.base(), expression.ty.base());
        let (before, after) = (self.value(operand)?, self.value(expression)?);
        if before.is_null() || after.is_null() {
            return Some(before.is_null());
        }
        let fixed = match expression.children()[..] {
            [one, other] => [one, other].into_iter().find(|it| it.columns().is_empty()),
            _ => None,
        };
        match (&expression.kind, fixed.and_then(|it| self.value(it))) {
            (ExprKind::Cast { .. }, _) => return self.is_same((&before, from), (&after, to)),
            (ExprKind::Compare { comparison, .. }, Some(_)) => {
                return Some(match comparison {
                    Comparison::Equal => after.is_true(),
                    Comparison::NotEqual => !after.is_true(),
                    _ => false,
                });
            }
            (ExprKind::Call { function, .. }, Some(fixed)) => match function.name.as_str() {
                // A time wraps at midnight, and several days can have the same day a month later.
                "+" | "-" if to.category() == Category::DateTime => {
                    let has_months =
                        |it: &Value| matches!(it, Value::Interval(it) if it.months != 0);
                    return Some(!takes_a_part(to) && !has_months(&fixed) && !has_months(&before));
                }
                "*" | "/" if to.is(&Type::MONEY) => {}
                "/" if to.is_integer() => {
                    return Some(after.as_int()?.checked_mul(fixed.as_int()?) == before.as_int());
                }
                "*" | "/" if matches!(to.category(), Category::Numeric | Category::Timespan) => {
                    return Some(!self.is_zero(&after, to)? || self.is_zero(&before, from)?);
                }
                // They pass over what follows their pattern.
                "to_date" | "to_timestamp" | "to_number" => {
                    let (text, result) =
                        (before.as_str()?.trim(), self.cast(&after, to, &Type::TEXT)?);
                    return Some(
                        text.len() <= fixed.as_str()?.len()
                            && has_numbers_of(result.as_str()?, text),
                    );
                }
                _ => {}
            },
            _ => {}
        }
        let is_comparable = is_text(to) && !is_hash(expression) || from.is(to);
        Some(is_comparable && self.is_same((&before, from), (&after, to))?)
    }

    fn is_zero(&self, value: &Value, ty: &Type) -> Option<bool> {
        Some(*value == self.cast(&Value::from("0"), &Type::TEXT, ty)?)
    }

    /// Whether `after` is `before` in another type, or a text that has all of it.
    fn is_same(
        &self,
        (before, from): (&Value, &Type),
        (after, to): (&Value, &Type),
    ) -> Option<bool> {
        let spelling = |value: &Value, ty| {
            // A session's settings may round a float.
            let context = if is_float(ty) {
                &NoSession
            } else {
                self.context
            };
            let text = value
                .clone()
                .cast(ty, &Type::TEXT, Coercion::Explicit, context)
                .ok()?;
            Some(String::from_iter(text.as_str()?.split_whitespace()).to_uppercase())
        };
        let (old, new) = (spelling(before, from)?, spelling(after, to)?);
        if old == new || is_text(to) || is_spelt(from) && takes_a_part(to) {
            return Some(new.contains(&old));
        }
        if is_spelt(from)
            && let Some(finer) = finer_type(to)
        {
            return Some(self.cast(before, from, &finer)? == self.cast(after, to, &finer)?);
        }
        Some(self.cast(after, to, from)? == *before)
    }
}

/// Whether the text of what was `read` as `jsonb` lacks a member of the JSON that was `written`, whose key was repeated.
pub(crate) fn lacks_member(read: &str, written: &str) -> bool {
    // Each has a colon. Those in strings are the same on both sides, but may have been escaped.
    let colons = |it: &str| it.matches(':').count() + it.to_lowercase().matches("u003a").count();
    colons(read) < colons(written)
}

/// Whether a fraction in `text` has more than six places that matter.
fn is_finer_than_microseconds(text: &str) -> bool {
    text.split('.').skip(1).any(|rest| {
        let fraction = rest.bytes().take_while(u8::is_ascii_digit);
        fraction.skip(6).any(|digit| digit != b'0')
    })
}

fn is_unique<'a>(result: &Expr, all: impl Iterator<Item = &'a Expr>) -> bool {
    all.filter(|it| *it == result).count() == 1
}

/// A type that keeps what `to` rounds or passes over when it is read from a text.
fn finer_type(to: &Type) -> Option<Type> {
    if to.is(&Type::DATE) || to.is(&Type::TIMESTAMP) {
        Some(Type::TIMESTAMPTZ)
    } else if is_float(to) || to.is(&Type::MONEY) {
        Some(Type::NUMERIC)
    } else {
        (to.typmod() >= 0).then(|| to.without_typmod())
    }
}

/// Whether it reads only a part of a text, which no finer type could show.
fn takes_a_part(to: &Type) -> bool {
    [Type::TIME, Type::TIMETZ, Type::CHAR]
        .iter()
        .any(|it| to.is(it))
        || to.category() == Category::Range
        || to.is_record()
        || to
            .element()
            .is_some_and(|it| takes_a_part(it.base()) || finer_type(it.base()).is_some())
}

/// Whether `result` has each run of digits that `text` has, apart from leading zeros.
fn has_numbers_of(result: &str, text: &str) -> bool {
    let [has, wanted] = [result, text].map(|it| {
        let runs = it.split(|it: char| !it.is_ascii_digit());
        Vec::from_iter(
            runs.map(|it| it.trim_start_matches('0'))
                .filter(|it| !it.is_empty()),
        )
    });
    let count = |runs: &[&str], run| runs.iter().filter(|it| **it == run).count();
    wanted
        .iter()
        .all(|run| count(&has, *run) >= count(&wanted, *run))
}

pub(crate) fn is_hash(expression: &Expr) -> bool {
    const HASHES: [&str; 7] = [
        "md5", "sha224", "sha256", "sha384", "sha512", "digest", "hmac",
    ];
    matches!(&expression.kind, ExprKind::Call { function, .. } if HASHES.contains(&function.name.as_str()))
}

pub(crate) fn is_text(data_type: &Type) -> bool {
    data_type.base().category() == Category::String
}

/// Whether a cast from it parses a text.
fn is_spelt(data_type: &Type) -> bool {
    is_text(data_type) || data_type.is(&Type::JSON)
}

fn is_float(data_type: &Type) -> bool {
    data_type.is(&Type::FLOAT4) || data_type.is(&Type::FLOAT8)
}
