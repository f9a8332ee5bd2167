//! The views that stand for an imported table's partitions. Unlike other views they have all of their table's columns, under the
//! names that those have now.
//!
//! Nothing is written for that when the table changes. The stored query has the columns of the import, and the catalog adds the
//! *later* ones. So it holds after any merge of schemas, and a migration locks no partition.

use siding_syntax::ast::{self, DataStatement, FromItem};
use siding_syntax::parse_statement;

use super::{Mention, respell_query};
use crate::schema::catalog::stored::VIEW_QUERY;
use crate::schema::catalog::*;

impl Catalog {
    /// The imported table of which a view could be a partition: one whose rows it only filters, and whose columns it only lists.
    pub fn table_of_partition(&self, view: Oid) -> Option<&Arc<Table>> {
        let stored = self.stored_view(view)?;
        let mut used = stored.query.depends_on.iter();
        let table = used.find_map(|oid| self.table(*oid))?;
        table.partitioned.as_ref()?;
        Some(table).filter(|_| stored.filter().is_some())
    }

    /// The columns that a partition has although its stored query lacks them. It keeps nobody from dropping or retyping those.
    pub fn later_columns(&self, view: Oid) -> Vec<Oid> {
        let Some(view) = self.view(view).filter(|it| it.is_partition) else {
            return Vec::new();
        };
        let stored = self.stored_view(view.oid).unwrap_or(view);
        let used = view.query.depends_on.iter().copied();
        used.filter(|it| !stored.query.depends_on.contains(it))
            .collect()
    }

    fn stored_view(&self, oid: Oid) -> Option<&View> {
        match self.objects.live(oid)? {
            Definition::View(stored) => Some(stored),
            _ => None,
        }
    }

    /// The table's column for each of a partition's.
    fn columns_of_partition(&self, view: &View) -> Option<Vec<&Column>> {
        let mut used = view.query.depends_on.iter().filter(|_| view.is_partition);
        let table = used.find_map(|oid| self.table(*oid))?;
        let names = view.query.columns.iter().map(|(name, _)| name);
        names
            .map(|name| Some(&table.columns[table.position(name)?]))
            .collect()
    }

    /// What other views know each column of a view by. A merge can put a column before a partition's later ones, so a partition's
    /// go by their OIDs, and any other view's by position.
    pub(super) fn members_of_view(&self, view: &View) -> Vec<(Oid, String)> {
        match self.columns_of_partition(view) {
            Some(columns) => Vec::from_iter(columns.iter().map(|it| (it.oid, it.name.clone()))),
            None => (0..)
                .zip(view.query.columns.iter().map(|(name, _)| name.clone()))
                .collect(),
        }
    }

    /// Gives the partitions among these relations their tables' columns, and takes them off the list: other views' spellings
    /// are compared with the result, and their own have been followed.
    pub(in crate::schema::catalog) fn resolve_partitions(&mut self, fresh: &mut Vec<Oid>) {
        fresh.retain(|oid| {
            let Some(stored) = self.view(*oid).filter(|it| it.is_partition) else {
                return true;
            };
            // One that has been replaced by another kind of query is an ordinary view.
            let view = self.with_columns_of_table(stored).unwrap_or_else(|| View {
                is_partition: false,
                ..View::clone(stored)
            });
            let is_done = view.is_partition;
            self.relations.insert(*oid, Relation::View(view.into()));
            !is_done
        });
    }

    fn with_columns_of_table(&self, stored: &View) -> Option<View> {
        let table = self.table_of_partition(stored.oid)?;
        let mut view = stored.clone();
        let changes = self.changes(view.oid, VIEW_QUERY);
        if !changes.is_empty() {
            respell_query(&mut view.query, &changes);
        }
        let mut select = plain_select(&view.query.sql)?;
        let listed = select
            .targets
            .iter()
            .map(|it| table.position(column_of(it)?));
        let mut positions = listed.collect::<Option<Vec<usize>>>()?;
        let later = Vec::from_iter((0..table.columns.len()).filter(|it| !positions.contains(it)));
        positions.extend(later);

        select.targets.clear();
        view.query.columns.clear();
        for column in positions.into_iter().map(|it| &table.columns[it]) {
            select.targets.push(ast::Target {
                expr: ast::Expr::column(&column.name),
                alias: None,
            });
            let field = (column.name.clone(), column.data_type.clone());
            view.query.columns.push(field);
            view.query.depends_on.push(column.oid);
        }
        view.query.depends_on.sort_unstable();
        view.query.depends_on.dedup();
        view.query.sql = ast::Query::from(ast::QueryBody::Select(Box::new(select))).to_string();
        Some(view)
    }
}

impl View {
    /// The condition of a query that lists columns of one table under their own names, and has only a WHERE besides.
    pub fn filter(&self) -> Option<ast::Expr> {
        let select = plain_select(&self.query.sql)?;
        let names = self.query.columns.iter().map(|(name, _)| Some(&name[..]));
        let has_own_names = select.targets.iter().map(column_of).eq(names);
        select.filter.filter(|_| has_own_names)
    }

    /// What such a query calls its table's rows. After a rename of the table, that is its old name.
    pub fn name_of_rows(&self) -> Option<String> {
        match plain_select(&self.query.sql)?.from.pop()? {
            FromItem::Table {
                alias: Some(it), ..
            } => Some(it.name),
            FromItem::Table { name, .. } => Some(name.name),
            _ => None,
        }
    }
}

impl Mention {
    /// For a view that has become a partition since it was mentioned, or has ceased to be one. Its columns have kept their places.
    pub(super) fn follow_kind_of_view(&mut self, now: &Self) {
        let is_by_position = |it: &Self| it.members.first().is_some_and(|(key, _)| *key == 0);
        if is_by_position(self) != is_by_position(now) {
            for ((key, _), (new_key, _)) in self.members.iter_mut().zip(&now.members) {
                *key = *new_key;
            }
        }
    }
}

/// `SELECT .. FROM table WHERE ..`, if `sql` is no more than that.
fn plain_select(sql: &str) -> Option<ast::Select> {
    let Ok(ast::Statement::Data(DataStatement::Query(query))) = parse_statement(sql) else {
        return None;
    };
    let ast::QueryBody::Select(select) = &query.body else {
        return None;
    };
    let [FromItem::Table { alias, .. }] = &select.from[..] else {
        return None;
    };
    let plain = ast::Select {
        targets: select.targets.clone(),
        from: select.from.clone(),
        filter: select.filter.clone(),
        ..ast::Select::default()
    };
    let is_plain = *query == ast::QueryBody::Select(Box::new(plain.clone())).into()
        && alias.as_ref().is_none_or(|it| it.columns.is_empty());
    is_plain.then_some(plain)
}

fn column_of(target: &ast::Target) -> Option<&str> {
    match &target.expr {
        ast::Expr::Column(path, _) => path.last().map(String::as_str),
        _ => None,
    }
}
