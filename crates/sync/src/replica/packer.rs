//! Putting this node's urgent transactions into parcels.
//!
//! That is done once there is a peer to send them to, and not at the commit. So a tablet that is offline does nothing for it, and
//! then knows what is still undelivered.
//!
//! A parcel's rows cross each link twice, and ahead of other nodes' work. So a node has a *budget* for them. Transactions that
//! it does not cover go with the backlog, like any others.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use siding_store::{Parcel, ParcelWrites, RekeyedRows, ScopeId, Snapshot, Store, UrgentSearch};

use crate::error::Result;
use crate::proto::parcel::ParcelFrame;
use crate::replica::Replica;
use crate::replica::reissue::{Reissuer, early};
use crate::replica::shelf::Shelved;

/// A lane has no gaps, so a parcel that has to wait holds up the later ones of its writer. So many writers take turns.
const WRITERS: usize = 8;

/// The budget is never more than this, nor less than its negative. That is 6 s of a poor link.
const BUDGET_BYTES: f64 = 200_000.0;
/// What it gains, which is 4% of such a link.
const BYTES_A_SECOND: f64 = 1250.0;
/// About what a row takes, before it has been encoded.
const POSITION_BYTES: f64 = 24.0;

pub(crate) struct Packer {
    /// The urgent transactions of the snapshots up to this sequence have been seen to.
    packed_through: AtomicU64,
    /// No snapshot up to this sequence has a later one.
    looked_through: AtomicU64,
    /// Held while parcels are made.
    state: Mutex<State>,
}

struct State {
    writers: [Option<Reissuer>; WRITERS],
    parcels_made: usize,
    rekeyed: RekeyedRows,
    budget: f64,
    budgeted_at: Instant,
}

impl Packer {
    pub(crate) fn open(store: &Store, now: Instant) -> Result<Self> {
        Ok(Self {
            packed_through: AtomicU64::new(store.snapshot().last_packed_commit()?),
            looked_through: AtomicU64::new(0),
            state: Mutex::new(State {
                writers: Default::default(),
                parcels_made: 0,
                rekeyed: RekeyedRows::default(),
                budget: BUDGET_BYTES,
                budgeted_at: now,
            }),
        })
    }

    /// Whether [`Packer::pack`] has something to do. Every session asks at every change of the store.
    pub(crate) fn is_due(&self, store: &Store) -> bool {
        let snapshot = store.snapshot();
        if self.looked_through.load(Ordering::Acquire) >= snapshot.sequence() {
            return false;
        }
        // Whoever next reads the store for rows reports its damage.
        let last = snapshot.last_urgent_commit().unwrap_or(0);
        if last <= self.packed_through.load(Ordering::Acquire) {
            (self.looked_through).fetch_max(snapshot.sequence(), Ordering::AcqRel);
            return false;
        }
        !self.state.is_locked()
    }

    /// Shelves the urgent transactions since the last call, unless another thread is doing so. They are not tried again.
    pub(crate) fn pack(&self, replica: &Replica, now: Instant) {
        let Some(mut state) = self.state.try_lock() else {
            return;
        };
        let snapshot = replica.store.snapshot();
        let last = snapshot.last_urgent_commit().unwrap_or(0);
        let after = self.packed_through.fetch_max(last, Ordering::AcqRel);
        if after < last
            && let Err(error) = state.pack(replica, &snapshot, (after, last), now)
            && !error.is_of_lost_scope()
        {
            tracing::warn!(%error, hint = "check the disk", "urgent transactions go with the other work");
        }
        drop(state);
        (replica.wake)();
    }
}

impl State {
    fn pack(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        (after, through): (u64, u64),
        now: Instant,
    ) -> Result<()> {
        let (store, authority) = (&replica.store, &*replica.authority);
        let earned = now
            .saturating_duration_since(self.budgeted_at)
            .as_secs_f64()
            * BYTES_A_SECOND;
        self.budget = (self.budget + earned).clamp(-BUDGET_BYTES, BUDGET_BYTES);
        self.budgeted_at = self.budgeted_at.max(now);
        let Some(rights) = authority.rights(&store.node()) else {
            return Ok(());
        };
        if self.budget < POSITION_BYTES {
            return Ok(());
        }
        // A full depot has no footprints but those of its urgent transactions.
        let mut undelivered = None;
        if !authority.role(&store.node()).does_chores() {
            undelivered = store.unsynced(&|node| authority.role(&node).is_depot());
        }
        let (mut shelved, mut writes) = (Vec::new(), ParcelWrites::default());
        let mut packed = replica.shelf.dots();
        // If a parcel turns out too large, its transactions are tried one by one.
        for parcels_max in [WRITERS, usize::MAX] {
            let wanted = UrgentSearch {
                after,
                scopes: &rights.read.intersection(&snapshot.shown_scopes()),
                undelivered: undelivered.as_ref().map_or(0, |it| it.commits),
                packed: &packed,
                positions: (self.budget / POSITION_BYTES) as u64,
                parcels_max,
            };
            let mut is_any_too_large = false;
            for parcel in snapshot.urgent_parcels(&wanted, &mut self.rekeyed)? {
                if self.budget <= -BUDGET_BYTES {
                    break;
                }
                let Some(frame) = self.seal(replica, snapshot, &parcel, &mut writes)? else {
                    is_any_too_large = true;
                    continue;
                };
                self.budget -= frame.bytes.len() as f64;
                packed.insert_all(&parcel.dots);
                shelved.push(Shelved {
                    blobs: frame.blobs()?,
                    frame,
                    from: None,
                    since: (store.options().clock)(),
                });
            }
            if !is_any_too_large {
                break;
            }
        }
        writes.packed_through = Some(through);
        replica.shelf.keep_own(shelved, writes)
    }

    /// Reissues `parcel` after the heads in `writes`, and moves those on. `None` if it is too large.
    fn seal(
        &mut self,
        replica: &Replica,
        snapshot: &Snapshot,
        parcel: &Parcel,
        writes: &mut ParcelWrites,
    ) -> Result<Option<ParcelFrame>> {
        let store = &replica.store;
        let slot = &mut self.writers[self.parcels_made % WRITERS];
        slot.take_if(|writer| !writer.is_current(store));
        let writer = slot.get_or_insert_with(|| replica.reissuers.make(store));
        let reissue = writer.reissue(store, parcel, &writes.own_heads, Some(ScopeId::GLOBAL))?;

        let mut lanes = Vec::new();
        for (span, mut head) in reissue.lanes() {
            store.sign_head(span.lane.0, &mut head);
            lanes.push((span, head));
        }
        let items = reissue.spans().into_iter();
        let items = items.flat_map(|span| reissue.items(snapshot, span));
        let early = early(snapshot, parcel.dots.clone())?;
        let items = items.map(|item| Ok(item?));
        let frame = ParcelFrame::encode(&parcel.conditions, early, lanes, items)?;
        if frame.is_some() {
            writes.own_heads.extend(reissue.heads());
            self.parcels_made += 1;
        }
        Ok(frame)
    }
}
