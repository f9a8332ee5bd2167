//! COLLATE. Collations travel in types, which do not say whether a clause has chosen them. That shows only in the syntax.

use siding_syntax::ast::{Expr, Name};
use siding_tables::catalog::UserType;
use siding_values::{Category, Coercion, Error, ExprKind, Result, Type, bail};

use super::Binder;
use crate::plan::Slot;

/// Functions whose result is text with the collation of their arguments.
const TEXT_FUNCTIONS: &str = "btrim concat concat_ws format initcap left lower lpad ltrim max min regexp_replace repeat replace \
    reverse right rpad rtrim split_part string_agg substr substring translate upper";

impl Binder<'_> {
    pub(super) fn collate(&mut self, operand: &Expr, name: &Name) -> Result<siding_values::Expr> {
        let mut operand = self.expression(operand)?;
        if !operand.ty.is_collatable() && !operand.ty.is_unknown() {
            bail!(
                DATATYPE_MISMATCH,
                "collations are not supported by type {}",
                operand.ty
            );
        }
        let Some(collation) = self.host.collation(name)? else {
            return Ok(operand.collate(None, true));
        };
        if siding_tables::catalog::is_users(collation.oid) {
            self.depend_on(collation.oid);
        }
        if operand
            .ty
            .with_collation(Some(&collation))
            .collation()
            .is_none()
        {
            if operand.ty.category() == Category::Array {
                return Err(Error::unsupported(format_args!(
                    "an ICU collation for type {}",
                    operand.ty
                )));
            }
            operand = operand.coerce(&Type::TEXT, Coercion::Implicit, self)?;
        }
        Ok(operand.collate(Some(&collation), true))
    }

    /// A slot that is to hold `value`, and has its collation.
    pub(super) fn new_slot_for(
        &mut self,
        relation: &str,
        name: &str,
        value: &siding_values::Expr,
    ) -> Slot {
        let slot = self.new_slot(relation, name, value.ty.clone());
        if self.is_bytewise(value) {
            self.bytewise_slots.insert(slot);
        }
        slot
    }

    /// Whether this is a domain that was declared with `COLLATE "C"` or its like, a domain over one, or an array of either.
    pub(super) fn is_bytewise_domain(&self, ty: &Type) -> bool {
        if ty.collation().is_some() {
            return false;
        }
        match self.catalog.user_type(ty.oid()) {
            Some(UserType::Domain(domain)) => {
                domain.collation.is_some()
                    || ty
                        .as_domain()
                        .is_some_and(|it| self.is_bytewise_domain(&it.base))
            }
            _ => ty.element().is_some_and(|it| self.is_bytewise_domain(&it)),
        }
    }

    /// Whether a text is made of a column or a domain that was declared with `COLLATE "C"` or its like.
    pub(super) fn is_bytewise(&self, value: &siding_values::Expr) -> bool {
        if !value.ty.is_collatable() || value.ty.collation().is_some() {
            return false;
        }
        // A cast to its base can leave no trace of a slot's domain.
        let is_noted = value.as_column().is_some_and(|slot| {
            self.bytewise_slots.contains(&slot)
                || self
                    .slots
                    .get(slot)
                    .is_some_and(|it| self.is_bytewise_domain(&it.ty))
        });
        if is_noted || self.is_bytewise_domain(&value.ty) {
            return true;
        }
        // What only chooses the value has no say in its collation.
        match &value.kind {
            ExprKind::Subquery { id, .. } => {
                let subquery = self.subqueries.get(*id).and_then(Option::as_ref);
                return subquery.is_some_and(|it| self.is_bytewise(&it.result));
            }
            ExprKind::Switch {
                branches,
                otherwise,
                ..
            } => {
                let results = branches.iter().map(|(.., result)| result);
                return results.chain([&**otherwise]).any(|it| self.is_bytewise(it));
            }
            _ => {}
        }
        let source = value
            .as_column()
            .and_then(|slot| self.slots.get(slot)?.source.as_ref());
        match source.and_then(|(table, position)| table.columns.get(*position)) {
            Some(column) => column.collation.is_some(),
            None => value.children().into_iter().any(|it| self.is_bytewise(it)),
        }
    }
}

/// The operands of an expression whose own collations yield to another operand's COLLATE clause.
/// Fails if two have different clauses.
pub fn overruled_operands(expr: &Expr) -> Result<Vec<*const Expr>> {
    let (mut operands, mut overruled) = (Vec::new(), Vec::new());
    visit_operands(expr, &mut |operand| operands.push(operand));
    overrule(&operands, &mut overruled)?;
    let is_one_comparison = matches!(expr, Expr::Operator { .. } | Expr::Distinct { .. });
    if let [Expr::Row(fields), others @ ..] = &operands[..]
        && (is_one_comparison || matches!(expr, Expr::InList { .. } | Expr::Between { .. }))
    {
        // Rows meet field by field. The first is bound once, so it yields only to a clause that all others have.
        for (position, field) in fields.iter().enumerate() {
            let mut column = Vec::from_iter(others.iter().filter_map(|other| match other {
                Expr::Row(fields) => fields.get(position),
                _ => None,
            }));
            if explicit(field).is_some()
                || column
                    .windows(2)
                    .all(|pair| explicit(pair[0]) == explicit(pair[1]))
            {
                column.insert(0, field);
                overrule(&column, &mut overruled)?;
            }
        }
    }
    if let Expr::Case {
        operand: Some(operand),
        branches,
        ..
    } = expr
        && !has_mixed_clauses(operand, branches)
    {
        let values = branches.iter().map(|(value, _)| value);
        overrule(&Vec::from_iter(values.chain([&**operand])), &mut overruled)?;
    }
    Ok(overruled)
}

/// A comparison for each row of an IN, if its rows ask for one field to be compared under several collations.
pub fn row_by_row(expr: &Expr) -> Option<Expr> {
    let Expr::InList {
        operand,
        list,
        negated,
        ..
    } = expr
    else {
        return None;
    };
    let differ = |pair: &[Expr]| match pair {
        [Expr::Row(one), Expr::Row(other)] => one
            .iter()
            .zip(other)
            .any(|(one, other)| explicit(one) != explicit(other)),
        _ => false,
    };
    if !list.windows(2).any(differ) {
        return None;
    }
    let compare = |row: &Expr| Expr::binary(Expr::clone(operand), "=", row.clone());
    let is_in = Expr::Or(list.iter().map(compare).collect());
    Some(if *negated {
        Expr::Not(Box::new(is_in))
    } else {
        is_in
    })
}

/// Whether `CASE operand WHEN ...` asks for its operand to be compared under several collations.
pub fn has_mixed_clauses(operand: &Expr, branches: &[(Expr, Expr)]) -> bool {
    explicit(operand).is_none()
        && branches
            .windows(2)
            .any(|pair| explicit(&pair[0].0) != explicit(&pair[1].0))
}

/// Adds those of `operands` that yield to another's clause.
fn overrule(operands: &[&Expr], overruled: &mut Vec<*const Expr>) -> Result<()> {
    let mut clauses = operands.iter().filter_map(|it| explicit(it));
    let Some(first) = clauses.next() else {
        return Ok(());
    };
    if let Some(other) = clauses.find(|it| *it != first) {
        bail!(
            COLLATION_MISMATCH,
            "collation mismatch between explicit collations \"{first}\" and \"{other}\""
        );
    }
    let yielding = operands.iter().filter(|it| explicit(it).is_none());
    overruled.extend(yielding.map(|it| std::ptr::from_ref(*it)));
    Ok(())
}

fn visit_operands<'a>(expr: &'a Expr, visit: &mut dyn FnMut(&'a Expr)) {
    match expr {
        Expr::Operator {
            left: Some(left),
            right,
            ..
        }
        | Expr::Distinct { left, right, .. }
        | Expr::QuantifiedArray {
            left, array: right, ..
        }
        | Expr::NullIf(left, right) => [&**left, right].into_iter().for_each(visit),
        // It is two comparisons, and a clause on one bound says nothing about the other.
        Expr::Between {
            operand, low, high, ..
        } if explicit(operand).is_some() || explicit(low) == explicit(high) => {
            [&**operand, low, high].into_iter().for_each(visit)
        }
        Expr::InList { operand, list, .. } => [&**operand].into_iter().chain(list).for_each(visit),
        Expr::Coalesce(list) | Expr::Greatest(list) | Expr::Least(list) | Expr::Array(list, _) => {
            list.iter().for_each(visit)
        }
        Expr::Case {
            branches,
            otherwise,
            ..
        } => branches
            .iter()
            .map(|(_, result)| result)
            .chain(otherwise.as_deref())
            .for_each(visit),
        Expr::Call(call) => {
            let ordered = call
                .order_by
                .iter()
                .filter(|_| call.within_group)
                .map(|key| &key.expr);
            call.arguments.iter().chain(ordered).for_each(visit)
        }
        _ => {}
    }
}

/// The COLLATE clause that an expression plainly carries.
pub fn explicit(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Collate { collation, .. } => Some(&collation.name),
        Expr::Operator {
            operator,
            left: Some(left),
            right,
        } if operator.name == "||" => explicit(right).or_else(|| explicit(left)),
        Expr::Cast { operand, target }
            if ["text", "varchar", "bpchar", "name", "citext"]
                .contains(&target.name.name.as_str()) =>
        {
            explicit(operand)
        }
        Expr::Coalesce(list) | Expr::Greatest(list) | Expr::Least(list) | Expr::Array(list, _) => {
            list.iter().find_map(explicit)
        }
        Expr::NullIf(left, right) => explicit(left).or_else(|| explicit(right)),
        Expr::Case {
            branches,
            otherwise,
            ..
        } => {
            let results = branches.iter().map(|(_, result)| result);
            results.chain(otherwise.as_deref()).find_map(explicit)
        }
        Expr::Call(call) if TEXT_FUNCTIONS.split(' ').any(|name| name == call.name.name) => {
            call.arguments.iter().find_map(explicit)
        }
        _ => None,
    }
}
