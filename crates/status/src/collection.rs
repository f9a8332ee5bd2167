//! How many deleted rows wait to be collected, and for which nodes.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::nodes::seconds;

/// `siding.collection`, by node rather than by scope.
#[derive(Clone, Serialize)]
pub(crate) struct Collection {
    pub tombstones: u64,
    /// Those that have been awaited longest come first.
    pub waiting_for: Vec<Awaited>,
}

#[derive(Clone, Serialize)]
pub(crate) struct Awaited {
    pub name: String,
    pub since: u64,
    /// In the scopes where it is awaited.
    pub tombstones: u64,
}

impl Collection {
    pub fn new(rows: Vec<siding_net::Collection>) -> Self {
        let (mut scopes, mut nodes) = (BTreeMap::new(), BTreeMap::new());
        for siding_net::Collection {
            scope,
            tombstones,
            waiting_for,
        } in rows
        {
            scopes.insert(scope, tombstones);
            if let Some((name, since)) = waiting_for {
                let node = nodes.entry(name.clone()).or_insert(Awaited {
                    name,
                    since: u64::MAX,
                    tombstones: 0,
                });
                (node.since, node.tombstones) =
                    (node.since.min(seconds(since)), node.tombstones + tombstones);
            }
        }
        let mut waiting_for = Vec::from_iter(nodes.into_values());
        waiting_for.sort_by_key(|node| node.since);
        Self {
            tombstones: scopes.into_values().sum(),
            waiting_for,
        }
    }
}
