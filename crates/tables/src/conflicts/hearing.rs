//! Holding merged rows to the parts of CHECK constraints that call users' functions.

use std::cell::OnceCell;

use siding_store::{Document, RowKey};
use siding_values::{Result, Value};

use crate::errors::from_store;
use crate::interpreter::Judge;
use crate::read::snapshot::Snapshot;
use crate::schema::checks::RowCheck;
use crate::schema::layout::{LazyRow, RowBuffers};

/// Holds rows to the parts that call users' functions. It opens a session for that when it first needs one.
pub(crate) struct Hearing<'a> {
    snapshot: &'a Snapshot,
    judge: OnceCell<Result<Box<dyn Judge>>>,
}

impl<'a> Hearing<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self {
            snapshot,
            judge: OnceCell::new(),
        }
    }

    /// Whether the row is listed for this check, on account of any of its parts.
    pub fn lists(&self, check: &RowCheck, row: &[Value], document: &Document) -> Result<bool> {
        Ok(check.is_broken_by(row, document) || self.has_broken_call(check, row, document)?)
    }

    pub fn has_broken_call(
        &self,
        check: &RowCheck,
        row: &[Value],
        document: &Document,
    ) -> Result<bool> {
        let reader = &self.snapshot.reader;
        let Some(interpreter) = reader
            .interpreter
            .as_ref()
            .filter(|_| !check.calling_parts.is_empty())
        else {
            return Ok(false);
        };
        let judge = self
            .judge
            .get_or_init(|| interpreter.judge(&reader.interrupt))
            .as_ref()
            .map_err(Clone::clone)?;
        let is_broken = check.has_broken(&check.calling_parts, document, |part, now, settings| {
            judge.evaluate(part, row, now, settings)
        });
        reader.interrupt.check().map(|()| is_broken)
    }

    /// Whether a committed row breaks any such part.
    pub fn finds_fault(&self, key: RowKey) -> Result<bool> {
        let document = self.snapshot.stored.document(key).map_err(from_store)?;
        let Some(table) = self
            .snapshot
            .catalog()
            .table(key.table.0)
            .filter(|_| document.is_visible())
        else {
            return Ok(false);
        };
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, key.row, &document, &mut buffers);
        table
            .layout
            .checks
            .iter()
            .try_fold(false, |is_found, check| {
                Ok(is_found || self.has_broken_call(check, row.with(&check.inputs), &document)?)
            })
    }
}
