//! Reading what is left of a damaged segment. A bad group costs only its own rows, and a bad index or footer costs none.

use std::ops::RangeInclusive;

use siding_crdt::{RowId, RowKey, TableId};
use siding_disk::{Error, Result};

use crate::segments::Key;
use crate::segments::file::SegmentFile;
use crate::segments::frame::{self, Extent};
use crate::segments::group::{Entry, Group};
use crate::segments::reader::{read_extent, read_footer, read_page};
use crate::segments::window::{Ending, key_of};

/// The search for the next sound frame goes in steps of this size, which a bad sector spoils whole.
const SECTOR_BYTES: u32 = 512;
/// A frame that follows damage is found only if it is no longer than this, which bounds the work on random bytes.
const FOUND_BYTES_MAX: u32 = 1 << 20;

/// What could be made out of a file. It holds no rows, and reads them again when asked.
pub(crate) struct Remains {
    /// Here it may have had rows that it does not list. That takes damage to both the index and a group, or a lost end.
    /// With no footer, the one gap is every key.
    pub(crate) gaps: Vec<RangeInclusive<Key>>,
    /// Whether every byte is sound.
    pub(crate) is_whole: bool,
    /// As in the list, if the footer could be read.
    pub(crate) seal: Option<u32>,
    /// In the order of their windows.
    entries: Vec<Entry>,
}

/// `None` for damage. Any other failure is passed on.
fn unless_damaged<T>(read: Result<T>) -> Result<Option<T>> {
    match read {
        Err(Error::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}

impl Remains {
    /// Reads the whole file, which now has this `length`.
    pub(crate) fn read(file: &SegmentFile, length: u64) -> Result<Self> {
        let walk = Walk::through(file, length)?;
        let Some((footer, seal)) = unless_damaged(read_footer(file, length))? else {
            let [first, last] = [(TableId::FIRST_USER, 0), (TableId(u32::MAX), u128::MAX)]
                .map(|(table, id)| key_of(RowKey::new(table, RowId(id))));
            return Ok(Self {
                gaps: Vec::from_iter(walk.may_lack_groups().then_some(first..=last)),
                is_whole: false,
                seal: None,
                entries: walk.groups,
            });
        };
        let (mut entries, mut gaps) = (Vec::new(), Vec::new());
        for summary in &footer.pages {
            if let Some(page) = unless_damaged(read_page(file, summary))? {
                entries.extend((0..page.len()).map(|place| page.entry(place)));
                continue;
            }
            let first = walk.groups.partition_point(|it| it.window < summary.first);
            let end = walk.groups.partition_point(|it| it.window <= summary.last);
            entries.extend(&walk.groups[first..end]);
            if end - first != summary.groups as usize {
                let (first, last) = (
                    summary.first.row(Ending::FIRST),
                    summary.last.row(Ending::LAST),
                );
                gaps.push(key_of(first)..=key_of(last));
            }
        }
        Ok(Self {
            gaps,
            is_whole: walk.first_damage.is_none(),
            seal: Some(seal),
            entries,
        })
    }

    /// Each row that it lists, in order, with its record or marker, or with `None` if its group is spoilt.
    pub(crate) fn rows<'a>(
        &'a self,
        file: &'a SegmentFile,
    ) -> impl Iterator<Item = Result<(Key, Option<Vec<u8>>)>> + 'a {
        let windows = self.entries.chunk_by(|one, next| one.window == next.window);
        let rows = windows.flat_map(|entries| {
            let mut rows = Vec::new();
            for entry in entries {
                rows.extend(entry.members.endings().map(|ending| (ending, entry)));
            }
            rows.sort_unstable_by_key(|(ending, _)| *ending);
            rows
        });
        let mut held: Option<(Extent, Option<Group>)> = None;
        rows.map(move |(ending, entry)| {
            let key = key_of(entry.window.row(ending));
            if entry.members.are_markers {
                return Ok((key, Some(Vec::new())));
            }
            if held.as_ref().is_none_or(|(it, _)| *it != entry.extent) {
                let bytes = unless_damaged(read_extent(file, entry.extent))?;
                let group =
                    bytes.and_then(|bytes| Group::decode(bytes, file.salt(), entry.extent.offset));
                held = Some((entry.extent, group.filter(|it| it.is_listed_as(entry))));
            }
            let group = held.as_ref().and_then(|(_, group)| group.as_ref());
            let record = group.and_then(|it| it.row(it.number_of(ending)).to_record().ok());
            Ok((key, record))
        })
    }
}

/// What is found by going through a file from its start, with no index.
struct Walk {
    /// In the order of their windows.
    groups: Vec<Entry>,
    /// The offset of the first byte that is in no sound frame.
    first_damage: Option<u32>,
    /// That of the first sound frame that is not a group.
    index_start: Option<u32>,
}

impl Walk {
    fn through(file: &SegmentFile, length: u64) -> Result<Self> {
        let mut walk = Self {
            groups: Vec::new(),
            first_damage: None,
            index_start: None,
        };
        let end = u32::try_from(length).unwrap_or(u32::MAX);
        let mut offset = 0;
        while offset < end {
            let Some(bytes) = frame_at(file, offset, end - offset)? else {
                walk.first_damage.get_or_insert(offset);
                offset = next_frame(file, offset + 1, end)?;
                continue;
            };
            let length = bytes.len() as u32;
            if let Some(Group {
                window, members, ..
            }) = Group::decode(bytes, file.salt(), offset)
            {
                let extent = Extent { offset, length };
                walk.groups.push(Entry {
                    window,
                    members,
                    extent,
                });
            } else {
                walk.index_start.get_or_insert(offset);
            }
            offset += length;
        }
        walk.groups.sort_by_key(|it| it.window);
        Ok(walk)
    }

    fn may_lack_groups(&self) -> bool {
        self.index_start
            .is_none_or(|index| self.first_damage.is_some_and(|damage| damage < index))
    }
}

/// The sound frame of up to `length_max` bytes that starts at `offset`, if there is one.
fn frame_at(file: &SegmentFile, offset: u32, length_max: u32) -> Result<Option<Vec<u8>>> {
    let read = |length| unless_damaged(read_extent(file, Extent { offset, length }));
    let head = read(frame::HEAD_LEN as u32)?;
    let length = head.and_then(|head| frame::claimed_length(&head));
    let Some(length) = length.filter(|it| *it <= length_max) else {
        return Ok(None);
    };
    Ok(read(length)?.filter(|bytes| frame::open(bytes, file.salt(), offset).is_some()))
}

/// The offset of the first sound frame from `offset` on, or else `end`.
fn next_frame(file: &SegmentFile, mut offset: u32, end: u32) -> Result<u32> {
    while offset < end {
        let count = (SECTOR_BYTES - offset % SECTOR_BYTES).min(end - offset);
        let length = (count + frame::HEAD_LEN as u32).min(end - offset);
        // A head may reach into the next sector, which may be bad when this one is not.
        let mut bytes = unless_damaged(read_extent(file, Extent { offset, length }))?;
        if bytes.is_none() {
            let length = count;
            bytes = unless_damaged(read_extent(file, Extent { offset, length }))?;
        }
        let bytes = bytes.unwrap_or_default();
        for (at, head) in (offset..offset + count).zip(bytes.windows(frame::HEAD_LEN)) {
            let likely = frame::HEAD_LEN as u32..=FOUND_BYTES_MAX.min(end - at);
            if frame::claimed_length(head).is_some_and(|it| likely.contains(&it))
                && frame_at(file, at, *likely.end())?.is_some()
            {
                return Ok(at);
            }
        }
        offset += count;
    }
    Ok(end)
}
