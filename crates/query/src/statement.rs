//! Prepared statements.

use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::{Catalog, Oid, Snapshot, Table};
use siding_values::{Expr, Field, Result, Type, Value};

use crate::Host;

/// What a statement may refer to besides relations.
#[derive(Clone, Debug, Default)]
pub struct Parameters {
    /// The types of `$1`, `$2` and so on. Those that are `unknown` are inferred.
    pub types: Vec<Type>,
    /// Whether the statement may use more parameters than are listed, as in a Parse message or PREPARE.
    pub extensible: bool,
    /// Names for parameters. Of two with one name, the later hides the earlier.
    pub variables: Vec<Variable>,
    /// Whether a name that is both a column and a variable is an error, as in PL/pgSQL. Otherwise the column wins.
    pub refuse_ambiguity: bool,
}

/// A function's argument or variable. If its type has fields, `name.field` and `name.*` work too.
#[derive(Clone, Debug)]
pub struct Variable {
    /// The function or block whose name may qualify it.
    pub label: Option<String>,
    pub name: String,
    /// Its place in [`Parameters::types`].
    pub index: usize,
}

/// One column of a result.
#[derive(Clone, Debug, PartialEq)]
pub struct OutputColumn {
    pub name: String,
    pub ty: Type,
    /// The relation and the column's number in it, if this is simply one of its columns.
    pub origin: Option<(Oid, i16)>,
}

/// The kind of a statement, for its command tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Select,
    Insert,
    Update,
    Delete,
    Merge,
}

/// A bound statement. It is good for as long as the catalog's version and the search path stay the same, and it plans
/// itself anew whenever its tables' sizes call for that.
pub struct Prepared;

impl Prepared {
    /// Binds a statement. An error's position is a byte offset into the statement's text, plus one.
    pub fn new(host: &dyn Host, statement: &ast::DataStatement, parameters: &Parameters) -> Result<Self> {
        todo!()
    }

    /// Binds `SELECT expression`, for [`Self::evaluate`]. With a `target`, the result is cast to it as if assigned.
    pub fn expression(
        host: &dyn Host,
        expression: &ast::Expr,
        parameters: &Parameters,
        target: Option<&Type>,
    ) -> Result<Self> {
        todo!()
    }

    pub fn command(&self) -> Command {
        todo!()
    }

    pub fn parameter_types(&self) -> &[Type] {
        todo!()
    }

    /// The result's columns. A write without RETURNING has no result.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        todo!()
    }

    /// Whether this writes or locks rows, and so cannot run in a read-only transaction.
    pub fn writes(&self) -> bool {
        todo!()
    }

    /// The tables, views, columns, functions and types that the statement names, in order and once each.
    pub fn dependencies(&self) -> Vec<Oid> {
        todo!()
    }

    /// Takes the statement's table locks. False if the catalog has changed: then it must be prepared again.
    pub fn lock(&self, host: &dyn Host) -> Result<bool> {
        todo!()
    }

    /// Starts the statement, once it is locked. Nothing is read or written until the first row is asked for.
    pub fn run(&self, host: &dyn Host, snapshot: Snapshot, parameters: Vec<Value>) -> Result<Rows> {
        todo!()
    }

    /// The value of an [`expression`](Self::expression), once it is locked. Only a subquery makes it take a snapshot.
    pub fn evaluate(&self, host: &dyn Host, parameters: &[Value]) -> Result<Value> {
        todo!()
    }

    /// The lines of EXPLAIN (in JSON, one), once the statement is locked.
    pub fn explain(
        &self,
        host: &dyn Host,
        snapshot: Snapshot,
        parameters: Vec<Value>,
        options: ExplainOptions,
    ) -> Result<Vec<String>> {
        todo!()
    }
}

/// The options of EXPLAIN.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExplainOptions {
    pub analyze: bool,
    pub verbose: bool,
    pub costs: bool,
    pub timing: bool,
    pub summary: bool,
    pub json: bool,
}

/// A running statement. It borrows nothing, so it can be put aside between any two rows.
pub struct Rows;

impl Rows {
    /// The next row. A write does all of its work, triggers and constraint checks included, in the first call.
    pub fn next(&mut self, host: &dyn Host) -> Result<Option<&[Value]>> {
        todo!()
    }

    /// The number for the command tag: the rows that a write has written, or that a query has returned so far.
    pub fn count(&self) -> u64 {
        todo!()
    }
}

/// Binds an expression that is kept in the schema, where `Column(n)` is `columns[n]` of the relation called `relation`.
/// `place` names it in errors, as in "check constraints". The result may still be of type `unknown`.
pub fn bind_expression(
    host: &dyn Host,
    expression: &ast::Expr,
    relation: &str,
    columns: &[Field],
    place: &'static str,
) -> Result<Expr> {
    todo!()
}

/// The name that a select list gives this expression.
pub fn column_name(expression: &ast::Expr) -> String {
    todo!()
}

/// The composite type of a table's or view's rows.
pub fn row_type(catalog: &Catalog, relation: Oid) -> Option<Type> {
    todo!()
}

/// Inserts a stream of rows as one statement, with defaults, triggers and constraints: the work of COPY FROM.
pub struct Loader;

impl Loader {
    /// `columns` are the positions for which values will be given. The caller has locked the table.
    pub fn new(host: &dyn Host, table: &Arc<Table>, columns: &[usize]) -> Result<Self> {
        todo!()
    }

    /// Inserts one row, given as a value of the right type for each of the columns, and leaves `values` empty.
    pub fn insert(&mut self, host: &dyn Host, values: &mut Vec<Value>) -> Result<()> {
        todo!()
    }

    /// Ends the statement, and says how many rows it inserted.
    pub fn finish(self, host: &dyn Host) -> Result<u64> {
        todo!()
    }
}
