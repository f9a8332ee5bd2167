//! Bound expressions as text. It is for people to read, and need not parse.

use std::collections::BTreeMap;

use siding_values::{
    Context, Expr, ExprKind, Subscript, Test, Value, quote_identifier, quote_literal,
};

use crate::plan::{AggregateCall, FIRST_HOISTED, Node, Plan, Slot, Step};

pub struct Printer<'a> {
    plan: &'a Plan,
    context: &'a dyn Context,
    aggregates: BTreeMap<Slot, &'a AggregateCall>,
    /// The expressions of slots that have no name.
    computed: BTreeMap<Slot, &'a Expr>,
    /// With only one relation, its columns need no qualifying.
    qualifies: bool,
}

/// Several parts in brackets, or one as it is.
pub fn joined(parts: Vec<String>, separator: &str) -> String {
    if parts.len() > 1 {
        format!("({})", parts.join(separator))
    } else {
        parts.concat()
    }
}

impl<'a> Printer<'a> {
    pub fn new(plan: &'a Plan, context: &'a dyn Context) -> Self {
        let (mut aggregates, mut computed, mut relations) = (BTreeMap::new(), BTreeMap::new(), 0);
        let subqueries = plan
            .subqueries
            .iter()
            .flatten()
            .map(|subquery| &subquery.node);
        let tables = plan.common_tables.iter().flatten().map(|table| &table.node);
        let mut note = |node: &'a Node| match &node.step {
            Step::Aggregate(aggregate) => {
                aggregates.extend(aggregate.calls.iter().map(|call| (call.slot, call)));
                computed.extend(aggregate.keys.iter().map(|(slot, key)| (*slot, key)));
            }
            Step::Project(assignments) => {
                computed.extend(assignments.iter().map(|(slot, expr)| (*slot, expr)))
            }
            Step::Expand(expand) => computed.extend(
                expand
                    .calls
                    .iter()
                    .filter_map(|it| Some((*it.slots.first()?, &it.call))),
            ),
            Step::Unit => {}
            _ => relations += usize::from(node.inputs.is_empty()),
        };
        subqueries
            .chain(tables)
            .chain([&plan.root])
            .for_each(|root| root.walk(&mut note));
        computed.retain(|slot, expr| {
            plan.slots[*slot].name.is_empty() && expr.as_column() != Some(*slot)
        });
        Self {
            plan,
            context,
            aggregates,
            computed,
            qualifies: relations > 1,
        }
    }

    pub fn list<'e>(&self, all: impl IntoIterator<Item = &'e Expr>) -> String {
        all.into_iter()
            .map(|expr| self.print(expr))
            .collect::<Vec<_>>()
            .join(", ")
    }

    /// Conditions that must all hold.
    pub fn all(&self, conditions: &[Expr]) -> String {
        joined(
            conditions
                .iter()
                .map(|condition| self.print(condition))
                .collect(),
            " AND ",
        )
    }

    pub fn print(&self, expr: &Expr) -> String {
        let print = |expr: &Expr| self.print(expr);
        let call = |name: &str, arguments: &[Expr]| format!("{name}({})", self.list(arguments));
        match &expr.kind {
            ExprKind::Constant(constant) => match &constant.0 {
                Value::Null => "NULL".to_owned(),
                Value::Bool(value) => value.to_string(),
                Value::Int(_) | Value::Numeric(_) if !expr.ty.is_object_name() => {
                    constant.0.to_text(&expr.ty, self.context)
                }
                value => format!(
                    "{}::{}",
                    quote_literal(&value.to_text(&expr.ty, self.context)),
                    expr.ty
                ),
            },
            ExprKind::Column(slot) => self.slot(*slot),
            ExprKind::Parameter(index @ FIRST_HOISTED..) => {
                print(&self.plan.hoisted[index - FIRST_HOISTED])
            }
            ExprKind::Parameter(index) => format!("${}", index + 1),
            ExprKind::Call {
                function,
                arguments,
            } => match arguments.as_slice() {
                [left, right] if function.is_operator() => {
                    format!("({} {} {})", print(left), function.name, print(right))
                }
                [operand] if function.is_operator() => {
                    format!("({} {})", function.name, print(operand))
                }
                _ => call(&function.name, arguments),
            },
            ExprKind::Compare {
                comparison,
                left,
                right,
            } => {
                format!("({} {} {})", print(left), comparison.symbol(), print(right))
            }
            ExprKind::Relabel(operand) | ExprKind::Attempt { operand, .. } => print(operand),
            ExprKind::Cast { operand, .. } => {
                format!("({})::{}", print(operand), expr.ty.full_name())
            }
            ExprKind::And(parts) => self.all(parts),
            ExprKind::Or(parts) => joined(parts.iter().map(print).collect(), " OR "),
            ExprKind::Not(operand) => format!("(NOT {})", print(operand)),
            ExprKind::Is { operand, test } => {
                format!("({} IS {})", print(operand), test_name(*test))
            }
            ExprKind::Distinct { left, right } => {
                format!("({} IS DISTINCT FROM {})", print(left), print(right))
            }
            ExprKind::RowOrder {
                comparison,
                left,
                right,
            } => {
                let (left, right) = (self.list(left), self.list(right));
                format!("(ROW({left}) {} ROW({right}))", comparison.symbol())
            }
            ExprKind::InList { operand, list } => {
                format!("({} IN ({}))", print(operand), self.list(list))
            }
            ExprKind::Quantified {
                all,
                operand,
                array,
                test,
            } => {
                let symbol = match &test.kind {
                    ExprKind::Compare { comparison, .. } => comparison.symbol(),
                    ExprKind::Call { function, .. } => &function.name,
                    _ => "?",
                };
                format!(
                    "({} {symbol} {} ({}))",
                    print(operand),
                    if *all { "ALL" } else { "ANY" },
                    print(array)
                )
            }
            ExprKind::Case {
                branches,
                otherwise,
            } => self.case(
                None,
                branches.iter().map(|(when, then)| (when, then)),
                otherwise,
            ),
            ExprKind::Switch {
                operand,
                branches,
                otherwise,
            } => self.case(
                Some(operand),
                branches.iter().map(|(when, _, then)| (when, then)),
                otherwise,
            ),
            ExprKind::Coalesce(items) => call("COALESCE", items),
            ExprKind::NullIf { left, right } => {
                format!("NULLIF({}, {})", print(left), print(right))
            }
            ExprKind::Greatest(items) => call("GREATEST", items),
            ExprKind::Least(items) => call("LEAST", items),
            ExprKind::Array(items) => format!("ARRAY[{}]", self.list(items)),
            ExprKind::Row(items) => call("ROW", items),
            ExprKind::Field { record, index } => {
                format!(
                    "({}).{}",
                    print(record),
                    record
                        .ty
                        .readable_fields()
                        .and_then(|fields| fields.get(*index))
                        .map_or("?", |it| &it.name)
                )
            }
            ExprKind::Subscript {
                container,
                subscripts,
            } => {
                format!("{}{}", print(container), self.subscripts(subscripts))
            }
            ExprKind::Assign {
                container,
                subscripts,
                value,
            } => {
                format!(
                    "{}{} := {}",
                    print(container),
                    self.subscripts(subscripts),
                    print(value)
                )
            }
            ExprKind::Subquery { id, .. } => format!("(SubPlan {})", id + 1),
            _ => "?".to_owned(),
        }
    }

    fn slot(&self, slot: Slot) -> String {
        let info = &self.plan.slots[slot];
        if let Some(call) = self.aggregates.get(&slot) {
            let arguments = if call.aggregate.arguments.is_empty() {
                "*".to_owned()
            } else {
                self.list(&call.aggregate.arguments)
            };
            format!(
                "{}({}{arguments})",
                call.aggregate.function.name,
                if call.distinct { "DISTINCT " } else { "" }
            )
        } else if let Some(expr) = self.computed.get(&slot) {
            self.print(expr)
        } else if self.qualifies && !info.relation.is_empty() {
            format!(
                "{}.{}",
                quote_identifier(&info.relation),
                quote_identifier(&info.name)
            )
        } else {
            quote_identifier(&info.name)
        }
    }

    fn case<'e>(
        &self,
        operand: Option<&Expr>,
        branches: impl Iterator<Item = (&'e Expr, &'e Expr)>,
        otherwise: &Expr,
    ) -> String {
        let operand = operand
            .map(|operand| format!(" {}", self.print(operand)))
            .unwrap_or_default();
        let branches: String = branches
            .map(|(when, then)| format!(" WHEN {} THEN {}", self.print(when), self.print(then)))
            .collect();
        format!("CASE{operand}{branches} ELSE {} END", self.print(otherwise))
    }

    fn subscripts(&self, subscripts: &[Subscript]) -> String {
        let print = |subscript: &Subscript| match subscript {
            Subscript::Index(index) => format!("[{}]", self.print(index)),
            Subscript::Slice(lower, upper) => {
                format!("[{}:{}]", self.list(lower), self.list(upper))
            }
        };
        subscripts.iter().map(print).collect()
    }
}

fn test_name(test: Test) -> &'static str {
    match test {
        Test::Null => "NULL",
        Test::NotNull => "NOT NULL",
        Test::True => "TRUE",
        Test::NotTrue => "NOT TRUE",
        Test::False => "FALSE",
        Test::NotFalse => "NOT FALSE",
    }
}
