//! Large values whose bytes have not been read, as PostgreSQL has TOAST pointers.
//!
//! A scan gives a [`Value::Large`] for a value that is stored apart from its row. It passes through
//! projections, sorts, joins, triggers and updates at the cost of a pointer, and is *loaded* only
//! where something needs the bytes. It can stand in a row, in a parameter, or in a field of a record
//! that does. The only array that can have one is the list of rows that a user's set-returning
//! function gives. [`Expr::eval`](crate::Expr::eval) never returns one, so no function or operator
//! meets one.

use std::any::Any;
use std::borrow::Cow;
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::encoding::cell::{self, View, tag};
use crate::{Context, Error, NoSession, Result, Type, Value};

/// Where the bytes of a large value are.
pub trait BlobSource: Any + Send + Sync + std::fmt::Debug {
    /// The bytes, exactly. It may wait for them until `context` is interrupted.
    fn read(&self, context: &dyn Context) -> Result<Vec<u8>>;
}

/// What is known of a large value without its bytes, which are those of its cell after the tag.
#[derive(Debug)]
pub struct LargeValue {
    /// The cell's tag.
    pub tag: u8,
    /// How many bytes there are.
    pub length: usize,
    /// Their BLAKE3 hash.
    pub hash: [u8; 32],
    /// The type of the column that it is from.
    pub data_type: Type,
    /// What reads them.
    pub source: Box<dyn BlobSource>,
}

/// No cell has this tag.
const FAILED_TAG: u8 = u8::MAX - 1;

/// The source of a value that [could not be computed](LargeValue::failed).
#[derive(Debug)]
struct Failure(Error);

impl BlobSource for Failure {
    fn read(&self, _: &dyn Context) -> Result<Vec<u8>> {
        Err(self.0.clone())
    }
}

thread_local! {
    /// The last value that was loaded, by its address, for as long as its [`LargeValue`] lives.
    /// Without it, `SELECT doc->'a', doc->'b'` would read and parse the document twice.
    static LAST_LOADED: RefCell<Option<(usize, [u8; 32], Value)>> = const { RefCell::new(None) };
}

impl LargeValue {
    /// About what one takes in memory, with its source.
    pub(crate) const MEMORY_SIZE: usize = 320;

    /// What stands for a value that could not be computed. Loading it raises the error.
    pub(crate) fn failed(error: Error, data_type: Type) -> Self {
        // Two values with one hash count as equal without being loaded.
        static COUNT: AtomicU64 = AtomicU64::new(0);
        let number = COUNT.fetch_add(1, Ordering::Relaxed);
        Self {
            tag: FAILED_TAG,
            length: 0,
            hash: blake3::hash(&number.to_be_bytes()).into(),
            data_type,
            source: Box::new(Failure(error)),
        }
    }

    /// The value itself. One that is not of its type reads as NULL, like any other cell.
    pub fn load(&self, context: &dyn Context) -> Result<Value> {
        let known = LAST_LOADED.with_borrow(|last| match last {
            Some((address, hash, value)) if (*address, *hash) == (self.address(), self.hash) => {
                Some(value.clone())
            }
            _ => None,
        });
        if let Some(value) = known {
            return Ok(value);
        }
        LAST_LOADED.take();
        context.check_interrupt()?;
        let bytes = self.source.read(context)?;
        let view = View::Bytes(self.tag, &bytes);
        let value = cell::decode_view(view, self.data_type.base()).unwrap_or_default();
        LAST_LOADED.set(Some((self.address(), self.hash, value.clone())));
        Ok(value)
    }

    /// For code that cannot fail, and whose callers should have loaded the value. If one has not,
    /// the answer is still right, or else the statement ends with an internal error.
    #[cold]
    pub(crate) fn load_late(&self) -> Value {
        self.load(&NoSession)
            .expect("a large value is loaded where that may fail")
    }

    fn address(&self) -> usize {
        std::ptr::from_ref(self).addr()
    }

    /// Whether not even that is known without loading it. No stored value is both large and empty, so
    /// this is one that could not be computed.
    pub(crate) fn may_be_null(&self) -> bool {
        self.length == 0
    }

    /// The length of a string in bytes, if that is what this is.
    pub(crate) fn octet_length(&self) -> Option<usize> {
        matches!(self.tag, tag::BYTES | tag::TEXT).then_some(self.length)
    }

    /// Whether `other` would be stored as these very bytes.
    pub(crate) fn is_identical(&self, other: &Value) -> bool {
        let has_bytes = |tag: u8, bytes: &[u8]| {
            (tag, bytes.len()) == (self.tag, self.length) && blake3::hash(bytes) == self.hash
        };
        match other {
            Value::Large(other) => (self.tag, self.hash) == (other.tag, other.hash),
            Value::Bytes(bytes) => has_bytes(tag::BYTES, bytes),
            Value::Text(text) => has_bytes(tag::TEXT, text.as_bytes()),
            _ => {
                let cell = cell::to_vec(other);
                has_bytes(cell[0], &cell[1..])
            }
        }
    }
}

impl Drop for LargeValue {
    fn drop(&mut self) {
        // The thread may be ending, and then there is nothing to forget.
        _ = LAST_LOADED.try_with(|last| {
            let mut last = last.borrow_mut();
            last.take_if(|(address, ..)| *address == self.address())
        });
    }
}

impl Value {
    /// Whether this is a [`Value::Large`], or a record that has one.
    #[inline(always)]
    pub fn is_lazy(&self) -> bool {
        matches!(self, Self::Large(_) | Self::Record(_)) && self.has_large_value()
    }

    #[inline(never)]
    fn has_large_value(&self) -> bool {
        match self {
            Self::Record(record) => record.values.iter().any(Self::is_lazy),
            other => matches!(other, Self::Large(_)),
        }
    }

    /// Whether this is a [`Value::Large`], or a record that has one, which may turn out to be NULL.
    pub fn hides_null(&self) -> bool {
        match self {
            Self::Large(large) => large.may_be_null(),
            Self::Record(record) => record.values.iter().any(Self::hides_null),
            _ => false,
        }
    }

    /// This value with the bytes of all that is large in it.
    #[inline(always)]
    pub fn loaded(self, context: &dyn Context) -> Result<Self> {
        if self.is_lazy() {
            self.load(context)
        } else {
            Ok(self)
        }
    }

    /// The same without a clone of a value that is not lazy.
    #[inline(always)]
    pub fn lend_loaded(&self, context: &dyn Context) -> Result<Cow<'_, Self>> {
        if self.is_lazy() {
            self.load(context).map(Cow::Owned)
        } else {
            Ok(Cow::Borrowed(self))
        }
    }

    /// The same as a new value.
    #[inline(never)]
    pub fn load(&self, context: &dyn Context) -> Result<Self> {
        match self {
            Self::Large(large) => large.load(context),
            Self::Record(record) if self.is_lazy() => {
                let values = record.values.iter().map(|value| value.load(context));
                Ok(Self::record(
                    record.ty.clone(),
                    values.collect::<Result<_>>()?,
                ))
            }
            _ => Ok(self.clone()),
        }
    }

    /// `==`, which loads a large value only if its hash cannot tell.
    pub(crate) fn equals(&self, other: &Self, context: &dyn Context) -> Result<bool> {
        match (self, other) {
            (Self::Large(large), other) | (other, Self::Large(large)) => {
                if large.tag != FAILED_TAG && large.is_identical(other) {
                    return Ok(true);
                }
                // Values of other types can be equal and be written differently, as 1.0 and 1.00 are.
                if (other.is_null() && !large.may_be_null())
                    || (large.octet_length().is_some() && large.data_type.is_deterministic())
                {
                    return Ok(false);
                }
                Ok(large.load(context)? == other.load(context)?)
            }
            (Self::Record(left), Self::Record(right))
                if left.values.len() == right.values.len() =>
            {
                for (left, right) in left.values.iter().zip(&right.values) {
                    if !left.equals(right, context)? {
                        return Ok(false);
                    }
                }
                Ok(true)
            }
            _ => Ok(self.load(context)? == other.load(context)?),
        }
    }
}

impl From<LargeValue> for Value {
    fn from(value: LargeValue) -> Self {
        Self::Large(Arc::new(value))
    }
}

/// Raises any error that was postponed for a value of this row. It must not outlive its query in a variable or a trigger.
#[inline]
pub fn require_computed(row: &[Value]) -> Result<()> {
    for value in row {
        match value {
            Value::Large(large) if large.tag == FAILED_TAG => _ = large.load(&NoSession)?,
            Value::Record(record) => require_computed(&record.values)?,
            _ => {}
        }
    }
    Ok(())
}

/// Loads each value of a row that needs it.
#[inline]
pub fn load_row(row: &mut [Value], context: &dyn Context) -> Result<()> {
    for value in row {
        if value.is_lazy() {
            *value = value.load(context)?;
        }
    }
    Ok(())
}
