//! Group commit: small changes, local or from peers, share one write and one fsync.
//!
//! Whoever finds nobody leading takes all that is waiting and writes it under the commit lock. The rest sleep until their
//! change is done or it is their turn to lead. There is no timer: a group is whatever arrived during the last fsync.
//!
//! A change does its slow work beforehand (`rehearsal.rs`). If another has since made that work
//! useless, it is put off and rehearsed again, and the rest of the group goes on without it.
//!
//! One request can fail by itself: it may meet a damaged row, be too large for what is left of the disk, or exceed its budget
//! after all (`budget.rs`). Nothing of the group has been written then, so its requests are tried again one by one.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_crdt::{Origin, RowKey, ScopeSet, TableId, Version};
use siding_disk::{Error, Result};

use crate::cuts::cutter::Change;
use crate::gc::forget::without_hidden;
use crate::history::recorder::Recorder;
use crate::history::recording::Recording;
use crate::input::changes::ChangeList;
use crate::input::commit_hook::Receipt;
use crate::input::terms::Terms;
use crate::moves::borders::MovedHeads;
use crate::read::snapshot::{Facts, Snapshot};
use crate::rocks::engine::Writes;
use crate::shared::{CommitLock, Shared};
use crate::size::Size;
use crate::write::budget::{Budget, COST_MAX};
use crate::write::derivation::Derivation;
use crate::write::pipeline::{Pending, Pipeline, Placed};
use crate::write::placer::Placer;
use crate::write::rehearsal::Rehearsal;
use crate::write::rewrite::Rewriter;
use crate::write::round::Round;

/// A group stops growing here, so that a crowd of merges does not keep a commit waiting long.
const GROUP_COST_MAX: usize = COST_MAX / 2;
/// A change is rehearsed this often at most, or commits that keep writing its rows would starve it.
const REHEARSALS_MAX: usize = 6;
/// A group that takes longer says in the debug log where the time went.
const SLOW_GROUP: Duration = Duration::from_millis(10);

/// A commit or a merge that is to join a group.
pub(crate) struct Request {
    pub(crate) changes: ChangeList,
    pub(crate) terms: Terms,
    /// `None` if it is too costly for a group, and must join one all the same.
    rehearsal: Option<Rehearsal>,
    budget: Budget,
    /// Whether the group may leave it out if its rehearsal is outdated.
    may_be_put_off: Cell<bool>,
}

/// What has become of a change.
pub(crate) enum Joined {
    /// It is durable and visible.
    Written(Receipt),
    /// It is too much for a group, and is given back. A commit must not be written under the version that it has.
    TooCostly(Box<Request>),
}

#[derive(Clone)]
enum Answer {
    Written(Receipt),
    PutOff,
    TooCostly,
}

type Outcome = Result<Answer>;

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
    /// Has a group write a commit or a merge. Only one that `may_leave` can prove too costly.
    pub(crate) fn write(
        &self,
        pipeline: &Pipeline,
        (changes, terms): (ChangeList, Terms),
        may_leave: bool,
    ) -> Result<Joined> {
        let shared = &*pipeline.shared;
        let budget = if may_leave {
            Budget::new(&shared.options)
        } else {
            Budget::UNLIMITED
        };
        let mut request = Request {
            changes,
            terms,
            rehearsal: None,
            budget,
            may_be_put_off: Cell::new(true),
        };
        for attempt in 1..=REHEARSALS_MAX {
            let earlier = request.rehearsal.take();
            let rehearse = || Rehearsal::run(shared, &request.changes, &request.terms, earlier);
            let rehearsed = catch_unwind(AssertUnwindSafe(rehearse));
            request.rehearsal = rehearsed.map_err(|_| internal_error())??;
            if request.rehearsal.is_none() && may_leave {
                return Ok(Joined::TooCostly(Box::new(request)));
            }
            request.may_be_put_off.set(attempt < REHEARSALS_MAX);
            let outcome;
            (request, outcome) = self.submit(pipeline, request);
            match outcome? {
                Answer::Written(receipt) => return Ok(Joined::Written(receipt)),
                Answer::TooCostly => return Ok(Joined::TooCostly(Box::new(request))),
                Answer::PutOff => {}
            }
        }
        unreachable!("the last attempt is not put off")
    }

    /// Waits until a group has dealt with `request`.
    fn submit(&self, pipeline: &Pipeline, request: Request) -> (Request, Outcome) {
        let (caller, calls) = mpsc::sync_channel(1);
        let mut waiting = self.waiting.lock();
        waiting.requests.push_back((caller, request));
        let is_first = !std::mem::replace(&mut waiting.has_leader, true);
        drop(waiting);
        if is_first {
            self.lead(pipeline);
        }
        loop {
            match calls.recv().expect("a leader answers every request") {
                Call::Lead => self.lead(pipeline),
                Call::Done(request, outcome) => return (*request, outcome),
            }
        }
    }

    fn lead(&self, pipeline: &Pipeline) {
        let (callers, group) = self.take_group();
        let outcomes = write_group(pipeline, &group);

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
        pipeline.shared.announce();
    }

    fn take_group(&self) -> (Vec<SyncSender<Call>>, Vec<Request>) {
        let (mut waiting, mut taken, mut cost) = (self.waiting.lock(), Vec::new(), 0);
        while cost < GROUP_COST_MAX
            && let Some((caller, request)) = waiting.requests.pop_front()
        {
            cost += request.rehearsal.as_ref().map_or(COST_MAX, |it| it.cost);
            taken.push((caller, request));
        }
        drop(waiting);
        // Merges go last, so that no commit is put off for one of them.
        taken.sort_by_key(|(_, request)| request.terms.is_merge());
        taken.into_iter().unzip()
    }
}

/// One outcome for each request.
fn write_group(pipeline: &Pipeline, group: &[Request]) -> Vec<Outcome> {
    let mut may_be_written = false;
    // A bug that panics must not leave every later commit waiting for a leader that is gone.
    let attempt = AssertUnwindSafe(|| write_together(pipeline, group, &mut may_be_written));
    let outcome = match catch_unwind(attempt) {
        Ok(Ok(Some(outcomes))) => return outcomes,
        Ok(Ok(None)) => Ok(Answer::TooCostly),
        Ok(Err(error)) => Err(error),
        Err(_) => Err(internal_error()),
    };
    if may_be_written || group.len() == 1 {
        return vec![outcome; group.len()];
    }
    group
        .chunks(1)
        .flat_map(|alone| write_group(pipeline, alone))
        .collect()
}

fn internal_error() -> Error {
    Error::Io("the commit failed on an internal error; see the log".into())
}

/// Writes all of `requests` in one step, or returns `None` if one has exceeded its budget.
/// After an error or a panic, `may_be_written` tells whether that may be on disk.
fn write_together(
    pipeline: &Pipeline,
    requests: &[Request],
    may_be_written: &mut bool,
) -> Result<Option<Vec<Outcome>>> {
    let shared = &*pipeline.shared;
    let began = Instant::now();
    let mut lock = shared.commit_lock.lock();
    let locked_in = began.elapsed();
    let now = shared.snapshot();
    let mut group = Group::new(pipeline, &now, common_origin(shared, requests, &now)?);
    let mut outcomes = Vec::new();
    for request in requests {
        let outcome = match request
            .terms
            .check(&lock, now.holdings(), now.hidden_scopes())
        {
            Ok(()) => match group.admit(request)? {
                Answer::TooCostly => return Ok(None),
                answer => Ok(answer),
            },
            Err(refusal) => Err(refusal),
        };
        outcomes.push(outcome);
    }
    if group.placed.is_empty() {
        return Ok(Some(outcomes));
    }

    let ready = group.finish(&lock)?;
    for outcome in &mut outcomes {
        if let Ok(Answer::Written(receipt)) = outcome {
            receipt.lacks_history = ready.lacks_history;
        }
    }
    *may_be_written = true;
    let prepared_in = began.elapsed();
    let written = shared.engine.write(ready.writes);
    *may_be_written = !matches!(written, Err(Error::DiskFull));
    pipeline.conclude(ready.pending, written)?;
    lock.written.add(Size::Small, &ready.rows);
    pipeline.install(&lock, ready.facts, ready.heads);
    let took = began.elapsed();
    if took > SLOW_GROUP {
        tracing::debug!(?locked_in, ?prepared_in, ?took, "a group commit was slow");
    }
    Ok(Some(outcomes))
}

/// The writer that gives out the positions of all `requests`.
fn common_origin(shared: &Shared, requests: &[Request], now: &Snapshot) -> Result<Origin> {
    let writers = *shared.writers.read();
    let origin = requests[0].terms.origin(&writers, Size::Small, now)?;
    for request in &requests[1..] {
        if request.terms.origin(&writers, Size::Small, now)? != origin {
            // No client sees this, since each is then written alone.
            return Err(Error::Io("a group has several writers".into()));
        }
    }
    Ok(origin)
}

/// The requests that have been joined into the rows of `now` so far, in memory.
struct Group<'a> {
    pipeline: &'a Pipeline,
    now: &'a Snapshot,
    shown: Cow<'a, ScopeSet>,
    /// Of the snapshot that is to follow.
    facts: Facts,
    round: Round<'a>,
    placer: Placer,
    placed: Vec<Placed<'a>>,
    rehearsed: HashMap<RowKey, &'a Derivation>,
    wants_notes: bool,
    /// The rows that clients write, each with its transaction.
    clients: HashMap<RowKey, Version>,
    tables_of_clients: BTreeSet<TableId>,
    /// `None` while all requests are clients'.
    tables_of_others: Option<BTreeSet<TableId>>,
}

/// A group that only has to be written and shown.
struct Ready {
    writes: Writes,
    pending: Pending,
    rows: Vec<RowKey>,
    facts: Facts,
    heads: MovedHeads,
    lacks_history: bool,
}

impl<'a> Group<'a> {
    fn new(pipeline: &'a Pipeline, now: &'a Snapshot, origin: Origin) -> Self {
        let mut facts = now.facts().clone();
        facts.sequence += 1;
        Self {
            pipeline,
            now,
            shown: without_hidden(now.holdings(), now.hidden_scopes()),
            facts,
            round: Round::new(now, None, &pipeline.shared.key),
            placer: Placer::new(origin, now.clone()),
            placed: Vec::new(),
            rehearsed: HashMap::default(),
            wants_notes: false,
            clients: HashMap::default(),
            tables_of_clients: BTreeSet::new(),
            tables_of_others: None,
        }
    }

    /// Joins the rows of `request` and places their new cells. After [`Answer::TooCostly`] the group must be thrown away.
    fn admit(&mut self, request: &'a Request) -> Result<Answer> {
        let now = self.now;
        let Request { changes, terms, .. } = request;
        if let Some(rehearsal) = &request.rehearsal {
            rehearsal.share_reads(now, &mut self.round);
            if request.may_be_put_off.get() && rehearsal.is_outdated(now, &mut self.round)? {
                return Ok(Answer::PutOff);
            }
            if rehearsal.has_schema_of(now) {
                let rows = rehearsal.rows.iter().map(|(key, it)| (*key, it));
                self.rehearsed.extend(rows);
            }
        }
        self.note_author(request);

        // A commit ceases to be undecided here. So no later one may pass it, even if this group fails.
        request.may_be_put_off.set(false);
        self.placer.begin(terms);
        let (round, placer) = (&mut self.round, &mut self.placer);
        if !request.budget.join((changes, terms), now, round, placer)? {
            return Ok(Answer::TooCostly);
        }
        let reach = self
            .placer
            .end_transaction(self.pipeline, now, &self.shown)?;
        let receipt = Receipt {
            reach: reach.clone(),
            sequence: self.facts.sequence,
            lacks_history: false,
        };
        self.placed.push(Placed { terms, reach });
        Ok(Answer::Written(receipt))
    }

    /// Takes in whether the rows of `request` are a client's, a peer's or the node's own.
    fn note_author(&mut self, Request { changes, terms, .. }: &Request) {
        if terms.is_merge() && !changes.is_empty() {
            self.facts.last_merge = self.facts.sequence;
        }
        self.wants_notes |= terms.wants_notes(self.facts.last_merge);
        let tables = changes.iter().map(|(key, _)| key.table);
        if let Some(version) = terms.clients_version() {
            self.tables_of_clients.extend(tables);
            self.clients
                .extend(changes.iter().map(|(key, _)| (*key, version)));
        } else {
            self.tables_of_others.get_or_insert_default().extend(tables);
        }
    }

    /// Turns the group's rows and heads into changes to keys.
    fn finish(mut self, lock: &CommitLock) -> Result<Ready> {
        let Self { pipeline, now, .. } = self;
        let mut writes = Writes::above(now.layers());
        let mut authors = Vec::new();
        for Placed { terms, reach } in &self.placed {
            terms.local.write(&mut writes);
            authors.push((terms.clients_version(), reach.as_slice()));
        }
        let note_numbers = self.wants_notes.then_some(&pipeline.shared.note_numbers);
        let mut out = Rewriter::new(writes, now.fleet(), note_numbers);
        out.rehearsed = self.rehearsed;
        out.keeper = pipeline.keeper(now, Size::Small);
        let history = Recording::begin(&pipeline.history, now);
        if let Some(history) = &history {
            if self.placed.iter().any(|it| it.terms.needs_history) {
                history.insist();
            }
            let shown = ScopeSet::clone(&self.shown);
            out.recorder = Recorder::new(history, shown, self.clients, &authors);
        }

        let rows = self.round.write(&mut out);
        self.placer.add_records(pipeline, now, &self.shown)?;
        let heads = self.placer.write(now, &[], &mut out)?;
        let (mut writes, mut totals) = out.finish();

        if let Some(history) = &history {
            history.finish(
                now,
                (now.schema(), now.holdings(), &self.shown),
                &mut writes,
            )?;
        }
        let may_repair = self.placed.iter().any(|it| it.terms.is_behind_heads);
        let change = Change {
            now,
            kept: std::mem::take(&mut totals.kept),
            breaks_with_past: may_repair && totals.changes_items(),
            is_alone: lock.written.is_alone(Size::Small),
        };
        let pending = pipeline.prepare(lock, &self.placed, change, &mut writes)?;
        totals.write(&mut writes);
        totals.apply(&mut self.facts);
        if let Some(of_others) = &self.tables_of_others {
            let is_merged =
                |it: &&TableId| of_others.contains(it) || !self.tables_of_clients.contains(it);
            self.facts.note_merged_rows(&totals.altered);
            self.facts
                .note_merged(totals.tables.iter().filter(is_merged));
        }
        Ok(Ready {
            writes,
            pending,
            rows,
            facts: self.facts,
            heads,
            lacks_history: history.is_some_and(|it| it.lacks_clients_values()),
        })
    }
}
