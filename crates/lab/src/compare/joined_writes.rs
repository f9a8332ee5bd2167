//! Random writes over joins, on tables that are large enough for a loop to remember its inner rows.
//!
//! Many jobs share a depot and a state, so the join to `rules` repeats itself, and most statements set a column that
//! they join on. A job is approved for at most one rule of any depot, so no row of the target has two matches.

use super::generator::{Generator, Statement};

pub const NAMES: [&str; 3] = ["jobs", "rules", "approvals"];

/// The rules of depots that have jobs have lower ids than this, and three of them share each depot.
const LIVE_RULES: usize = 9;

impl Generator {
    /// The statements that make and fill the tables.
    pub fn joined_schema(&mut self) -> Vec<String> {
        let (jobs, depots, states) = (
            self.pick(&[40, 70, 100]),
            1 + self.below(2),
            1 + self.below(2),
        );
        let (from, step) = (1 + self.below(4), 1 + self.below(2));
        vec![
            "CREATE TABLE jobs (id int PRIMARY KEY, depot int, state int)".to_owned(),
            "CREATE TABLE rules (id int PRIMARY KEY, depot int, from_state int, to_state int)".to_owned(),
            "CREATE INDEX ON rules (depot)".to_owned(),
            "CREATE TABLE approvals (job int, rule int, PRIMARY KEY (job, rule))".to_owned(),
            "CREATE VIEW live_jobs AS SELECT * FROM jobs WHERE state < 9 WITH CHECK OPTION".to_owned(),
            format!("INSERT INTO jobs SELECT i, i % {depots}, i / 7 % {states} FROM generate_series(1, {jobs}) i"),
            format!("INSERT INTO rules SELECT i, i / 3, i % {from} % 2, (i + {step}) % 3 FROM generate_series(0, 2999) i"),
            "INSERT INTO approvals SELECT i, 100 + j FROM generate_series(1, 300) i, generate_series(1, 20) j".to_owned(),
            format!("INSERT INTO approvals SELECT i, i * 5 % 7 % {LIVE_RULES} FROM generate_series(1, {jobs}) i"),
        ]
    }

    pub fn joined_write(&mut self) -> Statement {
        let target = self.pick(&["jobs", "jobs", "live_jobs"]);
        let same_state = self.pick(&[
            " AND r.from_state = j.state",
            " AND r.from_state <= j.state",
            "",
        ]);
        let matches = format!("r.depot = j.depot{same_state} AND a.job = j.id");
        let assignments = self.pick(&[
            "state = r.to_state",
            "state = 1 - r.from_state",
            "depot = 1 - j.depot",
            "depot = (j.depot + 1) % 3, state = r.to_state",
        ]);
        let returning = self.pick(&["", " RETURNING j.id", " RETURNING j.*, r.id"]);
        let sql = match self.below(10) {
            0..7 => format!(
                "UPDATE {target} j SET {assignments} FROM rules r, approvals a WHERE {matches} AND a.rule = r.id{returning}"
            ),
            7 => format!(
                "DELETE FROM {target} j USING rules r, approvals a WHERE {matches} AND a.rule = r.id AND j.id % 4 = 0{returning}"
            ),
            _ => format!(
                "MERGE INTO jobs j USING rules r JOIN approvals a ON a.rule = r.id ON {matches} \
                 WHEN MATCHED AND j.id % 9 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET {assignments}"
            ),
        };
        Statement {
            sql,
            parameters: Vec::new(),
            is_ordered: false,
            written: vec!["jobs"],
        }
    }
}
