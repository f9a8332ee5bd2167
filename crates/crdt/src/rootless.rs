//! What is said of a row that was written after it had been collected: the [`ColumnId::ROOTLESS`] mark.
//!
//! Such a row [lacks its root](Document::has_root), and that alone makes it deleted. The mark adds two things. A move
//! copies the root and every value to the new scope, so nodes that hold only that scope must be told that the real root
//! is gone. And it has digests of the writes that the delete saw, so that only the late ones are listed.
//!
//! Nothing is erased, because the root may only have been lost on one node. Whoever has the row alive then takes the mark
//! back. That node may only be behind, though, and lose its own root to a later live set. It then says so in the next *round*.
//! So the last word is a take-back if any node keeps the root, and an epitaph if none does.

use crate::document::location::Location;
use crate::document::{Cell, CellValue, Document};
use crate::ids::{ColumnId, ScopeId, WriterId};
use crate::stamp::{Dot, HybridTimestamp, Version};

/// So many rounds are counted. A mark that claims more is forged, and to beat it could take a time that no peer accepts.
const ROUNDS_MAX: u64 = 256;

/// Each beats those before it, and all of earlier rounds. Rounds count from 0.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    /// From a node that has only the late writes and the copies.
    Inferred,
    /// From a node that had the row.
    Known {
        round: u64,
    },
    TakenBack {
        round: u64,
    },
}

impl Word {
    /// `None` if `mark` is forged.
    fn of(mark: &Cell) -> Option<Self> {
        let micros = mark.version.time.micros;
        match (micros / 2).checked_sub(1) {
            None => Some(Self::Inferred),
            Some(ROUNDS_MAX..) => None,
            Some(round) if micros.is_multiple_of(2) => Some(Self::Known { round }),
            Some(round) => Some(Self::TakenBack { round }),
        }
    }

    fn on(document: &Document) -> Option<Self> {
        Self::of(document.cell(ColumnId::ROOTLESS)?)
    }

    /// The time of its mark.
    fn micros(self) -> u64 {
        match self {
            Self::Inferred => 1,
            Self::Known { round } => 2 * round + 2,
            Self::TakenBack { round } => 2 * round + 3,
        }
    }

    /// The round of an epitaph that is to stand, when `last` has been said.
    fn open_round(last: Option<Self>) -> u64 {
        match last {
            None | Some(Self::Inferred) => 0,
            Some(Self::Known { round }) => round,
            Some(Self::TakenBack { round }) => (round + 1).min(ROUNDS_MAX - 1),
        }
    }

    /// What a node says that had the row, and has heard all that `parts` say of it.
    fn known_after(parts: &[&Document]) -> Self {
        let rounds = parts.iter().map(|part| Self::open_round(Self::on(part)));
        Self::Known {
            round: rounds.max().unwrap_or(0),
        }
    }
}

/// `scope` is that of the insert.
fn mark(scope: ScopeId, word: Word, digests: CellValue) -> Cell {
    // Of two nodes that had the row, the one that knows more writes wins. See `join_epitaphs`.
    let rank = if matches!(word, Word::Known { .. }) {
        digests.len()
    } else {
        0
    };
    let version = Version {
        time: HybridTimestamp::at(word.micros()),
        author: WriterId(rank as u64),
    };
    let (column, erased) = (ColumnId::ROOTLESS, matches!(word, Word::TakenBack { .. }));
    Cell {
        scope,
        column,
        version,
        place: Dot::PENDING,
        erased,
        value: digests,
        seal: None,
        edit: None,
    }
}

/// Tells the cells of a row that may be its key, as an [`epitaph`] has announced it again.
#[derive(Default)]
pub struct AnnouncedKey {
    /// Empty if the row has no epitaph.
    columns: Vec<ColumnId>,
    epitaphs: Vec<Dot>,
}

impl AnnouncedKey {
    /// `parts` are all that is known of the row.
    pub fn of(parts: &[&Document], key_columns: impl FnOnce() -> Vec<ColumnId>) -> Self {
        if parts.iter().all(|it| it.cell(ColumnId::ROOTLESS).is_none()) {
            return Self::default();
        }
        let cells = parts.iter().flat_map(|it| it.cells());
        let epitaphs = cells.filter(|it| it.column == ColumnId::ROOTLESS);
        Self {
            columns: key_columns(),
            epitaphs: epitaphs.map(|it| it.place).collect(),
        }
    }

    pub fn may_include(&self, cell: &Cell) -> bool {
        // A reissuer repeats only clients' transactions. One other writer in 4,096 has an id like theirs.
        let is_reissued = cell.place != Dot::PENDING
            && cell.place.writer <= WriterId::LAST_REISSUER
            && !self.epitaphs.contains(&cell.place);
        self.columns.contains(&cell.column) && !is_reissued
    }
}

/// What to announce of a collected row that was `gone`, so that its `late` writes are listed rightly and with its key.
pub fn epitaph(gone: &Document, late: &Document, key_columns: &[ColumnId]) -> Document {
    let has_late_writes = late.has_fragments()
        || late.columns().any(|cell| !cell.erased)
        || late.has_beaten_changes();
    let Some(root) = gone.cell(ColumnId::LOCATION).filter(|_| has_late_writes) else {
        return Document::default();
    };
    let key = gone
        .columns()
        .filter(|cell| key_columns.contains(&cell.column));
    let key = key.map(|cell| Cell {
        place: Dot::PENDING,
        ..cell.clone()
    });
    let mut cells = Vec::from_iter(key);
    let said_before = known_digests(late).unwrap_or_default();
    cells.push(mark(
        root.scope,
        Word::known_after(&[gone, late]),
        union(&gone.digests(), said_before),
    ));
    // A move's copy of a write is not overwritten if what overwrites it comes in one step with the live set.
    for copy in late
        .columns()
        .filter(|cell| !cell.erased)
        .chain(late.unshown_edits())
    {
        let is_beaten = |winner: &Cell| winner.version > copy.version;
        let is_replaced = gone.cell(copy.column).is_some_and(is_beaten)
            && (copy.edit.is_none() || gone.has_ended(copy));
        if !key_columns.contains(&copy.column) && is_replaced {
            cells.push(copy.erasure(copy.scope, &[]));
        }
    }
    Document::from_cells(cells)
}

/// Nodes may have had the row at different times. If `change` and `stored` each have the word of one, this is a mark that
/// says all that both do, unless the winner does already.
pub fn join_epitaphs(stored: &Document, change: &Document) -> Option<Cell> {
    let (theirs, ours) = (known_digests(change)?, known_digests(stored)?);
    let both = union(ours, theirs);
    let (one, other) = (
        change.cell(ColumnId::ROOTLESS)?,
        stored.cell(ColumnId::ROOTLESS)?,
    );
    let winner = if one.beats(other) { one } else { other };
    let word = Word::known_after(&[stored, change]);
    (both.len() > winner.value.len()).then(|| mark(one.scope, word, both))
}

/// A mark that adds the `ended` writes to the row's epitaph, unless it has them all.
pub fn extend_epitaph(document: &Document, ended: &[Version]) -> Option<Cell> {
    let known = known_digests(document)?;
    let digests = Vec::from_iter(ended.iter().flat_map(|version| version.digest()));
    let all = union(known, &digests);
    let scope = document.cell(ColumnId::ROOTLESS)?.scope;
    (all.len() > known.len()).then(|| mark(scope, Word::known_after(&[document]), all))
}

/// Adds the `ended` writes to a mark that has been [inferred](word_on_root), and says whether it lacked any.
pub fn add_digests(mark: &mut Cell, ended: &[Version]) -> bool {
    assert_eq!(Word::of(mark), Some(Word::Inferred), "any other has a rank");
    let digests = Vec::from_iter(ended.iter().flat_map(|version| version.digest()));
    let before = mark.value.len();
    mark.value = union(&mark.value, &digests);
    mark.value.len() > before
}

fn known_digests(document: &Document) -> Option<&[u8]> {
    let digests = document.value(ColumnId::ROOTLESS)?;
    has_epitaph(document).then_some(digests)
}

fn union(digests: &[u8], others: &[u8]) -> CellValue {
    /// More than a row has columns, so that only forged marks come to it.
    const DIGESTS_MAX: usize = 1 << 14;
    let mut all = [digests.as_chunks::<4>().0, others.as_chunks().0].concat();
    all.sort_unstable();
    all.dedup();
    all.truncate(DIGESTS_MAX);
    CellValue::from_slice(all.as_flattened())
}

/// Whether a node that had the row has said that it was collected, and nobody has taken that back.
pub fn has_epitaph(document: &Document) -> bool {
    matches!(Word::on(document), Some(Word::Known { .. }))
}

/// The mark that a row which has moved needs, if any. Only one in the scope of the insert is taken back, because that
/// nearly always comes with any live set that would take the root away. After a salvage it may come first.
pub fn word_on_root(document: &Document) -> Option<Cell> {
    // The delete says all that a mark could, and knows better which writes it saw.
    if document.cell(ColumnId::DELETED).is_some() {
        return None;
    }
    let birthplace = Location::decode(document.value(ColumnId::LOCATION)?)?.scope;
    match (
        document.cell_in(birthplace, ColumnId::LOCATION),
        document.cell_in(birthplace, ColumnId::ROOTLESS),
    ) {
        (None, None) if document.cells().iter().any(|cell| cell.scope == birthplace) => Some(mark(
            birthplace,
            Word::Inferred,
            mere_copies(document).digests(),
        )),
        (Some(_), Some(word)) if !word.erased && !document.is_deleted() => {
            let round = Word::open_round(Word::of(word));
            Some(mark(
                birthplace,
                Word::TakenBack { round },
                CellValue::new(),
            ))
        }
        _ => None,
    }
}

/// The writes that are here only as a move's copies, so that their originals were collected. If the row has been in a scope
/// that this node lacks, an original could be there, and only the insert is certain.
fn mere_copies(document: &Document) -> Document {
    let cells = document.cells();
    let has_scope = |link: &Cell| {
        cells
            .iter()
            .any(|cell| ColumnId::link(cell.scope) == link.column)
    };
    let sees_all = cells
        .iter()
        .filter(|cell| cell.column.is_link())
        .all(has_scope);
    let is_copy = |cell: &Cell| {
        let root = document.cell_in(cell.scope, ColumnId::LOCATION);
        let is_beside = |root: &Cell| {
            sees_all && root.place == cell.place && cell.version.author != cell.place.writer
        };
        root.is_some_and(|root| root.version == cell.version || is_beside(root))
    };
    let has_original = |copy: &Cell| {
        cells
            .iter()
            .any(|it| it.column.is_user() && it.version == copy.version && !is_copy(it))
    };
    Document::from_cells(
        document
            .columns()
            .filter(|cell| !has_original(cell))
            .cloned()
            .collect(),
    )
}
