//! The rows that a cursor has passed, in case it goes back.
//!
//! Few cursors ever do, so the rows must not use up the session's memory. All but the latest are in a temporary file.

use siding_values::{Result, Value, bail};

use crate::memory::{Memory, Reservation};
use crate::row_file::{RecentBlocks, RowFile};

/// How much is kept in memory before it goes to the file.
const RECENT_BYTES: usize = 256 << 10;

/// Rows in the order in which they were added.
pub struct RowLog {
    file: RowFile,
    file_memory: Reservation,
    recent: Vec<Vec<Value>>,
    recent_memory: Reservation,
    /// What all the rows would take in memory.
    bytes: usize,
}

impl RowLog {
    pub fn new(memory: &Memory) -> Self {
        Self {
            file: RowFile::sequential(),
            file_memory: memory.reserve(),
            recent: Vec::new(),
            recent_memory: memory.reserve(),
            bytes: 0,
        }
    }

    /// Fails once the rows are more than the session could read back, which also limits the file's size.
    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        let bytes = size_of::<Vec<Value>>() + row.iter().map(Value::memory_size).sum::<usize>();
        self.bytes += bytes;
        if self.bytes > self.recent_memory.memory().limit() {
            bail!(OUT_OF_MEMORY, "out of memory");
        }
        self.recent.push(row.to_vec());
        self.recent_memory.grow(bytes)?;
        if self.recent_memory.bytes() > RECENT_BYTES {
            self.write_recent()?;
        }
        Ok(())
    }

    fn write_recent(&mut self) -> Result<()> {
        for row in self.recent.drain(..) {
            self.file.push(&row)?;
        }
        self.recent_memory.release();
        self.file_memory.resize(self.file.memory_bytes())
    }

    /// Gives up the rows, from the first on.
    pub fn drain(self, mut visit: impl FnMut(Vec<Value>) -> Result<()>) -> Result<()> {
        let mut blocks = RecentBlocks::default();
        for number in 0..self.file.len() {
            visit(self.file.row(number, &mut blocks)?)?;
        }
        self.recent.into_iter().try_for_each(visit)
    }
}
