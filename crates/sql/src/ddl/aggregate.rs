//! CREATE AGGREGATE. An aggregate is stored as a function whose routine has an [`Aggregation`].

use siding_syntax::{ast, parse_expression};
use siding_tables::catalog::{Aggregation, ParameterMode, Routine};
use siding_values::{Error, Expr, Field, Result, Value, bail};

use crate::aggregates::called;
use crate::runner::Runner;

impl Runner {
    pub(super) fn create_aggregate(&self, create: &ast::CreateAggregate) -> Result<()> {
        let schema = self.creation_schema(&create.name, false)?;
        let parameters: Vec<_> = create
            .parameters
            .iter()
            .map(|it| self.parameter(it))
            .collect::<Result<_>>()?;
        let state = self.resolve_type(&create.state)?.without_typmod();
        let types = std::iter::once(&state).chain(parameters.iter().map(|it| &it.data_type));
        let fields = Vec::from_iter(
            types
                .enumerate()
                .map(|(at, ty)| Field::new(format!("f{at}"), ty.clone())),
        );
        if fields.iter().any(|it| it.ty.is_polymorphic())
            || parameters.iter().any(|it| it.mode != ParameterMode::In)
        {
            return Err(Error::unsupported("a polymorphic or variadic aggregate"));
        }
        let step = self.support_call(&create.step, &fields)?;
        let finish = create
            .finish
            .as_ref()
            .map(|name| self.support_call(name, &fields[..1]))
            .transpose()?;
        if !step.ty.is(&state) {
            bail!(
                DATATYPE_MISMATCH,
                "return type of transition function {} is not {state}",
                create.step.name
            );
        }
        if let Some(text) = &create.initial {
            Value::from_text(text, &state, self)?;
        } else if called(&step).is_some_and(|it| it.strict)
            && !fields.get(1).is_some_and(|it| it.ty.is(&state))
        {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "must not omit initial value when transition function is strict and transition type is not compatible with input type"
            );
        }
        let calls = || std::iter::once(&step).chain(&finish);
        let functions = calls().filter_map(called).map(|it| it.oid);
        let depends_on = functions
            .filter(|oid| self.catalog().function(*oid).is_some())
            .collect();
        let mut routine = Routine {
            is_procedure: false,
            parameters,
            returns: finish.as_ref().unwrap_or(&step).ty.clone(),
            returns_set: false,
            language: "internal".to_owned(),
            body: "aggregate_dummy".to_owned(),
            bound_body: None,
            volatility: calls()
                .map(Expr::volatility)
                .max()
                .expect("there is a step"),
            strict: false,
            security_definer: false,
            owner: None,
            settings: Vec::new(),
            advice: Default::default(),
            aggregate: Some(Aggregation {
                initial: create.initial.clone(),
                step,
                finish,
                depends_on,
            }),
        };
        self.apply_function_options(&mut routine, &create.options)?;
        self.store_routine(schema, create.name.name.clone(), routine, create.or_replace)
    }

    fn support_call(&self, name: &ast::Name, fields: &[Field]) -> Result<Expr> {
        let arguments = Vec::from_iter(fields.iter().map(|it| it.name.as_str())).join(", ");
        let call = parse_expression(&format!("{name}({arguments})"))?;
        let bound =
            siding_query::bind_new_expression(self, &call, ("", fields), "aggregates", None);
        bound.map_err(Error::without_position)
    }
}
