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
use super::flat::{self, Entry, Kind, Layout, Pools, SEAL_BYTES, Slot, Stamp, Transaction};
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

    walk.tables(coder, &[]).ok_or(NONSENSE)?;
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
                let entry = walk.item(coder, no_entry, &mut slots).ok_or(NONSENSE)?;
                let mut item = Item {
                    key: RowKey::new(TableId(walk.table_id(entry.table)), entry.row),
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
    buffer: Vec<u8>,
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
        let mut refers_to_others = false;
        for slot in slots {
            let version = match slot.stamp.has(Stamp::IS_OLDER) {
                true => pools.versions[slot.older as usize],
                false => newest,
            };
            let mut edit = None;
            if let Some(kind) = slot.stamp.edit_kind() {
                let author = match slot.stamp.has(Stamp::HAS_AUTHOR) {
                    true => pools.authors[slot.author as usize],
                    false => version.author,
                };
                let (first, last) = (slot.first, slot.last);
                edit = Some(Edit {
                    first,
                    last,
                    ..Edit::of_kind(kind, author).ok_or(NONSENSE)?
                });
            }
            let seal = slot
                .stamp
                .has(Stamp::IS_SEALED)
                .then(|| read_seal(pools.strings.get(slot.seal)));
            self.spend(seal.as_ref().map_or(0, |_| SEAL_BYTES))?;
            refers_to_others |= matches!(slot.form.layout(), Layout::Note | Layout::Digests);
            item.cells.push(Cell {
                scope: item.scope,
                column: ColumnId(slot.column),
                version,
                place: item.place,
                erased: slot.stamp.has(Stamp::IS_ERASED),
                value: self.value(slot, item.scope, pools)?,
                seal: seal.transpose()?,
                edit,
            });
        }
        if refers_to_others {
            self.fill_references(&mut item.cells, slots, pools)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn value(&mut self, slot: &Slot, scope: ScopeId, pools: &Pools) -> Result<CellValue> {
        let tag = slot.form.tag();
        let view = match slot.form.layout() {
            _ if slot.stamp.has(Stamp::IS_EMPTY) => return Ok(CellValue::new()),
            Layout::Note | Layout::Digests => return Ok(CellValue::new()),
            Layout::Home => return Ok(Location::of(scope).encode()),
            Layout::Child => {
                let link = pools.links[slot.value as usize];
                let parent = Some(RowKey::new(TableId(link.target), link.row));
                return Ok(Location { scope, parent }.encode());
            }
            Layout::Tag => View::Tag(tag),
            Layout::Integer => View::Integer(tag, slot.value),
            Layout::String | Layout::Uuid => View::Bytes(tag, pools.strings.get(slot.value as u32)),
        };
        self.buffer.clear();
        write_conversion(slot.form.conversion(), &mut self.buffer);
        view.write(&mut self.buffer);
        self.spend(self.buffer.len())?;
        Ok(CellValue::from_slice(&self.buffer))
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
                    let mut value = CellValue::from_slice(&link.row.0.to_be_bytes());
                    value.extend_from_slice(&hash_of_key(&[&key.value]));
                    value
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

pub(super) fn read_signature(reader: &mut ByteReader) -> Result<Arc<CellSignature>> {
    Ok(Arc::new(CellSignature {
        signer: NodeId(reader.array()?),
        signature: Signature::from_bytes(reader.array()?),
    }))
}

fn read_seal(bytes: &[u8]) -> Result<Arc<CellSignature>> {
    read_signature(&mut ByteReader::new(bytes))
}
