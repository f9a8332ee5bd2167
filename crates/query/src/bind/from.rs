//! Binding FROM: its list, its subqueries and its functions.

use siding_syntax::ast::{self, FromItem};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{Column as TableColumn, row_type_oid};
use siding_values::{Expr, ExprKind, Field, Result, Text, Type, bail};

use super::expression::is_set_call;
use super::query::slots_of;
use super::scope::{Column, Item, Place, WholeRow};
use super::with::rename;
use super::{Binder, Output, at, check_height, column_name, is_volatile};
use crate::plan::{Expand, JoinKind, Node, SetCall, Step, reads_any};

impl Binder<'_> {
    /// The product of `first`, if there is one, and a FROM list.
    pub(super) fn from(&mut self, first: Option<Node>, items: &[FromItem]) -> Result<Node> {
        let mut product = first;
        for item in items {
            let node = self.source(item)?;
            product = Some(match product {
                Some(left) => {
                    check_height(&left).map(|()| left.join(JoinKind::Inner, node, Vec::new()))?
                }
                None => node,
            });
        }
        Ok(product.unwrap_or_else(|| Node::leaf(Step::Unit)))
    }

    /// Binds an entry of FROM. The last item that this adds to the level has the entry's columns.
    pub(super) fn source(&mut self, source: &FromItem) -> Result<Node> {
        crate::check_stack()?;
        self.count_steps(1)?;
        let first_slot = self.slots.len();
        let (node, mut item, alias) = match source {
            FromItem::Join(join) => return self.join(join),
            FromItem::Table { name, alias } => {
                let (node, item) = self
                    .named(name, alias_name(alias))
                    .map_err(at(name.position))?;
                (node, item, alias)
            }
            FromItem::Subquery {
                query,
                lateral,
                alias,
            } => {
                let first = if *lateral {
                    self.level().first_visible
                } else {
                    self.level().items.len()
                };
                let place = Place::plain("FROM clause of their own query level");
                let output = self.seeing_from(first, |binder| {
                    binder.placed(place, |binder| binder.query(query))
                })?;
                let name = alias_name(alias).unwrap_or_default();
                let Output { mut node, columns } = self.put_in_slots(output, name)?;
                node.stands_apart |= query.with.is_some();
                (node, Item::new(name, columns), alias)
            }
            FromItem::Functions {
                functions,
                ordinality,
                alias,
                ..
            } => {
                let (node, item) = self.functions(functions, *ordinality, alias_name(alias))?;
                (node, item, alias)
            }
        };
        match source {
            FromItem::Subquery { query, .. } => self.label_results(query, &mut item.columns),
            _ => self.label_columns(&mut item.columns),
        }
        if let Some(alias) = alias {
            rename(&mut item.columns, &alias.columns, "table", &alias.name)?;
            if let WholeRow::Fields(all) = &mut item.whole_row {
                rename(all, &alias.columns, "table", &alias.name)?;
            }
            // These names go by position, so none of their columns may be dropped under a view.
            item.columns[..alias.columns.len()]
                .iter()
                .for_each(|column| self.depend_on_column(column));
        }
        self.add_item(Item {
            slots: first_slot..self.slots.len(),
            ..item
        })?;
        Ok(node)
    }

    fn named(&mut self, name: &ast::Name, alias: Option<&str>) -> Result<(Node, Item)> {
        let known_as = alias.unwrap_or(&name.name);
        if name.schema.is_none()
            && let Some(found) = self.named_query(&name.name, known_as)?
        {
            return Ok(found);
        }
        let relation = self.relation(name)?;
        self.read_relation(&relation, alias)
    }

    fn functions(
        &mut self,
        functions: &[ast::FromFunction],
        ordinality: bool,
        alias: Option<&str>,
    ) -> Result<(Node, Item)> {
        let name = alias.map_or_else(|| column_name(&functions[0].call), str::to_owned);
        let mut bound = Vec::new();
        for function in functions {
            let place = Place {
                sets: true,
                ..Place::plain("functions in FROM")
            };
            let calls = self.placed(place, |binder| binder.function_calls(&function.call))?;
            bound.extend(calls.into_iter().map(|call| (call, function)));
        }
        let (mut calls, mut columns, is_alone) = (Vec::new(), Vec::new(), bound.len() == 1);
        for (mut call, function) in bound {
            if call
                .children()
                .into_iter()
                .any(|argument| argument.any(&mut is_set_call))
            {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "set-returning functions must appear at top level of FROM"
                );
            }
            self.define_record(&mut call, &function.columns)?;
            let own_name = match &call.kind {
                ExprKind::Call { function, .. } if function.result_name.is_some() => {
                    function.result_name.clone()
                }
                _ => alias.filter(|_| is_alone).map(str::to_owned),
            };
            let scalar = || {
                vec![Field::new(
                    own_name.unwrap_or_else(|| column_name(&function.call)),
                    call.ty.clone(),
                )]
            };
            let fields = call.ty.fields().map_or_else(scalar, <[Field]>::to_vec);
            let own: Vec<Column> = fields
                .into_iter()
                .map(|field| self.new_column(&name, &field.name, field.ty))
                .collect();
            let is_kept = is_volatile(&call, &self.subqueries) && !reads_any(&call, |_| true);
            calls.push(SetCall {
                slots: slots_of(&own),
                spread: call.ty.fields().is_some(),
                is_kept,
                call,
            });
            columns.extend(own);
        }
        let is_scalar = is_alone && !ordinality && !calls[0].spread;
        let ordinality = ordinality.then(|| self.new_slot(&name, "ordinality", Type::INT8));
        columns.extend(ordinality.map(|slot| Column::new("ordinality", self.read(slot))));
        let whole_row = if is_scalar {
            WholeRow::Scalar
        } else {
            WholeRow::Fields(columns.clone())
        };
        if let [only] = &calls[..] {
            self.keep_to_stored_columns(&functions[0].call, &only.call.ty, &mut columns);
        }
        let item = Item {
            name: Text::new(name),
            columns,
            whole_row,
            ..Item::default()
        };
        Ok((
            Node::leaf(Step::Unit).then(Step::Expand(Expand { calls, ordinality })),
            item,
        ))
    }

    /// Where a function in FROM or `(record).*` gives the rows of a table, a view depends on the columns that it had, and
    /// does not see later ones.
    pub(super) fn keep_to_stored_columns(
        &mut self,
        record: &ast::Expr,
        ty: &Type,
        columns: &mut Vec<Column>,
    ) {
        let catalog = self.catalog.clone();
        let Some(table) = ty
            .oid()
            .checked_sub(row_type_oid(0))
            .and_then(|oid| catalog.table(oid))
        else {
            return;
        };
        let is_seen = |column: &&TableColumn| {
            self.used_when_stored()
                .is_none_or(|used| used.contains(&column.oid))
        };
        let seen = table.columns.iter().take_while(is_seen).count();
        if ty
            .fields()
            .is_some_and(|fields| fields.len() == table.columns.len())
        {
            columns.drain(seen..table.columns.len());
            if let Some(offset) = record_offset(record)
                && self.views.is_empty()
            {
                self.uses.row_functions.push((offset, table.oid));
            }
            table.columns[..seen]
                .iter()
                .for_each(|column| self.depend_on(column.oid));
        }
    }

    /// One call, except that `unnest(a, b)` means `unnest(a)` beside `unnest(b)`.
    fn function_calls(&mut self, expr: &ast::Expr) -> Result<Vec<Expr>> {
        match expr {
            ast::Expr::Call(call) if call.name.name == "unnest" && call.arguments.len() > 1 => {
                let arrays = self.expressions(&call.arguments)?;
                arrays
                    .into_iter()
                    .map(|array| self.system_call("unnest", vec![array]))
                    .collect()
            }
            _ => Ok(vec![self.expression(expr)?.settle(self)?]),
        }
    }

    /// Gives a function that returns a bare `record` the type in its column definition list.
    fn define_record(
        &mut self,
        call: &mut Expr,
        definitions: &[(String, ast::TypeName)],
    ) -> Result<()> {
        // The rows of `unnest(ARRAY[ROW(1)])` have known fields, but to PostgreSQL they are bare too.
        let passes_rows_on = call.ty.is(&Type::RECORD)
            && matches!(&call.kind, ExprKind::Call { function, .. } if function.result.is_polymorphic());
        let is_bare = call.ty.is_record() && call.ty.fields().is_none();
        match (
            is_bare || (passes_rows_on && !definitions.is_empty()),
            definitions.is_empty(),
        ) {
            (true, true) => {
                bail!(
                    SYNTAX_ERROR,
                    "a column definition list is required for functions returning \"record\""
                )
            }
            (false, false) => {
                bail!(
                    SYNTAX_ERROR,
                    "a column definition list is only allowed for functions returning \"record\""
                )
            }
            (false, true) => {}
            (true, false) => {
                let fields = definitions
                    .iter()
                    .map(|(name, ty)| Ok(Field::new(name, self.data_type(ty)?)));
                call.ty = Type::new_record(fields.collect::<Result<_>>()?);
            }
        }
        Ok(())
    }
}

/// Where an expression's first function, column or literal is in the statement's text.
pub fn record_offset(record: &ast::Expr) -> Option<u32> {
    struct First(Option<u32>);

    impl Visitor for First {
        fn expression(&mut self, expr: &mut ast::Expr) {
            match expr {
                _ if self.0.is_some() => {}
                ast::Expr::Call(call) => self.0 = call.name.position.0,
                ast::Expr::Column(_, position) | ast::Expr::Literal(_, position) => {
                    self.0 = position.0
                }
                _ => walk_expression(self, expr),
            }
        }
    }

    let mut first = First(None);
    first.expression(&mut record.clone());
    first.0
}

fn alias_name(alias: &Option<ast::Alias>) -> Option<&str> {
    alias.as_ref().map(|alias| alias.name.as_str())
}
