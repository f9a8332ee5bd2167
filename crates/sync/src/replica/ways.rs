//! Which of a tablet's peers lead to a depot, for the batches that it holds back (`session/passing.rs`).
//!
//! Tablets work that out only while one of them has such a batch and no depot in reach:
//!
//! ```text
//! sender        holder                   mate                   carrier        depot
//!   ---batch-->    ---0 from a holder-->    ---1 from a holder-->
//!                  <--2 from a depot----    <--1 from a depot----
//! ```
//!
//! A batch then goes only downhill, from a peer that is further from a depot to one that is nearer. So it goes round in no circle,
//! and a crew that has no signal, or whose tablets all reach each other, passes none.

use std::collections::BTreeMap;

use siding_store::NodeId;

use crate::proto::message::Way;
use crate::replica::wants::HOPS_MAX;

/// What is known of the peers that are in reach, by the number of each one's `Passer`.
#[derive(Default)]
pub(crate) struct Ways(BTreeMap<u64, (NodeId, Way)>);

impl Ways {
    /// Says whether that is news.
    pub(crate) fn set(&mut self, passer: u64, peer: NodeId, way: Way) -> bool {
        let before = if way == Way::NONE {
            self.0.remove(&passer)
        } else {
            self.0.insert(passer, (peer, way))
        };
        way != before.map_or(Way::NONE, |(_, way)| way)
    }

    pub(crate) fn is_any_sought(&self) -> bool {
        self.0.values().any(|(_, way)| way.to_holder.is_some())
    }

    /// What to tell `mate`. That rests on nothing which it has said itself, or the two would keep each other's word alive.
    pub(crate) fn for_mate(&self, mate: NodeId, is_holder: bool) -> Way {
        let (theirs, ours) = (self.through(|it| it == mate), self.through(|it| it != mate));
        let to_holder = if is_holder { Some(0) } else { ours.to_holder };
        let has_depot = ours.to_depot == Some(1);
        Way {
            to_depot: ours.to_depot.filter(|_| theirs.to_holder.is_some()),
            to_holder: to_holder.filter(|_| !has_depot),
        }
    }

    /// Whether `mate` is on this node's shortest way to a depot.
    pub(crate) fn is_downhill(&self, mate: NodeId) -> bool {
        let shortest = self.through(|_| true).to_depot;
        shortest.is_some() && self.through(|it| it == mate).to_depot == shortest
    }

    /// This node's distances by way of some of its peers.
    fn through(&self, is_used: impl Fn(NodeId) -> bool) -> Way {
        let used = || self.0.values().filter(|(peer, _)| is_used(*peer));
        let one_more = |hops: Option<u8>| hops.filter(|it| *it < HOPS_MAX).map(|it| it + 1);
        Way {
            to_depot: one_more(used().filter_map(|(_, way)| way.to_depot).min()),
            to_holder: one_more(used().filter_map(|(_, way)| way.to_holder).min()),
        }
    }
}
