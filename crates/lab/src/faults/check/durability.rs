//! A node never goes back. What it has acknowledged or shown, or has vouched for to a strict peer, is in every later
//! snapshot, through any crash. Only putting an older folder in place lets it forget.
//!
//! With convergence, this means that an acknowledged commit ends up on every node, unless all of its copies were thrown away.

use super::{Fate, History, Promise, Verdict};
use crate::faults::record::{Event, Id, Ids, Member, Micros, Read};

enum Step<'a> {
    /// The node is known to have these, from an exchange that began at `since`.
    Has {
        ids: Vec<Id>,
        since: Micros,
    },
    Showed(&'a Read),
    Reads(&'a Read),
    Rewinds {
        to: Micros,
    },
}

pub fn check(history: &History<'_>, node: usize, verdict: &mut Verdict) {
    // What it had only in a region that it was given for a while goes with that region.
    let member = &history.members[node];
    let stays = |id: &Id| {
        history
            .writes
            .get(id)
            .is_none_or(|write| write.marks.iter().any(|region| member.holds(*region)))
    };
    let mut steps = steps(history, node);
    steps.sort_by_key(|(at, _)| *at);
    // In the order in which they became known.
    let (mut learnt, mut known, mut last_rewind) = (Vec::<(Micros, Id)>::new(), Ids::default(), 0);
    for (at, step) in steps {
        let (ids, since) = match step {
            Step::Has { ids, since } => (ids, since),
            Step::Showed(read) => (read.visible().without(&known), read.start),
            Step::Reads(read) => {
                let lost = known.without(&read.visible());
                if let Some(&first) = lost.first() {
                    report(history, read, first, lost.len(), verdict);
                    learnt.retain(|(_, id)| lost.binary_search(id).is_err());
                    known = set_of(&learnt);
                }
                continue;
            }
            Step::Rewinds { to } => {
                learnt.retain(|(at, _)| *at < to);
                (known, last_rewind) = (set_of(&learnt), at);
                continue;
            }
        };
        // An answer can reach its client after the folder that it came from has been thrown away.
        for id in ids
            .into_iter()
            .filter(|id| since > last_rewind && stays(id))
        {
            known.insert(id);
            learnt.push((at, id));
        }
    }
}

fn steps<'a>(history: &History<'a>, node: usize) -> Vec<(Micros, Step<'a>)> {
    let mut steps = Vec::new();
    for event in history.events {
        match event {
            Event::Write(write) => {
                let is_own = write.node == node
                    && matches!(write.fate(), Fate::Acknowledged | Fate::Unconfirmed);
                let Member {
                    guarantors, quorum, ..
                } = &history.members[write.node];
                let is_vouched = guarantors.contains(&node) && *quorum == guarantors.len();
                if is_own || (is_vouched && write.fate() == Fate::Acknowledged) {
                    steps.push((
                        write.end,
                        Step::Has {
                            ids: vec![write.id],
                            since: write.start,
                        },
                    ));
                }
            }
            Event::Read(read) if read.node == node => {
                steps.extend([
                    (read.start, Step::Reads(read)),
                    (read.end, Step::Showed(read)),
                ]);
            }
            Event::Rewind {
                node: rewound,
                to,
                at,
                ..
            } if *rewound == node => steps.push((*at, Step::Rewinds { to: *to })),
            _ => {}
        }
    }
    steps
}

fn report(history: &History<'_>, read: &Read, first: Id, count: usize, verdict: &mut Verdict) {
    let writer = history
        .writes
        .get(&first)
        .map(|write| &history.members[write.node]);
    let is_strict = writer.is_some_and(|writer| writer.guarantors.contains(&read.node));
    let (place, first) = (
        history.place(read.node, read.start),
        history.describe(first),
    );
    let promise = if is_strict {
        Promise::StrictCopies
    } else {
        Promise::Durability
    };
    verdict.violate(
        promise,
        format!("{place} lacks {count} that it must have, such as {first}"),
    );
}

fn set_of(learnt: &[(Micros, Id)]) -> Ids {
    let mut set = Ids::default();
    learnt.iter().for_each(|(_, id)| set.insert(*id));
    set
}
