//! The rules that `siding.set_*` calls have added to the schema: `siding.rules`, which shows them,
//! and `siding.dump_rules()`, which gives the calls again, since `pg_dump` cannot.

use siding_tables::catalog::ScopeRule;
use siding_tables::{Catalog, Table};
use siding_values::{Call, Result, Value, quote_identifier, quote_literal};

use crate::functions::runner;
use crate::runner::Runner;

/// Concurrent changes of rules can make a cycle of scope parents.
const PARENTS_MAX: usize = 32;

/// One rule, which `siding.set_<name>(table [, column] [, value])` makes.
struct Rule<'a> {
    name: &'static str,
    table: &'a Table,
    /// Set if it is a rule of this column, rather than one of the table.
    column: Option<&'a str>,
    value: Option<&'a str>,
}

/// In an order in which they can be made: a table's scope comes before those that follow it.
fn all(catalog: &Catalog) -> Vec<Rule<'_>> {
    let mut tables = Vec::from_iter(catalog.tables().filter(|table| !table.is_temporary()));
    tables.sort_by_cached_key(|table| (count_parents(catalog, table), table.name.clone()));
    let mut rules = Vec::new();
    for table in tables {
        if let Some((name, position)) = scope_rule(table) {
            rules.push(Rule {
                name,
                table,
                column: None,
                value: Some(&table.columns[position].name),
            });
        }
        for column in table.columns.iter().filter(|column| column.is_attachment) {
            rules.push(Rule {
                name: "attachment",
                table,
                column: Some(&column.name),
                value: None,
            });
        }
        let of_columns = table.columns.iter().map(|it| (Some(&*it.name), it.merge));
        for (column, policy) in std::iter::once((None, table.merge)).chain(of_columns) {
            rules.extend(policy.map(|policy| Rule {
                name: "merge",
                table,
                column,
                value: Some(policy.name()),
            }));
        }
    }
    rules
}

/// The name of the table's scope rule, and the position of the column that it names.
fn scope_rule(table: &Table) -> Option<(&'static str, usize)> {
    match table.scope {
        ScopeRule::Global | ScopeRule::Depots => None,
        ScopeRule::Column(position) => Some(("scope_column", position)),
        ScopeRule::Parent(_) => {
            let key = table.scope_key.as_ref()?.foreign_key()?;
            // The call chooses the shortest key that has the column, so name one that leads here.
            let is_in_rival = |position: &&usize| {
                table.foreign_keys().any(|(_, other)| {
                    other.columns != key.columns
                        && other.columns.len() <= key.columns.len()
                        && other.columns.contains(position)
                })
            };
            let position = key.columns.iter().min_by_key(is_in_rival)?;
            Some(("scope_parent", *position))
        }
    }
}

fn count_parents<'a>(catalog: &'a Catalog, table: &'a Table) -> usize {
    let parent = |child: &&'a Table| {
        let key = child.scope_key.as_ref()?.foreign_key()?;
        catalog.table(key.parent).map(|parent| &**parent)
    };
    std::iter::successors(parent(&table), parent)
        .take(PARENTS_MAX)
        .count()
}

/// A table's name as `siding.conflicts` has it: with its schema, unless that is `public`.
pub(super) fn table_name(catalog: &Catalog, table: &Table) -> String {
    match catalog.schema_name(table.schema) {
        "public" => table.name.clone(),
        schema => format!("{schema}.{}", table.name),
    }
}

/// The rows of `siding.rules`.
pub(super) fn rows(runner: &Runner) -> Result<Vec<Vec<Value>>> {
    let catalog = runner.catalog();
    let mut rows = Vec::new();
    for rule in all(&catalog) {
        let table = table_name(&catalog, rule.table);
        let object = match rule.column {
            Some(column) => format!("{table}.{column}"),
            None => table,
        };
        let value = rule.value.unwrap_or("true");
        rows.push(vec![object.into(), rule.name.into(), value.into()]);
    }
    for closed in runner.engine().database.closed_tables()? {
        let Some(table) = catalog.table(closed.table) else {
            continue;
        };
        let table = table_name(&catalog, table);
        let row = |rule: &str, value: String| vec![table.clone().into(), rule.into(), value.into()];
        rows.push(row("closed_rows", closed.rows.to_string()));
        rows.extend(closed.awaited.into_iter().map(|name| row("awaits", name)));
    }
    Ok(rows)
}

/// `siding.dump_rules()`: one statement on each line.
pub(super) fn dump(call: &Call) -> Result<Value> {
    let catalog = runner(call)?.catalog();
    let mut sql = String::new();
    for rule in all(&catalog) {
        let schema = quote_identifier(catalog.schema_name(rule.table.schema));
        let table = quote_literal(&format!("{schema}.{}", quote_identifier(&rule.table.name)));
        let arguments = rule.column.into_iter().chain(rule.value).map(quote_literal);
        let arguments = Vec::from_iter(arguments).join(", ");
        sql += &format!("SELECT siding.set_{}({table}, {arguments});\n", rule.name);
    }
    Ok(sql.into())
}
