//! From the grammar's tree of C structs to ours.
//!
//! The rule for every node: each field that the grammar can set is either copied or refused. The grammar is that of a
//! newer PostgreSQL than the one whose dialect we speak, and its additions are refused like anything else that we lack.

mod definition;
mod expression;
mod function;
mod query;
mod rights;
mod statement;
mod table;
mod write;

use pg_raw_parse::list::NodeList;
use pg_raw_parse::{ConstValue, Node, nodes};
use siding_values::{Error, Result, bail, error};

use crate::ast::{Expr, Name, NamedOption, OptionValue, Position, TypeName};
use crate::depth::{DEPTH_LIMIT, too_deep};

pub use statement::statement;

/// How far down the tree the conversion is. Whatever can nest is converted by a method of this type.
#[derive(Clone, Copy)]
struct Depth(usize);

impl Depth {
    const TOP: Self = Self(0);

    fn deeper(self) -> Result<Self> {
        if self.0 < DEPTH_LIMIT {
            Ok(Self(self.0 + 1))
        } else {
            Err(too_deep())
        }
    }
}

fn expression(node: Node) -> Result<Expr> {
    Depth::TOP.expression(node)
}

fn optional_expression(node: Node) -> Result<Option<Expr>> {
    Depth::TOP.optional(node)
}

fn refuse_if(condition: bool, feature: &str) -> Result<()> {
    if condition {
        Err(Error::unsupported(feature))
    } else {
        Ok(())
    }
}

/// For a shape that the grammar is not known to make.
fn unexpected() -> Error {
    Error::unsupported("this syntax")
}

fn required<T>(part: Option<T>) -> Result<T> {
    part.ok_or_else(unexpected)
}

/// Unwraps a node of the kind that the grammar always puts there.
macro_rules! expect_node {
    ($kind:ident, $node:expr) => {
        match $node {
            pg_raw_parse::Node::$kind(node) => node,
            _ => return Err($crate::convert::unexpected()),
        }
    };
}
use expect_node;

fn is_present(node: Node) -> bool {
    !matches!(node, Node::None)
}

fn position(location: i32) -> Position {
    Position(u32::try_from(location).ok())
}

fn located(error: Error, location: i32) -> Error {
    match usize::try_from(location) {
        Ok(offset) => error.with_position(offset),
        Err(_) => error,
    }
}

/// Converts each member of a list.
fn each<N, T>(
    list: impl IntoIterator<Item = N>,
    convert: impl FnMut(N) -> Result<T>,
) -> Result<Vec<T>> {
    list.into_iter().map(convert).collect()
}

fn list(node: Node<'_>) -> Result<&NodeList> {
    required(node.as_node_list())
}

fn text(text: Option<&str>) -> String {
    text.unwrap_or_default().to_owned()
}

fn optional_text(text: Option<&str>) -> Option<String> {
    text.map(str::to_owned)
}

fn word(node: Node) -> Result<String> {
    required(node.as_str()).map(str::to_owned)
}

fn words(list: &NodeList) -> Result<Vec<String>> {
    each(list, word)
}

fn typed_words<'a>(list: impl IntoIterator<Item = &'a nodes::String>) -> Vec<String> {
    list.into_iter().map(|word| text(word.sval())).collect()
}

fn name_from_parts(mut parts: Vec<String>, location: i32) -> Result<Name> {
    if parts.len() > 3 {
        let error = error!(
            SYNTAX_ERROR,
            "improper qualified name (too many dotted names): {}",
            parts.join(".")
        );
        return Err(located(error, location));
    }
    let (name, schema, database) = (required(parts.pop())?, parts.pop(), parts.pop());
    Ok(Name {
        only: crate::ast::Only::default(),
        database,
        schema,
        name,
        position: position(location),
    })
}

fn name(parts: &NodeList) -> Result<Name> {
    name_from_parts(words(parts)?, -1)
}

fn optional_name(parts: &NodeList) -> Result<Option<Name>> {
    (!parts.is_empty()).then(|| name(parts)).transpose()
}

/// Splits `table.member` into its two names.
fn member_name(parts: &NodeList) -> Result<(Name, String)> {
    let mut parts = words(parts)?;
    let member = required(parts.pop())?;
    if parts.is_empty() {
        bail!(
            SYNTAX_ERROR,
            "the name \"{member}\" must be qualified by that of its table"
        );
    }
    Ok((name_from_parts(parts, -1)?, member))
}

fn relation(relation: Option<&nodes::RangeVar>) -> Result<Name> {
    let relation = required(relation)?;
    Ok(Name {
        database: optional_text(relation.catalogname()),
        schema: optional_text(relation.schemaname()),
        name: text(relation.relname()),
        position: position(relation.location),
        ..Name::default()
    })
}

/// The same for a statement about its rows.
fn relation_with_only(table: Option<&nodes::RangeVar>) -> Result<Name> {
    Ok(Name {
        only: crate::ast::Only(!required(table)?.inh),
        ..relation(table)?
    })
}

fn relations(list: &NodeList) -> Result<Vec<Name>> {
    each(list, |node| relation(Some(expect_node!(RangeVar, node))))
}

/// Converts a type name that may not be a set.
pub fn type_name(name: Option<&nodes::TypeName>) -> Result<TypeName> {
    let name = required(name)?;
    refuse_if(name.setof, "SETOF here")?;
    element_type_name(name)
}

/// Converts a type name, leaving SETOF to the caller.
fn element_type_name(name: &nodes::TypeName) -> Result<TypeName> {
    refuse_if(name.pct_type, "%TYPE")?;
    let modifiers = each(name.typmods(), |modifier| {
        if let Node::ColumnRef(_) = modifier {
            let name = typed_words(name.names()).join(".");
            return Err(Error::unsupported(format_args!(
                "the type {name} with a word for a modifier"
            )));
        }
        let value = if let Node::A_Const(constant) = modifier {
            constant.val()
        } else {
            None
        };
        value
            .and_then(|value| constant_text(value).ok()?.parse().ok())
            .ok_or_else(|| {
                located(
                    error!(
                        SYNTAX_ERROR,
                        "type modifiers must be simple constants or identifiers"
                    ),
                    name.location,
                )
            })
    })?;
    let array = !name.array_bounds().is_empty();
    Ok(TypeName {
        name: name_from_parts(typed_words(name.names()), name.location)?,
        modifiers,
        array,
    })
}

fn constant_text(value: ConstValue) -> Result<String> {
    match value {
        ConstValue::Unrecognized(_) => Err(unexpected()),
        value => Ok(value.to_string()),
    }
}

/// A word, string, number or flag as text.
fn simple_value(node: Node) -> Result<String> {
    match node {
        Node::String(string) => Ok(text(string.sval())),
        Node::Integer(integer) => Ok(integer.ival.to_string()),
        Node::Float(float) => Ok(text(float.fval())),
        Node::Boolean(boolean) => Ok(boolean.boolval.to_string()),
        Node::A_Const(constant) => constant_text(required(constant.val())?),
        // The grammar takes a bare word after `=` for a type.
        Node::TypeName(name) => Ok(typed_words(name.names()).join(".")),
        _ => Err(unexpected()),
    }
}

fn flag(node: Node) -> Result<bool> {
    Ok(!matches!(simple_value(node)?.as_str(), "false" | "0"))
}

fn option_elements(list: &NodeList) -> Result<Vec<&nodes::DefElem>> {
    each(list, |node| Ok(expect_node!(DefElem, node)))
}

fn option_name(option: &nodes::DefElem) -> &str {
    option.defname().unwrap_or_default()
}

/// Sets an option that may be given only once.
fn set_once<T>(slot: &mut Option<T>, value: T, option: &nodes::DefElem) -> Result<()> {
    match slot.replace(value) {
        None => Ok(()),
        Some(_) => Err(located(
            error!(SYNTAX_ERROR, "conflicting or redundant options"),
            option.location,
        )),
    }
}

fn named_options<'a>(
    options: impl IntoIterator<Item = &'a nodes::DefElem>,
) -> Result<Vec<NamedOption>> {
    each(options, |option| {
        let name = match option.defnamespace() {
            Some(namespace) => format!("{namespace}.{}", option_name(option)),
            None => option_name(option).to_owned(),
        };
        let value = match option.arg() {
            Node::None => OptionValue::Absent,
            Node::A_Star(_) => OptionValue::All,
            Node::NodeList(members) => OptionValue::List(each(members, simple_value)?),
            value => OptionValue::Text(simple_value(value)?),
        };
        Ok(NamedOption { name, value })
    })
}

fn cascades(behaviour: nodes::DropBehavior::Type) -> bool {
    behaviour == nodes::DropBehavior::DROP_CASCADE
}
