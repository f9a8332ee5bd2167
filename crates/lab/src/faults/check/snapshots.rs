//! What each snapshot must show, given the transactions whose marks are in it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::{Fate, History, Promise, Verdict};
use crate::faults::photos::UNSENT_TABLE;
use crate::faults::record::{
    CELLS, Cell, Conflict, FIRST_ROAMER, Id, Ids, MOVER, REGIONS, SETTLED_PER_REGION,
};
use crate::faults::record::{Member, Micros, Read, Region, Thing, Update, Write};

pub fn check(history: &History<'_>, node: usize, verdict: &mut Verdict) {
    let mut expected = Expected::default();
    for &read in &history.reads[node] {
        let (visible, place) = (read.visible(), history.place(node, read.start));
        let mut violate =
            |promise, how: String| verdict.violate(promise, format!("{place}: {how}"));
        let member = &history.member_at(read);
        let mut snapshot = Snapshot {
            history,
            member,
            read,
            visible,
            violate: &mut violate,
        };
        // Only what is new is looked at, unless something has gone. Whether it may go is a question of durability.
        let has_shrunk = expected
            .marks
            .iter()
            .zip(&read.marks)
            .any(|(before, now)| !before.without(now).is_empty());
        if has_shrunk || expected.regions != member.regions {
            expected = Expected {
                regions: member.regions.clone(),
                ..Expected::default()
            };
        }
        snapshot.check_arrivals(&mut expected);
        snapshot.check_cells();
        snapshot.check_things(&expected);
        snapshot.check_halves();
        snapshot.check_conflicts();
        snapshot.check_late_writes(&expected);
        snapshot.check_removals(&expected, member.holds_everything());
        for (by_index, by_table) in read
            .probes
            .iter()
            .filter(|(by_index, by_table)| by_index != by_table)
        {
            violate(
                Promise::Indexes,
                format!("an index gave {by_index} and its table {by_table}"),
            );
        }
    }
}

/// What follows from the node's last read.
#[derive(Default)]
struct Expected {
    regions: Vec<Region>,
    marks: Vec<Ids>,
    visible: Ids,
    things: BTreeSet<Thing>,
    /// With the time by which all who deleted it were done.
    deleted: BTreeMap<Thing, Micros>,
}

struct Snapshot<'a> {
    history: &'a History<'a>,
    member: &'a Member,
    read: &'a Read,
    visible: Ids,
    violate: &'a mut dyn FnMut(Promise, String),
}

impl Snapshot<'_> {
    fn check_arrivals(&mut self, expected: &mut Expected) {
        if self.read.mark_rows != self.read.marks.iter().map(Ids::count).sum::<u64>() {
            (self.violate)(Promise::WholeTransactions, "a mark is there twice".into());
        }
        for id in self.visible.without(&expected.visible) {
            let Some(write) = self.history.writes.get(&id) else {
                (self.violate)(Promise::Refusals, format!("nobody sent transaction {id}"));
                continue;
            };
            self.check_arrival(write);
            expected.things.extend(
                write
                    .inserted
                    .iter()
                    .filter(|thing| !expected.deleted.contains_key(thing)),
            );
            for thing in &write.deleted {
                expected.things.remove(thing);
                let done = expected.deleted.entry(*thing).or_default();
                *done = write.end.max(*done);
            }
        }
        (expected.marks, expected.visible) = (self.read.marks.clone(), self.visible.clone());
    }

    fn check_arrival(&mut self, write: &Write) {
        let name = || self.history.describe(write.id);
        if write.fate() == Fate::Refused || write.start > self.read.end {
            (self.violate)(Promise::Refusals, format!("{} is visible", name()));
        }
        for (region, marks) in (0..).zip(&self.read.marks) {
            if marks.contains(write.id)
                != (write.marks.contains(&region) && self.member.holds(region))
            {
                (self.violate)(
                    Promise::WholeTransactions,
                    format!("{} is wrong in region {region}", name()),
                );
            }
        }
        for &Update(row, _, saw) in write
            .updates
            .iter()
            .filter(|update| self.member.is_sure_of(update.0))
        {
            if saw != 0 && !self.visible.contains(saw) {
                let how = format!(
                    "{} is here without {}, which it read in row {row}",
                    name(),
                    self.history.describe(saw)
                );
                (self.violate)(Promise::WholeTransactions, how);
            }
        }
    }

    fn check_cells(&mut self) {
        let mut ids = Vec::from_iter(self.read.cells.iter().map(|cell| cell.0));
        ids.sort_unstable();
        let is_missing =
            |row: &u32| self.member.is_sure_of(*row) && ids.binary_search(row).is_err();
        if let Some(row) = (0..CELLS).find(is_missing).or(ids
            .windows(2)
            .find(|two| two[0] == two[1])
            .map(|two| two[0]))
        {
            (self.violate)(
                Promise::WholeTransactions,
                format!("row {row} is missing, or there twice"),
            );
        }
        for &Cell(row, region, values) in &self.read.cells {
            let start = if row < FIRST_ROAMER {
                row / SETTLED_PER_REGION
            } else {
                row % REGIONS
            };
            let home = self
                .history
                .writes
                .get(&values[MOVER])
                .and_then(|write| write.moved_to)
                .unwrap_or(start);
            if region != home || !self.member.regions.contains(&region) {
                (self.violate)(
                    Promise::MergeRule,
                    format!("row {row} is in region {region}, and was put in {home}"),
                );
            }
            for (column, id) in values.into_iter().enumerate().filter(|(_, id)| *id != 0) {
                let has_written =
                    |write: &&&Write| write.updates.iter().any(|it| (it.0, it.1) == (row, column));
                let write = self.history.writes.get(&id).filter(has_written);
                let name = || self.history.describe(id);
                if write.is_none_or(|write| write.fate() == Fate::Refused) {
                    (self.violate)(
                        Promise::Refusals,
                        format!("row {row} has a value of {}", name()),
                    );
                } else if self.member.is_sure_of(row) && !self.visible.contains(id) {
                    (self.violate)(
                        Promise::WholeTransactions,
                        format!("row {row} shows {} without its mark", name()),
                    );
                }
            }
        }
    }

    fn check_things(&mut self, expected: &Expected) {
        let is_known = |thing: &&Thing| match thing {
            Thing::Site { region, .. }
            | Thing::Visit { region, .. }
            | Thing::Load { region, .. } => self.member.regions.contains(region),
            Thing::Tag { .. } => self.member.holds_everything(),
            Thing::Addition { .. } => self.read.closing.is_some(),
        };
        let is_tag = |thing: &&Thing| matches!(thing, Thing::Tag { .. });
        let wanted = Vec::from_iter(expected.things.iter().filter(is_known));
        let found = Vec::from_iter(
            self.read
                .things
                .iter()
                .filter(|thing| is_known(thing) || !is_tag(thing)),
        );
        if wanted != found {
            let missing =
                Vec::from_iter(wanted.iter().filter(|thing| !found.contains(thing)).take(3));
            let extra =
                Vec::from_iter(found.iter().filter(|thing| !wanted.contains(thing)).take(3));
            (self.violate)(
                Promise::WholeTransactions,
                format!("{missing:?} are missing and {extra:?} are too many"),
            );
        }
    }

    /// A node that holds both regions shows one half alone only after a release, which is then listed.
    fn check_halves(&mut self) {
        let is_alone = |&(region, other): &_| {
            self.member.holds(other) && !self.read.halves.contains(&(other, region))
        };
        let is_listed = self
            .read
            .conflicts
            .iter()
            .filter(|entry| !entry.table.starts_with(UNSENT_TABLE))
            .any(|entry| entry.kind == "incomplete" && !entry.is_lost_photo());
        let is_torn = self.read.halves.iter().any(is_alone);
        if (is_torn || is_listed) && self.read.end < self.history.released_at {
            (self.violate)(
                Promise::WholeTransactions,
                "half of a transaction is released, and nobody asked".into(),
            );
        } else if is_torn && !is_listed {
            (self.violate)(
                Promise::ConflictsListed,
                "half of a transaction is shown, and is not listed".into(),
            );
        }
    }

    /// Only a full depot lists that a drop has removed peers' writes, and only of a column that it shows as dropped.
    fn check_removals(&mut self, expected: &Expected, is_full_depot: bool) {
        for &Conflict { made, .. } in self.read.conflicts.iter().filter(|it| it.kind == "removed") {
            if !is_full_depot || !expected.deleted.contains_key(&Thing::Addition { made }) {
                (self.violate)(
                    Promise::ConflictsListed,
                    format!("column {made} is wrongly listed as `removed`"),
                );
            }
        }
    }

    /// The list must be exactly what the snapshot's own rows call for.
    fn check_conflicts(&mut self) {
        let (mut codes, mut sites) = (HashMap::<u32, u32>::new(), HashSet::new());
        for thing in &self.read.things {
            if let Thing::Site { made, code, .. } = *thing {
                *codes.entry(code).or_default() += 1;
                sites.insert(made);
            }
        }
        let entry = |kind: &str, table: &str, made: Id| {
            Some(Conflict {
                kind: kind.into(),
                table: table.into(),
                made,
            })
        };
        let mut wanted = Vec::from_iter(self.read.things.iter().filter_map(|thing| match *thing {
            Thing::Site { made, code, .. } if codes[&code] > 1 => entry("unique", "sites", made),
            Thing::Visit { made, site, .. } if !sites.contains(&site) => {
                entry("foreign_key", "visits", made)
            }
            Thing::Tag { made, cell } if !self.read.cells.iter().any(|row| row.0 == cell) => {
                entry("foreign_key", "tags", made)
            }
            _ => None,
        }));
        for _ in 0..self.read.repeated_tickets {
            wanted.extend(entry("unique", "tickets", 0));
        }
        let is_checked_elsewhere = |it: &Conflict| {
            it.kind == "incomplete"
                || (it.kind == "salvage" && self.history.log_lost_at < self.read.end)
                || (it.table == "photos" && it.kind == "update_delete")
                || (it.table == "sites"
                    && ["update_delete", "schema", "removed"].contains(&&*it.kind))
        };
        let mut found = Vec::from_iter(
            self.read
                .conflicts
                .iter()
                .filter(|it| !is_checked_elsewhere(it))
                .cloned(),
        );
        wanted.sort();
        found.sort();
        if wanted != found {
            let missing =
                Vec::from_iter(wanted.iter().filter(|entry| !found.contains(entry)).take(3));
            let extra =
                Vec::from_iter(found.iter().filter(|entry| !wanted.contains(entry)).take(3));
            (self.violate)(
                Promise::ConflictsListed,
                format!("{missing:?} are not listed and {extra:?} should not be"),
            );
        }
    }

    /// A site may be listed as `schema` if it had a column that is now dropped, and must be if it was made after that.
    fn check_late_writes(&mut self, expected: &Expected) {
        let listed = BTreeSet::from_iter(
            self.read
                .conflicts
                .iter()
                .filter(|it| it.kind == "schema")
                .map(|it| it.made),
        );
        let sites = self.read.things.iter().filter_map(|thing| match thing {
            Thing::Site { made, .. } => Some(*made),
            _ => None,
        });
        for site in sites.chain(listed.iter().copied()) {
            let write = self.history.writes.get(&site);
            let columns = write.into_iter().flat_map(|write| &write.filled);
            let dropped = columns
                .filter_map(|&made| expected.deleted.get(&Thing::Addition { made }))
                .min();
            let is_late = write
                .zip(dropped)
                .is_some_and(|(write, dropped)| *dropped < write.start);
            if if listed.contains(&site) {
                dropped.is_none()
            } else {
                is_late
            } {
                (self.violate)(
                    Promise::ConflictsListed,
                    format!("site {site} is wrongly listed as `schema`, or is not"),
                );
            }
        }
    }
}

impl Member {
    /// Whether it has this row of `cells`, and the marks of all who wrote it, whatever has moved.
    pub(super) fn is_sure_of(&self, row: u32) -> bool {
        self.holds_everything()
            || (row < FIRST_ROAMER && self.regions.contains(&(row / SETTLED_PER_REGION)))
    }
}
