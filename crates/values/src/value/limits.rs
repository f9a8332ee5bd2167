//! Limits on the size and depth of one value, so that no statement can exhaust a node's memory or stack with it.
//!
//! Whatever can make much from little checks as it goes. Once a value exists it is safe to print, store and compare,
//! which is why none of those can fail.

use std::fmt;

use crate::{Context, NoSession, Result, Value, bail};

/// The most bytes in one value.
pub(crate) const MAX_LENGTH: usize = 256 << 20;

/// How deeply a JSON document may nest.
pub(crate) const MAX_DEPTH: usize = 1000;

pub(crate) fn check_length(length: usize) -> Result<()> {
    if length > MAX_LENGTH {
        bail!(PROGRAM_LIMIT_EXCEEDED, "requested length too large");
    }
    Ok(())
}

/// The same for a value that is about to be made, or is being made, within a session's memory.
///
/// A value is built in a buffer and then copied to where it can be shared, so it needs twice its size.
#[inline]
pub(crate) fn check_room(length: usize, context: &dyn Context) -> Result<()> {
    /// It is enough to count a smaller value once it exists.
    const SMALL_BYTES: usize = 1 << 20;
    if length <= SMALL_BYTES {
        return Ok(());
    }
    check_length(length)?;
    context.check_room(2 * length)
}

impl Value {
    /// For a value that has been read from `input`, which may be longer than a value can be.
    pub fn unless_too_large(self, input: &[u8]) -> Result<Self> {
        if input.len() > MAX_LENGTH {
            check_length(match &self {
                Self::Bytes(bytes) => bytes.len(),
                other => other.as_str().map_or_else(|| other.memory_size(), str::len),
            })?;
        }
        Ok(self)
    }
}

pub(crate) fn check_depth(depth: usize) -> Result<()> {
    if depth > MAX_DEPTH {
        bail!(
            STATEMENT_TOO_COMPLEX,
            "a value is nested more than {MAX_DEPTH} deep"
        );
    }
    Ok(())
}

/// Collects the elements of an array, unless together they are too large.
pub(crate) fn collect_bounded(values: impl Iterator<Item = Result<Value>>) -> Result<Vec<Value>> {
    collect_in_room(values, &NoSession)
}

/// The same within a session's memory.
pub(crate) fn collect_in_room(
    values: impl Iterator<Item = Result<Value>>,
    context: &dyn Context,
) -> Result<Vec<Value>> {
    let mut size = 0;
    let mut count = |value: Value| {
        size += value.memory_size();
        check_room(size, context).map(|()| value)
    };
    values.map(|value| value.and_then(&mut count)).collect()
}

/// A string that refuses to grow beyond [`MAX_LENGTH`].
#[derive(Default)]
pub(crate) struct BoundedText(pub String);

impl fmt::Write for BoundedText {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        check_length(self.0.len() + text.len())
            .map_err(|_| fmt::Error)
            .map(|()| self.0.push_str(text))
    }
}

impl Value {
    /// Checks an array or a record that was put together from other values. In the text form each level doubles the
    /// quotes of those within, so what is deeper must be smaller.
    pub fn checked(self) -> Result<Self> {
        let doublings = self.depth().saturating_sub(1).min(32);
        check_length(self.memory_size().saturating_mul(1 << doublings)).map(|()| self)
    }

    fn depth(&self) -> usize {
        let deepest = |values: &[Value]| 1 + values.iter().map(Self::depth).max().unwrap_or(0);
        match self {
            Self::Array(array) => deepest(array.elements()),
            Self::Record(record) => deepest(&record.values),
            _ => 0,
        }
    }
}
