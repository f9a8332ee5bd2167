//! Making JSON from SQL values, and changing `jsonb`. A new document is written as `json`, and parsed if `jsonb` is
//! wanted, so the two cannot disagree.

use std::collections::BTreeSet;

use super::{as_string, keys, node};
use crate::builtin::aggregate::write_key;
use crate::json::{Edit, Node, Shape, write_json, write_string};
use crate::value::check_room;
use crate::{Array, Call, Json, Library, Result, Type, Value, bail};

/// `J` in a signature stands for `ty`.
pub(super) fn declare_constructors(library: &mut Library, ty: &str) {
    let signature = |signature: &str| signature.replace('J', ty);
    library
        .scalar(&signature("to_J(anyelement) -> J"), convert)
        .stable();
    for arguments in ["", "variadic any"] {
        library
            .scalar(
                &format!("{ty}_build_array({arguments}) -> {ty}"),
                build_array,
            )
            .stable()
            .accepts_null();
        library
            .scalar(
                &format!("{ty}_build_object({arguments}) -> {ty}"),
                build_object,
            )
            .stable()
            .accepts_null();
    }
    library.scalar(&signature("J_object(text[]) -> J"), |call| {
        match call.array(0).dimensions() {
            [] => object_of_strings(call, &[]),
            [.., last] if call.array(0).dimensions().len() == 1 && last.length % 2 == 0 => {
                object_of_strings(call, call.array(0).elements())
            }
            [_, columns] if columns.length == 2 => {
                object_of_strings(call, call.array(0).elements())
            }
            _ => bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "array must have an even number of elements, or two columns"
            ),
        }
    });
    library.scalar(&signature("J_object(text[], text[]) -> J"), |call| {
        let [keys, values] = [call.array(0), call.array(1)];
        if keys.elements().len() != values.elements().len()
            || [keys, values]
                .iter()
                .any(|array: &&Array| array.dimensions().len() > 1)
        {
            bail!(ARRAY_SUBSCRIPT_ERROR, "mismatched array dimensions");
        }
        let pairs = keys.elements().iter().zip(values.elements());
        object_of_strings(
            call,
            &pairs
                .flat_map(|(key, value)| [key.clone(), value.clone()])
                .collect::<Vec<_>>(),
        )
    });
    library.scalar(&signature("J_strip_nulls(J) -> J"), |call| {
        let mut text = String::new();
        strip_nulls(node(call), &mut text).and_then(|()| finish(call, text))
    });
}

pub(super) fn declare_edits(library: &mut Library) {
    library
        .scalar("row_to_json(record, bool = false) -> json", convert)
        .stable();
    library
        .scalar("array_to_json(anyarray, bool = false) -> json", convert)
        .stable();
    library.scalar("|| jsonb_concat(jsonb, jsonb) -> jsonb", concatenate);
    library.scalar("- jsonb_delete(jsonb, text) -> jsonb", |call| {
        delete_keys(call.jsonb(0), &[call.text(1)])
    });
    library.scalar("-(jsonb, text[]) -> jsonb", |call| {
        delete_keys(call.jsonb(0), &keys(call).collect::<Vec<_>>())
    });
    library.scalar("- jsonb_delete(jsonb, int4) -> jsonb", |call| {
        match call.jsonb(0) {
            Json::Object(_) => bail!(
                INVALID_PARAMETER_VALUE,
                "cannot delete from object using integer index"
            ),
            json => edit(json, &call.values[1..], Edit::Delete),
        }
    });
    library.scalar("#- jsonb_delete_path(jsonb, text[]) -> jsonb", |call| {
        edit_path(call, Edit::Delete)
    });
    const TARGET: &str = "jsonb_in jsonb, path text[], replacement jsonb";
    library.scalar(
        &format!("jsonb_set({TARGET}, create_if_missing bool = true) -> jsonb"),
        |call| set(call, call.jsonb(2)),
    );
    library.scalar(
        &format!("jsonb_insert({TARGET}, insert_after bool = false) -> jsonb"),
        |call| {
            edit_path(
                call,
                Edit::Insert {
                    value: call.jsonb(2).clone(),
                    after: call.bool(3),
                },
            )
        },
    );
    let lax = format!(
        "jsonb_set_lax({TARGET}, create_if_missing bool = true, null_value_treatment text = use_json_null) -> jsonb"
    );
    library.scalar(&lax, set_lax).accepts_null();
}

fn finish(call: &Call, text: String) -> Result<Value> {
    if call.result.is(&Type::JSONB) {
        text.parse::<Json>().map(Value::from)
    } else {
        Ok(text.into())
    }
}

fn convert(call: &Call) -> Result<Value> {
    let (mut text, pretty) = (String::new(), call.has(1) && call.bool(1));
    write_json(
        call.value(0),
        call.ty(0),
        if pretty { ",\n " } else { "," },
        call.context,
        &mut text,
    )?;
    finish(call, text)
}

fn build_array(call: &Call) -> Result<Value> {
    let Some(values) = call.variadic() else {
        return Ok(Value::Null);
    };
    let mut text = String::from("[");
    for (index, (value, ty)) in values.iter().enumerate() {
        text.push_str(if index > 0 { ", " } else { "" });
        write_json(value, ty, ",", call.context, &mut text)?;
    }
    finish(call, text + "]")
}

fn build_object(call: &Call) -> Result<Value> {
    call.variadic()
        .map_or(Ok(Value::Null), |values| object(call, &values))
}

fn object_of_strings(call: &Call, strings: &[Value]) -> Result<Value> {
    if strings.iter().step_by(2).any(Value::is_null) {
        bail!(
            NULL_VALUE_NOT_ALLOWED,
            "null value not allowed for object key"
        );
    }
    object(
        call,
        &strings
            .iter()
            .map(|string| (string, Type::TEXT))
            .collect::<Vec<_>>(),
    )
}

/// `values` holds keys and values in turn.
fn object(call: &Call, values: &[(&Value, Type)]) -> Result<Value> {
    let (pairs, []) = values.as_chunks() else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "argument list must have even number of elements"
        );
    };
    let mut text = String::from("{");
    for (index, [(key, key_type), (value, value_type)]) in pairs.iter().enumerate() {
        text.push_str(if index > 0 { ", " } else { "" });
        write_key(key, key_type, call, &mut text)?;
        write_json(value, value_type, ",", call.context, &mut text)?;
    }
    finish(call, text + "}")
}

fn strip_nulls(node: Node, out: &mut String) -> Result<()> {
    match (node.open()?, node) {
        (Shape::Scalar, Node::Text(text)) if text.starts_with('"') => {
            out.push_str(&text.parse::<Json>()?.to_string())
        }
        (Shape::Scalar, Node::Text(text)) => out.push_str(text),
        (Shape::Scalar, Node::Tree(json)) => out.push_str(&json.to_string()),
        (Shape::Array(elements), _) => {
            out.push('[');
            for (index, element) in elements.into_iter().enumerate() {
                out.extend((index > 0).then_some(','));
                strip_nulls(element, out)?;
            }
            out.push(']');
        }
        (Shape::Object(members), _) => {
            out.push('{');
            for (index, (key, value)) in members
                .into_iter()
                .filter(|(_, value)| value.kind() != "null")
                .enumerate()
            {
                out.extend((index > 0).then_some(','));
                write_string(&key, out).expect("writing to memory cannot fail");
                out.push(':');
                strip_nulls(value, out)?;
            }
            out.push('}');
        }
    }
    Ok(())
}

/// Anything but an array is joined to one as a single element.
fn elements(json: &Json) -> &[Json] {
    if let Json::Array(elements) = json {
        elements
    } else {
        std::slice::from_ref(json)
    }
}

fn concatenate(call: &Call) -> Result<Value> {
    if let (Json::Array(left), Json::Array(right)) = (call.jsonb(0), call.jsonb(1)) {
        check_room((left.len() + right.len()) * size_of::<Json>(), call.context)?;
    }
    match (call.jsonb(0), call.jsonb(1)) {
        (Json::Object(left), Json::Object(right)) => {
            Json::object(left.iter().chain(right).cloned())
        }
        (left, right) => Json::Array([elements(left), elements(right)].concat()),
    }
    .checked()
}

fn delete_keys(json: &Json, keys: &[&str]) -> Result<Value> {
    let keys: BTreeSet<&str> = keys.iter().copied().collect();
    let mut json = json.clone();
    match &mut json {
        Json::Object(members) => members.retain(|(key, _)| !keys.contains(key.as_str())),
        Json::Array(elements) => {
            elements.retain(|element| as_string(element).is_none_or(|text| !keys.contains(text)))
        }
        _ => bail!(INVALID_PARAMETER_VALUE, "cannot delete from scalar"),
    }
    Ok(json.into())
}

fn edit(json: &Json, path: &[Value], edit: Edit) -> Result<Value> {
    if json.is_scalar() {
        bail!(
            INVALID_PARAMETER_VALUE,
            "cannot {} path in scalar",
            if matches!(edit, Edit::Delete) {
                "delete"
            } else {
                "set"
            }
        );
    }
    let mut json = json.clone();
    json.edit(path, edit)?;
    json.checked()
}

fn edit_path(call: &Call, change: Edit) -> Result<Value> {
    if call.array(1).dimensions().len() > 1 {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    edit(call.jsonb(0), call.array(1).elements(), change)
}

fn set(call: &Call, value: &Json) -> Result<Value> {
    edit_path(
        call,
        if call.bool(3) {
            Edit::Set(value.clone())
        } else {
            Edit::Replace(value.clone())
        },
    )
}

fn set_lax(call: &Call) -> Result<Value> {
    match call.value(4).as_str() {
        _ if ![0, 1, 3].into_iter().all(|index| call.has(index)) => Ok(Value::Null),
        Some(_) if call.has(2) => set(call, call.jsonb(2)),
        Some("use_json_null") => set(call, &Json::Null),
        Some("delete_key") => edit_path(call, Edit::Delete),
        Some("return_target") => Ok(call.value(0).clone()),
        Some("raise_exception") => bail!(NULL_VALUE_NOT_ALLOWED, "JSON value must not be null"),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "null_value_treatment must be \"delete_key\", \"return_target\", \"use_json_null\", or \"raise_exception\""
        ),
    }
}
