//! Indexes.

use siding_syntax::ast::{self, NamedOption, OptionValue};
use siding_tables::catalog::{Definition, Expression, Index, IndexKey, KeySource, ObjectKind};
use siding_tables::{Oid, Table, TableLock};
use siding_values::{Error, Result, bail, error};

use super::constraint::by_column_oids;
use super::expression::{check_immutable, fields};
use super::storage;
use crate::runner::Runner;

const MOST_KEYS: usize = 32;

/// The columns that an index reads.
pub fn columns(index: &Index) -> Vec<usize> {
    let of_key = |key: &IndexKey| match &key.source {
        KeySource::Column(position) => vec![*position],
        KeySource::Expression(expression, _) => expression.bound.columns(),
    };
    let of_predicate = index
        .predicate
        .iter()
        .flat_map(|predicate| predicate.bound.columns());
    index
        .keys
        .iter()
        .flat_map(of_key)
        .chain(of_predicate)
        .chain(index.include.iter().copied())
        .collect()
}

/// The statement that would create this index.
pub fn as_written(runner: &Runner, table: &Table, index: &Index) -> Result<ast::CreateIndex> {
    let write_key = |it: &Expression| runner.restate_key(table, it);
    written_with(table, index, write_key, |it| runner.restate(table, it))
}

/// The same, with its expressions as these functions give them.
pub fn written_with(
    table: &Table,
    index: &Index,
    write_key: impl Fn(&Expression) -> Result<ast::Expr>,
    write_predicate: impl Fn(&Expression) -> Result<ast::Expr>,
) -> Result<ast::CreateIndex> {
    let key = |key: &IndexKey| {
        let expr = match &key.source {
            KeySource::Column(position) => ast::Expr::column(&table.columns[*position].name),
            KeySource::Expression(expression, _) => write_key(expression)?,
        };
        let [collation, operator_class] =
            [&key.collation, &key.operator_class].map(|name| name.as_ref().map(ast::Name::bare));
        Ok(ast::IndexKey {
            expr,
            collation,
            operator_class,
            descending: key.descending,
            nulls_first: Some(key.nulls_first),
        })
    };
    let option = |(name, value): &(String, String)| NamedOption {
        name: name.clone(),
        value: OptionValue::Text(value.clone()),
    };
    Ok(ast::CreateIndex {
        name: Some(index.name.clone()),
        table: ast::Name::bare(&table.name),
        unique: index.unique,
        nulls_not_distinct: index.nulls_not_distinct,
        exclusion: index.exclusion.clone(),
        concurrently: false,
        if_not_exists: false,
        method: index.method.clone(),
        keys: index.keys.iter().map(key).collect::<Result<_>>()?,
        include: index
            .include
            .iter()
            .map(|&position| table.columns[position].name.clone())
            .collect(),
        filter: index.predicate.as_ref().map(write_predicate).transpose()?,
        storage: index.options.iter().map(option).collect(),
    })
}

/// What tells an index from another that a peer gives the same name: the rule that it enforces, if any.
fn shape_of(table: &Table, written: &ast::CreateIndex) -> String {
    if !written.unique && written.exclusion.is_empty() {
        return String::new();
    }
    let keys = Vec::from_iter(
        written
            .keys
            .iter()
            .map(|key| by_column_oids(table, &key.expr)),
    );
    let filter = written.filter.as_ref().map(|it| by_column_oids(table, it));
    if !written.unique {
        return format!("{keys:?} {filter:?} {:?}", written.exclusion);
    }
    format!("{keys:?} {filter:?} {}", written.nulls_not_distinct)
}

/// The parts of the name of an index that was given none. A part that repeats gets a number.
fn name_parts(written: &ast::CreateIndex) -> Vec<String> {
    let mut parts = Vec::new();
    for name in written
        .keys
        .iter()
        .map(|key| siding_query::column_name(&key.expr))
        .chain(written.include.clone())
    {
        let name = if name == "?column?" {
            "expr".to_owned()
        } else {
            name
        };
        let mut candidates =
            std::iter::once(name.clone()).chain((1..).map(|number| format!("{name}{number}")));
        parts.extend(candidates.find(|candidate| !parts.contains(candidate)));
    }
    parts
}

impl Runner {
    pub(super) fn create_index(&self, create: &ast::CreateIndex) -> Result<()> {
        if create.concurrently {
            self.check_outside_block("CREATE INDEX CONCURRENTLY")?;
        }
        let table = self.lock_any_table(&create.table, TableLock::Share)?;
        self.check_not_in_use(&table, "CREATE INDEX")?;
        match &create.name {
            Some(name) if !self.relation_is_new(table.schema, name, create.if_not_exists)? => {
                Ok(())
            }
            _ if self.build_index(&table, create, "idx")?.unique => {
                self.admit_unique_key(table.oid)
            }
            _ => Ok(()),
        }
    }

    /// Creates an index. `label` ends its name if it was given none.
    pub(super) fn build_index(
        &self,
        table: &Table,
        written: &ast::CreateIndex,
        label: &str,
    ) -> Result<Index> {
        let parts = if label == "pkey" {
            Vec::new()
        } else {
            name_parts(written)
        };
        let name = written
            .name
            .clone()
            .unwrap_or_else(|| self.choose_name(table, &parts, label));
        self.relation_is_new(table.schema, &name, false)?;
        let index = self.bind_index(
            table,
            written,
            self.transaction.new_oid_by_shape(
                ObjectKind::Index,
                table.oid,
                &name,
                &shape_of(table, written),
            )?,
            name,
        )?;
        self.store(Definition::Index(index.clone()))?;
        Ok(index)
    }

    pub(super) fn bind_index(
        &self,
        table: &Table,
        written: &ast::CreateIndex,
        oid: Oid,
        name: String,
    ) -> Result<Index> {
        match written.method.as_str() {
            "btree" => {}
            method @ ("hash" | "gin" | "gist" | "brin") if written.unique => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "access method \"{method}\" does not support unique indexes"
                )
            }
            "hash" if written.keys.len() > 1 => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "access method \"hash\" does not support multicolumn indexes"
                )
            }
            method @ ("hash" | "gin" | "gist" | "brin")
                if written.keys.iter().any(|key| key.descending) =>
            {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "access method \"{method}\" does not support ASC/DESC options"
                )
            }
            "hash" | "gin" | "gist" | "brin" => {}
            method @ "spgist" => {
                return Err(Error::unsupported(format_args!(
                    "the access method \"{method}\""
                )));
            }
            method => bail!(
                UNDEFINED_OBJECT,
                "access method \"{method}\" does not exist"
            ),
        }
        if written.keys.len() + written.include.len() > MOST_KEYS {
            bail!(
                TOO_MANY_COLUMNS,
                "cannot use more than {MOST_KEYS} columns in an index"
            );
        }
        let mut predicate = written
            .filter
            .as_ref()
            .map(|filter| self.condition(filter, table, "index predicates"))
            .transpose()?;
        predicate
            .iter_mut()
            .try_for_each(|predicate| self.prepare_for_merges(&mut predicate.bound, table))?;
        let message = "functions in index predicate must be marked IMMUTABLE";
        predicate
            .iter()
            .try_for_each(|predicate| check_immutable(predicate, message))?;
        let index = Index {
            oid,
            table: table.oid,
            name,
            method: written.method.clone(),
            keys: written
                .keys
                .iter()
                .map(|key| self.bind_key(table, &written.method, key))
                .collect::<Result<_>>()?,
            include: written
                .include
                .iter()
                .map(|name| key_column(table, name))
                .collect::<Result<_>>()?,
            predicate,
            unique: written.unique,
            nulls_not_distinct: written.nulls_not_distinct,
            options: storage::parameters(&written.method, &written.storage)?,
            exclusion: written.exclusion.clone(),
        };
        if index.is_exclusion() && (index.is_inverted() || index.method == "brin") {
            return Err(Error::unsupported(
                "this kind of index in an exclusion constraint",
            ));
        }
        for (key, operator) in index.keys.iter().zip(&index.exclusion) {
            let is_range = index.method == "gist" && key.data_type(table).subtype().is_some();
            if *operator == ast::ExclusionOperator::Overlap && !is_range {
                return Err(Error::unsupported(
                    "&& in an exclusion constraint, unless on a range and USING gist,",
                ));
            }
        }
        Ok(index)
    }

    fn bind_key(&self, table: &Table, method: &str, key: &ast::IndexKey) -> Result<IndexKey> {
        let (expr, written_collation) = match &key.expr {
            ast::Expr::Collate { operand, collation } => {
                (&**operand, key.collation.as_ref().or(Some(collation)))
            }
            expr => (expr, key.collation.as_ref()),
        };
        let columns = fields(table);
        let bind = |expr: &ast::Expr| {
            self.stored_expression(
                expr,
                (&table.name, &columns),
                "index expressions",
                |bound| bound.settle(self),
            )
        };
        let mut expression = bind(expr)?;
        let mut collated = expression.bound.ty.base().clone();
        let mut collation = self.apply_collation(written_collation, &mut collated)?;
        // A clause that changes the order is a part of the key's expression.
        if let Some(name) = written_collation.filter(|_| collated != *expression.bound.ty.base()) {
            expression = bind(&ast::Expr::Collate {
                operand: Box::new(expr.clone()),
                collation: name.clone(),
            })?;
            collation = None;
        }
        self.prepare_for_merges(&mut expression.bound, table)?;
        check_immutable(
            &expression,
            "functions in index expression must be marked IMMUTABLE",
        )?;
        let ty = expression.bound.ty.clone();
        let mut operator_class = key.operator_class.as_ref().map(|class| class.name.clone());
        if method == "gist" && ty.base().is(&siding_values::Type::TSVECTOR) {
            // It is the default, but is what marks the index as an inverted one.
            operator_class.get_or_insert_with(|| "tsvector_ops".to_owned());
        }
        // With `btree_gist`, that method takes the scalars that a B-tree does.
        let is_scalar = !ty.base().is_array() && !ty.is_record() && operator_class.is_none();
        let method = if method == "gist" && is_scalar && self.extension("btree_gist").is_ok() {
            "btree"
        } else {
            method
        };
        storage::check_operator_class(method, operator_class.as_deref(), &ty)?;
        let source = match expression.bound.kind {
            siding_values::ExprKind::Column(position) => KeySource::Column(position),
            _ => KeySource::Expression(expression, ty),
        };
        let (descending, nulls_first) = (key.descending, key.nulls_first.unwrap_or(key.descending));
        Ok(IndexKey {
            source,
            descending,
            nulls_first,
            operator_class,
            collation,
        })
    }
}

fn key_column(table: &Table, name: &str) -> Result<usize> {
    table
        .position(name)
        .ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))
}
