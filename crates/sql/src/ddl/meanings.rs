//! Stored SQL means for ever what it meant when it was written, or the statement that would change that is refused.
//!
//! Views, routines' bodies, policies, defaults and conditions are kept as text. The catalog rewrites most of it after a rename, and
//! the binder hides from it what has come later. Nothing relies on those two being complete: each text that a statement may touch
//! is bound before it and after it, and must have the same [`Meaning`].

use std::collections::BTreeMap;

use siding_query::{Meaning, Parameters};
use siding_syntax::ast::{
    self, ColumnAction, DataStatement, Definition as Written, EnumAction, Object, TableAction,
};
use siding_tables::catalog::{PolicyCondition, Routine, ViewQuery, has_whole_name, row_type_oid};
use siding_tables::{Catalog, Database, Oid, Table, TableLock, Wait};
use siding_values::{Context, Error, Result, SqlState, Type};

use super::column::contains_type;
use super::dependency::describe;
use super::recheck::is_verdict;
use super::{policy, statements};
use crate::procedural::parameters_of_trigger;
use crate::runner::Runner;

/// One of an object's texts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Only,
    /// The second condition of a policy.
    Check,
    Default,
    Priority,
    Retention,
}

type Place = (Oid, Part);

/// What a text is, as far as binding it needs to know.
enum Kind<'a> {
    Query(&'a ViewQuery),
    Body(&'a str, &'a Routine),
    Policy(&'a Table, &'a PolicyCondition),
    /// A condition over this table's columns.
    Rule(&'a Table),
    /// The WHEN of a trigger of this relation.
    Trigger(Oid),
    Default,
}

struct Text<'a> {
    place: Place,
    sql: &'a str,
    kind: Kind<'a>,
}

fn all_texts(catalog: &Catalog) -> Vec<Text<'_>> {
    let mut all = Vec::new();
    let mut add = |place, sql, kind| all.push(Text { place, sql, kind });
    for (oid, query) in catalog.queries() {
        // A partition is meant to take on its table's columns.
        if !catalog.view(oid).is_some_and(|it| it.is_partition) {
            add((oid, Part::Only), &query.sql[..], Kind::Query(query));
        }
    }
    for function in catalog.functions() {
        if function.routine.bound_body.is_some() {
            let kind = Kind::Body(&function.name, &function.routine);
            add((function.oid, Part::Only), &function.routine.body, kind);
        }
    }
    for policy in catalog.policies() {
        for (part, condition) in [(Part::Only, &policy.using), (Part::Check, &policy.check)] {
            if let (Some(table), Some(condition)) = (catalog.table(policy.table), condition) {
                let kind = Kind::Policy(table, condition);
                add((policy.oid, part), &condition.query.sql, kind);
            }
        }
    }
    for table in catalog.tables() {
        for column in &table.columns {
            if let Some(sql) = &column.default {
                add((column.oid, Part::Default), sql, Kind::Default);
            }
        }
        if let Some(sql) = table.priority.as_ref().and_then(|it| it.condition.as_ref()) {
            add((table.oid, Part::Priority), sql, Kind::Rule(table));
        }
        if let Some(sql) = table.retention_rule().and_then(|it| it.0.unless.as_ref()) {
            add((table.oid, Part::Retention), sql, Kind::Rule(table));
        }
    }
    let relations = catalog.relations();
    for trigger in relations.flat_map(|it| catalog.triggers(it.oid())) {
        if let Some(sql) = &trigger.condition {
            add((trigger.oid, Part::Only), sql, Kind::Trigger(trigger.table));
        }
    }
    all
}

/// The texts that a statement could change the meaning of.
enum AtStake<'a> {
    All,
    /// Those with one of these names, which it gives or takes away.
    Naming(Vec<&'a str>),
    /// Those that can see the columns of a relation, which is called this. If anything else gives its rows, that is
    /// any text with one of these names.
    Seeing(Oid, &'a str, Vec<&'a str>),
}

impl<'a> AtStake<'a> {
    /// `None` for most statements. A new relation or type is in no text's way, since those are pinned.
    fn of(runner: &Runner, statement: &'a Written) -> Result<Option<Self>> {
        let (relation, mut columns) = match statement {
            Written::Rename {
                object: Object::Column { table, name },
                new_name,
                ..
            } => (table, vec![&name[..], new_name]),
            Written::AlterTable(alter) => {
                let columns = alter.actions.iter().filter_map(column_of);
                (&alter.name, columns.collect())
            }
            _ => return Ok(Self::of_object(statement)),
        };
        if columns.is_empty() {
            return Ok(None);
        }
        // The statement waits here, and not between the two bindings.
        let locked = runner.lock_relation(relation, TableLock::AccessExclusive, Wait::Block)?;
        let Some(oid) = locked.map(|it| it.oid()) else {
            return Ok(None);
        };
        match gives_rows_elsewhere(&runner.catalog(), oid) {
            true => columns.push("NATURAL"),
            false => columns.clear(),
        }
        Ok(Some(Self::Seeing(oid, &relation.name, columns)))
    }

    fn of_object(statement: &'a Written) -> Option<Self> {
        let names = match statement {
            Written::Rename {
                object, new_name, ..
            } => vec![name_of(object)?, new_name],
            Written::SetSchema { object, .. }
            | Written::SecurityLabel {
                object: object @ Object::Relation(ast::RelationKind::View, _),
                ..
            } => vec![name_of(object)?],
            Written::AlterEnum {
                action: EnumAction::Rename { from, .. },
                ..
            } => vec![&from[..]],
            Written::CreateView(create) if create.or_replace => vec![&create.name.name[..]],
            Written::CreateFunction(create) => vec![&create.name.name[..]],
            Written::CreateAggregate(create) => vec![&create.name.name[..]],
            Written::Drop { objects, .. } => {
                let holds_others = |it| matches!(it, &Object::Schema(_) | &Object::Extension(_));
                if objects.iter().any(holds_others) {
                    return Some(Self::All);
                }
                objects.iter().filter_map(name_of).collect()
            }
            _ => return None,
        };
        (!names.is_empty()).then_some(Self::Naming(names))
    }

    fn has(&self, text: &Text) -> bool {
        // A name with a quote is written with escapes.
        let is_named = |name: &&str| {
            name.contains(['"', '\'', '\\'])
                || text.sql.contains(name) && has_whole_name(text.sql, name)
        };
        match self {
            Self::All => true,
            Self::Naming(names) => names.iter().any(is_named),
            Self::Seeing(relation, name, columns) => {
                let is_its_own = match text.kind {
                    Kind::Policy(table, _) | Kind::Rule(table) => table.oid == *relation,
                    Kind::Trigger(table) => table == *relation,
                    Kind::Query(_) | Kind::Body(..) | Kind::Default => false,
                };
                is_its_own || is_named(name) || columns.iter().any(is_named)
            }
        }
    }
}

/// Whether a text can have a relation's columns without naming it: through a partition, or a function, a column or a type with its rows.
fn gives_rows_elsewhere(catalog: &Catalog, relation: Oid) -> bool {
    let has_rows = |ty: &Type| contains_type(ty, row_type_oid(relation));
    let has_any = |fields: &[(String, Type)]| fields.iter().any(|(_, ty)| has_rows(ty));
    let is_in_signature = |routine: &Routine| {
        has_rows(&routine.returns) || routine.parameters.iter().any(|it| has_rows(&it.data_type))
    };
    let mut columns = catalog.tables().flat_map(|it| &it.columns);
    let mut types = catalog.types().filter_map(|it| catalog.data_type(it.oid()));
    catalog.was_partitioned(relation)
        || catalog.functions().any(|it| is_in_signature(&it.routine))
        || catalog.views().any(|it| has_any(&it.query.columns))
        || columns.any(|it| has_rows(&it.data_type))
        || types.any(|it| has_rows(&it))
}

/// `None` for the kinds that no text names.
fn name_of(object: &Object) -> Option<&str> {
    match object {
        Object::Relation(_, name)
        | Object::Type(name)
        | Object::Domain(name)
        | Object::Collation(name) => Some(&name.name),
        Object::Function(signature) => Some(&signature.name.name),
        Object::Constraint { name, .. } | Object::Schema(name) => Some(name),
        _ => None,
    }
}

/// The column that an action adds, drops or converts.
fn column_of(action: &TableAction) -> Option<&str> {
    match action {
        TableAction::AddColumn { column, .. } => Some(&column.name),
        TableAction::DropColumn { column, .. }
        | TableAction::AlterColumn {
            column,
            action: ColumnAction::SetType { .. },
        } => Some(column),
        _ => None,
    }
}

impl Runner {
    /// Runs a statement, and fails if a text that it has left in place now means something else, or nothing.
    pub(super) fn keeping_meanings<T>(
        &self,
        statement: &Written,
        run: impl Fn() -> Result<T>,
    ) -> Result<T> {
        let Some(at_stake) = AtStake::of(self, statement)? else {
            return run();
        };
        let (mark, notices) = (self.mark(), self.session.notices.borrow().len());
        let committed =
            || Database::catalog_of(&self.engine().database.store().snapshot()).version();
        loop {
            let (version, catalog, mut before) = (committed(), self.catalog(), BTreeMap::new());
            for text in all_texts(&catalog).iter().filter(|it| at_stake.has(it)) {
                // One that is broken already has nothing to lose, and the statement may be what mends it.
                before.insert(text.place, self.verdict_on(text)?.ok());
            }
            let (outcome, defined) = self.transaction.noting_all_definitions(&run);
            let (outcome, catalog) = (outcome?, self.catalog());
            let is_disturbed = committed() != version;
            if before.is_empty() && !is_disturbed {
                return Ok(outcome);
            }
            let mut texts = all_texts(&catalog);
            texts.retain(|it| !(defined.contains(&it.place.0) && may_replace(statement, &it.kind)));
            let is_new = |it: &Text| !before.contains_key(&it.place) && at_stake.has(it);
            match self.first_change(&texts, &before)? {
                None if !is_disturbed || !texts.iter().any(is_new) => return Ok(outcome),
                Some((place, detail)) if !is_disturbed => {
                    return Err(refusal(&catalog, place).with_detail(detail));
                }
                // Another session has changed a text meanwhile, so the two bindings do not tell what this statement does.
                _ => {
                    self.roll_back_to(&mark);
                    self.forget_snapshot();
                    self.session.notices.borrow_mut().truncate(notices);
                }
            }
        }
    }

    /// A text that does not mean what it did `before`, and how it differs.
    fn first_change(
        &self,
        texts: &[Text],
        before: &BTreeMap<Place, Option<Vec<Meaning>>>,
    ) -> Result<Option<(Place, String)>> {
        for text in texts {
            let Some(Some(old)) = before.get(&text.place) else {
                continue;
            };
            let is_same = |new: &[Meaning]| {
                old.len() == new.len() && old.iter().zip(new).all(|(old, new)| old.is_kept_by(new))
            };
            let detail = match self.verdict_on(text)? {
                Ok(new) if is_same(&new) => continue,
                Ok(_) => "A name in it would come to mean something else.".to_owned(),
                // As in PostgreSQL, views may be made to read each other.
                Err(error) if is_recursion(&error) => continue,
                Err(error) => format!("It would fail: {}.", error.message),
            };
            return Ok(Some((text.place, detail)));
        }
        Ok(None)
    }

    /// The inner error is about the text, and the outer one about the node or the moment.
    fn verdict_on(&self, text: &Text) -> Result<Result<Vec<Meaning>>> {
        self.check_interrupt()?;
        match self.meanings_of(text) {
            Err(error) if !is_verdict(&error) => Err(error),
            verdict => Ok(verdict),
        }
    }

    /// One for each of its statements.
    fn meanings_of(&self, text: &Text) -> Result<Vec<Meaning>> {
        let catalog = self.catalog();
        let using = |query: &ViewQuery, parameters| Parameters {
            used: Some(query.depends_on.clone()),
            ..parameters
        };
        let parameters = match text.kind {
            Kind::Query(query) => using(query, Parameters::default()),
            Kind::Body(name, routine) => self.body_parameters(name, routine),
            Kind::Policy(table, PolicyCondition { query, inputs }) => {
                using(query, policy::parameters_of(&catalog, table, inputs))
            }
            Kind::Trigger(table) => {
                let row_type = siding_query::row_type(&catalog, table);
                parameters_of_trigger(&row_type.unwrap_or(Type::RECORD))
            }
            Kind::Rule(_) | Kind::Default => Parameters::default(),
        };
        let statements = match text.kind {
            Kind::Query(_) | Kind::Body(..) | Kind::Policy(..) => statements(text.sql)?,
            Kind::Trigger(_) | Kind::Default => statements(&format!("SELECT {}", text.sql))?,
            Kind::Rule(table) => {
                let table = ast::Name::qualified(catalog.schema_name(table.schema), &table.name);
                statements(&format!("SELECT {} FROM {table}", text.sql))?
            }
        };
        let meaning = |statement: &DataStatement| match text.kind {
            Kind::Body(..) => Meaning::of(self, statement, &parameters),
            _ => Meaning::of_part(self, statement, &parameters),
        };
        statements.iter().map(meaning).collect()
    }
}

/// Whether a statement may give an object a new text on purpose.
fn may_replace(statement: &Written, kind: &Kind) -> bool {
    // A view that is stored again under a new name has its text written out for the present release.
    if let Written::Rename { object, .. } | Written::SetSchema { object, .. } = statement {
        let is_of_relation = matches!(object, Object::Column { .. } | Object::Relation(..));
        return is_of_relation && matches!(kind, Kind::Query(_));
    }
    matches!(
        (statement, kind),
        (Written::CreateFunction(_), Kind::Body(..))
            | (Written::CreateView(_), Kind::Query(_))
            | (Written::AlterTable(_), Kind::Default)
    )
}

fn is_recursion(error: &Error) -> bool {
    error.state == SqlState::INVALID_OBJECT_DEFINITION
        && error.message.starts_with("infinite recursion")
}

fn refusal(catalog: &Catalog, (object, part): Place) -> Error {
    let part = match part {
        Part::Only | Part::Check => "",
        Part::Default => "the default of ",
        Part::Priority => "the priority rule of ",
        Part::Retention => "the retention rule of ",
    };
    let user = describe(catalog, object);
    Error::unsupported(format_args!("this change to what {part}{user} uses"))
        .with_hint("Drop that first, and create it again afterwards.")
}
