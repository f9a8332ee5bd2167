//! What conditions say about single expressions.

use std::cmp::Ordering;

use siding_tables::Table;
use siding_tables::catalog::{Index, IndexKey, KeySource};
use siding_values::{
    Coercion, Comparison, Expr, ExprKind, Interval, NoSession, Test, Type, Value, Volatility, oid,
};

use crate::plan::{KeyBound, KeyValues, Slot, reads_any};

/// What a condition demands of the expression `key`.
#[derive(Clone)]
pub struct Demand<'a> {
    pub key: &'a Expr,
    pub kind: DemandKind,
    /// The condition's position, if meeting this demand is all that it asks.
    pub condition: Option<usize>,
}

#[derive(Clone)]
pub enum DemandKind {
    Equal(KeyValues),
    Lower(KeyBound),
    Upper(KeyBound),
    NotNull,
}

/// Adds what a condition demands of expressions on local slots, in terms of expressions on no local slot.
pub fn add_demands<'a>(
    condition: &'a Expr,
    position: Option<usize>,
    is_local: impl Fn(Slot) -> bool + Copy,
    demands: &mut Vec<Demand<'a>>,
) {
    let is_fixed = |expr: &Expr| !reads_any(expr, is_local);
    let one = |value: Expr| DemandKind::Equal(KeyValues::List(vec![value]));
    let (key, kind): (&Expr, _) = match &condition.kind {
        ExprKind::Compare {
            comparison,
            left,
            right,
        } => {
            let (key, comparison, value) = match is_fixed(right) {
                true => (left, *comparison, right),
                false if is_fixed(left) => (right, comparison.swapped(), left),
                false => return,
            };
            add_loose_demands(key, comparison, value, demands);
            let bound = KeyBound {
                value: (**value).clone(),
                inclusive: comparison.holds(Ordering::Equal),
            };
            match comparison {
                Comparison::Equal => (key, one(bound.value)),
                Comparison::Less | Comparison::LessOrEqual => (key, DemandKind::Upper(bound)),
                Comparison::Greater | Comparison::GreaterOrEqual => (key, DemandKind::Lower(bound)),
                Comparison::NotEqual => return,
            }
        }
        ExprKind::InList { operand, list } if list.iter().all(is_fixed) => {
            (operand, DemandKind::Equal(KeyValues::List(list.clone())))
        }
        ExprKind::Quantified {
            all: false,
            operand,
            array,
            test,
        } if is_fixed(array) && is_plain_equality(test) => (
            operand,
            DemandKind::Equal(KeyValues::Array((**array).clone())),
        ),
        ExprKind::Is { operand, .. } if operand.ty.is_record() => return,
        ExprKind::Is {
            operand,
            test: Test::Null,
        } => (operand, DemandKind::Equal(KeyValues::Null)),
        ExprKind::Is {
            operand,
            test: Test::NotNull,
        } => (operand, DemandKind::NotNull),
        ExprKind::Is {
            operand,
            test: Test::True,
        } => (operand, one(Expr::boolean(true))),
        ExprKind::Is {
            operand,
            test: Test::False,
        }
        | ExprKind::Not(operand) => (operand, one(Expr::boolean(false))),
        ExprKind::Column(_) => (condition, one(Expr::boolean(true))),
        ExprKind::Call {
            function,
            arguments,
        } if function.name == "~~" => {
            return add_prefix_demands(arguments, demands);
        }
        _ => return,
    };
    demands.push(Demand {
        key: key.peel(),
        kind,
        condition: position,
    });
}

/// A date or a timestamp that is cast for comparing with a later type, as in `day >= now()`, lies near the other side
/// cast back. A day's slack covers every change of clocks, and the condition itself is still checked.
fn add_loose_demands<'a>(
    key: &'a Expr,
    comparison: Comparison,
    value: &Expr,
    demands: &mut Vec<Demand<'a>>,
) {
    let ExprKind::Cast { operand, .. } = &key.kind else {
        return;
    };
    // Deterministic collations agree on what is equal, so an index under any of them serves.
    let own_type = key.ty.with_collation(operand.ty.collation());
    if own_type != key.ty && operand.ty.keeps_values_as(&key.ty) {
        if comparison == Comparison::Equal && key.ty.is_deterministic() {
            let value = value.clone().collate(operand.ty.collation(), false);
            demands.push(Demand {
                key: operand.peel(),
                kind: DemandKind::Equal(KeyValues::List(vec![value])),
                condition: None,
            });
        }
        return;
    }
    let key = match (operand.ty.base().oid(), key.ty.oid()) {
        (oid::DATE, oid::TIMESTAMP | oid::TIMESTAMPTZ) | (oid::TIMESTAMP, oid::TIMESTAMPTZ) => {
            operand.peel()
        }
        _ => return,
    };
    let bound = |symbol| {
        let moved = Expr::binary(
            symbol,
            value.clone(),
            Expr::constant(
                Interval {
                    days: 1,
                    ..Interval::default()
                },
                Type::INTERVAL,
            ),
            &NoSession,
        );
        let value = moved.and_then(|moved| {
            moved.coerce(
                &key.ty.base().without_typmod(),
                Coercion::Explicit,
                &NoSession,
            )
        });
        value.ok().map(|value| KeyBound {
            value,
            inclusive: true,
        })
    };
    let lower = bound("-")
        .filter(|_| !comparison.holds(Ordering::Less))
        .map(DemandKind::Lower);
    let upper = bound("+")
        .filter(|_| !comparison.holds(Ordering::Greater))
        .map(DemandKind::Upper);
    demands.extend(lower.into_iter().chain(upper).map(|kind| Demand {
        key,
        kind,
        condition: None,
    }));
}

/// Whether the test of `= ANY` compares its two columns as they are.
fn is_plain_equality(test: &Expr) -> bool {
    matches!(&test.kind, ExprKind::Compare { comparison: Comparison::Equal, left, right }
        if left.as_column().is_some() && right.as_column().is_some())
}

/// Text that is LIKE a pattern lies between the pattern's fixed start and the text that follows all with that start.
fn add_prefix_demands<'a>(arguments: &'a [Expr], demands: &mut Vec<Demand<'a>>) {
    let [key, pattern] = arguments else { return };
    let Some(Value::Text(pattern)) = pattern.as_constant() else {
        return;
    };
    let prefix = pattern.split(['%', '_', '\\']).next().unwrap_or_default();
    let sorts_as_text = !key.ty.base().is(&Type::BPCHAR) && !key.ty.base().is(&Type::CITEXT);
    let Some(last) = prefix.chars().next_back().filter(|_| sorts_as_text) else {
        return;
    };
    let mut demand = |kind| {
        demands.push(Demand {
            key: key.peel(),
            kind,
            condition: None,
        })
    };
    demand(DemandKind::Lower(KeyBound {
        value: Expr::constant(prefix, Type::TEXT),
        inclusive: true,
    }));
    if let Some(next) = char::from_u32(u32::from(last) + 1) {
        let after = format!("{}{next}", &prefix[..prefix.len() - last.len_utf8()]);
        demand(DemandKind::Upper(KeyBound {
            value: Expr::constant(after, Type::TEXT),
            inclusive: false,
        }));
    }
}

/// Whether a condition cannot be true when all local slots are NULL.
pub fn rejects_nulls(condition: &Expr, is_local: &dyn Fn(Slot) -> bool) -> bool {
    match &condition.kind {
        ExprKind::And(parts) => parts.iter().any(|part| rejects_nulls(part, is_local)),
        ExprKind::Or(parts) => parts.iter().all(|part| rejects_nulls(part, is_local)),
        ExprKind::Is {
            operand,
            test: Test::NotNull | Test::True | Test::False,
        } => is_null_then(operand, is_local),
        ExprKind::Quantified {
            all: false,
            operand,
            test,
            ..
        } if is_plain_equality(test) => is_null_then(operand, is_local),
        _ => is_null_then(condition, is_local),
    }
}

/// Whether an expression is NULL when all local slots are.
pub fn is_null_then(expr: &Expr, is_local: &dyn Fn(Slot) -> bool) -> bool {
    match &expr.kind {
        ExprKind::Column(slot) => is_local(*slot),
        ExprKind::Relabel(operand) | ExprKind::Not(operand) => is_null_then(operand, is_local),
        ExprKind::Cast { operand, .. } | ExprKind::InList { operand, .. } => {
            is_null_then(operand, is_local)
        }
        ExprKind::Compare { left, right, .. } => {
            is_null_then(left, is_local) || is_null_then(right, is_local)
        }
        ExprKind::Call {
            function,
            arguments,
        } => function.strict && arguments.iter().any(|it| is_null_then(it, is_local)),
        ExprKind::Case {
            branches,
            otherwise,
        } => {
            branches
                .iter()
                .all(|(condition, _)| is_null_then(condition, is_local))
                && is_null_then(otherwise, is_local)
        }
        _ => false,
    }
}

/// A part of an index's key, for a table whose slots start at `first`.
pub fn key_expression(table: &Table, key: &IndexKey, first: Slot) -> Expr {
    match &key.source {
        KeySource::Column(position) => {
            Expr::column(first + position, table.columns[*position].data_type.clone())
        }
        KeySource::Expression(expression, _) => in_slots(&expression.bound, first),
    }
}

fn in_slots(stored: &Expr, first: Slot) -> Expr {
    let mut expr = stored.clone();
    expr.map_columns(|position| first + position);
    expr.fold_constants(&NoSession);
    expr
}

/// Whether an index has every row that meets the conditions.
pub fn implies_predicate(conditions: &[Expr], index: &Index, first: Slot) -> bool {
    let Some(predicate) = &index.predicate else {
        return true;
    };
    let wanted = in_slots(&predicate.bound, first).conjuncts();
    wanted
        .iter()
        .all(|wanted| conditions.iter().any(|known| implies(known, wanted)))
}

fn implies(known: &Expr, wanted: &Expr) -> bool {
    if known == wanted
        || matches!(&wanted.kind, ExprKind::Or(parts) if parts.iter().any(|part| implies(known, part)))
    {
        return true;
    }
    if matches!(&known.kind, ExprKind::Or(parts) if parts.iter().all(|part| implies(part, wanted)))
    {
        return true;
    }
    if implies_bound(known, wanted) || implies_exclusion(known, wanted) {
        return true;
    }
    let [slot] = wanted.columns()[..] else {
        return false;
    };
    if present_column(wanted).is_some() {
        return present_column(known) == Some(slot) || rejects_nulls(known, &|other| other == slot);
    }
    // If the column can only have certain values, try each. Values that are equal must then be interchangeable.
    let mut demands = Vec::new();
    add_demands(known, None, |other| other == slot, &mut demands);
    let [
        Demand {
            key,
            kind: DemandKind::Equal(KeyValues::List(values)),
            ..
        },
    ] = demands.as_slice()
    else {
        return false;
    };
    let mut test = wanted.clone();
    test.map_columns(|_| 0);
    let passes = |value: &Value| {
        matches!(
            value,
            Value::Bool(_) | Value::Int(_) | Value::Text(_) | Value::Enum(_) | Value::Date(_)
        ) && test
            .test(std::slice::from_ref(value), &NoSession)
            .unwrap_or(false)
    };
    key.as_column() == Some(slot)
        && values
            .iter()
            .all(|value| value.as_constant().is_some_and(passes))
}

/// The column of `x IS NOT NULL` or `NOT (x IS NULL)`.
fn present_column(condition: &Expr) -> Option<Slot> {
    let (inner, wanted) = match &condition.kind {
        ExprKind::Not(inner) => (&**inner, Test::Null),
        _ => (condition, Test::NotNull),
    };
    match &inner.kind {
        ExprKind::Is { operand, test } if *test == wanted && !operand.ty.is_record() => {
            operand.as_column()
        }
        _ => None,
    }
}

/// Whether both say that one expression has none of some constants, and `known` names all that `wanted` does.
fn implies_exclusion(known: &Expr, wanted: &Expr) -> bool {
    let (Some((operand, known)), Some((other, wanted))) = (excluded(known), excluded(wanted))
    else {
        return false;
    };
    operand.ty.is(&other.ty)
        && operand.peel() == other.peel()
        && wanted.iter().all(|it| known.contains(it))
}

/// The operand and the values of `x NOT IN (...)`, or of `x <> ALL (...)`, which is how a dump or LIKE restates that.
fn excluded(condition: &Expr) -> Option<(&Expr, Vec<Value>)> {
    let constant = |expr: &Expr| {
        let is_fixed = expr.columns().is_empty() && expr.volatility() == Volatility::Immutable;
        is_fixed.then(|| expr.eval(&[], &NoSession).ok())?
    };
    match &condition.kind {
        ExprKind::Not(inner) if let ExprKind::InList { operand, list } = &inner.kind => {
            Some((operand, list.iter().map(constant).collect::<Option<_>>()?))
        }
        ExprKind::Quantified {
            all: true,
            operand,
            array,
            test,
        } if let ExprKind::Compare {
            comparison: Comparison::NotEqual,
            left,
            ..
        } = &test.kind
            && left.as_column().is_some() =>
        {
            Some((operand, constant(array)?.as_array()?.elements().to_vec()))
        }
        _ => None,
    }
}

/// Whether both compare one expression with a constant, and `known` is at least as tight on the same side.
fn implies_bound(known: &Expr, wanted: &Expr) -> bool {
    let [known, wanted] = [known, wanted].map(|condition| {
        let mut demands = Vec::new();
        add_demands(condition, Some(0), |_| true, &mut demands);
        demands.pop().filter(|demand| demand.condition.is_some())
    });
    let Some((known, wanted)) = known
        .zip(wanted)
        .filter(|(known, wanted)| known.key == wanted.key)
    else {
        return false;
    };
    let (tighter, known, wanted) = match (&known.kind, &wanted.kind) {
        (DemandKind::Lower(known), DemandKind::Lower(wanted)) => (Ordering::Greater, known, wanted),
        (DemandKind::Upper(known), DemandKind::Upper(wanted)) => (Ordering::Less, known, wanted),
        _ => return false,
    };
    let values = known
        .value
        .as_constant()
        .zip(wanted.value.as_constant())
        .filter(|(_, wanted)| !wanted.is_null());
    values.is_some_and(|(a, b)| {
        a.cmp(b) == tighter || (a == b && (wanted.inclusive || !known.inclusive))
    })
}
