//! Statements, and those among them that steer a session rather than change the schema.

use serde::{Deserialize, Serialize};

use super::{Call, DataStatement, Definition, Expr, Name, TypeName};

/// One statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Statement {
    /// SELECT, INSERT, UPDATE, DELETE or MERGE.
    Data(DataStatement),
    /// DDL, roles and privileges.
    Definition(Box<Definition>),
    Transaction(TransactionControl),
    /// `SET [LOCAL] name TO ..`. `SET TIME ZONE`, `SET SCHEMA`, `SET NAMES`, `SET ROLE` and `SET SESSION AUTHORIZATION`
    /// arrive as `timezone`, `search_path`, `client_encoding`, `role` and `session_authorization`.
    Set {
        name: String,
        value: SetValue,
        local: bool,
    },
    /// `RESET name`, or `RESET ALL`.
    Reset(Option<String>),
    /// `SHOW name`, or `SHOW ALL`.
    Show(Option<String>),
    /// `SET CONSTRAINTS ..`; no names is `ALL`.
    SetConstraints {
        names: Vec<Name>,
        deferred: bool,
    },
    Discard(Discard),
    Copy(Box<CopyStatement>),
    Declare(Box<DeclareCursor>),
    /// FETCH, or MOVE when `discard` is set.
    Fetch {
        cursor: String,
        direction: FetchDirection,
        discard: bool,
    },
    /// `CLOSE cursor`, or `CLOSE ALL`.
    Close(Option<String>),
    Prepare {
        name: String,
        parameters: Vec<TypeName>,
        statement: DataStatement,
    },
    Execute {
        name: String,
        arguments: Vec<Expr>,
    },
    /// `DEALLOCATE name`, or `DEALLOCATE ALL`.
    Deallocate(Option<String>),
    Listen(String),
    /// `UNLISTEN channel`, or `UNLISTEN *`.
    Unlisten(Option<String>),
    Notify {
        channel: String,
        payload: String,
    },
    Do {
        language: Option<String>,
        body: String,
    },
    Call(Box<Call>),
    Explain {
        options: Vec<NamedOption>,
        statement: Box<Statement>,
    },
    Lock {
        tables: Vec<Name>,
        mode: TableLock,
        no_wait: bool,
    },
    Truncate {
        tables: Vec<Name>,
        restart_identity: bool,
        cascade: bool,
    },
    /// VACUUM, or ANALYZE when `analyze_only` is set. Each table comes with its columns; no tables is all of them.
    Vacuum {
        analyze_only: bool,
        options: Vec<NamedOption>,
        tables: Vec<(Name, Vec<String>)>,
    },
    Reindex {
        target: ReindexTarget,
        options: Vec<NamedOption>,
    },
    Checkpoint,
}

/// An entry of a list of options, such as `FORMAT csv`, `HEADER` or `fillfactor = 70`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedOption {
    pub name: String,
    pub value: OptionValue,
}

/// The value of a [`NamedOption`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum OptionValue {
    Absent,
    /// A word, string or number. The old spellings of flags (`CSV HEADER`) give `true` or `false`.
    Text(String),
    /// `(a, b)`.
    List(Vec<String>),
    /// `*`.
    All,
}

/// The statements that begin, end and mark transactions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TransactionControl {
    /// BEGIN, or START TRANSACTION when `start` is set (only the command tag differs).
    Begin {
        modes: TransactionModes,
        start: bool,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// `SET TRANSACTION ..`.
    Set(TransactionModes),
    /// `SET SESSION CHARACTERISTICS AS TRANSACTION ..`.
    SetDefault(TransactionModes),
}

/// The modes that were named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionModes {
    pub isolation: Option<IsolationLevel>,
    pub read_only: Option<bool>,
    pub deferrable: Option<bool>,
}

/// `ISOLATION LEVEL ..`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IsolationLevel {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    Serializable,
}

/// What SET assigns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SetValue {
    Default,
    /// `FROM CURRENT`.
    Current,
    /// Words, strings and numbers, as text. A time zone given as an interval is `INTERVAL '..'`.
    List(Vec<String>),
}

/// What DISCARD forgets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Discard {
    All,
    Plans,
    Sequences,
    Temporary,
}

/// COPY between the client and the database. Files and programs are refused by the parser.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyStatement {
    pub direction: CopyDirection,
    /// The old spellings arrive as the new: `CSV` is `format csv`, `BINARY` is `format binary`.
    pub options: Vec<NamedOption>,
}

/// Where COPY's rows come from and go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyDirection {
    IntoTable {
        table: Name,
        columns: Vec<String>,
        filter: Option<Expr>,
    },
    OutOfTable {
        table: Name,
        columns: Vec<String>,
    },
    OutOfQuery(DataStatement),
}

/// `DECLARE .. CURSOR`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeclareCursor {
    pub name: String,
    pub binary: bool,
    /// `[NO] SCROLL`, if given.
    pub scroll: Option<bool>,
    pub hold: bool,
    /// Always a query.
    pub statement: DataStatement,
}

/// How FETCH moves. `ALL` is `i64::MAX` rows, FIRST is `Absolute(1)` and LAST is `Absolute(-1)`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FetchDirection {
    Forward(i64),
    Backward(i64),
    Absolute(i64),
    Relative(i64),
}

/// A lock on a table, view or sequence, weakest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TableLock {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

/// What REINDEX rebuilds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReindexTarget {
    Index(Name),
    Table(Name),
    Schema(String),
    Database,
}
