//! The rows that a cursor has passed, in case it goes back.
//!
//! Few cursors ever do, so the rows must not use up the session's memory. All but the latest are in a temporary file,
//! each after its length.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufReader, Read, Seek, Write};

use siding_values::{Result, Value, bail, row};

use crate::memory::{Memory, Reservation};

/// How much is kept in memory before it goes to the file.
const RECENT_BYTES: usize = 256 << 10;

/// Rows in the order in which they were added.
pub struct RowLog {
    file: Option<File>,
    rows_in_file: usize,
    /// Large values that were not loaded stay here, by row and column. The file has NULL for them.
    lazy_values: VecDeque<(usize, usize, Value)>,
    lazy_memory: Reservation,
    recent: Vec<Vec<Value>>,
    recent_memory: Reservation,
    /// What all the rows would take in memory.
    bytes: usize,
}

impl RowLog {
    pub fn new(memory: &Memory) -> Self {
        Self {
            file: None,
            rows_in_file: 0,
            lazy_values: VecDeque::new(),
            lazy_memory: memory.reserve(),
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
        let (mut all, mut encoded) = (Vec::new(), Vec::new());
        for mut row in self.recent.drain(..) {
            for (column, value) in row.iter_mut().enumerate() {
                if value.is_lazy() {
                    self.lazy_memory
                        .grow(2 * size_of::<usize>() + value.memory_size())?;
                    self.lazy_values
                        .push_back((self.rows_in_file, column, std::mem::take(value)));
                }
            }
            encoded.clear();
            row::encode(&row, &mut encoded);
            all.extend(encoded.len().to_le_bytes());
            all.extend_from_slice(&encoded);
            self.rows_in_file += 1;
        }
        self.recent_memory.release();
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        Ok(file.write_all(&all)?)
    }

    /// Gives up the rows, from the first on.
    pub fn drain(mut self, mut visit: impl FnMut(Vec<Value>) -> Result<()>) -> Result<()> {
        if let Some(mut file) = self.file {
            file.rewind()?;
            let (mut file, mut encoded) = (BufReader::new(file), Vec::new());
            for number in 0..self.rows_in_file {
                let mut length = [0; size_of::<usize>()];
                file.read_exact(&mut length)?;
                encoded.resize(usize::from_le_bytes(length), 0);
                file.read_exact(&mut encoded)?;
                let mut row = row::decode(&mut encoded.as_slice())?;
                while let Some((_, column, value)) =
                    self.lazy_values.pop_front_if(|(row, ..)| *row == number)
                {
                    row[column] = value;
                }
                visit(row)?;
            }
        }
        self.recent.into_iter().try_for_each(visit)
    }
}
