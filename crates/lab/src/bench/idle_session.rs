//! A session that its application has left in the middle of a transaction, while a resync goes on.

use anyhow::{Result, ensure};
use postgres::{Client, SimpleQueryMessage};
use siding_fleet::Node;

use crate::harrowgate::{Dataset, Record};

const ROWS: usize = 10;

/// It holds a snapshot from before the resync, and locks on some of the rows that the resync changes.
pub(super) struct IdleSession {
    client: Client,
    query: String,
    rows: String,
}

impl IdleSession {
    /// `coming` is the work that `node` is about to be sent.
    pub(super) fn begin(node: &Node, dataset: &Dataset, coming: &Record) -> Result<Self> {
        let (mut client, query) = (node.connect()?, dataset.updated_rows_query(coming, ROWS));
        client.batch_execute("BEGIN ISOLATION LEVEL REPEATABLE READ")?;
        // The weakest lock, since any other would rightly stop a local writer that happened on the same row.
        let rows = read(&mut client, &format!("{query} FOR KEY SHARE"))?;
        Ok(Self {
            client,
            query,
            rows,
        })
    }

    /// Checks that it still sees its rows as they were, and sees the change once its transaction is over.
    pub(super) fn end(mut self) -> Result<()> {
        ensure!(
            read(&mut self.client, &self.query)? == self.rows,
            "a snapshot changed under its session"
        );
        self.client.batch_execute("COMMIT")?;
        ensure!(
            read(&mut self.client, &self.query)? != self.rows,
            "rows that a session had locked were not merged"
        );
        Ok(())
    }
}

fn read(client: &mut Client, query: &str) -> Result<String> {
    let mut text = String::new();
    for message in client.simple_query(query)? {
        if let SimpleQueryMessage::Row(row) = message {
            text.extend(
                (0..row.len()).flat_map(|column| [row.get(column).unwrap_or("NULL"), "\t"]),
            );
        }
    }
    Ok(text)
}
