//! Putting off the decoding of columns until few rows are left.
//!
//! If a filter, a join or a LIMIT drops most of a scan's rows, the columns that are only read above it are better fetched
//! there, by the row's id. Sorts and hash tables on the way then carry less too. It is nearly free as long as the scan is still
//! on that row, so conditions and the keys of joins are tested before the rest is decoded.

use siding_values::Type;

use super::Planner;
use crate::plan::{Access, Node, Scan, Slots, Step};

/// Finding a row again, if it is cached.
const FETCH_ROW: f64 = 0.3;
/// The same if its scan has not moved on yet.
const FETCH_ROW_AT_HAND: f64 = 0.02;
/// A saving that is smaller than this is not worth a step.
const SAVING_MIN: f64 = 30.0;

impl Planner<'_> {
    /// A step to put above `node`, if one pays. `needed` has the slots that are read above.
    pub(super) fn worthwhile_fetch(&self, node: &Node, needed: &Slots) -> Option<Scan> {
        let mut scans = Vec::new();
        add_scans(node, &mut scans);
        let rows = node.estimate.rows;
        scans.retain(|(_, scanned)| *scanned > rows && *scanned > SAVING_MIN);
        let mut reads = Slots::new();
        if !scans.is_empty() {
            node.walk(&mut |node| node.step.add_reads(&mut reads));
        }
        let is_driven_by =
            |node: &Node, scan: &Scan| driver(node).is_some_and(|it| std::ptr::eq(it, scan));
        scans.into_iter().find_map(|(scan, mut decoded)| {
            let late = needed
                .range(scan.slots.columns())
                .filter(|slot| !reads.contains(slot));
            let wanted: Vec<usize> = late.map(|slot| slot - scan.slots.first).collect();
            let each: f64 = wanted
                .iter()
                .map(|position| decoding_cost(&scan.slots.table.columns[*position].data_type))
                .sum();
            // Without this step, they are decoded wherever below it the row is at hand and is most rarely reached.
            for input in &node.inputs {
                input.walk(&mut |below| {
                    if is_driven_by(below, scan) {
                        decoded = decoded.min(below.estimate.rows);
                    }
                });
            }
            let finding = match is_driven_by(node, scan) {
                true => FETCH_ROW_AT_HAND,
                false => FETCH_ROW + self.row_miss(&scan.slots.table),
            };
            let saving = (decoded - rows) * each - rows * finding;
            (saving > SAVING_MIN).then(|| Scan {
                slots: scan.slots.clone(),
                alias: scan.alias.clone(),
                access: Access::Full,
                wanted,
            })
        })
    }
}

/// The scan of a whole table that is still on its row whenever this node yields one.
fn driver(node: &Node) -> Option<&Scan> {
    match &node.step {
        Step::Scan(scan) => matches!(scan.access, Access::Full).then_some(scan),
        Step::Join(join) if join.is_merge || join.kind.yields_leftovers() => None,
        Step::Filter(_) | Step::Project(_) | Step::Fetch(_) | Step::Join(_) => {
            driver(&node.inputs[0])
        }
        _ => None,
    }
}

/// The scans whose row ids come up to a node unchanged, with how many rows each gives.
fn add_scans<'a>(node: &'a Node, scans: &mut Vec<(&'a Scan, f64)>) {
    match &node.step {
        Step::Scan(scan) => scans.push((scan, node.estimate.rows)),
        Step::Limit(_) => {
            let (first, share) = (
                scans.len(),
                node.estimate.total / node.inputs[0].estimate.total,
            );
            add_scans(&node.inputs[0], scans);
            scans[first..]
                .iter_mut()
                .for_each(|(_, rows)| *rows *= share.min(1.0));
        }
        Step::Filter(_)
        | Step::Gate(_)
        | Step::Project(_)
        | Step::Join(_)
        | Step::Sort(_)
        | Step::Window(_)
        | Step::Distinct { .. }
        | Step::Gather(_) => node.inputs.iter().for_each(|input| add_scans(input, scans)),
        _ => {}
    }
}

fn decoding_cost(ty: &Type) -> f64 {
    match ty.base() {
        ty if ty.is(&Type::JSONB) || ty.is_array() || ty.is_record() => 0.5,
        ty if ty.length() < 0 && !ty.is(&Type::NUMERIC) => 0.07,
        _ => 0.03,
    }
}
