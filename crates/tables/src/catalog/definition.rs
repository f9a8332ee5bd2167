//! What the catalog says about each kind of object.
//!
//! Each definition is one replicated document, and each of its fields is one cell, so two nodes that change
//! different fields at once both get their way. Fields that make sense only together share a struct.
//!
//! Columns are named by their position in [`Table::columns`](super::Table::columns), in lists and in expressions
//! alike. Positions differ between versions of a table, so a definition is read against the catalog that it came from
//! or is given to. On disk they are column ids.

use serde::{Deserialize, Serialize};
use siding_store::ColumnId;
pub use siding_syntax::ast::{ParameterMode, ReferentialAction, Timing};
use siding_values::{Expr, Type, Volatility};

use super::identity::cell_id;
use super::{ColumnAdvice, RoutineAdvice, TableAdvice};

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
    Setting(Setting),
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

/// A table without its columns, indexes, constraints and triggers, which are objects of their own.
#[derive(Clone, Debug, PartialEq)]
pub struct TableDefinition {
    pub oid: Oid,
    /// A table in [`TEMPORARY_SCHEMA`](super::TEMPORARY_SCHEMA) is temporary.
    pub schema: Oid,
    pub name: String,
    /// Set through [`Transaction::set_scope`](crate::Transaction::set_scope).
    pub scope: ScopeRule,
    /// Storage parameters, which are kept only to be shown.
    pub options: Vec<(String, String)>,
    /// Set if this table is a materialized view.
    pub materialized: Option<Materialized>,
    /// After `DISABLE TRIGGER ALL`: writes to it are not held to foreign keys, and set off no referential action.
    pub ignores_foreign_keys: bool,
    pub advice: TableAdvice,
}

/// Where the rows of a materialized view come from. In all else it is a table, and replicates as one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    pub query: ViewQuery,
    /// False after `WITH NO DATA`, when it may not be read.
    pub populated: bool,
}

/// Which scope a table's rows are in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScopeRule {
    /// Every node holds them.
    #[default]
    Global,
    /// The scope is this column's value as text.
    Column(usize),
    /// The scope is that of the row which this foreign key points to.
    Parent(Oid),
}

/// A column of a table.
#[derive(Clone, Debug, PartialEq)]
pub struct Column {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    /// PostgreSQL's `attnum`: from 1, with gaps where columns were dropped. Assigned when the column is created.
    pub number: i16,
    /// Changed through [`Transaction::change_column_type`](crate::Transaction::change_column_type).
    pub data_type: Type,
    pub collation: Option<String>,
    pub not_null: bool,
    /// The default, as SQL.
    pub default: Option<String>,
    pub identity: Option<Identity>,
    /// The expression of a generated column, cast to its type. It is computed when a row is read.
    pub generated: Option<Expression>,
    pub advice: ColumnAdvice,
    pub(crate) storage: Storage,
}

/// Where and how a column's values are in the rows' documents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Storage {
    pub cell: ColumnId,
    /// How often it has moved to a new cell, for a change of type that could not be applied to late writes.
    pub rewrites: u32,
    /// Whether cells may have been written under another type. It follows from the rest of the document.
    #[serde(skip)]
    pub retyped: bool,
    /// The encoded value of a row that was written without knowing this column. Empty for NULL.
    pub missing: Vec<u8>,
    /// Whether such a row is to be given the column's default instead, which differs for each row.
    pub needs_filling: bool,
}

impl Column {
    /// A nullable column with no default.
    pub fn new(oid: Oid, table: Oid, name: impl Into<String>, data_type: Type) -> Self {
        Self {
            oid,
            table,
            name: name.into(),
            number: 0,
            data_type,
            collation: None,
            not_null: false,
            default: None,
            identity: None,
            generated: None,
            advice: ColumnAdvice::default(),
            storage: Storage {
                cell: cell_id(oid, 0),
                rewrites: 0,
                retyped: false,
                missing: Vec::new(),
                needs_filling: false,
            },
        }
    }
}

/// `GENERATED ... AS IDENTITY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub always: bool,
    pub sequence: Oid,
}

/// An index. That of a primary key or unique constraint is created first, and named by the constraint.
#[derive(Clone, Debug, PartialEq)]
pub struct Index {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    /// The access method that was asked for. Every index is ordered, whatever this says.
    pub method: String,
    pub keys: Vec<IndexKey>,
    pub include: Vec<usize>,
    pub predicate: Option<Expression>,
    /// Local writes may not add duplicates. A merge may, so nothing can be concluded from this.
    pub unique: bool,
    pub nulls_not_distinct: bool,
    pub options: Vec<(String, String)>,
}

/// One part of an index's key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    pub source: KeySource,
    pub descending: bool,
    pub nulls_first: bool,
    pub operator_class: Option<String>,
    pub collation: Option<String>,
}

/// Where a part of a key comes from.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum KeySource {
    Column(usize),
    Expression(Expression, Type),
}

impl IndexKey {
    /// A column in ascending order.
    pub fn column(position: usize) -> Self {
        let source = KeySource::Column(position);
        Self { source, descending: false, nulls_first: false, operator_class: None, collation: None }
    }

    /// The column's position, unless this is an expression.
    pub fn position(&self) -> Option<usize> {
        match self.source {
            KeySource::Column(position) => Some(position),
            KeySource::Expression(..) => None,
        }
    }
}

/// A constraint of a table. NOT NULL is a property of the column.
#[derive(Clone, Debug, PartialEq)]
pub struct Constraint {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    pub kind: ConstraintKind,
    pub deferral: Deferral,
    /// False while it is `NOT VALID`: only rows that are written after it are checked and listed.
    pub validated: bool,
}

/// What a constraint asks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConstraintKind {
    PrimaryKey { index: Oid },
    Unique { index: Oid },
    ForeignKey(ForeignKey),
    Check(Expression),
}

impl Constraint {
    /// The index that a primary key or unique constraint owns.
    pub fn index(&self) -> Option<Oid> {
        match self.kind {
            ConstraintKind::PrimaryKey { index } | ConstraintKind::Unique { index } => Some(index),
            ConstraintKind::ForeignKey(_) | ConstraintKind::Check(_) => None,
        }
    }

    /// The details, if this is a foreign key.
    pub fn foreign_key(&self) -> Option<&ForeignKey> {
        match &self.kind {
            ConstraintKind::ForeignKey(key) => Some(key),
            _ => None,
        }
    }
}

/// When a constraint is checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Deferral {
    #[default]
    NotDeferrable,
    InitiallyImmediate,
    InitiallyDeferred,
}

/// A foreign key, as seen from the table that has it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// Positions in the parent table, pairwise with `columns`.
    pub parent_columns: Vec<usize>,
    /// The parent's unique index on exactly those columns, in any order.
    pub parent_index: Oid,
    pub match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    /// The columns of `ON DELETE SET NULL (...)` or `SET DEFAULT (...)`. Empty for all.
    pub on_delete_columns: Vec<usize>,
}

/// A trigger of a table or view.
#[derive(Clone, Debug, PartialEq)]
pub struct Trigger {
    pub oid: Oid,
    pub table: Oid,
    pub name: String,
    pub function: Oid,
    pub arguments: Vec<String>,
    pub timing: Timing,
    pub events: Events,
    /// The columns of `UPDATE OF`. Empty for any.
    pub columns: Vec<usize>,
    pub for_each_row: bool,
    /// The `WHEN` condition, as SQL.
    pub condition: Option<String>,
    pub old_table: Option<String>,
    pub new_table: Option<String>,
    /// Set for a constraint trigger.
    pub deferral: Option<Deferral>,
    pub enabled: Enabled,
}

/// In which sessions a trigger fires, by their `session_replication_role`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Enabled {
    Never,
    AtOrigin,
    AtReplica,
    Always,
}

/// What fires a trigger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Events {
    pub insert: bool,
    pub update: bool,
    pub delete: bool,
    pub truncate: bool,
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
    /// PostgreSQL's `enumsortorder`. It never changes.
    pub order: f32,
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

/// A function or procedure.
#[derive(Clone, Debug, PartialEq)]
pub struct Function {
    pub oid: Oid,
    pub schema: Oid,
    pub name: String,
    pub routine: Routine,
}

/// All that `CREATE OR REPLACE FUNCTION` replaces.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Routine {
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    pub returns: Type,
    pub returns_set: bool,
    pub language: String,
    pub body: String,
    /// Set for a `RETURN` or `BEGIN ATOMIC` body, whose names were given their meanings when it was created.
    pub bound_body: Option<BoundBody>,
    pub volatility: Volatility,
    pub strict: bool,
    pub security_definer: bool,
    /// Its `SET` clauses.
    pub settings: Vec<(String, String)>,
    pub advice: RoutineAdvice,
}

/// What is kept of a body that is bound as a view is, besides its statements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BoundBody {
    /// Whether it was `RETURN x`, which is kept as `SELECT x`.
    pub is_return: bool,
    pub depends_on: Vec<Oid>,
}

impl Routine {
    /// The objects that its body keeps from being dropped.
    pub fn depends_on(&self) -> &[Oid] {
        self.bound_body.as_ref().map_or(&[], |body| &body.depends_on)
    }

    /// The parameters that a caller passes, whose types tell functions of one name apart.
    pub fn inputs(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| !matches!(parameter.mode, ParameterMode::Out | ParameterMode::Table))
    }
}

/// A parameter of a function.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: Option<String>,
    pub data_type: Type,
    pub mode: ParameterMode,
    /// The default, as SQL.
    pub default: Option<String>,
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
