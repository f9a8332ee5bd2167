//! The statements that define tables, indexes and sequences.

use serde::{Deserialize, Serialize};

use super::{Expr, Name, NamedOption, Query, Role, TypeName};

/// How long a relation lasts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Persistence {
    #[default]
    Permanent,
    Unlogged,
    Temporary,
}

/// What COMMIT does to a temporary table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OnCommit {
    PreserveRows,
    DeleteRows,
    Drop,
}

/// CREATE TABLE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateTable {
    pub name: Name,
    pub persistence: Persistence,
    pub if_not_exists: bool,
    pub elements: Vec<TableElement>,
    pub on_commit: Option<OnCommit>,
    /// `WITH (fillfactor = ..)`.
    pub storage: Vec<NamedOption>,
}

/// `CREATE TABLE .. AS`, `SELECT .. INTO` and `CREATE MATERIALIZED VIEW`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateTableAs {
    pub name: Name,
    pub persistence: Persistence,
    pub if_not_exists: bool,
    pub materialized_view: bool,
    pub columns: Vec<String>,
    pub on_commit: Option<OnCommit>,
    pub storage: Vec<NamedOption>,
    pub query: Query,
    pub with_data: bool,
}

/// An entry in the brackets of CREATE TABLE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TableElement {
    Column(Box<ColumnDefinition>),
    Constraint(Box<Constraint>),
    Like(Name, LikeOptions),
}

/// What `LIKE .. INCLUDING ..` copies. Siding has no statistics, storage or compression settings to copy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LikeOptions {
    pub comments: bool,
    pub constraints: bool,
    pub defaults: bool,
    pub generated: bool,
    pub identity: bool,
    pub indexes: bool,
}

/// A column. The parser has refused clauses that contradict one another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnDefinition {
    pub name: String,
    /// `serial` and its kin arrive as unqualified type names.
    pub type_name: TypeName,
    pub collation: Option<Name>,
    /// `NOT NULL` or `NULL`, if either was written.
    pub not_null: Option<bool>,
    pub default: Option<Expr>,
    pub identity: Option<Identity>,
    /// `GENERATED ALWAYS AS (..) STORED`.
    pub generated: Option<Expr>,
    /// Written as if on the table: keys already name this column.
    pub constraints: Vec<Constraint>,
}

/// `GENERATED .. AS IDENTITY (..)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    pub always: bool,
    pub options: SequenceOptions,
}

/// A constraint on a table or a domain.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Constraint {
    pub name: Option<String>,
    pub kind: ConstraintKind,
    pub deferrable: bool,
    pub initially_deferred: bool,
    pub not_valid: bool,
}

/// What a constraint demands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConstraintKind {
    Check(Expr),
    /// PRIMARY KEY or UNIQUE.
    Key(Key),
    ForeignKey(ForeignKey),
    /// EXCLUDE, as the index that enforces it. That has neither a name nor a table.
    Exclusion(Box<CreateIndex>),
}

/// How an exclusion constraint compares one key. The catalog stores this, so the order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExclusionOperator {
    Equal,
    Overlap,
}

/// PRIMARY KEY or UNIQUE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key {
    pub primary: bool,
    pub columns: Vec<String>,
    pub include: Vec<String>,
    pub nulls_not_distinct: bool,
    pub storage: Vec<NamedOption>,
    /// `USING INDEX name`, in place of columns.
    pub using_index: Option<String>,
}

/// `FOREIGN KEY .. REFERENCES ..`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<String>,
    pub parent: Name,
    /// Empty for the parent's primary key.
    pub parent_columns: Vec<String>,
    pub match_full: bool,
    pub on_update: ReferentialAction,
    pub on_delete: ReferentialAction,
    /// `ON DELETE SET NULL (columns)`; empty for all of them.
    pub delete_sets: Vec<String>,
}

/// What happens to children when their parent goes or changes its key.
/// The catalog stores this, so the order is part of the disk format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReferentialAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

/// ALTER TABLE, and ALTER VIEW, INDEX or SEQUENCE with the same actions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AlterTable {
    pub kind: RelationKind,
    pub name: Name,
    pub if_exists: bool,
    pub actions: Vec<TableAction>,
}

/// The word after ALTER or DROP that names a kind of relation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelationKind {
    Table,
    View,
    MaterializedView,
    Index,
    Sequence,
}

/// One action of ALTER TABLE. Renaming and SET SCHEMA are statements of their own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "a statement has few actions, and boxes would hinder matching"
)]
pub enum TableAction {
    AddColumn {
        column: Box<ColumnDefinition>,
        if_not_exists: bool,
    },
    DropColumn {
        column: String,
        if_exists: bool,
        cascade: bool,
    },
    AlterColumn {
        column: String,
        action: ColumnAction,
    },
    TuneColumn {
        column: String,
        tuning: ColumnTuning,
    },
    AddConstraint(Box<Constraint>),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    ValidateConstraint(String),
    AlterConstraint {
        name: String,
        deferrable: bool,
        initially_deferred: bool,
    },
    /// `ENABLE TRIGGER` or `DISABLE TRIGGER`.
    EnableTriggers {
        triggers: TriggerChoice,
        /// Whether they are to fire in ordinary sessions, and whether where `session_replication_role` is `replica`.
        enabled: (bool, bool),
    },
    Owner(Role),
    SetStorage(Vec<NamedOption>),
    ResetStorage(Vec<String>),
    /// `SET LOGGED` or `SET UNLOGGED`.
    SetLogged(bool),
    /// `CLUSTER ON index`, or `SET WITHOUT CLUSTER`.
    Cluster(Option<String>),
    ReplicaIdentity(ReplicaIdentity),
    /// `ENABLE` or `DISABLE ROW LEVEL SECURITY`.
    RowSecurity(bool),
    /// `FORCE` or `NO FORCE ROW LEVEL SECURITY`.
    ForceRowSecurity(bool),
    /// Asks for what is so of every table: no OIDs, the default tablespace.
    AsItIs,
}

/// What follows `REPLICA IDENTITY`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicaIdentity {
    Default,
    Nothing,
    Full,
    Index(String),
}

/// What `ALTER COLUMN` can say of how to store or analyse a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnTuning {
    Statistics(i32),
    Storage(String),
    Compression(String),
    SetOptions(Vec<NamedOption>),
    ResetOptions(Vec<String>),
}

/// Which triggers to enable or disable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TriggerChoice {
    Named(String),
    User,
    /// Those that enforce foreign keys too.
    All,
}

/// What `ALTER COLUMN` does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnAction {
    SetType {
        type_name: TypeName,
        collation: Option<Name>,
        using: Option<Expr>,
    },
    /// `SET DEFAULT ..`, or `DROP DEFAULT`.
    SetDefault(Option<Expr>),
    /// `SET NOT NULL`, or `DROP NOT NULL`.
    SetNotNull(bool),
    AddIdentity(Identity),
    SetIdentity {
        always: Option<bool>,
        options: SequenceOptions,
    },
    DropIdentity {
        if_exists: bool,
    },
    DropExpression {
        if_exists: bool,
    },
}

/// CREATE INDEX.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CreateIndex {
    pub name: Option<String>,
    pub table: Name,
    pub unique: bool,
    pub nulls_not_distinct: bool,
    /// For an exclusion constraint, each key's operator.
    pub exclusion: Vec<ExclusionOperator>,
    pub concurrently: bool,
    pub if_not_exists: bool,
    /// `btree` unless another was named.
    pub method: String,
    pub keys: Vec<IndexKey>,
    pub include: Vec<String>,
    pub filter: Option<Expr>,
    pub storage: Vec<NamedOption>,
}

/// One key of an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexKey {
    /// An [`Expr::Column`] for a plain column.
    pub expr: Expr,
    pub collation: Option<Name>,
    pub operator_class: Option<Name>,
    pub descending: bool,
    pub nulls_first: Option<bool>,
}

/// The options that were named for a sequence. Of two nested options, `Some(None)` is the `NO ..` or bare form.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SequenceOptions {
    pub type_name: Option<TypeName>,
    pub increment: Option<i64>,
    pub minimum: Option<Option<i64>>,
    pub maximum: Option<Option<i64>>,
    pub start: Option<i64>,
    pub restart: Option<Option<i64>>,
    pub cache: Option<i64>,
    pub cycle: Option<bool>,
    /// `OWNED BY table.column`, or `OWNED BY NONE`.
    pub owned_by: Option<Option<(Name, String)>>,
    /// `SEQUENCE NAME ..`, for an identity column.
    pub sequence_name: Option<Name>,
}
