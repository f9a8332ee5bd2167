//! Making the export's tables in PostgreSQL match the depot's.
//!
//! What the depot has altered or renamed is altered or renamed here too, so that it keeps the indexes, views and grants that
//! somebody has given it. A name that lasts keeps its own, though: reports must go on to the copy that a migration puts in its place.

use anyhow::{Context, Result};
use postgres::Transaction;
use postgres_protocol::escape::escape_identifier;

use crate::oversized;
use crate::table::Table;

/// Creates, alters and drops the export's own tables, until they are `wanted`. Gives those whose rows must all be copied.
pub(crate) fn reshape<'t>(round: &mut Transaction, wanted: &'t [Table]) -> Result<Vec<&'t Table>> {
    let rows = round.query("TABLE siding_export.tables", &[])?;
    let present: Vec<_> = rows.iter().map(Table::from_row).collect::<Result<_, _>>()?;
    let changed = Vec::from_iter(wanted.iter().filter(|it| !present.contains(it)));
    let mut outdated = Vec::new();
    for table in present.iter().filter(|it| !wanted.contains(it)) {
        let forget = "DELETE FROM siding_export.tables WHERE (schema_name, table_name) = ($1, $2)";
        round.execute(forget, &[&table.schema, &table.name])?;
        oversized::forget(round, table, "true")?;
        let query = "SELECT to_regclass($1) IS NOT NULL";
        if round.query_one(query, &[&table.sql_name()])?.try_get(0)? {
            outdated.push(table);
        }
    }

    let same_name = |table: &&Table| take(&mut outdated, |it| it.sql_name() == table.sql_name());
    let mut forerunners = Vec::from_iter(changed.iter().map(same_name));
    for (table, earlier) in changed.iter().zip(&mut forerunners) {
        *earlier = earlier.or_else(|| take(&mut outdated, |it| it.oid == table.oid));
    }
    for table in outdated {
        round.batch_execute(&format!("DROP TABLE {}", table.sql_name()))?;
    }

    // The new name may be a key's, and the old one may be taken in the new schema.
    let mut steps = Vec::new();
    for (table, earlier) in changed.iter().zip(forerunners) {
        let moved = earlier.filter(|it| it.sql_name() != table.sql_name());
        let waiting = moved.map(|it| give_up_name(round, it)).transpose()?;
        steps.push((table, earlier, waiting));
    }
    // Those that keep their names come first, since only a table that is listed again has its key moved aside.
    steps.sort_by_key(|(_, earlier, waiting)| earlier.is_none() || waiting.is_some());
    for (table, earlier, waiting) in steps {
        let defined = define(round, table, earlier, waiting);
        defined.with_context(|| format!("could not make the table {}", table.label()))?;
    }
    Ok(changed)
}

fn take<'t>(tables: &mut Vec<&'t Table>, is_it: impl Fn(&Table) -> bool) -> Option<&'t Table> {
    let place = tables.iter().position(|it| is_it(it))?;
    Some(tables.remove(place))
}

/// Gives the table and its key names that are in nobody's way, and tells what the table is called then.
fn give_up_name(round: &mut Transaction, table: &Table) -> Result<Table> {
    let name = table.sql_name();
    let query = "SELECT indexrelid FROM pg_index WHERE indrelid = to_regclass($1) AND indisprimary";
    if let Some(row) = round.query_opt(query, &[&name])? {
        rename_key(round, row.try_get(0)?)?;
    }
    let waiting = Table {
        name: format!("siding_export_table_{}", table.oid),
        ..table.clone()
    };
    round.batch_execute(&format!("ALTER TABLE {name} RENAME TO {}", waiting.name))?;
    Ok(waiting)
}

/// Frees `name` if PostgreSQL has given it to the key of one of the export's tables.
fn move_key_aside(round: &mut Transaction, name: &str) -> Result<()> {
    let query = "
        SELECT indexrelid FROM pg_index WHERE indexrelid = to_regclass($1) AND indisprimary
        AND indrelid IN (SELECT to_regclass(format('%I.%I', schema_name, table_name)) FROM siding_export.tables)";
    match round.query_opt(query, &[&name])? {
        Some(row) => rename_key(round, row.try_get(0)?),
        None => Ok(()),
    }
}

fn rename_key(round: &mut Transaction, key: u32) -> Result<()> {
    let row = round.query_one("SELECT $1::oid::regclass::text", &[&key])?;
    let (old, new): (&str, _) = (row.try_get(0)?, format!("siding_export_key_{key}"));
    if !old.ends_with(&new) {
        round.batch_execute(&format!("ALTER INDEX {old} RENAME TO {new}"))?;
    }
    Ok(())
}

/// `earlier` is what the table was, unless it is new, and `waiting` where that is now, if it has given up its name.
fn define(
    round: &mut Transaction,
    table: &Table,
    earlier: Option<&Table>,
    waiting: Option<Table>,
) -> Result<()> {
    let (name, schema) = (table.sql_name(), escape_identifier(&table.schema));
    if earlier.is_none() || waiting.is_some() {
        // To create a schema takes a right, even if it is there.
        let query = "SELECT to_regnamespace($1) IS NULL";
        if round.query_one(query, &[&schema])?.try_get(0)? {
            round.batch_execute(&format!("CREATE SCHEMA {schema}"))?;
        }
        move_key_aside(round, &name)?;
        round.batch_execute(&match waiting {
            Some(waiting) => format!(
                "ALTER TABLE {} SET SCHEMA {schema}; ALTER TABLE {schema}.{} RENAME TO {}",
                waiting.sql_name(),
                waiting.name,
                escape_identifier(&table.name)
            ),
            None => format!("CREATE TABLE {name} (_row_id uuid PRIMARY KEY)"),
        })?;
    }
    for action in changes_of_columns(earlier, table) {
        round.batch_execute(&format!("ALTER TABLE {name} {action}"))?;
    }
    let Table {
        oid,
        schema,
        name,
        columns,
        types,
        numbers,
    } = table;
    let insert = "INSERT INTO siding_export.tables VALUES ($1, $2, $3, $4, $5, $6)";
    round.execute(insert, &[oid, schema, name, columns, types, numbers])?;
    Ok(())
}

/// The actions of ALTER TABLE, in their order. A column that has changed its type is dropped and added again, since to convert it
/// would show an empty table to a query whose snapshot is older. One that [is only widened](is_widened) stays.
fn changes_of_columns(earlier: Option<&Table>, table: &Table) -> Vec<String> {
    let mut unmatched = Vec::from_iter(earlier.into_iter().flat_map(Table::definitions));
    let is_same_table = earlier.is_some_and(|it| it.oid == table.oid);
    let mut pairs = Vec::from_iter(table.definitions().map(|new| (None, new)));
    // As with tables, a column goes first by its name, and then by its number on the depot.
    for by_number in [false, true] {
        for (old, new) in pairs.iter_mut().filter(|(old, _)| old.is_none()) {
            let place = unmatched.iter().position(|it| {
                let is_same = match by_number {
                    true => is_same_table && it.number == new.number,
                    false => it.name == new.name,
                };
                is_same
                    && (it.data_type == new.data_type || is_widened(it.data_type, new.data_type))
            });
            *old = place.map(|it| unmatched.remove(it));
        }
    }

    let drops = unmatched.iter().map(|it| escape_identifier(it.name));
    let mut actions = Vec::from_iter(drops.map(|name| format!("DROP {name}")));
    let mut last_actions = Vec::new();
    for (place, (old, new)) in pairs.iter().enumerate() {
        let name = escape_identifier(new.name);
        if let Some(old) = old.as_ref().filter(|it| it.data_type != new.data_type) {
            let old = escape_identifier(old.name);
            actions.push(format!("ALTER {old} TYPE {}", new.data_type));
        }
        match old {
            None => last_actions.push(format!("ADD {name} {}", new.data_type)),
            Some(old) if old.name == new.name => {}
            // Its new name may be free only after another's rename.
            Some(old) => {
                let old = escape_identifier(old.name);
                actions.push(format!("RENAME {old} TO siding_export_column_{place}"));
                last_actions.push(format!("RENAME siding_export_column_{place} TO {name}"));
            }
        }
    }
    actions.extend(last_actions);
    actions
}

/// Whether PostgreSQL changes a column from one type to the other without writing its rows, so that an older snapshot keeps its values.
fn is_widened(old: &str, new: &str) -> bool {
    /// The name without its brackets, and the numbers in those.
    fn parts(data_type: &str) -> (String, Vec<i32>) {
        let (name, rest) = data_type.split_once('(').unwrap_or((data_type, ")"));
        let (numbers, suffix) = rest.split_once(')').unwrap_or_default();
        let name = match [name, suffix].concat() {
            name if name == "text" => "character varying".to_owned(),
            name => name,
        };
        (
            name,
            numbers
                .split(',')
                .filter_map(|it| it.parse().ok())
                .collect(),
        )
    }

    const BOUNDED: [&str; 7] = [
        "character varying",
        "bit varying",
        "numeric",
        "time without time zone",
        "time with time zone",
        "timestamp without time zone",
        "timestamp with time zone",
    ];
    let ((name, old), (new_name, new)) = (parts(old), parts(new));
    let is_wider = match (&old[..], &new[..]) {
        (_, []) => true,
        ([old_limit, old_scale @ ..], [limit, scale @ ..]) => {
            limit >= old_limit && scale == old_scale
        }
        ([], _) => false,
    };
    name == new_name && BOUNDED.contains(&&*name) && is_wider
}
