//! How much a peer that is not a depot may bring, so that one member cannot fill a node's disk at
//! the speed of its link.
//!
//! Each peer has an allowance that refills over a day. A batch is whole or nothing, so the peer may
//! go into debt for one that has begun, and its next batch waits. Nothing is lost, since the rows
//! stay with the peer.
//!
//! A batch can have any amount of rows and of ordinary large values, which are charged as they
//! arrive. Once the debt is as large as the peer's staging space, they come only as fast as it is
//! paid off.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{NodeId, ScopeSet};

use crate::authority::Authority;
use crate::error::{Error, Result};

const DAY: Duration = Duration::from_secs(24 * 3600);

pub(crate) struct Quotas {
    authority: Arc<dyn Authority>,
    daily_bytes_per_scope: u64,
    /// The bytes that each peer had used, at a time.
    used: Mutex<HashMap<NodeId, (u64, Instant)>>,
}

impl Quotas {
    pub(crate) fn new(authority: Arc<dyn Authority>, daily_bytes_per_scope: u64) -> Self {
        Self {
            authority,
            daily_bytes_per_scope,
            used: Mutex::default(),
        }
    }

    pub(crate) fn charge(&self, peer: NodeId, bytes: u64, now: Instant) {
        if self.authority.is_trusted(&peer) {
            return;
        }
        let mut used = self.used.lock();
        let (total, _) = used.entry(peer).or_insert((0, now));
        *total = total.saturating_add(bytes);
    }

    /// Fails if `peer`, which holds `scopes`, may not begin another batch yet.
    pub(crate) fn check(&self, peer: NodeId, scopes: &ScopeSet, now: Instant) -> Result<()> {
        self.check_debt(peer, scopes, 0, now)
    }

    /// Whether it was over its allowance by more than `credit` when that was last refilled.
    pub(crate) fn was_over(&self, peer: NodeId, scopes: &ScopeSet, credit: u64) -> bool {
        let refilled = self.used.lock().get(&peer).map(|(_, since)| *since);
        refilled.is_some_and(|then| self.check_debt(peer, scopes, credit, then).is_err())
    }

    /// Fails if `peer` is over its allowance by more than `credit`.
    pub(crate) fn check_debt(
        &self,
        peer: NodeId,
        scopes: &ScopeSet,
        credit: u64,
        now: Instant,
    ) -> Result<()> {
        let Some(regions) = scopes.region_count() else {
            return Ok(());
        };
        let daily_bytes = self
            .daily_bytes_per_scope
            .saturating_mul(regions.max(1) as u64);
        let mut used = self.used.lock();
        let Some((total, since)) = used.get_mut(&peer) else {
            return Ok(());
        };
        let refill =
            daily_bytes as f64 * now.saturating_duration_since(*since).div_duration_f64(DAY);
        if refill >= 1.0 {
            (*total, *since) = (total.saturating_sub(refill as u64), now);
        }
        if *total > daily_bytes.saturating_add(credit) {
            Err(Error::OverQuota(daily_bytes))
        } else {
            Ok(())
        }
    }
}
