//! CHECK constraints as merged rows are held to them, which must give the same verdict on every node at any time.
//!
//! So the time zone is UTC, and the time is that of the row's last write. A check that was written under other settings
//! must be broken under those too, and under those of the session that wrote the row, which the row keeps in a cell
//! if they made the difference. Each part of an AND is judged by itself, and
//! one whose answer depends on more than the row and the time, as with `random()`, counts as met. For one that
//! reads a table, see `conflicts/hearing.rs`.
//!
//! A merge cannot run users' functions. The parts that call them are left for a [`Judge`], by way of a note.

use siding_store::{ColumnId, Document};
use siding_values::{
    Author, Body, Context, Expr, ExprKind, NoSession, Result, Settings, SqlState, Value, Volatility,
};

use super::catalog::stored::to_bytes;
use super::catalog::{Catalog, Column, Relation, identity};
use super::{layout, sources};
use crate::time::timestamp;

/// A statement's `now()` is earlier than its commit, and its `current_date` is in its own time zone. So a part that
/// reads the clock is broken only if it is also broken this long before and after the write.
const DAY_MICROS: u64 = 86_400_000_000;

/// Follows the settings in a row's cell, if its writer compared `citext` as `text` and the check's author or the database's sessions do not.
const WITHOUT_CITEXT: u8 = 1;

/// A condition that merged rows are held to.
#[derive(Clone, Debug)]
pub(crate) struct RowCheck {
    /// As `siding.conflicts` lists a row that breaks it.
    pub kind: &'static str,
    pub name: String,
    pub table: crate::Oid,
    pub parts: Vec<Expr>,
    /// The other parts, which call users' functions.
    pub calling_parts: Vec<Expr>,
    pub inputs: Vec<usize>,
    /// Those that the inputs are [made of](sources::source_cells).
    pub cells: Vec<ColumnId>,
    /// Whether an input is made of other cells than its own, as a sum or a generated column is.
    pub has_composed_input: bool,
    /// For a constraint that is `NOT VALID`, the time of its creation.
    pub since: Option<u64>,
    /// The same for one that may read the clock. A domain's has none, and must be broken at all times to be listed.
    pub created_at: Option<u64>,
    /// Those of the session that wrote it, if they are unusual and can matter.
    pub settings: Option<Settings>,
    /// Who wrote it, if it calls users' functions and that was recorded.
    pub author: Option<Author>,
    /// The cell in which a row can have its writer's settings, if settings can matter.
    pub settings_cell: Option<ColumnId>,
}

impl RowCheck {
    pub fn new(kind: &'static str, name: &str, condition: Expr, columns: &[Column]) -> Self {
        let inputs = condition.columns();
        let own_cells = inputs.iter().map(|it| columns[*it].storage.cell.0);
        let content = ("settings", Vec::from_iter(own_cells));
        let (start, end) = (identity::WITNESS_CELLS.start, identity::WITNESS_CELLS.end);
        let settings_cell = (!layout::depends_on_row_alone(&condition))
            .then(|| ColumnId(identity::hash_within(&content, start, end)));
        let judged = condition
            .conjuncts()
            .into_iter()
            .filter(|part| !part.any(&mut calls_beyond_the_row));
        let (calling_parts, parts) = judged.partition(|part| part.any(&mut calls_users_function));
        Self {
            kind,
            name: name.to_owned(),
            table: columns.first().map_or(0, |it| it.table),
            parts,
            calling_parts,
            has_composed_input: inputs
                .iter()
                .any(|it| columns[*it].has_been_sum() || columns[*it].generated.is_some()),
            cells: sources::source_cells(columns, &inputs),
            inputs,
            since: None,
            created_at: None,
            settings: None,
            author: None,
            settings_cell,
        }
    }

    /// The cell that is to keep a writer's unusual settings, and its bytes, unless these values meet the check without them.
    pub fn cell_for_settings(
        &self,
        row: &[Value],
        context: &dyn Context,
    ) -> Option<(ColumnId, Vec<u8>)> {
        let (cell, settings) = (self.settings_cell?, context.settings());
        if !self.calling_parts.is_empty() && context.has_left_out_citext(self.author.as_ref()) {
            return Some((cell, to_bytes(&(settings, WITHOUT_CITEXT))));
        }
        if settings == NoSession.settings() || self.settings.as_ref() == Some(settings) {
            return None;
        }
        let usual = At(context.transaction_time(), None);
        let is_met = |part| {
            layout::evaluate(part, row, &usual).is_ok_and(|result| result.as_bool() != Some(false))
        };
        let is_needed = !self.calling_parts.is_empty() || !self.parts.iter().all(is_met);
        is_needed.then(|| (cell, to_bytes(settings)))
    }

    /// Whether the row's writer had taken `citext` off its search path.
    pub fn was_met_without_citext(&self, document: &Document) -> bool {
        let bytes = self.settings_cell.and_then(|cell| document.value(cell));
        let found = bytes.and_then(|it| postcard::from_bytes::<(Settings, u8)>(it).ok());
        found.is_some_and(|(_, mark)| mark == WITHOUT_CITEXT)
    }

    /// Whether a part that calls no user's function is false for these values, or fails for them.
    pub fn is_broken_by(&self, row: &[Value], document: &Document) -> bool {
        self.has_broken(&self.parts, document, |part, now, settings| {
            layout::evaluate(part, row, &At(now, settings))
        })
    }

    pub fn has_broken(
        &self,
        parts: &[Expr],
        document: &Document,
        evaluate: impl Fn(&Expr, i64, Option<&Settings>) -> Result<Value>,
    ) -> bool {
        let is_broken_under = |part, now, settings| match evaluate(part, now, settings) {
            Ok(result) => result.as_bool() == Some(false),
            Err(error) => error.state != SqlState::FEATURE_NOT_SUPPORTED,
        };
        let writers_settings = self.settings_cell.and_then(|cell| document.value(cell));
        let writers_settings: Option<Settings> =
            writers_settings.and_then(|bytes| postcard::from_bytes(bytes).ok());
        let is_broken = |part, now| {
            let mut unusual = self.settings.iter().chain(&writers_settings);
            is_broken_under(part, now, None)
                && unusual.all(|settings| is_broken_under(part, now, Some(settings)))
        };
        let moments = self.moments(document);
        parts
            .iter()
            .any(|part| moments.iter().all(|now| is_broken(part, *now)))
            && self.binds(document)
    }

    pub fn may_have_mixed_inputs(&self) -> bool {
        self.has_composed_input || self.cells.len() > 1
    }

    /// Whether different writers have set the values that it reads.
    pub fn has_mixed_inputs(&self, document: &Document) -> bool {
        let cells = document
            .columns()
            .filter(|it| self.has_composed_input || self.cells.contains(&it.column));
        let mut authors = cells.map(|it| it.version.author);
        let first = authors.next();
        authors.any(|it| Some(it) != first)
    }

    /// Whether a function that it calls has a relation's name in its text, builds a statement, or names such a function.
    pub fn may_read_tables(&self, catalog: &Catalog) -> bool {
        let mut reached = Vec::new();
        for part in &self.calling_parts {
            part.walk(&mut |node| {
                if let ExprKind::Call { function, .. } = &node.kind {
                    reached.extend(catalog.function(function.oid));
                }
            });
        }
        let mut next = 0;
        while let Some(function) = reached.get(next) {
            let body = function.routine.body.to_lowercase();
            let names = |name: &str| has_word(&body, &name.to_lowercase());
            let mut readable = catalog
                .relations()
                .filter(|it| matches!(it, Relation::Table(_) | Relation::View(_)));
            if names("execute") || readable.any(|it| names(it.name())) {
                return true;
            }
            for called in catalog.functions().filter(|it| names(&it.name)) {
                if reached.iter().all(|it| it.oid != called.oid) {
                    reached.push(called);
                }
            }
            next += 1;
        }
        false
    }

    fn moments(&self, document: &Document) -> [i64; 3] {
        let moments = self.created_at.map_or([0, 0, u64::MAX], |created_at| {
            let written_at = sources::last_written_at(document, &self.cells);
            let last = written_at.unwrap_or(0).max(created_at);
            [
                last,
                last.saturating_sub(DAY_MICROS),
                last.saturating_add(DAY_MICROS),
            ]
        });
        moments.map(timestamp)
    }

    /// Whether the row must obey the condition. As in PostgreSQL, a write to any column ends its exemption.
    fn binds(&self, document: &Document) -> bool {
        self.since.is_none_or(|since| {
            document
                .columns()
                .filter(|cell| identity::COLUMN_CELLS.contains(&cell.column.0))
                .any(|cell| cell.version.time.micros > since)
        })
    }
}

fn has_word(text: &str, word: &str) -> bool {
    let is_letter = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(word).any(|(at, _)| {
        !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter)
    })
}

pub(crate) fn calls_users_function(node: &Expr) -> bool {
    matches!(&node.kind, ExprKind::Call { function, .. } if identity::is_users(function.oid))
}

/// A user's function is volatile unless it says otherwise, so what counts for it is what it does when it is run.
fn calls_beyond_the_row(node: &Expr) -> bool {
    let ExprKind::Call { function, .. } = &node.kind else {
        return false;
    };
    !calls_users_function(node)
        && (function.volatility == Volatility::Volatile || matches!(function.body, Body::Host))
}

/// No session, at a given time, and under the usual settings unless others are given.
struct At<'a>(i64, Option<&'a Settings>);

impl Context for At<'_> {
    fn settings(&self) -> &Settings {
        self.1.unwrap_or_else(|| NoSession.settings())
    }

    fn transaction_time(&self) -> i64 {
        self.0
    }
}
