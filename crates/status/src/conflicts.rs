//! Open conflicts with their rows, for someone who has logged in.

use serde::{Deserialize, Serialize};

use crate::sql::PAGE_ROWS;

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
pub(crate) fn query(offset: u64) -> String {
    format!(
        "SELECT kind, table_name, constraint_name, row_id, left(row_data::text, {ROW_CHARACTERS}) AS row_data,
                length(row_data::text) > {ROW_CHARACTERS} AS is_cut_short, written_by,
                to_char(written_at, 'YYYY-MM-DD HH24:MI:SS') AS written_at
         FROM (SELECT * FROM siding.conflicts LIMIT {PAGE_ROWS} OFFSET {offset}) page"
    )
}
