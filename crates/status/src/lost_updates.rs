//! Lost updates, each value beside the one that is shown in its place, for someone who has logged in.

use serde::{Deserialize, Serialize};

use crate::sql::PAGE_ROWS;

/// A value can hold many megabytes.
const VALUE_CHARACTERS: usize = 500;

#[derive(Serialize, Deserialize)]
pub(crate) struct LostUpdate {
    kind: String,
    table_name: Option<String>,
    row_id: String,
    written_by: Option<String>,
    written_at: Option<String>,
    /// The columns in which the entry and its row agree, as JSON.
    key: Option<String>,
    values: Vec<Comparison>,
}

/// One column's two values, as JSON.
#[derive(Serialize, Deserialize)]
struct Comparison {
    column: String,
    lost: String,
    /// `None` if the row or the column is gone.
    shown: Option<String>,
}

/// The query for the page of [`LostUpdate`]s that starts after `offset` of them.
pub(crate) fn query(offset: u64) -> String {
    let cut = |json: &str| {
        format!(
            "left(({json})::text, {VALUE_CHARACTERS})
             || CASE WHEN length(({json})::text) > {VALUE_CHARACTERS} THEN '...' ELSE '' END"
        )
    };
    let [key, lost, shown] = ["jsonb_object_agg(key, value)", "value", "shown -> key"].map(cut);
    format!(
        "SELECT kind, table_name, row_id, written_by, to_char(written_at, 'YYYY-MM-DD HH24:MI:SS') AS written_at,
                (SELECT {key} FROM jsonb_each(row_data) WHERE value::text = (shown -> key)::text) AS key,
                (SELECT coalesce(json_agg(json_build_object('column', key, 'lost', {lost}, 'shown', {shown})), '[]')
                 FROM jsonb_each(row_data) WHERE value::text IS DISTINCT FROM (shown -> key)::text) AS values
         FROM (SELECT *, siding.row_data(row_id) AS shown
               FROM (SELECT * FROM siding.lost_updates LIMIT {PAGE_ROWS} OFFSET {offset}) page) compared"
    )
}
