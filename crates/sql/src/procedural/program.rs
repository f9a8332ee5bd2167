//! A PL/pgSQL function once it is parsed.
//!
//! Every variable has a numbered slot, and every piece of embedded SQL knows which names are visible where it stands.

use std::rc::Rc;

use siding_syntax::ast;
use siding_values::SqlState;

/// The index of a variable in a running function's frame.
pub type Slot = usize;

/// A parsed function body.
pub struct Program {
    /// By slot. The variables that the caller supplies come first.
    pub variables: Vec<Variable>,
    pub found: Slot,
    pub on_ambiguity: siding_query::OnAmbiguity,
    /// Whether it has a COMMIT or a ROLLBACK, or a CALL or a DO that might.
    pub may_end_transaction: bool,
    pub body: Block,
}

/// What is declared about a variable.
pub struct Variable {
    pub name: String,
    pub declared_type: DeclaredType,
    pub constant: bool,
    pub not_null: bool,
    /// For `name CURSOR (parameters) FOR query`.
    pub cursor: Option<(Vec<Slot>, Sql)>,
}

pub enum DeclaredType {
    /// The type comes with the value: a parameter, a counter, or one of the special variables.
    Given,
    /// It takes the type of each row that is assigned to it.
    Record,
    Named(ast::TypeName),
    /// `other%TYPE`.
    LikeVariable(Slot),
    /// `table.column%TYPE`.
    LikeColumn(ast::Name, String),
    /// `table%ROWTYPE`.
    Row(ast::Name),
}

/// The names that are visible at one place, innermost last.
pub type Names = Vec<siding_query::Variable>;

/// The variable that a dotted name starts with, and the fields that follow it.
pub fn find<'a>(names: &Names, path: &'a [String]) -> Option<(Slot, &'a [String])> {
    names.iter().rev().find_map(|known| match path {
        [label, name, fields @ ..]
            if known.label.as_ref() == Some(label) && known.name == *name =>
        {
            Some((known.index, fields))
        }
        [name, fields @ ..] if known.name == *name => Some((known.index, fields)),
        _ => None,
    })
}

/// An embedded statement. An expression is a SELECT of it.
pub struct Sql {
    pub text: String,
    pub statement: ast::Statement,
    pub names: Names,
    pub plan: crate::statement::PlanCache,
}

/// `DECLARE .. BEGIN .. EXCEPTION .. END`.
pub struct Block {
    pub label: Option<Rc<str>>,
    pub line: u32,
    /// The variables to set up on entry, with their defaults.
    pub declarations: Vec<(Slot, Option<Sql>)>,
    pub body: Vec<Step>,
    pub handlers: Option<Handlers>,
}

/// The EXCEPTION section of a block.
pub struct Handlers {
    pub state: Slot,
    pub message: Slot,
    /// A condition of `None` is OTHERS.
    pub cases: Vec<(Vec<Option<SqlState>>, Vec<Step>)>,
}

/// A statement and the line that it starts on.
pub struct Step {
    pub line: u32,
    pub action: Action,
}

/// A variable, or a field of one, that is assigned to.
pub struct Target {
    pub slot: Slot,
    pub field: Option<String>,
}

/// One step into a value that is assigned to.
pub enum Part {
    Field(String),
    /// One for each dimension.
    Subscripts(Vec<Sql>),
}

/// `INTO [STRICT] targets`.
pub struct Into {
    pub targets: Vec<Target>,
    pub strict: bool,
}

/// A statement that is either written out, or built as text for EXECUTE.
pub enum Source {
    Written(Box<Sql>),
    Dynamic {
        text: Box<Sql>,
        arguments: Vec<Sql>,
    },
    /// A declared cursor's query, with the values of its parameters.
    Cursor {
        cursor: Slot,
        arguments: Vec<Sql>,
    },
}

pub enum Action {
    Block(Block),
    Assign {
        slot: Slot,
        path: Vec<Part>,
        value: Box<Sql>,
    },
    /// IF, and CASE with no operand. A CASE with one compares a hidden variable.
    If {
        branches: Vec<(Sql, Vec<Step>)>,
        otherwise: Option<Vec<Step>>,
        operand: Option<(Slot, Box<Sql>)>,
    },
    Loop {
        label: Option<Rc<str>>,
        kind: Loop,
        body: Vec<Step>,
    },
    /// EXIT, or CONTINUE when `repeat` is set.
    Leave {
        label: Option<Rc<str>>,
        repeat: bool,
        condition: Option<Box<Sql>>,
    },
    Return(Option<Box<Sql>>),
    ReturnNext(Option<Box<Sql>>),
    ReturnQuery(Source),
    Raise(Raise),
    Reraise,
    Assert {
        condition: Box<Sql>,
        message: Option<Box<Sql>>,
    },
    Perform(Box<Sql>),
    Run {
        source: Source,
        into: Option<Into>,
    },
    Diagnostics {
        stacked: bool,
        items: Vec<(Target, String)>,
    },
    Open {
        cursor: Slot,
        source: Source,
    },
    /// FETCH, or MOVE when there are no targets.
    Fetch {
        cursor: Slot,
        direction: ast::FetchDirection,
        /// What gives the direction its number, unless that is a constant.
        count: Option<Box<Sql>>,
        targets: Vec<Target>,
    },
    Close(Slot),
    /// COMMIT or ROLLBACK.
    End {
        commit: bool,
        chain: bool,
    },
    Nothing,
}

pub enum Loop {
    Endless,
    While(Box<Sql>),
    Counted {
        counter: Slot,
        reverse: bool,
        from: Box<Sql>,
        to: Box<Sql>,
        step: Option<Box<Sql>>,
    },
    Rows {
        targets: Vec<Target>,
        source: Source,
    },
    /// With a `slice` above 0, each is an array of that many dimensions.
    Elements {
        targets: Vec<Target>,
        slice: usize,
        array: Box<Sql>,
    },
}

/// RAISE.
pub struct Raise {
    /// `None` for EXCEPTION.
    pub severity: Option<&'static str>,
    /// With the name that it was given by, which is the message if there is no other.
    pub condition: Option<(SqlState, String)>,
    pub format: Option<String>,
    pub arguments: Vec<Sql>,
    pub options: Vec<(String, Sql)>,
}

impl Action {
    /// What PostgreSQL calls the statement in an error's context.
    pub fn description(&self) -> &'static str {
        match self {
            Self::Block(_) => "statement block",
            Self::Assign { .. } => "assignment",
            Self::If {
                operand: None,
                otherwise: Some(_),
                ..
            } => "IF",
            Self::If { .. } => "CASE",
            Self::Loop {
                kind: Loop::Endless,
                ..
            } => "LOOP",
            Self::Loop {
                kind: Loop::While(_),
                ..
            } => "WHILE",
            Self::Loop {
                kind: Loop::Counted { .. },
                ..
            } => "FOR with integer loop variable",
            Self::Loop {
                kind: Loop::Rows { .. },
                ..
            } => "FOR over SELECT rows",
            Self::Loop {
                kind: Loop::Elements { .. },
                ..
            } => "FOREACH over array",
            Self::Leave { repeat: true, .. } => "CONTINUE",
            Self::Leave { .. } => "EXIT",
            Self::Return(_) => "RETURN",
            Self::ReturnNext(_) => "RETURN NEXT",
            Self::ReturnQuery(_) => "RETURN QUERY",
            Self::Raise(_) | Self::Reraise => "RAISE",
            Self::Assert { .. } => "ASSERT",
            Self::Perform(_) => "PERFORM",
            Self::Run {
                source: Source::Dynamic { .. },
                ..
            } => "EXECUTE",
            Self::Run { .. } => "SQL statement",
            Self::Diagnostics { .. } => "GET DIAGNOSTICS",
            Self::Open { .. } => "OPEN",
            Self::Fetch { .. } => "FETCH",
            Self::Close(_) => "CLOSE",
            Self::End { commit: true, .. } => "COMMIT",
            Self::End { .. } => "ROLLBACK",
            Self::Nothing => "NULL",
        }
    }
}
