//! Heads: how much of each writer's work a node's state covers.
//!
//! There is no log, so "covers position 90" does not mean that 90 items are stored. It means that every cell that the
//! writer placed in the scope up to there is either here or overwritten by a cell that is. A peer therefore needs to send
//! only its items past that position.

pub mod moves;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::document::Cell;
use crate::document::signature::{NodeKey, Origin, Signature};
use crate::ids::{FleetId, ScopeId, WriterId, digest};
use crate::stamp::{Seq, Version};
use crate::version_vector::moves::Moves;

/// Heads by scope and writer.
pub type VersionVector = BTreeMap<(ScopeId, WriterId), Head>;

/// A condition on a head: a node that holds `scope` must cover `writer` up to `position` there before it shows the head's
/// items, or it would show part of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Dependency {
    pub scope: ScopeId,
    pub writer: WriterId,
    pub position: Seq,
}

impl Dependency {
    pub fn at((scope, writer): (ScopeId, WriterId), position: Seq) -> Self {
        Self {
            scope,
            writer,
            position,
        }
    }

    pub fn lane(self) -> (ScopeId, WriterId) {
        (self.scope, self.writer)
    }
}

/// How much of one writer's work in one scope may have been collected as tombstones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub position: Seq,
    /// The time of the latest insert that was, in microseconds.
    pub inserted: u64,
}

impl Horizon {
    pub fn join(self, other: Self) -> Self {
        Self {
            position: self.position.max(other.position),
            inserted: self.inserted.max(other.inserted),
        }
    }

    /// Whether `root`, which this writer inserted, is another node's announcement of a row that has
    /// been collected. The writer went on to later inserts and did not leave this one
    /// [`undecided`](Head::undecided), so it had announced this one itself, or had refused it.
    pub fn has_outlived(self, root: &Cell, undecided: &[u64]) -> bool {
        root.is_adopted_root() && self.may_cover(root.version, undecided)
    }

    fn may_cover(self, insert: Version, undecided: &[u64]) -> bool {
        is_covered(insert, self.inserted, undecided)
    }
}

/// Whether a writer had decided its transaction `write` by the one at the time `latest`.
pub fn is_covered(write: Version, latest: u64, undecided: &[u64]) -> bool {
    write.time.micros <= latest && !undecided.contains(&write.time.micros)
}

/// The newest position of one writer in one scope that a state covers. It is always the end of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub position: Seq,
    /// For all transactions up to `position`. Ordered, with one entry for each scope and writer. Read it through
    /// [`Head::dependencies`].
    pub needs: Vec<Dependency>,
    /// Only heads of protocol 7 and before have these two, and their signatures cover them. See [`Head::earlier_copies`].
    pub redoable: Vec<Dependency>,
    pub tail: Seq,
    pub moves: Moves,
    /// After this position, the writer's rows tell all that its transactions have to do with other writers'
    /// (`urgent/lane_ties.rs` in the store).
    pub traceable_from: Option<Seq>,
    /// It covers the writer's own transactions up to this time in microseconds, but for `undecided`.
    pub latest: u64,
    /// The times of the transactions that were still at the gate when a later one was committed, or
    /// that were refused after a peer had been sent a copy (see `input/undecided.rs`). The head covers
    /// all other earlier ones that were ever committed.
    pub undecided: Vec<u64>,
    /// It is each node's own, so it is neither signed nor compared.
    pub horizon: Horizon,
    pub origin: Origin,
    /// By the origin's node. That node signs when it offers the head, so its own stored heads have none.
    pub signature: Option<Signature>,
}

impl Head {
    /// The head of a writer that has written nothing.
    pub fn new(origin: Origin) -> Self {
        Self {
            position: 0,
            needs: Vec::new(),
            redoable: Vec::new(),
            tail: 0,
            moves: Moves::default(),
            traceable_from: None,
            latest: 0,
            undecided: Vec::new(),
            horizon: Horizon::default(),
            origin,
            signature: None,
        }
    }

    /// If its writer only reissues transactions, the time up to which those may have been committed. It has none of its own, so
    /// it lists that time as one that it does not cover.
    pub fn reissued_from(&self) -> Option<u64> {
        self.undecided.first().copied().filter(|_| self.latest == 0)
    }

    /// Takes in that it reissues some of the transactions that `original` covers.
    pub fn note_reissue(&mut self, original: &Self) {
        self.undecided = vec![original.latest.max(self.reissued_from().unwrap_or(0))];
    }

    /// Adds to the head's needs.
    pub fn require(&mut self, need: Dependency) {
        require(&mut self.needs, need);
    }

    /// Its needs, but for the [copies](Self::earlier_copies) that an earlier release put among them.
    pub fn dependencies(&self) -> impl Iterator<Item = Dependency> {
        let mark = (!self.needs.is_empty()).then(|| self.mark_of_copies());
        let needs = self.needs.iter().copied();
        needs.filter(move |need| Some(need.writer) != mark)
    }

    /// The positions that a head of an earlier release names for what forwarding wrote in other scopes: the old halves of its moves,
    /// and further copies of the transactions that it has forwarded. Another node's copies will do as well.
    pub fn earlier_copies(&self) -> Vec<Dependency> {
        let (mut copies, mark) = (self.redoable.clone(), self.mark_of_copies());
        for copy in self.needs.iter().filter(|need| need.writer == mark) {
            copies.push(Dependency::at(
                (copy.scope, WriterId(!mark.0)),
                copy.position,
            ));
        }
        copies
    }

    fn mark_of_copies(&self) -> WriterId {
        WriterId(!self.origin.writer().0)
    }

    /// Whether it only [speaks of moves](crate::Moves), so that its lane has no items.
    pub fn is_record(&self) -> bool {
        self.moves.record.is_some()
    }

    /// Whether it says anything of other scopes.
    pub fn reaches_other_scopes(&self) -> bool {
        !self.needs.is_empty() || !self.moves.is_empty()
    }

    /// About the memory that its conditions take.
    pub fn condition_bytes(&self) -> usize {
        let dependencies = self.needs.len() + self.redoable.len();
        dependencies * size_of::<Dependency>() + self.moves.bytes()
    }

    /// About the memory that its lists take.
    pub fn list_bytes(&self) -> usize {
        self.condition_bytes() + size_of_val(&self.undecided[..])
    }

    /// Merges another head of the same scope and writer in, and tells whether that changed anything.
    pub fn join(&mut self, other: &Self) -> bool {
        let is_newer = other.position > self.position;
        if is_newer {
            *self = Self {
                horizon: self.horizon.join(other.horizon),
                ..other.clone()
            };
        }
        is_newer
    }

    /// Whether a row that is not here, and that this writer's transaction `insert` would make, was
    /// deleted and collected. It may also be that the writer refused that transaction.
    pub fn may_have_collected(&self, insert: Version) -> bool {
        self.horizon.may_cover(insert, &self.undecided)
    }

    /// Whether it covers this writer's transaction `write`.
    pub fn covers(&self, write: Version) -> bool {
        is_covered(write, self.latest, &self.undecided)
    }

    /// Whether this is a head of `writer` in `scope` that the writer's own node signed.
    pub fn is_authentic(&self, fleet: FleetId, scope: ScopeId, writer: WriterId) -> bool {
        let is_signed = |signature: Signature| {
            let signs = |message: [u8; 32]| signature.is_by(self.origin.node, &message);
            signs(self.signed_message(fleet, scope))
                || self.earlier_message(fleet, scope).is_some_and(signs)
        };
        self.origin.writer() == writer && self.signature.is_some_and(is_signed)
    }

    pub fn sign(&mut self, fleet: FleetId, scope: ScopeId, key: &NodeKey) {
        self.signature = Some(key.sign(&self.signed_message(fleet, scope)));
    }

    /// What 0.1.0 or 0.2.0 signed, if the head says no more than one of those could. Its node may be gone for good.
    fn earlier_message(&self, fleet: FleetId, scope: ScopeId) -> Option<[u8; 32]> {
        let has_later_fields =
            self.latest > 0 || !self.moves.is_empty() || self.traceable_from.is_some();
        if self.tail > 0 || has_later_fields {
            return None;
        }
        let start = (scope, self.origin, self.position, &self.needs);
        let content = match (&self.redoable[..], &self.undecided[..]) {
            ([], of_format_4) => postcard::to_stdvec(&(start, of_format_4)),
            (of_format_2, []) => postcard::to_stdvec(&(start, of_format_2)),
            _ => return None,
        };
        Some(digest(
            "head",
            &[&fleet.0, &content.expect("heads serialise")],
        ))
    }

    fn signed_message(&self, fleet: FleetId, scope: ScopeId) -> [u8; 32] {
        let forwarding = (&self.redoable, self.tail);
        let conditions = (&self.needs, forwarding, self.latest, &self.undecided);
        let content = postcard::to_stdvec(&(scope, self.origin, self.position, conditions));
        let mut content = content.expect("heads serialise");
        content.extend(self.moves.encode());
        match self.traceable_from {
            Some(from) => digest("head", &[&fleet.0, &content, &from.to_be_bytes()]),
            None => digest("head", &[&fleet.0, &content]),
        }
    }
}

/// Adds to an ordered list, which keeps the furthest need of each scope and writer.
pub fn require(needs: &mut Vec<Dependency>, need: Dependency) {
    match needs.binary_search_by_key(&(need.scope, need.writer), |known| {
        (known.scope, known.writer)
    }) {
        Ok(index) => needs[index] = need.max(needs[index]),
        Err(index) => needs.insert(index, need),
    }
}
