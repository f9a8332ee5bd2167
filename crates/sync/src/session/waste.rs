//! Telling a step that would mostly send values which later steps overwrite or delete.
//!
//! A step is an earlier snapshot, so it has the cells that were replaced since. That is about a tenth of an ordinary week. But forms
//! that are edited all week would cross again in every step. A backlog passes such a cut over, and so sends at most twice what is left.

use siding_store::{Cuts, Dot, Item, Snapshot};

use crate::error::Result;
use crate::proto::manifest::Span;

/// Less than this is not worth a longer wait for the step.
const NOTABLE_BYTES: u64 = 16 << 10;
/// About what an item takes besides its values.
const ITEM_BYTES: u64 = 8;
/// A step of fewer rows has no notable waste.
const NOTABLE_ROWS: u64 = NOTABLE_BYTES / 256;

/// Whether the `spans` of the `cut`, which have so many `rows` of positions and bulk, have more that `snapshot` has replaced than
/// that it still has.
pub(crate) fn is_mostly_replaced(
    snapshot: &Snapshot,
    (cuts, cut): (&Cuts, u64),
    spans: &[Span],
    rows: u64,
) -> Result<bool> {
    if rows < NOTABLE_ROWS {
        return Ok(false);
    }
    let dots = |span: &Span| Dot::new(span.lane.1, span.from + 1)..=Dot::new(span.lane.1, span.to);
    // These counts are stored, and settle it for most steps.
    let mut live_items = 0u64;
    for span in spans {
        live_items = live_items.saturating_add(snapshot.estimate_items(span.lane.0, dots(span))?);
    }
    if live_items >= rows / 2 {
        return Ok(false);
    }

    let mut replaced = 0;
    for span in spans {
        for item in cuts.kept_items(cut, span.lane, (span.from, span.to)) {
            replaced += bytes_of(&item?);
        }
    }
    if replaced < NOTABLE_BYTES {
        return Ok(false);
    }
    let mut live = 0;
    for item in spans
        .iter()
        .flat_map(|it| snapshot.items(it.lane.0, dots(it)))
    {
        live += bytes_of(&item?);
        if live >= replaced {
            return Ok(false);
        }
    }
    Ok(true)
}

/// An ordinary large value goes with its row.
fn bytes_of(item: &Item) -> u64 {
    let values = item.cells.iter().map(|cell| match cell.blob(item.key) {
        Some((id, false)) => u64::from(id.length),
        _ => cell.value.len() as u64,
    });
    ITEM_BYTES + values.sum::<u64>()
}
