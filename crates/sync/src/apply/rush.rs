//! What a node does first when backlogs arrive faster than it can decode them.
//!
//! A batch can be passed on once it is decoded, which takes a quarter of the work of merging it. And a crew's weeks cost least in
//! one merge, since they write the same rows and packs. So in a *rush* decoding goes first, and a scope is merged when all of it is here:
//!
//! ```text
//! decoding   | lead-ins | each scope's first tablet | its second | ... |
//! merging      | a few |                                               | scope 1 | scope 2 | ...
//! mates' links  | lead-ins    | the first tablet's week      | the second's      | the third's     | ...
//! ```
//!
//! A tablet's own rows go before all that, since seven mates' links wait for them. It begins no large merge while it encodes any.
//! Nor does it while decoding takes all of its time (`net/src/precedence.rs`).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use siding_store::ScopeId;

use crate::config::Config;
use crate::staging::transfer::{Transfer, Transfers};

/// However long a rush lasts, a batch waits for the rest of its scope only until so long after it began.
const PATIENCE: Duration = Duration::from_secs(20);
/// The same on a tablet that is behind. A crew's weeks take a minute to decode on a quarter of a core, and a batch that has
/// waited for two is shelved.
const PATIENCE_BEHIND: Duration = Duration::from_secs(90);
/// About what a good link takes to pass one row on.
const ROW_TIME: Duration = Duration::from_micros(20);

/// A few times the bytes that an ordinary row takes while it is merged.
const ROOM_FOR_EACH_ROW: u64 = 1024;
/// A tablet merges no more steps together than leave it so many times their bytes free.
const ROOM_FOR_EACH_BYTE: u64 = 4;

/// What else the node's cores are wanted for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Load {
    Light,
    /// Large frames arrive faster than they can be decoded.
    Rush,
    /// It is a tablet, and is encoding a large frame.
    Sending,
    /// It is a tablet, and large frames take all of its time.
    Behind,
    /// The same, but a parcel waits.
    Hurried,
}

/// The scopes that more is coming for.
pub(crate) struct Arrivals {
    scopes: BTreeSet<ScopeId>,
    load: Load,
    /// The bytes that a tablet's disk has left.
    free: u64,
    now: Instant,
}

impl Arrivals {
    pub(crate) fn new(transfers: &Transfers, load: Load, free: u64, now: Instant) -> Self {
        let arriving = transfers.iter().filter(|it| is_arriving(it));
        Self {
            scopes: arriving.map(main_scope).collect(),
            load,
            free,
            now,
        }
    }

    pub(crate) fn has(&self, scope: ScopeId) -> bool {
        self.scopes.contains(&scope)
    }

    pub(crate) fn load(&self) -> Load {
        self.load
    }

    /// The staged bytes that a tablet has room to merge at once.
    pub(crate) fn portion_bytes(&self) -> u64 {
        self.free / ROOM_FOR_EACH_BYTE
    }

    /// Leaves out of `ready` what is to wait for the rest of its scope, or for this node's own rows.
    pub(crate) fn put_off(&self, ready: &mut Vec<&Transfer>) {
        let all_scopes = || ready.iter().map(|it| main_scope(it)).collect();
        let (mut scopes, patience) = match self.load {
            Load::Light | Load::Hurried => return,
            Load::Rush => (self.scopes.clone(), PATIENCE),
            Load::Sending => (all_scopes(), PATIENCE),
            Load::Behind if ready.iter().any(|it| is_pressing(it)) => return,
            Load::Behind => (all_scopes(), PATIENCE_BEHIND),
        };
        for transfer in ready.iter() {
            if self.now > transfer.timing.began + patience {
                scopes.remove(&main_scope(transfer));
            }
        }
        ready.retain(|it| !it.is_large || !scopes.contains(&main_scope(it)));
    }
}

/// Whether `free` bytes would do for one merge of `transfers` and as many again.
pub(crate) fn has_room_to_gather(transfers: &Transfers, free: u64) -> bool {
    let needs = transfers.iter().map(|it| {
        let for_rows = it.size().saturating_mul(ROOM_FOR_EACH_ROW);
        for_rows.max(it.bytes.saturating_mul(2 * ROOM_FOR_EACH_BYTE))
    });
    needs.fold(0, u64::saturating_add) <= free
}

/// By when the next frame of `transfer` should be decoded: once the mates' links have had time for the earlier batches of its scope.
pub(crate) fn decoding_due(transfer: &Transfer, all: &Transfers, config: &Config) -> Instant {
    // The sender sizes its later steps by the receipts of the first, small ones.
    if transfer.positions <= config.chunk_positions {
        return transfer.timing.began;
    }
    let (scope, mut rows_ahead) = (main_scope(transfer), 0u64);
    for other in all.iter().filter(|it| it.id < transfer.id) {
        if is_arriving(other) && !other.manifest.is_promise() && main_scope(other) == scope {
            rows_ahead = rows_ahead.saturating_add(other.positions);
        }
    }
    let rows = rows_ahead.saturating_add(config.longest_chunk_positions());
    let time = ROW_TIME * u32::try_from(rows).unwrap_or(u32::MAX);
    transfer.timing.began + time.min(PATIENCE)
}

/// Whether it overtakes a backlog, or may take rights away.
fn is_pressing(transfer: &Transfer) -> bool {
    transfer.manifest.overtakes || !transfer.requirements.catalog.is_empty()
}

fn is_arriving(transfer: &Transfer) -> bool {
    transfer.is_large && transfer.is_receiving() && !transfer.timing.is_silent
}

/// The scope of its longest span.
pub(crate) fn main_scope(transfer: &Transfer) -> ScopeId {
    let longest = transfer.manifest.spans.iter().max_by_key(|span| span.len());
    longest.map_or(ScopeId::GLOBAL, |span| span.lane.0)
}
