//! Binding tables, views and the host's relations.
//!
//! A view is kept as SQL, beside the objects that it used when it was made. Its text is bound against those first,
//! so that it means the same under another search path, and so that `*` does not grow when a table gains a column.

use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::catalog::{self, ScopeRule, View, array_type_oid, row_type_oid};
use siding_tables::{Catalog, Oid, Table, TableLock};
use siding_values::{
    Coercion, Error, Expr, Field, NoSession, Result, Text, Type, TypeName, Value, bail, error,
};

use super::scope::{Column, Item, ROW_ID, WholeRow};
use super::{Binder, Output};
use crate::Relation;
use crate::plan::{Access, Node, Scan, Step, TableSlots, VirtualScan};

impl Binder<'_> {
    pub(super) fn relation(&mut self, name: &ast::Name) -> Result<Relation> {
        self.need_schema_of(name)?;
        let used = self.used_when_stored().unwrap_or_default().iter();
        let mut named = used
            .filter_map(|oid| self.catalog.relation(*oid))
            .filter(|it| it.name() == name.name);
        let relation = match (named.next(), named.next()) {
            (Some(catalog::Relation::Table(table)), None) if name.schema.is_none() => {
                Relation::Table(table.clone())
            }
            (Some(catalog::Relation::View(view)), None) if name.schema.is_none() => {
                Relation::View(view.clone())
            }
            _ => self.host.relation(name)?,
        };
        if self.catalog.relation(relation.oid()).is_some() {
            // What was stored while another node renamed its table must not read whatever has the old name now.
            if self
                .used_when_stored()
                .is_some_and(|used| !used.contains(&relation.oid()))
            {
                let user = self.views.last().map_or("the function".to_owned(), |view| {
                    format!("view \"{}\"", view.name)
                });
                let stale = error!(
                    UNDEFINED_TABLE,
                    "the \"{}\" that {user} reads has been renamed or dropped", name.name
                );
                return Err(stale.with_hint("Define it again with CREATE OR REPLACE."));
            }
            self.depend_on(relation.oid());
        }
        self.note_relation(relation.oid());
        Ok(relation)
    }

    pub(super) fn need_lock(&mut self, relation: Oid, mode: TableLock) {
        if self.catalog.relation(relation).is_some() && !self.uses.locks.contains(&(relation, mode))
        {
            self.uses.locks.push((relation, mode));
        }
    }

    /// The node that reads the rows of a relation that the role may see, and the item by which it is known.
    pub(super) fn read_relation(
        &mut self,
        relation: &Relation,
        alias: Option<&str>,
    ) -> Result<(Node, Item)> {
        let entry = self.begin_entry(relation);
        self.needs_of(entry).reads = Some(Vec::new());
        let (mut node, mut item) = self.read_all_rows(relation, alias)?;
        self.end_entry(entry, &mut item);
        if let Some(table) = item.table.as_ref().and_then(|it| self.secured(it, entry)) {
            self.hide_rows(&mut node, &table, ast::PolicyCommand::Select)?;
        }
        Ok((node, item))
    }

    pub(super) fn read_all_rows(
        &mut self,
        relation: &Relation,
        alias: Option<&str>,
    ) -> Result<(Node, Item)> {
        let (oid, name) = (relation.oid(), alias.unwrap_or(relation.name()));
        self.need_lock(oid, TableLock::AccessShare);
        if let Relation::Table(table) = relation {
            self.catalog.require_readable(oid, false)?;
            self.count_parts(1 + table.columns.len())?;
        }
        let (node, item) = match relation {
            Relation::Table(table) => match self.plain_view_of(table) {
                Some(view) => self.read_view(&view, name)?,
                None => self.scan(table, name),
            },
            Relation::View(view) => self.read_view(view, name)?,
            Relation::Virtual(relation) => {
                self.uses.reads_indirectly = true;
                self.uses.reads_catalogs = true;
                let known = self.known_columns(relation).len();
                let scan = VirtualScan {
                    relation: relation.clone(),
                    alias: name.into(),
                    first: self.slots.len(),
                    wanted: Vec::new(),
                    access: Access::Full,
                };
                let column = |(number, field): (i16, &Field)| Column {
                    origin: Some((oid, number)),
                    ..self.new_column(name, &field.name, field.ty.clone())
                };
                let mut columns = Vec::from_iter((1..).zip(&relation.columns).map(column));
                columns.truncate(known);
                (Node::leaf(Step::Virtual(scan)), Item::new(name, columns))
            }
        };
        Ok((
            node,
            Item {
                relation: alias.is_none().then_some(oid),
                whole_row: WholeRow::Relation(oid),
                was_partitioned: self.catalog.was_partitioned(oid),
                ..item
            },
        ))
    }

    /// A materialized view whose rows only depots store is an ordinary view on any other node.
    fn plain_view_of(&mut self, table: &Table) -> Option<Arc<View>> {
        let materialized = table.materialized.as_ref()?;
        if table.scope != ScopeRule::Depots {
            return None;
        }
        let holds_everything = self.host.transaction().holds_everything();
        self.uses.held_everything = Some(holds_everything);
        if holds_everything {
            return None;
        }
        let mut query = materialized.query.clone();
        // The table's columns may have been renamed since.
        for ((name, _), column) in query.columns.iter_mut().zip(&table.columns) {
            name.clone_from(&column.name);
        }
        Some(Arc::new(View {
            oid: table.oid,
            schema: table.schema,
            name: table.name.clone(),
            query,
            // The reader's conditions must see only the rows that a depot would have stored.
            options: vec![("security_barrier".into(), "true".into())],
            is_partition: false,
        }))
    }

    fn read_view(&mut self, view: &Arc<View>, alias: &str) -> Result<(Node, Item)> {
        let output = self.view(view)?;
        let Output { node, columns } = self.put_in_slots(output, alias)?;
        Ok((node, Item::new(alias, columns)))
    }

    pub(super) fn scan(&mut self, table: &Arc<Table>, alias: &str) -> (Node, Item) {
        let (slots, mut columns) = self.table_slots(table, alias);
        if let Some(used) = self
            .used_when_stored()
            .filter(|used| used.contains(&table.oid))
        {
            // An alias may rename columns by position, so only those after the last one used are left out.
            let last_used = table
                .columns
                .iter()
                .rposition(|column| used.contains(&column.oid));
            columns.truncate(last_used.map_or(0, |last| last + 1));
            // The others that it does not use keep only their places, since they may have been renamed.
            for (column, stored) in columns.iter_mut().zip(&table.columns) {
                if !used.contains(&stored.oid) {
                    column.name = Text::default();
                }
            }
        }
        let scan = Scan {
            slots: slots.clone(),
            alias: Text::new(alias),
            access: Access::Full,
            wanted: Vec::new(),
        };
        (
            Node::leaf(Step::Scan(scan)),
            Item {
                table: Some(slots),
                ..Item::new(alias, columns)
            },
        )
    }

    /// Hands out slots for a table's columns and its row id.
    pub(super) fn table_slots(
        &mut self,
        table: &Arc<Table>,
        alias: &str,
    ) -> (TableSlots, Vec<Column>) {
        let first = self.slots.len();
        self.slots.reserve(table.columns.len() + 1);
        let mut columns = Vec::with_capacity(table.columns.len());
        for (position, column) in table.columns.iter().enumerate() {
            let origin = Some((table.oid, column.number));
            columns.push(Column {
                origin,
                ..self.new_column(alias, &column.name, column.data_type.clone())
            });
            self.slots[first + position].source = Some((table.clone(), position));
        }
        self.new_slot(alias, ROW_ID, Type::UUID);
        (
            TableSlots {
                table: table.clone(),
                first,
            },
            columns,
        )
    }

    /// Binds a view's query, out of sight of the query that reads it.
    pub(super) fn view(&mut self, view: &Arc<View>) -> Result<Output> {
        self.within_view(view, |binder, query| {
            let mut output = binder.query(query)?;
            let is_barrier = has_option(view, "security_barrier");
            output.node.stands_apart |= query.with.is_some() || is_barrier;
            if is_barrier {
                output.node = output.node.barrier(Vec::new());
            }
            binder.as_declared(view, output)
        })
    }

    pub(super) fn within_view<T>(
        &mut self,
        view: &Arc<View>,
        bind: impl FnOnce(&mut Self, &ast::Query) -> Result<T>,
    ) -> Result<T> {
        if self.views.iter().any(|outer| outer.oid == view.oid) {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "infinite recursion detected in rules for relation \"{}\"",
                view.name
            );
        }
        let ast::Statement::Data(ast::DataStatement::Query(query)) =
            siding_syntax::parse_statement(&view.query.sql)?
        else {
            return Err(Error::corrupt(format_args!(
                "the definition of view \"{}\" is not a query",
                view.name
            )));
        };
        // The partition itself keeps nobody from dropping these, so whatever reads it must.
        for column in self.catalog.later_columns(view.oid) {
            self.depend_on(column);
        }
        let levels = std::mem::take(&mut self.levels);
        self.views.push(view.clone());
        let was_in_repeated_view = self.in_repeated_view;
        self.in_repeated_view |= !self.known_views.insert(view.oid);
        let through = (!has_option(view, "security_invoker")).then_some(view.oid);
        let outer = std::mem::replace(&mut self.through, through);
        let bound = bind(self, &query).map_err(Error::without_position)?;
        self.through = outer;
        self.in_repeated_view = was_in_repeated_view;
        self.views.pop();
        self.levels = levels;
        Ok(bound)
    }

    /// Gives a view's columns the names and types that the catalog has for them.
    pub(super) fn as_declared(&self, view: &View, output: Output) -> Result<Output> {
        if output.columns.len() != view.query.columns.len() {
            bail!(
                INVALID_OBJECT_DEFINITION,
                "view \"{}\" no longer fits its tables; create it again",
                view.name
            );
        }
        let mut columns = Vec::new();
        for ((number, (name, ty)), column) in (1..).zip(&view.query.columns).zip(output.columns) {
            let fits = column.expr.ty.is(ty);
            let expr: Expr = if fits {
                column.expr
            } else {
                column.expr.coerce(ty, Coercion::Assignment, self)?
            };
            columns.push(Column {
                origin: Some((view.oid, number)),
                ..Column::new(name, expr)
            });
        }
        Ok(Output {
            node: output.node,
            columns,
        })
    }
}

/// The composite type of a table's or view's rows.
pub fn row_type(catalog: &Catalog, relation: Oid) -> Option<Type> {
    let found = catalog.relation(relation)?;
    let fields = match found {
        catalog::Relation::Table(table) => table
            .columns
            .iter()
            .map(|it| Field::new(&it.name, it.data_type.clone()))
            .collect(),
        catalog::Relation::View(view) => view
            .query
            .columns
            .iter()
            .map(|(name, ty)| Field::new(name, ty.clone()))
            .collect(),
        catalog::Relation::Index(_) | catalog::Relation::Sequence(_) => return None,
    };
    let (oid, schema) = (
        row_type_oid(relation),
        catalog.schema_name(catalog.schema_of(found)).to_owned(),
    );
    Some(Type::new_composite(
        TypeName {
            oid,
            array_oid: array_type_oid(oid),
            schema,
            name: found.name().to_owned(),
        },
        fields,
    ))
}

/// Whether a view has an option such as `security_barrier` turned on.
pub fn has_option(view: &View, option: &str) -> bool {
    let is_on = |text| Value::from_text(text, &Type::BOOL, &NoSession).is_ok_and(|it| it.is_true());
    (view.options.iter()).any(|(name, value)| name == option && is_on(value))
}
