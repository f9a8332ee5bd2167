//! How often an urgent transaction was seen to have passed another, which shows that a run has put them to the test.

use super::{Fate, History, Verdict};
use crate::faults::record::{Id, Ids, Write};

/// So many transactions before an urgent one are looked at.
const LOOK_BACK: Id = 200;

pub fn count(history: &History<'_>, node: usize, verdict: &mut Verdict) {
    let mut before = Ids::default();
    for read in &history.reads[node] {
        let visible = read.visible();
        let has_passed_another = |urgent: &&Write| {
            let earlier = urgent.id.saturating_sub(LOOK_BACK)..urgent.id;
            let absent = earlier.filter(|id| !visible.contains(*id));
            absent.filter_map(|id| history.writes.get(&id)).any(|it| {
                (it.node, &it.marks) == (urgent.node, &urgent.marks)
                    && it.end < urgent.start
                    && it.fate() == Fate::Acknowledged
                    && !history.has_forgotten(it.node, (it.start, urgent.end))
            })
        };
        let arrived = visible.without(&before).into_iter();
        let urgent =
            arrived.filter_map(|id| history.writes.get(&id).copied().filter(|it| it.is_urgent));
        verdict.tally(
            "urgent-ahead",
            urgent.filter(has_passed_another).count() as u64,
        );
        before = visible;
    }
}
