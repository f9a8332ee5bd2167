//! Putting off the decoding of columns until few rows are left.
//!
//! If a filter, a join or a LIMIT drops most of a scan's rows, the columns that are only read above it are better fetched
//! there, by the row's id. Sorts and hash tables on the way then carry less too.

use siding_values::Type;

use crate::plan::{Access, Node, Scan, Slots, Step};

/// Finding a row again.
const FETCH_ROW: f64 = 0.3;
/// A saving that is smaller than this is not worth a step.
const SAVING_MIN: f64 = 30.0;

/// A step to put above `node`, if one pays. `needed` has the slots that are read above.
pub fn worthwhile(node: &Node, needed: &Slots) -> Option<Scan> {
    let mut scans = Vec::new();
    add_scans(node, &mut scans);
    scans.retain(|(_, rows)| *rows > 2.0 * node.estimate.rows && *rows > SAVING_MIN);
    let mut reads = Slots::new();
    if !scans.is_empty() {
        node.walk(&mut |node| node.step.add_reads(&mut reads));
    }
    scans.into_iter().find_map(|(scan, rows)| {
        let late = needed
            .range(scan.slots.columns())
            .filter(|slot| !reads.contains(slot));
        let wanted: Vec<usize> = late.map(|slot| slot - scan.slots.first).collect();
        let each: f64 = wanted
            .iter()
            .map(|position| decoding_cost(&scan.slots.table.columns[*position].data_type))
            .sum();
        let saving = (rows - node.estimate.rows) * each - node.estimate.rows * FETCH_ROW;
        (saving > SAVING_MIN).then(|| Scan {
            slots: scan.slots.clone(),
            alias: scan.alias.clone(),
            access: Access::Full,
            wanted,
        })
    })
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
        ty if ty.length() < 0 && !ty.is(&Type::NUMERIC) => 0.05,
        _ => 0.02,
    }
}
