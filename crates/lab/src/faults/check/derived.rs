//! What converted columns and the materialized view must show. `clients/derived.rs` says why.

use std::collections::BTreeSet;

use super::{History, Promise, Verdict};
use crate::faults::record::{CELLS, Derived, Event, LEVEL_UNIT, REGIONS, Region};

pub fn check(history: &History<'_>, verdict: &mut Verdict) {
    let mut all_steps = BTreeSet::new();
    for event in history.events {
        let Event::Derived(read) = event else {
            continue;
        };
        let place = history.place(read.node, read.end);
        if let Some(how) = wrong_gauge(read) {
            verdict.violate(Promise::Conversions, format!("{place}: {how}"));
        }
        if !has_right_totals(history, read) {
            let how = format!("{place}: the view has {:?}", read.totals);
            verdict.violate(Promise::MaterializedViews, how);
        }
        all_steps.extend(read.gauges.first().map(|row| row[0]));
    }
    verdict.tally("conversions-seen", all_steps.len() as u64);
}

fn wrong_gauge(read: &Derived) -> Option<String> {
    let Some(first) = read.gauges.first() else {
        return Some("there are no gauges".into());
    };
    for row in &read.gauges {
        let (steps, amount, has_lost_level) = (row[0], row[1], row[2] == 1);
        if steps != first[0] {
            return Some(format!("gauges have {steps} steps and {}", first[0]));
        }
        if has_lost_level {
            return Some("a gauge has lost its level".into());
        }
        if amount % LEVEL_UNIT != 0 {
            return Some(format!("nobody wrote the level {amount}"));
        }
    }
    None
}

/// A depot shows exactly one refresh, and a tablet nothing of a region that it was never given.
fn has_right_totals(history: &History<'_>, read: &Derived) -> bool {
    let member = &history.members[read.node];
    let mut regions = Vec::from_iter(read.totals.iter().map(|row| row[0] as Region));
    regions.sort_unstable();
    if member.holds_everything() {
        let cells: i64 = read.totals.iter().map(|row| row[1]).sum();
        return regions == Vec::from_iter(0..REGIONS) && cells == i64::from(CELLS);
    }
    let was_given = |region: Region| {
        let mut rescopes = history.rescopes.iter();
        rescopes.any(|&(node, given, at)| (node, given) == (read.node, region) && at < read.end)
    };
    regions.retain(|&region| member.holds(region) || !was_given(region));
    let mut own = member.regions.clone();
    own.sort_unstable();
    regions == own
}
