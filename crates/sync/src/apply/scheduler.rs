//! Which of the transfers that are ready to apply next.
//!
//! A small group joins a group commit, so it runs beside a large one. Only one of each kind runs at
//! a time, and the transfers that arrive meanwhile go together as the next.
//!
//! When a shift's tablets return together, one huge group would show nothing until it ended. So a backlog goes in portions,
//! and the scopes take turns. A scope's turn takes all of its transfers that fit, since a crew's tablets write many of the same
//! rows, and each merge leaves files that the next has to look through. `apply/rush.rs` has them wait for that.
//!
//! A tablet takes its portions in the order of arrival. Nearly all its batches follow one another on one connection, so a single one
//! of another scope would keep all later ones for a further merge. They are smaller while a parcel waits, and on a disk that is short of room.
//!
//! A node has no cut inside a merge, so it can pass on no smaller step than it has merged. While only
//! one peer's steps wait, a depot therefore takes only a chunk's worth of a scope at a time.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::ScopeId;

use crate::apply::readiness::{Group, Judge};
use crate::apply::rush::{Arrivals, Load, main_scope};
use crate::config::Config;
use crate::error::Result;
use crate::staging::transfer::Transfer;

/// How many times its usual size a portion may grow, so as to keep a scope's transfers together.
const PORTIONS_FOR_ONE_SCOPE: u64 = 3;

/// Which of the two turns a task takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ApplyTurn {
    Small,
    Large,
    /// For a change of scopes, since every other task is judged by the scopes.
    Both,
}

/// Knows which turns are taken.
#[derive(Default)]
pub(crate) struct Scheduler {
    is_small_running: bool,
    is_large_running: bool,
    /// The rows that each scope has had applied since the backlog was last empty.
    served: BTreeMap<ScopeId, u64>,
}

impl Scheduler {
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_small_running && !self.is_large_running
    }

    /// Notes that a task starts, or that it has ended.
    pub(crate) fn set_running(&mut self, turn: ApplyTurn, is_running: bool) {
        if turn != ApplyTurn::Large {
            assert_ne!(self.is_small_running, is_running);
            self.is_small_running = is_running;
        }
        if turn != ApplyTurn::Small {
            assert_ne!(self.is_large_running, is_running);
            self.is_large_running = is_running;
        }
    }

    /// The part of `ready` to apply now. `ready` counts on the transfers that are applying. A small
    /// group has at most `small_rows` rows.
    pub(crate) fn choose<'a>(
        &mut self,
        judge: &Judge<'a>,
        (ready, arrivals): (Group<'a>, &Arrivals),
        config: &Config,
        (small_rows, is_depot): (u64, bool),
    ) -> Result<Option<(Group<'a>, ApplyTurn)>> {
        if ready.scopes != *judge.held_scopes() {
            return Ok(self.is_idle().then_some((ready, ApplyTurn::Both)));
        }
        let mut waiting = ready.transfers;
        waiting.retain(|transfer| !transfer.is_applying() && !transfer.is_lent);
        waiting.retain(|it| it.peer_heads.as_ref().is_none_or(|it| !it.is_awaited()));
        arrivals.put_off(&mut waiting);

        // A stream that small turns cannot keep up with would fill its sender's window, and wait
        // for seconds.
        let is_stream = waiting
            .iter()
            .all(|it| it.size() <= config.chunk_positions / 4 && !it.manifest.is_step());
        if is_stream && total_size(&waiting) > 2 * small_rows && !self.is_large_running {
            let group = judge.largest_group(waiting.clone())?;
            if !group.transfers.is_empty() {
                return Ok(Some((group, ApplyTurn::Large)));
            }
        }

        let small = judge.largest_group(those_that_fit(&waiting, small_rows))?;
        if !self.is_small_running && !small.transfers.is_empty() {
            return Ok(Some((small, ApplyTurn::Small)));
        }
        // What can go with the next small turn is not kept waiting by a large one.
        waiting.retain(|transfer| !small.contains(transfer.id));
        let fits_small_turn = self.is_small_running && total_size(&waiting) <= small_rows;
        if self.is_large_running || fits_small_turn {
            return Ok(None);
        }

        // Urgent work is not merged with all that has been put off.
        if matches!(arrivals.load(), Load::Behind | Load::Hurried) {
            let urgent = waiting.iter().copied().filter(|it| it.manifest.overtakes);
            let group = judge.largest_group(urgent.collect())?;
            if !group.transfers.is_empty() {
                return Ok(Some((group, ApplyTurn::Large)));
            }
        }

        let steps = waiting.iter().filter(|it| it.manifest.is_step());
        let is_calm = BTreeSet::from_iter(steps.map(|it| it.peer)).len() == 1
            && total_size(&waiting) <= config.portion_rows();
        let portion = if !is_depot {
            let rows = match arrivals.load() {
                // The parcel may rest on an early step.
                Load::Hurried => config.portion_rows() / 4,
                _ => config.portion_rows() * PORTIONS_FOR_ONE_SCOPE,
            };
            earliest(&waiting, rows, arrivals.portion_bytes())
        } else if is_calm {
            self.served.clear();
            without_later_steps(&waiting, config.chunk_positions)
        } else {
            self.portion(&waiting, arrivals, config.portion_rows())
        };
        let mut group = judge.largest_group(portion)?;
        // Transfers that depend on each other go together, however large they are.
        if group.transfers.is_empty() {
            group = judge.largest_group(waiting)?;
        }
        Ok((!group.transfers.is_empty()).then_some((group, ApplyTurn::Large)))
    }

    /// About `rows` rows' worth of `transfers`, and all small ones, in the order of arrival.
    fn portion<'a>(
        &mut self,
        transfers: &[&'a Transfer],
        arrivals: &Arrivals,
        rows: u64,
    ) -> Vec<&'a Transfer> {
        let (mut portion, mut large) = (Vec::new(), Vec::new());
        for &transfer in transfers {
            if transfer.is_large {
                large.push((main_scope(transfer), transfer));
            } else {
                portion.push(transfer);
            }
        }
        let mut taken = 0u64;
        while taken < rows {
            let scopes = large.iter().map(|(scope, _)| *scope);
            let Some(next) = scopes.min_by_key(|it| (self.served.get(it), arrivals.has(*it)))
            else {
                break;
            };
            while taken < rows * PORTIONS_FOR_ONE_SCOPE
                && let Some(index) = large.iter().position(|(scope, _)| *scope == next)
            {
                let (_, transfer) = large.remove(index);
                let served = self.served.entry(next).or_default();
                *served = served.saturating_add(transfer.size());
                taken = taken.saturating_add(transfer.size());
                portion.push(transfer);
            }
        }
        if large.is_empty() {
            self.served.clear();
        }
        portion.sort_unstable_by_key(|transfer| transfer.id);
        portion
    }
}

pub(crate) fn total_size(transfers: &[&Transfer]) -> u64 {
    let sizes = transfers.iter().map(|transfer| transfer.size());
    sizes.fold(0, u64::saturating_add)
}

fn those_that_fit<'a>(transfers: &[&'a Transfer], mut room: u64) -> Vec<&'a Transfer> {
    let mut fitting = Vec::new();
    for &transfer in transfers {
        if transfer.size() <= room {
            room -= transfer.size();
            fitting.push(transfer);
        }
    }
    fitting
}

/// The first of `transfers`, up to the one with which they come to `rows`. They end before a further step that would take them over `bytes`.
fn earliest<'a>(transfers: &[&'a Transfer], rows: u64, bytes: u64) -> Vec<&'a Transfer> {
    let (mut taken, mut bytes_taken, mut steps) = (0u64, 0u64, 0);
    let has_room = |transfer: &&Transfer| {
        let before = taken;
        taken = taken.saturating_add(transfer.size());
        bytes_taken = bytes_taken.saturating_add(transfer.bytes);
        steps += usize::from(transfer.manifest.is_step());
        before < rows && (steps <= 1 || bytes_taken <= bytes)
    };
    transfers.iter().copied().take_while(has_room).collect()
}

/// `transfers` with only about `rows` rows of each scope's steps.
fn without_later_steps<'a>(transfers: &[&'a Transfer], rows: u64) -> Vec<&'a Transfer> {
    let (mut kept, mut taken) = (Vec::new(), BTreeMap::<ScopeId, u64>::new());
    for &transfer in transfers {
        if transfer.manifest.is_step() {
            let taken = taken.entry(main_scope(transfer)).or_default();
            let is_first = *taken == 0;
            *taken = taken.saturating_add(transfer.size());
            if !is_first && *taken > rows {
                continue;
            }
        }
        kept.push(transfer);
    }
    kept
}
