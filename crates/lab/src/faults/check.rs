//! Tests a record against the promises. It uses no code of the node's, and knows nothing of versions or of sync.
//!
//! Each module is one kind of evidence: [`snapshots`] looks at each read alone, [`durability`] at a node's reads and
//! writes in turn, [`copies`] at what a node says that others have, [`order`] at who overwrote whom anywhere, and
//! [`ending`] and [`lost_updates`] at the last reads. [`photos`] follows large values through all of these.

mod clocks;
mod copies;
mod derived;
mod durability;
mod ending;
mod lost_updates;
mod order;
mod photos;
mod snapshots;
mod urgent;

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use anyhow::{Context, Result};

pub use ending::disagreement;
pub use photos::{kept_old_values, unfreed, unsettled};

use super::record::{Event, Failure, Id, Ids, Member, Micros, Read, Region, Write};

/// How many violations of each promise are shown.
const EXAMPLES: usize = 4;

/// When something was sent, and when its answer came.
type Span = (Micros, Micros);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Promise {
    Durability,
    WholeTransactions,
    Refusals,
    StrictCopies,
    ReachedDepot,
    MergeRule,
    ConflictsListed,
    LostUpdates,
    Indexes,
    SerialKeys,
    Conversions,
    MaterializedViews,
    PhotoBytes,
    PhotosKept,
    PhotosFreed,
    Convergence,
    KeepsRunning,
    Export,
}

/// What a run did, and the promises that it broke.
#[derive(Default)]
pub struct Verdict {
    counts: BTreeMap<String, u64>,
    violations: BTreeMap<Promise, (u64, Vec<String>)>,
}

impl Verdict {
    pub fn is_clean(&self) -> bool {
        self.violations.is_empty()
    }

    /// How often something happened, by the name that it is printed with.
    pub fn count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    fn tally(&mut self, name: impl Into<String>, amount: u64) {
        *self.counts.entry(name.into()).or_default() += amount;
    }

    fn violate(&mut self, promise: Promise, how: String) {
        let (count, examples) = self.violations.entry(promise).or_default();
        *count += 1;
        if examples.len() < EXAMPLES {
            examples.push(how);
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = Vec::from_iter(
            self.counts
                .iter()
                .map(|(name, count)| format!("{name} {count}")),
        );
        writeln!(out, "{}", counts.join(", "))?;
        for (promise, (count, examples)) in &self.violations {
            writeln!(out, "VIOLATED {promise:?}, {count} times:")?;
            examples
                .iter()
                .try_for_each(|example| writeln!(out, "    {example}"))?;
        }
        if self.is_clean() {
            writeln!(out, "no violation")
        } else {
            Ok(())
        }
    }
}

/// What the client can conclude from how its transaction ended.
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Acknowledged,
    /// Committed on its own node, and perhaps not on the strict peers.
    Unconfirmed,
    Refused,
    Unknown,
}

impl Write {
    fn fate(&self) -> Fate {
        if self.sent.last().is_none_or(|sql| sql != "COMMIT") {
            return Fate::Refused;
        }
        match self.failure.as_ref().map(|failure| failure.code.as_deref()) {
            None => Fate::Acknowledged,
            Some(Some("08007")) => Fate::Unconfirmed,
            Some(None | Some("58030" | "57P01")) => Fate::Unknown,
            Some(Some(_)) => Fate::Refused,
        }
    }
}

impl Read {
    /// The transactions that have a mark in any region.
    fn visible(&self) -> Ids {
        let mut visible = Ids::default();
        self.marks.iter().for_each(|marks| visible.add_all(marks));
        visible
    }

    fn shows(&self, id: Id) -> bool {
        self.marks.iter().any(|marks| marks.contains(id))
    }
}

/// The record, arranged for looking things up.
struct History<'a> {
    events: &'a [Event],
    members: &'a [Member],
    clock_error: Micros,
    clock_steps: Vec<clocks::Step>,
    /// Each node that was given a region for a while, that region, and when.
    rescopes: Vec<(usize, Region, Micros)>,
    /// Each node whose folder went back, and the time that it lost.
    rewinds: Vec<(usize, Span)>,
    released_at: Micros,
    /// When a log was first cut short or deleted. No other damage here takes writes that no peer has.
    log_lost_at: Micros,
    /// When the last transaction ended.
    ended_at: Micros,
    writes: HashMap<Id, &'a Write>,
    /// Each node's, in the order in which they were made.
    reads: Vec<Vec<&'a Read>>,
}

impl History<'_> {
    fn describe(&self, id: Id) -> String {
        self.writes
            .get(&id)
            .map_or(format!("transaction {id}"), |write| {
                let code = write.failure.as_ref().map_or("ok", |failure| {
                    failure.code.as_deref().unwrap_or("no answer")
                });
                format!(
                    "transaction {id} ({}, {code})",
                    self.place(write.node, write.end)
                )
            })
    }

    fn place(&self, node: usize, at: Micros) -> String {
        format!("{} at {:.3} s", self.members[node].name, at as f64 / 1e6)
    }

    /// The reader's node as it then was. A region that comes and goes must be there entirely if it is there at all.
    fn member_at(&self, read: &Read) -> Member {
        let mut member = self.members[read.node].clone();
        for &(_, region, _) in self
            .rescopes
            .iter()
            .filter(|(node, _, at)| *node == read.node && *at < read.end)
        {
            if !member.holds(region) && read.cells.iter().any(|cell| cell.1 == region) {
                member.regions.push(region);
            }
        }
        member
    }

    /// Whether the node may have lost with its folder what it got in this time.
    fn has_forgotten(&self, node: usize, (start, end): Span) -> bool {
        self.rewinds
            .iter()
            .any(|&(rewound, (to, at))| rewound == node && to <= end && start <= at)
    }

    /// Whether `node` may take a small serial value that `other` has taken: it is a folder that was
    /// put back and `other` is itself, or one is a clone of the other.
    fn may_repeat(&self, node: usize, other: usize) -> bool {
        self.events.iter().any(|event| match *event {
            Event::Rewind {
                node: rewound,
                is_copy,
                ..
            } => is_copy && rewound == node && other == node,
            Event::Clone {
                node: clone,
                original,
            } => [(clone, original), (original, clone)].contains(&(node, other)),
            _ => false,
        })
    }

    /// Whether the ticket that `failure` names as a duplicate is one that `node` may repeat.
    fn may_repeat_ticket(&self, node: usize, failure: &Failure) -> bool {
        for write in self.writes.values() {
            for ticket in &write.tickets {
                if failure.message.contains(&format!("(number)=({ticket})"))
                    && self.may_repeat(node, write.node)
                {
                    return true;
                }
            }
        }
        false
    }

    fn has_bad_disk(&self, node: usize, (start, end): Span) -> bool {
        self.events.iter().any(|event| match *event {
            Event::BadDisk {
                node: bad,
                at,
                until,
            } => bad == node && at <= end && start < until,
            _ => false,
        })
    }

    /// Whether a node in this state may fail a statement in this way.
    fn excuses(&self, node: usize, span: Span, failure: &Failure, is_write: bool) -> bool {
        match failure.code.as_deref() {
            None | Some("57P01") => true,
            Some("58030" | "XX001") => self.has_bad_disk(node, span),
            Some("53100") => is_write,
            Some("58000" | "08007") => is_write && !self.members[node].guarantors.is_empty(),
            // A write may lose a race for a row, a code, a parent or the dropping of a column.
            Some("40001" | "40P01" | "23503") => is_write,
            Some("55P03") => is_write && failure.message.contains("the right to change the schema"),
            Some("42501") => {
                is_write
                    && self
                        .rescopes
                        .iter()
                        .any(|&(given, _, at)| given == node && at < span.1)
            }
            Some("2200H") => ["tickets_number_seq", "vouchers"]
                .iter()
                .any(|small| failure.message.contains(small)),
            Some("23505") if failure.message.contains("tickets_number_key") => {
                self.may_repeat_ticket(node, failure)
            }
            Some("23505") => failure.message.contains("sites_code_key"),
            Some("42703" | "42704") => is_write && failure.message.contains("added_"),
            Some(_) => false,
        }
    }
}

/// Only a change of the schema may fail for want of the right to make one.
fn rows_waited_for_the_schema(event: &Event) -> bool {
    let Event::Write(write) = event else {
        return false;
    };
    let is_ddl = |sql: &String| sql.starts_with("ALTER") || sql.contains("take_schema");
    let code = write.failure.as_ref().and_then(|it| it.code.as_deref());
    code == Some("55P03") && !write.sent.iter().any(is_ddl)
}

pub fn check(events: &[Event]) -> Result<Verdict> {
    let start = events.iter().find_map(|event| match event {
        Event::Start {
            members,
            clock_error,
        } => Some((members, *clock_error)),
        _ => None,
    });
    let (members, clock_error) = start.context("the record has no start")?;
    let (clock_steps, rescopes, rewinds, writes) = Default::default();
    let (reads, released_at) = (vec![Vec::new(); members.len()], Micros::MAX);
    let mut history = History {
        events,
        members,
        clock_error,
        clock_steps,
        rescopes,
        rewinds,
        released_at,
        log_lost_at: Micros::MAX,
        ended_at: 0,
        writes,
        reads,
    };
    for event in events {
        match event {
            Event::Write(write) => {
                history.writes.insert(write.id, write);
                history.ended_at = history.ended_at.max(write.end);
            }
            Event::Read(read) => history.reads[read.node].push(read),
            &Event::ClockStep {
                node,
                at,
                until,
                offset,
            } => history.clock_steps.push(clocks::Step {
                node,
                at,
                until,
                offset,
            }),
            Event::Rescope { node, region, at } => history.rescopes.push((*node, *region, *at)),
            Event::Rewind { node, to, at, .. } => history.rewinds.push((*node, (*to, *at))),
            Event::Spoilt { at, how, .. }
                if how.contains(".log is cut") || how.contains(".log is deleted") =>
            {
                history.log_lost_at = history.log_lost_at.min(*at);
            }
            Event::Release { at } => history.released_at = history.released_at.min(*at),
            _ => {}
        }
    }
    let mut verdict = Verdict::default();
    check_health(&history, &mut verdict);
    for node in 0..members.len() {
        snapshots::check(&history, node, &mut verdict);
        durability::check(&history, node, &mut verdict);
        urgent::count(&history, node, &mut verdict);
    }
    copies::check(&history, &mut verdict);
    order::check(&history, &mut verdict);
    derived::check(&history, &mut verdict);
    photos::check(&history, &mut verdict);
    ending::check(&history, &mut verdict);
    Ok(verdict)
}

/// Counts what happened, and finds the errors, exits and panics that no fault explains.
fn check_health(history: &History<'_>, verdict: &mut Verdict) {
    let is_during_faults =
        |read: &Read| history.writes.values().any(|write| write.start > read.end);
    let falls = history.reads[0]
        .windows(2)
        .filter(|two| two[1].tombstones < two[0].tombstones && is_during_faults(two[1]));
    verdict.tally("collections", falls.count() as u64);
    for event in history.events {
        let failed = match event {
            Event::Write(write) => {
                let code = write
                    .failure
                    .as_ref()
                    .map(|failure| failure.code.as_deref().unwrap_or("lost"));
                let success = if write.fate() == Fate::Acknowledged {
                    "commits"
                } else {
                    "rollbacks"
                };
                verdict.tally(
                    code.map_or(success.into(), |code| format!("error-{code}")),
                    1,
                );
                write
                    .failure
                    .as_ref()
                    .map(|failure| (write.node, (write.start, write.end), failure, true))
            }
            Event::FailedRead {
                node,
                start,
                end,
                failure,
            } => Some((*node, (*start, *end), failure, false)),
            Event::FailedDerived {
                node,
                start,
                end,
                is_write,
                failure,
            } => Some((*node, (*start, *end), failure, *is_write)),
            _ => None,
        };
        if let Some((node, span, failure, is_write)) = failed
            && (!history.excuses(node, span, failure, is_write)
                || rows_waited_for_the_schema(event))
        {
            let what = if is_write { "write" } else { "read" };
            verdict.violate(
                Promise::KeepsRunning,
                format!(
                    "a {what} on {} got {failure:?}",
                    history.place(node, span.1)
                ),
            );
        }
        match event {
            Event::Read(_) => verdict.tally("reads", 1),
            Event::Fault { name, .. } => verdict.tally(format!("fault-{name}"), 1),
            Event::Exit { node, at, status } if !history.has_bad_disk(*node, (*at, *at)) => {
                verdict.violate(
                    Promise::KeepsRunning,
                    format!("{} ended: {status}", history.place(*node, *at)),
                );
            }
            Event::Panic { node, line } => {
                verdict.violate(
                    Promise::KeepsRunning,
                    format!("{}: {line}", history.members[*node].name),
                );
            }
            Event::Exported { rounds, problems } => {
                verdict.tally("export-rounds", *rounds);
                for problem in problems {
                    verdict.violate(Promise::Export, problem.clone());
                }
            }
            Event::Stuck(what) => verdict.violate(Promise::KeepsRunning, what.clone()),
            _ => {}
        }
    }
}
