//! What is said of a row that was written after it had been collected: the [`ColumnId::ROOTLESS`] mark.
//!
//! Such a row [lacks its root](Document::has_root), and that alone makes it deleted. The mark adds two things. A move
//! copies the root and every value to the new scope, so nodes that hold only that scope must be told that the real root
//! is gone. And it has digests of the writes that the delete saw, so that only the late ones are listed. A node that had the row
//! is a *witness* of those. One that merely lacks them has *inferred* it, and its word may hide a value but never erase one.
//!
//! Nothing is erased, because the root may only have been lost on one node. Whoever has the row alive then takes the mark
//! back. That node may only be behind, though, and lose its own root to a later live set. It then says so in the next *round*.
//! So the last word is a take-back if any node keeps the root, and an epitaph if none does.

use crate::document::location::Location;
use crate::document::seen::SeenWrites;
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
    // Of two nodes that say the same word, the one that knows more writes wins. See `join_epitaphs`.
    let rank = match word {
        Word::Inferred => digests.len() + 1,
        Word::Known { .. } => digests.len(),
        Word::TakenBack { .. } => 0,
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

/// Whether `cell` is the mark of a node that never had the row's root, and so is no witness of its delete.
pub fn is_inferred(cell: &Cell) -> bool {
    cell.column == ColumnId::ROOTLESS && Word::of(cell) == Some(Word::Inferred)
}

/// Whether `cell` is a mark that 0.7.0 or an earlier release has inferred. Those took for collected whatever a salvage had lost.
fn is_guess(cell: &Cell) -> bool {
    is_inferred(cell) && cell.version.author == WriterId(0)
}

/// [`Document::was_seen_by_delete`] on the word of the delete itself, or of a node that had the row. Nothing less may erase a value.
pub fn was_seen_by_witness(document: &Document, cell: &Cell) -> bool {
    let is_inferred = document.cell(ColumnId::ROOTLESS).is_some_and(is_inferred);
    let names_it = |list| SeenWrites::of(list).contains_source_of(cell);
    document.was_seen_by_delete(cell)
        && (!is_inferred || document.value(ColumnId::DELETED).is_some_and(names_it))
}

/// The scope of the insert and its version, unless the row has a delete. That says all that a mark could.
fn birth_of_undeleted(document: &Document) -> Option<(ScopeId, Version)> {
    if document.cell(ColumnId::DELETED).is_some() {
        return None;
    }
    let root = document.cell(ColumnId::LOCATION)?;
    Some((Location::decode(&root.value)?.scope, root.version))
}

/// If a row that has moved lacks its root, and no more than a guess says so: the scope of its insert, and that write.
pub fn missing_root(document: &Document) -> Option<(ScopeId, Version)> {
    let (birthplace, insert) = birth_of_undeleted(document)?;
    let is_missing = document.has_fragment(birthplace)
        && document.cell_in(birthplace, ColumnId::LOCATION).is_none()
        && (document.cell_in(birthplace, ColumnId::ROOTLESS)).is_none_or(is_guess);
    is_missing.then_some((birthplace, insert))
}

/// What tells the holders of `scope` that a row's root is gone, and that the writes `gone` have been collected with it.
pub fn inferred_mark(scope: ScopeId, gone: &[Version]) -> Cell {
    let digests = Vec::from_iter(gone.iter().flat_map(|version| version.digest()));
    mark(scope, Word::Inferred, union(&digests, &[]))
}

/// Marks that replace an earlier release's guesses. They name only the insert, which every delete has seen.
pub fn corrections_of_guesses(document: &Document) -> Vec<Cell> {
    let insert = document.cell(ColumnId::LOCATION).map(|root| root.version);
    let guesses = document.cells().iter().filter(|cell| is_guess(cell));
    let corrections = guesses.map(|guess| inferred_mark(guess.scope, insert.as_slice()));
    corrections.collect()
}

/// What takes back the mark of a row that is alive here. Only one in the scope of the insert is taken back, because that
/// nearly always comes with any live set that would take the root away.
pub fn take_back(document: &Document) -> Option<Cell> {
    let (birthplace, _) = birth_of_undeleted(document)?;
    document.cell_in(birthplace, ColumnId::LOCATION)?;
    let word = document.cell_in(birthplace, ColumnId::ROOTLESS)?;
    if word.erased || document.is_deleted() {
        return None;
    }
    let round = Word::open_round(Word::of(word));
    Some(mark(
        birthplace,
        Word::TakenBack { round },
        CellValue::new(),
    ))
}

/// The writes that are here only as a move's copies, so that their originals were collected. If the row has been in a scope
/// that this node lacks, an original could be there, and only the insert is certain.
pub fn mere_copies(document: &Document) -> Document {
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
