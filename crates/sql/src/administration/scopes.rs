//! `siding.set_scope_column`, `siding.set_scope_parent` and `siding.unset_scope`.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_syntax::ast::ReferentialAction;
use siding_tables::catalog::{
    ForeignKey, KeylessRule, NamedParent, NamedScope, ScopeOptions, ScopeRule,
};
use siding_tables::{Catalog, Oid, Table, TableLock, Wait};
use siding_values::{
    Call, Coercion, Library, Result, Type, Value, bail, can_coerce, error, quote_identifier,
};

use super::rules::qualified_name;
use super::{administrator, changing_schema, tell_if_rule_waits};
use crate::functions::void;
use crate::names::column_position;
use crate::runner::Runner;

const EVERYWHERE: &str = "everywhere";

pub(super) fn declare(library: &mut Library) {
    let mut command = |signature: &str, body| {
        library.scalar(signature, body).volatile().accepts_null();
    };
    let (first, last) = (
        "table_name regclass, column_name text",
        "freeze bool = false, nulls text = refused",
    );
    command(
        &format!("siding.set_scope_column({first}, {last}) -> void"),
        |call| changing_schema(call, set_scope_column),
    );
    command("siding.unset_scope(table_name regclass) -> void", |call| {
        changing_schema(call, unset_scope)
    });
    // With `regclass` alone, a literal in third place could as well be meant for `freeze`.
    for parent in [
        "",
        "parent text, ",
        "parent regclass, ",
        "parent regclass, type_column text, type_value text, ",
    ] {
        command(
            &format!("siding.set_scope_parent({first}, {parent}{last}) -> void"),
            |call| changing_schema(call, set_scope_parent),
        );
    }
}

/// The arguments of a scope call that follow the column, by name. A label has them too.
#[derive(Default)]
pub(super) struct Named(pub Vec<(String, String)>);

impl Named {
    fn of(call: &Call) -> Self {
        let arguments = call.function.argument_names.iter().zip(call.values);
        Self(Vec::from_iter(arguments.filter_map(|(name, value)| {
            Some((name.to_string(), value.as_str()?.to_owned()))
        })))
    }

    /// For each of the calls that give a table its rule.
    pub fn of_rule(catalog: &Catalog, table: &Table, keyless: Option<&KeylessRule>) -> Vec<Self> {
        let options = &table.scope_options;
        let of_parent = |named: Option<(&KeylessRule, &NamedParent)>| {
            let mut arguments = Self::default();
            if let Some((rule, parent)) = named {
                let present = present_name(catalog, table, parent);
                arguments.add("parent", present.as_ref().unwrap_or(&parent.name));
                if let Some(position) = rule.type_column.and_then(|it| table.position_of(it)) {
                    arguments.add("type_column", &table.columns[position].name);
                    arguments.add("type_value", &parent.type_value);
                }
            }
            if options.nulls_everywhere {
                arguments.add("nulls", EVERYWHERE);
            }
            arguments
        };
        match keyless {
            Some(rule) => Vec::from_iter(rule.parents.iter().map(|it| of_parent(Some((rule, it))))),
            None => vec![of_parent(None)],
        }
    }

    /// Whether it names a parent's column, for which only a label has a place.
    pub fn needs_label(&self) -> bool {
        self.get("parent").is_some_and(|it| it.ends_with(')'))
    }

    fn add(&mut self, name: &str, value: &str) {
        self.0.push((name.to_owned(), value.to_owned()));
    }

    fn get(&self, name: &str) -> Option<&str> {
        let found = self.0.iter().rfind(|(it, _)| it == name);
        found.map(|(_, value)| &value[..])
    }

    /// What the call makes of the options of `table`. A parent of one more type joins those that it has.
    fn options(&self, runner: &Runner, table: &Table, position: usize) -> Result<ScopeOptions> {
        let nulls_everywhere = match self.get("nulls") {
            Some(EVERYWHERE) => true,
            None | Some("refused") => false,
            Some(other) => bail!(
                INVALID_PARAMETER_VALUE,
                "nulls cannot be \"{other}\"; give 'refused' or '{EVERYWHERE}'"
            ),
        };
        let mut options = ScopeOptions {
            nulls_everywhere,
            ..Default::default()
        };
        let Some(name) = self.get("parent") else {
            return Ok(options);
        };
        let type_position = self.get("type_column").map(|it| column_position(table, it));
        let type_column = type_position.transpose()?.map(|it| table.columns[it].oid);
        let column = table.columns[position].oid;
        let present = table.scope_options.keyless.clone();
        let present = present.filter(|it| (it.column, it.type_column) == (column, type_column));
        let mut parents = present.map(|it| it.parents).unwrap_or_default();
        let (catalog, type_value) = (runner.catalog(), self.get("type_value").unwrap_or_default());
        let is_named =
            |it: &NamedParent| present_name(&catalog, table, it).is_some_and(|it| it == name);
        parents.retain(|it| it.type_value != type_value || is_named(it));
        if parents.iter().all(|it| it.type_value != type_value) {
            let mut tables = catalog.tables();
            let found = tables.find_map(|it| key_named(&catalog, (table, position), it, name));
            let key = found.map(|key| runner.add_scope_key(table, key));
            parents.push(NamedParent {
                type_value: type_value.to_owned(),
                name: name.to_owned(),
                key: key.transpose()?,
            });
        }
        options.keyless = Some(KeylessRule {
            column,
            type_column,
            parents,
        });
        Ok(options)
    }
}

impl Runner {
    /// Gives a table the rule on `column` that a label states. See [`NamedScope`] for `key`.
    pub(super) fn set_named_scope(
        &self,
        table: &Table,
        (column, key): (&str, Option<&str>),
        named: &Named,
        freeze: bool,
    ) -> Result<()> {
        let position = column_position(table, column)?;
        let scope = NamedScope {
            column: table.columns[position].oid,
            key: key.map(str::to_owned),
        };
        let options = named.options(self, table, position)?;
        self.transaction
            .set_named_scope(table.oid, scope, options, freeze)
    }

    /// To be called when a table has been given a unique key. Scope rules may have been waiting for it.
    pub(crate) fn admit_unique_key(&self, parent: Oid) -> Result<()> {
        let (catalog, parent) = (self.catalog(), self.table(parent)?);
        for child in catalog
            .tables()
            .filter(|it| it.scope_options.keyless.is_some())
        {
            let mut options = child.scope_options.clone();
            let (Some(scope), Some(rule)) = (child.named_scope(), &mut options.keyless) else {
                continue;
            };
            for named in &mut rule.parents {
                if catalog.named_parent(named).is_none()
                    && let Some(position) = child.position_of(rule.column)
                    && let Some(key) = key_named(&catalog, (child, position), &parent, &named.name)
                {
                    named.key = Some(self.add_scope_key(child, key)?);
                }
            }
            if options != child.scope_options {
                self.transaction
                    .set_named_scope(child.oid, scope, options, false)?;
            }
        }
        Ok(())
    }

    /// Gives `table` a key that only decides scopes.
    fn add_scope_key(&self, table: &Table, key: ForeignKey) -> Result<Oid> {
        let parent = self.table(key.parent)?;
        for (child, referenced) in key.columns.iter().zip(&key.parent_columns) {
            let (child, referenced) = (&table.columns[*child], &parent.columns[*referenced]);
            let (from, to) = (child.data_type.base(), referenced.data_type.base());
            if !can_coerce(from, to, Coercion::Explicit) {
                bail!(
                    DATATYPE_MISMATCH,
                    "columns \"{}\" and \"{}\" are of incompatible types: {from} and {to}",
                    child.name,
                    referenced.name
                );
            }
        }
        self.transaction.add_nameless_key(table.oid, key)
    }
}

/// The index and the column of a permanent table's primary key, if that is one column.
fn single_key(table: &Table) -> Option<(Oid, usize)> {
    let index = table
        .primary_key()
        .filter(|it| it.keys.len() == 1 && !table.is_temporary())?;
    Some((index.oid, index.keys[0].position()?))
}

/// What stands between the parent's columns and the child's, in the name of a key that has several.
const FROM: &str = " FROM";

/// The name of a rule's parent, unless it is yet to come or has been dropped. As in REFERENCES, its column is left out if that is the
/// primary key.
fn present_name(catalog: &Catalog, child: &Table, parent: &NamedParent) -> Option<String> {
    let (table, [own, referenced]) = (catalog.named_parent(parent)?, catalog.columns_to(parent)?);
    let in_brackets = |table: &Table, positions: &[usize]| {
        let names = positions
            .iter()
            .map(|it| quote_identifier(&table.columns[*it].name));
        format!(" ({})", Vec::from_iter(names).join(", "))
    };
    let mut name = qualified_name(catalog, table);
    if single_key(table).is_none_or(|(_, primary)| referenced != [primary]) {
        name += &in_brackets(table, &referenced);
    }
    if own.len() > 1 {
        name += FROM;
        name += &in_brackets(child, &own);
    }
    Some(name)
}

/// The columns of `table` that `text` starts with in brackets, and the rest of it.
fn columns_in<'t>(table: &Table, text: &'t str) -> Option<(Vec<usize>, &'t str)> {
    let (mut positions, mut rest) = (Vec::new(), text.strip_prefix(" (")?);
    loop {
        let mut columns = table.columns.iter().enumerate();
        let (position, after) = columns.find_map(|(position, column)| {
            let after = rest.strip_prefix(&*quote_identifier(&column.name))?;
            after.starts_with([',', ')']).then_some((position, after))
        })?;
        positions.push(position);
        match after.strip_prefix(", ") {
            Some(next) => rest = next,
            None => return Some((positions, after.strip_prefix(')')?)),
        }
    }
}

/// The key that such a name means for a rule on the child's column at `position`, if it is of `parent`, and that has the index.
fn key_named(
    catalog: &Catalog,
    (child, position): (&Table, usize),
    parent: &Table,
    name: &str,
) -> Option<ForeignKey> {
    let brackets = name.strip_prefix(&qualified_name(catalog, parent))?;
    let (parent_index, parent_columns, rest) = if brackets.is_empty() {
        single_key(parent).map(|(index, column)| (index, vec![column], ""))?
    } else {
        let (wanted, rest) = columns_in(parent, brackets).filter(|_| !parent.is_temporary())?;
        let index = parent.indexes.iter().find(|index| {
            let has = |column: &usize| index.keys.iter().any(|it| it.position() == Some(*column));
            let is_whole = index.unique && index.predicate.is_none();
            is_whole && index.keys.len() == wanted.len() && wanted.iter().all(has)
        })?;
        (index.oid, wanted, rest)
    };
    let (columns, rest) = match rest.strip_prefix(FROM) {
        Some(own) => columns_in(child, own)?,
        None => (vec![position], rest),
    };
    let is_sound = rest.is_empty()
        && columns.contains(&position)
        && BTreeSet::from_iter(&parent_columns).len() == parent_columns.len()
        && columns.len() == parent_columns.len();
    is_sound.then(|| ForeignKey {
        columns,
        parent: parent.oid,
        parent_columns,
        parent_index,
        match_full: false,
        on_update: ReferentialAction::NoAction,
        on_delete: ReferentialAction::NoAction,
        on_delete_columns: Vec::new(),
    })
}

fn argument(call: &Call, name: &str) -> Option<usize> {
    call.function
        .argument_names
        .iter()
        .position(|it| it == name)
}

fn may_freeze(call: &Call) -> bool {
    argument(call, "freeze").is_some_and(|it| call.bool(it))
}

/// Locks the table of the first argument, if it can have a scope.
fn table_to_scope<'a>(call: &Call<'a>) -> Result<(&'a Runner, Arc<Table>)> {
    let (runner, oid) = (administrator(call)?, call.oid(0));
    if runner
        .catalog()
        .table(oid)
        .is_none_or(|table| table.is_temporary())
    {
        bail!(WRONG_OBJECT_TYPE, "only a permanent table can have a scope");
    }
    // Readers and writers are locked out only once the members have been asked who is away.
    runner
        .transaction
        .lock_table(oid, TableLock::ShareUpdateExclusive, Wait::Block)?;
    let table = runner.table(oid)?;
    if table.materialized.is_some() {
        let error = error!(
            WRONG_OBJECT_TYPE,
            "\"{}\" is a materialized view, so it cannot have a scope", table.name
        );
        return Err(error.with_hint("Give scopes to the tables that it reads. A tablet then sees the result for its own rows."));
    }
    Ok((runner, table))
}

/// Gives that table the rule that `choose` makes for it.
fn set_scope(call: &Call, choose: impl FnOnce(&Table) -> Result<ScopeRule>) -> Result<Value> {
    let (runner, table) = table_to_scope(call)?;
    let rule = choose(&table)?;
    let options = Named::of(call).options(runner, &table, 0)?;
    runner.transaction.note_schema_attempt();
    runner
        .transaction
        .set_scope_rule(table.oid, rule, options, may_freeze(call))?;
    void(tell_if_rule_waits(runner, table.oid))
}

fn set_scope_column(call: &Call) -> Result<Value> {
    set_scope(call, |table| {
        column_position(table, call.text(1)).map(ScopeRule::Column)
    })
}

fn unset_scope(call: &Call) -> Result<Value> {
    set_scope(call, |table| match table.scope {
        ScopeRule::Column(_) | ScopeRule::Parent(_) => Ok(ScopeRule::Global),
        ScopeRule::Global | ScopeRule::Depots | ScopeRule::Local => Ok(table.scope),
    })
}

/// The foreign key that `siding.set_scope_parent` takes for a column.
pub(super) fn chosen_key(
    table: &Table,
    position: usize,
) -> Option<&siding_tables::catalog::Constraint> {
    let keys = table
        .foreign_keys()
        .filter(|(_, key)| key.columns.contains(&position));
    Some(keys.min_by_key(|(_, key)| key.columns.len())?.0)
}

fn set_scope_parent(call: &Call) -> Result<Value> {
    if let Some(parent) = argument(call, "parent") {
        return set_keyless_parent(call, parent);
    }
    set_scope(call, |table| {
        let position = column_position(table, call.text(1))?;
        let key = chosen_key(table, position).ok_or_else(|| {
            let column = &table.columns[position].name;
            error!(
                INVALID_PARAMETER_VALUE,
                "column \"{column}\" of relation \"{}\" is not a foreign key", table.name
            )
            .with_hint(
                "Name the parent table as the third argument, or use siding.set_scope_column.",
            )
        })?;
        Ok(ScopeRule::Parent(key.oid))
    })
}

fn set_keyless_parent(call: &Call, parent: usize) -> Result<Value> {
    let (runner, table) = table_to_scope(call)?;
    let parent = match call.value(parent).as_str() {
        Some(name) => Value::from_text(name, &Type::REGCLASS, call.context)?
            .as_int()
            .unwrap_or(0) as Oid,
        None => call.oid(parent),
    };
    let catalog = runner.catalog();
    let Some(parent) = catalog.table(parent).filter(|it| single_key(it).is_some()) else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "a scope parent must be a permanent table whose primary key is one column"
        );
    };
    let mut named = Named::of(call);
    named.add("parent", &qualified_name(&catalog, parent));
    runner.transaction.note_schema_attempt();
    runner.set_named_scope(&table, (call.text(1), Some("")), &named, may_freeze(call))?;
    void(tell_if_rule_waits(runner, table.oid))
}
