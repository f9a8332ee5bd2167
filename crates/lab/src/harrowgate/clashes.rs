//! Rows that two nodes insert with the same keys, so that merging them breaks a constraint.

use anyhow::Result;
use postgres::Client;

use super::TABLES;
use super::schema::{Key, Kind, Table};

/// Those whose rows can be copied with no change but to the key.
fn tables() -> impl Iterator<Item = &'static Table> {
    let has_code = |table: &Table| {
        table
            .columns
            .iter()
            .any(|column| matches!(column.kind, Kind::Code(_)))
    };
    TABLES
        .iter()
        .filter(move |table| table.is_scoped() && table.key != Key::Uuid && !has_code(table))
}

/// Statements that copy about `count` of the rows that `client` sees, under negative keys.
pub fn statements(client: &mut Client, count: u64) -> Result<String> {
    let weight: u64 = tables().map(|table| table.weight).sum();
    let mut sql = String::new();
    for Table {
        name,
        columns,
        weight: share,
        ..
    } in tables()
    {
        let limit = (count * share).div_ceil(weight);
        let query = format!(
            "SELECT string_agg(id::text, ',') FROM (SELECT id FROM {name} ORDER BY id LIMIT {limit}) AS first"
        );
        let keys: String = client.query_one(&query, &[])?.try_get(0)?;
        let columns = Vec::from_iter(columns.iter().map(|column| column.name)).join(", ");
        sql += &format!(
            "INSERT INTO {name} (id, {columns}) SELECT -id, {columns} FROM {name} WHERE id IN ({keys});"
        );
    }
    Ok(sql)
}

/// Deletes the copies, and says how many there were.
pub fn remove(client: &mut Client) -> Result<u64> {
    tables()
        .map(|table| Ok(client.execute(&format!("DELETE FROM {} WHERE id < 0", table.name), &[])?))
        .sum()
}
