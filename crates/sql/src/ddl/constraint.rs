//! Checks, keys and foreign keys.

use std::sync::Arc;

use siding_syntax::ast::{self, ReferentialAction};
use siding_syntax::parse_expression;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{
    Constraint, ConstraintKind, Deferral, Definition, ForeignKey, Index, IndexKey, ObjectKind,
    Relation,
};
use siding_tables::{Oid, Table, TableLock};
use siding_values::{Coercion, Result, bail, can_coerce, error};

use super::naming;
use crate::runner::Runner;

/// A new table's constraints: checks, the primary key, other keys, and last the foreign keys, which may need those.
/// A key that repeats an earlier one only lends it its name.
pub fn in_order_of_creation(mut written: Vec<&ast::Constraint>) -> Vec<ast::Constraint> {
    written.sort_by_key(|constraint| rank(constraint));
    let mut constraints: Vec<ast::Constraint> = Vec::new();
    for constraint in written {
        let repeats = |earlier: &&mut ast::Constraint| match (&earlier.kind, &constraint.kind) {
            (ast::ConstraintKind::Key(first), ast::ConstraintKind::Key(second))
                if !second.primary =>
            {
                ast::Key {
                    primary: false,
                    ..first.clone()
                } == *second
                    && deferral_of(earlier) == deferral_of(constraint)
            }
            _ => false,
        };
        match constraints.iter_mut().find(repeats) {
            Some(earlier) => earlier.name = earlier.name.take().or(constraint.name.clone()),
            None => constraints.push(constraint.clone()),
        }
    }
    constraints
}

pub fn rank(constraint: &ast::Constraint) -> u8 {
    match &constraint.kind {
        ast::ConstraintKind::Check(_) => 0,
        ast::ConstraintKind::Key(key) => 2 - u8::from(key.primary),
        ast::ConstraintKind::Exclusion(_) => 2,
        ast::ConstraintKind::ForeignKey(_) => 3,
    }
}

pub fn deferral(deferrable: bool, initially_deferred: bool) -> Deferral {
    match (deferrable, initially_deferred) {
        (_, true) => Deferral::InitiallyDeferred,
        (true, false) => Deferral::InitiallyImmediate,
        (false, false) => Deferral::NotDeferrable,
    }
}

fn deferral_of(constraint: &ast::Constraint) -> Deferral {
    deferral(constraint.deferrable, constraint.initially_deferred)
}

pub fn key_kind(primary: bool, owned: &Index) -> ConstraintKind {
    let index = owned.oid;
    if owned.is_exclusion() {
        ConstraintKind::Exclusion { index }
    } else if primary {
        ConstraintKind::PrimaryKey { index }
    } else {
        ConstraintKind::Unique { index }
    }
}

/// What tells a constraint from another that a peer gives the same name.
pub fn shape_of(table: &Table, kind: &ConstraintKind) -> String {
    match kind {
        ConstraintKind::PrimaryKey { index }
        | ConstraintKind::Unique { index }
        | ConstraintKind::Exclusion { index } => index.to_string(),
        ConstraintKind::Check(condition) => match parse_expression(&condition.sql) {
            Ok(expr) => by_column_oids(table, &expr),
            Err(_) => condition.sql.clone(),
        },
        ConstraintKind::ForeignKey(key) => {
            let columns = key
                .columns
                .iter()
                .filter_map(|it| Some(table.columns.get(*it)?.oid));
            format!("{:?} {}", Vec::from_iter(columns), key.parent)
        }
    }
}

/// The text of an expression with OIDs for its columns, which stays the same when one is renamed.
pub fn by_column_oids(table: &Table, expr: &ast::Expr) -> String {
    struct Columns<'a>(&'a Table);

    impl Visitor for Columns<'_> {
        fn expression(&mut self, expr: &mut ast::Expr) {
            if let ast::Expr::Column(path, _) = expr
                && let Some(position) = path.last().and_then(|name| self.0.position(name))
            {
                *expr = ast::Expr::column(self.0.columns[position].oid.to_string());
            } else {
                walk_expression(self, expr);
            }
        }
    }

    let mut expr = expr.clone();
    Columns(table).expression(&mut expr);
    expr.to_string()
}

pub fn named<'a>(table: &'a Table, name: &str) -> Result<&'a Constraint> {
    let found = table
        .constraints
        .iter()
        .find(|constraint| constraint.name == name)
        .map(Arc::as_ref);
    found.ok_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "constraint \"{name}\" of relation \"{}\" does not exist", table.name
        )
    })
}

fn referenced_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    let missing = |name| {
        error!(
            UNDEFINED_COLUMN,
            "column \"{name}\" referenced in foreign key constraint does not exist"
        )
    };
    names
        .iter()
        .map(|name| table.position(name).ok_or_else(|| missing(name)))
        .collect()
}

/// The columns of an index that is unique over all rows and has no expressions.
fn unique_columns(index: &Index) -> Option<Vec<usize>> {
    index
        .keys
        .iter()
        .map(IndexKey::position)
        .collect::<Option<_>>()
        .filter(|_| index.unique && index.predicate.is_none())
}

/// The index that a foreign key to these columns (or with none, to the primary key) relies on, and their positions.
pub fn parent_key(parent: &Table, names: &[String]) -> Result<(Oid, Vec<usize>)> {
    let mut columns = referenced_columns(parent, names)?;
    if names.is_empty() {
        columns = parent
            .primary_key()
            .and_then(|index| unique_columns(index))
            .ok_or_else(|| {
                error!(
                    UNDEFINED_OBJECT,
                    "there is no primary key for referenced table \"{}\"", parent.name
                )
            })?;
    }
    let sorted = |mut positions: Vec<usize>| {
        positions.sort_unstable();
        positions
    };
    let fits =
        |index: &&Arc<Index>| unique_columns(index).map(sorted) == Some(sorted(columns.clone()));
    let is_immediate = |index: &&Arc<Index>| {
        parent
            .constraint_of(index.oid)
            .is_none_or(|owner| owner.deferral == Deferral::NotDeferrable)
    };
    let mut candidates = parent
        .primary_key()
        .into_iter()
        .chain(&parent.indexes)
        .filter(fits);
    match candidates.clone().find(is_immediate) {
        Some(index) => Ok((index.oid, columns)),
        None if candidates.next().is_some() => bail!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "cannot use a deferrable unique constraint for referenced table \"{}\"",
            parent.name
        ),
        None => bail!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced table \"{}\"",
            parent.name
        ),
    }
}

impl Runner {
    pub(super) fn add_constraint(&self, table: Oid, written: &ast::Constraint) -> Result<()> {
        let table = self.table(table)?;
        let name_or = |parts: &[String], label| {
            written
                .name
                .clone()
                .unwrap_or_else(|| self.choose_name(&table, parts, label))
        };
        let (name, kind) = match &written.kind {
            ast::ConstraintKind::Check(expr) => {
                let condition = self.condition(expr, &table, "check constraints")?;
                let parts = match condition.bound.columns()[..] {
                    [only] => vec![table.columns[only].name.clone()],
                    _ => Vec::new(),
                };
                (name_or(&parts, "check"), ConstraintKind::Check(condition))
            }
            ast::ConstraintKind::Key(key) => {
                let index = self.index_for_key(&table, written.name.as_ref(), key)?;
                (index.name.clone(), key_kind(key.primary, &index))
            }
            ast::ConstraintKind::Exclusion(index) => {
                let named = ast::CreateIndex {
                    name: written.name.clone(),
                    ..ast::CreateIndex::clone(index)
                };
                let index = self.build_index(&table, &named, "excl")?;
                (index.name.clone(), key_kind(false, &index))
            }
            ast::ConstraintKind::ForeignKey(key) => {
                let name = name_or(&key.columns, "fkey");
                let key = self.foreign_key(&table, key)?;
                self.check_key_types(&name, table.oid, &key)?;
                (name, ConstraintKind::ForeignKey(key))
            }
        };
        naming::check_constraint_name(&table, &name)?;
        let oid = self.transaction.new_oid_by_shape(
            ObjectKind::Constraint,
            table.oid,
            &name,
            &shape_of(&table, &kind),
        )?;
        let (deferral, validated) = (deferral_of(written), !written.not_valid);
        self.store(Definition::Constraint(Constraint {
            oid,
            table: table.oid,
            name,
            kind,
            deferral,
            validated,
        }))?;
        if matches!(written.kind, ast::ConstraintKind::ForeignKey(_)) {
            self.transaction.admit_foreign_key(table.oid, oid)?;
        } else if matches!(&written.kind, ast::ConstraintKind::Key(_)) {
            self.admit_unique_key(table.oid)?;
        }
        Ok(())
    }

    /// Creates or adopts the index of a primary key or unique constraint. It has the constraint's name.
    fn index_for_key(&self, table: &Table, name: Option<&String>, key: &ast::Key) -> Result<Index> {
        if key.primary && table.primary_key().is_some() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "multiple primary keys for table \"{}\" are not allowed",
                table.name
            );
        }
        let index = match &key.using_index {
            Some(existing) => self.adopt_index(table, existing, name.unwrap_or(existing))?,
            None => {
                naming::check_distinct(&key.columns)?;
                let written = ast::CreateIndex {
                    name: name.cloned(),
                    table: ast::Name::bare(&table.name),
                    unique: true,
                    nulls_not_distinct: key.nulls_not_distinct,
                    exclusion: Vec::new(),
                    concurrently: false,
                    if_not_exists: false,
                    method: "btree".to_owned(),
                    keys: key.columns.iter().map(|column| plain_key(column)).collect(),
                    include: key.include.clone(),
                    filter: None,
                    storage: key.storage.clone(),
                };
                self.build_index(table, &written, if key.primary { "pkey" } else { "key" })?
            }
        };
        let columns = index
            .keys
            .iter()
            .filter_map(IndexKey::position)
            .map(|position| &table.columns[position]);
        for column in columns.filter(|column| key.primary && !column.not_null) {
            self.change_column(table.oid, &column.name, |column| column.not_null = true)?;
        }
        Ok(index)
    }

    fn adopt_index(&self, table: &Table, existing: &str, name: &str) -> Result<Index> {
        let catalog = self.catalog();
        let Some(Relation::Index(index)) = catalog.relation_named(table.schema, existing) else {
            bail!(UNDEFINED_OBJECT, "index \"{existing}\" does not exist");
        };
        if index.table != table.oid || table.constraint_of(index.oid).is_some() {
            bail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "index \"{existing}\" belongs to another table or constraint"
            );
        } else if unique_columns(index).is_none() {
            bail!(
                WRONG_OBJECT_TYPE,
                "\"{existing}\" is not a unique index of whole columns and all rows"
            );
        }
        if name != existing {
            self.notice(error!(
                SUCCESSFUL_COMPLETION,
                "ALTER TABLE / ADD CONSTRAINT USING INDEX will rename index \"{existing}\" to \"{name}\""
            ));
        }
        let index = Index {
            name: name.to_owned(),
            ..Index::clone(index)
        };
        self.store(Definition::Index(index.clone()))?;
        Ok(index)
    }

    fn foreign_key(&self, table: &Table, written: &ast::ForeignKey) -> Result<ForeignKey> {
        let parent = self.lock_table(&written.parent, TableLock::ShareRowExclusive)?;
        if parent.is_temporary() != table.is_temporary() {
            let kind = if table.is_temporary() {
                "temporary"
            } else {
                "permanent"
            };
            bail!(
                INVALID_TABLE_DEFINITION,
                "constraints on {kind} tables may reference only {kind} tables"
            );
        }
        let columns = referenced_columns(table, &written.columns)?;
        let (parent_index, parent_columns) = parent_key(&parent, &written.parent_columns)?;
        let on_delete_columns = referenced_columns(table, &written.delete_sets)?;
        if columns.len() != parent_columns.len() {
            bail!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            );
        } else if on_delete_columns
            .iter()
            .any(|column| !columns.contains(column))
        {
            bail!(
                INVALID_COLUMN_REFERENCE,
                "a column referenced in ON DELETE SET action must be part of foreign key"
            );
        }
        let sets = |action| {
            matches!(
                action,
                ReferentialAction::SetNull | ReferentialAction::SetDefault
            )
        };
        let writes_key = sets(written.on_update)
            || sets(written.on_delete)
            || written.on_update == ReferentialAction::Cascade;
        if writes_key
            && columns
                .iter()
                .any(|&column| table.columns[column].generated.is_some())
        {
            bail!(
                SYNTAX_ERROR,
                "invalid action for foreign key constraint containing generated column"
            );
        }
        Ok(ForeignKey {
            columns,
            parent: parent.oid,
            parent_columns,
            parent_index,
            match_full: written.match_full,
            on_update: written.on_update,
            on_delete: written.on_delete,
            on_delete_columns,
        })
    }

    /// Fails unless a child's values can be looked for among its parents'.
    pub(super) fn check_key_types(&self, name: &str, table: Oid, key: &ForeignKey) -> Result<()> {
        let (table, parent) = (self.table(table)?, self.table(key.parent)?);
        for (&child, &referenced) in key.columns.iter().zip(&key.parent_columns) {
            let (child, referenced) = (&table.columns[child], &parent.columns[referenced]);
            let (from, to) = (child.data_type.base(), referenced.data_type.base());
            if !(from.is_integer() && to.is_integer() || can_coerce(from, to, Coercion::Implicit)) {
                let detail = format!(
                    "Key columns \"{}\" and \"{}\" are of incompatible types: {from} and {to}.",
                    child.name, referenced.name
                );
                return Err(error!(
                    DATATYPE_MISMATCH,
                    "foreign key constraint \"{name}\" cannot be implemented"
                )
                .with_detail(detail));
            }
        }
        Ok(())
    }
}

fn plain_key(column: &str) -> ast::IndexKey {
    ast::IndexKey {
        expr: ast::Expr::column(column),
        collation: None,
        operator_class: None,
        descending: false,
        nulls_first: None,
    }
}
