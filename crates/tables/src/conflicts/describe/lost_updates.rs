//! Making the rows of `siding.lost_updates`, which have the columns of `siding.conflicts`.

use siding_store::{Document, RowKey};
use siding_values::{Json, NoSession, Result, Type, Value};

use super::{Describer, Subject, to_json};
use crate::conflicts::Conflict;
use crate::conflicts::lost_updates::Entry;
use crate::derive::lost_updates::Columns;
use crate::derive::lost_updates::repeats::Digest;
use crate::schema::layout::{LazyRow, RowBuffers};
use crate::time::timestamp;

impl Describer<'_> {
    pub fn add_lost_update(
        &mut self,
        (key, document): (RowKey, &Document),
        entry: &Entry,
        wants_data: bool,
    ) -> Result<()> {
        let written_by = match &entry.archived {
            Some(archived) => self.name(archived.node())?,
            None => self.author(document, &entry.cells[0])?,
        };
        let row_data = wants_data.then(|| self.key_and_lost_values(key, document, entry));
        let row_data = row_data.transpose()?;
        self.conflicts.push(Conflict {
            kind: entry.id.kind.name(),
            table: Some(key.table.0),
            table_name: self.catalog.listed_name(key.table.0),
            constraint_name: None,
            row_id: key.row,
            row_data: row_data.into(),
            written_by,
            written_at: Value::TimestampTz(timestamp(entry.id.micros)),
        });
        Ok(())
    }

    /// The `row_data` of a row that queries return.
    pub fn data_of_row(&self, key: RowKey) -> Result<Option<Value>> {
        let document = self.document(key)?.filter(Document::is_visible);
        document
            .map(|it| self.row_data(&Subject::visible(key, it)))
            .transpose()
    }

    /// The parts of a row's key that have no cells, if the row is still there to compute them from.
    fn generated_key(&self, key: RowKey, document: &Document) -> Vec<(String, Json)> {
        let Some(table) = (self.catalog.table(key.table.0)).filter(|_| document.is_visible())
        else {
            return Vec::new();
        };
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, key.row, document, &mut buffers);
        let mut parts = Vec::new();
        for position in table.key_positions() {
            let column = &table.columns[position];
            if column.generated.is_some()
                && let Ok(value) = row.with(&[position])[position].load(&NoSession)
            {
                parts.push((column.name.clone(), to_json(&value, &column.data_type)));
            }
        }
        parts
    }

    fn key_and_lost_values(&self, key: RowKey, document: &Document, entry: &Entry) -> Result<Json> {
        // Of two values with one name, the later counts.
        let mut data = Vec::new();
        for (cell, bytes) in entry.archived.iter().flat_map(|it| it.key_of_row()) {
            data.push(self.value(key, *cell, bytes));
        }
        for cell in Columns::new(self.catalog, key.table.0).key(document) {
            data.push(self.value(key, cell.column, &cell.value));
        }
        data.extend(self.generated_key(key, document));
        let mut lost = Vec::new();
        for cell in &entry.cells {
            let bytes = self.without_restored((key, document), cell)?;
            let (name, mut value) = self.value(key, cell.column, &bytes);
            if Digest::of(cell).is_some() {
                value = Json::object([("unchanged", to_json(&Value::Bool(true), &Type::BOOL))]);
            }
            lost.push((cell.column, (name, value)));
        }
        data.extend(self.with_each_write(key.table.0, lost, |_| true));
        Ok(Json::object(
            data.iter()
                .map(|(name, value)| (name.as_str(), value.clone())),
        ))
    }
}
