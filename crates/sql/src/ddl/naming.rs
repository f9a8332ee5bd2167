//! The names that PostgreSQL gives to what was not named, such as `defects_asset_id_fkey`, and whether a name is free.

use siding_tables::{Oid, Table};
use siding_values::{Result, bail, error};

use crate::runner::Runner;

const LONGEST_NAME: usize = 63;

/// The first of `owner_parts_label`, `owner_parts_label1` and so on that is not taken. To make it fit, the longer of
/// the owner and the parts is cut.
pub fn choose(
    owner: &str,
    parts: &[String],
    label: &str,
    is_taken: impl Fn(&str) -> bool,
) -> String {
    let parts = parts.join("_");
    let candidate = |attempt: u32| {
        let label = if attempt == 0 {
            label.to_owned()
        } else {
            format!("{label}{attempt}")
        };
        let room = LONGEST_NAME - label.len() - 1 - usize::from(!parts.is_empty());
        let (mut first, mut second) = (owner.len(), parts.len());
        while first + second > room {
            *(if first > second {
                &mut first
            } else {
                &mut second
            }) -= 1;
        }
        let pieces = [
            &owner[..owner.floor_char_boundary(first)],
            &parts[..parts.floor_char_boundary(second)],
            &label,
        ];
        pieces
            .into_iter()
            .filter(|piece| !piece.is_empty())
            .collect::<Vec<_>>()
            .join("_")
    };
    (0..)
        .map(candidate)
        .find(|name| !is_taken(name))
        .expect("there are more numbers than names")
}

impl Runner {
    /// A name for an index, a sequence or a constraint of a table, that none of those has in the table's schema.
    pub(super) fn choose_name(&self, table: &Table, parts: &[String], label: &str) -> String {
        let catalog = self.catalog();
        choose(&table.name, parts, label, |name| {
            let mut neighbours = catalog
                .tables()
                .filter(|other| other.schema == table.schema);
            catalog.relation_named(table.schema, name).is_some()
                || catalog.has_composite_named(table.schema, name)
                || neighbours.any(|other| {
                    other
                        .constraints
                        .iter()
                        .any(|constraint| constraint.name == name)
                })
        })
    }

    /// Whether a relation of this name is to be created. If one exists, that is an error unless `if_not_exists`.
    pub(super) fn relation_is_new(
        &self,
        schema: Oid,
        name: &str,
        if_not_exists: bool,
    ) -> Result<bool> {
        let catalog = self.catalog();
        if catalog.relation_named(schema, name).is_none()
            && !catalog.has_composite_named(schema, name)
        {
            return Ok(true);
        }
        self.fail_or_skip(
            error!(DUPLICATE_TABLE, "relation \"{name}\" already exists"),
            if_not_exists,
        )
        .map(|()| false)
    }

    /// Tables and views have row types, so they share names with types.
    pub(super) fn check_type_name(&self, schema: Oid, name: &str) -> Result<()> {
        let catalog = self.catalog();
        let relation = catalog
            .relation_named(schema, name)
            .map(|relation| relation.oid());
        let has_row_type =
            relation.is_some_and(|oid| catalog.table(oid).is_some() || catalog.view(oid).is_some());
        if has_row_type || catalog.type_named(schema, name).is_some() {
            bail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        Ok(())
    }
}

pub fn check_constraint_name(table: &Table, name: &str) -> Result<()> {
    if table
        .constraints
        .iter()
        .any(|constraint| constraint.name == name)
    {
        bail!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for relation \"{}\" already exists",
            table.name
        );
    }
    Ok(())
}

pub fn check_column_name(table: &Table, name: &str) -> Result<()> {
    if table.position(name).is_some() {
        bail!(
            DUPLICATE_COLUMN,
            "column \"{name}\" of relation \"{}\" already exists",
            table.name
        );
    } else if [
        "_row_id", "tableoid", "xmin", "cmin", "xmax", "cmax", "ctid",
    ]
    .contains(&name)
    {
        bail!(
            DUPLICATE_COLUMN,
            "column name \"{name}\" conflicts with a system column name"
        );
    }
    Ok(())
}

pub fn check_distinct<'a>(names: impl IntoIterator<Item = &'a String>) -> Result<()> {
    let mut seen = std::collections::BTreeSet::new();
    match names.into_iter().find(|name| !seen.insert(*name)) {
        Some(name) => bail!(
            DUPLICATE_COLUMN,
            "column \"{name}\" specified more than once"
        ),
        None => Ok(()),
    }
}
