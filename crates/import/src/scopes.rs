//! The scope rules that the user named.
//!
//! They are set before any row is copied, so that each row is written once, in its scope. A row that takes its parent's scope
//! needs that parent, and the keys that lead to it. So those keys are made early, and parents are copied first.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::Options;
use crate::dump::{Step, object};
use crate::source::{Column, Source, Table, literal};

#[derive(Default)]
pub(crate) struct Rules {
    /// By the SQL name of their tables.
    rules: BTreeMap<String, Rule>,
    /// The objects of the dump that the rules rest on.
    needed: BTreeSet<String>,
}

struct Rule {
    column: String,
    parent: Option<String>,
}

#[derive(Deserialize)]
struct ForeignKey {
    name: String,
    parent: String,
    parent_schema: String,
    parent_name: String,
    index: String,
}

impl Rules {
    pub fn new(options: &Options, source: &Source, tables: &[Table]) -> Result<Self> {
        let mut rules = Self::default();
        let columns = options.scope_columns.iter().map(|name| (name, false));
        let mut named = Vec::from_iter(columns.chain(options.scope_parents.iter().map(|name| (name, true))));
        // A rule for one table beats a rule for all that have some column.
        named.sort_by_key(|(name, _)| !name.contains('.'));
        for (name, is_parent) in named {
            for (table, column) in find(name, tables)? {
                if !rules.rules.contains_key(&table.sql_name) {
                    rules.add(source, table, column, is_parent)?;
                } else if name.contains('.') {
                    bail!("table {} is given more than one scope", table.sql_name);
                }
            }
        }
        Ok(rules)
    }

    fn add(&mut self, source: &Source, table: &Table, column: &Column, is_parent: bool) -> Result<()> {
        let (name, column_name) = (&table.sql_name, &column.sql_name);
        let nulls =
            source.rows::<IgnoredAny>(&format!("SELECT FROM ONLY {name} WHERE {column_name} IS NULL LIMIT 1"))?;
        ensure!(
            nulls.is_empty(),
            "{name}.{column_name} is NULL in some rows, and every row needs a scope. Give them a value in PostgreSQL, or \
             leave the table without a scope"
        );
        let mut parent = None;
        if is_parent {
            let key = foreign_key(source, table, column)?;
            self.needed.extend([
                object("fk constraint", &table.schema, &format!("{} {}", table.name, key.name)),
                object("constraint", &key.parent_schema, &format!("{} {}", key.parent_name, key.index)),
                object("index", &key.parent_schema, &key.index),
            ]);
            parent = Some(key.parent);
        }
        self.rules.insert(name.clone(), Rule { column: column.name.clone(), parent });
        Ok(())
    }

    /// Whether a step that would follow the rows must come before them.
    pub fn need(&self, step: &Step) -> bool {
        self.needed.contains(&step.object)
    }

    /// How many tables must be copied before this one, one after another. The node refuses a circle.
    pub fn depth(&self, table: &str) -> usize {
        let parent = |table: &&str| self.rules.get(*table)?.parent.as_deref();
        std::iter::successors(Some(table), parent).skip(1).take(self.rules.len()).count()
    }

    pub fn steps(&self) -> Vec<Step> {
        let mut rules = Vec::from_iter(&self.rules);
        rules.sort_by_key(|(table, _)| self.depth(table));
        let step = |(table, rule): (&String, &Rule)| {
            let function = if rule.parent.is_some() { "set_scope_parent" } else { "set_scope_column" };
            let sql = format!("SELECT siding.{function}({}, {})", literal(table), literal(&rule.column));
            Step { object: format!("the scope of {table}"), sql, is_required: true }
        };
        rules.into_iter().map(step).collect()
    }

    pub fn describe(&self) -> Vec<String> {
        let describe = |(table, Rule { column, parent }): (&String, &Rule)| match parent {
            Some(parent) => format!("{table} goes with its row of {parent}, through {column}"),
            None => format!("{table} by {column}"),
        };
        self.rules.iter().map(describe).collect()
    }
}

/// The columns that `[[SCHEMA.]TABLE.]COLUMN` names.
fn find<'a>(name: &str, tables: &'a [Table]) -> Result<Vec<(&'a Table, &'a Column)>> {
    let is_named = |(table, column): &(&Table, &Column)| {
        let in_table = format!("{}.{}", table.name, column.name);
        name == column.name || name == in_table || name == format!("{}.{in_table}", table.schema)
    };
    let columns = tables.iter().flat_map(|table| table.columns.iter().map(move |column| (table, column)));
    let found = Vec::from_iter(columns.filter(is_named));
    ensure!(!found.is_empty(), "the database has no column {name}; a scope is named as TABLE.COLUMN, or just COLUMN");
    Ok(found)
}

/// The one that `siding.set_scope_parent` will choose.
fn foreign_key(source: &Source, table: &Table, column: &Column) -> Result<ForeignKey> {
    let keys = source.rows(&format!(
        "SELECT conname AS name, confrelid::regclass::text AS parent, n.nspname AS parent_schema,
                p.relname AS parent_name, i.relname AS index
         FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
         JOIN pg_class p ON p.oid = confrelid JOIN pg_namespace n ON n.oid = p.relnamespace
         JOIN pg_class i ON i.oid = conindid
         WHERE contype = 'f' AND conrelid = {}::regclass AND attname = {}
         ORDER BY cardinality(conkey), conname",
        literal(&table.sql_name),
        literal(&column.name)
    ))?;
    keys.into_iter().next().with_context(|| {
        format!(
            "{}.{} is no foreign key, so it cannot be a --scope-parent; try --scope",
            table.sql_name, column.sql_name
        )
    })
}
