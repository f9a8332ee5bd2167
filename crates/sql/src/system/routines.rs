//! One shape for every function, whether a user defined it or it is declared in a [`Library`].

use std::borrow::Cow;
use std::sync::Arc;

use siding_tables::Oid;
use siding_tables::catalog::{self, Parameter, ParameterMode, Routine};
use siding_values::{Body, Function, Library, NoSession, Type, builtins, quote_literal};

use super::Reader;
use super::relations::system_schema;

/// A function, procedure or aggregate.
pub struct ListedRoutine<'a> {
    pub oid: Oid,
    pub schema: Oid,
    pub name: &'a str,
    /// `pg_proc.prokind`.
    pub kind: char,
    pub routine: Cow<'a, Routine>,
}

fn libraries() -> [&'static Library; 3] {
    [builtins(), crate::functions::library(), super::functions()]
}

/// Every function and operator that Siding comes with.
pub fn declared() -> impl Iterator<Item = &'static Arc<Function>> {
    libraries().into_iter().flat_map(Library::iter)
}

/// The OID of the built-in function with this name, or 0.
pub fn declared_oid(name: &str) -> Oid {
    libraries()
        .into_iter()
        .find_map(|library| library.named(name).first())
        .map_or(0, |function| function.oid)
}

impl Reader<'_> {
    pub(super) fn routines(&self) -> impl Iterator<Item = ListedRoutine<'_>> {
        let built_in = declared()
            .filter(|function| !function.is_operator())
            .filter(|function| !crate::extensions::is_dormant(&self.catalog, &function.name))
            .map(|function| from_library(function));
        self.catalog
            .functions()
            .map(|function| from_catalog(function))
            .chain(built_in)
    }

    pub(super) fn routine(&self, oid: Oid) -> Option<ListedRoutine<'_>> {
        let own = self
            .catalog
            .function(oid)
            .map(|function| from_catalog(function));
        own.or_else(|| {
            declared()
                .find(|function| function.oid == oid)
                .map(|function| from_library(function))
        })
    }

    pub(super) fn routines_named(&self, schema: Oid, name: &str) -> Vec<ListedRoutine<'_>> {
        let built_in = libraries()
            .into_iter()
            .flat_map(|library| library.named(name));
        let built_in = built_in.filter(|function| system_schema(&function.schema) == schema);
        let own = self
            .catalog
            .functions_named(schema, name)
            .iter()
            .map(|function| from_catalog(function));
        own.chain(built_in.map(|function| from_library(function)))
            .collect()
    }
}

impl ListedRoutine<'_> {
    pub fn is_variadic(&self) -> bool {
        self.routine
            .inputs()
            .any(|parameter| parameter.mode == ParameterMode::Variadic)
    }

    pub fn input_types(&self) -> Vec<Oid> {
        self.routine
            .inputs()
            .map(|parameter| parameter.data_type.oid())
            .collect()
    }
}

fn from_catalog(function: &catalog::Function) -> ListedRoutine<'_> {
    ListedRoutine {
        oid: function.oid,
        schema: function.schema,
        name: &function.name,
        kind: if function.routine.is_procedure {
            'p'
        } else if function.routine.aggregate.is_some() {
            'a'
        } else {
            'f'
        },
        routine: Cow::Borrowed(&function.routine),
    }
}

fn from_library(function: &Function) -> ListedRoutine<'_> {
    let routine = Routine {
        is_procedure: false,
        parameters: parameters(function),
        returns: function.result.clone(),
        returns_set: function.returns_set,
        language: "internal".into(),
        body: function.name.clone(),
        bound_body: None,
        volatility: function.volatility,
        strict: function.strict,
        security_definer: false,
        owner: None,
        settings: Vec::new(),
        advice: Default::default(),
        aggregate: None,
    };
    let kind = match function.body {
        Body::Aggregate(_) | Body::OrderedAggregate(_) => 'a',
        Body::Window => 'w',
        _ => 'f',
    };
    let schema = system_schema(&function.schema);
    ListedRoutine {
        oid: function.oid,
        schema,
        name: &function.name,
        kind,
        routine: Cow::Owned(routine),
    }
}

fn parameters(function: &Function) -> Vec<Parameter> {
    let count = function.arguments.len();
    let inputs = function.arguments.iter().enumerate().map(|(index, ty)| {
        let default = (index + function.defaults.len())
            .checked_sub(count)
            .map(|index| &function.defaults[index]);
        let default = default
            .and_then(|default| default.as_constant())
            .map(|value| match value.is_null() {
                true => "NULL".to_owned(),
                false => quote_literal(&value.to_text(ty, &NoSession)),
            });
        Parameter {
            name: function
                .argument_names
                .get(index)
                .filter(|name| !name.is_empty())
                .cloned(),
            data_type: ty.clone(),
            mode: if function.variadic && index + 1 == count {
                ParameterMode::Variadic
            } else {
                ParameterMode::In
            },
            default,
        }
    });
    let output = |name: &String, ty: &Type| Parameter {
        name: Some(name.clone()),
        data_type: ty.clone(),
        mode: ParameterMode::Out,
        default: None,
    };
    let fields = function
        .result
        .fields()
        .unwrap_or_default()
        .iter()
        .map(|field| output(&field.name, &field.ty));
    inputs
        .chain(fields)
        .chain(
            function
                .result_name
                .iter()
                .map(|name| output(name, &function.result)),
        )
        .collect()
}
