//! Comparing what the nodes end with against PostgreSQL, and against each other.

use std::collections::BTreeSet;

use anyhow::Result;

use super::Run;
use super::ledger::Cell;
use super::nodes::{self, Rows, rows_by_id};

impl Run {
    pub(super) fn judge(&mut self) -> Result<()> {
        let query = "SELECT concat_ws(' ', 'listed:', kind, table_name, row_data, written_by, written_at) FROM siding.conflicts";
        let entries = self.nodes.rows("depot", query)?;
        self.script.extend(entries.into_iter().flatten().flatten());
        self.compare_nodes()?;
        self.compare_items()?;
        self.compare_visits()
    }

    fn compare_nodes(&mut self) -> Result<()> {
        let holdings = [
            ("depot", "3, 4"),
            ("depot2", "3, 4"),
            ("newcomer", "3, 4"),
            ("regional", "3"),
            ("tablet3", "3"),
            ("tablet4", "4"),
        ];
        for (name, regions) in holdings {
            for query in [
                format!("SELECT * FROM items WHERE region IN ({regions}) ORDER BY id"),
                format!("SELECT * FROM visits WHERE region IN ({regions}) ORDER BY id"),
                format!(
                    "SELECT * FROM siding.conflicts WHERE (row_data->>'region')::int IN ({regions})"
                ),
            ] {
                if self.nodes.rows(name, &query)? != self.nodes.rows("depot", &query)? {
                    self.problems
                        .push(format!("{name} and depot differ on {query}"));
                }
            }
            for problem in self.nodes.rows(name, "SELECT * FROM siding.check()")? {
                self.problems.push(format!("on {name}: {problem:?}"));
            }
        }
        Ok(())
    }

    /// The ids of a table's rows that are listed.
    fn listed(&self, table: &str) -> Result<BTreeSet<i32>> {
        let query =
            format!("SELECT row_data->>'id' FROM siding.conflicts WHERE table_name = '{table}'");
        Ok(rows_by_id(&mut self.nodes.connect("depot")?, &query)?
            .into_keys()
            .collect())
    }

    fn compare_items(&mut self) -> Result<()> {
        let live = self.schema.live();
        let names = Vec::from_iter(live.iter().map(|it| &*self.schema.columns[*it].name));
        let query = format!("SELECT id, {} FROM items", names.join(", "));
        let ours = rows_by_id(&mut self.nodes.connect("depot")?, &query)?;
        let theirs = rows_by_id(&mut self.oracle, &query)?;
        if !ours.keys().eq(theirs.keys()) {
            self.problems.push("the items are not PostgreSQL's".into());
            return Ok(());
        }

        let listed = self.listed("items")?;
        for &row in &listed {
            if !self.ledger.is_excused(row) && !self.shows_an_uncopied_write(row)? {
                self.problems.push(format!(
                    "item {row} is listed, though it could have been kept"
                ));
            }
        }
        let mut to_be_listed = self.ledger.lost.clone();
        to_be_listed.retain(|(row, _)| theirs.contains_key(row));
        for (&row, values) in &ours {
            for ((&column, ours), theirs) in live.iter().zip(values).zip(&theirs[&row]) {
                let cell = (row, column);
                if ours == theirs {
                    let is_kept =
                        self.ledger.cells.contains_key(&cell) && !self.ledger.lost.contains(&cell);
                    self.tally.kept += u64::from(is_kept);
                } else if !self.ledger.excused.contains(&cell)
                    || self.ledger.rounded.contains(&cell)
                {
                    let name = &self.schema.columns[column].name;
                    self.problems.push(format!(
                        "item {row} has {ours:?} for {name}, and not {theirs:?}"
                    ));
                } else if !self.ledger.forgiven.contains(&row) {
                    to_be_listed.insert(cell);
                }
            }
        }
        for cell in to_be_listed {
            self.require_listed(cell, listed.contains(&cell.0))?;
        }
        Ok(())
    }

    fn require_listed(&mut self, cell @ (row, column): Cell, is_listed: bool) -> Result<()> {
        let name = self.schema.columns[column].name.clone();
        if self.ledger.may_come_back.contains(&cell) {
            return Ok(());
        }
        if !is_listed {
            self.problems
                .push(format!("item {row} has lost its {name}, and is not listed"));
            return Ok(());
        }
        self.tally.listed += 1;
        if !self.ledger.late.contains(&cell) {
            return Ok(());
        }
        let (shown, written) = self.shown_and_written(cell)?;
        if shown != written {
            self.problems.push(format!(
                "item {row} is listed with {shown:?} for {name}, and not {written:?}"
            ));
        }
        Ok(())
    }

    /// Whether a row's entry has the value of a dropped column that a rewrite lacked.
    fn shows_an_uncopied_write(&mut self, row: i32) -> Result<bool> {
        let cells = self.ledger.dropped_uncopied.iter().copied();
        for cell in Vec::from_iter(cells.filter(|(it, _)| *it == row)) {
            let (shown, written) = self.shown_and_written(cell)?;
            if shown == written {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What the row's entry has for a cell, and what was last written there.
    fn shown_and_written(&mut self, (row, column): Cell) -> Result<(Rows, Rows)> {
        let name = &self.schema.columns[column].name;
        let query = format!("SELECT coalesce(to_jsonb(value), 'null') FROM copy_{row}_{column}");
        let written = nodes::rows(&mut self.oracle, &query)?;
        let query = format!(
            "SELECT row_data->'{name}' FROM siding.conflicts
            WHERE kind = 'schema' AND table_name = 'items' AND row_data->>'id' = '{row}'"
        );
        let shown = self.nodes.rows("depot", &query)?;
        Ok((shown, written))
    }

    fn compare_visits(&mut self) -> Result<()> {
        let query = "SELECT visits.id, name FROM visits LEFT JOIN sites ON sites.id = site";
        let ours = rows_by_id(&mut self.nodes.connect("depot")?, query)?;
        let listed = self.listed("visits")?;
        for (visit, theirs) in rows_by_id(&mut self.oracle, query)? {
            let ours = ours.get(&visit);
            if listed.contains(&visit) {
                self.tally.listed += 1;
                if !self.ledger.excused_visits.contains(&visit) {
                    self.problems.push(format!(
                        "visit {visit} is listed, though its site kept its key"
                    ));
                }
            } else if ours == Some(&theirs) {
                self.tally.kept += u64::from(self.ledger.visits.contains_key(&visit));
            } else if !self.ledger.forgiven_visits.contains(&visit) {
                self.problems.push(format!(
                    "visit {visit} is at {ours:?} and not at {theirs:?}, and is not listed"
                ));
            }
        }
        Ok(())
    }
}
