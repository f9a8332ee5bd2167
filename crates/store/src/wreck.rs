//! Reading what can be read of a damaged RocksDB database.

use std::path::Path;

use rocksdb::{DB, DBRawIterator, DBRecoveryMode};

use crate::Result;
use crate::engine::reading_options;

/// No key that is salvaged needs more bytes than this to tell it from its neighbours.
const STEPPED_BYTES: usize = 32;

pub(crate) struct Wreck(DB);

impl Wreck {
    pub(crate) fn open(path: &Path) -> Result<Self> {
        let mut options = reading_options(DBRecoveryMode::SkipAnyCorruptedRecord);
        options.set_paranoid_checks(false);
        // Where the list of files is itself damaged, RocksDB can make a new one from the files.
        let repaired = |_| DB::repair(&options, path).and_then(|()| DB::open_for_read_only(&options, path, false));
        Ok(Self(DB::open_for_read_only(&options, path, false).or_else(repaired)?))
    }

    pub(crate) fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.0.get(key).ok().flatten()
    }

    /// Calls `visit` with each readable key in `space` and its value, not always in order.
    pub(crate) fn scan(&self, space: u8, mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>) -> Result<()> {
        let (mut last, mut forward) = (vec![space], self.seek(&[space]));
        loop {
            while let Some((key, value)) = forward.item().filter(|(key, _)| key[0] == space) {
                visit(key, value)?;
                key.clone_into(&mut last);
                forward.next();
            }
            if forward.status().is_ok() {
                return Ok(());
            }
            // Leap ever further until a key can be read, then walk back to the far edge of the damage.
            let landing = leaps(&last).into_iter().find(|start| self.seek(start).status().is_ok());
            let landing = landing.unwrap_or_else(|| vec![space + 1]);
            let mut backward = self.0.raw_iterator();
            backward.seek_for_prev(&landing);
            while let Some((key, value)) = backward.item().filter(|(key, _)| *key > &last[..]) {
                if key < &landing[..] {
                    visit(key, value)?;
                }
                backward.prev();
            }
            if landing[0] != space {
                return Ok(());
            }
            (forward, last) = (self.seek(&landing), landing);
        }
    }

    fn seek(&self, start: &[u8]) -> DBRawIterator<'_> {
        let mut iterator = self.0.raw_iterator();
        iterator.seek(start);
        iterator
    }
}

/// Keys after `key` in its space, each about twice as far from it as the one before.
fn leaps(key: &[u8]) -> Vec<Vec<u8>> {
    let mut padded = key.to_vec();
    padded.resize(STEPPED_BYTES, 0);
    let steps = (1..STEPPED_BYTES).rev().flat_map(|byte| (0..8).map(move |bit| (byte, 1u8 << bit)));
    // Setting a clear bit and clearing all below it rounds up to the next such boundary.
    let clear = steps.filter(|(byte, bit)| padded[*byte] & bit == 0);
    clear.map(|(byte, bit)| [&padded[..byte], &[(padded[byte] | bit) & !(bit - 1)]].concat()).collect()
}
