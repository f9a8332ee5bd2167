//! The rules that `siding.set_*` calls have added to the schema. [`of_table`] is the one list of them, from which
//! `siding.rules`, `siding.dump_rules()` and the labels in a dump are all made.

use std::borrow::Cow;
use std::collections::BTreeSet;

use siding_tables::catalog::{Mode, ScopeRule};
use siding_tables::{Catalog, Oid, Table};
use siding_values::{
    Call, Context, Error, NoSession, Result, Type, Value, error, quote_identifier, quote_literal,
};

use super::duplicates::SET_ASIDE;
use super::scopes::Named;
use crate::functions::runner;
use crate::runner::Runner;

/// The one rule whose call names a key instead of a table. The key stands in the place of a column.
const DUPLICATES: &str = "duplicates";

/// One rule, which `siding.set_<name>(table [, column] [, value [, condition]])` makes.
pub(super) struct Rule<'a> {
    pub name: &'static str,
    pub table: &'a Table,
    /// Set if it is a rule of this column, rather than one of the table.
    column: Option<&'a str>,
    value: Option<Cow<'a, str>>,
    condition: Option<&'a str>,
    /// The foreign key of a scope rule, which only a label names.
    key: Option<String>,
    pub named: Named,
}

impl Rule<'_> {
    /// Those of its call, after the table.
    pub fn arguments(&self) -> impl Iterator<Item = &str> {
        self.column
            .into_iter()
            .chain(self.value.as_deref())
            .chain(self.condition)
    }

    /// As a label has it.
    pub fn as_entry(&self) -> Vec<String> {
        let words = [self.name].into_iter().chain(self.arguments());
        let mut entry = Vec::from_iter(words.map(str::to_owned));
        entry.extend(self.key.clone());
        entry.extend(self.named.0.iter().cloned().flat_map(<[String; 2]>::from));
        entry
    }

    /// Whether its call would take another foreign key of its column.
    fn has_rival_key(&self) -> bool {
        let is_rival = self.table.named_scope().and_then(|scope| {
            let own = self.key.as_ref().filter(|it| !it.is_empty())?;
            let position = self.table.position_of(scope.column)?;
            Some(super::scopes::chosen_key(self.table, position)?.name != *own)
        });
        is_rival == Some(true)
    }

    /// Why it has no effect, and its call would be refused. Its table may have lost its scopes, or a column its type.
    fn fault(&self, runner: &Runner) -> Option<Error> {
        let table = self.table;
        match (self.name, self.condition, table.retention_rule()) {
            ("priority", Some(sql), _) => runner.priority_condition(table, sql).err(),
            ("retention", _, Some((rule, position))) => {
                let unless = rule.unless.as_deref();
                (runner.check_retention(table, &table.columns[position], unless)).err()
            }
            _ => None,
        }
    }

    /// The rest of its call, with a comma before each.
    fn named_arguments(&self) -> String {
        let as_sql =
            |(name, value): &(String, String)| [", ", name, " => ", &quote_literal(value)].concat();
        self.named.0.iter().map(as_sql).collect()
    }
}

/// A dump makes these calls in this order, on a table that has its columns and nothing else.
pub(super) fn of_table<'a>(catalog: &Catalog, table: &'a Table) -> Vec<Rule<'a>> {
    let mut rules = Vec::new();
    if let Some((scope, keyless)) = catalog.stated_scope(table)
        && let Some(position) = table.position_of(scope.column)
    {
        rules.extend(
            Named::of_rule(catalog, table, keyless.as_ref())
                .into_iter()
                .map(|named| Rule {
                    name: if scope.key.is_some() {
                        "scope_parent"
                    } else {
                        "scope_column"
                    },
                    table,
                    column: None,
                    value: Some(table.columns[position].name.as_str().into()),
                    condition: None,
                    key: scope.key.clone(),
                    named,
                }),
        );
    }
    if let Some((rule, position)) = table.retention_rule() {
        let keep = Value::Interval(rule.keep()).to_text(&Type::INTERVAL, &NoSession);
        let time_column = (
            "time_column".to_owned(),
            table.columns[position].name.clone(),
        );
        let unless = rule.unless.clone().map(|sql| ("unless".to_owned(), sql));
        rules.push(Rule {
            name: "retention",
            table,
            column: None,
            value: Some(keep.into()),
            condition: None,
            key: None,
            named: Named(Vec::from_iter([time_column].into_iter().chain(unless))),
        });
    }
    let mut add = |name, column, value: Option<&'a str>| {
        rules.push(Rule {
            name,
            table,
            column,
            value: value.map(Cow::from),
            condition: None,
            key: None,
            named: Named::default(),
        })
    };
    for column in table.columns.iter().filter(|column| column.is_attachment) {
        add("attachment", Some(&*column.name), None);
    }
    let of_columns = table.columns.iter().map(|it| (Some(&*it.name), it.merge));
    for (column, policy) in std::iter::once((None, table.merge)).chain(of_columns) {
        if let Some(policy) = policy {
            add("merge", column, Some(policy.name()));
        }
    }
    if let Some(key) = &table.set_aside
        && !table.has_dormant_rule()
    {
        add(DUPLICATES, Some(key), Some(SET_ASIDE));
    }
    if let Some(mode) = table.mode() {
        add("replication", None, Some(mode.name()));
    }
    rules.extend(table.priority.as_ref().map(|priority| Rule {
        name: "priority",
        table,
        column: None,
        value: Some("urgent".into()),
        condition: priority.condition.as_deref(),
        key: None,
        named: Named::default(),
    }));
    rules
}

/// In an order in which they can be made on a whole schema. A table's scope comes before those that follow it. Tables
/// become local or go to the depots last, each after those that refer to it.
pub(super) fn all(catalog: &Catalog) -> Vec<Rule<'_>> {
    let mut tables = Vec::from_iter(catalog.tables().filter(|table| !table.is_temporary()));
    tables.sort_by_cached_key(|table| (catalog.scope_ancestors(table).count(), &table.name));
    let order = referrers_first(catalog, tables.iter().map(|table| table.oid));
    let mut rules = Vec::from_iter(
        tables
            .into_iter()
            .flat_map(|table| of_table(catalog, table)),
    );
    rules.sort_by_cached_key(|rule| {
        let leaves_tablets = rule.name == "replication"
            && matches!(rule.table.mode(), Some(Mode::Depots | Mode::Local));
        leaves_tablets.then(|| order.iter().position(|it| *it == rule.table.oid))
    });
    rules
}

/// Those of them that a dump has.
pub(super) fn all_to_dump<'a>(runner: &Runner, catalog: &'a Catalog) -> Result<Vec<Rule<'a>>> {
    let mut rules = Vec::new();
    for rule in all(catalog) {
        let Some(fault) = rule.fault(runner) else {
            rules.push(rule);
            continue;
        };
        // A cancellation makes any condition fail.
        runner.check_interrupt()?;
        let (name, table) = (rule.name, &rule.table.name);
        runner.warn(error!(
            WARNING,
            "the {name} rule of table \"{table}\" has no effect, and is left out: {}",
            fault.message
        ));
    }
    Ok(rules)
}

/// Orders `tables` so that each follows those whose foreign keys lead to it, unless they form a cycle.
fn referrers_first(catalog: &Catalog, tables: impl DoubleEndedIterator<Item = Oid>) -> Vec<Oid> {
    let mut stack = Vec::from_iter(tables.rev().map(|table| (table, false)));
    let (mut order, mut met) = (Vec::new(), BTreeSet::new());
    while let Some((table, is_due)) = stack.pop() {
        if is_due {
            order.push(table);
        } else if met.insert(table) {
            stack.push((table, true));
            stack.extend(
                catalog
                    .references_to(table)
                    .iter()
                    .map(|key| (key.table, false)),
            );
        }
    }
    order
}

/// A table's name as `siding.conflicts` has it: with its schema, unless that is `public`.
pub(super) fn table_name(catalog: &Catalog, table: &Table) -> String {
    name_in(catalog, table.schema, &table.name)
}

pub(super) fn name_in(catalog: &Catalog, schema: Oid, name: &str) -> String {
    match catalog.schema_name(schema) {
        "public" => name.to_owned(),
        schema => format!("{schema}.{name}"),
    }
}

/// The name of a relation as SQL has it, whatever the search path.
pub(super) fn qualified(schema: &str, name: &str) -> String {
    format!("{}.{}", quote_identifier(schema), quote_identifier(name))
}

pub(super) fn qualified_name(catalog: &Catalog, table: &Table) -> String {
    qualified(catalog.schema_name(table.schema), &table.name)
}

/// The rows of `siding.rules`.
pub(super) fn rows(runner: &Runner) -> Result<Vec<Vec<Value>>> {
    let catalog = runner.catalog();
    let mut rows = Vec::new();
    for rule in all(&catalog) {
        let table = table_name(&catalog, rule.table);
        let object = match rule.column {
            Some(key) if rule.name == DUPLICATES => name_in(&catalog, rule.table.schema, key),
            Some(column) => format!("{table}.{column}"),
            None => table,
        };
        let mut value = rule.value.as_deref().unwrap_or("true").to_owned();
        value.extend(rule.condition.map(|it| format!(" where {it}")));
        value += &rule.named_arguments();
        rows.push(vec![object.into(), rule.name.into(), value.into()]);
    }
    for table in catalog.tables().filter(|it| it.scope == ScopeRule::Depots) {
        if let Some(scope) = table.named_scope()
            && scope.rule_in(table).is_none()
        {
            let parents = table
                .scope_options
                .keyless
                .iter()
                .flat_map(|it| &it.parents);
            let mut awaited = parents
                .filter(|it| it.key.is_none())
                .map(|it| it.name.clone());
            rows.push(vec![
                table_name(&catalog, table).into(),
                "awaits_key".into(),
                awaited.next().or(scope.key).into(),
            ]);
        }
    }
    for closed in runner.engine().database.closed_tables()? {
        let Some(table) = catalog.table(closed.table) else {
            continue;
        };
        let table = table_name(&catalog, table);
        let row = |rule: &str, value: String| vec![table.clone().into(), rule.into(), value.into()];
        rows.push(row("closed_rows", closed.rows.to_string()));
        rows.extend(closed.awaited.into_iter().map(|name| row("awaits", name)));
        if closed.awaits_backup {
            let remedy =
                "a second full depot, or `siding backup` on the depot that owns the schema";
            rows.push(row("awaits_backup", remedy.to_owned()));
        }
    }
    Ok(rows)
}

/// `siding.dump_rules()`: one statement on each line.
pub(super) fn dump(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    let (catalog, mut sql) = (runner.catalog(), String::new());
    for rule in all_to_dump(runner, &catalog)? {
        if rule.has_rival_key() || rule.named.needs_label() {
            let label = quote_literal(&serde_json::json!([rule.as_entry()]).to_string());
            let table = qualified_name(&catalog, rule.table);
            sql += &format!("SECURITY LABEL FOR siding ON TABLE {table} IS {label};\n");
            continue;
        }
        let mut arguments = Vec::from_iter(rule.arguments());
        let subject = match rule.name {
            DUPLICATES => arguments.remove(0),
            _ => &rule.table.name,
        };
        let subject = quote_literal(&qualified(catalog.schema_name(rule.table.schema), subject));
        let arguments = Vec::from_iter(arguments.into_iter().map(quote_literal)).join(", ")
            + &rule.named_arguments();
        sql += &format!("SELECT siding.set_{}({subject}, {arguments});\n", rule.name);
    }
    Ok(sql.into())
}
