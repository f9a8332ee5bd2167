//! The scope rules that the user named.
//!
//! They are set before any row is copied, so that each row is written once, in its scope. A row that takes its parent's scope
//! needs that parent, and the keys that lead to it. So those keys are made early, and parents are copied first.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::dump::{Step, object};
use crate::source::{Column, Source, Table, literal};
use crate::{Finding, Options};

pub(crate) struct Rules {
    /// By the SQL name of their tables.
    rules: BTreeMap<String, Rule>,
    /// The objects of the dump that the rules rest on.
    needed: BTreeSet<String>,
    keys: Vec<ForeignKey>,
}

struct Rule {
    column: String,
    parent: Option<String>,
}

#[derive(Clone, Deserialize)]
struct ForeignKey {
    name: String,
    table: String,
    column: String,
    /// Whether the column is NOT NULL.
    is_required: bool,
    parent: String,
    parent_schema: String,
    parent_name: String,
    index: String,
}

impl Rules {
    pub fn new(options: &Options, source: &Source, tables: &[Table]) -> Result<Self> {
        let mut rules = Self {
            rules: BTreeMap::new(),
            needed: BTreeSet::new(),
            keys: foreign_keys(source)?,
        };
        let columns = options.scope_columns.iter().map(|name| (name, false));
        let mut named =
            Vec::from_iter(columns.chain(options.scope_parents.iter().map(|name| (name, true))));
        // A rule for one table beats a rule for all that have some column.
        named.sort_by_key(|(name, _)| !name.contains('.'));
        for (name, is_parent) in named {
            for (table, column) in find(name, tables)? {
                if !rules.rules.contains_key(&table.sql_name) {
                    let key = is_parent
                        .then(|| rules.first_key(table, column))
                        .transpose()?;
                    rules.add(source, table, column, key)?;
                } else if name.contains('.') {
                    bail!("table {} is given more than one scope", table.sql_name);
                }
            }
        }
        while options.scope_children
            && let Some((table, column, key)) = rules.next_child(tables)
        {
            rules.add(source, table, column, Some(key))?;
        }
        Ok(rules)
    }

    /// The keys that lead from a table with no scope to one with a scope.
    fn loose_keys(&self) -> impl Iterator<Item = &ForeignKey> {
        self.keys.iter().filter(|key| {
            !self.rules.contains_key(&key.table) && self.rules.contains_key(&key.parent)
        })
    }

    /// Of a table's keys, the one nearest to a scope column is taken, and then the first.
    fn next_child<'a>(&self, tables: &'a [Table]) -> Option<(&'a Table, &'a Column, ForeignKey)> {
        let children = self
            .loose_keys()
            .filter(|key| key.is_required)
            .filter_map(|key| {
                let table = tables.iter().find(|table| table.sql_name == key.table)?;
                Some((
                    self.depth(&key.parent),
                    table,
                    table
                        .columns
                        .iter()
                        .find(|column| column.name == key.column)?,
                    key,
                ))
            });
        children
            .min_by_key(|(depth, ..)| *depth)
            .map(|(_, table, column, key)| (table, column, key.clone()))
    }

    /// The tables that would be on every tablet, although the rows that they refer to are not.
    pub fn strays(&self) -> Option<Finding> {
        let tables = Vec::from_iter(BTreeSet::from_iter(
            self.loose_keys().map(|key| key.table.as_str()),
        ));
        let reason = "they refer to tables with a scope but have none, so every tablet gets all of their rows; see \
                      --scope-children and --scope-parent";
        (!tables.is_empty()).then(|| Finding::new(tables.join(", "), reason))
    }

    fn first_key(&self, table: &Table, column: &Column) -> Result<ForeignKey> {
        let (name, column_name) = (&table.sql_name, &column.sql_name);
        let key = self
            .keys
            .iter()
            .find(|key| key.table == *name && key.column == column.name);
        key.cloned().with_context(|| {
            format!("{name}.{column_name} is no foreign key, so it cannot be a --scope-parent; try --scope")
        })
    }

    /// Only `key` is made before the rule, so that `siding.set_scope_parent` can choose no other.
    fn add(
        &mut self,
        source: &Source,
        table: &Table,
        column: &Column,
        key: Option<ForeignKey>,
    ) -> Result<()> {
        let (name, column_name) = (&table.sql_name, &column.sql_name);
        let nulls = source.rows::<IgnoredAny>(&format!(
            "SELECT FROM {} WHERE {column_name} IS NULL LIMIT 1",
            table.own_rows()
        ))?;
        ensure!(
            nulls.is_empty(),
            "{name}.{column_name} is NULL in some rows, and every row needs a scope. Give them a value in PostgreSQL, or \
             leave the table without a scope"
        );
        let mut parent = None;
        if let Some(key) = key {
            self.needed.extend([
                object(
                    "fk constraint",
                    &table.schema,
                    &format!("{} {}", table.name, key.name),
                ),
                object(
                    "constraint",
                    &key.parent_schema,
                    &format!("{} {}", key.parent_name, key.index),
                ),
                object("index", &key.parent_schema, &key.index),
            ]);
            parent = Some(key.parent);
        }
        self.rules.insert(
            name.clone(),
            Rule {
                column: column.name.clone(),
                parent,
            },
        );
        Ok(())
    }

    /// Whether a step that would follow the rows must come before them.
    pub fn need(&self, step: &Step) -> bool {
        self.needed.contains(&step.object)
    }

    /// How many tables must be copied before this one, one after another. The node refuses a circle.
    pub fn depth(&self, table: &str) -> usize {
        let parent = |table: &&str| self.rules.get(*table)?.parent.as_deref();
        std::iter::successors(Some(table), parent)
            .skip(1)
            .take(self.rules.len())
            .count()
    }

    pub fn steps(&self) -> Vec<Step> {
        let mut rules = Vec::from_iter(&self.rules);
        rules.sort_by_key(|(table, _)| self.depth(table));
        let step = |(table, rule): (&String, &Rule)| {
            let function = if rule.parent.is_some() {
                "set_scope_parent"
            } else {
                "set_scope_column"
            };
            let sql = format!(
                "SELECT siding.{function}({}, {})",
                literal(table),
                literal(&rule.column)
            );
            Step {
                object: format!("the scope of {table}"),
                sql,
                is_required: true,
            }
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
    let columns = tables
        .iter()
        .flat_map(|table| table.columns.iter().map(move |column| (table, column)));
    let found = Vec::from_iter(columns.filter(is_named));
    ensure!(
        !found.is_empty(),
        "the database has no column {name}; a scope is named as TABLE.COLUMN, or just COLUMN"
    );
    Ok(found)
}

/// An entry for each column of each foreign key. Of those for one column, `siding.set_scope_parent` chooses the first.
fn foreign_keys(source: &Source) -> Result<Vec<ForeignKey>> {
    source.rows(
        "SELECT conname AS name, conrelid::regclass::text AS table, attname AS column, attnotnull AS is_required,
                confrelid::regclass::text AS parent, n.nspname AS parent_schema, p.relname AS parent_name,
                i.relname AS index
         FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
         JOIN pg_class p ON p.oid = confrelid JOIN pg_namespace n ON n.oid = p.relnamespace
         JOIN pg_class i ON i.oid = conindid
         WHERE contype = 'f' AND conparentid = 0 ORDER BY 2, attnum, cardinality(conkey), conname",
    )
}
