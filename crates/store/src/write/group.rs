//! Group commit: small changes, local or from peers, share one write and one fsync.
//!
//! Whoever finds nobody leading takes all that is waiting and writes it under the commit lock. The rest sleep until their
//! change is done or it is their turn to lead. There is no timer: a group is whatever arrived during the last fsync.
//!
//! A merge does its slow work beforehand (`rehearsal.rs`). If a commit has since made that work
//! useless, the merge is put off and rehearsed again, and the rest of the group goes on without it.
//!
//! One request can fail by itself: it may meet a damaged row, or be too large for what is left of the disk. Nothing of the
//! group has been written then, so its requests are tried again one by one.

use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, SyncSender};

use parking_lot::Mutex;
use siding_crdt::ScopeSet;
use siding_disk::{Error, Result};

use crate::cuts::cutter::Change;
use crate::gc::forget::without_hidden;
use crate::gc::live_set::Sieve;
use crate::history::recorder::Recorder;
use crate::history::recording::Recording;
use crate::input::changes::ChangeList;
use crate::input::commit_hook::Receipt;
use crate::input::terms::Terms;
use crate::rocks::engine::Writes;
use crate::shared::Shared;
use crate::size::Size;
use crate::write::placer::Placer;
use crate::write::rehearsal::Rehearsal;
use crate::write::rewrite::Rewriter;
use crate::write::round::Round;

/// A group stops growing here, so that a crowd of merges does not keep a commit waiting long.
const GROUP_ROWS_MAX: usize = 1000;
/// A merge is rehearsed this often at most, or commits that keep writing its rows would starve it.
const REHEARSALS_MAX: usize = 6;

/// A commit or a merge that is to join a group.
pub(crate) struct Request {
    pub(crate) changes: ChangeList,
    pub(crate) terms: Terms,
    /// Only a merge has one.
    rehearsal: Option<Rehearsal>,
    /// Whether the group may leave it out if its rehearsal is outdated.
    may_be_put_off: bool,
}

/// `None` if the request was put off.
type Outcome = Result<Option<Receipt>>;

/// What wakes the sender of a request. Each has a channel of its own, so that none wakes in vain or waits for another to wake.
enum Call {
    /// Its request is the first of the next group.
    Lead,
    Done(Box<Request>, Outcome),
}

#[derive(Default)]
struct Waiting {
    requests: VecDeque<(SyncSender<Call>, Request)>,
    has_leader: bool,
}

#[derive(Default)]
pub(crate) struct Queue {
    waiting: Mutex<Waiting>,
}

impl Queue {
    /// Returns once a local commit is durable and visible.
    pub(crate) fn commit(
        &self,
        shared: &Shared,
        changes: ChangeList,
        terms: Terms,
    ) -> Result<Receipt> {
        let request = Request {
            changes,
            terms,
            rehearsal: None,
            may_be_put_off: false,
        };
        let (_, outcome) = self.submit(shared, request);
        Ok(outcome?.expect("only merges are put off"))
    }

    /// The same for a peer's changes. If they prove too much for a group, they are given back.
    pub(crate) fn merge(
        &self,
        shared: &Shared,
        changes: ChangeList,
        terms: Terms,
    ) -> Result<Option<Request>> {
        let mut request = Request {
            changes,
            terms,
            rehearsal: None,
            may_be_put_off: true,
        };
        for attempt in 1..=REHEARSALS_MAX {
            let earlier = request.rehearsal.take();
            request.rehearsal = Rehearsal::run(shared, &request.changes, &request.terms, earlier)?;
            if request.rehearsal.is_none() {
                return Ok(Some(request));
            }
            request.may_be_put_off = attempt < REHEARSALS_MAX;
            let outcome;
            (request, outcome) = self.submit(shared, request);
            if outcome?.is_some() {
                return Ok(None);
            }
        }
        unreachable!("the last attempt is not put off")
    }

    /// Waits until a group has dealt with `request`.
    fn submit(&self, shared: &Shared, request: Request) -> (Request, Outcome) {
        let (caller, calls) = mpsc::sync_channel(1);
        let mut waiting = self.waiting.lock();
        waiting.requests.push_back((caller, request));
        let is_first = !std::mem::replace(&mut waiting.has_leader, true);
        drop(waiting);
        if is_first {
            self.lead(shared);
        }
        loop {
            match calls.recv().expect("a leader answers every request") {
                Call::Lead => self.lead(shared),
                Call::Done(request, outcome) => return (*request, outcome),
            }
        }
    }

    fn lead(&self, shared: &Shared) {
        let (callers, group) = self.take_group();
        let outcomes = write_group(shared, &group);

        // The next group begins while this one's senders are being woken.
        let mut waiting = self.waiting.lock();
        let next_leader = waiting.requests.front().map(|(caller, _)| caller.clone());
        waiting.has_leader = next_leader.is_some();
        drop(waiting);
        if let Some(caller) = next_leader {
            caller.send(Call::Lead).expect("it waits for its answer");
        }
        for (caller, (request, outcome)) in callers.iter().zip(group.into_iter().zip(outcomes)) {
            let done = Call::Done(Box::new(request), outcome);
            caller.send(done).expect("it waits for its answer");
        }
        shared.announce();
    }

    fn take_group(&self) -> (Vec<SyncSender<Call>>, Vec<Request>) {
        let (mut waiting, mut taken, mut rows) = (self.waiting.lock(), Vec::new(), 0);
        while rows < GROUP_ROWS_MAX
            && let Some((caller, request)) = waiting.requests.pop_front()
        {
            rows += request.changes.len();
            taken.push((caller, request));
        }
        drop(waiting);
        // Merges go last, so that no commit changes a row after its rehearsal has been checked.
        taken.sort_by_key(|(_, request)| request.terms.is_merge());
        taken.into_iter().unzip()
    }
}

/// One outcome for each request.
fn write_group(shared: &Shared, group: &[Request]) -> Vec<Outcome> {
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
) -> Result<Vec<Outcome>> {
    let mut lock = shared.commit_lock.lock();
    let now = shared.snapshot();
    let mut facts = now.facts().clone();
    facts.sequence += 1;

    let writers = *shared.writers.read();
    let origin = group[0].terms.origin(&writers, Size::Small, &now)?;
    for request in &group[1..] {
        if request.terms.origin(&writers, Size::Small, &now)? != origin {
            // No client sees this, since each is then written alone.
            return Err(Error::Io("a group has several writers".into()));
        }
    }
    let (mut placer, mut round) = (
        Placer::new(origin, now.clone()),
        Round::new(&now, None, &shared.key),
    );
    let (mut accepted, mut outcomes, mut wants_notes) = (Vec::new(), Vec::new(), false);
    // The tables that clients wrote to, and those that anybody else did.
    let (mut by_clients, mut by_others) = (BTreeSet::new(), None::<BTreeSet<_>>);
    let (mut rehearsals, mut clients) = (Vec::new(), foldhash::HashMap::default());
    let shown = without_hidden(now.holdings(), now.hidden_scopes());
    let basis = now.clone();
    let mut writes = Writes::knowing_packs(Box::new(move |window, key| {
        basis.may_have_packed(window, key)
    }));
    for request in group {
        let Request { changes, terms, .. } = request;
        if let Err(refusal) = terms.check(&lock, now.holdings(), now.hidden_scopes()) {
            outcomes.push(Err(refusal));
            continue;
        }
        if let Some(rehearsal) = &request.rehearsal {
            rehearsal.share_reads(&now, &mut round);
            if request.may_be_put_off && rehearsal.is_outdated(&now, &mut round)? {
                outcomes.push(Ok(None));
                continue;
            }
            if rehearsal.has_schema_of(&now) {
                rehearsals.push(rehearsal);
            }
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
        if let Some(version) = terms.clients_version() {
            clients.extend(changes.iter().map(|(key, _)| (*key, version)));
        }
        round.follow(&mut placer, usize::MAX)?;
        let reach = placer.end_transaction(shared, &now, &shown)?;
        outcomes.push(Ok(Some(Receipt {
            reach: reach.clone(),
            sequence: facts.sequence,
            lacks_history: false,
        })));
        accepted.push((terms, reach));
    }
    if accepted.is_empty() {
        return Ok(outcomes);
    }

    let uncounted = shared.write_local(&accepted, &now, &mut writes);
    let mut rewriter = Rewriter::new(
        writes,
        now.fleet(),
        wants_notes.then_some(&shared.note_numbers),
    );
    rewriter.rehearsals = rehearsals;
    rewriter.keeper = shared.cutter.lock().keeper(&now, Size::Small);
    let history = Recording::begin(shared, &now);
    if let Some(history) = &history {
        for (terms, _) in &accepted {
            history.take_terms(terms);
        }
        rewriter.recorder = Recorder::new(history, ScopeSet::clone(&shown), clients, &accepted);
    }
    let rows = round.write(&mut rewriter);
    placer.add_records(shared, &now, &shown)?;
    let heads = placer.write(&now, &[], &mut rewriter)?;
    let (mut writes, mut totals) = rewriter.finish();
    if let Some(history) = &history {
        history.finish(&now, (now.schema(), now.holdings(), &shown), &mut writes)?;
        for receipt in outcomes.iter_mut().flatten().flatten() {
            receipt.lacks_history = history.lacks_clients_values();
        }
    }
    let may_repair = accepted.iter().any(|(terms, _)| terms.is_behind_heads);
    let change = Change {
        now: &now,
        kept: std::mem::take(&mut totals.kept),
        breaks_with_past: may_repair && totals.changes_items(),
        is_alone: lock.written.is_alone(Size::Small),
    };
    let cut = shared.write_cuts(change, &uncounted, &mut writes)?;
    totals.write(&mut writes);
    totals.apply(&mut facts);
    if let Some(by_others) = by_others {
        facts.note_merged_rows(&totals.altered);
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
    shared.cutter.lock().apply(cut);
    lock.written.add(Size::Small, &rows);
    shared.install(&lock, facts, heads);
    Ok(outcomes)
}
