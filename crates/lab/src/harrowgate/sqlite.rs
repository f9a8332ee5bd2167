//! The data set and a record of work as scripts for SQLite, with one statement on each line.

use std::io::{self, Write};

use anyhow::Result;

use super::record::Edit;
use super::{Dataset, NULL, Place, Record, Region, TABLES, hash, parts, schema};

fn literal(cell: &str) -> String {
    match cell {
        NULL => "NULL".into(),
        _ => format!("'{}'", cell.replace('\'', "''")),
    }
}

fn insert(table: usize, line: &str) -> String {
    let values = Vec::from_iter(line.split('\t').map(literal)).join(", ");
    format!("INSERT INTO {} VALUES ({values})", TABLES[table].name)
}

impl Dataset {
    /// Writes what creates the tables and their indexes, and fills them as a tablet of `region` has them.
    pub fn write_sqlite_load(&self, region: Region, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, "BEGIN")?;
        for definition in schema::definitions().filter(|it| it.starts_with("CREATE TABLE")) {
            // As floats, numerics would lose their scale and take more bytes on the link.
            let definition = definition.replace(" numeric(", " text(");
            let definition = definition.replace("(id bigserial", "(id serial");
            writeln!(out, "{}", definition.replace("(id serial", "(id integer"))?;
        }
        for (table, &rows) in self.rows.iter().enumerate() {
            let region = parts(table, &[region])[0];
            for index in 0..rows {
                let line = self.starting_line(Place {
                    table,
                    region,
                    index,
                });
                writeln!(out, "{}", insert(table, &line))?;
            }
        }
        for (number, definition) in schema::definitions().enumerate() {
            if let Some(rest) = definition.strip_prefix("CREATE INDEX") {
                writeln!(out, "CREATE INDEX index_{number}{rest}")?;
            }
        }
        writeln!(out, "COMMIT; PRAGMA wal_checkpoint(TRUNCATE)")
    }

    /// `record` without the cells that end as they began, which a session does not send.
    pub fn net_changes(&self, record: &Record) -> Record {
        let mut net = record.clone();
        net.edits.retain(|place, edit| match edit {
            Edit::Deleted => true,
            Edit::Updated(cells) => {
                let starting = self.cells(*place);
                cells.retain(|at, cell| *cell != starting[*at]);
                !cells.is_empty()
            }
        });
        net
    }

    /// What makes the changes of `record`.
    pub fn sqlite_script(&self, record: &Record) -> String {
        let mut statements = Vec::new();
        for (&(table, _), lines) in &record.inserts {
            statements.extend(lines.iter().map(|line| insert(table, line)));
        }
        for (&place, edit) in &record.edits {
            let (table, key) = (&TABLES[place.table], self.key(place));
            let change = match edit {
                Edit::Deleted => format!("DELETE FROM {}", table.name),
                Edit::Updated(cells) => {
                    let set = |(at, cell): (&usize, &String)| {
                        format!("{} = {}", table.columns[*at].name, literal(cell))
                    };
                    format!(
                        "UPDATE {} SET {}",
                        table.name,
                        Vec::from_iter(cells.iter().map(set)).join(", ")
                    )
                }
            };
            statements.push(format!("{change} WHERE id = '{key}'"));
        }
        format!("BEGIN\n{}\nCOMMIT\n", statements.join("\n"))
    }

    /// Whether `lines_of` gives each table, by its name, as `record` has left it on a tablet of `region`.
    pub fn has_tables(
        &self,
        record: &Record,
        region: Region,
        lines_of: impl Fn(&str) -> Result<String>,
    ) -> Result<bool> {
        let digest = self.digest(record);
        for (position, table) in TABLES.iter().enumerate() {
            let found = lines_of(table.name)?
                .lines()
                .map(hash)
                .fold(0, u64::wrapping_add);
            if found != self.checksum(&digest, position, parts(position, &[region])) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
