//! From a chunk to items. No input panics, or takes more memory or time than the limits of a chunk allow.

use std::borrow::Cow;
use std::io::Read;
use std::sync::Arc;

use siding_store::{
    Cell, CellSignature, CellValue, ColumnId, Dot, Edit, Item, Location, NodeId, RowId, RowKey,
    ScopeId, Signature, TableId, Version, WriterId,
};
use siding_values::cell::{View, hash_of_key, write_conversion};

use super::coder::Decoder;
use super::flat::{
    self, Entry, Kind, Layout, NOTE_BYTES, Pools, SEAL_BYTES, Slot, Stamp, Transaction,
};
use super::items::Walk;
use super::{FIRST_BYTE, MAX_ITEMS, MAX_VALUE_BYTES, NONSENSE, TOO_LARGE, earlier};
use crate::error::{Error, Result};
use crate::proto::codec::ByteReader;

/// Hands each item to `accept`, in the order in which they were pushed.
pub(crate) fn decode(bytes: &[u8], mut accept: impl FnMut(Item) -> Result<()>) -> Result<()> {
    let mut reader = ByteReader::new(bytes);
    if reader.byte()? != FIRST_BYTE {
        return earlier::decode(bytes, accept);
    }
    let mut walk = Walk::new(Pools::default());
    walk.pools.strings.bytes = decompress(&mut reader)?.into_owned();
    walk.texts.packed_bytes = walk.pools.strings.bytes.len();
    let coder = &mut Decoder::new(reader.bytes()?);
    reader.finish()?;

    // A reader is given these only because a writer is given the real ones.
    let no_lane = ((ScopeId::GLOBAL, WriterId::MIN), 0);
    let no_transaction = Transaction {
        version: Version::PENDING,
        items: 0,
    };
    let no_entry = Entry {
        position: 0,
        table: 0,
        kind: Kind::Insert,
        row: RowId(0),
    };

    let mut tables = walk.tables(coder, &[]).ok_or(NONSENSE)?;
    let (mut slots, mut assembler, mut items_left) = (Vec::new(), Assembler::default(), MAX_ITEMS);
    for _ in 0..walk.count(coder, MAX_ITEMS, 0).ok_or(NONSENSE)? {
        let ((scope, writer), transactions) = walk.lane(coder, no_lane).ok_or(NONSENSE)?;
        for _ in 0..transactions {
            let Transaction { version, items } =
                walk.transaction(coder, no_transaction).ok_or(NONSENSE)?;
            items_left = items_left
                .checked_sub(items)
                .ok_or(Error::Malformed("it holds too many rows"))?;
            for _ in 0..items {
                slots.clear();
                walk.pools.links.clear();
                let Some(entry) = walk.item(coder, &mut tables, no_entry, &mut slots) else {
                    return Err(NONSENSE);
                };
                let mut item = Item {
                    key: RowKey::new(TableId(tables[entry.table].id), entry.row),
                    scope,
                    place: Dot::new(writer, entry.position),
                    cells: Vec::with_capacity(slots.len()),
                };
                assembler.fill(&mut item, version, &slots, &walk.pools)?;
                accept(item)?;
            }
        }
    }
    Ok(())
}

/// `| the length when decompressed, or 0 if it is not compressed | bytes: sized |`
pub(super) fn decompress<'a>(reader: &mut ByteReader<'a>) -> Result<Cow<'a, [u8]>> {
    const BAD: Error = Error::Malformed("it is badly compressed");
    let (length, bytes) = (reader.narrow::<usize>()?, reader.bytes()?);
    if length == 0 {
        return Ok(bytes.into());
    }
    if length > MAX_VALUE_BYTES {
        return Err(TOO_LARGE);
    }
    let mut plain = Vec::with_capacity(length);
    zstd::Decoder::with_buffer(bytes)?
        .take(length as u64 + 1)
        .read_to_end(&mut plain)
        .or(Err(BAD))?;
    if plain.len() == length {
        Ok(plain.into())
    } else {
        Err(BAD)
    }
}

/// Makes cells of slots.
#[derive(Default)]
struct Assembler {
    value_bytes: usize,
}

impl Assembler {
    fn fill(
        &mut self,
        item: &mut Item,
        newest: Version,
        slots: &[Slot],
        pools: &Pools,
    ) -> Result<()> {
        let (scope, place) = (item.scope, item.place);
        item.cells.extend(slots.iter().map(|slot| Cell {
            scope,
            column: ColumnId(slot.column),
            version: newest,
            place,
            erased: slot.stamp.has(Stamp::IS_ERASED),
            value: CellValue::new(),
            seal: None,
            edit: None,
        }));
        let mut refers_to_others = false;
        for (cell, slot) in item.cells.iter_mut().zip(slots) {
            if slot.stamp.has_details() {
                self.fill_details(cell, slot, pools)?;
            }
            let tag = slot.form.tag();
            cell.value = match slot.form.layout() {
                _ if slot.stamp.has(Stamp::IS_EMPTY) => continue,
                Layout::Note | Layout::Digests => {
                    refers_to_others = true;
                    continue;
                }
                Layout::Home | Layout::Child => {
                    let link = (slot.form.layout() == Layout::Child)
                        .then(|| pools.links[slot.value as usize]);
                    let parent = link.map(|link| RowKey::new(TableId(link.target), link.row));
                    cell.value = Location { scope, parent }.encode();
                    continue;
                }
                Layout::Tag => short_value([tag], 1),
                Layout::Integer => {
                    let (bytes, length) = View::integer_cell(tag, slot.value);
                    short_value(bytes, length)
                }
                Layout::String | Layout::Uuid => tagged(tag, pools.strings.get(slot.value as u32)),
            };
            if let conversion @ Some(_) = slot.form.conversion() {
                let mut front = Vec::new();
                write_conversion(conversion, &mut front);
                cell.value.insert_from_slice(0, &front);
            }
            self.spend(cell.value.len())?;
        }
        if refers_to_others {
            self.fill_references(&mut item.cells, slots, pools)?;
        }
        Ok(())
    }

    /// All that a cell says of its write, if that is not just its transaction's version.
    #[inline(always)]
    fn fill_details(&mut self, cell: &mut Cell, slot: &Slot, pools: &Pools) -> Result<()> {
        if slot.stamp.has(Stamp::IS_OLDER) {
            cell.version = pools.versions[slot.older as usize];
        }
        if let Some(kind) = slot.stamp.edit_kind() {
            let author = match slot.stamp.has(Stamp::HAS_AUTHOR) {
                true => pools.authors[slot.author as usize],
                false => cell.version.author,
            };
            let Some(edit) = Edit::of_kind(kind, author) else {
                return Err(NONSENSE);
            };
            let (first, last) = (slot.first, slot.last);
            cell.edit = Some(Edit {
                first,
                last,
                ..edit
            });
        }
        if slot.stamp.has(Stamp::IS_SEALED) {
            self.spend(SEAL_BYTES)?;
            cell.seal = Some(read_seal(pools.strings.get(slot.seal))?);
        }
        Ok(())
    }

    /// The values that follow from the item's other cells.
    fn fill_references(&mut self, cells: &mut [Cell], slots: &[Slot], pools: &Pools) -> Result<()> {
        for (index, slot) in slots.iter().enumerate() {
            cells[index].value = match slot.form.layout() {
                Layout::Digests => {
                    // This bounds the time too.
                    self.spend(cells.len())?;
                    flat::digests(cells.iter().filter(|it| it.erased).map(|it| it.version))
                }
                Layout::Note => {
                    let link = pools.links[slot.value as usize];
                    let key = cells
                        .get(cells.partition_point(|it| it.column.0 < link.target))
                        .ok_or(NONSENSE)?;
                    self.spend(key.value.len())?;
                    let mut note = [0; NOTE_BYTES];
                    let (row, hash) = note.split_at_mut(size_of::<RowId>());
                    row.copy_from_slice(&link.row.0.to_be_bytes());
                    hash.copy_from_slice(&hash_of_key(&[&key.value]));
                    short_value(note, NOTE_BYTES)
                }
                _ => continue,
            };
        }
        Ok(())
    }

    #[inline]
    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.value_bytes += bytes;
        if self.value_bytes > MAX_VALUE_BYTES {
            Err(TOO_LARGE)
        } else {
            Ok(())
        }
    }
}

/// The first `length` of `bytes`. It is made with copies of a fixed size, which are not calls.
#[inline(always)]
fn short_value<const N: usize>(bytes: [u8; N], length: usize) -> CellValue {
    let mut buffer = [0; _];
    buffer[..N].copy_from_slice(&bytes);
    CellValue::from_buf_and_len(buffer, length)
}

/// The cell of a [`View::Bytes`].
#[inline(always)]
fn tagged(tag: u8, payload: &[u8]) -> CellValue {
    let mut buffer = [tag; _];
    if let Some(rest) = buffer.get_mut(1..=payload.len()) {
        rest.copy_from_slice(payload);
        return CellValue::from_buf_and_len(buffer, 1 + payload.len());
    }
    let mut bytes = Vec::with_capacity(1 + payload.len());
    View::Bytes(tag, payload).write(&mut bytes);
    CellValue::from_vec(bytes)
}

pub(super) fn read_signature(reader: &mut ByteReader) -> Result<Arc<CellSignature>> {
    Ok(Arc::new(CellSignature {
        signer: NodeId(reader.array()?),
        signature: Signature::from_bytes(reader.array()?),
    }))
}

fn read_seal(bytes: &[u8]) -> Result<Arc<CellSignature>> {
    read_signature(&mut ByteReader::new(bytes))
}
