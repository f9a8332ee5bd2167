//! Taking late writes of a row to the row's successor. A full depot does that for each [claim](super::claims).
//!
//! The cells keep their versions and their edits, so they merge as if the row had not moved, and two depots that both
//! forward one make the same write. What their author has since written to the successor is
//! [a series of its own](crate::derive::overtaken::Editors), so neither ends the other.
//!
//! **What ends a value goes only with the write that ended it.** An update's marks come from its author's
//! [account](super::accounts), and a delete's from its own digests. The reverse holds too: if a delete has erased a claimed
//! write on its way, it is applied, whoever made it. Otherwise that write would be neither in the row nor listed.
//!
//! The writes are listed under the old id meanwhile. Forwarding leaves a sign in the successor, and that ends the entries.
//! An author that lacks the successor's scope would then have no copy. So its claim and its cells stay until the
//! forwarded writes are safe, and a depot that is restored before that gets both again.

use std::collections::{BTreeMap, BTreeSet};

use siding_members::{Member, Roster};
use siding_store::{
    Cell, ColumnId, Dependency, Document, Edit, Role, RowKey, ScopeId, SeenWrites, Snapshot, Store,
    Version, WriteSet,
};
use siding_values::Result;

use super::accounts::{Account, is_clients_delete};
use super::claims::{self, Accounts, Claim};
use super::destinations::{self, Destination};
use crate::derive::catalog_of;
use crate::derive::overtaken::{CLAIMS, FORWARDED};
use crate::errors::{from_members, from_store};
use crate::schema::scopes;

/// Tells whether these lanes are on two depots, or on one and in its backup.
pub(crate) type AreSafe<'a> = &'a dyn Fn(&[Dependency]) -> Result<bool>;

/// For a full depot: forwards what is claimed, and ends the claims that are done. Doing so twice does no harm.
pub(crate) fn tend_claims(store: &Store, are_safe: AreSafe) -> Result<()> {
    let stored = store.snapshot();
    let records = stored.rows(CLAIMS).documents();
    for record in records {
        let (key, record) = record.map_err(from_store)?;
        let claim = Claim::read(stored.fleet(), &record);
        let author = claim
            .as_ref()
            .map(|it| Roster::new(&stored).member(it.author));
        let author = author.transpose().map_err(from_members)?.flatten();
        let Some((claim, author)) = claim.zip(author) else {
            commit(store, |_, draft| {
                draft.delete(key, &record, &[]).map_err(from_store)
            })?;
            continue;
        };
        let accounts = Accounts::read(stored.fleet(), claim.author, &record);
        commit(store, |now, draft| {
            forward_claim(now, (&claim, accounts.as_ref()), &author, draft)
        })?;
        // This is a commit of its own, so that no node waits for the other's scopes.
        commit(store, |now, draft| {
            let successors = signed_successors(now, &claim)?;
            let only_here = writes_only_here(&successors, &author);
            let is_safe = only_here.is_empty() || are_safe(&only_here)?;
            for (key, row) in &successors {
                let may_erase_all = is_safe && !only_here.is_empty();
                end_entries_of(now, (*key, row), may_erase_all, draft)?;
            }
            if is_safe {
                draft.delete(key, &record, &[]).map_err(from_store)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn commit(store: &Store, write: impl FnOnce(&Snapshot, &mut WriteSet) -> Result<()>) -> Result<()> {
    let now = store.snapshot();
    let mut draft = store.draft(&now);
    draft.skip_gate();
    write(&now, &mut draft)?;
    store.commit(draft).map(drop).map_err(from_store)
}

fn forward_claim(
    stored: &Snapshot,
    (claim, accounts): (&Claim, Option<&Accounts>),
    author: &Member,
    draft: &mut WriteSet,
) -> Result<()> {
    let mut forward_row = |old_key: RowKey, to: Destination| {
        let account = accounts.and_then(|it| it.rows.get(&old_key));
        forward(stored, author, (&claim.rows[&old_key], account), to, draft)
    };
    let mut others = Vec::new();
    for &old_key in claim.rows.keys() {
        if let Some(to) = destinations::stored_successor(stored, old_key)? {
            forward_row(old_key, to)?;
        } else {
            others.push(old_key);
        }
    }
    for (old_key, to) in destinations::collected_successors(stored, &others)? {
        forward_row(old_key, to)?;
    }
    Ok(())
}

/// The successors of the claim's rows that have been forwarded something, which may have deleted them.
fn signed_successors(stored: &Snapshot, claim: &Claim) -> Result<Vec<(RowKey, Document)>> {
    let mut rows = Vec::new();
    for old_key in claim.rows.keys() {
        match stored.visible_successor(*old_key).map_err(from_store)? {
            Some(key) => rows.push((key, stored.document(key).map_err(from_store)?)),
            None => rows.extend(destinations::last_graves(stored, *old_key)?),
        }
    }
    rows.retain(|(_, row)| row.cell(FORWARDED).is_some());
    Ok(rows)
}

/// Where the forwarded writes are of which `author` gets no copy.
fn writes_only_here(successors: &[(RowKey, Document)], author: &Member) -> Vec<Dependency> {
    let mut last = BTreeMap::new();
    for cell in successors.iter().flat_map(|(_, row)| row.proven_cells()) {
        // The sign stays where it is if a later write has been forwarded already, so it does not stand for the others.
        let is_copy = cell.place.writer != cell.version.author;
        if is_copy && !author.holdings.contains(cell.scope) {
            let position = last.entry((cell.scope, cell.place.writer)).or_default();
            *position = cell.place.position.max(*position);
        }
    }
    let lanes = last.into_iter();
    Vec::from_iter(lanes.map(|(lane, position)| Dependency::at(lane, position)))
}

/// Writes what is claimed of one row to its successor, from wherever it is listed, as far as `author` has the right.
fn forward(
    stored: &Snapshot,
    author: &Member,
    (hashes, account): (&BTreeSet<u128>, Option<&Account>),
    to: Destination,
    draft: &mut WriteSet,
) -> Result<()> {
    let mut graves = stored.graves_under_other_ids(to.key).map_err(from_store)?;
    // Two depots may have taken the row to different scopes. The delete of that duplicate is no late write.
    graves.retain(|(key, grave)| {
        grave.scope() == Some(ScopeId::GLOBAL) || !destinations::may_be_last(*key, grave)
    });
    let (mut old, mut claimed, mut blobs) = (Vec::new(), Vec::new(), Vec::new());
    for (old_key, grave) in &graves {
        for cell in grave.proven_cells().filter(|it| is_clients_write(it)) {
            old.push(cell);
            if hashes.contains(&claims::hash(cell)) {
                claimed.push(cell);
                blobs.extend(cell.blob(*old_key).filter(|_| is_listed_value(cell)));
            }
        }
    }
    let deletes = Vec::from_iter(old.iter().copied().filter(|it| is_clients_delete(it)));
    let account = match account {
        Some(account) => account,
        None => &Account::inferred(&claimed, !deletes.is_empty()),
    };
    let is_delete_open = graves.iter().any(|(_, grave)| has_open_delete(grave));
    let is_delete_due =
        account.has_deleted || (is_delete_open && account.has_lost_an_edit(&old, &to.row));
    let deletes = if is_delete_due { deletes } else { Vec::new() };
    let mut values = claimed;
    values.retain(|it| is_listed_value(it));
    // A collected row would list them without its key, so they stay where they are.
    if !to.row.has_root() {
        (values, blobs) = (Vec::new(), Vec::new());
    }
    let needs_delete = account.has_deleted || !to.row.has_root();
    if (needs_delete && deletes.is_empty()) || !may_write(stored, author, &to, &values) {
        return Ok(());
    }

    let files = stored.blob_store();
    let _pins = Vec::from_iter(blobs.iter().map(|(blob, _)| files.pin(*blob)));
    // An attachment's bytes may follow its cell. Those of any other value must go with it.
    if (blobs.iter()).any(|(blob, is_attachment)| !is_attachment && !files.has(blob)) {
        return Ok(());
    }
    let writes = Writes {
        values,
        deletes,
        account,
    };
    let change = writes.change_for(&to, &old, &stored.schema().key_columns(to.key.table));
    if change.all_cells().all(|cell| !to.row.lacks(cell)) {
        return Ok(());
    }
    for (blob, _) in blobs.iter().filter(|(blob, _)| files.has(blob)) {
        draft.copy_blob(*blob, to.key).map_err(from_store)?;
    }
    draft.adopt(to.key, change).map_err(from_store)
}

/// Whether a client has deleted the old row, and nobody has dismissed that.
fn has_open_delete(grave: &Document) -> bool {
    let is_unmarked = grave.cell(ColumnId::YIELDED).is_none();
    grave.has_unseen_delete() || (is_unmarked && grave.deleters().next().is_some())
}

/// What is to be forwarded of one row.
struct Writes<'a> {
    values: Vec<&'a Cell>,
    deletes: Vec<&'a Cell>,
    account: &'a Account,
}

impl Writes<'_> {
    /// These writes in the scope of `to`, with all that they have ended there or among the `old` rows' cells.
    fn change_for(&self, to: &Destination, old: &[&Cell], keep: &[ColumnId]) -> Document {
        let scope = to.scope;
        let copy = |cell: &Cell| Cell {
            scope,
            ..cell.clone()
        };
        let mut cells = Vec::from_iter(self.values.iter().map(|it| copy(it)));
        // The join makes a beaten delete of all but the latest.
        cells.extend(self.deletes.iter().map(|it| Cell {
            column: ColumnId::DELETED,
            ..copy(it)
        }));
        let mut row = to.row.clone();
        row.join(Document::from_cells(cells.clone()));

        let own_delete = to.row.cell(ColumnId::DELETED);
        let was_seen = |cell: &Cell| {
            let mut deletes = self.deletes.iter().copied().chain(own_delete);
            deletes.any(|it| SeenWrites::of(&it.value).contains_source_of(cell))
        };
        let is_of_delete = |cell: &Cell| {
            let transaction = cell.version.transaction();
            (self.deletes.iter()).any(|it| it.version.transaction() == transaction)
        };
        let is_deleting = !self.deletes.is_empty();
        let mut ended = Vec::new();
        let standing = row.standing_edits().into_iter().filter(|it| !it.is_mark());
        let living = row.columns().chain(standing).filter(|it| !it.erased);
        for cell in living.chain(old.iter().copied().filter(|it| it.column.is_user())) {
            let is_deleted = if cell.is_mark() {
                is_of_delete(cell)
            } else {
                was_seen(cell) && (is_deleting || !cell.erased)
            };
            if !is_deleted && !self.account.has_ended(cell) {
                continue;
            }
            ended.push(cell);
            // As any delete does, it erases the winners and marks the other edits.
            let shown = row.cell(cell.column);
            let wins = shown.is_none_or(|it| it.version <= cell.version);
            let stays_erased = cell.erased && !cell.is_tally();
            if row.is_deleted() && cell.may_win() && (wins || stays_erased) {
                cells.push(cell.erasure(scope, keep));
            } else {
                cells.extend(mark_of(cell, scope));
            }
        }

        let mut writes = [&self.deletes, &self.values, &ended].into_iter();
        let last = writes.find_map(|cells| cells.iter().max_by_key(|it| it.version));
        cells.extend(last.map(|last| Cell {
            column: FORWARDED,
            erased: true,
            value: Default::default(),
            edit: None,
            ..copy(last)
        }));
        Document::from_cells(cells)
    }
}

/// What ends the edit `cell` in `scope`. It takes the time of its commit, since the row may have dropped older marks.
fn mark_of(cell: &Cell, scope: ScopeId) -> Option<Cell> {
    let edit = Edit {
        role: Role::Mark,
        away_in: None,
        ..cell.edit?
    };
    Some(Cell {
        scope,
        version: Version::PENDING,
        erased: false,
        value: Default::default(),
        edit: Some(edit),
        ..cell.clone()
    })
}

fn is_clients_write(cell: &Cell) -> bool {
    match cell.column {
        ColumnId::SUCCESSOR | ColumnId::YIELDED | FORWARDED => false,
        column => column.is_user() || is_clients_delete(cell),
    }
}

/// A holder of the row's scope could make these writes anyway. Any other member may make them if it has had the row, but
/// not choose its scope: it could then fetch every row that was ever on all nodes, with an old copy of its folder.
fn may_write(stored: &Snapshot, author: &Member, to: &Destination, values: &[&Cell]) -> bool {
    let Some(table) = catalog_of(stored).table(to.key.table.0) else {
        return false;
    };
    if author.shut_out.is_some() || to.scope == ScopeId::LOCAL {
        return false;
    }
    let decides_scope = |cell: &&Cell| {
        let mut deciding = scopes::deciding_columns(table).iter();
        let is_of_column = |at: &usize| {
            let column = &table.columns[*at];
            let mut cells = column.storage.history.cells(column.oid);
            column.generated.is_some() || cells.any(|(it, _)| it == cell.column)
        };
        cell.may_win() && deciding.any(is_of_column)
    };
    let has_had_row = author.joined_at < to.moved_by.time.micros;
    author.holdings.contains(to.scope) || (has_had_row && !values.iter().any(decides_scope))
}

/// Ends the entries whose writes have been forwarded, for the row `key` or for the one that it was listed for.
pub(crate) fn end_entries(
    stored: &Snapshot,
    key: RowKey,
    row: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    if !row.is_deleted() || destinations::may_be_last(key, row) {
        return end_entries_of(stored, (key, row), false, draft);
    } else if !key.row.is_born_in(ScopeId::DEPOTS) {
        return Ok(());
    }
    // Each batch of late writes is listed under a further id, so the successor's may lie any number of steps back.
    let mut earlier = key;
    loop {
        if let Some(found) = stored.visible_successor(earlier).map_err(from_store)? {
            let row = stored.document(found).map_err(from_store)?;
            return end_entries_of(stored, (found, &row), false, draft);
        }
        earlier.row = earlier.row.after_steps(u32::MAX).born_in(ScopeId::DEPOTS);
        if stored.document(earlier).map_err(from_store)?.is_empty() {
            break;
        }
    }
    for (found, row) in destinations::last_graves(stored, key)? {
        end_entries_of(stored, (found, &row), false, draft)?;
    }
    Ok(())
}

/// Ends the entries that the row `key` has under other ids, as far as their writes have reached it. Unless those are
/// known to be safe there, it leaves every author a copy.
fn end_entries_of(
    stored: &Snapshot,
    (key, row): (RowKey, &Document),
    is_safe: bool,
    draft: &mut WriteSet,
) -> Result<()> {
    let (Some(_), Some(scope)) = (row.cell(FORWARDED), row.scope()) else {
        return Ok(());
    };
    let has_come = |cell: &Cell| {
        // A mark has the version of the update that it came with.
        let is_same =
            |it: &Cell| (it.column, it.version) == (cell.column, cell.version) && !it.is_mark();
        let is_beaten = |winner: &Cell| cell.edit.is_none() && winner.version > cell.version;
        row.proven_cells().any(is_same)
            || row.has_ended(cell)
            || row.cell(cell.column).is_some_and(is_beaten)
    };
    for (old_key, mut grave) in stored.graves_under_other_ids(key).map_err(from_store)? {
        if grave.has_unseen_delete() && !row.is_deleted() {
            continue;
        }
        let mut staying = BTreeSet::new();
        for cell in grave.proven_cells() {
            if is_listed_value(cell)
                && (!has_come(cell)
                    || !is_safe && is_authors_only_copy(stored, &grave, cell, scope)?)
            {
                staying.insert(claims::hash(cell));
            }
        }
        grave.retain(|cell| !staying.contains(&claims::hash(cell)));
        if grave.has_unseen_delete() || grave.proven_cells().any(is_listed_value) {
            let keep = stored.schema().key_columns(key.table);
            draft.delete(old_key, &grave, &keep).map_err(from_store)?;
        }
    }
    Ok(())
}

fn is_listed_value(cell: &Cell) -> bool {
    cell.column.is_user() && !cell.erased && !cell.is_mark()
}

/// Whether to erase `cell` would leave its author with no copy, since that lacks the successor's `scope`.
fn is_authors_only_copy(
    stored: &Snapshot,
    grave: &Document,
    cell: &Cell,
    scope: ScopeId,
) -> Result<bool> {
    if cell.scope != ScopeId::GLOBAL {
        return Ok(false);
    }
    let Some(node) = stored.written_by(grave, cell).map_err(from_store)? else {
        return Ok(true);
    };
    let author = Roster::new(stored).member(node).map_err(from_members)?;
    Ok(author.is_none_or(|it| !it.holdings.contains(scope)))
}
