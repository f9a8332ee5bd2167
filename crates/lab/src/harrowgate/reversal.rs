//! Taking a record's work back with further work, so that a fleet can grow old while its tables stay
//! as the data set has them.

use super::crew::literal;
use super::record::Edit;
use super::schema::Scope;
use super::{Dataset, Record, Region, TABLES};

const ROWS_IN_A_STATEMENT: usize = 500;

impl Dataset {
    /// Statements that delete what `record` inserted, insert again what it deleted, and give the
    /// cells that it updated their first values.
    pub fn reversal(&self, record: &Record) -> Vec<String> {
        let mut statements = Vec::new();
        // Children come after their parents in the list of tables, and must go before them.
        for (&(table, _), lines) in record.inserts.iter().rev() {
            let name = TABLES[table].name;
            for lines in lines.chunks(ROWS_IN_A_STATEMENT) {
                let keys = key_list(lines.iter());
                statements.push(format!("DELETE FROM {name} WHERE id IN ({keys})"));
            }
        }
        for (&place, edit) in &record.edits {
            let (table, key, cells) = (&TABLES[place.table], self.key(place), self.cells(place));
            let name = table.name;
            match edit {
                Edit::Deleted => {
                    let values = Vec::from_iter(cells.iter().map(|cell| literal(cell))).join(", ");
                    statements.push(format!("INSERT INTO {name} VALUES ('{key}', {values})"));
                }
                Edit::Updated(written) => {
                    let mut assignments = Vec::new();
                    for &column in written.keys() {
                        let value = literal(&cells[column]);
                        assignments.push(format!("{} = {value}", table.columns[column].name));
                    }
                    let assignments = assignments.join(", ");
                    statements.push(format!(
                        "UPDATE {name} SET {assignments} WHERE id = '{key}'"
                    ));
                }
            }
        }
        statements
    }
}

impl Record {
    /// Statements that hand one in `step` of the rows that were inserted in the region `from` to the
    /// region `to`. Only rows with a region of their own are chosen, and their children follow.
    pub fn hand_overs(&self, from: Region, to: Region, step: usize) -> Vec<String> {
        let mut statements = Vec::new();
        for (position, table) in TABLES.iter().enumerate() {
            let lines = self.inserted(position, from);
            if table.scope() != Scope::ByColumn || lines.len() < step {
                continue;
            }
            let keys = key_list(lines.iter().skip(step - 1).step_by(step));
            let (name, column) = (table.name, table.columns[0].name);
            statements.push(format!(
                "UPDATE {name} SET {column} = {to} WHERE id IN ({keys})"
            ));
        }
        statements
    }
}

/// The keys of rows that are given as COPY prints them.
fn key_list<'a>(lines: impl Iterator<Item = &'a String>) -> String {
    let keys = lines.map(|line| literal(line.split('\t').next().unwrap_or_default()));
    Vec::from_iter(keys).join(", ")
}
