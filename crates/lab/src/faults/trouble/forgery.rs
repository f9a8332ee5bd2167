//! A tablet whose software was altered, to make a cell that nobody can overwrite.

use anyhow::{Context, Result};
use parking_lot::Mutex;
use siding_store::{
    Ceiling, Document, HybridTimestamp, Store, TableId, Version, WriterId, system_clock,
};

use super::Victim;
use crate::bench::stopped_node::with_store;
use crate::faults::record::Event;
use crate::faults::sql::numbers;

impl Victim<'_> {
    /// Gives the row of `forged` the greatest version that peers take, and then overwrites it there
    /// and on a depot. The end of the run shows whether sync survived all three writes.
    pub(super) fn forge_version(&mut self) -> Result<bool> {
        // One at a time, so that nobody else writes the row between an UPDATE and its check.
        static TURN: Mutex<()> = Mutex::new(());
        let Some(_turn) = TURN.try_lock() else {
            return Ok(false);
        };
        let Some(table) = self.ask(self.node, "SELECT 'forged'::regclass::oid::bigint") else {
            return Ok(false);
        };
        self.kill()?;
        let data = self.machine.node.data();
        with_store(data, |store| forge(store, TableId(table as u32)))?;
        self.machine.hardware.settle(data)?;
        self.machine.node.respawn()?;
        for node in [self.node, 0] {
            self.wait(1.0, 2.0);
            self.overwrite_forgery(node);
        }
        Ok(true)
    }

    /// What it saw must be gone. A write that it had not seen may come at any time, and win.
    fn overwrite_forgery(&self, node: usize) {
        // One session for all, so that the node has not been restored in between.
        let Some(mut client) = self.clients.connect(node) else {
            return;
        };
        let mut ask = |sql: &str| numbers(&mut client, sql).ok()?.first()?.first().copied();
        let update = format!(
            "UPDATE forged SET n = {} FROM forged AS old RETURNING old.n",
            self.now()
        );
        if let Some(saw) = ask(&update)
            && ask("SELECT n FROM forged") == Some(saw)
        {
            let name = &self.fleet.members[node].name;
            self.record(Event::Stuck(format!(
                "an UPDATE of a forged cell on {name} changed nothing"
            )));
        }
    }

    fn ask(&self, node: usize, sql: &str) -> Option<i64> {
        let rows = numbers(&mut self.clients.connect(node)?, sql).ok()?;
        rows.first()?.first().copied()
    }
}

fn forge(store: &Store, table: TableId) -> Result<()> {
    let (snapshot, top) = (store.snapshot(), Ceiling::Low.at(system_clock()));
    let mut rows = snapshot.rows(table).documents();
    let (key, row) = rows.next().context("the table to forge has no row")??;
    let mut cell = row.columns().next().context("its row is empty")?.clone();
    cell.version = Version {
        time: HybridTimestamp {
            floors: [top, top],
            micros: top,
        },
        author: WriterId::MAX,
    };
    // No UPDATE writes this, so one that is still there afterwards is this one.
    cell.value = siding_values::cell::to_vec(&(-(top as i64)).into()).into();
    let mut draft = store.draft(&snapshot);
    draft.adopt(key, Document::from_cells(vec![cell]))?;
    store.commit(draft)?;
    Ok(())
}
