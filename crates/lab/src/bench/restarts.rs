//! A node whose disk runs short restarts by itself, and ends its clients' connections. They carry on, as an application would.

use anyhow::{Result, ensure};
use postgres::Client;
use postgres::error::SqlState;
use siding_fleet::{Node, wait_until};

use super::PATIENCE;

/// How often a node has restarted of its own accord.
pub(super) fn count(node: &Node) -> u64 {
    let log = node.log();
    log.matches("restarting, to open the database anew").count() as u64
}

/// Fails if it has at all. Only a run on small disks may go without this check.
pub(super) fn forbid(node: &Node) -> Result<()> {
    ensure!(count(node) == 0, "{} restarted by itself", node.name());
    Ok(())
}

/// Connects, as soon as any restart is over.
pub(super) fn connect(node: &Node) -> Result<Client> {
    let mut client = None;
    wait_until("the node is back", PATIENCE, || {
        ensure!(node.is_alive(), "{} has ended", node.name());
        client = node.connect().ok();
        Ok(client.is_some())
    })?;
    Ok(client.expect("it has connected"))
}

/// Runs `work`, and again on a new connection each time that the node restarts under it. Its flag says whether it is a repeat.
pub(super) fn outlast<T>(
    node: &Node,
    client: &mut Client,
    mut work: impl FnMut(&mut Client, bool) -> Result<T>,
) -> Result<T> {
    let mut is_repeat = false;
    loop {
        let error = match work(client, is_repeat) {
            Err(error) if is_lost_connection(&error) => error,
            outcome => return outcome,
        };
        eprintln!("reconnecting to {}: {}", node.name(), error.root_cause());
        *client = connect(node)?;
        if count(node) == 0 {
            return Err(error);
        }
        is_repeat = true;
    }
}

/// A wrong answer or a refused statement is not.
fn is_lost_connection(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<postgres::Error>() {
        Some(error) => error
            .code()
            .is_none_or(|it| *it == SqlState::ADMIN_SHUTDOWN),
        None => error.is::<std::io::Error>(),
    }
}
