//! What the catalog says about each kind of object.
//!
//! Each definition is one replicated document, and each of its fields is one cell, so two nodes that change
//! different fields at once both get their way. Fields that make sense only together share a struct.
//!
//! Columns are named by their position in [`Table::columns`](super::Table::columns), in lists and in expressions
//! alike. Positions differ between versions of a table, so a definition is read against the catalog that it came from
//! or is given to. On disk they are column ids.

mod constraint;
mod policy;
mod routine;
mod table;

pub use constraint::*;
pub use policy::*;
pub use routine::*;
use serde::{Deserialize, Serialize};
pub use siding_syntax::ast::{ExclusionOperator, ParameterMode, ReferentialAction, Timing};
use siding_values::{Expr, Type};
pub use table::*;

/// The identity of a catalog object: the same on all nodes, for as long as the object lives.
pub type Oid = u32;

/// Any object that the catalog stores.
#[derive(Clone, Debug, PartialEq)]
pub enum Definition {
    Schema(Schema),
    Table(TableDefinition),
    Column(Column),
    Index(Index),
    Constraint(Constraint),
    Trigger(Trigger),
    Sequence(Sequence),
    View(View),
    Enum(Enum),
    Domain(Domain),
    Function(Function),
    Comment(Comment),
    Composite(Composite),
    Extension(Extension),
    Collation(Collation),
    Setting(Setting),
    Policy(Policy),
}

impl Definition {
    pub fn oid(&self) -> Oid {
        self.heading().oid
    }
}

/// An expression both as SQL and bound. `Expr::Column(n)` is the table's column at position `n`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expression {
    pub sql: String,
    pub bound: Expr,
}

/// A namespace.
#[derive(Clone, Debug, PartialEq)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
}

/// A sequence. Its position is not part of the catalog.
#[derive(Clone, Debug, PartialEq)]
pub struct Sequence {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub data_type: Type,
    pub start: i64,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache: i64,
    pub cycle: bool,
    /// The [`Column::oid`] of the column that owns it.
    pub owner: Option<Oid>,
}

/// A view.
#[derive(Clone, Debug, PartialEq)]
pub struct View {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub query: ViewQuery,
    pub options: Vec<(String, String)>,
    /// Whether it stands for a partition of an imported table, and so has whichever columns that has.
    pub is_partition: bool,
}

/// What a view shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewQuery {
    pub sql: String,
    pub columns: Vec<(String, Type)>,
    /// The objects that the query uses, columns included.
    pub depends_on: Vec<Oid>,
}

/// An enumerated type.
#[derive(Clone, Debug, PartialEq)]
pub struct Enum {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    /// In their order.
    pub labels: Vec<EnumLabel>,
}

/// One value of an enumerated type. Each is a cell of its own, so labels that two nodes add at once are both kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EnumLabel {
    pub oid: Oid,
    pub name: String,
    /// With `suborder`, its place among the labels. Neither ever changes.
    pub order: f32,
    #[serde(deserialize_with = "siding_values::format_4::suborder")]
    pub suborder: Vec<i64>,
}

impl EnumLabel {
    /// As [`siding_values::EnumLabel::tiebreak`].
    pub fn tiebreak(&self) -> impl Iterator<Item = i64> {
        self.suborder.iter().copied().chain([self.oid.into()])
    }
}

/// A composite type that is not the row type of a relation.
#[derive(Clone, Debug, PartialEq)]
pub struct Composite {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub fields: Vec<(String, Type)>,
}

/// An extension that was created. What it holds is up to the layer above.
#[derive(Clone, Debug, PartialEq)]
pub struct Extension {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
}

/// The value that a setting has at the start of every session.
#[derive(Clone, Debug, PartialEq)]
pub struct Setting {
    pub oid: Oid,
    pub name: String,
    pub value: String,
}

/// A domain.
#[derive(Clone, Debug, PartialEq)]
pub struct Domain {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub base: Type,
    pub collation: Option<String>,
    pub not_null: bool,
    pub default: Option<Expression>,
    pub checks: Vec<DomainCheck>,
}

/// A CHECK of a domain. `VALUE` is `Expr::Column(0)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DomainCheck {
    pub oid: Oid,
    pub name: String,
    pub condition: Expression,
    pub validated: bool,
}

/// The comment on an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Comment {
    pub oid: Oid,
    pub object: Oid,
    /// The column's number if the object is a view, and otherwise 0: a table's column is an object of its own.
    pub part: i16,
    pub text: Option<String>,
}

/// What `CREATE COLLATION` makes. A type that has it carries a copy of the rules, and so outlives a concurrent drop.
#[derive(Clone, Debug, PartialEq)]
pub struct Collation {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub rules: std::sync::Arc<siding_values::CollationRules>,
}
