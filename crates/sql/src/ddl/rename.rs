//! RENAME and SET SCHEMA.
//!
//! Definitions name one another by OID, and need no change. But views, defaults and conditions are also kept as SQL,
//! and that SQL is rewritten here so that it goes on meaning what it meant.

use std::sync::Arc;

use siding_syntax::ast::{self, DataStatement, FromItem, Literal, Name, Object};
use siding_syntax::visit::{Visitor, walk_expression, walk_query, walk_source};
use siding_syntax::{parse_expression, parse_statement};
use siding_tables::catalog::{
    Constraint, ConstraintKind, Definition, Enum, Index, KeySource, Relation, Sequence, TEMPORARY_SCHEMA,
    TableDefinition, Trigger, UserType, View, ViewQuery, row_type_oid,
};
use siding_tables::{Oid, Table, TableLock, Wait};
use siding_values::{Error, Result, bail};

use super::naming;
use crate::names::undefined_relation;
use crate::runner::Runner;

/// Calls a closure for each node of a tree, parents first.
struct Each<F>(F);

enum Node<'a> {
    Expression(&'a mut ast::Expr),
    Query(&'a mut ast::Query),
    Type(&'a mut ast::TypeName),
    /// These come after their children, so that a replacement is not visited.
    Source(&'a mut FromItem),
}

impl<F: FnMut(Node)> Visitor for Each<F> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        (self.0)(Node::Expression(expr));
        walk_expression(self, expr);
    }

    fn query(&mut self, query: &mut ast::Query) {
        (self.0)(Node::Query(query));
        walk_query(self, query);
    }

    fn source(&mut self, source: &mut FromItem) {
        walk_source(self, source);
        (self.0)(Node::Source(source));
    }

    fn type_name(&mut self, name: &mut ast::TypeName) {
        (self.0)(Node::Type(name));
    }
}

/// The last part of a reference to a column, qualified or not.
fn column_of<'a>(node: Node<'a>) -> Option<&'a mut String> {
    match node {
        Node::Expression(ast::Expr::Column(path, _)) => path.last_mut(),
        _ => None,
    }
}

/// Whether an expression over one table uses a column.
pub fn mentions_column(sql: &str, name: &str) -> bool {
    let mut found = false;
    let mut search = Each(|node: Node| found |= column_of(node).is_some_and(|column| column == name));
    parse_expression(sql).iter_mut().for_each(|expr| search.expression(expr));
    found
}

/// Rewrites a stored expression, and says whether it changed.
fn rewrite(sql: &mut String, change: &mut impl FnMut(Node)) -> Result<bool> {
    let mut expr = parse_expression(sql)?;
    let before = expr.clone();
    Each(change).expression(&mut expr);
    if expr != before {
        *sql = expr.to_string();
    }
    Ok(expr != before)
}

fn query_of(view: &ViewQuery) -> Result<ast::Query> {
    match parse_statement(&view.sql)? {
        ast::Statement::Data(DataStatement::Query(query)) => Ok(*query),
        _ => Err(Error::corrupt("the definition of a view is not a query")),
    }
}

/// The schema and name of an object that is in a schema.
fn place(definition: &mut Definition) -> Option<(&mut Oid, &mut String)> {
    match definition {
        Definition::Table(table) => Some((&mut table.schema, &mut table.name)),
        Definition::View(view) => Some((&mut view.schema, &mut view.name)),
        Definition::Sequence(sequence) => Some((&mut sequence.schema, &mut sequence.name)),
        Definition::Enum(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Composite(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Domain(ty) => Some((&mut ty.schema, &mut ty.name)),
        Definition::Function(function) => Some((&mut function.schema, &mut function.name)),
        _ => None,
    }
}

impl Runner {
    pub(super) fn rename(&self, object: &Object, new: &str, if_exists: bool) -> Result<()> {
        match object {
            Object::DomainConstraint { domain, name } => return self.rename_domain_check(domain, name, new),
            Object::Role(_) => return Err(Error::unsupported("renaming a role")),
            Object::Column { table, name } => return self.rename_column(table, name, new, if_exists),
            _ => {}
        }
        let name = new.to_owned();
        match self.object_to_alter(object, if_exists)? {
            None => Ok(()),
            Some(Definition::Schema(mut schema)) => {
                self.check_schema_name(new)?;
                let old = Some(std::mem::replace(&mut schema.name, name));
                self.store(Definition::Schema(schema))?;
                self.rewrite_all(&mut |node| {
                    name_of(node)
                        .filter(|name| name.schema == old)
                        .into_iter()
                        .for_each(|name| name.schema = Some(new.to_owned()));
                })
            }
            Some(Definition::Index(index)) => self.rename_key(index.table, Some(index.oid), None, new),
            Some(Definition::Constraint(found)) => self.rename_key(found.table, found.index(), Some(&found), new),
            Some(Definition::Trigger(trigger)) => {
                if super::routine::trigger_named(&self.catalog(), trigger.table, new).is_ok() {
                    bail!(DUPLICATE_OBJECT, "trigger \"{new}\" already exists");
                }
                self.store(Definition::Trigger(Trigger { name, ..trigger }))
            }
            Some(definition) => self.relocate(definition, None, Some(new)),
        }
    }

    /// A key's constraint and its index have one name.
    fn rename_key(&self, table: Oid, index: Option<Oid>, constraint: Option<&Constraint>, new: &str) -> Result<()> {
        let table = self.table(table)?;
        if let Some(index) = index.and_then(|index| table.index(index)) {
            self.relation_is_new(table.schema, new, false)?;
            self.store(Definition::Index(Index { name: new.to_owned(), ..Index::clone(index) }))?;
        }
        if let Some(constraint) = constraint.or(index.and_then(|index| table.constraint_of(index)).map(Arc::as_ref)) {
            naming::check_constraint_name(&table, new)?;
            self.store(Definition::Constraint(Constraint { name: new.to_owned(), ..constraint.clone() }))?;
        }
        Ok(())
    }

    pub(super) fn set_schema(&self, object: &Object, schema: &str, if_exists: bool) -> Result<()> {
        let Some(definition) = self.object_to_alter(object, if_exists)? else { return Ok(()) };
        let schema = self.creation_schema(&Name::qualified(schema, ""), false)?;
        let columns = match &definition {
            Definition::Table(table) => self.table(table.oid)?.columns.iter().map(|column| Some(column.oid)).collect(),
            _ => Vec::new(),
        };
        self.relocate(definition, Some(schema), None)?;
        let catalog = self.catalog();
        let mut owned = catalog.sequences().filter(|sequence| columns.contains(&sequence.owner));
        owned
            .try_for_each(|sequence| self.store(Definition::Sequence(Sequence { schema, ..Sequence::clone(sequence) })))
    }

    /// Gives an object another schema or name.
    fn relocate(&self, mut definition: Definition, to_schema: Option<Oid>, to_name: Option<&str>) -> Result<()> {
        let (schema, name) = place(&mut definition).ok_or_else(|| Error::unsupported("moving this object"))?;
        let qualified = |schema, name: &str| Name::qualified(self.schema_name(schema).unwrap_or_default(), name);
        let old = qualified(*schema, name);
        match to_schema {
            Some(target) if target == *schema => return Ok(()),
            Some(target) if [target, *schema].contains(&TEMPORARY_SCHEMA) => {
                return Err(Error::unsupported("moving an object into or out of the temporary schema"));
            }
            _ => (*schema, *name) = (to_schema.unwrap_or(*schema), to_name.unwrap_or(&old.name).to_owned()),
        }
        let (schema, new) = (*schema, qualified(*schema, name));
        if matches!(definition, Definition::Table(_) | Definition::View(_) | Definition::Sequence(_)) {
            self.relation_is_new(schema, &new.name, false)?;
        }
        if !matches!(definition, Definition::Function(_) | Definition::Sequence(_)) {
            self.check_type_name(schema, &new.name)?;
        }
        self.store(definition.clone())?;
        let follow = |name: &mut Name| {
            if *name == old {
                name.clone_from(&new);
            }
        };
        match definition {
            Definition::Function(function) => self.rewrite_users(Some(function.oid), &mut |node| {
                if let Node::Expression(ast::Expr::Call(call)) = node {
                    follow(&mut call.name);
                }
            }),
            Definition::Table(table) => self.follow_relation(table.oid, &old, &new),
            Definition::View(view) => self.follow_relation(view.oid, &old, &new),
            Definition::Sequence(sequence) => self.follow_relation(sequence.oid, &old, &new),
            _ => self.rewrite_all(&mut |node| {
                if let Node::Type(ty) = node {
                    follow(&mut ty.name);
                }
            }),
        }
    }

    fn rewrite_all(&self, change: &mut impl FnMut(Node)) -> Result<()> {
        self.rewrite_users(None, change)
    }

    /// Rewrites all stored SQL, but of views only those that use `object` if one is given.
    fn rewrite_users(&self, object: Option<Oid>, change: &mut impl FnMut(Node)) -> Result<()> {
        let catalog = self.catalog();
        for (view, stored) in
            catalog.queries().filter(|(_, query)| object.is_none_or(|oid| query.depends_on.contains(&oid)))
        {
            let mut query = query_of(stored)?;
            Each(&mut *change).query(&mut query);
            self.store_query(view, &query)?;
        }
        for ty in catalog.types() {
            let UserType::Domain(domain) = ty else { continue };
            let mut domain = Arc::unwrap_or_clone(Arc::clone(domain));
            let expressions =
                domain.default.iter_mut().chain(domain.checks.iter_mut().map(|check| &mut check.condition));
            let texts = expressions.map(|expression| &mut expression.sql);
            if rewrite_each(texts, change)? {
                self.store(Definition::Domain(domain))?;
            }
        }
        catalog.tables().try_for_each(|table| self.rewrite_table(table, change))
    }

    /// Rewrites the expressions of one table's columns, constraints, indexes and triggers.
    fn rewrite_table(&self, table: &Table, change: &mut impl FnMut(Node)) -> Result<()> {
        for mut column in table.columns.iter().cloned() {
            if rewrite_each(column.default.iter_mut().chain(column.generated.iter_mut().map(|it| &mut it.sql)), change)?
            {
                self.store(Definition::Column(column))?;
            }
        }
        for mut constraint in table.constraints.iter().cloned().map(Arc::unwrap_or_clone) {
            if let ConstraintKind::Check(condition) = &mut constraint.kind
                && rewrite(&mut condition.sql, change)?
            {
                self.store(Definition::Constraint(constraint))?;
            }
        }
        for mut index in table.indexes.iter().cloned().map(Arc::unwrap_or_clone) {
            let keys = index.keys.iter_mut().filter_map(|key| match &mut key.source {
                KeySource::Expression(expression, _) => Some(expression),
                KeySource::Column(_) => None,
            });
            if rewrite_each(keys.chain(&mut index.predicate).map(|expression| &mut expression.sql), change)? {
                self.store(Definition::Index(index))?;
            }
        }
        for mut trigger in self.catalog().triggers(table.oid).iter().cloned().map(Arc::unwrap_or_clone) {
            if rewrite_each(trigger.condition.iter_mut(), change)? {
                self.store(Definition::Trigger(trigger))?;
            }
        }
        Ok(())
    }

    fn store_query(&self, view: Oid, query: &ast::Query) -> Result<()> {
        let Some(mut definition) = self.catalog().definition(view) else { return Ok(()) };
        let stored = match &mut definition {
            Definition::View(view) => &mut view.query,
            Definition::Table(TableDefinition { materialized: Some(materialized), .. }) => &mut materialized.query,
            _ => return Ok(()),
        };
        let old = std::mem::replace(&mut stored.sql, query.to_string());
        if old == stored.sql { Ok(()) } else { self.store(definition) }
    }

    /// After an enum's label was renamed: it may be a default, or be cast to the enum.
    pub(super) fn follow_label(&self, ty: &Enum, from: &str, to: &str) -> Result<()> {
        let name = Name::qualified(self.schema_name(ty.schema).unwrap_or_default(), &ty.name);
        self.rewrite_all(&mut |node| {
            if let Node::Expression(ast::Expr::Cast { operand, target }) = node
                && let ast::Expr::Literal(Literal::String(text), _) = &mut **operand
                && (&target.name, text.as_str()) == (&name, from)
            {
                *text = to.to_owned();
            }
        })
    }

    /// After a relation has moved. Where a view qualifies columns by the old name, that becomes an alias.
    fn follow_relation(&self, relation: Oid, old: &Name, new: &Name) -> Result<()> {
        for (view, stored) in self.catalog().queries().filter(|(_, query)| query.depends_on.contains(&relation)) {
            let mut query = query_of(stored)?;
            let mut needs_alias = false;
            Each(|node: Node| match node {
                Node::Expression(ast::Expr::Column(path, _) | ast::Expr::Star(path, _)) if path.contains(&old.name) => {
                    needs_alias = old.name != new.name;
                    if path.len() > 1 && Some(&path[0]) == old.schema.as_ref() && path[1] == old.name {
                        path.remove(0);
                    }
                }
                _ => {}
            })
            .query(&mut query);
            let shadows = common_table_names(&mut query);
            Each(|node: Node| match node {
                Node::Source(FromItem::Table { name, alias }) if means(name, old, &shadows) => {
                    let keep_bare = name.schema.is_none() && !shadows.contains(&new.name);
                    *name = if keep_bare { Name::bare(&new.name) } else { new.clone() };
                    if needs_alias {
                        alias.get_or_insert(ast::Alias { name: old.name.clone(), columns: Vec::new() });
                    }
                }
                _ => {}
            })
            .query(&mut query);
            self.store_query(view, &query)?;
        }
        Ok(())
    }

    /// Before a view gains columns: a `*` in the views that read it must go on meaning those that it has now.
    pub(super) fn hide_new_columns(&self, widened: &View) -> Result<()> {
        let relation = Name::qualified(self.schema_name(widened.schema).unwrap_or_default(), &widened.name);
        let used = widened.query.columns.iter().map(|(name, _)| name.as_str()).collect();
        let renaming = ColumnRenaming { oid: widened.oid, relation: &relation, used, old: "", new: "" };
        for (view, stored) in self.catalog().queries().filter(|(_, query)| query.depends_on.contains(&widened.oid)) {
            let (mut query, mut has_star) = (query_of(stored)?, false);
            Each(|node: Node| has_star |= matches!(node, Node::Expression(ast::Expr::Star(..)))).query(&mut query);
            if has_star {
                renaming.restore_names(&mut query, stored)?;
                self.store_query(view, &query)?;
            }
        }
        Ok(())
    }

    fn rename_column(&self, relation: &Name, old: &str, new: &str, if_exists: bool) -> Result<()> {
        let catalog = self.catalog();
        let (oid, schema, used): (Oid, Oid, Vec<(Oid, String)>) =
            match self.lock_relation(relation, TableLock::AccessExclusive, Wait::Block)? {
                None => return self.fail_or_skip(undefined_relation(relation), if_exists),
                Some(Relation::Table(table)) => {
                    crate::names::column_position(&table, old)?;
                    naming::check_column_name(&table, new)?;
                    self.change_column(table.oid, old, |column| column.name = new.to_owned())?;
                    self.rewrite_table(&*self.table(table.oid)?, &mut |node| {
                        column_of(node)
                            .filter(|column| *column == old)
                            .into_iter()
                            .for_each(|column| *column = new.to_owned());
                    })?;
                    (
                        table.oid,
                        table.schema,
                        table.columns.iter().map(|column| (column.oid, column.name.clone())).collect(),
                    )
                }
                Some(Relation::View(view)) => {
                    let mut renamed = View::clone(&view);
                    let Some(column) = renamed.query.columns.iter_mut().find(|(name, _)| name == old) else {
                        bail!(UNDEFINED_COLUMN, "column \"{old}\" does not exist");
                    };
                    column.0 = new.to_owned();
                    naming::check_distinct(renamed.query.columns.iter().map(|(name, _)| name))?;
                    self.store(Definition::View(renamed))?;
                    (
                        view.oid,
                        view.schema,
                        view.query.columns.iter().map(|(name, _)| (view.oid, name.clone())).collect(),
                    )
                }
                Some(_) => bail!(WRONG_OBJECT_TYPE, "cannot rename columns of relation \"{}\"", relation.name),
            };
        let relation = Name::qualified(self.schema_name(schema).unwrap_or_default(), &relation.name);
        for (view, stored) in catalog.queries().filter(|(_, query)| query.depends_on.contains(&oid)) {
            let used = used.iter().filter(|(oid, _)| stored.depends_on.contains(oid)).map(|(_, name)| name.as_str());
            let renaming = ColumnRenaming { oid, relation: &relation, used: used.collect(), old, new };
            self.store_query(view, &renaming.apply(stored)?)?;
        }
        Ok(())
    }
}

fn rewrite_each<'a>(texts: impl Iterator<Item = &'a mut String>, change: &mut impl FnMut(Node)) -> Result<bool> {
    texts.into_iter().try_fold(false, |changed, sql| Ok(rewrite(sql, change)? || changed))
}

/// The name of the relation, type or function that a node refers to.
fn name_of<'a>(node: Node<'a>) -> Option<&'a mut Name> {
    match node {
        Node::Expression(ast::Expr::Call(call)) => Some(&mut call.name),
        Node::Source(FromItem::Table { name, .. }) => Some(name),
        Node::Type(ty) => Some(&mut ty.name),
        _ => None,
    }
}

fn common_table_names(query: &mut ast::Query) -> Vec<String> {
    let mut names = Vec::new();
    Each(|node: Node| {
        if let Node::Query(ast::Query { with: Some(with), .. }) = node {
            names.extend(with.tables.iter().map(|table| table.name.clone()));
        }
    })
    .query(query);
    names
}

/// Whether a name in a view that uses `relation` stands for it, rather than for a query of WITH.
fn means(name: &Name, relation: &Name, shadows: &[String]) -> bool {
    name.name == relation.name
        && if name.schema.is_none() { !shadows.contains(&name.name) } else { name.schema == relation.schema }
}

/// What the renaming of a column does to one view.
struct ColumnRenaming<'a> {
    oid: Oid,
    relation: &'a Name,
    /// The relation's columns that the view uses, by their old names.
    used: Vec<&'a str>,
    old: &'a str,
    new: &'a str,
}

impl ColumnRenaming<'_> {
    fn apply(&self, view: &ViewQuery) -> Result<ast::Query> {
        let mut query = query_of(view)?;
        match self.alias_if_plain(&mut query) {
            _ if !self.used.contains(&self.old) && !mentions_in_query(&mut query, self.new) => {}
            Some(alias) => self.rename_references(&mut query, &alias),
            None => self.restore_names(&mut query, view)?,
        }
        Ok(query)
    }

    /// What the relation is called in a query where it is plain to see which references are to the column: it is read
    /// once, by the outermost SELECT, and a name that has no qualifier can mean nothing else.
    fn alias_if_plain(&self, query: &mut ast::Query) -> Option<String> {
        let ast::QueryBody::Select(select) = &query.body else { return None };
        let is_either = |name: &str| [self.old, self.new].contains(&name);
        let hides = select.targets.iter().any(|target| target.alias.as_deref().is_some_and(is_either));
        let is_alone = matches!(&select.from[..], [FromItem::Table { name, .. }] if means(name, self.relation, &[]));
        let (mut aliases, mut others, mut queries, mut plain) = (Vec::new(), Vec::new(), 0, query.with.is_none());
        Each(|node: Node| match node {
            Node::Query(query) => {
                let is_nested = queries > 0;
                plain &= (is_alone || !is_nested) && !(self.has_bare_name(query) && (is_nested || hides || !is_alone));
                queries += 1;
            }
            Node::Source(FromItem::Table { name, alias }) => {
                plain &= alias.as_ref().is_none_or(|alias| alias.columns.is_empty());
                let list = if means(name, self.relation, &[]) { &mut aliases } else { &mut others };
                list.push(alias.as_ref().map_or(&name.name, |alias| &alias.name).clone());
            }
            Node::Source(FromItem::Join(join)) => {
                plain &= join.alias.is_none()
                    && matches!(join.condition, ast::JoinCondition::On(_) | ast::JoinCondition::Cross);
            }
            Node::Source(_) | Node::Expression(ast::Expr::Field { .. }) => plain = false,
            _ => {}
        })
        .query(query);
        aliases.pop().filter(|alias| plain && aliases.is_empty() && !others.contains(alias))
    }

    /// Whether a query mentions the old or the new name with no qualifier.
    fn has_bare_name(&self, query: &mut ast::Query) -> bool {
        let is_bare = |path: &[String]| path == [self.old] || path == [self.new];
        let mut found = false;
        Each(|node: Node| found |= matches!(node, Node::Expression(ast::Expr::Column(path, _)) if is_bare(path)))
            .query(query);
        found
    }

    fn rename_references(&self, query: &mut ast::Query, alias: &str) {
        let is_reference = |path: &[String]| match path {
            [.., qualifier, name] => qualifier == alias && name == self.old,
            path => path == [self.old],
        };
        if let ast::QueryBody::Select(select) = &mut query.body {
            for target in &mut select.targets {
                if matches!(&target.expr, ast::Expr::Column(path, _) if is_reference(path)) {
                    target.alias.get_or_insert(self.old.to_owned());
                }
            }
        }
        Each(|node: Node| match node {
            Node::Expression(ast::Expr::Column(path, _)) if is_reference(path) => {
                *path = vec![alias.to_owned(), self.new.to_owned()]
            }
            _ => {}
        })
        .query(query);
    }

    /// Reads the relation through a subquery that gives the columns their old names. That is right for any query but
    /// one that uses whole rows.
    fn restore_names(&self, query: &mut ast::Query, view: &ViewQuery) -> Result<()> {
        if view.depends_on.contains(&row_type_oid(self.oid)) {
            let feature = format!("this change while a view uses whole rows of \"{}\"", self.relation.name);
            return Err(Error::unsupported(feature).with_hint("Drop the view first, and create it again afterwards."));
        }
        let shadows = common_table_names(query);
        let target = |&name: &&str| match name == self.old {
            true => ast::Target { expr: ast::Expr::column(self.new), alias: Some(name.to_owned()) },
            false => ast::Target { expr: ast::Expr::column(name), alias: None },
        };
        Each(|node: Node| {
            if let Node::Source(source) = node
                && let FromItem::Table { name, alias } = source
                && means(name, self.relation, &shadows)
            {
                let alias = alias.take().or(Some(ast::Alias { name: name.name.clone(), columns: Vec::new() }));
                let select = ast::Select {
                    targets: self.used.iter().map(target).collect(),
                    from: vec![source.clone()],
                    ..Default::default()
                };
                *source = FromItem::Subquery {
                    query: Box::new(ast::QueryBody::Select(Box::new(select)).into()),
                    lateral: false,
                    alias,
                };
            }
        })
        .query(query);
        Ok(())
    }
}

fn mentions_in_query(query: &mut ast::Query, name: &str) -> bool {
    let mut found = false;
    Each(|node: Node| found |= column_of(node).is_some_and(|column| column == name)).query(query);
    found
}
