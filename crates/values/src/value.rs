//! Values: 24 bytes each, cheap to clone, and ordered as PostgreSQL's B-trees order them.
//!
//! A value knows its representation but not its exact type. All integers and OIDs are [`Value::Int`], and most
//! strings are [`Value::Text`], so that the casts between such types cost nothing. The type travels beside the
//! value, in the plan.

mod limits;
mod order;

use std::sync::Arc;

pub(crate) use limits::{
    BoundedText, MAX_DEPTH, MAX_LENGTH, check_depth, check_length, check_room, collect_bounded,
    collect_in_room,
};
pub(crate) use order::order_by_cmp;
use smol_str::SmolStr;

use crate::{
    Array, CollatedText, EnumLabel, Field, Inet, Interval, Json, LargeValue, Numeric, Range,
    TimeTz, Type,
};

/// A string that is stored inline up to 23 bytes, and shared beyond that.
pub type Text = SmolStr;

/// A value of any type. `Ord`, `Eq` and `Hash` are those of sorting and grouping: NULL equals NULL and comes last,
/// NaN equals NaN, and `1.0` equals `1.00`.
#[derive(Clone, Debug, Default)]
pub enum Value {
    #[default]
    Null,
    Bool(bool),
    /// `smallint`, `integer`, `bigint`, `oid`, `xid`, `tid`, `pg_lsn`, and `regclass` with its kin.
    Int(i64),
    Float4(f32),
    Float8(f64),
    Numeric(Numeric),
    /// `text`, `varchar`, `name`, `"char"`, `json`, `jsonpath`, `unknown`, `pg_node_tree`, `aclitem` and `void`.
    /// Bit strings too, as the characters 0 and 1.
    Text(Text),
    /// `character(n)`, whose trailing spaces do not count in comparisons.
    Padded(Arc<str>),
    /// `citext`, whose case does not count in comparisons. As in the C locale, only ASCII letters have one.
    Caseless(Arc<str>),
    /// `text` and `varchar` under a collation.
    Collated(Arc<CollatedText>),
    /// `bytea` and `macaddr`.
    Bytes(Arc<[u8]>),
    Uuid([u8; 16]),
    /// Days since 2000-01-01. The least and greatest integers are the infinities.
    Date(i32),
    /// Microseconds since midnight.
    Time(i64),
    TimeTz(TimeTz),
    /// Microseconds since 2000-01-01 00:00. The least and greatest integers are the infinities.
    Timestamp(i64),
    /// As [`Value::Timestamp`], in UTC.
    TimestampTz(i64),
    Interval(Interval),
    /// `jsonb` and `hstore`.
    Jsonb(Arc<Json>),
    /// Arrays, `int2vector` and `oidvector`.
    Array(Arc<Array>),
    Record(Arc<Record>),
    Enum(Arc<EnumLabel>),
    /// `inet` and `cidr`.
    Inet(Inet),
    Range(Arc<Range>),
    /// A value of any type whose bytes have not been read. See [`LargeValue`].
    Large(Arc<LargeValue>),
}

const _: () = assert!(size_of::<Value>() == 24);

/// Memory that some values share.
#[derive(Clone, Copy, Debug)]
pub struct Allocation {
    /// No other has it for as long as one of the values lives.
    pub address: usize,
    /// How many the values are.
    pub owners: usize,
}

impl Allocation {
    pub(crate) fn of<T: ?Sized>(shared: &Arc<T>) -> Self {
        Self {
            address: Arc::as_ptr(shared).addr(),
            owners: Arc::strong_count(shared),
        }
    }
}

/// A row as a value. It carries its type, because `record` does not say what the fields are.
#[derive(Clone, Debug)]
pub struct Record {
    pub ty: Type,
    pub values: Vec<Value>,
}

impl Record {
    pub fn fields(&self) -> &[Field] {
        self.ty.fields().unwrap_or_default()
    }
}

impl Value {
    pub fn text(text: impl AsRef<str>) -> Self {
        Self::Text(Text::new(text))
    }

    /// A one-dimensional array that starts at 1.
    pub fn array<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Self {
        Array::new(elements.into_iter().map(Into::into).collect()).into()
    }

    /// An `int2vector` or `oidvector`: an array that starts at 0.
    pub fn vector<T: Into<Value>>(elements: impl IntoIterator<Item = T>) -> Self {
        Array::vector(elements.into_iter().map(Into::into).collect()).into()
    }

    /// A row of `ty`, which must have one field for each value.
    pub fn record(ty: Type, values: Vec<Value>) -> Self {
        debug_assert_eq!(ty.fields().map(<[Field]>::len), Some(values.len()));
        Self::Record(Arc::new(Record { ty, values }))
    }

    /// Whether it owns no memory. The compiler's own code to clone or drop a value is too large to be inlined.
    #[inline(always)]
    fn is_plain(&self) -> bool {
        match self {
            Self::Null | Self::Bool(_) | Self::Int(_) | Self::Float8(_) | Self::Uuid(_) => true,
            Self::Date(_) | Self::Timestamp(_) | Self::TimestampTz(_) => true,
            Self::Numeric(number) => number.as_small().is_some(),
            _ => false,
        }
    }

    /// An assignment, for loops over many rows.
    #[inline(always)]
    pub fn set(&mut self, value: Self) {
        if self.is_plain() {
            std::mem::forget(std::mem::replace(self, value))
        } else {
            *self = value
        }
    }

    /// The same, of a clone.
    #[inline(always)]
    pub fn set_to(&mut self, other: &Self) {
        match other {
            Self::Int(number) => self.set(Self::Int(*number)),
            Self::Null => self.set(Self::Null),
            Self::Date(days) => self.set(Self::Date(*days)),
            Self::TimestampTz(micros) => self.set(Self::TimestampTz(*micros)),
            Self::Numeric(number) if let Some((mantissa, scale)) = number.as_small() => {
                self.set(Self::Numeric(Numeric::new(mantissa, scale)))
            }
            _ => *self = other.clone(),
        }
    }

    #[inline]
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Whether this is `true`, and so neither `false` nor NULL.
    pub fn is_true(&self) -> bool {
        matches!(self, Self::Bool(true))
    }

    pub fn as_bool(&self) -> Option<bool> {
        if let Self::Bool(value) = self {
            Some(*value)
        } else {
            None
        }
    }

    pub fn as_int(&self) -> Option<i64> {
        if let Self::Int(value) = self {
            Some(*value)
        } else {
            None
        }
    }

    pub fn as_float(&self) -> Option<f64> {
        match self {
            Self::Float4(value) => Some(f64::from(*value)),
            Self::Float8(value) => Some(*value),
            _ => None,
        }
    }

    pub fn as_str(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Padded(text) | Self::Caseless(text) => Some(text),
            Self::Collated(collated) => Some(&collated.text),
            _ => None,
        }
    }

    pub fn as_array(&self) -> Option<&Array> {
        if let Self::Array(array) = self {
            Some(array)
        } else {
            None
        }
    }

    pub fn as_record(&self) -> Option<&Record> {
        if let Self::Record(record) = self {
            Some(record)
        } else {
            None
        }
    }

    /// About how many bytes this takes, counting what it points to. For memory budgets.
    #[inline]
    pub fn memory_size(&self) -> usize {
        match self {
            Self::Numeric(number) => size_of::<Self>() + number.extra_size(),
            _ if self.is_plain() => size_of::<Self>(),
            _ => self.owned_size(),
        }
    }

    /// False for nearly all values that are small, and much quicker than [`Self::memory_size`].
    #[inline]
    pub fn may_be_large(&self) -> bool {
        const SMALL_BYTES: usize = 256;
        match self {
            Self::Text(text) => text.len() > SMALL_BYTES,
            Self::Padded(text) | Self::Caseless(text) => text.len() > SMALL_BYTES,
            Self::Collated(collated) => collated.text.len() > SMALL_BYTES,
            Self::Bytes(bytes) => bytes.len() > SMALL_BYTES,
            Self::Numeric(number) => number.extra_size() > SMALL_BYTES,
            Self::Jsonb(_) | Self::Array(_) | Self::Record(_) => true,
            _ => false,
        }
    }

    /// The memory that this value shares with its clones, if it is of a kind that can be large.
    pub fn allocation(&self) -> Option<Allocation> {
        match self {
            Self::Text(text) if text.is_heap_allocated() => {
                let mut allocation = Allocation::of(&Arc::<str>::from(text.clone()));
                // The clone that was made to look at it is gone.
                allocation.owners -= 1;
                Some(allocation)
            }
            Self::Padded(text) | Self::Caseless(text) => Some(Allocation::of(text)),
            Self::Collated(collated) => Some(Allocation::of(collated)),
            Self::Bytes(bytes) => Some(Allocation::of(bytes)),
            Self::Numeric(number) => number.allocation(),
            Self::Jsonb(json) => Some(Allocation::of(json)),
            Self::Array(array) => Some(Allocation::of(array)),
            Self::Record(record) => Some(Allocation::of(record)),
            _ => None,
        }
    }

    fn owned_size(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Text(text) if text.is_heap_allocated() => 16 + text.len(),
                Self::Padded(text) | Self::Caseless(text) => 16 + text.len(),
                // Its sort key may be made later.
                Self::Collated(collated) => {
                    32 + size_of::<CollatedText>() + 2 * collated.text.len()
                }
                Self::Bytes(bytes) => 16 + bytes.len(),
                Self::Jsonb(json) => json.memory_size(),
                Self::Array(array) => 64 + array.elements_size(),
                Self::Record(record) => {
                    64 + record.values.iter().map(Self::memory_size).sum::<usize>()
                }
                Self::Large(_) => LargeValue::MEMORY_SIZE,
                Self::Range(_) => 16 + size_of::<Range>(),
                _ => 0,
            }
    }
}

macro_rules! conversions {
    ($($source:ty => |$value:ident| $conversion:expr,)*) => {
        $(impl From<$source> for Value {
            fn from($value: $source) -> Self {
                $conversion
            }
        })*
    };
}

conversions! {
    bool => |value| Self::Bool(value),
    i16 => |value| Self::Int(value.into()),
    i32 => |value| Self::Int(value.into()),
    u32 => |value| Self::Int(value.into()),
    i64 => |value| Self::Int(value),
    usize => |value| Self::Int(value as i64),
    f32 => |value| Self::Float4(value),
    f64 => |value| Self::Float8(value),
    Numeric => |value| Self::Numeric(value),
    char => |value| Self::text(value.encode_utf8(&mut [0; 4])),
    &str => |value| Self::text(value),
    &String => |value| Self::text(value),
    String => |value| Self::text(value),
    &[u8] => |value| Self::Bytes(value.into()),
    Vec<u8> => |value| Self::Bytes(value.into()),
    Interval => |value| Self::Interval(value),
    TimeTz => |value| Self::TimeTz(value),
    Inet => |value| Self::Inet(value),
    Range => |value| Self::Range(Arc::new(value)),
    Json => |value| Self::Jsonb(Arc::new(value)),
    Array => |value| Self::Array(Arc::new(value)),
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Null, Into::into)
    }
}
