//! Fires triggers. They fire where a statement runs, and never when its rows are merged on another node.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use siding_query::{Event, Firing, Variable};
use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::{Timing, Trigger};
use siding_values::{Array, Error, Result, Type, Value};

use super::interpreter::Frame;
use super::{Body, Cached, Wanted};
use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

/// What a trigger function is given, in the order of its slots.
pub const VARIABLES: [&str; 12] = [
    "new",
    "old",
    "tg_name",
    "tg_when",
    "tg_level",
    "tg_op",
    "tg_relid",
    "tg_relname",
    "tg_table_name",
    "tg_table_schema",
    "tg_nargs",
    "tg_argv",
];

/// The parsed WHEN conditions, by trigger.
#[derive(Default)]
pub struct Conditions(RefCell<BTreeMap<Oid, Cached<Trigger, Condition>>>);

struct Condition {
    expr: ast::Expr,
    plan: PlanCache,
}

fn row_variables() -> Vec<Variable> {
    VARIABLES[..2]
        .iter()
        .enumerate()
        .map(|(index, name)| Variable { label: None, name: (*name).to_owned(), index })
        .collect()
}

impl Runner {
    pub fn fire(&self, firing: Firing) -> Result<Option<Vec<Value>>> {
        let operation = match firing.event {
            Event::Insert => "INSERT",
            Event::Update => "UPDATE",
            Event::Delete => "DELETE",
        };
        self.fire_as(firing, operation)
    }

    /// Fires a trigger with this `TG_OP`, and gives the row to go on with.
    pub fn fire_as(&self, firing: Firing, operation: &str) -> Result<Option<Vec<Value>>> {
        let Firing { trigger, row_type, .. } = firing;
        let rows =
            [firing.new, firing.old].map(|row| row.map(|row| Value::record(row_type.clone(), row.to_vec())).into());
        if !self.condition_holds(trigger, row_type, &rows)? {
            return Ok(firing.new.or(firing.old).map(<[Value]>::to_vec));
        }
        let function = self.stored_function(trigger.function)?;
        let result = self.nested(Some(&function.routine), || {
            let Body::Procedural(program) = &*self.body(&function, trigger.table)? else {
                return Err(Error::unsupported("a trigger function that is not in PL/pgSQL"));
            };
            let mut frame =
                Frame::new(self, program, format!("{}()", function.name), Wanted { ty: row_type, set: false });
            let rows = rows.into_iter().map(|row| (row, row_type.clone()));
            for (slot, variable) in rows.chain(description(trigger, row_type, operation)).enumerate() {
                frame.give(slot, variable, false);
            }
            frame.run()
        })?;
        Ok(result.as_record().map(|record| record.values.clone()))
    }

    fn condition_holds(&self, trigger: &Arc<Trigger>, row_type: &Type, rows: &[Value; 2]) -> Result<bool> {
        let Some(sql) = &trigger.condition else { return Ok(true) };
        let conditions = &self.session.routines.conditions.0;
        let known =
            conditions.borrow().get(&trigger.oid).filter(|(known, _)| known.condition == trigger.condition).cloned();
        let condition = match known {
            Some((_, condition)) => condition,
            None => Rc::new(Condition { expr: siding_syntax::parse_expression(sql)?, plan: PlanCache::default() }),
        };
        conditions.borrow_mut().insert(trigger.oid, (Arc::clone(trigger), Rc::clone(&condition)));
        let (types, variables) = ([row_type.clone(), row_type.clone()], row_variables());
        let inputs = Inputs { variables: &variables, ..Inputs::new(&condition.plan, &types, rows) };
        Ok(self.evaluate(&condition.expr, Some(&Type::BOOL), inputs)?.0.is_true())
    }

    /// Checks a WHEN condition, and says which of `new` and `old` it uses.
    pub fn rows_in_condition(&self, condition: &ast::Expr, row_type: &Type) -> Result<Vec<&'static str>> {
        let bind = |variables: Vec<Variable>| {
            let parameters =
                siding_query::Parameters { types: vec![row_type.clone(); 2], variables, ..Default::default() };
            siding_query::Prepared::expression(self, condition, &parameters, Some(&Type::BOOL))
        };
        bind(row_variables())?;
        let is_needed = |name: &&str| {
            bind(row_variables().into_iter().filter(|variable| variable.name != *name).collect()).is_err()
        };
        Ok(VARIABLES[..2].iter().copied().filter(is_needed).collect())
    }
}

/// The values of the variables whose names start with `tg_`.
fn description(trigger: &Trigger, row_type: &Type, operation: &str) -> [(Value, Type); 10] {
    let (schema, table) = row_type.user_name().map_or(("", ""), |name| (&name.schema, &name.name));
    let timing = match trigger.timing {
        Timing::Before => "BEFORE",
        Timing::After => "AFTER",
        Timing::InsteadOf => "INSTEAD OF",
    };
    let arguments = Array::vector(trigger.arguments.iter().map(Value::from).collect());
    [
        (Value::text(&trigger.name), Type::NAME),
        (timing.into(), Type::TEXT),
        (if trigger.for_each_row { "ROW" } else { "STATEMENT" }.into(), Type::TEXT),
        (operation.into(), Type::TEXT),
        (trigger.table.into(), Type::OID),
        (table.into(), Type::NAME),
        (table.into(), Type::NAME),
        (schema.into(), Type::NAME),
        (trigger.arguments.len().into(), Type::INT4),
        ((!trigger.arguments.is_empty()).then_some(arguments).into(), Type::TEXT_ARRAY),
    ]
}
