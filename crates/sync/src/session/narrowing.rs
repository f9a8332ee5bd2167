//! Cutting a staged batch down to the scopes that a peer holds, so that it can be passed on.
//!
//! Two regional depots overlap, and each holds back a batch that also has a region which the other
//! lacks. A snapshot without some of its scopes is what any node with fewer scopes is sent, so the
//! spans, heads, live sets and rows of those scopes are simply left out. So are the rows outside one [piece](super::pieces).

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use siding_store::{BlobId, Head, LiveSet, ScopeSet};

use crate::error::{Error, Result};
use crate::proto::chunk::{Builder, Encoding};
use crate::proto::frame::{Frame, LiveSetPiece, NO_ROWS};
use crate::proto::manifest::{Cursor, Manifest};
use crate::session::pieces;

/// Where `cursor` of the `whole` batch is once only the spans in `scopes` are left.
pub(super) fn narrow_cursor(whole: &Manifest, scopes: &ScopeSet, cursor: Cursor) -> Cursor {
    let before = whole.spans.iter().take(cursor.span);
    let current = whole.spans.get(cursor.span);
    let is_kept = current.is_some_and(|span| scopes.contains(span.lane.0));
    Cursor {
        span: before.filter(|span| scopes.contains(span.lane.0)).count(),
        positions: if is_kept { cursor.positions } else { 0 },
    }
}

/// Turns the frames of one batch into those of the narrower one, in order.
pub(super) struct Narrowing {
    whole: Arc<Manifest>,
    scopes: ScopeSet,
    /// Where the piece begins in the batch that is left with only those.
    start: Cursor,
    /// How far the whole batch has been read, and how far the narrower one has been written.
    read: Cursor,
    written: Cursor,
    /// The start of a live set whose scope cannot be told yet.
    live_set_start: Vec<u8>,
    /// Whether the live set that goes on in the next frame is kept, once that is known.
    keeps_live_set: Option<bool>,
    /// The heads of the spans that are yet to be begun.
    heads: VecDeque<Head>,
}

/// What is left of one frame.
#[derive(Default)]
pub(super) struct Narrowed {
    pub frames: VecDeque<Bytes>,
    /// The ordinary large values that their rows refer to.
    pub blobs: Vec<BlobId>,
    /// Whether the narrower batch ends with them.
    pub is_last: bool,
}

impl Narrowing {
    pub(super) fn new(whole: Arc<Manifest>, scopes: ScopeSet, start: Cursor) -> Self {
        Self {
            whole,
            scopes,
            start,
            read: Cursor::default(),
            written: Cursor::default(),
            live_set_start: Vec::new(),
            keeps_live_set: None,
            heads: VecDeque::new(),
        }
    }

    /// `narrow` is the manifest that the peer was sent.
    pub(super) fn next(&mut self, narrow: &Manifest, frame: Frame) -> Result<Narrowed> {
        let end = frame.reach.unwrap_or(self.whole.end());
        for (span, head) in self.whole.begun_between(self.read, end).zip(frame.heads) {
            if narrow
                .find(span.lane)
                .is_some_and(|index| narrow.spans[index].len() > 0)
            {
                self.heads.push_back(head);
            }
        }
        self.read = end;

        let mut narrowed = Narrowed::default();
        for piece in frame.live_sets {
            if let Some(bytes) = self.kept_part(piece) {
                let pieces = [LiveSetPiece {
                    bytes: &bytes,
                    ..piece
                }];
                let frame = Frame::encode(None, &pieces, Some(self.written), &[], NO_ROWS);
                narrowed.frames.push_back(frame);
            }
        }
        let end = narrow_cursor(&self.whole, &self.scopes, end);
        if end < self.start {
            return Ok(narrowed);
        }
        let stop = narrow.passed_on.as_ref().and_then(|it| it.reach);
        let end = pieces::within(end, self.start).min(stop.unwrap_or(narrow.end()));
        let mut builder = Builder::default();
        if !frame.chunk.is_empty() {
            frame.encoding.decode(frame.chunk, |item| {
                let Some(index) = narrow.find((item.scope, item.place.writer)) else {
                    return Ok(());
                };
                let part = narrow.part_before(index, end);
                if item.place.position <= part.from || part.to < item.place.position {
                    return Ok(());
                }
                // The batch's maker may have packed its chunks more tightly than this node does.
                if builder.len() > 0 && !builder.has_room_for(&item) {
                    let before = narrow.cursor_at(index, item.place.position - 1);
                    let full = std::mem::take(&mut builder);
                    narrowed.frames.push_back(self.write(narrow, before, full)?);
                }
                for cell in &item.cells {
                    if let Some((id, false)) = cell.blob(item.key) {
                        narrowed.blobs.push(id);
                    }
                }
                builder.push(&item);
                Ok(())
            })?;
        }
        narrowed.frames.push_back(self.write(narrow, end, builder)?);
        narrowed.is_last = end == narrow.end() || narrow.stops_at(Some(end));
        Ok(narrowed)
    }

    /// What is to be sent for a piece of a live set, if that is of a scope which is kept.
    fn kept_part(&mut self, piece: LiveSetPiece) -> Option<Vec<u8>> {
        self.live_set_start.extend_from_slice(piece.bytes);
        if self.keeps_live_set.is_none() {
            let scope = LiveSet::scope_of_encoded(&self.live_set_start)?;
            self.keeps_live_set = Some(self.scopes.contains(scope));
        }
        let bytes = std::mem::take(&mut self.live_set_start);
        let is_kept = self.keeps_live_set == Some(true);
        if !piece.has_more {
            self.keeps_live_set = None;
        }
        is_kept.then_some(bytes)
    }

    /// The frame that takes the narrower batch to `end`, with these rows.
    fn write(&mut self, narrow: &Manifest, end: Cursor, rows: Builder) -> Result<Bytes> {
        let begun = narrow.begun_between(self.written, end).count();
        if begun > self.heads.len() {
            return Err(Error::Malformed("it does not fit its batch"));
        }
        let heads = Vec::from_iter(self.heads.drain(..begun));
        let chunk = Encoding::First.encode(rows)?;
        self.written = end;
        let reach = (end != narrow.end()).then_some(end);
        Ok(Frame::encode(
            None,
            &[],
            reach,
            &heads,
            (&chunk, Encoding::First),
        ))
    }
}
