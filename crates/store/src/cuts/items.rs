//! Reading items as an earlier snapshot had them: the live cells, joined with those that were kept.

use std::collections::BTreeSet;
use std::iter::Peekable;

use siding_crdt::{BlobId, Document, Dot, Item, RowKey, Seq};
use siding_disk::Result;

use crate::cuts::{Cuts, HEAD, KEPT, damaged, split_kept_key, split_key};
use crate::keys::Lane;
use crate::read::snapshot::Snapshot;

impl Cuts {
    /// The items at the positions `after + 1..=through`, as the cut `sequence` has them. It must cover those, and they must be
    /// beyond the base. With a `sequence` of 0, each has all cells that were ever at its dot.
    pub fn items(
        &self,
        sequence: u64,
        lane @ (scope, writer): Lane,
        (after, through): (Seq, Seq),
    ) -> impl Iterator<Item = Result<Item>> + Send + use<> {
        let dots = Dot::new(writer, after + 1)..=Dot::new(writer, through);
        let mut live = self.snapshot.items(scope, dots).peekable();
        let mut kept = self.kept_items(sequence, lane, (after, through)).peekable();
        std::iter::from_fn(move || next_joined(&mut live, &mut kept).transpose())
    }

    /// The same with only the cells that have been replaced since. An item may come in several parts.
    pub fn kept_items(
        &self,
        sequence: u64,
        lane @ (scope, writer): Lane,
        (after, through): (Seq, Seq),
    ) -> impl Iterator<Item = Result<Item>> + Send + use<> {
        let decode = move |key: &[u8], value: &[u8]| {
            let (position, last_had_by) = split_kept_key(key)?;
            if last_had_by < sequence {
                return Ok(None);
            }
            let (row, cells) = value.split_at_checked(RowKey::LEN).ok_or_else(damaged)?;
            Ok(Some(Item {
                key: RowKey::from_bytes(row).ok_or_else(damaged)?,
                scope,
                place: Dot::new(writer, position),
                cells: Document::decode(cells)?.into_all_cells(),
            }))
        };
        let kept = self.scan(KEPT, lane, after, through).decoded(decode);
        kept.filter_map(Result::transpose)
    }
}

impl Snapshot {
    /// The blobs that a cut refers to although their cells have been replaced since. It reads every kept cell.
    pub fn blobs_of_cuts(&self) -> Result<BTreeSet<BlobId>> {
        let mut blobs = BTreeSet::new();
        let Some(generation) = self.generation()? else {
            return Ok(blobs);
        };
        let mut kept = self.scan_prefix(&generation.prefix(KEPT), 0);
        while let Some((key, value)) = kept.advance()? {
            let (lane, (position, last_had_by)) = (split_key(key)?.0, split_kept_key(key)?);
            let mut heads = generation.scan(self, (HEAD, lane), (position - 1, Seq::MAX));
            let Some((_, head)) = heads.advance()? else {
                continue;
            };
            let (first_cut, _) = postcard::take_from_bytes::<u64>(head).map_err(|_| damaged())?;
            if last_had_by < first_cut {
                continue;
            }
            let (row, cells) = value.split_at_checked(RowKey::LEN).ok_or_else(damaged)?;
            let row = RowKey::from_bytes(row).ok_or_else(damaged)?;
            for cell in Document::decode(cells)?.all_cells() {
                blobs.extend(cell.blob(row).map(|(id, _)| id));
            }
        }
        Ok(blobs)
    }
}

/// All that the two have at their next dot. `kept` can have several parts of one item.
fn next_joined(
    live: &mut Peekable<impl Iterator<Item = Result<Item>>>,
    kept: &mut Peekable<impl Iterator<Item = Result<Item>>>,
) -> Result<Option<Item>> {
    let is_kept_first = match (live.peek(), kept.peek()) {
        (Some(Ok(live)), Some(Ok(kept))) => kept.place < live.place,
        (_, Some(Err(_))) | (None, _) => true,
        (Some(_), _) => false,
    };
    let first = if is_kept_first {
        kept.next()
    } else {
        live.next()
    };
    let Some(mut item) = first.transpose()? else {
        return Ok(None);
    };
    let (place, count) = (item.place, item.cells.len());
    while let Some(part) = kept.next_if(|it| it.as_ref().map_or(true, |it| it.place == place)) {
        let mut part = part?;
        // A thief can have put another row at the dot for a while (`item_room.rs`).
        if part.key == item.key {
            item.cells.append(&mut part.cells);
        }
    }
    if item.cells.len() > count {
        item.cells = Document::from_cells(item.cells).into_all_cells();
    }
    Ok(Some(item))
}
