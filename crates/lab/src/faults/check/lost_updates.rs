//! In the end each node lists exactly those values of its `cells` that it does not show, and that nobody has replaced.

use std::collections::BTreeSet;

use super::{Fate, History, Promise, Verdict};
use crate::faults::record::{COLUMNS, MOVER, Read, Update, Write};

pub fn check(history: &History<'_>, reads: &[&Read], verdict: &mut Verdict) {
    let Some(depot) = reads.first().filter(|read| read.node == 0) else {
        return;
    };
    // Of a transaction that went with a folder, one scope's part may be left, or what a later one has made of it.
    let possibly = Values::of(history, |write| write.fate() != Fate::Refused);
    let surely = Values::of(history, |write| {
        let mut regions = write.marks.iter();
        regions.all(|region| depot.marks[*region as usize].contains(write.id))
    });
    for read in reads {
        let mut violate = |&Update(row, column, id): &Update, how: &str| {
            let (node, write) = (&history.members[read.node].name, history.describe(id));
            let what = format!("{} of cell {row}, from {write}", COLUMNS[column]);
            verdict.violate(Promise::LostUpdates, format!("{node} {how} {what}"));
        };
        let mut listed = BTreeSet::new();
        for value in read.closing.iter().flat_map(|it| &it.lost_values) {
            let may_be_lost = is_unshown(read, value)
                && possibly.written.contains(value)
                && !surely.replaced.contains(value);
            if !listed.insert(value) || !may_be_lost {
                violate(value, "wrongly lists");
            }
        }
        for value in surely.written.difference(&possibly.replaced) {
            if is_unshown(read, value) && !listed.contains(value) {
                violate(value, "neither shows nor lists");
            }
        }
        if read.node == depot.node {
            verdict.tally("lost-values", listed.len() as u64);
        }
    }
}

#[derive(Default)]
struct Values {
    written: BTreeSet<Update>,
    replaced: BTreeSet<Update>,
}

impl Values {
    fn of(history: &History<'_>, counts: impl Fn(&Write) -> bool) -> Self {
        let mut values = Self::default();
        for write in history.writes.values().filter(|write| counts(write)) {
            for &old @ Update(row, column, _) in replaced_by(write) {
                values.written.insert(Update(row, column, write.id));
                values.replaced.insert(old);
            }
        }
        values
    }
}

/// An overwrite replaces what it locked, and not a peer's value that came before its UPDATE. A move locks nothing first.
fn replaced_by(write: &Write) -> impl Iterator<Item = &Update> {
    let locked = write.updates.iter().filter(|it| it.1 != MOVER);
    locked.chain(write.replaced.iter().filter(|it| it.1 == MOVER))
}

/// Whether the node has the value's row, with another value.
fn is_unshown(read: &Read, &Update(row, column, id): &Update) -> bool {
    let mut cells = read.cells.iter();
    cells.any(|cell| cell.0 == row && cell.2[column] != id)
}
