//! Group commit: small changes, local or from peers, share one write and one fsync.
//!
//! Whoever finds nobody leading takes all that is waiting and writes it under the commit lock. The rest sleep until their
//! change is done or it is their turn to lead. There is no timer: a group is whatever arrived during the last fsync.
//!
//! One request can fail by itself: it may meet a damaged row, or be too large for what is left of the disk. Nothing of the
//! group has been written then, so its requests are tried again one by one.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::gc::live_set::Sieve;
use crate::rocks::engine::Writes;
use crate::store::{Shared, Size, Terms};
use crate::write::changes::ChangeList;
use crate::write::placer::Placer;
use crate::write::rewrite::Rewriter;
use crate::write::round::Round;
use crate::{Error, Receipt, Result};

/// A group stops growing here, so that a crowd of merges does not keep a commit waiting long.
const GROUP_ROWS_MAX: usize = 1000;

struct Request {
    ticket: u64,
    changes: ChangeList,
    terms: Terms,
}

#[derive(Default)]
struct Waiting {
    requests: VecDeque<Request>,
    outcomes: HashMap<u64, Result<Receipt>>,
    tickets: u64,
    has_leader: bool,
}

#[derive(Default)]
pub(crate) struct Queue {
    waiting: Mutex<Waiting>,
    group_done: Condvar,
}

impl Queue {
    /// Returns once the changes are durable and visible.
    pub(crate) fn submit(
        &self,
        shared: &Shared,
        changes: ChangeList,
        terms: Terms,
    ) -> Result<Receipt> {
        let mut waiting = self.waiting.lock();
        waiting.tickets += 1;
        let ticket = waiting.tickets;
        waiting.requests.push_back(Request {
            ticket,
            changes,
            terms,
        });
        loop {
            if let Some(outcome) = waiting.outcomes.remove(&ticket) {
                return outcome;
            }
            if waiting.has_leader {
                self.group_done.wait(&mut waiting);
            } else {
                self.lead(shared, &mut waiting);
            }
        }
    }

    fn lead(&self, shared: &Shared, waiting: &mut MutexGuard<'_, Waiting>) {
        let (mut group, mut rows) = (Vec::new(), 0);
        while rows < GROUP_ROWS_MAX
            && let Some(request) = waiting.requests.pop_front()
        {
            rows += request.changes.len();
            group.push(request);
        }
        waiting.has_leader = true;
        let outcomes = MutexGuard::unlocked(waiting, || write_group(shared, &group));
        waiting.has_leader = false;
        let tickets = group.iter().map(|request| request.ticket);
        waiting.outcomes.extend(tickets.zip(outcomes));
        self.group_done.notify_all();
        MutexGuard::unlocked(waiting, || shared.announce());
    }
}

/// One outcome for each request.
fn write_group(shared: &Shared, group: &[Request]) -> Vec<Result<Receipt>> {
    let mut may_be_written = false;
    // A bug that panics must not leave every later commit waiting for a leader that is gone.
    let attempt = AssertUnwindSafe(|| write_together(shared, group, &mut may_be_written));
    let error = match catch_unwind(attempt) {
        Ok(Ok(outcomes)) => return outcomes,
        Ok(Err(error)) => error,
        Err(_) => Error::Io("the commit failed on an internal error; see the log".into()),
    };
    if may_be_written || group.len() == 1 {
        return vec![Err(error); group.len()];
    }
    group
        .chunks(1)
        .flat_map(|alone| write_group(shared, alone))
        .collect()
}

/// Writes all of `group` in one step. After an error or a panic, `may_be_written` tells whether that may be on disk.
fn write_together(
    shared: &Shared,
    group: &[Request],
    may_be_written: &mut bool,
) -> Result<Vec<Result<Receipt>>> {
    let mut lock = shared.commit_lock.lock();
    let now = shared.snapshot();
    let mut facts = now.facts().clone();
    facts.sequence += 1;

    let (mut placer, mut round) = (
        Placer::new(shared.writers.read().origin(Size::Small), now.clone()),
        Round::new(&now, None, &shared.key),
    );
    let (mut accepted, mut outcomes, mut wants_notes) = (Vec::new(), Vec::new(), false);
    // The tables that clients wrote to, and those that anybody else did.
    let (mut by_clients, mut by_others) = (BTreeSet::new(), None::<BTreeSet<_>>);
    for Request { changes, terms, .. } in group {
        if let Err(refusal) = terms.check(&lock, now.holdings()) {
            outcomes.push(Err(refusal));
            continue;
        }
        if terms.is_merge() && !changes.is_empty() {
            facts.last_merge = facts.sequence;
        }
        wants_notes |= terms.wants_notes(facts.last_merge);
        let tables = if terms.is_clients() {
            &mut by_clients
        } else {
            by_others.get_or_insert_default()
        };
        tables.extend(changes.iter().map(|(key, _)| key.table));
        terms.begin(&mut placer);
        let mut sieve = Sieve::new(&now, terms.mends, terms.drafted_at.as_ref());
        for (key, change) in changes {
            round.admit(*key, change.clone(), &mut sieve, &mut placer)?;
        }
        round.follow(&mut placer, usize::MAX)?;
        outcomes.push(Ok(Receipt {
            reach: placer.end_transaction(&now, now.holdings())?,
            sequence: facts.sequence,
        }));
        accepted.push(terms);
    }

    let mut writes = Writes::default();
    let uncounted = shared.write_local(&accepted, &now, &mut writes);
    let mut rewriter = Rewriter::new(
        writes,
        now.fleet(),
        wants_notes.then_some(&shared.note_numbers),
    );
    let rows = round.write(&mut rewriter);
    let heads = placer.write(&now, &mut rewriter)?;
    let (mut writes, totals) = rewriter.finish();
    totals.write(&mut writes);
    totals.apply(&mut facts);
    if let Some(by_others) = by_others {
        facts.note_merged(
            totals
                .tables
                .iter()
                .filter(|table| by_others.contains(table) || !by_clients.contains(table)),
        );
    }
    *may_be_written = true;
    let written = shared.engine.write(writes);
    *may_be_written = !matches!(written, Err(Error::DiskFull));
    shared.tally.lock().count(uncounted, &written);
    written?;
    lock.written.add(Size::Small, &rows);
    shared.install(&lock, facts, heads);
    Ok(outcomes)
}
