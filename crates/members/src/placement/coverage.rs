//! Which regional depots have which scopes now, as one node sees it, and what an operator should know of that.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{NodeId, ScopeId};

use super::{Census, Placer};
use crate::depot::Depot;

/// A warning names no more scopes or depots than this.
const NAMES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyState {
    Complete,
    Copying,
    /// Its depot is out of sight.
    Absent,
}

impl CopyState {
    pub fn name(self) -> &'static str {
        match self {
            Self::Complete => "complete",
            Self::Copying => "copying",
            Self::Absent => "absent",
        }
    }
}

/// One scope's copies on regional depots.
#[derive(Clone, Debug)]
pub struct ScopeCopies {
    pub scope: String,
    /// Each with its depot's place in [`Coverage::depots`], in that order.
    pub copies: Vec<(usize, CopyState)>,
    pub complete: usize,
    /// What the policy asks for. Without one, as many as have been given the scope, unless they are still copying it.
    pub wanted: usize,
}

impl ScopeCopies {
    pub fn lacks_copies(&self) -> bool {
        self.complete < self.wanted
    }
}

/// It is empty in a fleet with no regional depot.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// Numbers come in their order.
    pub scopes: Vec<ScopeCopies>,
    /// The regional depots by name, each with whether it is absent.
    pub depots: Vec<(String, bool)>,
    /// What `siding.set_copies` has asked for, if it has been called.
    pub copies: Option<u32>,
    /// The full depots, if this node is a regional depot that has none of them in sight.
    pub absent_head_offices: Vec<String>,
    /// The only full depot, if no backup of it has been made.
    pub head_office_without_backup: Option<String>,
}

impl Placer {
    /// The depots in `limits` were restored. Only those copies of theirs are shown as complete, whatever they have stated.
    pub fn coverage(
        &self,
        census: &Census,
        limits: &BTreeMap<NodeId, BTreeSet<ScopeId>>,
    ) -> Coverage {
        let mut regional = Vec::from_iter(census.regional_depots());
        if regional.is_empty() {
            return Coverage::default();
        }
        regional.sort_by_key(|depot| in_order(&depot.name));
        let own = census.depot(self.node);
        let is_absent = |depot: &Depot| {
            let is_seen = own.is_some() && self.lookout.sees(depot.node);
            !is_seen && (depot.is_marked_absent() || self.lookout.misses(depot.node))
        };
        let mut by_scope =
            BTreeMap::from_iter(census.names.values().map(|it| (it.clone(), Vec::new())));
        for (place, depot) in regional.iter().enumerate() {
            for name in depot.scopes().names() {
                let scope = ScopeId::named(name);
                let is_doubted = limits
                    .get(&depot.node)
                    .is_some_and(|it| !it.contains(&scope));
                let state = match depot.is_complete_in(scope) {
                    _ if is_absent(depot) => CopyState::Absent,
                    _ if is_doubted => CopyState::Copying,
                    true => CopyState::Complete,
                    false => CopyState::Copying,
                };
                let copies = by_scope.entry(name.clone()).or_default();
                copies.push((place, state));
            }
        }
        let mut scopes = Vec::new();
        for (scope, copies) in by_scope {
            let count = |state| copies.iter().filter(|it| it.1 == state).count();
            let policy = census
                .policy
                .filter(|_| census.names.contains_key(&ScopeId::named(&scope)));
            let given = copies.len() - count(CopyState::Copying);
            scopes.push(ScopeCopies {
                complete: count(CopyState::Complete),
                wanted: policy.map_or(given, |it| it.copies as usize),
                scope,
                copies,
            });
        }
        scopes.sort_by_cached_key(|it| in_order(&it.scope));

        let full = Vec::from_iter(census.depots.iter().filter(|it| !it.is_regional()));
        let is_cut_off = own.is_some() && !full.iter().any(|it| self.lookout.sees(it.node));
        Coverage {
            scopes,
            depots: regional
                .iter()
                .map(|it| (it.name.clone(), is_absent(it)))
                .collect(),
            copies: census.policy.map(|it| it.copies),
            absent_head_offices: (full.iter().filter(|_| is_cut_off))
                .map(|it| it.name.clone())
                .collect(),
            head_office_without_backup: match full[..] {
                [only] if !only.state.is_backed_up => Some(only.name.clone()),
                _ => None,
            },
        }
    }
}

/// Puts `depot-9` before `depot-10`.
fn in_order(name: &str) -> (String, usize, String) {
    let stem = name.trim_end_matches(|it: char| it.is_ascii_digit());
    (stem.to_owned(), name.len(), name.to_owned())
}

impl Coverage {
    /// What needs an operator, and what to do about it.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::from_iter(self.warning_of_lost_copies());
        if let Some(names) = listed(&self.absent_head_offices) {
            warnings.push(format!(
                "Neither this depot nor those that it reaches are connected to the head office ({names}). Crews do not \
                 wait for it. Changes of the schema, conflicts across regions, late edits of rows that have left all of \
                 a depot's scopes, loans of serial values and the collection of deleted rows do."
            ));
        }
        if let Some(name) = &self.head_office_without_backup {
            warnings.push(format!(
                "{name} is the only full depot, and no backup of it has been made. If it is lost, the fleet can never \
                 change its schema or get another. Run siding backup there, or enrol a second full depot."
            ));
        }
        warnings
    }

    fn warning_of_lost_copies(&self) -> Option<String> {
        let short = self.scopes.iter().filter(|it| it.lacks_copies());
        let scopes =
            listed(short.map(|it| format!("{} ({} of {})", it.scope, it.complete, it.wanted)))?;
        let absent = listed(self.depots.iter().filter(|it| it.1).map(|it| &it.0));
        let absent = absent.map_or(String::new(), |names| format!(" Absent: {names}."));
        let remedy = match self.copies {
            None => {
                "Bring those depots back, or call siding.set_copies to have others take their scopes on"
            }
            Some(copies) if copies as usize > self.depots.len() => {
                "Enrol more regional depots, or ask siding.set_copies for fewer"
            }
            Some(_) => {
                "Other depots make copies by themselves, and siding.placement shows how far they are"
            }
        };
        Some(format!(
            "These scopes have too few complete copies on regional depots: {scopes}.{absent} {remedy}."
        ))
    }
}

/// The first few of `names`, if there are any.
pub fn listed(names: impl IntoIterator<Item = impl ToString>) -> Option<String> {
    let names = Vec::from_iter(names.into_iter().map(|name| name.to_string()));
    let (named, others) = names.split_at(names.len().min(NAMES_MAX));
    let others = if others.is_empty() {
        String::new()
    } else {
        format!(" and {} more", others.len())
    };
    (!named.is_empty()).then(|| named.join(", ") + &others)
}
