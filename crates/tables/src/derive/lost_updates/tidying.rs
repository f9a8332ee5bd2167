//! Keeping rows small, which full depots do in the background.
//!
//! An entry that is 30 days old is copied to the [archive](super::archive), and then ended in its row on every node. A row
//! that has gathered many marks and repeats loses the old ones.
//!
//! The copy and the end are two commits, or rows would depend on the depots' scope. So a depot can hear of the end and never
//! get the copy, as when it has been restored. Each node therefore notes the values that leave its rows for the archive,
//! and a full depot archives those that are missing there.
//!
//! That takes a copy of the value which outlasts the restore. So a depot that is backed up archives only the values that its latest
//! backup has, or a second full depot. One can be over 30 days old when it arrives.
//!
//! A node that has not heard of the archiving can end such a value too, by what it writes in the row. So a row with stubs
//! drops only marks from before a time that every member has acknowledged.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_members::{Roster, Scopes};
use siding_store::{
    Archiver, BlobRef, Cell, CellValue, ColumnId, Dependency, Derived, Document, NotePage, Role,
    RowKey, ScopeId, ScopeSet, Snapshot, Store, WriteSet,
};
use siding_values::Result;

use super::archive::Archived;
use super::index::{self, Part, Pointer};
use super::{Columns, EntryId, archive, entries};
use crate::derive::{catalog_of, closing};
use crate::errors::{from_members, from_store};
use crate::interrupt::Interrupt;
use crate::schema::catalog::Catalog;
use crate::schema::catalog::stored::to_bytes;

const HOUR_MICROS: u64 = 3_600_000_000;
/// How long entries, marks and repeats stay in their rows.
const KEPT_MICROS: u64 = 30 * 24 * HOUR_MICROS;
/// A clock that is slow by more than this says nothing of a write's age.
const SLOWNESS_MAX_MICROS: u64 = 24 * HOUR_MICROS;
/// Each depot waits this much longer than the one before it, so that only one does the work.
const STAGGER_MICROS: u64 = 6 * HOUR_MICROS;

/// Every write of a row copies all that it holds. If it has more entries than this, all but half as many go early.
/// So do its stubs, if it has more of those.
const ENTRIES_MAX: usize = 1000;
/// Dropping marks costs every node a write of the row, so it waits for this many marks and repeats.
pub(super) const CLUTTER_MIN: usize = 16;

const ROWS_AT_ONCE: usize = 2000;
/// A pass reads the whole index, and that must take only a small part of a core.
const REST_PER_PASS: u32 = 100;
const REST_MIN: Duration = Duration::from_secs(5);

/// The time from which a row with these `lost` values is kept as it is for 30 days. `None` if it always can be.
pub(super) fn untidy_since(columns: Columns, document: &Document, lost: &[&Cell]) -> Option<u64> {
    let of_entries = archivable(columns, document, lost).map(|(since, _)| since);
    let may_be_cluttered = document.rivals().len() >= lost.len() + CLUTTER_MIN;
    let mut of_clutter = may_be_cluttered
        .then(|| cluttered_since(columns, document))
        .flatten();
    if count_stubs(document) > ENTRIES_MAX {
        of_clutter = of_clutter.map(|since| since.saturating_sub(KEPT_MICROS));
    }
    of_entries.chain(of_clutter).min()
}

fn count_stubs(document: &Document) -> usize {
    let home = document.scope();
    let is_stub = |cell: &&Cell| cell.is_stub() && Some(cell.scope) == home;
    document.rivals().iter().filter(is_stub).count()
}

/// The time from which a cell's 30 days count. That is its own, unless it lies well before something that its writer had
/// seen: the row's insert, or the value that it replaced. Then it is that of the row's latest write.
fn kept_since(document: &Document, cell: &Cell) -> u64 {
    let (time, peak) = (cell.version.time, |cell: &Cell| cell.version.time.peak());
    let inserted = document.cell(ColumnId::LOCATION).map_or(0, peak);
    if inserted.max(time.peak()) - time.micros <= SLOWNESS_MAX_MICROS {
        return time.peak();
    }
    document
        .cells()
        .iter()
        .map(peak)
        .fold(time.peak(), u64::max)
}

/// The entries that may leave their row, in their order, each with the time from which its 30 days count.
///
/// Only a user's row can keep a large value or a tally.
fn archivable<'a, 'c>(
    columns: Columns<'a>,
    document: &'a Document,
    lost: &'a [&'c Cell],
) -> impl Iterator<Item = (u64, &'a [&'c Cell])> {
    let candidates = move || {
        let is_plain = |cell: &&Cell| BlobRef::decode(&cell.value).is_none() && !cell.is_tally();
        entries(lost).filter(move |it| it.iter().all(is_plain) && !columns.needs_review(it))
    };
    let count = (lost.len() > ENTRIES_MAX).then(|| candidates().count());
    let early = count
        .filter(|it| *it > ENTRIES_MAX)
        .map_or(0, |it| it - ENTRIES_MAX / 2);
    candidates().enumerate().map(move |(number, entry)| {
        let since = if number < early {
            EntryId::of(entry[0]).micros.saturating_sub(KEPT_MICROS)
        } else {
            let times = entry.iter().map(|cell| kept_since(document, cell));
            times.fold(0, u64::max)
        };
        (since, entry)
    })
}

/// The time by which a row had [`CLUTTER_MIN`] marks and idle repeats.
fn cluttered_since(columns: Columns, document: &Document) -> Option<u64> {
    let home = document.scope().filter(|_| document.is_visible())?;
    let mut times = Vec::new();
    for cell in document.rivals().iter().filter(|cell| cell.scope == home) {
        if cell.is_mark() || is_idle_repeat(columns, document, cell) {
            times.push(kept_since(document, cell));
        }
    }
    (times.len() >= CLUTTER_MIN).then(|| *times.select_nth_unstable(CLUTTER_MIN - 1).1)
}

fn is_idle_repeat(columns: Columns, document: &Document, cell: &Cell) -> bool {
    cell.role() == Some(Role::Repeat) && !cell.erased && !columns.differs(cell, document)
}

const NOTE_TAG: &[u8] = b"a";
/// Is followed by a [`Note`] of the lost values of a row that has vanished, since peers have collected its delete.
const VANISHED_TAG: &[u8] = b"v";

/// Says that some values have left a row for the archive. It follows [`NOTE_TAG`], in postcard's format.
#[derive(Serialize, Deserialize)]
struct Note {
    row: RowKey,
    /// A record of the row's key and location.
    outline: Vec<u8>,
    /// A record of the values.
    values: Vec<u8>,
}

/// Notes the values that leave a row for the archive as it goes from `old` to `new`.
#[inline]
pub(crate) fn note_archived(
    catalog: &Catalog,
    key: RowKey,
    old: &Document,
    new: &Document,
    out: &mut Derived,
) {
    let columns = || Columns::new(catalog, key.table.0);
    let archived = new.edits_archived_since(old);
    if !archived.is_empty() {
        note_values(NOTE_TAG, columns(), (key, old), archived, out);
    } else if !old.rivals().is_empty() && old.is_visible() && !new.has_root() {
        let lost = columns().lost(old);
        let values = archivable(columns(), old, &lost).flat_map(|(_, entry)| entry);
        note_values(
            VANISHED_TAG,
            columns(),
            (key, old),
            values.copied().collect(),
            out,
        );
    }
}

fn note_values(
    tag: &[u8],
    columns: Columns,
    (key, old): (RowKey, &Document),
    values: Vec<&Cell>,
    out: &mut Derived,
) {
    if values.is_empty() {
        return;
    }
    let encode = |cells: Vec<&Cell>| {
        let mut bytes = Vec::new();
        Document::from_cells(cells.into_iter().cloned().collect()).encode(&mut bytes);
        bytes
    };
    let mut outline = columns.key(old);
    outline.extend(old.location_cell());
    let note = Note {
        row: key,
        outline: encode(outline),
        values: encode(values),
    };
    out.note(&[tag, &to_bytes(&note)].concat());
}

/// Is followed by a row's key, and a record of what it has that can end archived values.
const ENDED_TAG: &[u8] = b"e";

/// Notes a row in which archived values may have been ended. It may be collected before the note is read.
#[inline]
pub(crate) fn note_ended(key: RowKey, old: &Document, new: &Document, out: &mut Derived) {
    let is_new_delete = || new.cell(ColumnId::DELETED) != old.cell(ColumnId::DELETED);
    let [before, after] = [old, new].map(|row| row.rivals().iter().filter(|it| it.is_stub()));
    if before.clone().next().is_none() && !(old.has_dropped_stubs() && is_new_delete()) {
        return;
    }
    let is_ended = |stub| new.has_ended_archived(stub);
    if !is_new_delete() && (before.clone().eq(after) || !before.clone().any(is_ended)) {
        return;
    }
    let mut cells = Vec::from_iter(new.cell(ColumnId::DELETED).cloned());
    for cell in new.proven_cells().filter(|cell| cell.edit.is_some()) {
        cells.push(Cell {
            value: CellValue::new(),
            ..cell.clone()
        });
    }
    note_cells(ENDED_TAG, key, cells, out);
}

/// Is followed by a row's key, and a record of some stubs.
const STUBS_TAG: &[u8] = b"z";

/// Notes the stubs that a row gains as it goes from `old` to `new`.
#[inline]
pub(crate) fn note_stubs(key: RowKey, old: &Document, new: &Document, out: &mut Derived) {
    let stubs = Vec::from_iter(new.stubs_since(old).cloned());
    if !stubs.is_empty() {
        note_cells(STUBS_TAG, key, stubs, out);
    }
}

fn note_cells(tag: &[u8], key: RowKey, cells: Vec<Cell>, out: &mut Derived) {
    let mut note = [tag, &key.to_bytes()].concat();
    Document::from_cells(cells).encode(&mut note);
    out.note(&note);
}

/// The cells that `pages` note under `tag`, each with their row.
fn noted_cells(pages: &[NotePage], tag: &[u8]) -> Result<Vec<(RowKey, Document)>> {
    let mut rows = Vec::new();
    for note in pages.iter().flat_map(NotePage::notes) {
        let parts = note.strip_prefix(tag);
        if let Some((key, record)) = parts.and_then(|it| it.split_at_checked(RowKey::LEN))
            && let Some(key) = RowKey::from_bytes(key)
        {
            rows.push((key, Document::decode(record).map_err(from_store)?));
        }
    }
    Ok(rows)
}

/// On a full depot, archives, judges and ends the values that `pages` note, unless that has been done.
pub(crate) fn archive_noted(store: &Store, pages: &[NotePage]) -> Result<()> {
    let stored = store.snapshot();
    if *stored.holdings() != ScopeSet::Everything {
        return Ok(());
    }
    let mut draft = new_draft(store, &stored);
    let due = (store.options().clock)().saturating_sub(KEPT_MICROS);
    for bytes in pages.iter().flat_map(NotePage::notes) {
        let vanished = bytes.strip_prefix(VANISHED_TAG);
        let bytes = vanished.or(bytes.strip_prefix(NOTE_TAG));
        let Some(note) = bytes.and_then(|it| postcard::from_bytes::<Note>(it).ok()) else {
            continue;
        };
        let outline = Document::decode(&note.outline).map_err(from_store)?;
        let values = Document::decode(&note.values).map_err(from_store)?;
        let mut lost = Vec::from_iter(values.all_cells());
        // The delete has ended the values that were still in the row, but none that had been archived by then.
        lost.retain(|cell| vanished.is_none() || cell.version.time.peak() <= due);
        lost.sort_unstable_by_key(|cell| EntryId::of(cell));
        for entry in entries(&lost) {
            archive::add(&stored, (note.row, &outline), entry, None, &mut draft)?;
        }
    }
    store.commit(draft).map_err(from_store)?;

    let stored = store.snapshot();
    let mut draft = new_draft(store, &stored);
    // They are not joined, since a stub that has been replaced still counts.
    let mut stubs = BTreeMap::<RowKey, Vec<Cell>>::new();
    for (key, noted) in noted_cells(pages, STUBS_TAG)? {
        stubs.entry(key).or_default().extend(noted.into_all_cells());
    }
    for (key, stubs) in stubs {
        archive::record(&stored, key, &stubs, &mut draft)?;
    }
    store.commit(draft).map_err(from_store)?;

    let stored = store.snapshot();
    let mut draft = new_draft(store, &stored);
    let mut rows = BTreeMap::<RowKey, Document>::new();
    for (key, noted) in noted_cells(pages, ENDED_TAG)? {
        rows.entry(key).or_default().join(noted);
    }
    for (key, row) in &rows {
        archive::end_outdated(&stored, (*key, row), &mut draft)?;
    }
    store.commit(draft).map(drop).map_err(from_store)
}

fn new_draft(store: &Store, stored: &Snapshot) -> WriteSet {
    let mut draft = store.draft(stored);
    draft.skip_gate();
    draft
}

/// Whether a restore of this depot from its latest backup would leave a full depot with these writes.
pub(crate) type OutlastRestore<'a> = &'a dyn Fn(&[Dependency]) -> Result<bool>;

/// Goes through the index again and again, a step at a time.
#[derive(Default)]
pub(crate) struct Tidier(Mutex<Pass>);

#[derive(Default)]
struct Pass {
    /// Where to go on, in the midst of a pass.
    next_row: Option<RowKey>,
    /// How long it has read the index.
    reading: Duration,
    rests_until: Option<Instant>,
    /// It changes only if the clock is set back, so that entries share their columns.
    archiver: Option<Archiver>,
}

impl Tidier {
    /// Tidies rows for up to `allowed`, if it is time. Its commits call for the next turn.
    pub fn take_turn(
        &self,
        store: &Store,
        interrupt: &Interrupt,
        outlast_restore: OutlastRestore,
        allowed: Duration,
    ) -> Result<()> {
        let (mut pass, began) = (self.0.lock(), Instant::now());
        loop {
            Self::step(&mut pass, store, interrupt, outlast_restore)?;
            if pass.next_row.is_none() || began.elapsed() >= allowed {
                return Ok(());
            }
        }
    }

    fn step(
        pass: &mut Pass,
        store: &Store,
        interrupt: &Interrupt,
        outlast_restore: OutlastRestore,
    ) -> Result<()> {
        let (began, stored) = (Instant::now(), store.snapshot());
        if *stored.holdings() != ScopeSet::Everything || pass.rests_until > Some(began) {
            return Ok(());
        }
        // By its own clock alone, a depot that is a month fast would take every entry from every node.
        let Some(now) = store.confirmed_time() else {
            pass.next_row = None;
            return Ok(());
        };
        let mut due = now.saturating_sub(KEPT_MICROS);
        let (mut rows, mut is_staggered) = (Vec::new(), false);
        // The archived values of a deleted row are kept for an undo, for as long as the row's own are.
        let history_start =
            now.saturating_sub(u64::from(store.options().history_days) * 24 * HOUR_MICROS);
        let mut expired = new_draft(store, &stored);
        for found in index::read(&stored, pass.next_row.take().map_or(Part::All, Part::From)) {
            interrupt.check()?;
            let (key, summary) = match found? {
                (key, Pointer::InRow(summary)) => (key, summary),
                (_, Pointer::Withdrawn(entry)) => {
                    if let Some(entry) = Archived::read(&stored, entry)? {
                        entry.end_if_row_was_deleted_by(history_start, &mut expired)?;
                    }
                    continue;
                }
                (_, Pointer::Archived(_)) => continue,
            };
            let since = summary.untidy_since.unwrap_or(u64::MAX);
            // The membership is read only once there is something to do.
            if since <= due && !std::mem::replace(&mut is_staggered, true) {
                due = due.saturating_sub(count_earlier_depots(store, &stored)? * STAGGER_MICROS);
            }
            if since > due {
                continue;
            }
            if rows.len() == ROWS_AT_ONCE {
                pass.next_row = Some(key);
                break;
            }
            rows.push(key);
        }
        pass.reading += began.elapsed();
        if !expired.scopes().is_empty() {
            store.commit(expired).map_err(from_store)?;
        }
        if pass.next_row.is_none() {
            let rest = std::mem::take(&mut pass.reading) * REST_PER_PASS;
            pass.rests_until = Some(
                began
                    + if rows.is_empty() {
                        rest
                    } else {
                        rest.max(REST_MIN)
                    },
            );
        }
        // They are asked about together, so one late arrival makes the others wait for the next backup too.
        if rows.is_empty() || !outlast_restore(&writes_to_archive(&stored, &rows, due)?)? {
            return Ok(());
        }
        let archiver = Archiver(pass.archiver.map_or(now, |it| it.0.min(now)));
        pass.archiver = Some(archiver);
        tidy(store, &stored, &rows, (due, now), archiver)
    }
}

/// The writes of the values that [`tidy`] would take out of `rows`.
fn writes_to_archive(stored: &Snapshot, rows: &[RowKey], due: u64) -> Result<Vec<Dependency>> {
    let mut writes = Vec::new();
    for (key, document) in rows.iter().zip(stored.documents(rows).map_err(from_store)?) {
        let document = document.map_err(from_store)?;
        let columns = Columns::new(catalog_of(stored), key.table.0);
        let lost = columns.lost(&document);
        for (_, entry) in archivable(columns, &document, &lost).filter(|(since, _)| *since <= due) {
            let write = |it: &&Cell| Dependency::at((it.scope, it.place.writer), it.place.position);
            writes.extend(entry.iter().map(write));
        }
    }
    Ok(writes)
}

/// How many full depots come before this one.
fn count_earlier_depots(store: &Store, stored: &Snapshot) -> Result<u64> {
    let members = Roster::new(stored).members().map_err(from_members)?;
    let depots = members
        .iter()
        .filter(|it| it.scopes == Scopes::Everything && it.shut_out.is_none());
    Ok(depots.filter(|it| it.node < store.node()).count() as u64)
}

/// Takes from `rows` what has been in them since the time `due`.
fn tidy(
    store: &Store,
    stored: &Snapshot,
    rows: &[RowKey],
    (due, now): (u64, u64),
    archiver: Archiver,
) -> Result<()> {
    let mut copies = new_draft(store, stored);
    // One commit for each scope, so that none depends on another.
    let mut ends = BTreeMap::<Option<ScopeId>, WriteSet>::new();
    let mut scopes_to_ask = BTreeSet::new();
    for (&key, document) in rows.iter().zip(stored.documents(rows).map_err(from_store)?) {
        let document = document.map_err(from_store)?;
        // Another depot may be moving it with all of its entries.
        if closing::table_if_closed(catalog_of(stored), key, &document).is_some() {
            continue;
        }
        let columns = Columns::new(catalog_of(stored), key.table.0);
        let draft = ends
            .entry(document.scope())
            .or_insert_with(|| new_draft(store, stored));
        let (lost, mut archived) = (columns.lost(&document), Vec::new());
        for (_, entry) in archivable(columns, &document, &lost).filter(|(since, _)| *since <= due) {
            archive::add(stored, (key, &document), entry, Some(archiver), &mut copies)?;
            archived.extend(entry);
        }
        draft
            .archive_edits(key, &document, &archived, archiver)
            .map_err(from_store)?;

        let (stubs, scope) = (
            count_stubs(&document),
            document.scope().unwrap_or(ScopeId::GLOBAL),
        );
        let wanted = if stubs > ENTRIES_MAX { now } else { due };
        let mut until = wanted;
        if stubs + archived.len() > 0 {
            until = until.min(stored.acknowledged_until(scope).map_err(from_store)?);
        }
        if until < wanted {
            scopes_to_ask.insert(scope);
        }
        if cluttered_since(columns, &document).is_some_and(|since| since <= until) {
            archive::end_outdated(stored, (key, &document), &mut copies)?;
            let is_old_repeat = |cell: &Cell| {
                kept_since(&document, cell) <= due && is_idle_repeat(columns, &document, cell)
            };
            draft
                .end_edits(key, &document, is_old_repeat)
                .map_err(from_store)?;
            // The stubs that go are upheld, and no other depot may be left to record that.
            draft.keep_notes();
            draft
                .drop_marks(key, &document, until)
                .map_err(from_store)?;
        }
    }
    for draft in std::iter::once(copies).chain(ends.into_values()) {
        store.commit(draft).map_err(from_store)?;
    }
    for scope in scopes_to_ask {
        store
            .ask_for_acknowledgements(scope, now)
            .map_err(from_store)?;
    }
    Ok(())
}
