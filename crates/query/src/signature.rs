//! What a statement takes and what it gives.

use siding_tables::Oid;
use siding_values::Type;

/// What a statement may refer to besides relations.
#[derive(Clone, Debug, Default)]
pub struct Parameters {
    /// The types of `$1`, `$2` and so on. Those that are `unknown` are inferred.
    pub types: Vec<Type>,
    /// Whether the statement may use more parameters than are listed, as in a Parse message or PREPARE.
    pub extensible: bool,
    /// Names for parameters. Of two with one name, the later hides the earlier.
    /// If there are any, `$1` can be used only if it is one of those names.
    pub variables: Vec<Variable>,
    pub on_ambiguity: OnAmbiguity,
    /// For a statement that is kept in the schema: what it depended on when it was stored. Its names mean those.
    pub used: Option<Vec<Oid>>,
}

/// What a name means if it is both a column's and a variable's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnAmbiguity {
    #[default]
    UseColumn,
    UseVariable,
    Fail,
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
