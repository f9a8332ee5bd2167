//! Open conflicts with their rows, for someone who has logged in.

use serde::{Deserialize, Serialize};
use siding_sql::Login;

use crate::report::Report;
use crate::{Watcher, sql};

pub(crate) const PAGE_ROWS: u64 = 25;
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

impl Watcher {
    /// Adds one page of the conflicts that `login` can read. Pages count from 1.
    pub(crate) fn add_rows(&self, report: &mut Report, login: Login, page: u32) {
        if report
            .survey
            .as_ref()
            .is_none_or(|survey| survey.conflicts.is_empty())
        {
            return;
        }
        let query = format!(
            "SELECT kind, table_name, constraint_name, row_id, left(row_data::text, {ROW_CHARACTERS}) AS row_data,
                    length(row_data::text) > {ROW_CHARACTERS} AS is_cut_short, written_by,
                    to_char(written_at, 'YYYY-MM-DD HH24:MI:SS') AS written_at
             FROM (SELECT * FROM siding.conflicts LIMIT {PAGE_ROWS} OFFSET {}) page",
            u64::from(page.saturating_sub(1)) * PAGE_ROWS
        );
        match sql::rows(&self.sources.engine, login, &query) {
            Ok(rows) => report.rows = rows,
            Err(error) => report
                .warnings
                .push(format!("The conflicts cannot be read: {}.", error.message)),
        }
    }
}
