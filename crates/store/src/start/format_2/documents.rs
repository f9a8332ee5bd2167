//! Translating one document of format 2.
//!
//! ```text
//!                    format 2                              today
//! a row's id         start: 32, secret: 64, counter: 32    the secret is cut to 40 bits, to make room for a birthmark
//! a time             an era and the microseconds           an era is a floor beyond every clock
//! a drag's rank      versions of 20 bytes                  of 32
//! a delete's digest  the time xor the author               `Version::digest`
//! a member's column  a kind of four bits, and a hash       of five
//! ```
//!
//! Two of these need something that a node may lack: the row of a parent, and the version behind a digest. It then
//! writes zeros. Where another node knew more, repair finds the difference, and the greater value wins as in any tie.

use std::collections::HashMap;
use std::sync::Arc;

use siding_crdt::bytes::Reader;
use siding_crdt::document::format_2::{column_of_member, time_in_era};
use siding_crdt::provenance::{is_forged, unsigned_link};
use siding_crdt::{
    Cell, CellSignature, CellValue, ColumnId, Document, Dot, Location, NodeId, RowId, RowKey,
    ScopeId, Signature, TableId, Version, WriterId,
};
use siding_disk::{Error, Result};
use smallvec::SmallVec;

use super::DatabaseOfFormat2;

const PARENTS_REMEMBERED: usize = 1 << 18;

/// Reads a stored document. Only its times are translated yet.
///
/// ```text
/// | stamps: varint | bytes of stamps: varint | stamp ... | cell ... |
///
/// stamp: | flags: 1 | scope: 8 | writer: 8 | position: varint | micros: 8 | [era: varint] | [author: 8] |
/// cell:  | column: varint | stamp's index << 2 | sealed << 1 | erased: varint | length: varint | value | [seal: 96] |
/// ```
pub(super) fn decode(bytes: &[u8]) -> Result<Document> {
    let cells = decode_cells(Reader(bytes)).ok_or_else(|| Error::damaged("a row"))?;
    Ok(Document::from_cells(cells))
}

fn decode_cells(mut reader: Reader) -> Option<Vec<Cell>> {
    const ERASED: u64 = 1;
    const SEALED: u64 = 2;
    let (count, mut table) = (reader.varint()?, Reader(reader.sized()?));
    let stamps = (0..count).map(|_| decode_stamp(&mut table));
    let stamps = stamps.collect::<Option<SmallVec<[_; 4]>>>()?;
    let mut cells = Vec::with_capacity(16);
    while !reader.is_empty() {
        let (column, tag) = (reader.varint()?.try_into().ok()?, reader.varint()?);
        let &(scope, place, version) = stamps.get(usize::try_from(tag >> 2).ok()?)?;
        let (value, mut seal) = (CellValue::from_slice(reader.sized()?), None);
        if tag & SEALED != 0 {
            seal = Some(Arc::new(CellSignature {
                signer: NodeId(reader.array()?),
                signature: Signature::from_bytes(reader.array()?),
            }));
        }
        cells.push(Cell {
            scope,
            column: ColumnId(column),
            version,
            place,
            erased: tag & ERASED != 0,
            value,
            seal,
            edit: None,
        });
    }
    Some(cells)
}

fn decode_stamp(reader: &mut Reader) -> Option<(ScopeId, Dot, Version)> {
    const HAS_ERA: u8 = 1;
    const HAS_AUTHOR: u8 = 2;
    let ([flags], scope) = (reader.array()?, ScopeId(reader.u64()?));
    let place = Dot::new(WriterId(reader.u64()?), reader.varint()?);
    let (micros, mut era, mut author) = (reader.u64()?, 0, place.writer);
    if flags & HAS_ERA != 0 {
        era = reader.varint()?.try_into().ok()?;
    }
    if flags & HAS_AUTHOR != 0 {
        author = WriterId(reader.u64()?);
    }
    let time = time_in_era(era, micros);
    Some((scope, place, Version { time, author }))
}

/// What a child's location needs to know of a parent that is here.
struct Parent {
    birthplace: ScopeId,
    fragments: SmallVec<[ScopeId; 2]>,
}

pub(super) struct Translator<'a> {
    database: &'a DatabaseOfFormat2,
    /// By their old keys.
    parents: HashMap<RowKey, Option<Parent>>,
}

impl<'a> Translator<'a> {
    pub(super) fn new(database: &'a DatabaseOfFormat2) -> Self {
        Self {
            database,
            parents: HashMap::new(),
        }
    }

    /// The key and the document that a stored row has today.
    pub(super) fn row(&mut self, key: RowKey, row: Document) -> Result<(RowKey, Document)> {
        let has_location = row.location().is_some();
        let (new_key, mut row) = self.translate(key, row, Document::EMPTY)?;
        disown_replaced_root(&mut row);
        // The merge would hide or drop such cells without a word.
        row.review_fragments(new_key);
        if (has_location && row.has_unproven_cells())
            || row.all_cells().any(|it| is_forged(new_key, it))
        {
            let (table, row) = (key.table.0, key.row);
            let problem =
                format!("the moves of row {row:?} in the table with OID {table} cannot be proven");
            return Err(Error::NotUpgradable(problem));
        }
        Ok((new_key, row))
    }

    /// The same for one transaction's change to a row, which has not been merged.
    pub(super) fn change(
        &mut self,
        key: RowKey,
        mut change: Document,
    ) -> Result<(RowKey, Document)> {
        let stored = self.stored(key)?;
        // The merge used to write the links of a move, and now expects them.
        if let Some((from, to)) = stored.scope().zip(change.location())
            && from != to.scope
        {
            change.join_cell(unsigned_link(from, to.scope));
            change.join_cell(unsigned_link(to.scope, from));
        }
        self.translate(key, change, &stored)
    }

    fn stored(&self, key: RowKey) -> Result<Document> {
        let bytes = self.database.row(key)?;
        bytes.map_or(Ok(Document::default()), |bytes| decode(&bytes))
    }

    fn translate(
        &mut self,
        key: RowKey,
        mut row: Document,
        rest: &Document,
    ) -> Result<(RowKey, Document)> {
        let birthplace = birthplace(rest).or(birthplace(&row));
        for index in 0..row.cells().len() {
            let cell = &row.cells()[index];
            let value = match cell.column {
                ColumnId::LOCATION | ColumnId::RELOCATION => self.location(cell)?,
                // The value of a signed cell must stay.
                ColumnId::DELETED | ColumnId::ROOTLESS if !key.table.is_catalog() => {
                    digests(&cell.value, [&row, rest])
                }
                _ => continue,
            };
            row.cells_mut()[index].value = value;
        }
        if key.table.is_catalog() && !key.table.is_schema() {
            row = with_columns_of_today(row)?;
        }
        Ok((new_key(key, birthplace), row))
    }

    fn location(&mut self, cell: &Cell) -> Result<CellValue> {
        let damaged = || Error::damaged("a row's location");
        let location = Location::decode(&cell.value).ok_or_else(damaged)?;
        let Some(parent) = location.parent else {
            return Ok(cell.value.clone());
        };
        // To look into other fragments than the cell's own would make nodes differ by the scopes that they hold.
        let birthplace = match self.parent(parent)? {
            Some(found) if found.fragments.contains(&cell.scope) => Some(found.birthplace),
            // It has been collected, so it had never moved.
            _ if location.scope == cell.scope => Some(location.scope),
            // This is a copy. The original names the parent in full, and beats it.
            _ => None,
        };
        let parent = Some(new_key(parent, birthplace));
        let rank = rank(Reader(&cell.value[RowKey::LEN..])).ok_or_else(damaged)?;
        Ok(Location { parent, ..location }.encode_ranked(&rank))
    }

    fn parent(&mut self, key: RowKey) -> Result<Option<&Parent>> {
        if !self.parents.contains_key(&key) {
            if self.parents.len() >= PARENTS_REMEMBERED {
                self.parents.clear();
            }
            let row = self.stored(key)?;
            let parent = birthplace(&row).map(|birthplace| Parent {
                birthplace,
                fragments: row.scopes().collect(),
            });
            self.parents.insert(key, parent);
        }
        Ok(self.parents[&key].as_ref())
    }
}

/// A move copies the insert's location, so a row that lacks it is late writes in the scope where it was collected.
fn birthplace(row: &Document) -> Option<ScopeId> {
    let root = row.value(ColumnId::LOCATION).and_then(Location::decode);
    root.map(|root| root.scope)
        .or(row.cells().first().map(|cell| cell.scope))
}

/// A move back to a first fragment that 0.1.0 had forgotten wrote the root again, beside the move's link. It must have no author,
/// like [today's](crate::moves::forwarding::forgotten_root), or a peer that has yet to get it would take it for collected.
fn disown_replaced_root(row: &mut Document) {
    let Some(index) = row.cells().iter().position(Cell::is_adopted_root) else {
        return;
    };
    let root = &row.cells()[index];
    let is_its_move = |cell: &Cell| cell.column.is_link() && cell.place == root.place;
    if row.fragment(root.scope).iter().any(is_its_move) {
        row.cells_mut()[index].version.author = WriterId::MIN;
    }
}

fn new_key(old: RowKey, birthplace: Option<ScopeId>) -> RowKey {
    if old.table < TableId::FIRST_USER {
        return old;
    }
    let (start_and_secret, counter) = (old.row.0 >> 32, old.row.0 as u32);
    let without_birthmark = start_and_secret / RowId::STEP * RowId::STEP;
    let row = RowId::from_parts(without_birthmark, counter | RowId::OF_FORMAT_2);
    RowKey::new(old.table, birthplace.map_or(row, |it| row.born_in(it)))
}

/// `old` is `| (1 | era: 4 | micros: 8 | author: 8)* | 0 |`.
fn rank(mut old: Reader) -> Option<Vec<u8>> {
    let mut rank = Vec::new();
    while old.array()? == [1] {
        let time = time_in_era(u32::from_be_bytes(old.array()?), old.u64()?);
        let author = WriterId(old.u64()?);
        rank.push(1);
        rank.extend(Version { time, author }.to_bytes());
    }
    Some(rank)
}

/// A delete leaves the versions of what it erases, so most digests can be traced to one.
fn digests(old: &[u8], row: [&Document; 2]) -> CellValue {
    let cells = row.iter().flat_map(|part| part.cells());
    let versions = cells.filter(|it| it.column.is_user()).map(|it| it.version);
    let candidates = versions.clone().chain(versions.flat_map(Version::sources));
    let candidates = Vec::from_iter(candidates);
    let mut new = CellValue::new();
    for digest in old.as_chunks().0 {
        let is_meant =
            |it: &&Version| (it.time.micros ^ it.author.0) as u32 == u32::from_be_bytes(*digest);
        let version = candidates.iter().find(is_meant);
        new.extend(version.map_or([0; 4], |version| version.digest()));
    }
    new
}

fn with_columns_of_today(member: Document) -> Result<Document> {
    let mut cells = member.into_cells();
    for cell in &mut cells {
        cell.column = column_of_member(cell.column);
    }
    if !cells.is_sorted_by(|one, next| one.column < next.column) {
        let problem = "two statements about one member would share a column";
        return Err(Error::NotUpgradable(problem.to_owned()));
    }
    Ok(Document::from_cells(cells))
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUTHOR: WriterId = WriterId(7);
    const MOVER: WriterId = WriterId(8);

    fn author_of_root(root_place: Dot, link_place: Dot) -> WriterId {
        let mut link = unsigned_link(ScopeId(1), ScopeId(2));
        link.place = link_place;
        let mut root = Cell {
            column: ColumnId::LOCATION,
            value: Location::of(ScopeId(1)).encode(),
            place: root_place,
            ..link.clone()
        };
        root.version.author = AUTHOR;
        let mut row = Document::from_cells(vec![root, link]);
        disown_replaced_root(&mut row);
        row.cell(ColumnId::LOCATION).unwrap().version.author
    }

    #[test]
    fn only_a_root_that_a_move_wrote_again_loses_its_author() {
        let [insert, settling, moving] =
            [(AUTHOR, 1), (MOVER, 1), (MOVER, 2)].map(|(writer, at)| Dot::new(writer, at));
        assert_eq!(author_of_root(moving, moving), WriterId::MIN);
        assert_eq!(author_of_root(insert, moving), AUTHOR);
        assert_eq!(author_of_root(settling, moving), AUTHOR);
    }
}
