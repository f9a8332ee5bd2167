//! Rows in a temporary file, to be read back by their numbers.
//!
//! The file is a series of blocks of whole rows, each followed by its checksum. Memory has only where each block starts, and the last block until it is full.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;

use siding_platform::files::FileExt;
use siding_values::{Result, Value, bail, row};

/// Keeps a runaway statement from filling the disk.
const FILE_BYTES_MAX: u64 = 16 << 30;

pub struct RowFile {
    file: Option<File>,
    block_bytes: usize,
    /// The first row and the offset of each block, the last of which is `tail`.
    blocks: Vec<(usize, u64)>,
    tail: Vec<u8>,
    len: usize,
    /// Picks the values that stay in memory. It must pick all that are [lazy](Value::is_lazy).
    stays: fn(&Value) -> bool,
    /// Those values, by row and column. The file has NULL for them.
    aside: Vec<(usize, usize, Value)>,
    aside_bytes: usize,
}

/// The blocks of one file that a reader has used last, the latest first.
#[derive(Default)]
pub struct RecentBlocks(VecDeque<Block>);

#[derive(Default)]
struct Block {
    rows: Range<usize>,
    bytes: Vec<u8>,
    starts: Vec<usize>,
}

impl RowFile {
    /// For rows that are read in order.
    pub fn sequential() -> Self {
        Self::new(16 << 10, Value::is_lazy)
    }

    /// For rows that are read in any order, and maybe often. A large value would be copied at each read, so it stays in memory.
    pub fn random() -> Self {
        Self::new(1 << 10, |value| {
            value.is_lazy() || value.memory_size() > 64 << 10
        })
    }

    fn new(block_bytes: usize, stays: fn(&Value) -> bool) -> Self {
        Self {
            file: None,
            block_bytes,
            blocks: vec![(0, 0)],
            tail: Vec::new(),
            len: 0,
            stays,
            aside: Vec::new(),
            aside_bytes: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&self.blocks[..]) + self.aside_bytes
    }

    /// What it counts for in a session's budget. A share of the file counts too, which bounds the files of all sessions together.
    pub fn charge(&self) -> usize {
        self.memory_bytes() + (self.file_bytes() / 8) as usize
    }

    pub fn file_bytes(&self) -> u64 {
        self.blocks[self.blocks.len() - 1].1
    }

    pub fn push(&mut self, row: &[Value]) -> Result<()> {
        let mut row = Cow::Borrowed(row);
        for column in 0..row.len() {
            if (self.stays)(&row[column]) {
                let value = std::mem::take(&mut row.to_mut()[column]);
                self.aside_bytes += 2 * size_of::<usize>() + value.memory_size();
                self.aside.push((self.len, column, value));
            }
        }
        row::encode(&row, &mut self.tail);
        self.len += 1;
        if self.tail.len() >= self.block_bytes {
            self.write_tail()?;
        }
        Ok(())
    }

    fn write_tail(&mut self) -> Result<()> {
        let start = self.file_bytes();
        if start > FILE_BYTES_MAX {
            bail!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "a statement needs more temporary disk space than it may use"
            );
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        let rows_end = self.tail.len();
        self.tail.extend(crc32fast::hash(&self.tail).to_le_bytes());
        let written = file.write_all_at(&self.tail, start);
        written.inspect_err(|_| self.tail.truncate(rows_end))?;
        self.blocks.push((self.len, start + self.tail.len() as u64));
        self.tail.clear();
        Ok(())
    }

    pub fn row(&self, number: usize, recent: &mut RecentBlocks) -> Result<Vec<Value>> {
        let block = self.block_with(number, recent)?;
        let start = block.starts[number - block.rows.start];
        let mut row = row::decode(&mut &block.bytes[start..])?;
        let aside = &self.aside[self.aside.partition_point(|(row, ..)| *row < number)..];
        for (_, column, value) in aside.iter().take_while(|(row, ..)| *row == number) {
            row[*column] = value.clone();
        }
        Ok(row)
    }

    fn block_with<'a>(
        &self,
        row: usize,
        RecentBlocks(recent): &'a mut RecentBlocks,
    ) -> Result<&'a Block> {
        /// A window function reads at a few places at once.
        const RECENT_BYTES: usize = 8 << 10;

        assert!(row < self.len, "the row has been written");
        if let Some(place) = recent.iter().position(|block| block.rows.contains(&row)) {
            return Ok(&recent[place]);
        }
        let is_full = recent.len() * self.block_bytes >= RECENT_BYTES;
        let mut block = recent.pop_back_if(|_| is_full).unwrap_or_default();
        let next = self.blocks.partition_point(|(first, _)| *first <= row);
        let (first, start) = self.blocks[next - 1];
        if let Some(((end_row, end), file)) = self.blocks.get(next).zip(self.file.as_ref()) {
            block.rows = first..*end_row;
            block.bytes.resize((end - start) as usize, 0);
            file.read_exact_at(&mut block.bytes, start)?;
            let rows_end = block.bytes.len() - size_of::<u32>();
            let (rows, checksum) = block.bytes.split_at(rows_end);
            if checksum != crc32fast::hash(rows).to_le_bytes() {
                bail!(
                    DATA_CORRUPTED,
                    "a temporary file of this statement is damaged; check the disk of the temporary directory"
                );
            }
            block.bytes.truncate(rows_end);
        } else {
            block.rows = first..self.len;
            block.bytes.clone_from(&self.tail);
        }
        block.starts.clear();
        let mut rest = &block.bytes[..];
        while !rest.is_empty() {
            block.starts.push(block.bytes.len() - rest.len());
            row::skip(&mut rest)?;
        }
        recent.push_front(block);
        Ok(&recent[0])
    }
}
