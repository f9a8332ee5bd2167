//! The merge rule: for each column of each row there is one order of writes, the same on every node, and a snapshot
//! shows the last of those that it contains.
//!
//! A snapshot that contains two writes and shows one says that the other comes first. So does a write that read the
//! other's value. These facts must have no cycle, and must not contradict the clock. This is also how a torn transaction
//! is told from an overwritten one: if its mark is there and a row has an older value, that value seems to come after it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::clocks::CellWrites;
use super::{Fate, History, Promise, Verdict};
use crate::faults::record::{COLUMNS, Cell, Id, Ids, Read, Update};

/// A row and a column.
type Slot = (u32, usize);
/// Pairs of an earlier and a later write.
type Facts = BTreeSet<(Id, Id)>;

pub fn check(history: &History<'_>, verdict: &mut Verdict) {
    let mut facts = BTreeMap::<Slot, Facts>::new();
    let mut cells = BTreeMap::<Slot, CellWrites>::new();
    for write in history
        .writes
        .values()
        .filter(|write| write.fate() != Fate::Refused)
    {
        for &Update(row, column, saw) in &write.updates {
            facts
                .entry((row, column))
                .or_default()
                .insert((saw, write.id));
            cells.entry((row, column)).or_default().add(write, saw);
        }
    }
    for reads in &history.reads {
        let (mut before, mut shown_before) = (Ids::default(), HashMap::new());
        for read in reads {
            let (member, visible, mut shown) =
                (history.member_at(read), read.visible(), shown(read));
            shown.retain(|slot, _| member.is_sure_of(slot.0));
            if !before.without(&visible).is_empty() {
                (before, shown_before) = Default::default();
            }
            // What the last read contained is known to come before what it showed, so only that and the new ones count.
            let arrived = visible
                .without(&before)
                .into_iter()
                .filter_map(|id| history.writes.get(&id));
            let arrived = arrived.flat_map(|write| {
                write
                    .updates
                    .iter()
                    .map(|update| ((update.0, update.1), write.id))
            });
            for (slot, loser) in arrived.chain(shown_before) {
                let Some(&winner) = shown.get(&slot).filter(|&&winner| winner != loser) else {
                    continue;
                };
                let facts = facts.entry(slot).or_default();
                match objection(history, facts, cells.get(&slot), loser, winner) {
                    None => _ = facts.insert((loser, winner)),
                    Some(promise) => {
                        let place = history.place(read.node, read.start);
                        let (winner, loser) = (history.describe(winner), history.describe(loser));
                        verdict.violate(
                            promise,
                            format!("{place}: {} has {winner}, not {loser}", name(slot)),
                        );
                    }
                }
            }
            (before, shown_before) = (visible, shown);
        }
    }
    for (slot, facts) in &facts {
        if let Some(id) = first_in_cycle(facts) {
            let how = format!(
                "the writes of {} have no one order, from {} on",
                name(*slot),
                history.describe(id)
            );
            verdict.violate(Promise::MergeRule, how);
        }
    }
}

fn shown(read: &Read) -> HashMap<Slot, Id> {
    let slots = |&Cell(row, _, values): &Cell| {
        (0..)
            .zip(values)
            .map(move |(column, id)| ((row, column), id))
    };
    read.cells.iter().flat_map(slots).collect()
}

/// The promise that is plainly broken if `winner` comes after `loser`.
fn objection(
    history: &History<'_>,
    facts: &Facts,
    cell: Option<&CellWrites>,
    loser: Id,
    winner: Id,
) -> Option<Promise> {
    if winner == 0 || facts.contains(&(winner, loser)) {
        return Some(Promise::WholeTransactions);
    }
    let (loser, winner) = (history.writes.get(&loser)?, history.writes.get(&winner)?);
    cell?
        .is_surely_before(history, winner, loser)
        .then_some(Promise::MergeRule)
}

/// Takes away writes that nothing comes before, for as long as there are any. What is left is in or after a cycle.
fn first_in_cycle(facts: &Facts) -> Option<Id> {
    let mut earlier = BTreeMap::<Id, usize>::new();
    for &(first, second) in facts {
        earlier.entry(first).or_default();
        *earlier.entry(second).or_default() += 1;
    }
    let mut free = Vec::from_iter(
        earlier
            .iter()
            .filter(|(_, count)| **count == 0)
            .map(|(id, _)| *id),
    );
    while let Some(id) = free.pop() {
        earlier.remove(&id);
        for (_, later) in facts.range((id, 0)..=(id, Id::MAX)) {
            let count = earlier
                .get_mut(later)
                .expect("a write stays while one before it does");
            *count -= 1;
            free.extend((*count == 0).then_some(*later));
        }
    }
    earlier.into_keys().next()
}

fn name((row, column): Slot) -> String {
    format!("column {} of row {row}", COLUMNS[column])
}
