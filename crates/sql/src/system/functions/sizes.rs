//! `pg_relation_size` and its kin.
//!
//! What a table takes on disk depends on how lately the store was compacted, and so differs between nodes that hold the
//! same rows. These give a nominal size instead: the number of rows times a width that follows from the types.

use siding_tables::Table;
use siding_values::{Call, Library, Result, Type, Value};

use super::{Reader, reader};

/// What a row or an index entry takes besides its values.
const OVERHEAD: i64 = 24;

/// What a value of a type with no fixed size is taken to need.
const VARYING_WIDTH: i64 = 32;

pub fn declare(library: &mut Library) {
    for signature in [
        "pg_relation_size(regclass) -> int8",
        "pg_table_size(regclass) -> int8",
    ] {
        library
            .scalar(signature, |call| size(call, true, false))
            .volatile();
    }
    // There are no forks besides the main one.
    let of_fork = |call: &Call| size(call, call.text(1) == "main", false);
    library
        .scalar("pg_relation_size(regclass, text) -> int8", of_fork)
        .volatile();
    library
        .scalar("pg_indexes_size(regclass) -> int8", |call| {
            size(call, false, true)
        })
        .volatile();
    library
        .scalar("pg_total_relation_size(regclass) -> int8", |call| {
            size(call, true, true)
        })
        .volatile();
    library
        .scalar(
            "pg_database_size pg_tablespace_size(T) -> int8 for oid name",
            database_size,
        )
        .volatile();
}

fn width<'a>(types: impl Iterator<Item = &'a Type>) -> i64 {
    OVERHEAD
        + types
            .map(|ty| {
                if ty.length() > 0 {
                    ty.length().into()
                } else {
                    VARYING_WIDTH
                }
            })
            .sum::<i64>()
}

fn table_size(reader: &Reader, table: &Table, with_rows: bool, with_indexes: bool) -> i64 {
    let rows = if with_rows {
        width(table.columns.iter().map(|column| &column.data_type))
    } else {
        0
    };
    let indexes = table
        .indexes
        .iter()
        .filter(|_| with_indexes)
        .map(|index| index_width(reader, index.oid));
    (rows + indexes.sum::<i64>()) * reader.row_count(table)
}

fn index_width(reader: &Reader, index: u32) -> i64 {
    reader.relation(index).map_or(0, |index| {
        width(
            reader
                .attributes(&index)
                .iter()
                .map(|attribute| &attribute.ty),
        )
    })
}

fn size(call: &Call, with_rows: bool, with_indexes: bool) -> Result<Value> {
    let (reader, oid) = (reader(call)?, call.oid(0));
    let indexed = reader
        .catalog
        .index(oid)
        .and_then(|index| reader.catalog.table(index.table));
    Ok(match (reader.catalog.table(oid), indexed) {
        (Some(table), _) => table_size(&reader, table, with_rows, with_indexes).into(),
        (_, Some(table)) if with_rows => {
            (index_width(&reader, oid) * reader.row_count(table)).into()
        }
        _ => reader.relation(oid).map(|_| 0).into(),
    })
}

fn database_size(call: &Call) -> Result<Value> {
    let reader = reader(call)?;
    Ok(reader
        .catalog
        .tables()
        .map(|table| table_size(&reader, table, true, true))
        .sum::<i64>()
        .into())
}
