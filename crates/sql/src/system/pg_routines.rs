//! The catalogs that describe functions, aggregates and operators.

use siding_tables::Oid;
use siding_tables::catalog::{Parameter, ParameterMode};
use siding_tables::rights::{Kind, Place};
use siding_values::{Body, Type, Value, Volatility, builtins};

use super::Reader;
use super::declaration::{Rows, options, row};
use super::pg_objects::language_oid;
use super::pg_relations::node_tree;
use super::routines::declared;

impl Reader<'_> {
    pub(super) fn pg_proc(&self, rows: &mut Rows) {
        for function in self.routines() {
            let routine = &*function.routine;
            let each =
                |value: fn(&Parameter) -> Value| Value::array(routine.parameters.iter().map(value));
            let has_modes = routine
                .parameters
                .iter()
                .any(|parameter| parameter.mode != ParameterMode::In);
            let has_names = routine
                .parameters
                .iter()
                .any(|parameter| parameter.name.is_some());
            let defaults = routine
                .inputs()
                .filter(|parameter| parameter.default.is_some())
                .count();
            let variadic = routine
                .inputs()
                .find(|parameter| parameter.mode == ParameterMode::Variadic);
            let variadic = variadic.map(|last| {
                last.data_type
                    .element()
                    .unwrap_or_else(|| last.data_type.clone())
            });
            let goes_by_name =
                routine.security_definer && self.rights.stated_owner(function.oid).is_none();
            let owner = routine.owner.as_ref().filter(|_| goes_by_name);
            let owner = owner.and_then(|name| self.find_role(name).ok());
            row!(rows,
                proowner: owner.unwrap_or_else(|| self.owner(function.oid)),
                proacl: self.acl(function.oid, Place::Whole, Kind::Function),
                oid: function.oid, proname: function.name, pronamespace: function.schema, prokind: function.kind,
                prolang: language_oid(&routine.language), proconfig: options(&routine.settings),
                prosrc: if routine.bound_body.is_some() { "" } else { &routine.body },
                prosqlbody: routine.bound_body.as_ref().map(|_| node_tree("BODY", function.oid)),
                prorows: if routine.returns_set { routine.advice.rows.unwrap_or(1000.0) } else { 0.0 },
                procost: routine.advice.cost.unwrap_or(100.0), proleakproof: routine.advice.leakproof,
                proparallel: routine.advice.parallel.as_ref().map_or("u", |word| &word[..1]),
                provariadic: variadic.map_or(0, |element| element.oid()),
                prosecdef: routine.security_definer && !self.is_dumped_without_owner(function.oid),
                proisstrict: routine.strict, proretset: routine.returns_set, prorettype: routine.returns.oid(),
                provolatile: volatility_letter(routine.volatility), pronargs: routine.inputs().count(),
                proargtypes: Value::vector(function.input_types()), pronargdefaults: defaults,
                proallargtypes: has_modes.then(|| each(|parameter| parameter.data_type.oid().into())),
                proargmodes: has_modes.then(|| each(|parameter| mode_letter(parameter.mode).into())),
                proargnames: has_names.then(|| each(|parameter| parameter.name.as_deref().unwrap_or_default().into())),
                proargdefaults: (defaults > 0).then(|| node_tree("DEFAULT", function.oid)),
            );
        }
    }
}

fn volatility_letter(volatility: Volatility) -> char {
    match volatility {
        Volatility::Immutable => 'i',
        Volatility::Stable => 's',
        Volatility::Volatile => 'v',
    }
}

fn mode_letter(mode: ParameterMode) -> char {
    match mode {
        ParameterMode::In => 'i',
        ParameterMode::Out => 'o',
        ParameterMode::InOut => 'b',
        ParameterMode::Variadic => 'v',
        ParameterMode::Table => 't',
    }
}

pub fn pg_aggregate(catalog: &siding_tables::Catalog, rows: &mut Rows) {
    let oid_of =
        |call: &siding_values::Expr| crate::aggregates::called(call).map_or(0, |it| it.oid);
    for function in catalog.functions() {
        if let Some(aggregate) = &function.routine.aggregate {
            row!(rows,
                aggfnoid: function.oid, aggkind: 'n', aggtransfn: oid_of(&aggregate.step),
                aggfinalfn: aggregate.finish.as_ref().map_or(0, oid_of), aggtranstype: aggregate.step.ty.oid(),
                agginitval: aggregate.initial.as_ref(),
            );
        }
    }
    for function in declared() {
        match function.body {
            Body::Aggregate(_) => row!(rows, aggfnoid: function.oid, aggkind: 'n'),
            Body::OrderedAggregate(_) => {
                row!(rows, aggfnoid: function.oid, aggkind: 'o', aggnumdirectargs: function.arguments.len() - 1);
            }
            _ => {}
        }
    }
}

pub fn pg_operator(rows: &mut Rows) {
    for operator in declared().filter(|function| function.is_operator()) {
        let (kind, left, right) = match &operator.arguments[..] {
            [left, right] => ('b', left.oid(), right.oid()),
            [right] => ('l', 0, right.oid()),
            _ => continue,
        };
        let is_equality = operator.name == "=";
        row!(rows,
            oid: operator.oid, oprname: &operator.name, oprkind: kind, oprleft: left, oprright: right,
            oprresult: operator.result.oid(), oprcanmerge: is_equality, oprcanhash: is_equality,
        );
    }
}

/// The OID of the operator that tells whether two values of a type are equal, or 0 if it has none of its own.
pub fn equality(ty: &Type) -> Oid {
    let ty = if ty.base().is(&Type::VARCHAR) {
        &Type::TEXT
    } else {
        ty.base()
    };
    let found = builtins()
        .named("=")
        .iter()
        .find(|operator| operator.arguments.iter().all(|operand| operand.is(ty)));
    found.map_or(0, |operator| operator.oid)
}
