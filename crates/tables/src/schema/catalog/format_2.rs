//! Reading the columns and materialized views that 0.1.0 defined. They are signed, so no upgrade can rewrite them.
//!
//! ```text
//! a column's cell 35   | type | cell | rewrites | the missing value | whether late rows are to be filled |
//! a table's cell 36    a materialized view without its sources
//! ```
//!
//! A column had no conversions then. A change of type by a cast left the cells as they were, and reading cast them.
//! Any other moved the column to a new cell, which was named by how many such rewrites there had been.

use siding_store::ColumnId;
use siding_values::{Coercion, NoSession, Result, Type, Value, cell, may_be_relative_time};

use super::stored::{Cells, FIRST_CONVERSION, KIND, OF_FORMAT_2, field, to_bytes};
use super::{Column, Materialized, Sources, Storage, ViewQuery};
use crate::schema::type_history::{Conversion, ConversionId, Method};

const TYPE: ColumnId = ColumnId(35);
const MATERIALIZED: ColumnId = ColumnId(36);
const STORAGE: ColumnId = ColumnId(42);
const IS_ATTACHMENT: ColumnId = ColumnId(43);

/// Brings a definition's cells into today's form, unless they have it.
pub(super) fn translate(cells: &mut Cells) {
    match cells.get(&KIND).map(Vec::as_slice) {
        Some([1]) => translate_materialized_view(cells),
        Some([2]) => translate_column(cells),
        _ => {}
    }
}

fn translate_materialized_view(cells: &mut Cells) {
    if field::<Option<Materialized>>(cells, MATERIALIZED).is_none()
        && let Some(Some((query, populated))) = field::<Option<(ViewQuery, _)>>(cells, MATERIALIZED)
    {
        let view = Materialized {
            query,
            populated,
            // Every node has its rows already. The next refresh finds the sources.
            sources: Sources::default(),
        };
        cells.insert(MATERIALIZED, to_bytes(&Some(view)));
    }
}

fn translate_column(cells: &mut Cells) {
    if field::<Type>(cells, TYPE).is_some() {
        return;
    }
    // A `u16` bounds the work that a peer's definition can cause.
    let Some((data_type, _, rewrites, mut missing, _)) =
        field::<(Type, ColumnId, u16, Vec<u8>, bool)>(cells, TYPE)
    else {
        return;
    };
    if missing.is_empty() {
        missing = cell::to_vec(&Value::Null);
    }
    for id in (1..=rewrites.into()).filter_map(ConversionId::new) {
        // The types in between are forgotten, and any value can be shown as text.
        let is_last = id.get() == u32::from(rewrites);
        let rewrite = Conversion {
            id,
            previous: ConversionId::new(id.get() - 1),
            rank: id.get().into(),
            from: Type::TEXT,
            to: if is_last {
                data_type.clone()
            } else {
                Type::TEXT
            },
            formula: Some(0),
            method: Method::Rewrite {
                missing: Some(missing.clone()),
            },
        };
        let cell = cells.entry(ColumnId(FIRST_CONVERSION.0 + id.get()));
        cell.or_insert(to_bytes(&rewrite));
    }
    let storage = Storage {
        missing,
        ..Storage::new(0)
    };
    cells.insert(TYPE, to_bytes(&data_type));
    cells.entry(STORAGE).or_insert(to_bytes(&storage));
    cells.entry(IS_ATTACHMENT).or_insert(to_bytes(&false));
    cells.insert(OF_FORMAT_2, Vec::new());
}

/// A change of type overwrites the cell that the others were made from, so it must write those too.
/// `known` has the definition with that change.
pub(super) fn keep_translation(known: &Cells, written: &mut Cells) {
    if !known.contains_key(&OF_FORMAT_2) || !written.contains_key(&TYPE) {
        return;
    }
    for (cell, value) in known {
        if [OF_FORMAT_2, STORAGE, IS_ATTACHMENT].contains(cell) || *cell >= FIRST_CONVERSION {
            written.entry(*cell).or_insert_with(|| value.clone());
        }
    }
}

impl Column {
    /// Reads a cell that names no conversion, in a column whose type 0.1.0 has changed.
    #[cold]
    pub(crate) fn read_as_format_2(&self, bytes: &[u8]) -> Result<Value> {
        let history = &self.storage.history;
        let data_type = history.written_type(history.last_rewrite(), None);
        // The catalog has the present labels of an enum, and a conversion only those of its day.
        let data_type =
            data_type.filter(|it| it.definition().is_none() || history.current().is_some());
        let data_type = data_type.unwrap_or(&self.data_type);
        let base = data_type.base();
        let decoded = cell::decode(bytes, data_type);
        let mut value = decoded.or_else(|error| parse_text(bytes, base).ok_or(error))?;
        if base.typmod() >= 0 {
            let unbounded = base.without_typmod();
            value = value.cast(&unbounded, base, Coercion::Assignment, &NoSession)?;
        }
        match history.current() {
            None => Ok(value),
            Some(_) => history.replay(None, &cell::to_vec(&value), &self.data_type),
        }
    }
}

/// What `USING column::type` makes of a cell that holds text, which no assignment would convert.
fn parse_text(bytes: &[u8], data_type: &Type) -> Option<Value> {
    let (value, _) = cell::decode_untyped(bytes, &|_| String::new()).ok()?;
    let text = value.as_str()?;
    let is_timeless = data_type.is(&Type::JSONB) || data_type.as_enum().is_some();
    if !is_timeless && may_be_relative_time(text) {
        return None;
    }
    Value::from_text(text, data_type, &NoSession).ok()
}
