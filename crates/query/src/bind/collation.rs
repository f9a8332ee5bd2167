//! COLLATE. Text is always ordered by its bytes, so all there is to do is to refuse what would mean otherwise, and what
//! PostgreSQL refuses.

use siding_syntax::ast::Expr;
use siding_values::{Result, bail};

/// The collations that order text by its bytes, and know only ASCII's letters.
const COLLATIONS: [&str; 4] = ["C", "POSIX", "default", "ucs_basic"];

/// Functions whose result is text with the collation of their arguments.
const TEXT_FUNCTIONS: [&str; 9] = [
    "btrim", "concat", "initcap", "lower", "max", "min", "replace", "substr", "upper",
];

/// Fails unless the collation with this name orders text by its bytes.
pub fn check_collation(name: &str) -> Result<()> {
    if COLLATIONS.contains(&name) {
        Ok(())
    } else if name.ends_with("-x-icu") || name.starts_with("C.") || name.find('_') == Some(2) {
        // The names of locales, such as `de-x-icu` and `en_US`.
        bail!(
            FEATURE_NOT_SUPPORTED,
            "the collation \"{name}\" is not supported: text is ordered by its bytes"
        )
    } else {
        bail!(
            UNDEFINED_OBJECT,
            "collation \"{name}\" for encoding \"UTF8\" does not exist"
        )
    }
}

/// Fails if two operands of an expression have different COLLATE clauses.
pub fn check_agreement(expr: &Expr) -> Result<()> {
    let mut first = None;
    let mut check = |operand| match explicit(operand) {
        Some(name) if *first.get_or_insert(name) != name => {
            let first = first.unwrap_or_default();
            bail!(
                COLLATION_MISMATCH,
                "collation mismatch between explicit collations \"{first}\" and \"{name}\""
            )
        }
        _ => Ok(()),
    };
    match expr {
        Expr::Operator {
            left: Some(left),
            right,
            ..
        }
        | Expr::Distinct { left, right, .. }
        | Expr::NullIf(left, right) => check(left).and_then(|()| check(right)),
        Expr::Between {
            operand, low, high, ..
        } => explicit(operand).map_or(Ok(()), |_| {
            [operand, low, high]
                .into_iter()
                .try_for_each(|it| check(it))
        }),
        Expr::InList { operand, list, .. } => {
            [&**operand].into_iter().chain(list).try_for_each(check)
        }
        Expr::Coalesce(list) | Expr::Greatest(list) | Expr::Least(list) | Expr::Array(list, _) => {
            list.iter().try_for_each(check)
        }
        Expr::Case {
            branches,
            otherwise,
            ..
        } => branches
            .iter()
            .map(|(_, result)| result)
            .chain(otherwise.as_deref())
            .try_for_each(check),
        Expr::Call(call) => {
            let ordered = call
                .order_by
                .iter()
                .filter(|_| call.within_group)
                .map(|key| &key.expr);
            call.arguments.iter().chain(ordered).try_for_each(check)
        }
        _ => Ok(()),
    }
}

/// The COLLATE clause that an expression plainly carries.
fn explicit(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Collate { collation, .. } => Some(&collation.name),
        Expr::Operator {
            operator,
            left: Some(left),
            right,
        } if operator.name == "||" => explicit(right).or_else(|| explicit(left)),
        Expr::Coalesce(list) => list.iter().find_map(explicit),
        Expr::Call(call) if TEXT_FUNCTIONS.contains(&call.name.name.as_str()) => {
            call.arguments.iter().find_map(explicit)
        }
        _ => None,
    }
}
