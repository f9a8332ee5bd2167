//! What depends on what, and dropping an object with all that must go with it.
//!
//! No graph is stored, since it could disagree with the definitions after a merge. Dependents are found by reading
//! the catalog.

use std::collections::BTreeSet;

use siding_syntax::visit::{Visitor, walk_expression};
use siding_syntax::{ast, parse_expression};
use siding_tables::catalog::{
    Column, ConstraintKind, Definition, Expression, KeySource, Relation, TEMPORARY_SCHEMA,
    UserType, array_type_oid, row_type_oid,
};
use siding_tables::{Catalog, Oid, Table, TableLock, Wait};
use siding_values::{Error, Result, bail, error};

use super::expression::{is_of_type, uses};
use super::{index, routine};
use crate::runner::Runner;

/// Something that can be dropped.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Object(Oid),
    /// The default of this column.
    Default(Oid),
    /// Of this domain, that check.
    Check(Oid, Oid),
    /// Of this composite type, the field at that position.
    Field(Oid, usize),
}

/// What depends on one object.
#[derive(Default)]
struct Dependents {
    /// They go with it unasked.
    parts: Vec<Target>,
    /// They go only with CASCADE.
    others: Vec<Target>,
}

/// The objects in a schema, apart from indexes, which are their tables'.
pub fn contents_of_schema(catalog: &Catalog, schema: Oid) -> Vec<Oid> {
    let relations = catalog
        .relations()
        .filter(|relation| !matches!(relation, Relation::Index(_)));
    let relations = relations
        .filter(|relation| catalog.schema_of(relation) == schema)
        .map(Relation::oid);
    let types = catalog
        .types()
        .filter(|ty| ty.schema() == schema)
        .map(UserType::oid);
    let functions = catalog
        .functions()
        .filter(|function| function.schema == schema)
        .map(|function| function.oid);
    let extensions = catalog
        .extensions()
        .filter(|extension| extension.schema == schema)
        .map(|extension| extension.oid);
    relations
        .chain(types)
        .chain(functions)
        .chain(extensions)
        .chain(
            catalog
                .collations()
                .filter(|it| it.schema == schema)
                .map(|it| it.oid),
        )
        .collect()
}

/// The table or view that an object is part of.
pub(super) fn whole(definition: &Definition) -> Option<Oid> {
    match definition {
        Definition::Column(column) => Some(column.table),
        Definition::Index(index) => Some(index.table),
        Definition::Constraint(constraint) => Some(constraint.table),
        Definition::Trigger(trigger) => Some(trigger.table),
        _ => None,
    }
}

pub(super) fn describe(catalog: &Catalog, object: Oid) -> String {
    Target::Object(object).describe(catalog)
}

impl Target {
    fn oid(self) -> Oid {
        let (Self::Object(oid) | Self::Default(oid) | Self::Check(oid, _) | Self::Field(oid, _)) =
            self;
        oid
    }

    /// As in "column name of table routes".
    fn describe(self, catalog: &Catalog) -> String {
        let Some(definition) = catalog.definition(self.oid()) else {
            return "an object".to_owned();
        };
        let table = whole(&definition)
            .and_then(|table| catalog.relation(table))
            .map_or("", Relation::name);
        match definition {
            Definition::Column(column) if self != Self::Object(column.oid) => {
                format!("default value for column {} of table {table}", column.name)
            }
            Definition::Column(column) => format!("column {} of table {table}", column.name),
            Definition::Constraint(constraint) => {
                format!("constraint {} on table {table}", constraint.name)
            }
            Definition::Trigger(trigger) => format!("trigger {} on table {table}", trigger.name),
            Definition::Schema(schema) => format!("schema {}", schema.name),
            Definition::Table(view) if view.materialized.is_some() => {
                format!("materialized view {}", view.name)
            }
            Definition::Table(table) => format!("table {}", table.name),
            Definition::Index(index) => format!("index {}", index.name),
            Definition::Sequence(sequence) => format!("sequence {}", sequence.name),
            Definition::View(view) => format!("view {}", view.name),
            Definition::Enum(ty) => format!("type {}", ty.name),
            Definition::Composite(ty) => match self {
                Self::Field(_, at) => {
                    format!("column {} of composite type {}", ty.fields[at].0, ty.name)
                }
                _ => format!("type {}", ty.name),
            },
            Definition::Domain(ty) => {
                let mut checks = ty.checks.iter();
                match checks.find(|it| self == Self::Check(ty.oid, it.oid)) {
                    Some(check) => format!("constraint {}", check.name),
                    None => format!("type {}", ty.name),
                }
            }
            Definition::Function(function) => {
                format!(
                    "function {}",
                    routine::with_arguments(&function.name, &function.routine)
                )
            }
            Definition::Collation(collation) => format!("collation {}", collation.name),
            Definition::Extension(extension) => format!("extension {}", extension.name),
            Definition::Setting(setting) => format!("setting {}", setting.name),
            Definition::Policy(policy) => {
                let table = catalog.relation(policy.table).map_or("", Relation::name);
                format!("policy {} on table {table}", policy.name)
            }
            Definition::Comment(_) => "a comment".to_owned(),
        }
    }
}

impl Dependents {
    fn add_parts(&mut self, parts: impl IntoIterator<Item = Oid>) {
        self.parts.extend(parts.into_iter().map(Target::Object));
    }

    fn add_others(&mut self, others: impl IntoIterator<Item = Oid>) {
        self.others.extend(others.into_iter().map(Target::Object));
    }

    fn add_users_of_column(&mut self, catalog: &Catalog, table: &Table, column: &Column) {
        let Some(position) = table.position(&column.name) else {
            return;
        };
        let reads = |expression: &Expression| expression.bound.columns().contains(&position);
        let indexes = table
            .indexes
            .iter()
            .filter(|index| index::columns(index).contains(&position));
        self.add_parts(indexes.map(|index| {
            table
                .constraint_of(index.oid)
                .map_or(index.oid, |owner| owner.oid)
        }));
        let constraints = table
            .constraints
            .iter()
            .filter(|constraint| match &constraint.kind {
                ConstraintKind::Check(condition) => reads(condition),
                ConstraintKind::ForeignKey(key) => key.columns.contains(&position),
                _ => false,
            });
        self.add_parts(constraints.map(|constraint| constraint.oid));
        self.add_parts(
            catalog
                .sequences()
                .filter(|sequence| sequence.owner == Some(column.oid))
                .map(|sequence| sequence.oid),
        );
        self.add_others(
            table
                .columns
                .iter()
                .filter(|other| other.generated.as_ref().is_some_and(reads))
                .map(|other| other.oid),
        );
        let triggers = catalog.triggers(table.oid).iter().filter(|trigger| {
            let names_it =
                |sql: &String| siding_tables::catalog::mentions_column(sql, &column.name);
            trigger.columns.contains(&position) || trigger.condition.as_ref().is_some_and(names_it)
        });
        self.add_others(triggers.map(|trigger| trigger.oid));
    }

    fn add_users_of_index(&mut self, catalog: &Catalog, table: Oid, index: Oid) {
        let keys = catalog.references_to(table).iter();
        self.add_others(
            keys.filter(|key| {
                key.foreign_key()
                    .is_some_and(|key| key.parent_index == index)
            })
            .map(|key| key.oid),
        );
    }

    fn add_users_of_type(&mut self, catalog: &Catalog, oid: Oid) {
        let columns = catalog.tables().flat_map(|table| &table.columns);
        self.add_others(
            columns
                .filter(|column| is_of_type(&column.data_type, oid))
                .map(|column| column.oid),
        );
        for ty in catalog.types() {
            match ty {
                UserType::Enum(_) => {}
                UserType::Domain(domain) => {
                    self.add_others(is_of_type(&domain.base, oid).then_some(domain.oid))
                }
                UserType::Composite(composite) => {
                    let fields = composite.fields.iter().enumerate();
                    let fields = fields.filter(|(_, (_, ty))| is_of_type(ty, oid));
                    self.others
                        .extend(fields.map(|(at, _)| Target::Field(composite.oid, at)));
                }
            }
        }
        let functions = catalog.functions().filter(|function| {
            let parameters = function
                .routine
                .parameters
                .iter()
                .map(|parameter| &parameter.data_type);
            parameters
                .chain([&function.routine.returns])
                .any(|ty| is_of_type(ty, oid))
        });
        self.add_others(functions.map(|function| function.oid));
    }

    /// Adds whatever has an expression that uses a type, function or sequence. `spelling` is in the SQL of any such.
    fn add_users_in_expressions(
        &mut self,
        runner: &Runner,
        catalog: &Catalog,
        oid: Oid,
        spelling: &str,
    ) {
        for table in catalog.tables() {
            let used = |expression: &Expression| {
                let called = || uses(&runner.as_declared(table, expression), oid);
                uses(&expression.bound, oid) || (expression.sql.contains(spelling) && called())
            };
            for column in &table.columns {
                let bind = |sql: &String| {
                    runner.bind_default(&parse_expression(sql)?, &column.name, &column.data_type)
                };
                let default = column
                    .default
                    .as_ref()
                    .filter(|sql| sql.contains(spelling) && !is_of_type(&column.data_type, oid));
                if default.is_some_and(|sql| bind(sql).is_ok_and(|bound| uses(&bound, oid))) {
                    self.others.push(Target::Default(column.oid));
                }
                self.add_others(
                    column
                        .generated
                        .as_ref()
                        .is_some_and(used)
                        .then_some(column.oid),
                );
            }
            for constraint in &table.constraints {
                self.add_others(
                    matches!(&constraint.kind, ConstraintKind::Check(check) if used(check))
                        .then_some(constraint.oid),
                );
            }
            for index in &table.indexes {
                let in_keys = index
                    .keys
                    .iter()
                    .any(|key| matches!(&key.source, KeySource::Expression(key, _) if used(key)));
                self.add_others(
                    (in_keys || index.predicate.as_ref().is_some_and(used)).then_some(index.oid),
                );
            }
        }

        let is_used = |sql: &Option<String>, table| {
            let sql = sql.as_ref().filter(|sql| sql.contains(spelling));
            let binds_it = |expr| runner.used_by_expression(&expr, table).contains(&oid);
            // A sequence is stored as a string with its OID.
            sql.is_some_and(|sql| {
                sql.contains(&format!("'{oid}'")) || parse_expression(sql).is_ok_and(binds_it)
            })
        };
        let relations = catalog.relations();
        let triggers = relations.flat_map(|it| catalog.triggers(it.oid()));
        let triggers = triggers.filter(|it| is_used(&it.condition, Some(it.table)));
        self.add_others(triggers.map(|it| it.oid));
        for function in catalog.functions() {
            let mut parameters = function.routine.parameters.iter();
            let has_use = parameters.any(|it| is_used(&it.default, None));
            self.add_others(has_use.then_some(function.oid));
        }
        for ty in catalog.types() {
            let UserType::Domain(domain) = ty else {
                continue;
            };
            let used = |it: &Expression| uses(&it.bound, oid);
            self.add_others(domain.default.iter().any(used).then_some(domain.oid));
            let checks = domain.checks.iter().filter(|it| used(&it.condition));
            let checks = checks.map(|it| Target::Check(domain.oid, it.oid));
            self.others.extend(checks);
        }
    }
}

/// The OIDs that mean an object, or something that goes with it.
fn oids_in_constants(definition: Option<&Definition>, oid: Oid) -> Vec<Oid> {
    match definition {
        Some(
            Definition::Function(_)
            | Definition::Index(_)
            | Definition::Schema(_)
            | Definition::Sequence(_),
        ) => vec![oid],
        Some(Definition::Constraint(constraint)) => Vec::from_iter(constraint.index()),
        Some(Definition::Table(_) | Definition::View(_)) => {
            vec![oid, row_type_oid(oid), array_type_oid(row_type_oid(oid))]
        }
        Some(Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_)) => {
            vec![array_type_oid(oid)]
        }
        _ => Vec::new(),
    }
}

impl Runner {
    fn dependents(&self, catalog: &Catalog, target: Target) -> Dependents {
        let mut found = Dependents::default();
        let Target::Object(oid) = target else {
            return found;
        };
        found.add_others(
            catalog
                .queries()
                .filter(|(_, query)| query.depends_on.contains(&oid))
                .filter(|(view, _)| !catalog.later_columns(*view).contains(&oid))
                .map(|(view, _)| view),
        );
        found.add_others(
            catalog
                .functions()
                .filter(|it| it.routine.depends_on().contains(&oid))
                .map(|it| it.oid),
        );
        found.add_parts(catalog.policies_of(oid).iter().map(|policy| policy.oid));
        let policies = catalog.policies();
        let policies = policies.filter(|it| it.depends_on().any(|used| used == oid));
        found.add_others(policies.map(|it| it.oid));
        found.add_parts(catalog.triggers(oid).iter().map(|trigger| trigger.oid));
        if let Some(table) = catalog.table(oid) {
            found.add_parts(table.columns.iter().map(|column| column.oid));
            found.add_parts(table.constraints.iter().map(|constraint| constraint.oid));
        }
        if let Some(UserType::Domain(domain)) = catalog.user_type(oid) {
            let checks = domain.checks.iter().map(|it| Target::Check(oid, it.oid));
            found.parts.extend(checks);
        }
        let definition = catalog.definition(oid);
        // A constant of `regclass` or one of its kin is kept as the OID.
        for named in oids_in_constants(definition.as_ref(), oid) {
            found.add_users_in_expressions(self, catalog, named, &named.to_string());
        }
        match definition {
            Some(Definition::Schema(_)) => found.add_others(contents_of_schema(catalog, oid)),
            Some(Definition::Table(_) | Definition::View(_)) => {
                found.add_users_of_type(catalog, row_type_oid(oid))
            }
            Some(Definition::Column(column)) => {
                found.parts.push(Target::Default(oid));
                catalog
                    .table(column.table)
                    .inspect(|table| found.add_users_of_column(catalog, table, &column));
            }
            Some(Definition::Index(index)) => found.add_users_of_index(catalog, index.table, oid),
            Some(Definition::Constraint(constraint)) => {
                constraint
                    .index()
                    .inspect(|&index| found.add_users_of_index(catalog, constraint.table, index));
            }
            Some(Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_)) => {
                found.add_users_of_type(catalog, oid);
                found.add_users_in_expressions(self, catalog, oid, "::");
            }
            Some(Definition::Collation(_)) => {
                found.add_users_of_type(catalog, oid);
                found.add_users_in_expressions(self, catalog, oid, "COLLATE");
            }
            Some(Definition::Extension(_)) => {
                let own = crate::extensions::installed(catalog)
                    .filter(|(extension, _)| extension.oid == oid);
                own.flat_map(|(_, available)| &available.ty)
                    .for_each(|ty| found.add_users_of_type(catalog, ty.oid()));
                found.add_others(queries_using_extension(catalog, oid));
                for name in functions_of_extension(catalog, oid) {
                    for function in siding_values::builtins().named(name) {
                        found.add_users_in_expressions(self, catalog, function.oid, name);
                    }
                }
            }
            Some(Definition::Function(function)) => {
                let triggers = catalog
                    .relations()
                    .flat_map(|relation| catalog.triggers(relation.oid()));
                found.add_others(
                    triggers
                        .filter(|trigger| trigger.function == oid)
                        .map(|trigger| trigger.oid),
                );
                found.add_users_in_expressions(self, catalog, oid, &function.name);
            }
            _ => {}
        }
        found
    }

    /// All that goes with `objects`, each thing after what it depends on. Those that need CASCADE come again, each
    /// with what it depends on.
    fn doomed(&self, catalog: &Catalog, objects: &[Oid]) -> (Vec<Target>, Vec<(Target, Target)>) {
        let (mut doomed, mut seen, mut cascaded) = (Vec::new(), BTreeSet::new(), Vec::new());
        let mut parts: Vec<Target> = objects.iter().rev().copied().map(Target::Object).collect();
        let mut others = std::collections::VecDeque::new();
        // Parts come first, so that nothing is put down to CASCADE that would have gone anyway.
        while let Some((target, cause)) = parts
            .pop()
            .map(|part| (part, None))
            .or_else(|| others.pop_front())
        {
            if seen.insert(target) {
                doomed.push(target);
                cascaded.extend(cause.map(|cause| (target, cause)));
                let dependents = self.dependents(catalog, target);
                parts.extend(dependents.parts);
                others.extend(
                    dependents
                        .others
                        .into_iter()
                        .map(|other| (other, Some(target))),
                );
            }
        }
        let goes_anyway = |target: &Target| matches!(target, Target::Field(oid, _) if seen.contains(&Target::Object(*oid)));
        doomed.retain(|target| !goes_anyway(target));
        cascaded.retain(|(target, _)| !goes_anyway(target));
        (doomed, cascaded)
    }

    /// DROP, with or without CASCADE.
    pub(super) fn drop_with_dependents(&self, objects: Vec<Oid>, cascade: bool) -> Result<()> {
        let current_catalog = || match cascade {
            true => self.catalog(),
            false => self.transaction.catalog_with_all_users_of(&objects),
        };
        let catalog = current_catalog();
        objects
            .iter()
            .try_for_each(|&oid| check_not_required(&catalog, oid))?;
        let (doomed, cascaded) = self.doomed(&catalog, &objects);
        if !cascaded.is_empty() {
            self.lock_dependents(&catalog, &cascaded, cascade)?;
            let now = current_catalog();
            if now.version() != catalog.version() && self.doomed(&now, &objects).0 != doomed {
                return self.drop_with_dependents(objects, cascade);
            }
        }
        let lines = |line: &dyn Fn(String, String) -> String| {
            let lines = cascaded
                .iter()
                .map(|(target, cause)| line(target.describe(&catalog), cause.describe(&catalog)));
            lines.collect::<Vec<_>>().join("\n")
        };
        let notices = || lines(&|target, _| format!("drop cascades to {target}"));
        match (cascaded.len(), &objects[..]) {
            (0, _) => {}
            (1, _) if cascade => self.notice(error!(SUCCESSFUL_COMPLETION, "{}", notices())),
            (count, _) if cascade => {
                self.notice(
                    error!(
                        SUCCESSFUL_COMPLETION,
                        "drop cascades to {count} other objects"
                    )
                    .with_detail(notices()),
                );
            }
            (_, objects) => {
                let message = match objects {
                    &[only] => {
                        format!(
                            "{} because other objects depend on it",
                            Target::Object(only).describe(&catalog)
                        )
                    }
                    _ => "desired object(s) because other objects depend on them".to_owned(),
                };
                return Err(
                    error!(DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop {message}")
                        .with_detail(lines(&|target, cause| {
                            format!("{target} depends on {cause}")
                        }))
                        .with_hint("Use DROP ... CASCADE to drop the dependent objects too."),
                );
            }
        }
        self.remove(&catalog, &doomed)
    }

    /// Waits for the sessions that are dropping or changing these dependents, which may then depend on nothing.
    fn lock_dependents(
        &self,
        catalog: &Catalog,
        cascaded: &[(Target, Target)],
        cascade: bool,
    ) -> Result<()> {
        for (target, _) in cascaded {
            let owner = catalog.definition(target.oid()).as_ref().and_then(whole);
            let oid = owner.unwrap_or(target.oid());
            if cascade {
                self.transaction
                    .lock_table(oid, TableLock::AccessExclusive, Wait::Block)?;
            } else {
                // A drop that will be refused need not wait for readers.
                self.transaction
                    .reserve_table(oid, TableLock::AccessShare)?;
            }
        }
        Ok(())
    }

    /// Drops objects with all that depends on them, and tells the client nothing.
    pub fn drop_quietly(&self, objects: Vec<Oid>) -> Result<()> {
        let catalog = self.catalog();
        self.remove(&catalog, &self.doomed(&catalog, &objects).0)
    }

    fn remove(&self, catalog: &Catalog, doomed: &[Target]) -> Result<()> {
        let all = BTreeSet::from_iter(doomed);
        let goes = |oid| all.contains(&Target::Object(oid));
        self.require_fields_unused(catalog, &all)?;
        for &target in doomed.iter().rev() {
            match (target, catalog.definition(target.oid())) {
                (_, Some(definition)) if whole(&definition).is_some_and(goes) => {}
                (Target::Default(oid), Some(Definition::Column(column))) if !goes(oid) => {
                    self.change_column(column.table, &column.name, |column| column.default = None)?;
                }
                (Target::Check(oid, check), _) if !goes(oid) => {
                    if let Some(Definition::Domain(mut domain)) = self.catalog().definition(oid) {
                        domain.checks.retain(|it| it.oid != check);
                        self.store(Definition::Domain(domain))?;
                    }
                }
                (Target::Field(oid, _), Some(Definition::Composite(old)))
                    if self.catalog().definition(oid).is_some() =>
                {
                    self.keep_fields(old, |at| !all.contains(&Target::Field(oid, at)))?
                }
                (Target::Object(oid), Some(Definition::Extension(_))) => {
                    let functions = functions_of_extension(catalog, oid);
                    self.transaction.drop_with_functions(oid, &functions)?
                }
                (Target::Object(oid), _) if self.catalog().definition(oid).is_some() => {
                    self.transaction.drop_object(oid)?
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Fails if a composite type would lose a field while something that stays uses the type.
    fn require_fields_unused(&self, catalog: &Catalog, doomed: &BTreeSet<&Target>) -> Result<()> {
        for target in doomed.iter().filter(|it| matches!(it, Target::Field(..))) {
            let ty = Target::Object(target.oid());
            let users = self.dependents(catalog, ty).others;
            if let Some(user) = users.iter().find(|user| !doomed.contains(user)) {
                let (ty, user) = (ty.describe(catalog), user.describe(catalog));
                let error = Error::unsupported(format_args!(
                    "dropping a field of {ty} while {user} uses it"
                ));
                return Err(error.with_hint("Give that another type first, or drop it."));
            }
        }
        Ok(())
    }

    /// Fails if the transaction has made a permanent object depend on a temporary one, which no other node has.
    pub(crate) fn require_lasting_dependencies(&self) -> Result<()> {
        let changed = self.transaction.changed_definitions();
        if changed.is_empty() {
            return Ok(());
        }
        let catalog = self.catalog();
        let temporary = contents_of_schema(&catalog, TEMPORARY_SCHEMA);
        let (_, cascaded) = self.doomed(&catalog, &temporary);
        let Some((user, cause)) = cascaded.iter().find(|it| changed.contains(&it.0.oid())) else {
            return Ok(());
        };
        let (user, cause) = (user.describe(&catalog), cause.describe(&catalog));
        Err(error!(
            FEATURE_NOT_SUPPORTED,
            "{user} cannot depend on temporary {cause}"
        )
        .with_hint(
            "Make both temporary or both permanent, or end the dependency in the same transaction.",
        ))
    }
}

fn functions_of_extension(catalog: &Catalog, oid: Oid) -> Vec<&'static str> {
    let own = crate::extensions::installed(catalog).find(|(extension, _)| extension.oid == oid);
    own.map_or(Vec::new(), |(_, available)| available.own_functions())
}

/// The views, routines and policies that call an extension's functions, or name its type. Those are built in, and so in no `depends_on`.
fn queries_using_extension(catalog: &Catalog, extension: Oid) -> Vec<Oid> {
    struct Search<'a> {
        functions: Vec<&'a str>,
        types: &'a [String],
        is_found: bool,
    }

    impl Visitor for Search<'_> {
        fn expression(&mut self, expr: &mut ast::Expr) {
            self.is_found |=
                matches!(expr, ast::Expr::Call(call) if self.functions.contains(&&*call.name.name));
            walk_expression(self, expr);
        }

        fn type_name(&mut self, ty: &mut ast::TypeName) {
            self.is_found |= ty.name.schema.as_deref() == Some("pg_catalog")
                && self.types.contains(&ty.name.name);
        }
    }

    let own = crate::extensions::installed(catalog).filter(|it| it.0.oid == extension);
    let types = own.flat_map(|(_, available)| &available.ty);
    let types = Vec::from_iter(types.map(|it| it.name().to_string()));
    let views = catalog
        .queries()
        .map(|(oid, it)| (oid, &it.sql, &it.depends_on[..]));
    let bound = catalog
        .functions()
        .filter(|it| it.routine.bound_body.is_some());
    let bodies = bound.map(|it| (it.oid, &it.routine.body, it.routine.depends_on()));
    let policies = catalog.policies().flat_map(|policy| {
        let queries = policy.conditions().map(|it| &it.query);
        queries.map(|it| (policy.oid, &it.sql, &it.depends_on[..]))
    });
    let mut users = Vec::new();
    for (user, sql, used) in views.chain(bodies).chain(policies) {
        // A user's function may have such a name too.
        let mut functions = functions_of_extension(catalog, extension);
        for namesake in used.iter().filter_map(|it| catalog.function(*it)) {
            functions.retain(|it| *it != namesake.name);
        }
        let mut search = Search {
            functions,
            types: &types,
            is_found: false,
        };
        for mut statement in super::statements(sql).unwrap_or_default() {
            search.statement(&mut statement);
        }
        users.extend(search.is_found.then_some(user));
    }
    users
}

/// Fails for the index of a constraint and the sequence of an identity, which go only with their owners.
fn check_not_required(catalog: &Catalog, oid: Oid) -> Result<()> {
    let owner = match catalog.relation(oid) {
        Some(Relation::Index(index)) => catalog
            .table(index.table)
            .and_then(|table| Some(table.constraint_of(oid)?.oid)),
        Some(Relation::Sequence(sequence)) => sequence
            .owner
            .filter(|_| super::sequence::is_identity(catalog, sequence)),
        _ => None,
    };
    if let Some(owner) = owner {
        let [object, owner] = [oid, owner].map(|oid| Target::Object(oid).describe(catalog));
        bail!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop {object} because {owner} requires it"
        );
    }
    Ok(())
}
