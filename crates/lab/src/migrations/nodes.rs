//! The fleet of a run, whose nodes are cut off from each other except while they are told to sync.
//!
//! ```text
//! tablet3 - depot - depot2 - tablet4
//!             |
//!          regional      holds region 3
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use postgres::{Client, SimpleQueryMessage};
use siding_fleet::{Fleet, Link, Node, Profile};

pub type Name = &'static str;

/// Each tablet, with its region and its depot.
pub const TABLETS: [(Name, i32, Name); 2] = [("tablet3", 3, "depot"), ("tablet4", 4, "depot2")];

pub type Rows = Vec<Vec<Option<String>>>;

pub struct Nodes {
    pub nodes: BTreeMap<Name, Node>,
    links: BTreeMap<Name, Link>,
    fleet: Fleet,
}

impl Nodes {
    /// Starts the fleet once `setup` has run on its first depot.
    pub fn start(binary: &Path, setup: &str) -> Result<Self> {
        let fleet = Fleet::temporary(binary)?;
        let depot = fleet.node("depot").start()?;
        depot.connect()?.batch_execute(setup)?;
        let mut nodes = Self {
            nodes: BTreeMap::from([("depot", depot)]),
            links: BTreeMap::new(),
            fleet,
        };
        nodes.enrol("depot2", "depot", "")?;
        nodes.enrol("regional", "depot", "ARRAY['3']")?;
        for (name, region, depot) in TABLETS {
            nodes.enrol(name, depot, &format!("ARRAY['{region}']"))?;
        }
        Ok(nodes)
    }

    /// `terms` are the arguments of the invite.
    pub fn enrol(&mut self, name: Name, depot: Name, terms: &str) -> Result<()> {
        let invite = self.rows(depot, &format!("SELECT siding.create_invite({terms})"))?;
        let invite = invite[0][0].clone().context("there is no invite")?;
        let link = Link::start(self.nodes[depot].sync_address(), Profile::PERFECT, 1)?;
        let node = self
            .fleet
            .node(name)
            .join(invite)
            .peer(link.address())
            .start()?;
        node.wait_for_sync()?;
        link.cut();
        self.nodes.insert(name, node);
        self.links.insert(name, link);
        Ok(())
    }

    /// Syncs these nodes with their depots, and through those with each other.
    pub fn sync(&self, names: &[Name]) -> Result<()> {
        for name in names {
            self.links[name].heal();
        }
        // Once to deliver, and once to receive what came of it.
        for name in names.iter().chain(names) {
            self.nodes[name].wait_for_sync()?;
        }
        for name in names {
            self.links[name].cut();
        }
        Ok(())
    }

    /// Connects these nodes until they are next told to sync.
    pub fn heal(&self, names: &[Name]) -> Result<()> {
        for name in names {
            self.links[name].heal();
            self.nodes[name].wait_for_sync()?;
        }
        Ok(())
    }

    /// Lets a depot change the schema. It is cut off, so there is nothing to wait for.
    pub fn take_schema(&self, name: Name) -> Result<()> {
        let taking = "SET lock_timeout = 1; SELECT siding.take_schema()";
        self.rows(name, taking).map(drop)
    }

    pub fn crash(&mut self, name: Name) -> Result<()> {
        let node = self.nodes.get_mut(name).context("there is no such node")?;
        node.kill();
        node.restart()
    }

    pub fn connect(&self, name: Name) -> Result<Client> {
        Ok(self.nodes[name].connect()?)
    }

    pub fn rows(&self, name: Name, sql: &str) -> Result<Rows> {
        rows(&mut self.connect(name)?, sql).with_context(|| format!("on {name}"))
    }
}

/// The rows of a query, as text.
pub fn rows(client: &mut Client, sql: &str) -> Result<Rows> {
    let mut rows = Vec::new();
    for message in client.simple_query(sql).with_context(|| sql.to_owned())? {
        if let SimpleQueryMessage::Row(row) = message {
            let values = (0..row.len()).map(|place| row.get(place).map(str::to_owned));
            rows.push(values.collect());
        }
    }
    Ok(rows)
}

/// The rows of a query by their first column, which is an integer.
pub fn rows_by_id(client: &mut Client, sql: &str) -> Result<BTreeMap<i32, Vec<Option<String>>>> {
    let mut found = BTreeMap::new();
    for mut row in rows(client, sql)? {
        let id = row.remove(0).context("a row has no id")?;
        found.insert(id.parse()?, row);
    }
    Ok(found)
}

/// Runs a transaction, and gives the error if the database refuses it.
pub fn attempt(client: &mut Client, sql: &str) -> Result<Option<String>> {
    let Err(error) = client.batch_execute(sql) else {
        return Ok(None);
    };
    let refusal = error
        .as_db_error()
        .with_context(|| format!("{sql}: {error}"))?;
    let refusal = format!("{} {}", refusal.code().code(), refusal.message());
    anyhow::ensure!(!refusal.starts_with("XX"), "{sql}: {refusal}");
    client.batch_execute("ROLLBACK")?;
    Ok(Some(refusal))
}
