//! Leaving out of a relay what its receiver has already, so that one which another depot had begun to send need not start again.
//!
//! The shorter batch is what the relay's author would have sent had the receiver trimmed its offer. Frames with nothing that is
//! wanted are skipped, and those with nothing else keep their chunks. Only one in which a span now begins is encoded anew.

use std::collections::VecDeque;

use bytes::Bytes;
use siding_store::Head;

use crate::error::{Error, Result};
use crate::proto::chunk::Builder;
use crate::proto::frame::Frame;
use crate::proto::manifest::{Cursor, Lane, Manifest, Span};

const MISFIT: Error = Error::Malformed("it does not fit its batch");

/// Turns the frames of one batch into those of the shorter one, in order.
pub(super) struct Shortening {
    whole: Manifest,
    /// It has the same spans, but each may begin later.
    short: Manifest,
    /// How far the whole batch has been read.
    read: Cursor,
    /// How far the shorter one has been written.
    pub written: Cursor,
    /// The heads of the spans that have begun only in the whole batch.
    heads: VecDeque<Head>,
}

impl Shortening {
    pub(super) fn new(whole: Manifest, spans: &[Span]) -> Self {
        let is_end_of = |(short, whole): (&Span, &Span)| {
            (short.lane, short.to) == (whole.lane, whole.to) && short.from >= whole.from
        };
        assert!(spans.len() == whole.spans.len() && spans.iter().zip(&whole.spans).all(is_end_of));
        Self {
            short: Manifest {
                spans: spans.to_vec(),
                ..Manifest::default()
            },
            whole,
            read: Cursor::default(),
            written: Cursor::default(),
            heads: VecDeque::new(),
        }
    }

    pub(super) fn leaves_anything_out(&self) -> bool {
        self.short.spans != self.whole.spans
    }

    /// About how many of the whole batch's `items` are left.
    pub(super) fn share_of(&self, items: u64) -> u64 {
        let [short, whole] = [&self.short, &self.whole].map(|it| u128::from(it.positions()));
        (u128::from(items) * short / whole.max(1)) as u64
    }

    /// What is to be sent for the next `frame`, which is without its manifest, if anything is.
    pub(super) fn next(&mut self, frame: Frame) -> Result<Option<Bytes>> {
        let read_to = frame.reach.unwrap_or(self.whole.end());
        if read_to < self.read || !self.whole.is_valid(read_to) {
            return Err(MISFIT);
        }
        let read_from = std::mem::replace(&mut self.read, read_to);
        let begun = self.whole.begun_between(read_from, read_to);
        for (span, head) in begun.zip(&frame.heads) {
            if self.span_of(span.lane).is_some_and(|it| it.len() > 0) {
                self.heads.push_back(head.clone());
            }
        }

        let end = self.in_short(read_to);
        let wanted = Vec::from_iter(self.short.between(self.written, end));
        if wanted.is_empty() && frame.reach.is_some() {
            return Ok(None);
        }
        let encoded_anew;
        let chunk = if wanted.is_empty() {
            &[][..]
        } else if (self.whole.between(read_from, read_to)).eq(wanted) {
            frame.chunk
        } else {
            encoded_anew = self.wanted_rows(&frame)?;
            &encoded_anew
        };
        let begun = self.short.begun_between(self.written, end).count();
        if begun > self.heads.len() {
            return Err(MISFIT);
        }
        let heads = Vec::from_iter(self.heads.drain(..begun));
        self.written = end;
        let (reach, rows) = (frame.reach.map(|_| end), (chunk, frame.encoding));
        Ok(Some(Frame::encode(None, &[], reach, &heads, rows)))
    }

    fn span_of(&self, lane: Lane) -> Option<Span> {
        Some(self.short.spans[self.short.find(lane)?])
    }

    /// Where a cursor of the whole batch is in the shorter one.
    fn in_short(&self, cursor: Cursor) -> Cursor {
        let spans = self
            .whole
            .spans
            .get(cursor.span)
            .zip(self.short.spans.get(cursor.span));
        let left_out = spans.map_or(0, |(whole, short)| short.from - whole.from);
        Cursor {
            positions: cursor.positions.saturating_sub(left_out),
            ..cursor
        }
    }

    fn wanted_rows(&self, frame: &Frame) -> Result<Bytes> {
        let mut rows = Builder::default();
        if !frame.chunk.is_empty() {
            frame.visit_items(|item| {
                let span = self.span_of((item.scope, item.place.writer));
                if span.is_some_and(|it| it.from < item.place.position) {
                    if !rows.has_room_for(&item) {
                        return Err(Error::Malformed("its rows do not fit in one chunk"));
                    }
                    rows.push(&item);
                }
                Ok(())
            })?;
        }
        frame.encoding.encode(rows)
    }
}
