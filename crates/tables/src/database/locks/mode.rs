//! PostgreSQL's lock modes, and which of them conflict.

pub use siding_syntax::ast::{RowLock, TableLock};

/// What to do about a lock that another transaction holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    Block,
    /// `NOWAIT`: 55P03.
    Fail,
    /// `SKIP LOCKED`, and the `try` forms of advisory locks.
    Skip,
}

/// What an advisory lock is on. The two forms never meet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AdvisoryKey {
    One(i64),
    Two(i32, i32),
}

/// Any of the modes. Each kind of target uses modes of one family, so the families share bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mode {
    pub bit: u8,
    /// The bits that another owner may not hold at the same time.
    pub conflicts: u8,
    /// Whether it waits behind earlier requests. Readers of rows do not, as in PostgreSQL.
    pub queues: bool,
    /// What an advisory lock is on, which its target does not tell.
    pub key: Option<AdvisoryKey>,
}

impl Mode {
    /// For unique keys and the names of objects.
    pub const CLAIM: Self = Self {
        bit: 1,
        conflicts: 1,
        queues: true,
        key: None,
    };

    /// Held, on top of a [`RowLock`], by whoever has really updated or deleted a row.
    pub const WRITTEN: Self = Self {
        bit: 0b1_0000,
        conflicts: 0,
        queues: false,
        key: None,
    };

    /// Taken for a moment to wait for a row's writer, but not for those who have only locked it.
    pub const AFTER_WRITER: Self = Self {
        bit: 0b10_0000,
        conflicts: Self::WRITTEN.bit,
        queues: false,
        key: None,
    };

    /// A session's holds have bits of their own, so that the end of a transaction leaves them.
    pub fn advisory(key: AdvisoryKey, shared: bool, for_session: bool) -> Self {
        let (bit, conflicts) = if shared {
            (0b01, 0b1010)
        } else {
            (0b10, 0b1111)
        };
        Self {
            bit: if for_session { bit << 2 } else { bit },
            conflicts,
            queues: true,
            key: Some(key),
        }
    }
}

impl From<TableLock> for Mode {
    fn from(lock: TableLock) -> Self {
        let conflicts = match lock {
            TableLock::AccessShare => 0b1000_0000,
            TableLock::RowShare => 0b1100_0000,
            TableLock::RowExclusive => 0b1111_0000,
            TableLock::ShareUpdateExclusive => 0b1111_1000,
            TableLock::Share => 0b1110_1100,
            TableLock::ShareRowExclusive => 0b1111_1100,
            TableLock::Exclusive => 0b1111_1110,
            TableLock::AccessExclusive => 0b1111_1111,
        };
        Self {
            bit: 1 << lock as u8,
            conflicts,
            queues: true,
            key: None,
        }
    }
}

impl From<RowLock> for Mode {
    fn from(lock: RowLock) -> Self {
        let conflicts = match lock {
            RowLock::KeyShare => 0b1000,
            RowLock::Share => 0b1100,
            RowLock::NoKeyUpdate => 0b1110,
            RowLock::Update => 0b1111,
        };
        Self {
            bit: 1 << lock as u8,
            conflicts,
            queues: lock >= RowLock::NoKeyUpdate,
            key: None,
        }
    }
}
