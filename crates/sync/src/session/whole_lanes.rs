//! The most lanes that a peer can apply while it holds the rest back (`overtaking.rs`).
//!
//! A lane needs the dependencies of its head. As a rule it also needs all of its scope and of the global one, since it may share
//! rows with any of that. Where its rows have been read, it needs only the lanes that it is tied to (`lane_ties.rs` in the store).

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{Head, ScopeId, ScopeSet, Seq, Snapshot};

use crate::error::Result;
use crate::proto::manifest::{Lane, Manifest, Span};
use crate::reconcile::sets::position;

/// How far the peer is behind, as of one request.
pub(crate) struct Lag {
    /// The scopes that it holds and is sent.
    pub scopes: ScopeSet,
    /// All that it holds.
    pub holdings: ScopeSet,
    /// Those in which it cannot take the heads, because of a row that has moved.
    pub doubted: Vec<ScopeId>,
    /// The positions that it has told of.
    pub heads: BTreeMap<Lane, Seq>,
    /// The lanes in which it may lack something, each with a position that it is sure to cover.
    pub behind: BTreeMap<Lane, Seq>,
}

/// What reading the lanes' rows has shown. Without that, there are none.
#[derive(Default)]
pub(crate) struct Findings {
    /// The lanes that are not to be sent, and that their scopes can do without.
    pub left_out: BTreeSet<Lane>,
    /// The scopes that cannot pass.
    pub blocked: BTreeSet<ScopeId>,
    /// The lanes that need only certain others.
    pub ties: BTreeMap<Lane, BTreeSet<Lane>>,
}

/// Something that can be needed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    Lane(Lane),
    Scope(ScopeId),
    /// All that tell of moved rows.
    Records,
    /// What this node cannot supply.
    Missing,
}

impl Lag {
    /// The batch of the most lanes for which the peer would lack nothing.
    pub(crate) fn whole_lanes(&self, snapshot: &Snapshot, findings: Findings) -> Result<Manifest> {
        let Findings {
            left_out,
            mut blocked,
            mut ties,
        } = findings;
        blocked.extend(&self.doubted);
        let (mut lacking, mut collected_in) = (Vec::new(), BTreeSet::new());
        for (&lane @ (scope, writer), &from) in &self.behind {
            if let Some(head) = snapshot
                .head(scope, writer)?
                .filter(|it| from < it.position)
            {
                collected_in.extend((from < head.horizon.position).then_some(scope));
                let to = head.position;
                lacking.push((Span { lane, from, to }, head));
            }
        }
        // A live set speaks for all lanes of its scope.
        ties.retain(|(scope, _), _| !collected_in.contains(scope));

        let mut needed_by = BTreeMap::<Part, Vec<Part>>::new();
        for (Span { lane, .. }, head) in &lacking {
            let (scope, itself) = (Part::Scope(lane.0), Part::Lane(*lane));
            let mut needs = self.needs_of(snapshot, head)?;
            let needs_of_scope = match left_out.contains(lane) {
                true => std::mem::replace(&mut needs, vec![Part::Missing]),
                false => vec![itself],
            };
            for need in needs_of_scope {
                needed_by.entry(need).or_default().push(scope);
            }
            if head.is_record() {
                needed_by.entry(itself).or_default().push(Part::Records);
            }
            if blocked.contains(&lane.0) || blocked.contains(&ScopeId::GLOBAL) {
                needs.push(Part::Missing);
            }
            if let Some(others) = ties.get(lane) {
                needs.extend(others.iter().copied().map(Part::Lane));
                // It would put a depot's tables in doubt for as long as the rest is held back.
                needs.extend(head.reaches_other_scopes().then_some(Part::Records));
            } else {
                needs.extend([scope, Part::Scope(ScopeId::GLOBAL)]);
            }
            for need in needs {
                needed_by.entry(need).or_default().push(itself);
            }
        }
        let (mut staying, mut unfollowed) = (BTreeSet::new(), vec![Part::Missing]);
        while let Some(part) = unfollowed.pop() {
            staying.insert(part);
            unfollowed.extend(needed_by.remove(&part).unwrap_or_default());
        }

        let mut spans = Vec::from_iter(lacking.into_iter().map(|(span, _)| span));
        spans.retain(|span| !staying.contains(&Part::Lane(span.lane)));
        collected_in.retain(|scope| spans.iter().any(|span| span.lane.0 == *scope));
        Ok(Manifest {
            overtakes: true,
            spans,
            collected_in: collected_in.into_iter().collect(),
            ..Manifest::default()
        })
    }

    /// What the peer lacks of that which `head` names.
    fn needs_of(&self, snapshot: &Snapshot, head: &Head) -> Result<Vec<Part>> {
        let mut needs = Vec::new();
        for crossing in &head.moves.crossings {
            if !self.holdings.contains(crossing.to) {
                needs.push(Part::Scope(crossing.from));
            }
        }
        for dependency in head.dependencies() {
            let other = dependency.lane();
            if !self.holdings.contains(dependency.scope)
                || dependency.position <= self.heads.get(&other).copied().unwrap_or(0)
            {
                continue;
            }
            if !self.scopes.contains(dependency.scope)
                || position(snapshot, other)? < dependency.position
            {
                needs.push(Part::Missing);
            } else if (self.behind.get(&other)).is_some_and(|at| *at < dependency.position) {
                needs.push(Part::Lane(other));
            }
        }
        Ok(needs)
    }
}
