//! Which of two writes of a cell must win, given what the nodes' clocks said.
//!
//! The later one must, by the two writers' own clocks. The one excuse is that the earlier one may
//! have replaced a write from the later one's future, which the later one had not seen: it would
//! have lost to that write anyway. What any clock did to other cells, or did to this one in the
//! sight of both writers, is no excuse.

use std::collections::{BTreeSet, HashMap};

use super::{Fate, History};
use crate::faults::record::{Id, Micros, Write};

/// A node counts on from a time that is up to this far ahead of its clock.
const COUNTS_ON_MICROS: i64 = 21_000;

/// A node's clock was ahead by `offset` from `at` until `until`.
pub struct Step {
    pub node: usize,
    pub at: Micros,
    pub until: Micros,
    pub offset: i64,
}

/// The writes of one cell, each with a write that it is known to have seen there.
#[derive(Default)]
pub struct CellWrites<'a>(HashMap<Id, (&'a Write, Id)>);

impl<'a> CellWrites<'a> {
    pub fn add(&mut self, write: &'a Write, saw: Id) {
        self.0.insert(write.id, (write, saw));
    }

    /// Whether `second` must beat `first`.
    pub fn is_surely_before(&self, history: &History<'_>, first: &Write, second: &Write) -> bool {
        if history.has_followed_on_one_node(first, second) {
            return true;
        }
        let margin = history.clock_error as i64;
        let (_, first_stamp) = history.stamps(first);
        let (second_stamp, _) = history.stamps(second);
        if first_stamp + margin >= second_stamp {
            return false;
        }
        // No write can be raised beyond what the fastest clock so far would have said.
        let lead = history.greatest_lead(first.end);
        if first.end as i64 + lead + margin < second_stamp {
            return true;
        }

        let seen = self.seen_by(second);
        // Each clock that wrote the cell from the future of `second`, by its offset.
        let mut clocks = BTreeSet::new();
        for (write, _) in self.0.values().filter(|(it, _)| it.start < first.end) {
            let (_, stamp) = history.stamps(write);
            if stamp + COUNTS_ON_MICROS + margin < second_stamp {
                continue;
            }
            if !seen.contains(&write.id) {
                return false;
            }
            clocks.insert(stamp - write.end as i64);
        }
        // A cell has room for two floors. With both in use, an unseen write of any time can count.
        clocks.len() < 2
    }

    /// The write that `write` replaced, the one that this replaced, and so on.
    fn seen_by(&self, write: &Write) -> BTreeSet<Id> {
        let mut seen = BTreeSet::new();
        let mut last = write.id;
        while let Some(&(_, saw)) = self.0.get(&last)
            && seen.insert(saw)
        {
            last = saw;
        }
        seen
    }
}

impl History<'_> {
    /// The least and the greatest that the writer's clock can have said during the transaction.
    fn stamps(&self, write: &Write) -> (i64, i64) {
        let (mut behind, mut ahead) = (0, 0);
        for step in self.clock_steps.iter().filter(|it| it.node == write.node) {
            if step.at <= write.end && write.start <= step.until {
                behind = step.offset.min(behind);
                ahead = step.offset.max(ahead);
            }
        }
        (write.start as i64 + behind, write.end as i64 + ahead)
    }

    /// The most that any clock had been ahead by then.
    fn greatest_lead(&self, by: Micros) -> i64 {
        let steps = self.clock_steps.iter().filter(|step| step.at < by);
        steps.map(|step| step.offset).fold(0, i64::max)
    }

    /// Whether `second` began on a node that had committed `first`, and so saw it or what beat it.
    fn has_followed_on_one_node(&self, first: &Write, second: &Write) -> bool {
        first.node == second.node
            && first.end < second.start
            && first.fate() == Fate::Acknowledged
            && !self.has_forgotten(first.node, (first.start, first.end))
    }
}
