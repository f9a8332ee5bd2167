//! Collecting tombstones in the background, and telling the operator who holds that up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use siding_members::{Member, Scopes};
use siding_store::{NodeRole, ScopeId};
use siding_sync::Authority;
use siding_transport::timer;

use crate::Result;
use crate::node::Node;

/// A pass reads the tombstones that a crowd has just brought, and none of those can go yet.
const SWAMPED_INTERVAL: Duration = Duration::from_secs(120);

/// A scope with tombstones, and one node that keeps them from being collected.
pub struct Collection {
    /// `None` for the tables that have no scope. A scope that no node is limited to is known only by its id.
    pub scope: Option<String>,
    pub tombstones: u64,
    /// The node's name, and since when it has been asked.
    pub waiting_for: Option<(String, SystemTime)>,
}

pub(crate) async fn keep_collecting(node: Arc<Node>, interval: Duration) {
    let (mut has_failed, mut last_pass) = (false, Instant::now());
    loop {
        timer::sleep(interval).await;
        let is_put_off = node.replica.is_swamped() && last_pass.elapsed() < SWAMPED_INTERVAL;
        if node.catch_up.waiting().is_some() || is_put_off {
            continue;
        }
        last_pass = Instant::now();
        let outcome = node
            .blocking(move |node| node.replica.collect(interval))
            .await;
        match &outcome {
            Ok(0) => {}
            Ok(count) => {
                tracing::debug!(count, took = ?last_pass.elapsed(), "collected tombstones")
            }
            Err(_) if has_failed => {}
            Err(error) => {
                tracing::warn!(%error, "could not collect tombstones, and will keep trying")
            }
        }
        has_failed = outcome.is_err();
        if !has_failed && !node.replica.has_timed_collection() {
            node.wakers.collection.notified().await;
        }
    }
}

/// A scope's name, which for a period is its region's. One that no member is limited to is known only by its id.
pub(crate) fn scope_name(scope: ScopeId, members: &[Member]) -> String {
    for member in members {
        if let Scopes::Only(names) = &member.scopes
            && member.holdings.has_region_of(scope)
            && let Some(name) = names
                .iter()
                .find(|name| ScopeId::named(name).shares_region_with(scope))
        {
            return name.clone();
        }
    }
    match scope {
        ScopeId::GLOBAL => "#global".to_owned(),
        ScopeId::DEPOTS => "#depots".to_owned(),
        _ => format!("#{:016x}", scope.0),
    }
}

impl Node {
    pub fn collections(&self) -> Result<Vec<Collection>> {
        let collections = self.replica.collections()?;
        let members = if collections.is_empty() {
            Vec::new()
        } else {
            self.membership.roster().members()?
        };
        let node_names: HashMap<_, _> = members.iter().map(|it| (it.node, &it.name)).collect();
        // Only a full depot starts an epoch, so without one nothing is collected whoever has answered.
        let mut head_office = None;
        if !collections.is_empty() && self.authority.role(&self.id) == NodeRole::RegionalDepot {
            head_office = self.coverage()?.absent_head_offices.pop().map(|name| {
                let sightings = self.sightings();
                let its_keys = members.iter().filter(|it| it.name == name);
                let seen = its_keys
                    .filter_map(|it| Some(sightings.get(&it.node)?.at))
                    .max();
                (
                    name,
                    seen.unwrap_or(SystemTime::now() - self.catch_up.started.elapsed()),
                )
            });
        }
        let mut rows = Vec::new();
        for siding_sync::Collection {
            scope,
            tombstones,
            waiting_for,
            since,
        } in collections
        {
            let name = scope_name(scope, &members);
            let (scope, since) = (
                (scope != ScopeId::GLOBAL).then_some(name),
                SystemTime::UNIX_EPOCH + Duration::from_micros(since),
            );
            let mut awaited = Vec::from_iter(
                waiting_for
                    .iter()
                    .map(|node| Some(((*node_names.get(node)?).clone(), since))),
            );
            // Nor do the answers that went to the head office come here.
            if awaited.is_empty() || head_office.is_some() {
                awaited = vec![head_office.clone()];
            }
            rows.extend(awaited.into_iter().map(|waiting_for| Collection {
                scope: scope.clone(),
                tombstones,
                waiting_for,
            }));
        }
        rows.sort_by(|one, other| {
            (&one.scope, &one.waiting_for).cmp(&(&other.scope, &other.waiting_for))
        });
        Ok(rows)
    }
}
