//! Finding the imported partition that a row is in, which a trigger is told as its table.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use siding_query::Variable;
use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::View;
use siding_values::{Result, Type, Value};

use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

/// The innermost partitions of each table for which a trigger has asked, under one version of the schema.
#[derive(Default)]
pub struct Partitions(RefCell<BTreeMap<Oid, Rc<[Partition]>>>);

struct Partition {
    view: Arc<View>,
    bounds: ast::Expr,
    /// What the bounds call the table.
    label: Option<String>,
    plan: PlanCache,
}

impl Partitions {
    pub fn forget(&self) {
        self.0.take();
    }
}

impl Runner {
    /// `None` if the row fits no partition that has been imported.
    pub(super) fn partition_of(&self, table: Oid, row: &Value) -> Result<Option<Arc<View>>> {
        let Some(row) = row.as_record() else {
            return Ok(None);
        };
        let types = Vec::from_iter(row.fields().iter().map(|it| it.ty.clone()));
        let variable = |(index, field): (usize, &siding_values::Field)| Variable {
            label: None,
            name: field.name.to_string(),
            index,
        };
        let mut variables = Vec::from_iter(row.fields().iter().enumerate().map(variable));
        for partition in self.innermost_partitions(table).iter() {
            for variable in &mut variables {
                variable.label.clone_from(&partition.label);
            }
            let inputs = Inputs {
                variables: &variables,
                used: Some(&partition.view.query.depends_on),
                ..Inputs::new(&partition.plan, &types, &row.values)
            };
            let evaluate = || self.evaluate(&partition.bounds, Some(&Type::BOOL), inputs);
            if self.evaluating_stored_condition(evaluate)?.0.is_true() {
                return Ok(Some(Arc::clone(&partition.view)));
            }
        }
        Ok(None)
    }

    fn innermost_partitions(&self, table: Oid) -> Rc<[Partition]> {
        let catalog = self.catalog();
        let partition = |view: &Arc<View>| {
            let is_innermost = view.is_partition
                && view.query.depends_on.contains(&table)
                && !catalog.was_partitioned(view.oid);
            Some(Partition {
                bounds: is_innermost.then(|| view.filter())??,
                label: view.name_of_rows(),
                view: Arc::clone(view),
                plan: PlanCache::default(),
            })
        };
        let mut known = self.routine_cache().partitions.0.borrow_mut();
        let find = || catalog.views().filter_map(partition).collect();
        Rc::clone(known.entry(table).or_insert_with(find))
    }
}
