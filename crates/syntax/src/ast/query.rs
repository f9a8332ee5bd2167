//! Queries, and the statements that write rows.

use serde::{Deserialize, Serialize};

use super::{Expr, Name, Position, Subscript, TypeName, Window};

/// A SELECT, a VALUES list or a set operation, with the clauses that may follow any of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Query {
    pub with: Option<With>,
    pub body: QueryBody,
    pub order_by: Vec<OrderBy>,
    /// `LIMIT ALL` is a null literal.
    pub limit: Option<Expr>,
    pub offset: Option<Expr>,
    /// `FETCH FIRST .. WITH TIES`.
    pub with_ties: bool,
    pub locking: Vec<Locking>,
}

impl From<QueryBody> for Query {
    fn from(body: QueryBody) -> Self {
        Self {
            with: None,
            body,
            order_by: vec![],
            limit: None,
            offset: None,
            with_ties: false,
            locking: vec![],
        }
    }
}

/// What yields a query's rows. `TABLE t` is `SELECT * FROM t`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum QueryBody {
    Select(Box<Select>),
    Values(Vec<Vec<Expr>>),
    /// Two or more operands, combined from the left: a chain of one operator is one node, however long.
    SetOperation {
        operator: SetOperator,
        all: bool,
        operands: Vec<Query>,
    },
}

/// How a set operation combines its operands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOperator {
    Union,
    Intersect,
    Except,
}

/// `SELECT .. FROM .. WHERE .. GROUP BY .. HAVING .. WINDOW ..`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Select {
    pub distinct: Distinct,
    pub targets: Vec<Target>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub group_by: Vec<GroupBy>,
    /// `GROUP BY DISTINCT`.
    pub group_distinct: bool,
    pub having: Option<Expr>,
    pub windows: Vec<(String, Window)>,
}

/// Which duplicates a SELECT removes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Distinct {
    #[default]
    No,
    Rows,
    On(Vec<Expr>),
}

/// An entry of a select list or of RETURNING.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub expr: Expr,
    pub alias: Option<String>,
}

/// An entry of GROUP BY. `(a, b)` is an [`Expr::Row`], which stands for its members.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupBy {
    Expr(Expr),
    /// `()`.
    Empty,
    Rollup(Vec<Expr>),
    Cube(Vec<Expr>),
    Sets(Vec<GroupBy>),
}

/// An entry of ORDER BY. `USING <` and `USING >` are ascending and descending.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderBy {
    pub expr: Expr,
    pub descending: bool,
    /// When not given, nulls sort as the largest values.
    pub nulls_first: Option<bool>,
}

/// `FOR UPDATE [OF ..] [NOWAIT | SKIP LOCKED]` and its kin.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Locking {
    pub strength: RowLock,
    pub of: Vec<Name>,
    pub wait: LockWait,
}

/// A lock on a row, weakest first. An UPDATE takes `NoKeyUpdate` (and is upgraded if it changes a key), a DELETE takes `Update`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RowLock {
    KeyShare,
    Share,
    NoKeyUpdate,
    Update,
}

/// What to do about a row that someone else has locked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockWait {
    Wait,
    SkipLocked,
    NoWait,
}

/// A WITH clause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct With {
    pub recursive: bool,
    pub tables: Vec<CommonTable>,
}

/// One query of a WITH clause.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommonTable {
    pub name: String,
    pub columns: Vec<String>,
    /// `[NOT] MATERIALIZED`, if given.
    pub materialized: Option<bool>,
    pub statement: DataStatement,
    pub search: Option<Search>,
    pub cycle: Option<Box<Cycle>>,
    pub position: Position,
}

/// `SEARCH {BREADTH | DEPTH} FIRST BY columns SET sequence`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub breadth_first: bool,
    pub columns: Vec<String>,
    pub sequence: String,
}

/// `CYCLE columns SET mark TO marked DEFAULT unmarked USING path`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cycle {
    pub columns: Vec<String>,
    pub mark: String,
    pub marked: Expr,
    pub unmarked: Expr,
    pub path: String,
}

/// A statement that reads or writes rows, and so has a plan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DataStatement {
    Query(Box<Query>),
    Insert(Box<Insert>),
    Update(Box<Update>),
    Delete(Box<Delete>),
    Merge(Box<Merge>),
}

impl DataStatement {
    /// Its WITH clause.
    pub fn with_mut(&mut self) -> &mut Option<With> {
        match self {
            Self::Query(query) => &mut query.with,
            Self::Insert(insert) => &mut insert.with,
            Self::Update(update) => &mut update.with,
            Self::Delete(delete) => &mut delete.with,
            Self::Merge(merge) => &mut merge.with,
        }
    }
}

/// `AS name (columns)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alias {
    pub name: String,
    pub columns: Vec<String>,
}

/// An entry of FROM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromItem {
    /// A table, a view or a query of WITH.
    Table {
        name: Name,
        alias: Option<Alias>,
    },
    Subquery {
        query: Box<Query>,
        lateral: bool,
        alias: Option<Alias>,
    },
    /// One function, or several in `ROWS FROM (..)`. `unnest(a, b)` is still one call here.
    Functions {
        functions: Vec<FromFunction>,
        lateral: bool,
        ordinality: bool,
        alias: Option<Alias>,
    },
    Join(Box<Join>),
}

/// A function in FROM.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FromFunction {
    /// An [`Expr::Call`], or something that looks like one, such as COALESCE or CAST.
    pub call: Expr,
    /// `AS (a int, b text)`, for a function that returns `record`.
    pub columns: Vec<(String, TypeName)>,
}

/// Two entries of FROM, joined.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub kind: JoinKind,
    pub left: FromItem,
    pub right: FromItem,
    pub condition: JoinCondition,
    pub alias: Option<Alias>,
}

/// Which unmatched rows a join keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
}

/// Which rows a join matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum JoinCondition {
    Cross,
    On(Expr),
    Using {
        columns: Vec<String>,
        alias: Option<String>,
    },
    Natural,
}

/// The table that a statement writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetTable {
    pub name: Name,
    pub alias: Option<String>,
}

/// A column that a statement writes, or with subscripts a part of one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TargetColumn {
    pub name: String,
    /// The way into a composite column, which any subscripts follow.
    pub fields: Vec<String>,
    pub subscripts: Vec<Subscript>,
    pub position: Position,
}

/// An entry of SET. `(a, b) = (1, 2)` arrives as two of the first kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Assignment {
    Column(TargetColumn, Expr),
    /// `(a, b) = (SELECT ..)`.
    Subquery(Vec<TargetColumn>, Box<Query>),
}

/// `OVERRIDING .. VALUE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Overriding {
    System,
    User,
}

/// INSERT.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Insert {
    pub with: Option<With>,
    pub table: TargetTable,
    pub columns: Vec<TargetColumn>,
    pub overriding: Option<Overriding>,
    /// `None` is `DEFAULT VALUES`.
    pub source: Option<Query>,
    pub on_conflict: Option<OnConflict>,
    pub returning: Vec<Target>,
}

/// `ON CONFLICT ..`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OnConflict {
    pub target: Option<ConflictTarget>,
    pub action: ConflictAction,
}

/// The unique index that ON CONFLICT watches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConflictTarget {
    /// Each key is a column or an expression.
    Index {
        keys: Vec<Expr>,
        filter: Option<Expr>,
    },
    Constraint(String),
}

/// What ON CONFLICT does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConflictAction {
    Nothing,
    Update {
        assignments: Vec<Assignment>,
        filter: Option<Expr>,
    },
}

/// UPDATE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update {
    pub with: Option<With>,
    pub table: TargetTable,
    pub assignments: Vec<Assignment>,
    pub from: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<Target>,
}

/// DELETE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Delete {
    pub with: Option<With>,
    pub table: TargetTable,
    pub using: Vec<FromItem>,
    pub filter: Option<Expr>,
    pub returning: Vec<Target>,
}

/// MERGE.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Merge {
    pub with: Option<With>,
    pub table: TargetTable,
    pub source: FromItem,
    pub condition: Expr,
    pub clauses: Vec<MergeClause>,
}

/// `WHEN [NOT] MATCHED [AND ..] THEN ..`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MergeClause {
    pub matched: bool,
    pub condition: Option<Expr>,
    pub action: MergeAction,
}

/// What a clause of MERGE does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MergeAction {
    Nothing,
    Update(Vec<Assignment>),
    Delete,
    /// No values is `DEFAULT VALUES`.
    Insert {
        columns: Vec<TargetColumn>,
        overriding: Option<Overriding>,
        values: Vec<Expr>,
    },
}
