//! Handing out row ids so that those of one table and scope are dense, which makes them cheap to send.

use std::collections::HashMap;

use crate::crdt::ids::digest;
use crate::{RowId, ScopeId, TableId};

/// Tables take a scope's counters in blocks of this many.
const BLOCK: u64 = 1024;

pub(crate) struct RowIds {
    epoch: u32,
    secret: [u8; 16],
    scopes: HashMap<ScopeId, Series>,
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
        }
    }

    pub(crate) fn next(&mut self, table: TableId, scope: ScopeId) -> RowId {
        let series = self.scopes.entry(scope).or_insert_with(|| {
            let random =
                u64::from_be_bytes(digest("series", &[&self.secret, &scope.0.to_be_bytes()]));
            Series {
                nonce: random >> (u64::BITS - RowId::NONCE_BITS),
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
