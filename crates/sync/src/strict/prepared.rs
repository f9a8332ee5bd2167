//! Strict writers' prepared transactions on this node's disk, and the settling of those that are in
//! doubt.
//!
//! ```text
//! key                                                     value
//! doubt/ | writer: 32 | micros: 8 | author: 8 | part: 4   Rows
//! doubt/ | writer: 32 | micros: 8 | author: 8             Header | its author's nonce: 8, if that was sent. Once all parts are in
//! ```

use std::collections::{BTreeMap, BTreeSet};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_store::{
    BlobId, BlobRef, ColumnId, Dependency, Document, Dot, Item, Location, NodeId, Origin, ScopeId,
    ScopeSet, Snapshot, TableId, record_of_settling,
};
use siding_store::{HybridTimestamp, Version, WriterId};

use super::{Coordinator, Rows, blobs_in, interrupted, malformed};
use crate::authority::{IMPOSSIBLE_TIME, ceiling_for, may_write_everywhere};
use crate::blobs::{is_held, release_holds};
use crate::error::{Error, Result};
use crate::replica::Replica;
use crate::staging::moves::{self, Signers};

const DOUBT: &[u8] = b"doubt/";

/// A strict writer's transaction that is stored here, unseen, and whose outcome this node has not
/// heard.
#[derive(Clone, Debug)]
pub struct PreparedTransaction {
    /// The node that wrote it.
    pub writer: NodeId,
    /// Its version, which names it.
    pub id: Version,
    /// How many rows it writes.
    pub rows: u64,
    /// Whether its writer has come back without it, so that it is set aside and no longer in doubt.
    pub is_interrupted: bool,
    after: Vec<Dependency>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Header {
    pub rows: u64,
    /// What the transaction may have seen and this node may have lacked.
    pub after: Vec<Dependency>,
}

#[derive(Clone, Copy)]
pub(super) struct PreparedKey {
    pub writer: NodeId,
    pub id: Version,
}

impl PreparedKey {
    /// Also the prefix of the keys of its parts.
    pub(crate) fn header(self) -> Vec<u8> {
        let Version { time, author } = self.id;
        [
            DOUBT,
            &self.writer.0,
            &time.micros.to_be_bytes(),
            &author.0.to_be_bytes(),
        ]
        .concat()
    }

    pub(crate) fn part(self, number: u32) -> Vec<u8> {
        [&self.header()[..], &number.to_be_bytes()].concat()
    }

    /// The prepared transaction that a key belongs to, and whether the key is its header's.
    fn parse(key: &[u8]) -> siding_store::Result<(Self, bool)> {
        let parse = || {
            let (writer, rest) = key.strip_prefix(DOUBT)?.split_first_chunk()?;
            let (micros, rest) = rest.split_first_chunk()?;
            let (author, part) = rest.split_first_chunk()?;
            let time = HybridTimestamp::at(u64::from_be_bytes(*micros));
            let id = Version {
                time,
                author: WriterId(u64::from_be_bytes(*author)),
            };
            Some((
                Self {
                    writer: NodeId(*writer),
                    id,
                },
                part.is_empty(),
            ))
        };
        parse().ok_or_else(damaged)
    }
}

fn damaged() -> siding_store::Error {
    siding_store::Error::Damaged("the copy of a strict transaction cannot be read".to_owned())
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> siding_store::Result<T> {
    postcard::from_bytes(bytes).map_err(|_| damaged())
}

/// The origin of a stored transaction's author, if its writer has proved that.
fn origin(snapshot: &Snapshot, name: PreparedKey) -> Result<Option<Origin>> {
    let stored = snapshot.local(&name.header())?.unwrap_or_default();
    let (_, rest) = postcard::take_from_bytes::<Header>(&stored).map_err(|_| damaged())?;
    let origin = rest.first_chunk().map(|nonce| Origin {
        node: name.writer,
        nonce: u64::from_be_bytes(*nonce),
    });
    Ok(origin.filter(|it| it.writer() == name.id.author))
}

/// Whether `snapshot` has all that `needs` names.
pub(super) fn is_met(snapshot: &Snapshot, needs: &[Dependency]) -> Result<bool> {
    for dependency in needs {
        if snapshot
            .head(dependency.scope, dependency.writer)?
            .map_or(0, |head| head.position)
            < dependency.position
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The bytes of each of `writer`'s prepared transactions, whole or not.
pub(super) fn sizes(snapshot: &Snapshot, writer: NodeId) -> Result<BTreeMap<Version, u64>> {
    let (mut sizes, mut cursor) = (
        BTreeMap::new(),
        snapshot.locals(&[DOUBT, &writer.0].concat()),
    );
    while let Some((key, value)) = cursor.advance()? {
        let (name, is_header) = PreparedKey::parse(key)?;
        let size: &mut u64 = sizes.entry(name.id).or_default();
        *size = size.saturating_add(value.len() as u64);
        if !is_header {
            *size = size.saturating_add(blob_bytes(&decode(value)?));
        }
    }
    Ok(sizes)
}

/// The size that `rows` give for the large values that they refer to.
pub(super) fn blob_bytes(rows: &Rows) -> u64 {
    let mut bytes = 0u64;
    for (key, encoded) in rows {
        // A row that cannot be read is refused by `check_rows`.
        let change = Document::decode(encoded).unwrap_or_default();
        for cell in change.all_cells().filter(|cell| cell.blob(*key).is_some()) {
            let length = BlobRef::decode(&cell.value).map_or(0, |it| it.length);
            bytes = bytes.saturating_add(u64::from(length));
        }
    }
    bytes
}

/// The scopes that a stored transaction writes.
pub(super) fn scopes(snapshot: &Snapshot, name: PreparedKey) -> Result<BTreeSet<ScopeId>> {
    let (mut scopes, mut cursor) = (BTreeSet::new(), snapshot.locals(&name.header()));
    while let Some((key, value)) = cursor.advance()? {
        let (_, is_header) = PreparedKey::parse(key)?;
        if !is_header {
            for (_, change) in decode::<Rows>(value)? {
                scopes.extend(Document::decode(&change)?.scopes());
            }
        }
    }
    Ok(scopes)
}

/// Whether a prepared transaction may have been committed, and has something that `snapshot` lacks.
pub(super) fn is_worth_keeping(snapshot: &Snapshot, name: PreparedKey) -> Result<bool> {
    // One that was never whole here is on enough other peers if it was committed.
    if snapshot.local(&name.header())?.is_none() {
        return Ok(false);
    }
    let (mut parts, mut traces) = (snapshot.locals(&name.header()), Traces::default());
    parts.advance()?;
    while let Some((_, part)) = parts.advance()?.filter(|_| !traces.has_original) {
        for (key, change) in decode::<Rows>(part)? {
            traces.add(
                name.id,
                &snapshot.document(key)?,
                &Document::decode(&change)?,
            );
        }
    }
    Ok(traces.is_lacking() || !arrival(snapshot, name)?.to_come.is_empty())
}

/// How much of a prepared transaction has come by sync. After a `siding.release`, that can be some of its scopes.
struct Arrival {
    /// Whether one of its values is here. A part that only deletes has none.
    has_value: bool,
    /// The scopes in which its values have not come.
    to_come: BTreeSet<ScopeId>,
}

fn arrival(snapshot: &Snapshot, name: PreparedKey) -> Result<Arrival> {
    let (mut shown, mut lacking) = (BTreeSet::new(), BTreeSet::new());
    let mut parts = snapshot.locals(&name.header());
    parts.advance()?;
    while let Some((_, part)) = parts.advance()? {
        for (key, change) in decode::<Rows>(part)? {
            let (stored, change) = (snapshot.document(key)?, Document::decode(&change)?);
            let mut traces = Traces::default();
            traces.add(name.id, &stored, &change);
            if (stored.columns()).any(|cell| cell.version.transaction() == name.id) {
                // A row that it moved proves nothing of the scope that the row has left.
                shown.extend(change.scopes().filter(|&scope| {
                    stored.all_cells().any(|cell| {
                        cell.scope == scope
                            && cell.version.transaction() == name.id
                            && cell.column.is_user()
                            && !cell.is_mark()
                    })
                }));
            } else if traces.lacks_value {
                lacking.extend(change.scopes());
            }
        }
    }
    let mut to_come = BTreeSet::new();
    for &scope in lacking.difference(&shown) {
        let head = snapshot.head(scope, name.id.author)?;
        if snapshot.holdings().contains(scope) && !head.is_some_and(|it| it.covers(name.id)) {
            to_come.insert(scope);
        }
    }
    let has_value = !shown.is_empty();
    Ok(Arrival { has_value, to_come })
}

/// What a node's rows show of one transaction.
///
/// Another node can give the transaction's version to cells of its own, which may arrive first: marks, erasures, and the copies
/// that a move makes. So only a cell that its own writer has placed proves that it has come.
#[derive(Default)]
struct Traces {
    has_original: bool,
    /// Whether another node has placed one of its values, by a move or by settling it.
    has_copy: bool,
    lacks_value: bool,
    /// No column shows a mark or a repeat, so these seem to be lacking even once it is settled.
    seems_to_lack_other_cell: bool,
}

impl Traces {
    fn add(&mut self, id: Version, stored: &Document, change: &Document) {
        for cell in stored.all_cells() {
            if cell.version.transaction() == id {
                self.has_original |= cell.place.writer == id.author;
                self.has_copy |= !cell.is_mark() && !cell.erased;
            }
        }
        for cell in change.all_cells() {
            let known = stored.cell(cell.column);
            // A later write takes the place of no edit that it has not seen: an addition counts, and a loser is listed.
            let is_unseen_edit = cell.may_win() && cell.is_edit_with_value() && stored.lacks(cell);
            if is_unseen_edit || known.is_none_or(|known| known.version < cell.version) {
                self.lacks_value |= cell.may_win();
                self.seems_to_lack_other_cell |= !cell.may_win();
            }
        }
    }

    fn is_lacking(&self) -> bool {
        !self.has_original
            && (self.lacks_value || (self.seems_to_lack_other_cell && !self.has_copy))
    }
}

pub(super) fn remove(replica: &Replica, writer: NodeId, ids: &[Version]) -> Result<()> {
    if ids.is_empty() {
        return Ok(());
    }
    let store = &replica.store;
    let snapshot = store.snapshot();
    let mut write_set = store.draft(&snapshot);
    for &id in ids {
        interrupted::unmark(&snapshot, &mut write_set, PreparedKey { writer, id })?;
        let mut cursor = snapshot.locals(&PreparedKey { writer, id }.header());
        while let Some((key, _)) = cursor.advance()? {
            write_set.delete_local(key);
        }
    }
    let holders = Vec::from_iter(ids.iter().map(|&id| PreparedKey { writer, id }.header()));
    let blobs = release_holds(&snapshot, &mut write_set, &holders)?;
    store.commit(write_set)?;
    replica.blobs.abandon(&blobs);
    Ok(())
}

/// Refuses rows that `writer` could not have sent by sync. Settling commits them in this node's
/// name. Returns the large values that they refer to, but for the `awaited` attachments, and their scopes.
pub(super) fn check_rows(
    replica: &Replica,
    writer: NodeId,
    rows: &Rows,
    awaited: &BTreeSet<BlobId>,
) -> Result<(Vec<BlobId>, BTreeSet<ScopeId>)> {
    let (mut blobs, mut scopes) = (Vec::new(), BTreeSet::new());
    let mut signers = Signers::default();
    let (authority, fleet) = (&replica.authority, replica.store.fleet());
    let rights = authority
        .rights(&writer)
        .ok_or_else(|| malformed("its writer is unknown"))?;
    let ceiling = ceiling_for(may_write_everywhere(&**authority, &writer));
    for (key, encoded) in rows {
        let change = Document::decode(encoded).map_err(|_| malformed("a row cannot be read"))?;
        for (id, is_attachment) in blobs_in(*key, &change) {
            if !is_attachment || !awaited.contains(&id) {
                blobs.push(id);
            }
        }
        let cells = change.into_all_cells();
        for cell in &cells {
            if !rights.write.contains(cell.scope) {
                return Err(malformed("it writes outside its writer's scopes"));
            }
            scopes.insert(cell.scope);
            let is_located = !cell.column.is_location() || Location::decode(&cell.value).is_some();
            let is_signed = !key.table.is_catalog() || cell.verified_signer(fleet, *key).is_some();
            if cell.version.time.micros == 0 || !is_located || !is_signed {
                return Err(malformed(
                    "a cell lacks its time, its location or its signature",
                ));
            }
        }
        if !replica.store.is_under(ceiling, *key, &cells)? {
            return Err(malformed(IMPOSSIBLE_TIME));
        }
        let item = Item {
            key: *key,
            scope: ScopeId::GLOBAL,
            place: Dot::MIN,
            cells,
        };
        moves::check_signatures(&replica.store, &item)?;
        let snapshot = || replica.store.snapshot();
        if let Some((_, why)) = moves::find_late_mover(snapshot, &**authority, &writer, &item)? {
            return Err(Error::Forbidden(why));
        }
        signers.add(&item);
        if key.table.is_catalog() {
            // A writer whose rights this node has yet to hear of is turned away, and comes back
            // after it has synced.
            let verdict = authority
                .review(&[])
                .check_item(&item)
                .and_then(|()| authority.check_sender(&writer, &item));
            verdict.map_err(|why| malformed(&why))?;
        }
    }
    for (signer, scope) in signers.iter() {
        let verdict = authority.check_late_mover(&writer, signer, scope);
        verdict.map_err(|why| malformed(&why))?;
    }
    if !signers.is_empty() {
        signers
            .check(&*authority.review(&[]))
            .map_err(|why| malformed(&why))?;
    }
    Ok((blobs, scopes))
}

/// Whether a node with these scopes can have seen the row, and leaves it within them. The store
/// would ignore what does not, but the administrator should know that the prepared transaction is
/// forged.
fn stays_within(scopes: &ScopeSet, stored: &Document, change: &Document) -> bool {
    let locations = change
        .cells()
        .iter()
        .filter(|cell| cell.column.is_location());
    let mut destinations = locations.filter_map(|cell| Location::decode(&cell.value));
    // A deleted row is collected one scope at a time, so what is left of it does not say where it has been.
    (!stored.is_visible()
        || stored
            .cells()
            .iter()
            .any(|cell| scopes.contains(cell.scope)))
        && destinations.all(|location| scopes.contains(location.scope))
}

impl Coordinator {
    /// A prepared transaction is listed from the moment that it is whole, so those of a healthy
    /// writer pass through the list.
    pub fn prepared_transactions(&self) -> Result<Vec<PreparedTransaction>> {
        let mut transactions = self.stored_transactions()?;
        transactions.retain(|it| !it.is_interrupted);
        Ok(transactions)
    }

    /// The scopes that those write.
    pub fn scopes_in_doubt(&self) -> Result<BTreeSet<ScopeId>> {
        let (snapshot, mut all) = (self.replica.store.snapshot(), BTreeSet::new());
        for PreparedTransaction { writer, id, .. } in self.prepared_transactions()? {
            all.append(&mut scopes(&snapshot, PreparedKey { writer, id })?);
        }
        Ok(all)
    }

    /// Those that are prepared, and the interrupted ones.
    pub fn stored_transactions(&self) -> Result<Vec<PreparedTransaction>> {
        // Each with the number of its next part, or `None` once one is missing. The end of a
        // transaction on one connection removes the parts that have come on another, and the rest
        // can still follow there.
        let mut transactions = Vec::<(PreparedTransaction, Option<u32>)>::new();
        let snapshot = self.replica.store.snapshot();
        let mut cursor = snapshot.locals(DOUBT);
        while let Some((key, value)) = cursor.advance()? {
            let (name @ PreparedKey { writer, id }, is_header) = PreparedKey::parse(key)?;
            if is_header {
                let Header { rows, after } = decode(value)?;
                transactions.push((
                    PreparedTransaction {
                        writer,
                        id,
                        rows,
                        is_interrupted: interrupted::is_set_aside(&snapshot, name)?,
                        after,
                    },
                    Some(0),
                ));
            } else if let Some((_, next)) = transactions
                .last_mut()
                .filter(|(prepared, _)| (prepared.writer, prepared.id) == (writer, id))
            {
                *next = next
                    .filter(|number| key == name.part(*number))
                    .and_then(|number| number.checked_add(1));
            }
        }
        Ok(transactions
            .into_iter()
            .filter(|(_, next)| *next > Some(0))
            .map(|(prepared, _)| prepared)
            .collect())
    }

    /// Commits a prepared transaction in its writer's stead, or says why that cannot be done.
    /// `writable` are the writer's scopes.
    pub fn commit_prepared(
        &self,
        prepared: &PreparedTransaction,
        writable: &ScopeSet,
    ) -> Result<Result<(), &'static str>> {
        let (store, snapshot) = (&self.replica.store, self.replica.store.snapshot());
        if !is_met(&snapshot, &prepared.after)? {
            return Ok(Err(
                "this node lacks writes that came before it, so it never acknowledged it",
            ));
        }
        let (mut write_set, mut rows, mut would_revive) = (store.draft(&snapshot), 0, false);
        let name = PreparedKey {
            writer: prepared.writer,
            id: prepared.id,
        };
        let Arrival { has_value, to_come } = arrival(&snapshot, name)?;
        let to_come = has_value.then_some(to_come);
        if to_come.as_ref().is_some_and(BTreeSet::is_empty) {
            return Ok(Ok(()));
        }
        let (mut updated_scopes, author) = (BTreeSet::new(), origin(&snapshot, name)?);
        let mut parts = snapshot.locals(&name.header());
        parts.advance()?;
        while let Some((_, part)) = parts.advance()? {
            for (key, change) in decode::<Rows>(part)? {
                let mut change = Document::from_cells(Document::decode(&change)?.into_all_cells());
                rows += 1;
                if let Some(to_come) = &to_come
                    && !change.scopes().any(|scope| to_come.contains(&scope))
                {
                    continue;
                }
                let stored = snapshot.document(key)?;
                if let Some(root) = change.cell(ColumnId::LOCATION)
                    && !stored.has_root()
                    && let Some(head) = snapshot.head(root.scope, prepared.id.author)?
                {
                    would_revive |= head.may_have_collected(prepared.id);
                }
                if !stays_within(writable, &stored, &change) {
                    return Ok(Err(
                        "it reaches a row outside its writer's scopes, so it is forged",
                    ));
                }
                for (id, is_attachment) in blobs_in(key, &change) {
                    // An attachment that its writer lacked too has not been held.
                    if !store.blobs().has(&id) && (!is_attachment || is_held(&snapshot, id)?) {
                        return Ok(Err(
                            "this node lacks a large value of it, so it never acknowledged it",
                        ));
                    }
                }
                if !change.has_root() {
                    updated_scopes.extend(change.columns().map(|it| it.scope));
                }
                if let Some(author) = author.filter(|_| key.table >= TableId::FIRST_USER) {
                    snapshot.list_author(author, &stored, &mut change)?;
                }
                write_set.adopt(key, change)?;
            }
        }
        if rows != prepared.rows {
            return Ok(Err("this node lacks some of its rows"));
        }
        if would_revive {
            return Ok(Err(
                "it may have come already, and its rows have been deleted since",
            ));
        }
        updated_scopes.retain(|scope| snapshot.shown_scopes().contains(*scope));
        for scope in updated_scopes {
            let key = record_of_settling(scope, prepared.id);
            let (seen, nothing) = (snapshot.document(key)?, [(ColumnId::FIRST_USER, b""); 0]);
            write_set.update(key, &seen, Location::of(scope), nothing)?;
        }
        // The writer may well be one of this node's own required peers.
        write_set.skip_gate_to_settle();
        write_set.depend_on_everything();
        store.commit(write_set)?;
        Ok(Ok(()))
    }

    /// Removes the parts of transactions that never became whole. Nothing lists them, and their writer
    /// may never be back. It must be called before there is any connection, which could bring the rest.
    pub fn remove_unfinished(&self) -> Result<()> {
        let mut unfinished = BTreeMap::<NodeId, Vec<Version>>::new();
        let mut cursor = self.replica.store.snapshot().locals(DOUBT);
        let mut last = None;
        while let Some((key, _)) = cursor.advance()? {
            let (PreparedKey { writer, id }, is_header) = PreparedKey::parse(key)?;
            // A header comes before its parts.
            if last.replace((writer, id)) != Some((writer, id)) && !is_header {
                unfinished.entry(writer).or_default().push(id);
            }
        }
        for (writer, ids) in unfinished {
            remove(&self.replica, writer, &ids)?;
        }
        Ok(())
    }

    /// Forgets a prepared transaction without committing it.
    pub fn discard_prepared(&self, prepared: &PreparedTransaction) -> Result<()> {
        remove(&self.replica, prepared.writer, &[prepared.id])
    }
}

#[cfg(test)]
mod tests {
    use siding_store::{Cell, ColumnId, Dot, ScopeId};

    use super::*;

    /// STRICT-110.
    #[test]
    fn a_moves_copy_of_one_value_does_not_pass_for_the_whole_transaction() {
        let (author, mover) = (WriterId(1 << 20), WriterId(2 << 20));
        let version = |micros| Version {
            time: HybridTimestamp::at(micros),
            author,
        };
        let row = |micros, placer| {
            Document::from_cells(vec![Cell {
                scope: ScopeId(1),
                column: ColumnId::FIRST_USER,
                version: version(micros),
                place: Dot::new(placer, 1),
                erased: false,
                value: [7][..].into(),
                seal: None,
                edit: None,
            }])
        };
        let is_lacking = |stored: [Document; 2]| {
            let mut traces = Traces::default();
            for stored in &stored {
                traces.add(version(200), stored, &row(200, author));
            }
            traces.is_lacking()
        };
        assert!(is_lacking([row(200, mover), row(100, author)]));
        assert!(!is_lacking([row(200, mover), row(200, mover)]));
        assert!(!is_lacking([row(200, mover), row(300, author)]));
        assert!(!is_lacking([row(200, author), Document::default()]));
    }
}
