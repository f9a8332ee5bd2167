//! A node's signed word that certain late writes of moved rows are its own.
//!
//! A move does not wait for a restored or cloned node, so such a node may write a row under an id that it has left.
//! Every tablet can write that id, and cells are not signed, so no depot may apply such a write as it comes. Once the
//! author has heard of the move it *claims* its writes, and a full depot then applies them (`forwarding.rs`).
//!
//! A claim has only hashes of the cells, and an [`Account`] of each row. So every value that a depot forwards has passed
//! the checks of sync. 0.6.0 writes no accounts and reads none, and goes by the hashes of marks and deletes instead.
//!
//! ```text
//! a note:     | 'w' | table: 4 | row id: 16 | a document that has the writes |
//! a record:   | Claim | Accounts |     in a column each, in postcard's encoding
//! ```

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, ColumnId, Document, FleetId, Location, NodeId, Result, RowId, RowKey, ScopeId, Signature,
    Snapshot, Store, Version, WriterId,
};

use super::accounts::Account;
use super::rescue::decode;
use crate::derive::catalog_of;
use crate::derive::overtaken::{CLAIMS, OVERTAKEN};
use crate::schema::catalog::ScopeRule;

/// A later format takes another column.
const RECORD: ColumnId = ColumnId::FIRST_USER;
const ACCOUNTS: ColumnId = ColumnId(RECORD.0 + 1);
const ROWS_IN_A_RECORD: usize = 1 << 10;

/// By the rows' old keys.
type CellHashes = BTreeMap<RowKey, BTreeSet<u128>>;

#[derive(Serialize, Deserialize)]
pub(super) struct Claim {
    pub author: NodeId,
    pub rows: CellHashes,
    signature: Signature,
}

impl Claim {
    /// The claim in `record`, if its author has signed it.
    pub fn read(fleet: FleetId, record: &Document) -> Option<Self> {
        let claim: Self = postcard::from_bytes(record.value(RECORD)?).ok()?;
        let message = signed_message(fleet, &claim.rows);
        claim
            .signature
            .is_by(claim.author, &message)
            .then_some(claim)
    }
}

/// By the rows' old keys.
#[derive(Serialize, Deserialize)]
pub(super) struct Accounts {
    pub rows: BTreeMap<RowKey, Account>,
    signature: Signature,
}

impl Accounts {
    /// Those in `record`, if it has any that `author` has signed.
    pub fn read(fleet: FleetId, author: NodeId, record: &Document) -> Option<Self> {
        let accounts: Self = postcard::from_bytes(record.value(ACCOUNTS)?).ok()?;
        let message = Self::signed_message(fleet, &accounts.rows);
        let is_authentic = accounts.signature.is_by(author, &message);
        is_authentic.then_some(accounts)
    }

    fn signed_message(fleet: FleetId, rows: &BTreeMap<RowKey, Account>) -> Vec<u8> {
        postcard::to_stdvec(&("accounts of late writes", fleet, rows)).expect("numbers serialise")
    }
}

fn signed_message(fleet: FleetId, rows: &CellHashes) -> Vec<u8> {
    postcard::to_stdvec(&("claim of late writes", fleet, rows)).expect("numbers serialise")
}

/// Tells a write from all others of its row. It is the same in a copy.
pub(super) fn hash(cell: &Cell) -> u128 {
    let mut name = [&cell.column.0.to_be_bytes()[..], &cell.version.to_bytes()].concat();
    name.push(u8::from(cell.erased));
    if let Some(edit) = cell.edit {
        edit.encode(WriterId::MIN, &mut name);
    }
    RowId::named(&[&name, &cell.value]).0
}

/// Claims this node's writes in those of the `notes` that are of overtaken rows. Doing so twice does no harm.
pub(crate) fn claim_own_writes<'a>(
    store: &Store,
    notes: impl Iterator<Item = &'a [u8]>,
) -> Result<()> {
    let stored = store.snapshot();
    let mut rows = BTreeMap::<RowKey, (BTreeSet<u128>, Account)>::new();
    for (key, row) in notes.filter_map(|note| decode(OVERTAKEN, note)) {
        let row = Document::decode(row)?;
        let own = own_writes(&stored, store.node(), &row)?;
        let account = Account::of(&stored, store.node(), &row)?;
        if !(own.is_empty() && account.is_empty()) && may_have_successor(&stored, key)? {
            let (hashes, whole) = rows.entry(key).or_default();
            hashes.extend(own);
            whole.extend(account);
        }
    }
    if rows.is_empty() {
        return Ok(());
    }

    let mut draft = store.draft(&stored);
    draft.skip_gate();
    // A claim must not arrive before its cells.
    draft.depend_on_everything();
    while !rows.is_empty() {
        let first_rows = std::iter::from_fn(|| rows.pop_first()).take(ROWS_IN_A_RECORD);
        let (rows, accounts) = first_rows
            .map(|(key, (hashes, account))| ((key, hashes), (key, account)))
            .unzip();
        let claim = Claim {
            author: store.node(),
            signature: store.key().sign(&signed_message(store.fleet(), &rows)),
            rows,
        };
        let message = Accounts::signed_message(store.fleet(), &accounts);
        let accounts = Accounts {
            signature: store.key().sign(&message),
            rows: accounts,
        };
        let key = RowKey::new(CLAIMS, store.new_row_id(CLAIMS, ScopeId::GLOBAL));
        let claim = postcard::to_stdvec(&claim).expect("numbers serialise");
        let accounts = postcard::to_stdvec(&accounts).expect("numbers serialise");
        draft.insert(
            key,
            Location::GLOBAL,
            [(RECORD, claim), (ACCOUNTS, accounts)],
        )?;
    }
    store.commit(draft).map(drop)
}

/// False if the row was simply deleted, as far as this node can tell.
fn may_have_successor(stored: &Snapshot, key: RowKey) -> Result<bool> {
    match catalog_of(stored).table(key.table.0) {
        None => Ok(false),
        Some(table) if table.scope != ScopeRule::Global => Ok(true),
        Some(_) => Ok(stored.visible_successor(key)?.is_some()),
    }
}

/// The hashes of what `node` has written to `row` since its insert.
fn own_writes(stored: &Snapshot, node: NodeId, row: &Document) -> Result<Vec<u128>> {
    let delete = row.cell(ColumnId::DELETED);
    let own_delete = match delete.filter(|it| it.version > Version::YIELDING) {
        Some(delete) if stored.is_local_write(node, row, delete)? => Some(delete),
        _ => None,
    };
    let insert = row.cell(ColumnId::LOCATION).map(|root| root.version);
    let mut own = Vec::from_iter(own_delete.map(hash));
    for cell in row.all_cells() {
        // An update that its author has deleted since still beats the values that it replaced.
        let is_update = cell.column.is_user()
            && Some(cell.version) != insert
            && (!cell.erased || own_delete.is_some());
        if is_update && stored.is_local_write(node, row, cell)? {
            own.push(hash(cell));
        }
    }
    Ok(own)
}
