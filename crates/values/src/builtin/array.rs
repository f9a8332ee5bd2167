//! Functions and operators of arrays.

use std::sync::Arc;

use super::format::join_texts;
use crate::value::check_room;
use crate::{Array, Call, Dimension, Library, Result, Rows, Type, Value, bail, error, oid};

pub(super) fn declare(library: &mut Library) {
    library.scalar("array_ndims(anyarray) -> int4", |call| {
        Ok(Some(call.array(0).dimensions().len())
            .filter(|&count| count > 0)
            .into())
    });
    library.scalar("array_dims(anyarray) -> text", |call| {
        Ok(Some(call.array(0).bounds_text())
            .filter(|text| !text.is_empty())
            .into())
    });
    library.scalar("array_length(anyarray, int4) -> int4", |call| {
        Ok(dimension(call).map(|dimension| dimension.length).into())
    });
    library.scalar("array_lower(anyarray, int4) -> int4", |call| {
        Ok(dimension(call).map(|dimension| dimension.lower).into())
    });
    library.scalar("array_upper(anyarray, int4) -> int4", |call| {
        Ok(dimension(call).map(Dimension::upper).into())
    });
    library.scalar("cardinality(anyarray) -> int4", |call| {
        Ok(call.array(0).elements().len().into())
    });

    library.scalar("@>(anyarray, anyarray) -> bool", |call| {
        check_comparable(call, call.array(0), call.array(1).elements())?;
        Ok(found_in(call.array(1), call.array(0))
            .all(|found| found)
            .into())
    });
    library.scalar("<@(anyarray, anyarray) -> bool", |call| {
        check_comparable(call, call.array(0), call.array(1).elements())?;
        Ok(found_in(call.array(0), call.array(1))
            .all(|found| found)
            .into())
    });
    library.scalar("&&(anyarray, anyarray) -> bool", |call| {
        check_comparable(call, call.array(0), call.array(1).elements())?;
        Ok(found_in(call.array(0), call.array(1))
            .any(|found| found)
            .into())
    });
    library
        .scalar(
            "array_position(anycompatiblearray, anycompatible) -> int4",
            first_position,
        )
        .accepts_null();
    library
        .scalar(
            "array_position(anycompatiblearray, anycompatible, int4) -> int4",
            first_position,
        )
        .accepts_null();
    library
        .scalar(
            "array_positions(anycompatiblearray, anycompatible) -> int4[]",
            |call| Ok(positions(call)?.map(Value::array).into()),
        )
        .accepts_null();
    library.scalar(
        "width_bucket(anycompatible, anycompatiblearray) -> int4",
        width_bucket,
    );

    let mut edit = |signature: &str, body| {
        drop(
            library
                .scalar(&format!("{signature} -> anycompatiblearray"), body)
                .accepts_null(),
        )
    };
    edit(
        "|| array_cat(anycompatiblearray, anycompatiblearray)",
        concatenate,
    );
    edit(
        "|| array_append(anycompatiblearray, anycompatible)",
        |call| insert(call.value(0), call.value(1), false),
    );
    edit(
        "|| array_prepend(anycompatible, anycompatiblearray)",
        |call| insert(call.value(1), call.value(0), true),
    );
    edit("array_remove(anycompatiblearray, anycompatible)", remove);
    edit(
        "array_replace(anycompatiblearray, anycompatible, anycompatible)",
        |call| {
            let replace = |element: &Value| {
                Ok(if element.try_cmp(call.value(1))?.is_eq() {
                    call.value(2)
                } else {
                    element
                }
                .clone())
            };
            call.value(0)
                .as_array()
                .map(|array| array.map(replace))
                .transpose()
                .map(Value::from)
        },
    );
    library.scalar("trim_array(anyarray, int4) -> anyarray", trim);
    library
        .scalar("array_fill(anyelement, int4[]) -> anyarray", fill)
        .accepts_null();
    library
        .scalar("array_fill(anyelement, int4[], int4[]) -> anyarray", fill)
        .accepts_null();

    library
        .scalar(
            "array_to_string(anyarray, text, text = null) -> text",
            to_string,
        )
        .stable()
        .accepts_null();
    library.set("unnest(anyarray) -> anyelement", unnest);
    library.set(
        "generate_subscripts(anyarray, int4, bool = false) -> int4",
        |call| {
            let subscripts = dimension(call)
                .into_iter()
                .flat_map(|dimension| i64::from(dimension.lower)..=dimension.upper());
            if call.bool(2) {
                call.rows(subscripts.rev())
            } else {
                call.rows(subscripts)
            }
        },
    );
}

fn dimension(call: &Call) -> Option<Dimension> {
    call.array(0)
        .dimensions()
        .get(usize::try_from(call.int(1) - 1).ok()?)
        .copied()
}

/// For each wanted element, whether the array has it. NULL is never found.
fn found_in<'a>(wanted: &'a Array, array: &'a Array) -> impl Iterator<Item = bool> + 'a {
    wanted
        .elements()
        .iter()
        .map(|element| !element.is_null() && array.search(element))
}

/// Fails if a call's first argument has anonymous rows that cannot be compared with those of its second.
fn check_comparable(call: &Call, array: &Array, others: &[Value]) -> Result<()> {
    let is_alike = call.ty(0) == call.ty(1) || call.ty(0).element().as_ref() == Some(call.ty(1));
    if call.ty(0).oid() != oid::RECORD_ARRAY || (is_alike && !call.ty(0).may_have_unlike_rows()) {
        return Ok(());
    }
    for other in others {
        call.context.check_interrupt()?;
        for element in array.elements() {
            element.try_cmp(other)?;
        }
    }
    Ok(())
}

/// The lower bound of an array that has one dimension at most.
fn lower_bound(array: &Array) -> Option<i32> {
    match array.dimensions() {
        [] => Some(1),
        [only] => Some(only.lower),
        _ => None,
    }
}

fn starting_at(lower: i32, elements: Vec<Value>) -> Result<Value> {
    Array::with_dimensions(
        &[Dimension {
            lower,
            length: elements.len(),
        }],
        elements,
    )
    .map(Value::from)?
    .checked()
}

fn positions(call: &Call) -> Result<Option<Vec<i64>>> {
    let Some(array) = call.value(0).as_array() else {
        return Ok(None);
    };
    let lower = lower_bound(array).ok_or_else(|| {
        error!(
            FEATURE_NOT_SUPPORTED,
            "searching for elements in multidimensional arrays is not supported"
        )
    })?;
    check_comparable(call, array, std::slice::from_ref(call.value(1)))?;
    let numbered = (i64::from(lower)..).zip(array.elements());
    Ok(Some(
        numbered
            .filter(|(_, element)| *element == call.value(1))
            .map(|(position, _)| position)
            .collect(),
    ))
}

fn first_position(call: &Call) -> Result<Value> {
    let start = match call.values.get(2) {
        Some(Value::Null) => bail!(NULL_VALUE_NOT_ALLOWED, "initial position must not be null"),
        Some(_) => call.int(2),
        None => i64::MIN,
    };
    Ok(positions(call)?
        .into_iter()
        .flatten()
        .find(|&position| position >= start)
        .into())
}

fn width_bucket(call: &Call) -> Result<Value> {
    match call.array(1) {
        array if lower_bound(array).is_none() => {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "thresholds must be one-dimensional array"
            )
        }
        array if array.elements().contains(&Value::Null) => {
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "thresholds array must not contain NULLs"
            )
        }
        array => Ok(array
            .elements()
            .partition_point(|threshold| threshold <= call.value(0))
            .into()),
    }
}

/// Joins along the first dimension. An array with one dimension less than the other is one row of it.
fn concatenate(call: &Call) -> Result<Value> {
    let filled = |index| {
        call.value(index)
            .as_array()
            .filter(|array: &&Array| !array.elements().is_empty())
    };
    let (left, right) = match (filled(0), filled(1)) {
        (Some(left), Some(right)) => (left, right),
        (None, _) if call.has(1) => return Ok(call.value(1).clone()),
        _ => return Ok(call.value(0).clone()),
    };
    let (wider, other) = match (left.dimensions(), right.dimensions()) {
        (left, right) if left.len() < right.len() => (right, left),
        in_order => in_order,
    };
    let mut dimensions = wider.to_vec();
    dimensions[0].length += match &wider[1..] {
        row if row == other => 1,
        row if row == &other[1..] => other[0].length,
        _ => bail!(
            ARRAY_SUBSCRIPT_ERROR,
            "cannot concatenate incompatible arrays"
        ),
    };
    check_room(Array::size(&dimensions)? * size_of::<Value>(), call.context)?;
    Array::with_dimensions(&dimensions, [left.elements(), right.elements()].concat())
        .map(Value::from)?
        .checked()
}

fn insert(array: &Value, element: &Value, at_start: bool) -> Result<Value> {
    let empty = Array::default();
    let array = array.as_array().unwrap_or(&empty);
    let lower = lower_bound(array).ok_or_else(|| {
        error!(
            DATA_EXCEPTION,
            "argument must be empty or one-dimensional array"
        )
    })?;
    let element = std::slice::from_ref(element);
    let elements = if at_start {
        [element, array.elements()].concat()
    } else {
        [array.elements(), element].concat()
    };
    starting_at(lower, elements)
}

fn remove(call: &Call) -> Result<Value> {
    let Some(array) = call.value(0).as_array() else {
        return Ok(Value::Null);
    };
    let lower = lower_bound(array).ok_or_else(|| {
        error!(
            FEATURE_NOT_SUPPORTED,
            "removing elements from multidimensional arrays is not supported"
        )
    })?;
    check_comparable(call, array, std::slice::from_ref(call.value(1)))?;
    starting_at(
        lower,
        array
            .elements()
            .iter()
            .filter(|element| *element != call.value(1))
            .cloned()
            .collect(),
    )
}

fn trim(call: &Call) -> Result<Value> {
    let first = call
        .array(0)
        .dimensions()
        .first()
        .copied()
        .unwrap_or(Dimension::spanning(1, 0));
    if !(0..=first.length as i64).contains(&call.int(1)) {
        bail!(
            ARRAY_SUBSCRIPT_ERROR,
            "number of elements to trim must be between 0 and {}",
            first.length
        );
    }
    call.array(0)
        .slice(&[(None, Some(first.upper() - call.int(1)))])
        .map(Value::from)
}

fn fill(call: &Call) -> Result<Value> {
    let integers = |value: &Value| {
        let integers = value.as_array().and_then(|array| {
            array
                .elements()
                .iter()
                .map(Value::as_int)
                .collect::<Option<Vec<_>>>()
        });
        integers.ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null"))
    };
    let lengths = integers(call.value(1))?;
    let lowers = call
        .values
        .get(2)
        .map_or_else(|| Ok(vec![1; lengths.len()]), integers)?;
    if lowers.len() != lengths.len() || lower_bound(call.array(1)).is_none() {
        bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts");
    }
    let dimension = |(lower, length): (i64, i64)| Dimension {
        lower: lower as i32,
        length: length as u32 as usize,
    };
    let dimensions: Vec<_> = lowers.into_iter().zip(lengths).map(dimension).collect();
    let size = Array::size(&dimensions)?;
    check_room(
        size.saturating_mul(call.value(0).memory_size()),
        call.context,
    )?;
    Array::with_dimensions(&dimensions, vec![call.value(0).clone(); size]).map(Value::from)
}

fn to_string(call: &Call) -> Result<Value> {
    if !call.has(0) || !call.has(1) {
        return Ok(Value::Null);
    }
    let ty = call.ty(0).element().unwrap_or(Type::TEXT);
    let text = |element: &Value| match element {
        Value::Null => call.value(2).as_str().map(str::to_owned),
        _ => Some(element.to_text(&ty, call.context)),
    };
    join_texts(
        call,
        call.array(0).elements().iter().filter_map(text),
        call.text(1),
    )
}

fn unnest(call: &Call) -> Result<Rows> {
    let Value::Array(array) = call.value(0) else {
        return Ok(Box::new(std::iter::empty()));
    };
    let array = Arc::clone(array);
    Ok(Box::new(
        (0..array.elements().len()).map(move |index| Ok(array.elements()[index].clone())),
    ))
}
