//! Ending the connections whose sessions keep old snapshots, and so replaced values and files.
//!
//! That loses nothing. The peer calls again, and goes on from what it has staged.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::error::Trouble;
use crate::node::Node;
use crate::peer::connection::Connection;

/// How long a peer that answers may take to catch up.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);
/// Replaced files may take this part of the room that is free.
const SHARE_OF_FREE_ROOM: u64 = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Blocks until no session needs a snapshot that is older than the present one.
pub(crate) fn give_up(node: &Node) {
    let present = node.store.snapshot().sequence();
    let mut behind = Vec::from_iter(node.peers.lock().kept_connections().cloned());
    wait_until(|| {
        behind.retain(|it| *it.last_applied.lock() < Some(present));
        behind.iter().all(|it| it.line.is_silent())
    });
    end_all(behind, "VACUUM FULL has ended the connection");
}

/// Keeps silent and slow peers from filling the disk with replaced files.
pub(crate) async fn keep_bounded(node: Arc<Node>) {
    let mut reviews = node.wakers.reviewed.subscribe();
    while reviews.changed().await.is_ok() {
        if node.store.bytes_kept_since(0) == 0 {
            continue;
        }
        let own_node = node.clone();
        let looked = tokio::task::spawn_blocking(move || end_costly(&own_node)).await;
        if looked.unwrap_or(false) {
            reviews.mark_changed();
        }
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}

/// Tells whether it has ended any.
fn end_costly(node: &Node) -> bool {
    let store = &node.store;
    let Some(free) = store.free_beside_rows() else {
        return false;
    };
    let all_kept = store.bytes_kept_since(0);
    if all_kept <= free / SHARE_OF_FREE_ROOM {
        return false;
    }
    let connections = Vec::from_iter(node.peers.lock().kept_connections().cloned());
    let keepers = connections.into_iter().filter_map(|connection| {
        let is_silent = connection.line.is_silent();
        // A lost peer may have left an audit or a repair half done too, and each has a snapshot.
        let since = match connection.line.is_lost() {
            true => connection.first_sequence,
            false => connection.session.oldest_snapshot()?,
        };
        Some(Keeper {
            bytes: store.bytes_kept_since(since),
            since,
            is_silent,
            connection,
        })
    });
    let database = store.bytes_on_disk().saturating_sub(all_kept);
    let costly = choose_costly(keepers.collect(), database, free);
    if costly.is_empty() {
        return false;
    }
    tracing::info!(
        connections = costly.len(),
        kept_mb = all_kept >> 20,
        free_mb = free >> 20,
        "ending the connections of peers that are far behind, to free the files that are kept for them"
    );
    end_all(
        costly,
        "the peer was far behind, and the disk needed the room that was kept for it",
    );
    true
}

/// A connection whose session keeps a snapshot.
struct Keeper<C> {
    connection: C,
    is_silent: bool,
    /// That snapshot's sequence.
    since: u64,
    /// See [`Store::bytes_kept_since`](siding_store::Store::bytes_kept_since).
    bytes: u64,
}

/// The connections to end first, when the `database` itself takes so many bytes, and so many are `free`.
///
/// A download that kept losing its snapshot might never catch up with the changes. So peers that answer may also keep a whole
/// copy between them, and the one that has been at it longest goes last. One snapshot keeps no more than a copy.
fn choose_costly<C>(mut keepers: Vec<Keeper<C>>, database: u64, free: u64) -> Vec<C> {
    let share = free / SHARE_OF_FREE_ROOM;
    keepers.retain(|it| it.bytes > share);
    keepers.sort_by_key(|it| it.since);
    let is_excess = |it: &Keeper<C>| it.bytes > share + database.min(free);
    if keepers.iter().any(|it| it.is_silent) {
        keepers.retain(|it| it.is_silent);
    } else if !keepers.first().is_some_and(is_excess) {
        keepers.clear();
    } else if keepers.len() > 1 {
        keepers.remove(0);
    }
    keepers.into_iter().map(|it| it.connection).collect()
}

/// Blocks until they have let go of their snapshots.
fn end_all(connections: Vec<Arc<Connection>>, reason: &str) {
    let end = |connection: Arc<Connection>| {
        connection.end(Trouble::Link(reason.to_owned()));
        Arc::downgrade(&connection)
    };
    let ending = Vec::from_iter(connections.into_iter().map(end));
    wait_until(|| ending.iter().all(|it| it.strong_count() == 0));
}

fn wait_until(mut is_done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !is_done() && began.elapsed() < PATIENCE {
        std::thread::sleep(PAUSE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is whether a peer is silent, and what is kept since its snapshot. The database takes 100, and 200 are free.
    fn costly(peers: &[(bool, u64)]) -> Vec<usize> {
        let keeper = |(place, &(is_silent, bytes))| Keeper {
            connection: place,
            is_silent,
            since: place as u64,
            bytes,
        };
        choose_costly(peers.iter().enumerate().map(keeper).collect(), 100, 200)
    }

    #[test]
    fn silent_peers_go_first_once_they_keep_more_than_their_share() {
        assert_eq!(costly(&[(false, 300), (true, 51), (true, 50)]), [1]);
    }

    #[test]
    fn peers_that_answer_may_keep_a_copy_besides() {
        assert!(costly(&[(false, 150), (false, 150), (false, 60)]).is_empty());
    }

    #[test]
    fn the_oldest_download_goes_last() {
        assert_eq!(costly(&[(false, 151), (false, 60), (false, 50)]), [1]);
        assert_eq!(costly(&[(false, 151), (false, 50)]), [0]);
    }
}
