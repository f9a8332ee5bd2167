//! Running users' aggregates.

use std::sync::Arc;

use siding_tables::catalog::Aggregation;
use siding_values::{Accumulator, Call, Expr, ExprKind, Function, Result, Value, error};

use crate::runner::Runner;

/// The function that an aggregate's step or finish calls.
pub fn called(call: &Expr) -> Option<&Arc<Function>> {
    match &call.kind {
        ExprKind::Call { function, .. } => Some(function),
        _ => None,
    }
}

pub fn start() -> Box<dyn Accumulator> {
    Box::new(Fold { state: None })
}

struct Fold {
    /// `None` until a row has counted.
    state: Option<Value>,
}

fn with_definition<T>(call: &Call, work: impl FnOnce(&Aggregation) -> Result<T>) -> Result<T> {
    let runner: &Runner = call.host()?;
    let catalog = runner.catalog();
    let found = catalog
        .function(call.function.oid)
        .and_then(|it| it.routine.aggregate.as_ref());
    let found = found.ok_or_else(|| {
        error!(
            UNDEFINED_FUNCTION,
            "aggregate {} does not exist", call.function.name
        )
    })?;
    let collation = (0..call.arguments.len()).find_map(|it| call.ty(it).collation());
    let collated = collation.map(|it| under(found, it));
    let found = collated.as_ref().unwrap_or(found);
    // Another role may have chosen its functions.
    runner.foreign_if(true, || work(found))
}

/// The same aggregate, whose functions are given this collation.
fn under(aggregate: &Aggregation, collation: &siding_values::Collation) -> Aggregation {
    let mut aggregate = aggregate.clone();
    for call in [&mut aggregate.step]
        .into_iter()
        .chain(&mut aggregate.finish)
    {
        call.walk_mut(&mut |part| {
            if part.as_constant().is_some() || part.ty.as_domain().is_some() {
                *part = part.clone().collate(Some(collation), false);
            } else {
                part.ty = part.ty.with_collation(Some(collation));
            }
        });
    }
    aggregate
}

impl Fold {
    fn state(&self, aggregate: &Aggregation, call: &Call) -> Result<Value> {
        match (&self.state, &aggregate.initial) {
            (Some(state), _) => Ok(state.clone()),
            (None, Some(text)) => Value::from_text(text, &aggregate.step.ty, call.context),
            (None, None) => Ok(Value::Null),
        }
    }
}

impl Accumulator for Fold {
    fn add(&mut self, call: &Call) -> Result<()> {
        with_definition(call, |aggregate| {
            let is_strict = called(&aggregate.step).is_some_and(|it| call.context.is_strict(it));
            if is_strict && call.values.iter().any(Value::is_null) {
                return Ok(());
            }
            self.state = Some(
                if is_strict && self.state.is_none() && aggregate.initial.is_none() {
                    call.value(0).clone()
                } else {
                    let row = [&[self.state(aggregate, call)?], call.values].concat();
                    aggregate.step.eval(&row, call.context)?
                },
            );
            Ok(())
        })
    }

    fn finish(&self, call: &Call) -> Result<Value> {
        with_definition(call, |aggregate| {
            let state = self.state(aggregate, call)?;
            match &aggregate.finish {
                Some(finish) => finish.eval(&[state], call.context),
                None => Ok(state),
            }
        })
    }

    fn memory_size(&self) -> usize {
        size_of::<Self>() + self.state.as_ref().map_or(0, Value::memory_size)
    }
}
