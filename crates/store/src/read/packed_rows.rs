//! Reading rows as if each had its own key: from its loose key if there is one, and else from its pack.

use std::sync::Arc;

use siding_crdt::{Record, RowId, RowKey, TableId};
use siding_disk::Result;

use crate::keys;
use crate::packs::format::{Pack, PackedRow, may_have};
use crate::packs::{MARKER, ROW_KEY_LEN, Window};
use crate::read::snapshot::{Cursor, Snapshot, row_key};

/// A visible row, as it lies on disk.
#[derive(Clone, Copy)]
pub enum StoredRow<'a> {
    /// Under its own key, or in a cached page.
    Loose(Record<'a>),
    /// In a pack with its neighbours.
    Packed(PackedRow<'a>),
}

impl StoredRow<'_> {
    /// The bytes of the row's [`Record`].
    pub fn to_record(self) -> Result<Vec<u8>> {
        match self {
            Self::Loose(record) => Ok(record.0.to_vec()),
            Self::Packed(row) => {
                let mut record = Vec::with_capacity(256);
                row.put_record(&mut record)?;
                Ok(record)
            }
        }
    }
}

impl Snapshot {
    /// Calls `read` with the record of the row with this key, which lies in `window`.
    pub(crate) fn read_row<T>(
        &self,
        window: Window,
        key: &[u8],
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<Option<T>> {
        if let Some(loose) = self.read_key(key)? {
            return Ok((*loose != *MARKER).then(|| read(&loose)));
        }
        let Some(bytes) = self.read_key(window.key())? else {
            return Ok(None);
        };
        let record = unpack(window, &bytes, key)?;
        Ok(record.map(|record| read(&record)))
    }

    /// Calls `read` with the number and the value of each of the ascending `keys` that is there, not
    /// always in order.
    pub(crate) fn read_sorted(
        &self,
        keys: &[impl AsRef<[u8]>],
        mut read: impl FnMut(usize, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut sought = Vec::from_iter(keys.iter().map(|key| Window::of_row(key.as_ref())));
        self.read_sorted_keys(keys, |number, value| {
            let is_row = sought[number].take().is_some();
            if is_row && value == MARKER {
                return Ok(());
            }
            read(number, value)
        })?;

        let mut windows = Vec::from_iter(sought.iter().flatten().copied());
        windows.dedup();
        if windows.is_empty() {
            return Ok(());
        }
        let mut record = Vec::new();
        let packs = Vec::from_iter(windows.iter().map(Window::key));
        self.read_sorted_keys(&packs, |place, bytes| {
            let pack = Pack::new(windows[place], bytes)?;
            for (number, window) in sought.iter().enumerate() {
                if *window == Some(windows[place])
                    && let Some(row) = pack.find(keys[number].as_ref())?
                {
                    record.clear();
                    row.put_record(&mut record)?;
                    read(number, &record)?;
                }
            }
            Ok(())
        })
    }

    /// Whether deleting the loose key of this row could bring a packed form of it to light.
    pub(crate) fn may_have_packed(&self, window: Window, key: &[u8]) -> bool {
        match self.read_key(window.key()) {
            Ok(pack) => pack.is_some_and(|pack| may_have(&pack, key)),
            Err(_) => true,
        }
    }
}

/// The record of one row of a pack, if the pack has it.
pub(crate) fn unpack(window: Window, pack: &[u8], key: &[u8]) -> Result<Option<Vec<u8>>> {
    let pack = Pack::new(window, pack)?;
    let row = pack.find(key)?.map(StoredRow::Packed);
    row.map(StoredRow::to_record).transpose()
}

/// The key and the record of each row of a pack.
pub(crate) fn unpack_each(
    window: Window,
    pack: &[u8],
) -> Result<Vec<([u8; ROW_KEY_LEN], Vec<u8>)>> {
    let (pack, mut ids, mut rows) = (Pack::new(window, pack)?, Vec::new(), Vec::new());
    pack.list_ids(&mut ids)?;
    for (number, id) in ids.into_iter().enumerate() {
        let key = keys::row(keys::DOCUMENT, RowKey::new(window.table(), id));
        rows.push((key, StoredRow::Packed(pack.row(number)).to_record()?));
    }
    Ok(rows)
}

/// Where [`RowMerger::next`] has found a row.
pub(crate) enum Found {
    /// At the key cursor.
    Loose,
    /// In [`RowMerger::pack`], under this number.
    Packed(usize),
}

/// Merges the packs and the loose keys that a forward scan meets into one order of rows.
pub(crate) struct RowMerger {
    /// The rows from `start` up to but not including `end` are wanted. The key cursor begins at
    /// [`Self::first_key`]. Once it has reached `start`, that is emptied.
    start: Vec<u8>,
    end: Vec<u8>,
    /// The last pack that the key cursor has passed, and its table.
    pack: Option<(Arc<Pack>, TableId)>,
    /// The ids of its rows, of which those from `next` on have yet to be given.
    ids: Vec<RowId>,
    next: usize,
    ahead: Ahead,
    /// The key and the record of the last packed row that was put together.
    key: [u8; ROW_KEY_LEN],
    record: Vec<u8>,
}

/// What the key cursor is on.
#[derive(Clone, Copy)]
enum Ahead {
    /// Something that has been dealt with.
    Spent,
    Loose(RowKey),
    Pack(Window),
    End,
}

impl RowMerger {
    pub(crate) fn new(start: &[u8], end: &[u8]) -> Self {
        Self {
            start: start.to_vec(),
            end: end.to_vec(),
            pack: None,
            ids: Vec::new(),
            next: 0,
            ahead: Ahead::Spent,
            key: [0; ROW_KEY_LEN],
            record: Vec::new(),
        }
    }

    /// Where a scan of keys must begin to find the rows from `start` on.
    pub(crate) fn first_key(start: &[u8]) -> Vec<u8> {
        Window::around(start).map_or_else(|| start.to_vec(), |window| window.key().to_vec())
    }

    /// The pack of the last row that was found in one.
    pub(crate) fn pack(&self) -> &Arc<Pack> {
        &self.pack.as_ref().expect("a row was found in a pack").0
    }

    /// The key and the record of the packed row that was found last.
    pub(crate) fn put_together(&mut self, key: RowKey, number: usize) -> Result<(&[u8], &[u8])> {
        let (pack, _) = self.pack.as_ref().expect("the row is in a pack");
        self.key = keys::row(keys::DOCUMENT, key);
        self.record.clear();
        pack.row(number).put_record(&mut self.record)?;
        Ok((&self.key, &self.record))
    }

    /// Finds the next visible row.
    #[inline(always)]
    pub(crate) fn next(&mut self, cursor: &mut Cursor) -> Result<Option<(RowKey, Found)>> {
        loop {
            if matches!(self.ahead, Ahead::Spent) {
                self.step(cursor)?;
            }
            let packed = match (&self.pack, self.ids.get(self.next)) {
                (Some((_, table)), Some(id)) => Some(RowKey::new(*table, *id)),
                _ => None,
            };
            match (self.ahead, packed) {
                (Ahead::Loose(loose), _) if packed.is_none_or(|packed| loose <= packed) => {
                    self.next += usize::from(packed == Some(loose));
                    self.ahead = Ahead::Spent;
                    if cursor.current().is_some_and(|(_, value)| value != MARKER) {
                        return Ok(Some((loose, Found::Loose)));
                    }
                }
                (_, Some(packed)) => {
                    self.next += 1;
                    return Ok(Some((packed, Found::Packed(self.next - 1))));
                }
                (Ahead::Pack(window), None) => self.open(window, cursor)?,
                (_, None) => return Ok(None),
            }
        }
    }

    fn step(&mut self, cursor: &mut Cursor) -> Result<()> {
        while let Some((key, _)) = cursor.next_stored()? {
            if let Some(window) = Window::of_pack(key) {
                self.ahead = Ahead::Pack(window);
                return Ok(());
            }
            if self.start.is_empty() || *key >= *self.start {
                self.start.clear();
                self.ahead = Ahead::Loose(row_key(key)?);
                return Ok(());
            }
        }
        self.ahead = Ahead::End;
        Ok(())
    }

    /// Takes up the pack that the key cursor is on.
    fn open(&mut self, window: Window, cursor: &Cursor) -> Result<()> {
        let (_, bytes) = cursor.current().expect("the cursor is on the pack");
        let pack = Pack::new(window, bytes.to_vec())?;
        self.ids.clear();
        pack.list_ids(&mut self.ids)?;

        let count_before = |ids: &[RowId], bound: &[u8]| {
            let key = |id| keys::row(keys::DOCUMENT, RowKey::new(window.table(), id));
            ids.partition_point(|id| key(*id)[..] < *bound)
        };
        if window.last_key()[..] >= *self.end {
            self.ids.truncate(count_before(&self.ids, &self.end));
        }
        self.next = 0;
        if *window.key() < *self.start {
            self.next = count_before(&self.ids, &self.start);
        }
        self.pack = Some((Arc::new(pack), window.table()));
        self.ahead = Ahead::Spent;
        Ok(())
    }
}
