//! The definitions of a table and of its columns.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use siding_store::ColumnId;
use siding_values::{Expr, Settings, Type, Value, cell};

use super::{Expression, Oid, ViewQuery};
use crate::schema::catalog::{ColumnAdvice, Replication, ScopeOptions, TableAdvice};
use crate::schema::large::ByteUse;
use crate::schema::retention::Retention;
use crate::schema::sums::SumCells;
use crate::schema::type_history::{Method, TypeHistory};

/// A table without its columns, indexes, constraints and triggers, which are objects of their own.
#[derive(Clone, Debug, PartialEq)]
pub struct TableDefinition {
    pub oid: Oid,
    /// A table in [`TEMPORARY_SCHEMA`](crate::schema::catalog::TEMPORARY_SCHEMA) is temporary.
    pub schema: Oid,
    pub name: String,
    /// Set through [`Transaction::set_scope`](crate::Transaction::set_scope).
    pub scope: ScopeRule,
    pub scope_options: ScopeOptions,
    pub replication: Replication,
    /// Storage parameters, which are kept only to be shown.
    pub options: Vec<(String, String)>,
    /// Set if this table is a materialized view.
    pub materialized: Option<Materialized>,
    /// After `DISABLE TRIGGER ALL`: writes to it are not held to foreign keys, and set off no referential action.
    pub ignores_foreign_keys: bool,
    pub advice: TableAdvice,
    /// For the columns that have none. Set through [`Transaction::set_merge`](crate::Transaction::set_merge).
    pub merge: Option<MergePolicy>,
    /// Set through [`Transaction::set_priority`](crate::Transaction::set_priority).
    pub priority: Option<Priority>,
    /// The name of the unique index whose duplicates are set aside. A dump has the rule before the index.
    pub set_aside: Option<String>,
    /// Set if it was imported from a partitioned table: the names of those partitions that had partitions of their own.
    pub partitioned: Option<Vec<String>>,
    /// Set through [`Transaction::set_retention`](crate::Transaction::set_retention). Read it through `retention_rule`.
    pub retention: Option<Retention>,
}

/// The rule that makes a table's transactions urgent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Priority {
    /// What a row that they leave must meet, as SQL. With none, any write counts.
    pub condition: Option<String>,
}

/// How two writes of a column merge that did not see each other, and what becomes of one that loses. It is stored by its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum MergePolicy {
    /// It is in `siding.lost_updates`.
    #[default]
    Latest,
    /// It is in `siding.conflicts` too.
    Review,
    /// It is not listed.
    Quiet,
    /// As `Latest`, but a write of any of a table's columns with this policy writes them all.
    Together,
    /// Each update adds to the value (`sums.rs`).
    Sum,
    /// The same, unless its expression does not read the column.
    SumOrSet,
}

impl MergePolicy {
    pub const ALL: [Self; 6] = [
        Self::Latest,
        Self::Review,
        Self::Quiet,
        Self::Together,
        Self::Sum,
        Self::SumOrSet,
    ];

    pub fn is_sum(self) -> bool {
        matches!(self, Self::Sum | Self::SumOrSet)
    }

    /// Whether its lost updates are in `siding.conflicts` too.
    pub(crate) fn needs_review(self) -> bool {
        self == Self::Review || self.is_sum()
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Latest => "latest",
            Self::Review => "review",
            Self::Quiet => "quiet",
            Self::Together => "together",
            Self::Sum => "sum",
            Self::SumOrSet => "sum_or_set",
        }
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|policy| policy.name() == name)
    }
}

/// Where the rows of a materialized view come from. In all else it is a table, and replicates as one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Materialized {
    pub query: ViewQuery,
    /// False after `WITH NO DATA`, when it may not be read.
    pub populated: bool,
    /// What its rows have been made from, by any refresh.
    pub sources: Sources,
}

/// The tables that a query reads, through views too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sources {
    /// Those that it is known to read.
    pub tables: BTreeSet<Oid>,
    /// Whether it may read any other: in a user's function, or through a system relation.
    pub any_table: bool,
}

impl Sources {
    /// Adds those of `other`.
    pub fn add(&mut self, other: &Self) {
        self.tables.extend(&other.tables);
        self.any_table |= other.any_table;
    }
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
    /// Only nodes that hold everything have them. See [`Replication`]. It is also the rule of each
    /// materialized view that has a scoped table among its [`Sources`].
    Depots,
    /// Each node has its own. It follows from the mode `local`.
    Local,
}

impl ScopeRule {
    /// The rule of a table whose scope column another node has dropped. It names no foreign key, so the
    /// rows stay where they are. New ones are kept on the depots.
    pub(crate) const LOST_COLUMN: Self = Self::Parent(0);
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
    /// Set through [`Transaction::set_attachment`](crate::Transaction::set_attachment).
    pub is_attachment: bool,
    /// Set through [`Transaction::set_merge`](crate::Transaction::set_merge).
    pub merge: Option<MergePolicy>,
    pub(crate) storage: Storage,
}

/// Where and how a column's values are in the rows' documents.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Storage {
    /// The cell that stands in for a row that was written without knowing this column. It is of the
    /// column's first type.
    pub missing: Vec<u8>,
    /// Set if such a row is to be given a value of its own instead. Read it through [`Self::fill`].
    pub fill: Option<Fill>,
    /// This and the fields below follow from the other cells of the definition.
    #[serde(skip, default = "no_cell")]
    pub cell: ColumnId,
    #[serde(skip)]
    pub history: TypeHistory,
    /// Whether cells may have been written under another type: before a conversion, or by a node that
    /// created the column at the same time. Such a column can have late rows listed, so it is also set for one that
    /// [replaces another](Self::replaces_unwritten).
    #[serde(skip)]
    pub retyped: bool,
    /// Whether two nodes created the column with different types, so that reading a cell may cast it.
    #[serde(skip)]
    pub has_rival_type: bool,
    /// Whether 0.1.0 has changed its type, which left no conversion.
    #[serde(skip)]
    pub was_cast_in_format_2: bool,
    /// Whether it was added after its table was created. Another node may have added it with a default.
    #[serde(skip)]
    pub was_added: bool,
    /// Whether it was filled from a column that has been dropped, and that rows had without writing it. A row with no cell has
    /// missed that copy.
    #[serde(skip)]
    pub replaces_unwritten: bool,
    /// Set if it is a sum or ever was, so that rows may have tallies.
    #[serde(skip)]
    pub sum: Option<SumCells>,
    /// It follows from the rest of the table.
    #[serde(skip)]
    pub byte_use: ByteUse,
}

fn no_cell() -> ColumnId {
    ColumnId::FIRST_USER
}

/// The volatile default that a column was added with. Later changes of its default are for new rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fill {
    pub expression: Expr,
    pub settings: Settings,
    /// See [`Catalog::digest_of_functions`](crate::Catalog::digest_of_functions).
    pub functions: u128,
}

impl Storage {
    pub fn new(column: Oid) -> Self {
        let history = TypeHistory::default();
        Self {
            missing: cell::to_vec(&Value::Null),
            fill: None,
            cell: history.cell(column),
            history,
            retyped: false,
            has_rival_type: false,
            was_cast_in_format_2: false,
            was_added: false,
            replaces_unwritten: false,
            sum: None,
            byte_use: ByteUse::None,
        }
    }

    /// How a row that has no cell is to be given one. After a rewrite it is listed instead.
    pub fn fill(&self) -> Option<&Fill> {
        let is_in_first_cell = self.history.last_rewrite().is_none();
        self.fill.as_ref().filter(|_| is_in_first_cell)
    }

    /// The cell that stands in for a row that has none, unless there is no telling.
    pub fn missing_cell(&self) -> Option<&[u8]> {
        match self.history.last_rewrite().map(|rewrite| &rewrite.method) {
            Some(Method::Rewrite { missing }) => missing.as_deref(),
            _ => Some(&self.missing),
        }
    }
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
            is_attachment: false,
            merge: None,
            storage: Storage::new(oid),
        }
    }
}

/// `GENERATED ... AS IDENTITY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub always: bool,
    pub sequence: Oid,
}
