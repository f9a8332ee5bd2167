//! The replicated facts about the right to change the schema, and who has that right by them.
//!
//! Whoever uses the right or hands it on adds a *link*, which follows all the links that it has seen. So while only one
//! node has the right, the links make a chain, and its *tip* says who that is.
//!
//! A run of a node keeps only its latest link, which stands for its earlier ones. So the records grow with the runs
//! that have changed the schema, and not with the changes. No two writers share a link, even if a disk was copied.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use siding_members::Heirs;
use siding_store::NodeId;

use crate::schema::catalog::Digest;

/// Random, and new at each start of a node.
pub(super) type RunId = u64;

/// A node from one start to the next.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Run {
    pub node: NodeId,
    pub id: RunId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Link {
    /// Rises with each link of its run.
    pub number: u64,
    /// The latest link of each other run that this run has followed directly.
    pub follows: BTreeMap<RunId, u64>,
    /// Rises with each change of owner, and decides between the tips of a fork.
    pub term: u64,
    pub owner: NodeId,
    pub borrower: Option<Run>,
    /// The schema that its writer vouches for: one that has passed the checks of DDL as a whole.
    /// It is `None` until the schema is first changed or taken by a release that has links.
    pub schema: Option<Digest>,
}

/// A run's wish to borrow the right. Whoever answers it or withdraws it erases it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Request {
    pub node: NodeId,
    /// Tells it from the run's earlier requests.
    pub number: u64,
}

/// A change of the [`Chain`].
#[derive(Clone, Debug, PartialEq)]
pub(super) enum Write {
    Link(RunId, Link),
    Request(RunId, Option<Request>),
}

/// The records that one node has.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Chain {
    pub links: BTreeMap<RunId, Link>,
    pub requests: BTreeMap<RunId, Request>,
}

impl Chain {
    /// The links that no other follows. There are several after a fork.
    pub fn tips(&self) -> impl Iterator<Item = (RunId, &Link)> {
        let mut followed = BTreeMap::<RunId, u64>::new();
        for (run, number) in self.links.values().flat_map(|link| &link.follows) {
            let latest = followed.entry(*run).or_default();
            *latest = (*latest).max(*number);
        }
        let links = self.links.iter().map(|(run, link)| (*run, link));
        links.filter(move |(run, link)| followed.get(run) < Some(&link.number))
    }

    /// The tip that counts. Within a term, one that waits for no borrower is the better choice.
    pub fn leading_tip(&self) -> Option<&Link> {
        let tip = self
            .tips()
            .max_by_key(|(run, link)| (link.term, link.borrower.is_none(), *run));
        tip.map(|(_, link)| link)
    }

    /// False for a schema that is the merge of changes which did not know of each other.
    ///
    /// An [inherited](Self::is_inherited) one is taken as it is.
    pub fn vouches_for(&self, schema: Digest) -> bool {
        self.is_inherited() || self.tips().any(|(_, link)| link.schema == Some(schema))
    }

    /// Whether all of the schema is from before there were links. More such changes may arrive as nodes are upgraded,
    /// and an upgrade by itself must drop no definition.
    pub fn is_inherited(&self) -> bool {
        self.links.values().all(|link| link.schema.is_none())
    }

    /// `None` only in a fleet that has no full depot left.
    pub fn owner(&self, heirs: &Heirs) -> Option<NodeId> {
        match self.leading_tip() {
            Some(tip) => heirs.of(tip.owner),
            None => heirs.of_founder,
        }
    }

    /// One that is no longer a full depot could not return the right, and so has lost it.
    pub fn borrower(&self, heirs: &Heirs) -> Option<Run> {
        let borrower = self.leading_tip()?.borrower?;
        (heirs.of(borrower.node) == Some(borrower.node)).then_some(borrower)
    }

    /// Rises with every link of another run than `own`.
    pub fn progress_of_others(&self, own: RunId) -> u64 {
        let others = self.links.iter().filter(|(run, _)| **run != own);
        others.fold(0, |sum, (_, link)| sum.wrapping_add(link.number))
    }
}
