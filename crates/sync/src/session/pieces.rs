//! Cutting a batch that a tablet passes on into pieces, so that a poor link neither loses it nor is taken up by it.
//!
//! Each piece is like a transfer that broke off, and goes on from those before it. The receiver therefore applies all of them
//! together, by the usual rule. It says when a piece begins to arrive, and only then is the next sent. So the tablet's own batches
//! wait for two pieces at most. It also names the pieces that it has from earlier rounds, and those are left out.

use crate::proto::codec::short_hash;
use crate::proto::manifest::{Cursor, Manifest, Token};

/// Each piece takes a round trip, and has the holder read its file again.
const PIECES_MAX: u64 = 128;
/// For one message.
pub(super) const NAMES_MAX: usize = 1 << 12;

/// Where each piece but the last ends, if a batch that reaches to `end` is to go in about `count`.
pub(super) fn cuts(manifest: &Manifest, end: Cursor, count: u64) -> Vec<Cursor> {
    let parts = || manifest.between(Cursor::default(), end);
    let positions: u64 = parts().map(|(_, part)| part.len()).sum();
    let step = positions.div_ceil(count.clamp(1, PIECES_MAX));
    let (mut cuts, mut before, mut next) = (Vec::new(), 0, step);
    for (index, part) in parts() {
        while next <= before + part.len() && next < positions {
            cuts.push(manifest.cursor_at(index, part.from + (next - before)));
            next += step;
        }
        before += part.len();
    }
    cuts
}

/// The manifest of the piece of `whole` from `start` on, and up to `stop` unless it has all the rest.
pub(super) fn piece(whole: &Manifest, start: Cursor, stop: Option<Cursor>) -> Manifest {
    let mut piece = whole.clone();
    for (index, span) in piece.spans.iter_mut().enumerate() {
        span.from = whole.part_before(index, start).to;
    }
    let passed_on = piece.passed_on.as_mut().expect("it is passed on");
    passed_on.reach = stop.map(|stop| within(stop, start));
    piece
}

/// Where a batch's `cursor` is in its piece that begins at `start`.
pub(super) fn within(cursor: Cursor, start: Cursor) -> Cursor {
    assert!(start <= cursor);
    let skipped = if cursor.span == start.span {
        start.positions
    } else {
        0
    };
    Cursor {
        span: cursor.span,
        positions: cursor.positions - skipped,
    }
}

/// `None` unless `manifest` is of a piece that others follow.
pub(super) fn name(manifest: &Manifest) -> Option<Token> {
    let reach = manifest.passed_on.as_ref()?.reach?;
    let mut bytes = manifest.token().to_vec();
    reach.encode(&mut bytes);
    Some(short_hash(&bytes))
}
