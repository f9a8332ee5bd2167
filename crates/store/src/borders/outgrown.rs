//! Leaving out the heads that add nothing to a border, because a later one of their lane says all that they do.
//!
//! Each batch that is held back repeats all the crossings of its lanes. To compare two such lists is far quicker than to look each entry up.

use siding_crdt::version_vector::moves::Record;
use siding_crdt::{Head, Seq};

use crate::borders::Lane;

/// `heads`, in their order, but for those that make no difference to a [preview](super::Borders::preview).
pub(crate) fn without_outgrown<'a>(heads: &[(Lane, &'a Head)]) -> Vec<(Lane, &'a Head)> {
    let mut by_lane = Vec::from_iter(0..heads.len());
    by_lane.sort_by_key(|&index| (heads[index].0, heads[index].1.position));
    let mut kept = Vec::from_iter(heads.iter().copied().map(Some));
    for pair in by_lane.windows(2) {
        let ((lane, head), (next_lane, next)) = (heads[pair[0]], heads[pair[1]]);
        if lane == next_lane && is_outgrown(head, next) {
            kept[pair[0]] = None;
        }
    }
    kept.into_iter().flatten().collect()
}

fn is_outgrown(head: &Head, next: &Head) -> bool {
    let is_record_within = match (head.moves.record.as_deref(), next.moves.record.as_deref()) {
        (None, None) => true,
        (Some(Record::Departure(one)), Some(Record::Departure(other))) => {
            one.to == other.to
                && is_within(&one.arrivals, &other.arrivals, |it| *it)
                && is_within(&one.named, &other.named, |(written_in, it)| {
                    ((*written_in, it.lane()), it.position)
                })
        }
        _ => false,
    };
    is_record_within
        && (head.position < next.position || head == next)
        && is_within(&head.needs, &next.needs, |it| (it.lane(), it.position))
        && is_within(&head.moves.crossings, &next.moves.crossings, |it| {
            ((it.from, it.to, it.exit.lane()), it.exit.position)
        })
}

/// Whether `later` has each key of `earlier`, in the same order and at least as far.
fn is_within<T, K: Eq>(earlier: &[T], later: &[T], split: impl Fn(&T) -> (K, Seq)) -> bool {
    let (mut earlier, mut later) = (earlier.iter().map(&split), later.iter().map(&split));
    earlier.all(|(key, position)| later.any(|it| it.0 == key && it.1 >= position))
}
