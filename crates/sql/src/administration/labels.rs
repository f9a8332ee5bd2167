//! `SECURITY LABEL FOR siding`, which is how `pg_dump` carries a table's rules.
//!
//! A label is a JSON list. `["attachment", "photo"]` in it stands for `siding.set_attachment(table, 'photo')`. So
//! whatever [`rules::all`] gives is dumped and restored, with no code of its own here.
//!
//! A dump has the label right after its table, and so before any row, index or key. Three entries allow for that:
//!
//! ```text
//! ["scope_parent", column, key]   names the foreign key, for which the rule waits
//! ["conflicts"]                   some of the dumped rows break constraints, and are to be listed again
//! ["children", list]              where the rows belong whose keys have no scope parent, or several
//! ```
//!
//! The named arguments of a scope call come last, each as its name and its value. A parent that is not found by its primary key has
//! its column after its name, as in `public.defects (id)`. With several, the child's follow: `public.defects (id, region) FROM (defect, region)`.
//!
//! A view has a label only if it stands for an imported partition.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_syntax::ast::{Name, Object, RelationKind};
use siding_tables::catalog::{Definition, Mode, Relation, ScopeRule};
use siding_tables::{Catalog, Oid, Table, TableLock};
use siding_values::{Error, Result, Type, bail, error, quote_identifier, quote_literal};

use super::duplicates::SET_ASIDE;
use super::rules;
use super::scopes::Named;
use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

pub(super) const PARTITION: &str = r#"[["partition"]]"#;

/// The label of each table or view that has one.
pub fn labels<'c>(runner: &Runner, catalog: &'c Catalog) -> Result<Vec<(&'c Relation, String)>> {
    let mut entries = BTreeMap::<Oid, Vec<Vec<String>>>::new();
    for rule in rules::all_to_dump(runner, catalog)? {
        entries
            .entry(rule.table.oid)
            .or_default()
            .push(rule.as_entry());
    }
    for table in catalog.tables() {
        if let Some(names) = &table.partitioned {
            let entry = [&["partitioned".to_owned()], &names[..]].concat();
            entries.entry(table.oid).or_default().push(entry);
        }
        // Its rule has lost its parent or its column, and cannot be stated. With no label its rows would go to every tablet.
        if matches!(table.scope, ScopeRule::Parent(_)) && table.named_scope().is_none() {
            let entry = ["replication", Mode::Depots.name()].map(str::to_owned);
            entries.entry(table.oid).or_default().push(entry.into());
        }
    }
    for view in catalog.views().filter(|it| it.is_partition) {
        entries.insert(view.oid, vec![vec!["partition".to_owned()]]);
    }
    if runner.values().is_dumping() {
        let snapshot = runner.snapshot();
        let broken = snapshot.tables_that_break_constraints()?;
        for (table, children) in snapshot.dumped_children(&broken)? {
            // They have values of its rows.
            if runner.authority().sight_of(table, catalog) != siding_tables::FeedSight::Everything {
                continue;
            }
            let list = serde_json::to_string(&children).expect("numbers serialise");
            entries
                .entry(table)
                .or_default()
                .push(vec!["children".to_owned(), list]);
        }
        // A restore fills a materialized view anew, and takes no label for it.
        let is_plain = |it: &Oid| catalog.query(*it).is_none();
        for table in broken.into_iter().filter(is_plain) {
            entries
                .entry(table)
                .or_default()
                .push(vec!["conflicts".to_owned()]);
        }
    }
    let as_text = |(table, entries)| {
        Some((
            catalog.relation(table)?,
            serde_json::Value::from(entries).to_string(),
        ))
    };
    Ok(entries.into_iter().filter_map(as_text).collect())
}

impl Runner {
    /// Gives a table the rules of a label. It keeps those that the label does not replace.
    pub fn security_label(
        &self,
        provider: Option<&str>,
        object: &Object,
        label: Option<&str>,
    ) -> Result<()> {
        if let Some(provider) = provider.filter(|it| *it != "siding") {
            bail!(
                INVALID_PARAMETER_VALUE,
                "security label provider \"{provider}\" is not loaded"
            );
        }
        if let (Object::Relation(RelationKind::View, name), Some(PARTITION)) = (object, label) {
            return self.make_partition(name);
        }
        if let (Object::Role(name), Some(super::ON_TABLETS) | None) = (object, label) {
            self.check_superuser("label a role")?;
            self.check_own_code("change roles")?;
            return self.allow_on_tablets(name, label.is_some());
        }
        let Object::Relation(RelationKind::Table, name) = object else {
            return Err(Error::unsupported(
                "a security label on anything but a table",
            ));
        };
        let table = self.table_to_label(name)?;
        let Some(label) = label else {
            return Err(Error::unsupported("removing a security label")
                .with_hint("Take each rule back with the siding function that made it."));
        };
        let entries = entries_of(label)?;
        self.labelling(&table, || self.apply_label(table.oid, &entries))
    }

    /// For a new table whose label has failed in a restore. It gets the entries that work, and goes to no tablet.
    pub(crate) fn keep_on_depots(&self, name: &Name, label: &str) -> Result<()> {
        let table = self.table_to_label(name)?;
        if !self.is_new(&table) {
            return Err(invalid(label));
        }
        self.labelling(&table, || {
            for entry in entries_of(label).unwrap_or_default() {
                let mark = self.mark();
                if self.apply_label(table.oid, &[entry]).is_err() {
                    self.roll_back_to(&mark);
                }
            }
            if self.table(table.oid)?.is_local() {
                return Ok(());
            }
            self.call_rule(table.oid, "replication", &[Mode::Depots.name()])
        })
    }

    fn table_to_label(&self, name: &Name) -> Result<Arc<Table>> {
        let table = self.lock_table(name, TableLock::ShareUpdateExclusive)?;
        if table.is_temporary() {
            bail!(WRONG_OBJECT_TYPE, "only a permanent table can have rules");
        }
        self.check_owner(table.oid)?;
        Ok(table)
    }

    fn is_new(&self, table: &Arc<Table>) -> bool {
        rules::of_table(&self.catalog(), table).is_empty()
            && self.snapshot().count(table) == Some(0)
    }

    /// Runs `apply` with the right to give `table` rules, if the role may have that.
    fn labelling(&self, table: &Arc<Table>, apply: impl FnOnce() -> Result<()>) -> Result<()> {
        // Whoever may restore a table's rows must be able to restore its rules, or the rows would go to every tablet.
        // That gives a writer nothing, since it could as well drop an empty table and create it again.
        let is_new = self.is_new(table);
        if !is_new {
            self.check_superuser("label a table that has rows or rules")?;
        }
        self.check_own_code("give a table rules")?;
        let was_labelling = self.labels_new_table.replace(is_new);
        let outcome = apply();
        self.labels_new_table.set(was_labelling);
        outcome
    }

    fn apply_label(&self, oid: Oid, entries: &[Vec<String>]) -> Result<()> {
        for entry in entries {
            match &Vec::from_iter(entry.iter().map(String::as_str))[..] {
                ["conflicts"] => self.transaction.expect_conflicts_in(oid),
                ["children", list] => {
                    let children: Vec<_> = serde_json::from_str(list).map_err(|_| invalid(list))?;
                    self.transaction.expect_children(oid, &children);
                }
                ["partitioned", ..] => {
                    let mut table = self.table(oid)?.definition.clone();
                    table.partitioned = Some(entry[1..].to_vec());
                    self.transaction.define(Definition::Table(table), self)?;
                }
                // Dumps of 0.4.0 have this entry, which says nothing that counts.
                ["age", number] => _ = number.parse::<u16>().map_err(|_| invalid(number))?,
                ["scope_parent", column, key, rest @ ..] => {
                    self.set_named_scope(
                        &*self.table(oid)?,
                        (column, Some(key)),
                        &named(rest)?,
                        false,
                    )?;
                }
                ["scope_column", column, "nulls", nulls] => {
                    self.set_named_scope(
                        &*self.table(oid)?,
                        (column, None),
                        &named(&["nulls", nulls])?,
                        false,
                    )?;
                }
                ["retention", keep, "time_column", column] => {
                    self.call_rule(oid, "retention", &[keep, column])?;
                }
                [
                    "retention",
                    keep,
                    "time_column",
                    column,
                    "unless",
                    condition,
                ] => {
                    self.call_rule(oid, "retention", &[keep, column, condition])?;
                }
                ["duplicates", key, SET_ASIDE] => {
                    let (table, key) = (self.table(oid)?, (*key).to_owned());
                    self.transaction.name_key_to_set_aside(&table, Some(key))?;
                }
                [name, arguments @ ..] => self.call_rule(oid, name, arguments)?,
                [] => return Err(invalid("[]")),
            }
        }
        Ok(())
    }

    fn call_rule(&self, table: Oid, rule: &str, arguments: &[&str]) -> Result<()> {
        let name = format!("set_{rule}");
        let is_rule = crate::functions::library().named(&name).iter().any(|it| {
            it.schema == "siding"
                && it
                    .arguments
                    .first()
                    .is_some_and(|ty| ty.is(&Type::REGCLASS))
        });
        if !is_rule {
            return Err(invalid(rule));
        }
        let arguments = String::from_iter(
            arguments
                .iter()
                .flat_map(|it| [", ".to_owned(), quote_literal(it)]),
        );
        let sql = format!(
            "SELECT siding.{}('{table}'::pg_catalog.regclass{arguments})",
            quote_identifier(&name)
        );
        let statement = siding_syntax::parse_statement(&sql)?;
        let results = self.execute(&statement, Inputs::new(&PlanCache::default(), &[], &[]));
        results
            .and_then(|mut it| it.finish(self))
            .map(drop)
            .map_err(Error::without_position)
    }
}

fn entries_of(label: &str) -> Result<Vec<Vec<String>>> {
    let entries: Vec<Vec<String>> = serde_json::from_str(label).map_err(|_| invalid(label))?;
    if entries.iter().flatten().any(|it| it.contains('\0')) {
        return Err(invalid(label));
    }
    Ok(entries)
}

fn named(words: &[&str]) -> Result<Named> {
    let pairs = words.chunks(2).map(|pair| match *pair {
        [
            name @ ("nulls" | "parent" | "type_column" | "type_value"),
            value,
        ] => Ok((name.to_owned(), value.to_owned())),
        _ => Err(invalid(pair[0])),
    });
    pairs.collect::<Result<_>>().map(Named)
}

fn invalid(part: &str) -> Error {
    error!(INVALID_PARAMETER_VALUE, "invalid security label: {}", part)
        .with_hint("A label is a JSON list of rules, such as [[\"scope_column\", \"region\"]].")
}
