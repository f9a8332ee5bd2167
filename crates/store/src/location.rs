//! Where a row lives, and how its cells and its children follow it when that changes.
//!
//! The location is a last-writer-wins cell like any other, and the insert's stands until there is one.
//! A move writes it in the new scope and nothing else. The rest is [`forward`], which every node runs on every document
//! that changes, for its own commits and for merges alike:
//!
//! - the winning location is copied into every fragment, so the old scope learns that the row has left;
//! - every winning cell is copied into the fragment where the row lives, with its version and a new place.
//!
//! So a late edit or delete in the old scope reaches the new one through any node that holds both, and two nodes that
//! forward the same cell produce the same row. Nothing is erased in the old scope, so a row that returns finds nothing
//! in its way.
//!
//! A child names its parent's row in its location. When the two differ in scope, [`drag`] writes the child's location
//! again under the *same* version, with a rank taken from the parent's location. All nodes compute the same rank, a later
//! move of the parent gives a greater one, and a real change of parent has a greater version and beats them all.

use smallvec::SmallVec;

use crate::rootless::word_on_root;
use crate::smuggling::link;
use crate::{Cell, CellValue, ColumnId, Document, Holdings, Place, RowKey, ScopeId, Version};

/// The value of the [`ColumnId::LOCATION`] and [`ColumnId::RELOCATION`] cells.
///
/// ```text
/// no parent:  | scope: 8 |
/// a child:    | parent's key: 20 | (1, ancestor's version: 32)* | 0 | scope: 8 |
/// ```
///
/// The versions are the rank. They are laid out so that comparing the bytes compares the ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub scope: ScopeId,
    /// The row whose scope this one takes.
    pub parent: Option<RowKey>,
}

const RANK_STEP_LEN: usize = 1 + Version::LEN;
/// Ends the dragging if parents ever form a cycle.
const RANK_STEPS_MAX: usize = 32;

impl Location {
    pub const GLOBAL: Self = Self::of(ScopeId::GLOBAL);

    pub const fn of(scope: ScopeId) -> Self {
        Self {
            scope,
            parent: None,
        }
    }

    /// The value of a location that was written, not dragged.
    pub fn encode(self) -> CellValue {
        self.encode_ranked(&[])
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        let (rest, scope) = value.split_last_chunk()?;
        let parent = if rest.is_empty() {
            None
        } else {
            Some(RowKey::from_bytes(rest.get(..RowKey::LEN)?)?)
        };
        Some(Self {
            scope: ScopeId(u64::from_be_bytes(*scope)),
            parent,
        })
    }

    fn encode_ranked(self, rank: &[u8]) -> CellValue {
        let mut value = CellValue::new();
        if let Some(parent) = self.parent {
            value.extend_from_slice(&parent.to_bytes());
            value.extend_from_slice(rank);
            value.push(0);
        }
        value.extend_from_slice(&self.scope.0.to_be_bytes());
        value
    }
}

/// The places that [`forward`] copied cells from. A pending one stands for a link or a drag.
pub(crate) type Sources = SmallVec<[(ScopeId, Place); 2]>;

/// Brings a document's fragments into line with its location. The copies have no place yet.
pub(crate) fn forward(document: &mut Document, holdings: &Holdings) -> Sources {
    let mut sources = Sources::new();
    let Some(home) = document.location().map(|location| location.scope) else {
        return sources;
    };
    if document
        .fragments()
        .all(|fragment| fragment[0].scope == home)
    {
        return sources;
    }
    if let Some(mark) = word_on_root(document) {
        sources.push((mark.scope, Place::PENDING));
        document.join_cell(mark);
    }
    let mut copies = Vec::new();
    for cell in document
        .cells()
        .iter()
        .filter(|cell| !cell.column.is_link())
    {
        if !document
            .cell(cell.column)
            .is_some_and(|winner| std::ptr::eq(winner, cell))
        {
            continue;
        }
        let fragments = document.fragments().map(|fragment| fragment[0].scope);
        let informed =
            fragments.filter(|scope| cell.column == ColumnId::RELOCATION && *scope != home);
        // A copy must not stand in for a root that was collected.
        let is_root = cell.column == ColumnId::LOCATION
            && Location::decode(&cell.value).is_some_and(|at| at.scope == home);
        for scope in informed.chain((holdings.contains(home) && !is_root).then_some(home)) {
            if document
                .cell_in(scope, cell.column)
                .is_none_or(|there| cell.compare_writes(there).is_gt())
            {
                copies.push(Cell {
                    scope,
                    place: Place::PENDING,
                    ..cell.clone()
                });
                let source = source_of(document, cell);
                if !sources.contains(&source) {
                    sources.push(source);
                }
            }
        }
    }
    document.join(Document::from_cells(copies));
    let scopes: Vec<_> = document
        .fragments()
        .map(|fragment| fragment[0].scope)
        .collect();
    for (&scope, &other) in scopes
        .iter()
        .flat_map(|scope| scopes.iter().map(move |other| (scope, other)))
    {
        if scope != other && document.join_cell(link(scope, other)) {
            sources.push((other, Place::PENDING));
        }
    }
    sources
}

/// Where its author put the write, if that is here. A copy may be lost with the node that made it. A drag has no place
/// that matters, since any node that has the parent and the child makes the same one.
fn source_of(document: &Document, cell: &Cell) -> (ScopeId, Place) {
    if cell.column.is_location() && cell.value.len() > RowKey::LEN + RANK_STEP_LEN {
        return (cell.scope, Place::PENDING);
    }
    let mut alike = document
        .cells()
        .iter()
        .filter(|other| other.column == cell.column && other.compare_writes(cell).is_eq());
    let original = alike
        .find(|other| other.place.writer == other.version.author)
        .unwrap_or(cell);
    (original.scope, original.place)
}

/// Whether the row has ever lived in another scope than it does now. Only such a row can have left children behind.
pub(crate) fn has_wandered(document: &Document) -> bool {
    document.has_fragments() || (!document.is_empty() && !document.is_here())
}

/// The location cell that takes `child` to the scope of `parent`, if it is elsewhere and this node holds both.
pub(crate) fn drag(child: &Document, parent: &Document) -> Option<Cell> {
    let (from, to) = (child.location()?, parent.location()?);
    if from.scope == to.scope || !child.is_here() || !parent.is_here() {
        return None;
    }
    // Otherwise naming any row as its parent would put a child into that row's scope.
    if !child.fragments().any(|fragment| {
        parent
            .cells()
            .iter()
            .any(|cell| cell.scope == fragment[0].scope)
    }) {
        return None;
    }
    let (current, leader) = (child.location_cell()?, parent.location_cell()?);
    let mut rank = rank_step(leader.version).to_vec();
    rank.extend_from_slice(
        leader
            .value
            .get(RowKey::LEN..leader.value.len().saturating_sub(9))
            .unwrap_or_default(),
    );
    let value = Location {
        scope: to.scope,
        ..from
    }
    .encode_ranked(&rank);
    let dragged = Cell {
        scope: to.scope,
        column: ColumnId::RELOCATION,
        place: Place::PENDING,
        value,
        ..current.clone()
    };
    (rank.len() <= RANK_STEPS_MAX * RANK_STEP_LEN && dragged.compare_writes(current).is_gt())
        .then_some(dragged)
}

fn rank_step(version: Version) -> [u8; RANK_STEP_LEN] {
    let mut step = [1; RANK_STEP_LEN];
    step[1..].copy_from_slice(&version.to_bytes());
    step
}
