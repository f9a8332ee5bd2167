//! Handing out row ids so that those of one table and scope are dense, which makes them cheap to send.
//!
//! So whoever has seen one id can foretell the next, and a stolen tablet could delete a row before it is inserted. The
//! ids therefore [start afresh](RowIds::renew) when a peer names one that has not been given out, and after a revocation.

use std::collections::HashMap;

use siding_crdt::ids::digest;
use siding_crdt::{RowId, RowKey, ScopeId, TableId};

/// Tables take a scope's counters in blocks of this many.
const BLOCK: u64 = 1024;

pub(crate) struct RowIds {
    epoch: u32,
    secret: [u8; 16],
    scopes: HashMap<ScopeId, Series>,
    /// By [`RowId::series`].
    scope_of_series: HashMap<u128, ScopeId>,
}

struct Series {
    nonce: u64,
    taken: u64,
    next: HashMap<TableId, u64>,
}

impl RowIds {
    /// `secret` must be new at every start.
    pub(crate) fn new(epoch: u32, secret: [u8; 16]) -> Self {
        Self {
            epoch,
            secret,
            scopes: HashMap::new(),
            scope_of_series: HashMap::new(),
        }
    }

    /// Has the ids from now on be unlike any that could have been foretold. They sort after the earlier ones.
    pub(crate) fn renew(&mut self) {
        if !self.scopes.is_empty() {
            *self = Self::new(
                self.epoch.saturating_add(1),
                digest("renewal", &[&self.secret]),
            );
        }
    }

    /// Takes in that a peer has sent cells of the row `key`, and tells whether its series is one of these.
    pub(crate) fn note_arrival(&mut self, key: RowKey) -> bool {
        let Some(scope) = self.scope_of_series.get(&key.row.series()) else {
            return false;
        };
        let next = self.scopes[scope].next.get(&key.table);
        if next.is_none_or(|next| u64::from(key.row.counter()) >= *next) {
            self.renew();
        }
        true
    }

    pub(crate) fn next(&mut self, table: TableId, scope: ScopeId) -> RowId {
        let series = self.scopes.entry(scope).or_insert_with(|| {
            let random =
                u64::from_be_bytes(digest("series", &[&self.secret, &scope.0.to_be_bytes()]));
            let nonce = random >> (u64::BITS - RowId::NONCE_BITS);
            let first = RowId::new(self.epoch, nonce, 0, scope);
            self.scope_of_series.insert(first.series(), scope);
            Series {
                nonce,
                taken: 0,
                next: HashMap::new(),
            }
        });
        let next = series.next.entry(table).or_default();
        if next.is_multiple_of(BLOCK) {
            *next = series.taken;
            series.taken += BLOCK;
        }
        let number = std::mem::replace(next, *next + 1);
        // A counter that overflows carries into the epoch.
        RowId::new(
            self.epoch.wrapping_add((number >> 32) as u32),
            series.nonce,
            number as u32,
            scope,
        )
    }
}
