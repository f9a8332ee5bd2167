//! Open conflicts with their rows, for someone who has logged in.

use serde::{Deserialize, Serialize};
use siding_sql::Login;

use crate::report::Report;
use crate::sql::{self, PAGE_ROWS};
use crate::{Watcher, lost_updates};

/// A row can hold many megabytes.
const ROW_CHARACTERS: usize = 2000;

#[derive(Serialize, Deserialize)]
pub(crate) struct Conflict {
    kind: String,
    table_name: Option<String>,
    constraint_name: Option<String>,
    row_id: String,
    row_data: Option<String>,
    is_cut_short: Option<bool>,
    written_by: Option<String>,
    written_at: Option<String>,
}

/// Which page of each list to show. They count from 1.
pub(crate) struct Pages {
    pub conflicts: u32,
    pub lost_updates: u32,
}

impl Pages {
    pub const FIRST: Self = Self {
        conflicts: 1,
        lost_updates: 1,
    };
}

/// The query for the page of [`Conflict`]s that starts after `offset` of them.
fn query(offset: u64) -> String {
    format!(
        "SELECT kind, table_name, constraint_name, row_id, left(row_data::text, {ROW_CHARACTERS}) AS row_data,
                length(row_data::text) > {ROW_CHARACTERS} AS is_cut_short, written_by,
                to_char(written_at, 'YYYY-MM-DD HH24:MI:SS') AS written_at
         FROM (SELECT * FROM siding.conflicts LIMIT {PAGE_ROWS} OFFSET {offset}) page"
    )
}

impl Watcher {
    /// Adds one page of the conflicts that `login` can read, and one of the lost updates.
    pub(crate) fn add_rows(&self, report: &mut Report, login: Login, pages: Pages) {
        let Some(survey) = &report.survey else {
            return;
        };
        let engine = &self.sources.engine;
        let offset = |page: u32| u64::from(page.saturating_sub(1)) * PAGE_ROWS;
        let mut warn = |list: &str, error: siding_values::Error| {
            report
                .warnings
                .push(format!("The {list} cannot be read: {}.", error.message));
        };
        if !survey.conflicts.is_empty() {
            match sql::rows(engine, login.clone(), &query(offset(pages.conflicts))) {
                Ok(rows) => report.rows = rows,
                Err(error) => warn("conflicts", error),
            }
        }
        if survey.lost_updates > 0 {
            match sql::rows(
                engine,
                login,
                &lost_updates::query(offset(pages.lost_updates)),
            ) {
                Ok(rows) => report.lost_rows = rows,
                Err(error) => warn("lost updates", error),
            }
        }
    }
}
