//! Immutable SQL for casts to and from text that depend on the session.
//!
//! One depot turns a column of text into a date, while another puts `left(seen, 4)` into a unique index or a generated
//! column. That expression then casts the column back, in ISO and UTC. As `seen::text` it would not restore from a dump,
//! since that depends on `DateStyle`. So its definition spells the cast out.

use siding_values::{Comparison, Expr, ExprKind, Field, Type, Value, Volatility, oid};

use crate::runner::Runner;

/// The name of the operand in the SQL below.
const OPERAND: &str = "x";

/// Texts in any other style fail in the SQL that reads these, and so never restore with another meaning.
const ISO_DATE: &str = r"^(\d{4,})-(\d\d)-(\d\d)$";
const ISO_TIMESTAMP: &str = r"^(\d{4,})-(\d\d)-(\d\d)[ T](\d\d):(\d\d):(\d\d(\.\d+)?)$";

/// A date or a timestamp as text. `time` is what follows its day.
fn date_as_text(value: &str, time: &str) -> String {
    let part = |name: &str| format!("extract({name} FROM {value})");
    let (year, month, day) = (part("year"), part("month"), part("day"));
    let digits = format!("pg_catalog.abs({year})::text");
    format!(
        "CASE WHEN pg_catalog.isfinite({value})
           THEN pg_catalog.lpad({digits}, greatest(4, pg_catalog.length({digits})), '0')
             || '-' || pg_catalog.lpad({month}::text, 2, '0') || '-' || pg_catalog.lpad({day}::text, 2, '0') {time}
             || CASE WHEN {year} < 0 THEN ' BC' ELSE '' END
           WHEN {value} = 'infinity' THEN 'infinity' WHEN {value} = '-infinity' THEN '-infinity' END"
    )
}

/// A call of `function` with the groups of `pattern` in the text, as these types.
fn text_as_date(function: &str, pattern: &str, types: &[&str]) -> String {
    let arguments = (1..).zip(types).map(|(group, ty): (u8, _)| {
        format!(r"pg_catalog.regexp_replace({OPERAND}, '{pattern}', '\{group}')::{ty}")
    });
    format!(
        "pg_catalog.{function}({})",
        Vec::from_iter(arguments).join(", ")
    )
}

/// A CASE with a branch for each label of an enum, from its text to its value or the other way round.
fn by_labels(operand: &Expr, to: &Type) -> Option<Expr> {
    let is_to_text = to.base().as_enum().is_none();
    let enum_type = if is_to_text { &operand.ty } else { to }.base();
    let mut branches = Vec::new();
    for label in &enum_type.as_enum()?.labels {
        let text = Expr::constant(Value::text(&label.text), Type::TEXT);
        let value = Expr::constant(Value::Enum(label.clone()), enum_type.clone());
        let (from, result) = if is_to_text {
            (value, text)
        } else {
            (text, value)
        };
        let test = ExprKind::Compare {
            comparison: Comparison::Equal,
            left: Box::new(operand.clone()),
            right: Box::new(from),
        };
        branches.push((Expr::new(test, Type::BOOL), result));
    }
    let ty = branches.first()?.1.ty.clone();
    let otherwise = Box::new(Expr::null(ty.clone()));
    Some(Expr::new(
        ExprKind::Case {
            branches,
            otherwise,
        },
        ty,
    ))
}

fn is_text(ty: &Type) -> bool {
    matches!(ty.base().oid(), oid::TEXT | oid::VARCHAR | oid::BPCHAR)
}

impl Runner {
    /// The immutable form of this node of an expression, if it is such a cast and has one.
    pub(super) fn spell_out_text_cast(&self, node: &Expr) -> Option<Expr> {
        let ExprKind::Cast { operand, .. } = &node.kind else {
            return None;
        };
        if operand.as_column().is_none() || node.volatility() == Volatility::Immutable {
            return None;
        }
        let (is_from_text, is_to_text) = (is_text(&operand.ty), is_text(&node.ty));
        let other = if is_to_text { &operand.ty } else { &node.ty }.base();
        let spelled = if is_from_text == is_to_text {
            return None;
        } else if other.as_enum().is_some() {
            by_labels(operand, &node.ty)?
        } else {
            let in_utc = format!("pg_catalog.timezone('UTC', {OPERAND})");
            let time_of = |value: &str| format!("|| ' ' || {value}::time::text");
            let sql = match (other.oid(), is_to_text) {
                (oid::DATE, true) => date_as_text(OPERAND, ""),
                (oid::TIMESTAMP, true) => date_as_text(OPERAND, &time_of(OPERAND)),
                (oid::TIMESTAMPTZ, true) => {
                    date_as_text(&in_utc, &(time_of(&in_utc) + " || '+00'"))
                }
                (oid::DATE, false) => text_as_date("make_date", ISO_DATE, &["int"; 3]),
                (oid::TIMESTAMP, false) => {
                    let types = ["int", "int", "int", "int", "int", "float8"];
                    text_as_date("make_timestamp", ISO_TIMESTAMP, &types)
                }
                _ => return None,
            };
            self.bind_with_operand(&sql, operand)?
        };
        if spelled.ty.is(&node.ty) {
            return Some(spelled);
        }
        let (operand, explicit) = (Box::new(spelled), true);
        Some(Expr::new(
            ExprKind::Cast { operand, explicit },
            node.ty.clone(),
        ))
    }

    fn bind_with_operand(&self, sql: &str, operand: &Expr) -> Option<Expr> {
        let written = siding_syntax::parse_expression(sql).ok()?;
        let columns = [Field::new(OPERAND, operand.ty.clone())];
        let mut bound =
            siding_query::bind_expression(self, &written, "", &columns, "a cast").ok()?;
        bound
            .rewrite(&mut |part| Ok(part.as_column().map(|_| operand.clone())))
            .ok()?;
        Some(bound)
    }
}
