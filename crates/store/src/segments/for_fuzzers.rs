//! The decoders of a segment's parts, behind their checksums, which no fuzzer could meet by chance.

use siding_crdt::{RowId, RowKey, TableId};

use crate::segments::encoder::Encoder;
use crate::segments::frame::{self, Extent, HEAD_LEN};
use crate::segments::group::Group;
use crate::segments::index::{self, Footer, Page, PageSummary};
use crate::segments::window::{Ending, Window};

/// Where every frame is taken to lie, so that it may refer to others before it.
const OFFSET: u32 = u32::MAX / 2;

fn row(number: usize) -> RowKey {
    RowKey::new(TableId::FIRST_USER, RowId(number as u128 * RowId::STEP))
}

/// Of a page with one window's groups.
fn summary() -> PageSummary {
    PageSummary {
        first: Window::of(row(0)),
        last: Window::of(row(0)),
        extent: Extent {
            offset: OFFSET,
            length: 0,
        },
        groups: 1,
    }
}

/// The tag and the contents of each frame of a segment with the first 64 `records`, of which there is at least one.
pub fn write_segment_frames(records: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut encoder = Encoder::default();
    for (number, record) in records.iter().take(64).enumerate() {
        encoder.add(row(number), record);
    }
    encoder.close_window();
    let mut bytes = encoder.out.frames;
    index::put_page(&encoder.out.entries, &mut bytes);
    let pages = vec![summary()];
    Footer { digest: 0, pages }.put(&mut bytes);

    let (mut frames, mut rest) = (Vec::new(), &bytes[..]);
    while let Some(length) = frame::claimed_length(rest) {
        frames.push(rest[HEAD_LEN - 1..length as usize].to_vec());
        rest = &rest[length as usize..];
    }
    frames
}

/// Reads all of a frame with this tag and these contents, and tells whether it is well formed.
pub fn read_segment_frame(tag: u8, contents: &[u8]) -> bool {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, |out| {
        out.extend_from_slice(contents);
        tag
    });
    let salt = frame::Salt::default();
    frame::salt(&mut bytes, salt, OFFSET);
    match tag {
        frame::FOOTER => Footer::decode(&bytes, salt, OFFSET).is_some(),
        frame::INDEX_PAGE => Page::decode(&bytes, salt, &summary()).is_some_and(|page| {
            let first = page.seek(0, summary().first);
            (first..page.len()).all(|place| page.entry(place).window == summary().first)
        }),
        _ => Group::decode(bytes, salt, OFFSET).is_some_and(|group| {
            let is_read = |row: Ending| group.row(group.number_of(row)).to_record().is_ok();
            group.members.endings().all(is_read)
        }),
    }
}
