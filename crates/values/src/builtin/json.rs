//! Functions and operators that read `json` and `jsonb`. Those that make and change them are in `json/build.rs`.

mod build;
mod path;
mod populate;

use std::collections::BTreeSet;

use std::borrow::Cow;

use crate::json::{Node, Shape};
use crate::value::BoundedText;
use crate::{Call, Json, Library, Result, Rows, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    for ty in ["json", "jsonb"] {
        declare_readers(library, ty);
        build::declare_constructors(library, ty);
        populate::declare(library, ty);
    }
    build::declare_edits(library);
    path::declare(library);
    library.scalar("@> jsonb_contains(jsonb, jsonb) -> bool", |call| {
        Ok(call.jsonb(0).contains(call.jsonb(1), call.context)?.into())
    });
    library.scalar("<@ jsonb_contained(jsonb, jsonb) -> bool", |call| {
        Ok(call.jsonb(1).contains(call.jsonb(0), call.context)?.into())
    });
    library.scalar("? jsonb_exists(jsonb, text) -> bool", |call| {
        Ok(has_key(call.jsonb(0), call.text(1)).into())
    });
    library.scalar("?| jsonb_exists_any(jsonb, text[]) -> bool", |call| {
        Ok(keys(call).any(key_test(call)).into())
    });
    library.scalar("?& jsonb_exists_all(jsonb, text[]) -> bool", |call| {
        Ok(keys(call).all(key_test(call)).into())
    });
    library.scalar("jsonb_pretty(jsonb) -> text", |call| {
        let mut text = BoundedText::default();
        call.jsonb(0)
            .write(Some(0), &mut text)
            .map_err(|_| error!(PROGRAM_LIMIT_EXCEEDED, "requested length too large"))?;
        Ok(text.0.into())
    });
}

/// `J` in a signature stands for `ty`.
fn declare_readers(library: &mut Library, ty: &str) {
    let mut scalar =
        |signature: &str, body| drop(library.scalar(&signature.replace('J', ty), body));
    scalar("->(J, text) -> J", |call| {
        part(call, node(call).member(call.text(1))?)
    });
    scalar("->>(J, text) -> text", |call| {
        part(call, node(call).member(call.text(1))?)
    });
    scalar("->(J, int4) -> J", element);
    scalar("->>(J, int4) -> text", element);
    scalar("#>(J, text[]) -> J", follow);
    scalar("#>>(J, text[]) -> text", follow);
    scalar(
        "J_extract_path(from_json J, variadic path_elems text[]) -> J",
        follow,
    );
    scalar(
        "J_extract_path_text(from_json J, variadic path_elems text[]) -> text",
        follow,
    );
    scalar("J_typeof(J) -> text", |call| Ok(node(call).kind().into()));
    scalar("J_array_length(J) -> int4", |call| {
        match node(call).open()? {
            Shape::Array(elements) => Ok(elements.len().into()),
            Shape::Object(_) => bail!(
                INVALID_PARAMETER_VALUE,
                "cannot get array length of a non-array"
            ),
            Shape::Scalar => bail!(
                INVALID_PARAMETER_VALUE,
                "cannot get array length of a scalar"
            ),
        }
    });

    let mut set = |signature: &str, body| drop(library.set(&signature.replace('J', ty), body));
    set("J_array_elements(J) -> (value J)", |call| {
        call.rows(elements(call, node(call))?.into_iter().map(Node::to_value))
    });
    set("J_array_elements_text(J) -> (value text)", |call| {
        call.rows(
            elements(call, node(call))?
                .into_iter()
                .map(Node::to_text)
                .collect::<Result<Vec<_>>>()?,
        )
    });
    set("J_object_keys(J) -> text", |call| {
        call.rows(
            members(call, node(call))?
                .iter()
                .map(|(key, _)| Value::text(key)),
        )
    });
    set("J_each(J) -> (key text, value J)", |call| {
        each(call, |node| Ok(node.to_value()))
    });
    set("J_each_text(J) -> (key text, value text)", |call| {
        each(call, |node| node.to_text())
    });
}

fn node<'a>(call: &Call<'a>) -> Node<'a> {
    Node::of(call.value(0))
}

/// A part as the function's result: a document or text.
fn part(call: &Call, part: Option<Node>) -> Result<Value> {
    match part {
        Some(part) if call.result.is(&crate::Type::TEXT) => part.to_text(),
        _ => Ok(part.map(Node::to_value).into()),
    }
}

fn element(call: &Call) -> Result<Value> {
    match (node(call), call.int(1)) {
        // A scalar `jsonb` behaves as an array of itself.
        (Node::Tree(json), 0 | -1) if json.is_scalar() => part(call, Some(Node::Tree(json))),
        (node, index) => part(call, node.element(index)?),
    }
}

fn follow(call: &Call) -> Result<Value> {
    part(call, node(call).follow(call.array(1).elements())?)
}

fn elements<'a>(call: &Call, node: Node<'a>) -> Result<Vec<Node<'a>>> {
    match node.open()? {
        Shape::Array(elements) => Ok(elements),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "cannot call {} on a non-array",
            call.function.name
        ),
    }
}

fn members<'a>(call: &Call, node: Node<'a>) -> Result<Vec<(Cow<'a, str>, Node<'a>)>> {
    match node.open()? {
        Shape::Object(members) => Ok(members),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "cannot call {} on a non-object",
            call.function.name
        ),
    }
}

fn each(call: &Call, convert: fn(Node) -> Result<Value>) -> Result<Rows> {
    let rows = members(call, node(call))?
        .into_iter()
        .map(|(key, value)| Ok(call.record(vec![Value::text(key), convert(value)?])));
    call.rows(rows.collect::<Result<Vec<_>>>()?)
}

/// The strings of the second argument, which is an array.
fn keys<'a>(call: &Call<'a>) -> impl Iterator<Item = &'a str> {
    call.array(1).elements().iter().filter_map(Value::as_str)
}

fn is_string(json: &Json, wanted: &str) -> bool {
    matches!(json, Json::String(text) if text == wanted)
}

/// Tests whether the first argument has a key. A long list of keys is looked up among an array's sorted strings.
fn key_test<'a>(call: &Call<'a>) -> impl Fn(&str) -> bool + use<'a> {
    const LONG_LIST: usize = 32;

    let json = call.jsonb(0);
    let strings: Option<BTreeSet<&str>> = match json {
        Json::Array(elements) if call.array(1).elements().len() >= LONG_LIST => {
            Some(elements.iter().filter_map(as_string).collect())
        }
        _ => None,
    };
    move |key| match &strings {
        Some(strings) => strings.contains(key),
        None => has_key(json, key),
    }
}

fn as_string(json: &Json) -> Option<&str> {
    if let Json::String(text) = json {
        Some(text)
    } else {
        None
    }
}

fn has_key(json: &Json, key: &str) -> bool {
    match json {
        Json::Array(elements) => elements.iter().any(|element| is_string(element, key)),
        _ => json.get(key).is_some() || is_string(json, key),
    }
}
