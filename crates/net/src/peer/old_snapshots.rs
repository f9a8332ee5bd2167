//! Ending the connections whose sessions keep a snapshot from before a purge, and so its values and its files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::error::Trouble;
use crate::node::Node;
use crate::peer::connection::Connection;

/// How long a peer that answers may take to catch up. One that is cut off goes on from what it has staged.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);

/// Blocks until no session needs a snapshot that is older than the present one.
pub(crate) fn give_up(node: &Node) {
    let present = node.store.snapshot().sequence();
    let mut behind = Vec::from_iter(node.peers.lock().kept_connections().cloned());
    wait_until(|| {
        behind.retain(|it| *it.last_applied.lock() < Some(present));
        behind.iter().all(|it| it.line.is_silent())
    });
    let end = |connection: Arc<Connection>| {
        connection.end(Trouble::Link(
            "VACUUM FULL has ended the connection".to_owned(),
        ));
        Arc::downgrade(&connection)
    };
    let ending = Vec::from_iter(behind.into_iter().map(end));
    wait_until(|| ending.iter().all(|it| it.strong_count() == 0));
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() && began.elapsed() < PATIENCE {
        std::thread::sleep(PAUSE);
    }
}
