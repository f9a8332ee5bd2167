//! Turning ascending rows into groups, with no I/O.

use std::ops::Range;

use siding_crdt::RowKey;
use siding_crdt::bytes::put_sized;

use crate::packs::format::PackBuilder;
use crate::segments::frame::Extent;
use crate::segments::group::{self, Entry, Form};
use crate::segments::window::{Ending, Members, Window, key_of};

/// With fewer rows than this, a pack saves too few bytes to be worth making.
const PACK_ROWS_MIN: usize = 12;
/// A look-up reads a whole group, so records that are not packed share one only up to this size.
const GROUP_BYTES: usize = 4 << 10;
/// A window's rows are held back until it ends, or until they come to this much.
const HELD_BYTES_MAX: usize = 256 << 10;
const COMPRESSED_BYTES_MIN: usize = 512;
/// After a body that did not compress well enough, this many are not tried.
const UNTRIED_BODIES: u8 = 15;

/// A row of the window in hand.
struct Held {
    row: RowKey,
    record: Range<usize>,
}

impl Held {
    /// Only rows that have the same can share a group.
    fn family(&self) -> (u32, bool) {
        (Ending::of(self.row).birthmark(), self.record.is_empty())
    }

    fn bit(&self) -> u64 {
        1 << Ending::of(self.row).slot()
    }
}

#[derive(Default)]
pub(super) struct Encoder {
    held: Vec<Held>,
    records: Vec<u8>,
    body: Vec<u8>,
    pub(super) out: Groups,
}

/// Frames that are not salted yet, and their entries, whose offsets count from the first.
#[derive(Default)]
pub(super) struct Groups {
    pub(super) frames: Vec<u8>,
    pub(super) entries: Vec<Entry>,
    compressed: Vec<u8>,
    untried: u8,
}

impl Encoder {
    #[inline]
    pub(super) fn add(&mut self, row: RowKey, record: &[u8]) {
        if let Some(last) = self.held.last()
            && (Window::of(row) != Window::of(last.row) || self.records.len() > HELD_BYTES_MAX)
        {
            self.close_window();
        }
        let start = self.records.len();
        self.records.extend_from_slice(record);
        let record = start..self.records.len();
        self.held.push(Held { row, record });
    }

    /// Adds a whole group that is not salted.
    pub(super) fn add_frame(&mut self, mut entry: Entry, frame: &[u8]) {
        self.close_window();
        entry.extent.offset = self.out.next_offset();
        self.out.entries.push(entry);
        self.out.frames.extend_from_slice(frame);
    }

    /// About how much it holds.
    pub(super) fn bytes(&self) -> usize {
        self.out.frames.len() + self.records.len()
    }

    /// Makes groups of the rows that it has held back.
    pub(super) fn close_window(&mut self) {
        self.held.sort_by_key(Held::family);
        for rows in self
            .held
            .chunk_by(|one, next| one.family() == next.family())
        {
            let packed = self.out.put_pack(rows, &self.records);
            let mut slots = 0;
            let mut plain = rows.iter().filter(|it| packed & it.bit() == 0).peekable();
            while let Some(row) = plain.next() {
                slots |= row.bit();
                put_sized(&mut self.body, &self.records[row.record.clone()]);
                let has_room = |next: &&Held| self.body.len() + next.record.len() <= GROUP_BYTES;
                if !plain.peek().is_some_and(has_room) {
                    let slots = std::mem::take(&mut slots);
                    self.out.put(row, slots, false, &self.body);
                    self.body.clear();
                }
            }
        }
        self.held.clear();
        self.records.clear();
    }
}

impl Groups {
    fn next_offset(&self) -> u32 {
        u32::try_from(self.frames.len()).expect("an encoder is emptied often")
    }

    /// Packs those of `rows` that can be, if they are enough, and returns their slots.
    fn put_pack(&mut self, rows: &[Held], records: &[u8]) -> u64 {
        if rows.len() < PACK_ROWS_MIN || rows[0].record.is_empty() {
            return 0;
        }
        let keys = Vec::from_iter(rows.iter().map(|it| key_of(it.row)));
        let (mut builder, mut slots) = (PackBuilder::default(), 0);
        for (row, key) in rows.iter().zip(&keys) {
            if builder.add(key, &records[row.record.clone()]) {
                slots |= row.bit();
            }
        }
        if let Some(pack) = builder.finish() {
            self.put(&rows[0], slots, true, &pack);
        }
        slots
    }

    /// Adds a group of the rows in `slots`, which are of the window and the family of `like`.
    fn put(&mut self, like: &Held, slots: u64, is_pack: bool, body: &[u8]) {
        let is_compressed = self.compress(body);
        let (birthmark, are_markers) = like.family();
        let members = Members {
            slots,
            birthmark,
            are_markers,
        };
        let form = Form {
            is_pack,
            is_compressed,
        };
        let body = if is_compressed {
            &self.compressed
        } else {
            body
        };
        let window = Window::of(like.row);
        let offset = self.next_offset();
        let length = group::put(&mut self.frames, window, members, form, body);
        self.entries.push(Entry {
            window,
            members,
            extent: Extent { offset, length },
        });
    }

    /// Whether `body` is to be stored compressed. That more than doubles the cost of a look-up, so it must halve the bytes.
    fn compress(&mut self, body: &[u8]) -> bool {
        if body.len() < COMPRESSED_BYTES_MIN {
            return false;
        }
        if let Some(left) = self.untried.checked_sub(1) {
            self.untried = left;
            return false;
        }
        group::compress(body, &mut self.compressed);
        let pays = self.compressed.len() <= body.len() / 2;
        self.untried = if pays { 0 } else { UNTRIED_BODIES };
        pays
    }
}
