//! Functions, procedures and triggers, as objects of the schema. Running them is the business of `procedural`.

use std::sync::Arc;

use siding_query::{Parameters, Prepared, Variable};
use siding_syntax::ast::{self, FunctionBody, RoutineKind};
use siding_syntax::parse_expression;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{
    Definition, Enabled, Events, Function, ObjectKind, Parameter, Relation, Routine, Timing,
    Trigger,
};
use siding_tables::{Catalog, Oid, Table, TableLock, Wait};
use siding_values::{Error, Result, Type, Volatility, bail, error};

use crate::names::{column_position, undefined_relation, written};
use crate::runner::Runner;

pub fn input_types(routine: &Routine) -> Vec<Oid> {
    routine
        .inputs()
        .map(|parameter| parameter.data_type.oid())
        .collect()
}

/// A function as messages name it: `area(integer, integer)`.
pub fn with_arguments(name: &str, routine: &Routine) -> String {
    format!(
        "{name}({})",
        routine
            .inputs()
            .map(|input| input.data_type.to_string())
            .collect::<Vec<_>>()
            .join(", ")
    )
}

pub fn trigger_named(catalog: &Catalog, table: Oid, name: &str) -> Result<Arc<Trigger>> {
    let table_name = catalog.relation(table).map_or("", Relation::name);
    let found = catalog
        .triggers(table)
        .iter()
        .find(|trigger| trigger.name == name)
        .cloned();
    found.ok_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "trigger \"{name}\" for table \"{table_name}\" does not exist"
        )
    })
}

impl Runner {
    pub(super) fn create_function(&self, create: &ast::CreateFunction) -> Result<()> {
        let (schema, name) = (
            self.creation_schema(&create.name, false)?,
            create.name.name.clone(),
        );
        let mut routine = self.routine(create)?;
        self.bind_body(&name, &mut routine, &create.body)?;
        self.store_routine(schema, name, routine, create.or_replace)
    }

    pub(super) fn store_routine(
        &self,
        schema: Oid,
        name: String,
        mut routine: Routine,
        or_replace: bool,
    ) -> Result<()> {
        // In a fork, an aggregate must not become one with a function.
        let kind = if routine.aggregate.is_some() {
            " aggregate"
        } else {
            ""
        };
        let catalog = self.catalog();
        let same = |other: &&Arc<Function>| input_types(&other.routine) == input_types(&routine);
        let oid = match catalog.functions_named(schema, &name).iter().find(same) {
            None => self.transaction.new_oid(
                ObjectKind::Function,
                schema,
                &(with_arguments(&name, &routine) + kind),
            )?,
            Some(_) if !or_replace => {
                bail!(
                    DUPLICATE_FUNCTION,
                    "function \"{name}\" already exists with same argument types"
                )
            }
            Some(old)
                if old.routine.is_procedure != routine.is_procedure
                    || old.routine.aggregate.is_some() != routine.aggregate.is_some() =>
            {
                bail!(WRONG_OBJECT_TYPE, "cannot change routine kind")
            }
            Some(old) => check_replacement(&old.routine, &routine).map(|()| old.oid)?,
        };
        let old = catalog.function(oid);
        old.map_or(Ok(()), |it| self.check_owner(it.oid))?;
        routine.owner = old.and_then(|it| it.routine.owner.clone());
        // Any node may repeat a statement that changes nothing.
        if old.is_none_or(|it| it.routine != routine) {
            routine.owner = Some(self.owner_after_change(old));
        }
        let function = Arc::new(Function {
            oid,
            schema,
            name,
            routine,
        });
        let called = self.overloads_called(&function);
        self.keeping_inlined_bodies(|| {
            self.store(Definition::Function(Function::clone(&function)))
        })?;
        let defaults =
            |it: &Function| Vec::from_iter(it.routine.inputs().map(|input| input.default.clone()));
        if catalog
            .function(oid)
            .is_some_and(|old| defaults(old) != defaults(&function))
        {
            self.renew_default_arguments(oid)?;
        }
        self.transaction.forget_earlier_authors(oid)?;
        self.note_author(&function)?;
        if self.overloads_called(&function) != called {
            return Err(Error::unsupported(
                "an overload that a column's default or a trigger's condition would switch to",
            )
            .with_hint("Cast the arguments there to the types of the function that is meant."));
        }
        if self.values().get("check_function_bodies") == Some("on")
            && function.routine.aggregate.is_none()
        {
            self.check_body(&function)
        } else {
            Ok(())
        }
    }

    /// The functions called by those defaults and conditions that may be choosing among the overloads of this one. They are
    /// kept only as SQL, and so choose again each time.
    fn overloads_called(&self, function: &Function) -> Vec<Oid> {
        let (catalog, mut called) = (self.catalog(), Vec::new());
        if catalog
            .functions_named(function.schema, &function.name)
            .iter()
            .all(|other| other.oid == function.oid)
        {
            return called;
        }
        let parsed = |sql: &Option<String>| {
            parse_expression(sql.as_ref().filter(|sql| sql.contains(&function.name))?).ok()
        };
        for table in catalog.tables() {
            let defaults = table
                .columns
                .iter()
                .filter_map(|column| parsed(&column.default));
            let conditions = catalog
                .triggers(table.oid)
                .iter()
                .filter_map(|trigger| parsed(&trigger.condition));
            for expr in defaults.chain(conditions) {
                called.extend(self.used_by_expression(&expr, Some(table.oid)));
            }
        }
        called
    }

    /// What a default uses, or the condition of a trigger on `table`. Nothing if it cannot be bound.
    pub(super) fn used_by_expression(&self, expr: &ast::Expr, table: Option<Oid>) -> Vec<Oid> {
        let row_type = table.and_then(|it| siding_query::row_type(&self.catalog(), it));
        let variables = (0..).zip(["new", "old"]).map(|(index, name)| Variable {
            label: None,
            name: name.into(),
            index,
        });
        let parameters = Parameters {
            types: vec![row_type.unwrap_or(Type::RECORD); 2],
            variables: variables.collect(),
            ..Parameters::default()
        };
        let prepared = Prepared::expression(self, expr, &parameters, None);
        prepared.iter().flat_map(Prepared::dependencies).collect()
    }

    fn routine(&self, create: &ast::CreateFunction) -> Result<Routine> {
        let parameters = create
            .parameters
            .iter()
            .map(|parameter| self.parameter(parameter))
            .collect::<Result<Vec<_>>>()?;
        let outputs: Vec<&Parameter> = parameters
            .iter()
            .filter(|parameter| crate::procedural::is_output(parameter))
            .collect();
        let implied = match outputs[..] {
            [] => None,
            [only] if !create.procedure => Some(only.data_type.clone()),
            _ => Some(Type::RECORD),
        };
        let returns = match (
            create
                .returns
                .as_ref()
                .map(|written| self.signature_type(written))
                .transpose()?,
            implied,
        ) {
            (Some(stated), Some(implied)) if !stated.is(&implied) => {
                bail!(
                    INVALID_FUNCTION_DEFINITION,
                    "function result type must be {implied} because of OUT parameters"
                )
            }
            (Some(ty), _) | (None, Some(ty)) => ty.without_typmod(),
            (None, None) if create.procedure => Type::VOID,
            (None, None) => bail!(
                INVALID_FUNCTION_DEFINITION,
                "function result type must be specified"
            ),
        };
        let language = match (
            create.language.as_deref().map(str::to_ascii_lowercase),
            &create.body,
        ) {
            (Some(language), _) => {
                crate::procedural::check_language(&language).map(|()| language)?
            }
            (None, FunctionBody::Text(_)) => {
                bail!(INVALID_FUNCTION_DEFINITION, "no language specified")
            }
            (None, _) => "sql".to_owned(),
        };
        let mut routine = Routine {
            is_procedure: create.procedure,
            parameters,
            returns,
            returns_set: create.returns_set,
            language,
            body: String::new(),
            bound_body: None,
            volatility: Volatility::Volatile,
            strict: false,
            security_definer: false,
            owner: None,
            settings: Vec::new(),
            advice: Default::default(),
            aggregate: None,
        };
        if routine
            .inputs()
            .skip_while(|input| input.default.is_none())
            .any(|input| input.default.is_none())
        {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "input parameters after one with a default value must also have defaults"
            );
        }
        if !has_decidable_types(&routine) {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot determine result data type"
            );
        }
        self.apply_function_options(&mut routine, &create.options)?;
        Ok(routine)
    }

    fn signature_type(&self, written: &ast::SignatureType) -> Result<Type> {
        match written {
            ast::SignatureType::Named(name) => self.resolve_type(name),
            ast::SignatureType::LikeColumn(relation, column) => self.column_type(relation, column),
        }
    }

    pub(super) fn parameter(&self, written: &ast::FunctionParameter) -> Result<Parameter> {
        let data_type = self.signature_type(&written.type_name)?.without_typmod();
        let bind = |expr: &_| {
            self.bind_default(
                expr,
                written.name.as_deref().unwrap_or_default(),
                &data_type,
            )
        };
        let default = written.default.as_ref().map(|expr| -> Result<_> {
            let expr = &self.past_dropped_functions(expr, ("", &[]))?;
            let by_oid = self.object_by_oid(&bind(expr)?);
            Ok(by_oid
                .unwrap_or_else(|| self.pinned(expr, bind))
                .to_string())
        });
        let default = default.transpose()?;
        Ok(Parameter {
            name: written.name.clone(),
            data_type,
            mode: written.mode,
            default,
        })
    }

    pub(super) fn apply_function_options(
        &self,
        routine: &mut Routine,
        options: &ast::FunctionOptions,
    ) -> Result<()> {
        routine.volatility = match options.volatility {
            Some(ast::Volatility::Immutable) => Volatility::Immutable,
            Some(ast::Volatility::Stable) => Volatility::Stable,
            Some(ast::Volatility::Volatile) => Volatility::Volatile,
            None => routine.volatility,
        };
        let advice = &mut routine.advice;
        (advice.cost, advice.rows) = (options.cost.or(advice.cost), options.rows.or(advice.rows));
        advice.leakproof = options.leakproof.unwrap_or(advice.leakproof);
        advice.parallel = options
            .parallel
            .clone()
            .or(advice.parallel.take())
            .filter(|parallel| parallel != "unsafe");
        if options.rows.is_some() && !routine.returns_set {
            bail!(
                INVALID_PARAMETER_VALUE,
                "ROWS is not applicable when function does not return a set"
            );
        } else if !matches!(
            advice.parallel.as_deref(),
            None | Some("safe" | "restricted")
        ) {
            bail!(
                SYNTAX_ERROR,
                "parameter \"parallel\" must be SAFE, RESTRICTED, or UNSAFE"
            );
        }
        routine.strict = options.strict.unwrap_or(routine.strict);
        if options.security_definer == Some(true) && !self.rights().is_enabled() {
            self.warn(error!(
                WARNING,
                "an owner lends no rights here, so this function runs with its caller's"
            ));
        }
        routine.security_definer = options.security_definer.unwrap_or(routine.security_definer);
        for (name, value) in &options.settings {
            routine.settings.retain(|(other, _)| other != name);
            routine.settings.extend(
                self.setting_text(name, value)?
                    .map(|text| (name.clone(), text)),
            );
        }
        Ok(())
    }

    pub(super) fn alter_function(
        &self,
        signature: &ast::Signature,
        options: &ast::FunctionOptions,
    ) -> Result<()> {
        let old = self.locked_function(signature)?;
        let mut function = Function::clone(&old);
        self.apply_function_options(&mut function.routine, options)?;
        if function != *old {
            // The options share a cell with the body, which this node would sign without having written it.
            self.check_author_of(&old)?;
            function.routine.owner = Some(self.owner_after_change(Some(&old)));
        }
        self.keeping_inlined_bodies(|| self.store(Definition::Function(function.clone())))?;
        self.keep_author(&old, &function)
    }

    /// A function that is about to be altered. It is read after its lock is taken, or a change that this waits for would be undone.
    fn locked_function(&self, signature: &ast::Signature) -> Result<Arc<Function>> {
        let mut locked = None;
        loop {
            let found = self.function(signature)?;
            if locked.replace(found.oid) == Some(found.oid) {
                return Ok(found);
            }
            self.transaction
                .lock_table(found.oid, TableLock::AccessExclusive, Wait::Block)?;
        }
    }

    pub(super) fn function(&self, signature: &ast::Signature) -> Result<Arc<Function>> {
        let (catalog, name) = (self.catalog(), &signature.name);
        self.check_schema_of(name)?;
        let types = signature
            .arguments
            .iter()
            .flatten()
            .map(|ty| self.resolve_type(ty))
            .collect::<Result<Vec<_>>>()?;
        let fits = |function: &&Arc<Function>| {
            signature.arguments.is_none()
                || input_types(&function.routine)
                    .into_iter()
                    .eq(types.iter().map(Type::oid))
        };
        let schemas = self.schemas_for(name)?;
        let mut found = schemas
            .iter()
            .flat_map(|&schema| catalog.functions_named(schema, &name.name))
            .filter(fits);
        let noun = super::object::noun(&ast::Object::Function(signature.clone()));
        match (found.next(), found.next()) {
            (None, _) if let Some(error) = crate::missing::function(name) => Err(error),
            (None, _) => {
                let types: Vec<String> = types.iter().map(Type::to_string).collect();
                bail!(
                    UNDEFINED_FUNCTION,
                    "{noun} {}({}) does not exist",
                    written(name),
                    types.join(", ")
                )
            }
            (_, Some(_)) if signature.arguments.is_none() => {
                bail!(
                    AMBIGUOUS_FUNCTION,
                    "{noun} name \"{}\" is not unique",
                    name.name
                )
            }
            (Some(function), _) => match (
                signature.kind,
                function.routine.is_procedure,
                function.routine.aggregate.is_some(),
            ) {
                (RoutineKind::Function, true, _)
                | (RoutineKind::Function, _, true)
                | (RoutineKind::Procedure, false, _)
                | (RoutineKind::Aggregate, _, false) => {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "{} is not a {noun}",
                        with_arguments(&name.name, &function.routine)
                    )
                }
                _ => Ok(Arc::clone(function)),
            },
        }
    }

    fn trigger_function(&self, name: &ast::Name) -> Result<siding_tables::Oid> {
        if let Some(oid) = crate::procedural::search_trigger::oid_of(name) {
            return Ok(oid);
        }
        let signature = ast::Signature {
            kind: RoutineKind::Function,
            name: name.clone(),
            arguments: Some(Vec::new()),
        };
        let function = self.function(&signature)?;
        if !function.routine.returns.is(&Type::TRIGGER) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "function {} must return type trigger",
                function.name
            );
        }
        Ok(function.oid)
    }

    pub(super) fn create_trigger(&self, create: &ast::CreateTrigger) -> Result<()> {
        let relation =
            self.lock_relation(&create.table, TableLock::ShareRowExclusive, Wait::Block)?;
        let relation = relation.ok_or_else(|| undefined_relation(&create.table))?;
        check_trigger_fits(create, &relation)?;
        check_transition_tables(create, &relation)?;
        super::naming::check_distinct(&create.update_columns)?;
        let function = self.trigger_function(&create.function)?;
        let (table, name) = (relation.oid(), create.name.clone());
        let oid = match trigger_named(&self.catalog(), table, &name) {
            Ok(old) if create.or_replace => old.oid,
            Ok(_) => bail!(
                DUPLICATE_OBJECT,
                "trigger \"{name}\" for relation \"{}\" already exists",
                relation.name()
            ),
            Err(_) => self
                .transaction
                .new_oid(ObjectKind::Trigger, table, &name)?,
        };
        let column = |name: &String| column_position(&*self.table(table)?, name);
        self.store(Definition::Trigger(Trigger {
            oid,
            table,
            name,
            function,
            arguments: create.arguments.clone(),
            timing: create.timing,
            events: Events {
                insert: create.on_insert,
                update: create.on_update,
                delete: create.on_delete,
                truncate: create.on_truncate,
            },
            columns: create
                .update_columns
                .iter()
                .map(column)
                .collect::<Result<_>>()?,
            for_each_row: create.for_each_row,
            condition: create
                .condition
                .as_ref()
                .map(|condition| self.trigger_condition(create, condition, table))
                .transpose()?,
            old_table: create.old_table.clone(),
            new_table: create.new_table.clone(),
            deferral: create
                .constraint
                .map(|(deferrable, deferred)| super::constraint::deferral(deferrable, deferred)),
            enabled: Enabled::AtOrigin,
        }))
    }

    /// Checks a WHEN condition, and gives the SQL to keep.
    fn trigger_condition(
        &self,
        create: &ast::CreateTrigger,
        condition: &ast::Expr,
        table: Oid,
    ) -> Result<String> {
        let row_type = siding_query::row_type(&self.catalog(), table).unwrap_or(Type::RECORD);
        let (used, calls) = self.rows_in_condition(condition, &row_type)?;
        for (name, absent) in [("new", create.on_delete), ("old", create.on_insert)] {
            if used.contains(&name) && (absent || !create.for_each_row) {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "this trigger's WHEN condition cannot reference {} values",
                    name.to_uppercase()
                );
            }
        }
        if let Some(table) = self
            .catalog()
            .table(table)
            .filter(|_| create.timing == Timing::Before)
        {
            let mut search = ReadsGenerated {
                table,
                found: false,
            };
            search.expression(&mut condition.clone());
            if search.found {
                bail!(
                    INVALID_OBJECT_DEFINITION,
                    "BEFORE trigger's WHEN condition cannot reference NEW generated columns"
                );
            }
        }
        let mut condition = condition.clone();
        QualifyCalls(&calls).expression(&mut condition);
        let condition = self.with_citext_pinned(condition, &row_type);
        Ok(self
            .pinned(&condition, |condition| {
                self.rows_in_condition(condition, &row_type)
            })
            .to_string())
    }
}

/// Gives each call the schema of its function. A WHEN is run as a query, and would see the namesakes in each session's path.
struct QualifyCalls<'a>(&'a siding_query::Calls);

impl Visitor for QualifyCalls<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        if let ast::Expr::Call(call) = expr
            && let Some(meant) = call.name.position.0.and_then(|it| self.0.get(&it))
        {
            call.name.schema = Some(meant.schema.clone());
        }
        walk_expression(self, expr);
    }
}

/// Whether the arguments of a call will decide each polymorphic type. A range cannot be told from its elements' type.
fn has_decidable_types(routine: &Routine) -> bool {
    let decides = |input: &Type, ty: &Type| {
        input.is_polymorphic() && (!ty.is(&Type::ANYRANGE) || input.is(ty))
    };
    let mut types = routine
        .parameters
        .iter()
        .map(|parameter| &parameter.data_type)
        .chain([&routine.returns]);
    types.all(|ty| {
        !ty.is_polymorphic() || routine.inputs().any(|input| decides(&input.data_type, ty))
    })
}

/// Callers that are kept in the schema rely on a function's result, and on its parameters' names and defaults.
fn check_replacement(old: &Routine, new: &Routine) -> Result<()> {
    let columns = |routine: &Routine| -> Vec<_> {
        let outputs = routine
            .parameters
            .iter()
            .filter(|it| crate::procedural::is_output(it));
        outputs
            .filter(|_| routine.returns.is(&Type::RECORD))
            .map(|it| (it.name.clone(), it.data_type.oid()))
            .collect()
    };
    if !old.returns.is(&new.returns)
        || old.returns_set != new.returns_set
        || columns(old) != columns(new)
    {
        bail!(
            INVALID_FUNCTION_DEFINITION,
            "cannot change return type of existing function"
        );
    }
    for (old, new) in old.inputs().zip(new.inputs()) {
        if let Some(name) = old.name.as_ref().filter(|_| old.name != new.name) {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot change name of input parameter \"{name}\""
            );
        } else if old.default.is_some() && new.default.is_none() {
            bail!(
                INVALID_FUNCTION_DEFINITION,
                "cannot remove parameter defaults from existing function"
            );
        }
    }
    Ok(())
}

/// Looks in a WHEN condition for a generated column of NEW, which has no value until the BEFORE triggers have run.
struct ReadsGenerated<'a> {
    table: &'a Table,
    found: bool,
}

impl Visitor for ReadsGenerated<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        if let ast::Expr::Column(path, _) | ast::Expr::Star(path, _) = expr
            && path.first().is_some_and(|row| row == "new")
        {
            let mut generated = self
                .table
                .columns
                .iter()
                .filter(|column| column.generated.is_some());
            self.found |=
                generated.any(|column| path.get(1).is_none_or(|name| *name == column.name));
        }
        walk_expression(self, expr);
    }
}

fn check_transition_tables(create: &ast::CreateTrigger, relation: &Relation) -> Result<()> {
    let events = [create.on_insert, create.on_update, create.on_delete]
        .into_iter()
        .filter(|event| *event)
        .count();
    let (old, new) = (&create.old_table, &create.new_table);
    if old.is_none() && new.is_none() {
        Ok(())
    } else if !matches!(relation, Relation::Table(_)) {
        bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", relation.name())
    } else if create.timing != Timing::After {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "transition table name can only be specified for an AFTER trigger"
        )
    } else if create.for_each_row
        || create.on_truncate
        || events != 1
        || !create.update_columns.is_empty()
    {
        Err(Error::unsupported(
            "a transition table, unless for each statement of one kind and with no column list,",
        ))
    } else if old == new
        || (old.is_some() && create.on_insert)
        || (new.is_some() && create.on_delete)
    {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "the transition tables do not fit the trigger's event"
        )
    } else {
        Ok(())
    }
}

fn check_trigger_fits(create: &ast::CreateTrigger, relation: &Relation) -> Result<()> {
    let instead = create.timing == Timing::InsteadOf;
    match relation {
        Relation::Table(_) if instead => {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is a table", relation.name())
        }
        Relation::View(_) if create.on_truncate || (create.for_each_row && !instead) => {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is a view", relation.name())
        }
        Relation::Index(_) | Relation::Sequence(_) => {
            bail!(
                WRONG_OBJECT_TYPE,
                "relation \"{}\" cannot have triggers",
                relation.name()
            )
        }
        _ if create.on_truncate && create.for_each_row => {
            Err(Error::unsupported("a TRUNCATE trigger FOR EACH ROW"))
        }
        _ if instead
            && (!create.for_each_row
                || create.condition.is_some()
                || !create.update_columns.is_empty()) =>
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "INSTEAD OF triggers must be FOR EACH ROW, with no WHEN condition or columns"
            )
        }
        _ => Ok(()),
    }
}
