//! Turning JSON objects into rows. For `json_to_record` the binder gives the call the type of its column list.

use super::{elements, members};
use crate::json::{Node, Shape};
use crate::value::collect_in_room;
use crate::{Array, Call, Library, Result, Rows, Type, Value, bail, cast, error, oid};

pub(super) fn declare(library: &mut Library, ty: &str) {
    library
        .scalar(&format!("{ty}_to_record({ty}) -> record"), one)
        .stable();
    library
        .set(&format!("{ty}_to_recordset({ty}) -> record"), many)
        .stable();
    library
        .scalar(
            &format!("{ty}_populate_record(anyelement, {ty}) -> anyelement"),
            one,
        )
        .stable()
        .accepts_null();
    library
        .set(
            &format!("{ty}_populate_recordset(anyelement, {ty}) -> anyelement"),
            many,
        )
        .stable()
        .accepts_null();
}

/// The row that supplies the fields that the object lacks, and the document.
fn arguments<'a>(call: &Call<'a>) -> Result<(&'a Value, &'a Value)> {
    let name = &call.function.name;
    match call.values {
        _ if !call.result.is_record() => bail!(
            DATATYPE_MISMATCH,
            "first argument of {name} must be a row type"
        ),
        _ if call.result.fields().is_none() => {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "could not determine row type for result of {name}"
            )
        }
        [base, document] => Ok((base, document)),
        _ => Ok((&Value::Null, call.value(0))),
    }
}

fn one(call: &Call) -> Result<Value> {
    match arguments(call)? {
        (base, Value::Null) => Ok(base.clone()),
        (base, document) => record(call, Node::of(document), call.result, base),
    }
}

fn many(call: &Call) -> Result<Rows> {
    let (base, document) = arguments(call)?;
    let objects = if document.is_null() {
        Vec::new()
    } else {
        elements(call, Node::of(document))?
    };
    let rows = objects
        .into_iter()
        .map(|object| record(call, object, call.result, base));
    call.rows(collect_in_room(rows, call.context)?)
}

fn record(call: &Call, object: Node, ty: &Type, base: &Value) -> Result<Value> {
    let fields = ty.fields().unwrap_or_default();
    let members = members(call, object)?;
    let values = fields.iter().enumerate().map(|(index, field)| {
        let base = base
            .as_record()
            .and_then(|base| base.values.get(index))
            .unwrap_or(&Value::Null);
        match members.iter().rfind(|(key, _)| *key == field.name) {
            Some((_, node)) => value(call, *node, &field.ty, base),
            None => cast::constrain(base.clone(), &field.ty, false, call.context),
        }
    });
    cast::constrain(
        Value::record(ty.base().clone(), values.collect::<Result<_>>()?),
        ty,
        false,
        call.context,
    )
}

fn value(call: &Call, node: Node, ty: &Type, base: &Value) -> Result<Value> {
    let text = match (node.kind(), ty.base().oid(), ty.element()) {
        ("null", ..) => return cast::constrain(Value::Null, ty, false, call.context),
        (_, oid::JSON | oid::JSONB, _) => node.to_value().to_text(ty, call.context).into(),
        ("string", ..) => node.to_text()?,
        ("array", _, Some(element)) => {
            return cast::constrain(array(call, node, &element)?, ty, false, call.context);
        }
        (_, _, Some(_)) => bail!(INVALID_TEXT_REPRESENTATION, "expected JSON array"),
        _ if ty.is_record() => return record(call, node, ty, base),
        _ => node.to_text()?,
    };
    Value::from_text(text.as_str().unwrap_or_default(), ty, call.context)
}

/// The first element says whether there is another dimension.
fn array(call: &Call, node: Node, element: &Type) -> Result<Value> {
    let Shape::Array(items) = node.open()? else {
        bail!(INVALID_TEXT_REPRESENTATION, "expected JSON array")
    };
    if items.first().is_none_or(|first| first.kind() != "array") {
        let elements = items
            .into_iter()
            .map(|item| value(call, item, element, &Value::Null));
        return Ok(Value::array(collect_in_room(elements, call.context)?));
    }
    let rows = items.into_iter().map(|item| array(call, item, element));
    let rows = collect_in_room(rows, call.context)?;
    Array::stack(&rows)
        .map(Value::from)
        .map_err(|_| error!(INVALID_TEXT_REPRESENTATION, "malformed JSON array"))
}
