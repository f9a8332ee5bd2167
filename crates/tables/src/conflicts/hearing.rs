//! Holding merged rows to the parts of CHECK constraints that call users' functions.
//!
//! A part that reads a table was met when the row was written, and as in PostgreSQL need not stay so when that table changes.
//! It is judged only for a row whose values different writers have set, since no node may have seen those together.

use std::cell::{Cell, OnceCell};

use siding_store::{Document, RowKey, TableId};
use siding_values::{Error, Result, SqlState, Value};

use crate::errors::from_store;
use crate::interpreter::{Judge, Origin};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::schema::checks::RowCheck;
use crate::schema::layout::{LazyRow, RowBuffers};

/// Holds rows to the parts that call users' functions. It opens a session for that when it first needs one.
pub(crate) struct Hearing<'a> {
    snapshot: &'a Snapshot,
    judge: OnceCell<Result<Box<dyn Judge>>>,
    /// The one that may read tables, if any may.
    reading_judge: Option<OnceCell<Result<Box<dyn Judge>>>>,
}

impl<'a> Hearing<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self {
            snapshot,
            judge: OnceCell::new(),
            reading_judge: Some(OnceCell::new()),
        }
    }

    /// For verdicts that are stored, and so must last until the row changes. Parts that read tables count as met.
    pub fn of_rows_alone(snapshot: &'a Snapshot) -> Self {
        Self {
            reading_judge: None,
            ..Self::new(snapshot)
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
        let lacked_citext = check.was_met_without_citext(document);
        let origin = Origin {
            table: check.table,
            author: check.author.as_ref(),
        };
        let hear = |judge: &OnceCell<Result<Box<dyn Judge>>>, rows, on_error: &dyn Fn(&Error)| {
            let judge = judge.get_or_init(|| interpreter.judge(&reader.interrupt, rows));
            let judge = judge.as_ref().map_err(Clone::clone)?;
            let is_broken =
                check.has_broken(&check.calling_parts, document, |part, now, settings| {
                    judge
                        .evaluate((origin, part), row, now, (settings, lacked_citext))
                        .inspect_err(on_error)
                });
            reader.interrupt.check().map(|()| is_broken)
        };
        let has_strayed = Cell::new(false);
        let is_broken = hear(&self.judge, None, &|error| {
            has_strayed.update(|it| it || error.state == SqlState::FEATURE_NOT_SUPPORTED);
        })?;
        let is_open = !is_broken && has_strayed.get() && check.has_mixed_inputs(document);
        let Some(judge) = self.reading_judge.as_ref().filter(|_| is_open) else {
            return Ok(is_broken);
        };
        let hindrance = Cell::new(None);
        let is_broken = hear(judge, Some(&self.snapshot.stored), &|error| {
            // Such as a locked or damaged table, which says nothing about the row.
            if ["40", "55", "57", "58", "XX"].contains(&&error.state.as_str()[..2]) {
                hindrance.set(Some(
                    error
                        .clone()
                        .with_context(format!("judging the check \"{}\"", check.name)),
                ));
            }
        })?;
        hindrance.take().map_or(Ok(is_broken), Err)
    }

    /// Whether a committed row breaks any such part.
    pub fn finds_fault(&self, key: RowKey) -> Result<bool> {
        let document = self.snapshot.stored.document(key).map_err(from_store)?;
        match self.snapshot.catalog().table(key.table.0) {
            Some(table) => self.finds_fault_in(table, key, &document),
            None => Ok(false),
        }
    }

    fn finds_fault_in(&self, table: &Table, key: RowKey, document: &Document) -> Result<bool> {
        if !document.is_visible() {
            return Ok(false);
        }
        let mut buffers = RowBuffers::default();
        let mut row = LazyRow::new(table, key.row, document, &mut buffers);
        table
            .layout
            .checks
            .iter()
            .try_fold(false, |is_found, check| {
                Ok(is_found || self.has_broken_call(check, row.with(&check.inputs), document)?)
            })
    }

    /// The rows that break a check which reads a table. No note leads to them, as any write there can change the verdict.
    pub fn faulty_by_other_tables(&self) -> Result<Vec<RowKey>> {
        let (catalog, mut faulty) = (self.snapshot.catalog(), Vec::new());
        for table in catalog.tables() {
            let checks = table.layout.checks.iter();
            let checks = Vec::from_iter(
                checks.filter(|it| it.may_have_mixed_inputs() && it.may_read_tables(catalog)),
            );
            if checks.is_empty() || !table.is_replicated() {
                continue;
            }
            for row in self.snapshot.stored.rows(TableId(table.oid)).documents() {
                self.snapshot.reader.interrupt.check()?;
                let (key, document) = row.map_err(from_store)?;
                if checks.iter().any(|it| it.has_mixed_inputs(&document))
                    && self.finds_fault_in(table, key, &document)?
                {
                    faulty.push(key);
                }
            }
        }
        Ok(faulty)
    }
}
