//! The forms in which the replicated schema holds expressions, types and settings.
//!
//! Definitions are signed, so no upgrade can rewrite them, and postcard writes positions rather than names. The types here fix those
//! positions. The executor's own types can be reordered freely, and any other change of them fails to compile until it is decided
//! here how it is stored. **Only ever append a variant.** A new field would make old definitions unreadable.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::collation::{Collation, CollationRules};
use crate::context::{DateOrder, DateStyle, IntervalStyle, Settings, TimeZone};
use crate::encoding::key::Order;
use crate::expr::{Comparison, Constant, Expr, ExprKind, Subscript, Test};
use crate::format_4;
use crate::function::{Function, Volatility, builtins};
use crate::types::{
    Definition, DomainType, EnumLabel, EnumType, Field, RecordType, Type, TypeName,
};
use crate::value::Value;

macro_rules! stored_as {
    ($($live:ty => $stored:ty,)*) => {$(
        impl Serialize for $live {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                <$stored>::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $live {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                <$stored>::deserialize(deserializer)
            }
        }
    )*};
}

stored_as! {
    Expr => StoredExpr,
    ExprKind => StoredExprKind,
    Constant => StoredConstant,
    Subscript => StoredSubscript,
    Test => StoredTest,
    Comparison => StoredComparison,
    Volatility => StoredVolatility,
    Type => StoredType,
    Definition => StoredDefinition,
    Collation => StoredCollation,
    TypeName => StoredTypeName,
    EnumType => StoredEnumType,
    EnumLabel => StoredEnumLabel,
    DomainType => StoredDomainType,
    RecordType => StoredRecordType,
    Field => StoredField,
    Settings => StoredSettings,
    DateStyle => StoredDateStyle,
    DateOrder => StoredDateOrder,
    IntervalStyle => StoredIntervalStyle,
    Order => StoredOrder,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Expr")]
struct StoredExpr {
    kind: ExprKind,
    ty: Type,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ExprKind")]
enum StoredExprKind {
    Constant(Constant),
    Column(usize),
    Parameter(usize),
    Outer {
        depth: usize,
        column: usize,
    },
    Call {
        function: Arc<Function>,
        arguments: Vec<Expr>,
    },
    Compare {
        comparison: Comparison,
        left: Box<Expr>,
        right: Box<Expr>,
    },
    Relabel(Box<Expr>),
    Cast {
        operand: Box<Expr>,
        explicit: bool,
    },
    And(Vec<Expr>),
    Or(Vec<Expr>),
    Not(Box<Expr>),
    Is {
        operand: Box<Expr>,
        test: Test,
    },
    Distinct {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    InList {
        operand: Box<Expr>,
        list: Vec<Expr>,
    },
    Quantified {
        all: bool,
        operand: Box<Expr>,
        array: Box<Expr>,
        test: Arc<Expr>,
    },
    Case {
        branches: Vec<(Expr, Expr)>,
        otherwise: Box<Expr>,
    },
    Switch {
        operand: Box<Expr>,
        branches: Vec<(Expr, Arc<Expr>, Expr)>,
        otherwise: Box<Expr>,
    },
    Coalesce(Vec<Expr>),
    NullIf {
        left: Box<Expr>,
        right: Box<Expr>,
    },
    Greatest(Vec<Expr>),
    Least(Vec<Expr>),
    Array(Vec<Expr>),
    Row(Vec<Expr>),
    Field {
        record: Box<Expr>,
        index: usize,
    },
    Subscript {
        container: Box<Expr>,
        subscripts: Vec<Subscript>,
    },
    Assign {
        container: Box<Expr>,
        subscripts: Vec<Subscript>,
        value: Box<Expr>,
    },
    Subquery {
        id: usize,
        arguments: Vec<Expr>,
    },
    Placeholder {
        tag: u8,
        id: usize,
        arguments: Vec<Expr>,
    },
    Attempt {
        operand: Box<Expr>,
        runs_statements: bool,
        keeps_error: bool,
    },
    RowOrder {
        comparison: Comparison,
        left: Box<[Expr]>,
        right: Box<[Expr]>,
    },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Constant")]
struct StoredConstant(Value);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Subscript")]
enum StoredSubscript {
    Index(Expr),
    Slice(Option<Expr>, Option<Expr>),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Test")]
enum StoredTest {
    Null,
    NotNull,
    True,
    NotTrue,
    False,
    NotFalse,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Comparison")]
enum StoredComparison {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Volatility")]
enum StoredVolatility {
    Immutable,
    Stable,
    Volatile,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Type")]
struct StoredType {
    oid: u32,
    typmod: i32,
    definition: Option<Arc<Definition>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Definition")]
enum StoredDefinition {
    Array(Type),
    Enum(EnumType),
    Domain(DomainType),
    Record(RecordType),
    Unlike(Vec<Field>),
    Collated(Collation),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Collation")]
struct StoredCollation {
    oid: u32,
    rules: Arc<CollationRules>,
}

/// The locale, and whether it is deterministic.
type StoredCollationRules = (String, bool);

impl Serialize for CollationRules {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.locale, self.is_deterministic).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CollationRules {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (locale, is_deterministic) = StoredCollationRules::deserialize(deserializer)?;
        Self::new(&locale, is_deterministic).map_err(serde::de::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "TypeName")]
struct StoredTypeName {
    oid: u32,
    array_oid: u32,
    schema: String,
    name: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "EnumType")]
struct StoredEnumType {
    name: TypeName,
    labels: Vec<Arc<EnumLabel>>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "EnumLabel")]
struct StoredEnumLabel {
    oid: u32,
    order: f32,
    #[serde(deserialize_with = "format_4::suborder")]
    suborder: Vec<i64>,
    text: String,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DomainType")]
struct StoredDomainType {
    name: TypeName,
    base: Type,
    not_null: bool,
    checks: Vec<(String, Expr)>,
    default: Option<Expr>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RecordType")]
struct StoredRecordType {
    name: Option<TypeName>,
    fields: Vec<Field>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Field")]
struct StoredField {
    name: String,
    ty: Type,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Settings")]
struct StoredSettings {
    #[serde(with = "stored_zone")]
    time_zone: TimeZone,
    date_style: DateStyle,
    date_order: DateOrder,
    interval_style: IntervalStyle,
    extra_float_digits: i8,
    escape_bytea: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DateStyle")]
enum StoredDateStyle {
    Iso,
    Sql,
    Postgres,
    German,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "DateOrder")]
enum StoredDateOrder {
    MonthDayYear,
    DayMonthYear,
    YearMonthDay,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "IntervalStyle")]
enum StoredIntervalStyle {
    Postgres,
    PostgresVerbose,
    SqlStandard,
    Iso8601,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Order")]
struct StoredOrder {
    descending: bool,
    nulls_first: bool,
}

/// A stored expression names a function by its signature, so functions can be added and reordered freely.
type StoredFunction = (u32, String, String, Vec<Type>, Type, Volatility, bool, bool);

impl Serialize for Function {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (
            self.oid,
            &self.schema,
            &self.name,
            &self.arguments,
            &self.result,
            self.volatility,
            self.strict,
            self.variadic,
        )
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Function {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (oid, schema, name, arguments, result, volatility, strict, variadic) =
            StoredFunction::deserialize(deserializer)?;
        let stored = Self {
            volatility,
            strict,
            is_in_stored_sql: true,
            ..Self::host(oid, &schema, &name, arguments, result)
        };
        let found = builtins().find(&stored).map(Arc::as_ref).cloned();
        let function = found.unwrap_or(stored);
        Ok(Self {
            variadic,
            is_in_stored_sql: function.minds_its_caller(),
            ..function
        })
    }
}

/// A time zone as its name, its POSIX rule or its offset.
mod stored_zone {
    use jiff::fmt::temporal::{DateTimeParser, DateTimePrinter};
    use jiff::tz::{TimeZone, TimeZoneDatabase};
    use serde::{Deserialize, Deserializer, Serializer, de, ser};

    pub(super) fn serialize<S: Serializer>(zone: &TimeZone, out: S) -> Result<S::Ok, S::Error> {
        let text = DateTimePrinter::new().time_zone_to_string(zone);
        out.serialize_str(&text.map_err(ser::Error::custom)?)
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(input: D) -> Result<TimeZone, D::Error> {
        let text = String::deserialize(input)?;
        let zone = DateTimeParser::new().parse_time_zone_with(&TimeZoneDatabase::bundled(), text);
        zone.map_err(de::Error::custom)
    }
}
