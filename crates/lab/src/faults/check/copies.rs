//! What a node says about other nodes' disks: that a strict quorum has a commit, or that it has reached a depot.
//!
//! The next reads on those nodes must bear it out. And in the end the first depot has every acknowledged commit, unless each
//! folder that was known to have it was thrown away.

use super::{Fate, History, Promise, Verdict};
use crate::faults::record::{Micros, Read, Write};

pub fn check(history: &History<'_>, verdict: &mut Verdict) {
    let last = history.reads[0].iter().find(|read| read.closing.is_some());
    let mut writes = Vec::from_iter(
        history
            .writes
            .values()
            .filter(|write| write.fate() == Fate::Acknowledged),
    );
    writes.sort_by_key(|write| write.id);
    for write in writes {
        let member = &history.members[write.node];
        let (promise, since, witnesses, needed) = match first_report(history, write) {
            _ if member.quorum > 0 => (
                Promise::StrictCopies,
                write.end,
                &member.guarantors[..],
                member.quorum,
            ),
            Some(report) if !member.depots.is_empty() => {
                (Promise::ReachedDepot, report.end, &member.depots[..], 1)
            }
            _ => (Promise::Durability, write.end, &[][..], 0),
        };
        verdict.tally("reached-depot", u64::from(promise == Promise::ReachedDepot));
        let have = Vec::from_iter(
            witnesses
                .iter()
                .copied()
                .filter(|node| may_have(history, *node, write, since)),
        );
        if have.len() < needed {
            let (name, place) = (history.describe(write.id), history.place(write.node, since));
            verdict.violate(
                promise,
                format!("{name} was vouched for by {place}, and only the nodes {have:?} had it"),
            );
        }
        let is_kept = |node: &usize| !history.has_forgotten(*node, (write.start, since));
        let must_last = is_kept(&write.node)
            || have.iter().filter(|node| is_kept(node)).count()
                > have.len() - needed.min(have.len());
        if must_last && last.is_some_and(|read| !read.shows(write.id)) {
            verdict.violate(
                promise,
                format!(
                    "{} never came to the first depot",
                    history.describe(write.id)
                ),
            );
        }
    }
}

/// The first time after the write that its node, with the same folder, said that all had reached a depot.
fn first_report<'a>(history: &History<'a>, write: &Write) -> Option<&'a Read> {
    let report = reads_after(history, write.node, write.end).find(|read| read.has_reached_depot)?;
    let is_rewound =
        |&(node, (_, at)): &_| node == write.node && (write.start..report.end).contains(&at);
    (!history.rewinds.iter().any(is_rewound)).then_some(report)
}

/// Whether nothing says that the node lacked the write at that time.
fn may_have(history: &History<'_>, node: usize, write: &Write, at: Micros) -> bool {
    let next = reads_after(history, node, at).next();
    next.is_none_or(|read| {
        read.shows(write.id) || history.has_forgotten(node, (write.start, read.end))
    })
}

fn reads_after<'a>(
    history: &History<'a>,
    node: usize,
    at: Micros,
) -> impl Iterator<Item = &'a Read> {
    let reads = &history.reads[node];
    reads[reads.partition_point(|read| read.start <= at)..]
        .iter()
        .copied()
}
