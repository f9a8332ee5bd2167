//! The map of scopes and depots: `siding.placement`, with a row for each scope and a column for each regional depot.

use serde::Serialize;
use siding_members::{Coverage, ScopeCopies};

/// The page draws no more rows than this.
const SCOPES_DRAWN: usize = 500;

#[derive(Serialize)]
pub(crate) struct Placement {
    /// What `siding.set_copies` has asked for.
    pub copies: Option<u32>,
    pub depots: Vec<Depot>,
    /// Those that lack copies come first.
    pub scopes: Vec<Scope>,
    /// How many do.
    pub lacking: usize,
    pub scopes_drawn: usize,
    pub has_head_office_in_sight: bool,
}

#[derive(Serialize)]
pub(crate) struct Depot {
    pub name: String,
    pub is_absent: bool,
}

#[derive(Serialize)]
pub(crate) struct Scope {
    pub name: String,
    pub complete: usize,
    pub wanted: usize,
    pub copies: Vec<Copy>,
    /// How many columns are empty after the last copy's.
    pub gap: usize,
}

#[derive(Serialize)]
pub(crate) struct Copy {
    pub depot: String,
    pub state: &'static str,
    /// How many columns are empty just before its own.
    pub gap: usize,
}

impl Placement {
    /// `None` in a fleet with no regional depot.
    pub fn new(mut coverage: Coverage) -> Option<Self> {
        if coverage.depots.is_empty() {
            return None;
        }
        coverage.scopes.sort_by_key(|scope| !scope.lacks_copies());
        let depots = coverage.depots.into_iter();
        let depots = Vec::from_iter(depots.map(|(name, is_absent)| Depot { name, is_absent }));
        Some(Self {
            copies: coverage.copies,
            lacking: coverage
                .scopes
                .iter()
                .filter(|it| it.lacks_copies())
                .count(),
            scopes: coverage
                .scopes
                .into_iter()
                .map(|it| Scope::new(it, &depots))
                .collect(),
            scopes_drawn: SCOPES_DRAWN,
            has_head_office_in_sight: coverage.absent_head_offices.is_empty(),
            depots,
        })
    }
}

impl Scope {
    fn new(found: ScopeCopies, depots: &[Depot]) -> Self {
        let (mut copies, mut next_column) = (Vec::new(), 0);
        for (column, state) in found.copies {
            copies.push(Copy {
                depot: depots[column].name.clone(),
                state: state.name(),
                gap: column - next_column,
            });
            next_column = column + 1;
        }
        Self {
            name: found.scope,
            complete: found.complete,
            wanted: found.wanted,
            copies,
            gap: depots.len() - next_column,
        }
    }
}
