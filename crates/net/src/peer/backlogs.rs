//! How far each peer's backlogs have come, across its connections and this node's runs.
//!
//! A session knows only what was left when its round began. So what it says is left is taken from the total that was first seen,
//! and new work adds to that total.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use siding_store::{NodeId, Store};
use siding_sync::{Progress, Status};
use tokio::sync::Notify;

use crate::greeting::encode;
use crate::node::Node;
use crate::peer::pace::Transfer;
use crate::{Result, local};

/// A backlog that ends sooner than this is never written down.
const SAVING_INTERVAL: Duration = Duration::from_secs(1);

/// What is being sent, and what is being received.
type Pair = [Option<Progress>; 2];

#[derive(Default)]
pub(crate) struct Backlogs {
    state: Mutex<State>,
    changed: Notify,
}

#[derive(Default)]
struct State {
    /// Only the peers that have one.
    known: BTreeMap<NodeId, Pair>,
    saved: BTreeMap<NodeId, Pair>,
}

impl Backlogs {
    pub fn load(store: &Store) -> Result<Self> {
        let (mut known, mut records) = (BTreeMap::new(), store.snapshot().locals(local::BACKLOGS));
        while let Some((key, value)) = records.advance()? {
            let peer = key.last_chunk().copied().map(NodeId);
            known.extend(peer.zip(postcard::from_bytes::<Pair>(value).ok()));
        }
        let saved = known.clone();
        Ok(Self {
            state: Mutex::new(State { known, saved }),
            changed: Notify::new(),
        })
    }

    /// Takes in the `running` transfers of a session with `peer`.
    pub fn observe(&self, peer: NodeId, running: [Option<Transfer>; 2], status: &Status) {
        let known = &mut self.state.lock().known;
        let before = known.get(&peer).copied().unwrap_or_default();
        let is_applied = [
            status.peer_applied.is_some(),
            status.fetched_scopes.is_some(),
        ];
        let after = [0, 1].map(|way| match running[way] {
            Some(transfer) => Some(go_on(before[way], transfer)),
            None => before[way].filter(|it| it.done < it.total && !is_applied[way]),
        });
        if after == before {
            return;
        }
        match after {
            [None, None] => known.remove(&peer),
            _ => known.insert(peer, after),
        };
        self.changed.notify_one();
    }

    /// The backlogs of `peer` as a whole, of which these parts may be `running`.
    pub fn of(&self, peer: NodeId, running: [Option<Transfer>; 2]) -> [Option<Transfer>; 2] {
        let known = self.state.lock().known.get(&peer).copied();
        [0, 1].map(|way| {
            let known = known.and_then(|pair| pair[way]);
            let Progress { done, total } = running[way].map(|it| go_on(known, it)).or(known)?;
            Some(Transfer {
                done,
                total,
                time_left: running[way].and_then(|it| it.time_left),
            })
        })
    }

    fn save(&self, store: &Store) -> Result<()> {
        let mut draft = store.draft(&store.snapshot());
        let state = self.state.lock();
        let known = state.known.clone();
        for peer in BTreeSet::from_iter(known.keys().chain(state.saved.keys())) {
            let key = [local::BACKLOGS, &peer.0].concat();
            match known.get(peer) {
                same if same == state.saved.get(peer) => {}
                Some(pair) => draft.put_local(&key, &encode(pair)),
                None => draft.delete_local(&key),
            }
        }
        drop(state);
        store.commit(draft)?;
        self.state.lock().saved = known;
        Ok(())
    }
}

/// A backlog that had come as far as `known`, once `running` says what is left of it.
fn go_on(known: Option<Progress>, running: Transfer) -> Progress {
    let left = running.total.saturating_sub(running.done);
    let (done, total) = known.map_or((0, 0), |it| (it.done, it.total));
    let total = total.max(running.total).max(done.saturating_add(left));
    Progress {
        done: total - left,
        total,
    }
}

pub(crate) async fn keep_saving(node: Arc<Node>) {
    loop {
        node.backlogs.changed.notified().await;
        tokio::time::sleep(SAVING_INTERVAL).await;
        if let Err(error) = node.blocking(|node| node.backlogs.save(&node.store)).await {
            tracing::debug!(%error, "could not save the progress of sync");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_goes_on_from_where_it_was_and_ends_when_it_is_applied() {
        let (backlogs, peer) = (Backlogs::default(), NodeId([1; 32]));
        let shown = |running: Option<(u64, u64)>, peer_applied| {
            let sending = running.map(|(done, total)| Transfer {
                done,
                total,
                time_left: None,
            });
            let status = Status {
                peer_applied,
                ..Status::default()
            };
            backlogs.observe(peer, [sending, None], &status);
            backlogs.of(peer, [None; 2])[0].map(|it| (it.done, it.total))
        };
        assert_eq!(shown(Some((300, 1000)), None), Some((300, 1000)));
        assert_eq!(shown(None, None), Some((300, 1000)));
        // A new connection, and 50 new rows.
        assert_eq!(shown(Some((0, 750)), None), Some((300, 1050)));
        assert_eq!(shown(Some((500, 750)), None), Some((800, 1050)));
        assert_eq!(shown(None, Some(7)), None);
    }
}
