//! Rewriting a view's query so that it means what it meant, after the relations that it reads have changed.

use std::collections::BTreeMap;

use siding_syntax::ast::{self, FromItem, Name};
use siding_syntax::visit::Visitor;

use super::Change;
use super::walk::{Each, Node};
use crate::schema::catalog::{ObjectKind, Oid, row_type_oid};

/// `depends_on` tells which of a table's columns the view uses.
pub(super) fn follow_columns(query: &mut ast::Query, change: &Change, depends_on: &[Oid]) {
    let (relation, is_view) = (&change.then.qualified(), change.kind == ObjectKind::View);
    let uses_whole_rows = depends_on.contains(&row_type_oid(change.then.oid));
    if change.has_shifted() {
        follow_positions(query, change);
    }
    // For each column that is still there: whether it is used, its name in the query so far, and its name now.
    let mut columns = Vec::from_iter(
        change
            .members()
            .map(|(oid, old, new)| (is_view || depends_on.contains(&oid), old.to_owned(), new)),
    );
    let used = |columns: &[(bool, String, &str)]| {
        Vec::from_iter(
            columns
                .iter()
                .filter(|(is_used, ..)| *is_used)
                .map(|(_, name, _)| name.clone()),
        )
    };
    let groups_by_key = change
        .primary_key
        .is_some_and(|it| depends_on.contains(&it));
    while let Some(first) = columns.iter().position(|(_, old, new)| old != new) {
        let is_free = |name: &str| columns.iter().all(|(_, other, _)| other != name);
        // Columns that have swapped names go by way of a third, which is longer than any real one.
        let (place, new) = match columns.iter().position(|(.., new)| is_free(new)) {
            Some(place) => (place, columns[place].2.to_owned()),
            None => (first, format!("{first:_<64}")),
        };
        let renaming = ColumnRenaming {
            relation,
            uses_whole_rows,
            used: used(&columns),
            old: &columns[place].1,
            new: &new,
        };
        // The view is bound without the columns that it does not use.
        if renaming.used.contains(&columns[place].1) {
            match renaming.alias_if_plain(query) {
                Some(alias) => renaming.rename_references(query, &alias),
                // A subquery would have no primary key.
                None if groups_by_key => {
                    renaming.give_aliases(query, &names_by_position(change, &columns, place))
                }
                None => renaming.restore_names(query),
            }
        }
        columns[place].1 = new;
    }
    // A `*` must go on meaning the columns that a view had, and no name may come to mean a later one.
    let mut has_star = false;
    Each(|node: Node| has_star |= matches!(node, Node::Expression(ast::Expr::Star(..))))
        .query(query);
    let is_later = |(key, _): &&(Oid, String)| change.then.members.iter().all(|(it, _)| it != key);
    let mut later = change.now.members.iter().filter(is_later);
    if is_view && later.any(|(_, name)| has_star || could_take_up(query, name)) {
        ColumnRenaming {
            relation,
            uses_whole_rows,
            used: used(&columns),
            old: "",
            new: "",
        }
        .restore_names(query);
    }
}

/// What the query calls each column that a table has now, up to `columns[last]`. `columns` is as in [`follow_columns`].
fn names_by_position(
    change: &Change,
    columns: &[(bool, String, &str)],
    last: usize,
) -> Vec<String> {
    let mut names = Vec::new();
    for (oid, _) in &change.now.members {
        let place = change.members().position(|(member, ..)| member == *oid);
        names.push(match place.map(|place| &columns[place]) {
            Some((true, name, _)) => name.clone(),
            _ => unused_name(*oid),
        });
        if place == Some(last) {
            break;
        }
    }
    names
}

/// An alias that the view cannot mean, for a column that it does not use.
fn unused_name(column: Oid) -> String {
    format!("unused_{column}")
}

/// Keeps each alias with its column, after an earlier one has been dropped, or one has been merged in before it.
fn follow_positions(query: &mut ast::Query, change: &Change) {
    let (relation, shadows) = (change.then.qualified(), common_table_names(query));
    Each(|node: Node| {
        let Node::Source(FromItem::Table {
            name,
            alias: Some(alias),
        }) = node
        else {
            return;
        };
        if !means(name, &relation, &shadows) {
            return;
        }
        let oids = change.then.members.iter().map(|(oid, _)| *oid);
        let mut given = BTreeMap::from_iter(oids.zip(std::mem::take(&mut alias.columns)));
        given.retain(|oid, _| change.now.members.iter().any(|(it, _)| it == oid));
        for (oid, _) in &change.now.members {
            if given.is_empty() {
                break;
            }
            let name = given.remove(oid);
            alias
                .columns
                .push(name.unwrap_or_else(|| unused_name(*oid)));
        }
    })
    .query(query);
}

/// After relations have moved. Where the query qualifies columns by an old name, that becomes an alias.
pub(super) fn follow_relations(query: &mut ast::Query, moves: &[(Name, Name)]) {
    let mut needs_alias = vec![false; moves.len()];
    Each(|node: Node| {
        let Node::Expression(ast::Expr::Column(path, _) | ast::Expr::Star(path, _)) = node else {
            return;
        };
        for ((old, new), needs_alias) in moves.iter().zip(&mut needs_alias) {
            *needs_alias |= path.contains(&old.name) && old.name != new.name;
            if path.len() > 1 && Some(&path[0]) == old.schema.as_ref() && path[1] == old.name {
                path.remove(0);
            }
        }
    })
    .query(query);
    // A new name may be what another source is called here.
    Each(|node: Node| {
        let Node::Source(source) = node else {
            return;
        };
        let Some(taken) = name_in_query(source) else {
            return;
        };
        let clashes = moves
            .iter()
            .map(|(old, new)| new.name == *taken && old.name != new.name);
        needs_alias
            .iter_mut()
            .zip(clashes)
            .for_each(|(needs_alias, clashes)| *needs_alias |= clashes);
    })
    .query(query);
    let shadows = common_table_names(query);
    Each(|node: Node| {
        let Node::Source(FromItem::Table { name, alias }) = node else {
            return;
        };
        let Some(place) = moves.iter().position(|(old, _)| means(name, old, &shadows)) else {
            return;
        };
        let (old, new) = &moves[place];
        let keep_bare = name.schema.is_none() && !shadows.contains(&new.name);
        *name = if keep_bare {
            Name::bare(&new.name)
        } else {
            new.clone()
        };
        if needs_alias[place] {
            alias.get_or_insert(ast::Alias {
                name: old.name.clone(),
                columns: Vec::new(),
            });
        }
    })
    .query(query);
}

/// What a source is called in its query, if anything.
fn name_in_query(source: &FromItem) -> Option<&String> {
    let (alias, own_name) = match source {
        FromItem::Table { name, alias } => (alias, Some(&name.name)),
        FromItem::Subquery { alias, .. } => (alias, None),
        FromItem::Functions {
            alias, functions, ..
        } => match functions.first().map(|it| &it.call) {
            Some(ast::Expr::Call(call)) => (alias, Some(&call.name.name)),
            _ => (alias, None),
        },
        FromItem::Join(join) => (&join.alias, None),
    };
    alias.as_ref().map(|alias| &alias.name).or(own_name)
}

fn common_table_names(query: &mut ast::Query) -> Vec<String> {
    let mut names = Vec::new();
    Each(|node: Node| {
        if let Node::Query(ast::Query {
            with: Some(with), ..
        }) = node
        {
            names.extend(with.tables.iter().map(|table| table.name.clone()));
        }
    })
    .query(query);
    names
}

/// Whether a name in a view that uses `relation` stands for it, rather than for a query of WITH.
fn means(name: &Name, relation: &Name, shadows: &[String]) -> bool {
    name.name == relation.name
        && if name.schema.is_none() {
            !shadows.contains(&name.name)
        } else {
            name.schema == relation.schema
        }
}

/// What the renaming of a column does to one view.
struct ColumnRenaming<'a> {
    relation: &'a Name,
    uses_whole_rows: bool,
    /// The relation's columns that the view uses, by their old names.
    used: Vec<String>,
    old: &'a str,
    new: &'a str,
}

impl ColumnRenaming<'_> {
    /// What the relation is called in a query where it is plain to see which references are to the column: it is read
    /// once, by the outermost SELECT, and a name that has no qualifier can mean nothing else.
    fn alias_if_plain(&self, query: &mut ast::Query) -> Option<String> {
        let ast::QueryBody::Select(select) = &query.body else {
            return None;
        };
        let is_either = |name: &str| [self.old, self.new].contains(&name);
        let may_name_outputs = !query.order_by.is_empty()
            || !select.group_by.is_empty()
            || matches!(select.distinct, ast::Distinct::On(_));
        let hides = may_name_outputs
            && select
                .targets
                .iter()
                .any(|target| target.alias.as_deref().is_some_and(is_either));
        let is_alone = matches!(&select.from[..], [FromItem::Table { name, .. }] if means(name, self.relation, &[]));
        let (mut aliases, mut others, mut queries, mut plain) =
            (Vec::new(), Vec::new(), 0, query.with.is_none());
        Each(|node: Node| match node {
            Node::Query(query) => {
                let is_nested = queries > 0;
                plain &= (is_alone || !is_nested)
                    && !(self.has_bare_name(query) && (is_nested || hides || !is_alone));
                queries += 1;
            }
            Node::Source(FromItem::Table { name, alias }) => {
                plain &= alias.as_ref().is_none_or(|alias| alias.columns.is_empty());
                let list = if means(name, self.relation, &[]) {
                    &mut aliases
                } else {
                    &mut others
                };
                list.push(
                    alias
                        .as_ref()
                        .map_or(&name.name, |alias| &alias.name)
                        .clone(),
                );
            }
            Node::Source(FromItem::Join(join)) => {
                plain &= join.alias.is_none()
                    && matches!(
                        join.condition,
                        ast::JoinCondition::On(_) | ast::JoinCondition::Cross
                    );
            }
            Node::Source(_) | Node::Expression(ast::Expr::Field { .. }) => plain = false,
            _ => {}
        })
        .query(query);
        aliases
            .pop()
            .filter(|alias| plain && aliases.is_empty() && !others.contains(alias))
    }

    /// Whether a query mentions the old or the new name with no qualifier.
    fn has_bare_name(&self, query: &mut ast::Query) -> bool {
        let is_bare = |path: &[String]| path == [self.old] || path == [self.new];
        let mut found = false;
        Each(|node: Node| {
            found |= matches!(node, Node::Expression(ast::Expr::Column(path, _)) if is_bare(path))
        })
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

    /// Gives the relation's first columns these names, as far as the query does not name them already.
    fn give_aliases(&self, query: &mut ast::Query, names: &[String]) {
        if self.uses_whole_rows {
            return;
        }
        let shadows = common_table_names(query);
        Each(|node: Node| {
            if let Node::Source(FromItem::Table { name, alias }) = node
                && means(name, self.relation, &shadows)
            {
                let alias = alias.get_or_insert_with(|| ast::Alias {
                    name: name.name.clone(),
                    columns: Vec::new(),
                });
                let given = alias.columns.len();
                alias.columns.extend(names.iter().skip(given).cloned());
            }
        })
        .query(query);
    }

    /// Reads the relation through a subquery that gives the columns their old names. That is right for any query but
    /// one that uses whole rows, which is left as it is.
    fn restore_names(&self, query: &mut ast::Query) {
        if self.uses_whole_rows {
            return;
        }
        let shadows = common_table_names(query);
        let target = |name: &String| match name == self.old {
            true => ast::Target {
                expr: ast::Expr::column(self.new),
                alias: Some(name.to_owned()),
            },
            false => ast::Target {
                expr: ast::Expr::column(name),
                alias: None,
            },
        };
        Each(|node: Node| {
            if let Node::Source(source) = node
                && let FromItem::Table { name, alias } = source
                && means(name, self.relation, &shadows)
            {
                let alias = alias.take().or(Some(ast::Alias {
                    name: name.name.clone(),
                    columns: Vec::new(),
                }));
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
    }
}

/// Whether a query could come to mean a column of this name, in a source that it does not name for it.
fn could_take_up(query: &mut ast::Query, name: &str) -> bool {
    let (mut is_loose, mut is_qualified, mut has_join_alias) = (false, false, false);
    Each(|node: Node| match node {
        Node::Expression(ast::Expr::Column(path, _))
            if path.last().is_some_and(|it| it == name) =>
        {
            is_loose |= path.len() == 1;
            is_qualified |= path.len() > 1;
        }
        Node::Source(FromItem::Join(join)) => {
            has_join_alias |= join.alias.is_some();
            is_loose |= match &join.condition {
                ast::JoinCondition::Natural => true,
                ast::JoinCondition::Using { columns, .. } => columns.iter().any(|it| it == name),
                ast::JoinCondition::On(_) | ast::JoinCondition::Cross => false,
            };
        }
        _ => {}
    })
    .query(query);
    is_loose || (is_qualified && has_join_alias)
}
