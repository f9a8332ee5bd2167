//! Subscripts of arrays and of `jsonb`: typing them, reading through them and assigning through them.

use std::sync::Arc;

use super::{Expr, ExprKind, Subscript};
use crate::array::{Bounds, MAX_DIMENSIONS};
use crate::json::{Edit, Node};
use crate::{Array, Coercion, Context, Json, Result, Type, Value, bail, can_coerce, error};

type Evaluate<'a> = &'a dyn Fn(&Expr) -> Result<Value>;

fn is_slice(subscripts: &[Subscript]) -> bool {
    subscripts
        .iter()
        .any(|subscript| matches!(subscript, Subscript::Slice(..)))
}

impl Expr {
    pub fn subscript(self, subscripts: Vec<Subscript>, context: &dyn Context) -> Result<Self> {
        // As in PostgreSQL, a name can be read as an array of characters that starts at 0.
        if let ([Subscript::Index(index)], true) = (&subscripts[..], self.ty.is(&Type::NAME)) {
            let one = || Self::constant(1, Type::INT4);
            let position = Self::binary("+", index.clone(), one(), context)?;
            return Self::call("substr", vec![self, position, one()], context)?.coerce(
                &Type::CHAR,
                Coercion::Explicit,
                context,
            );
        }
        let (subscripts, ty) = bind(&self.ty, subscripts, context)?;
        Ok(Self::new(
            ExprKind::Subscript {
                container: Box::new(self),
                subscripts,
            },
            ty,
        ))
    }

    /// This array or `jsonb` with the subscripted part replaced by `value`.
    pub fn assign_subscript(
        self,
        subscripts: Vec<Subscript>,
        value: Expr,
        context: &dyn Context,
    ) -> Result<Self> {
        let (subscripts, part) = bind(&self.ty, subscripts, context)?;
        if !can_coerce(&value.ty, &part, Coercion::Assignment) {
            bail!(
                DATATYPE_MISMATCH,
                "subscripted assignment requires type {part} but expression is of type {}",
                value.ty
            );
        }
        let (ty, value) = (
            self.ty.clone(),
            Box::new(value.coerce(&part, Coercion::Assignment, context)?),
        );
        let assigned = Self::new(
            ExprKind::Assign {
                container: Box::new(self),
                subscripts,
                value,
            },
            ty.base().clone(),
        );
        assigned.coerce(&ty, Coercion::Assignment, context)
    }
}

/// Casts the subscripts, and gives the type of the part that they name.
fn bind(
    container: &Type,
    subscripts: Vec<Subscript>,
    context: &dyn Context,
) -> Result<(Vec<Subscript>, Type)> {
    let (container, slice) = (container.base(), is_slice(&subscripts));
    let is_json = container.is(&Type::JSONB);
    let part = match container.element() {
        _ if is_json && slice => {
            bail!(DATATYPE_MISMATCH, "jsonb subscript does not support slices")
        }
        _ if is_json => Type::JSONB,
        Some(_) if subscripts.len() > MAX_DIMENSIONS => {
            bail!(
                PROGRAM_LIMIT_EXCEEDED,
                "number of array dimensions ({}) exceeds the maximum allowed (6)",
                subscripts.len()
            )
        }
        Some(element) if slice => element.array()?,
        Some(element) => element,
        None => bail!(
            DATATYPE_MISMATCH,
            "cannot subscript type {container} because it does not support subscripting"
        ),
    };
    let cast = |index: Expr| {
        let (allowed, coercion) = match is_json {
            true => (&[Type::TEXT, Type::INT4][..], Coercion::Implicit),
            false => (&[Type::INT4][..], Coercion::Assignment),
        };
        let ty = allowed
            .iter()
            .find(|ty| can_coerce(&index.ty, ty, coercion));
        let ty = ty.ok_or_else(|| {
            error!(
                DATATYPE_MISMATCH,
                "subscript type {} is not supported", index.ty
            )
        })?;
        index.coerce(ty, coercion, context)
    };
    let subscripts = subscripts.into_iter().map(|subscript| match subscript {
        Subscript::Index(index) => Ok(Subscript::Index(cast(index)?)),
        Subscript::Slice(lower, upper) => Ok(Subscript::Slice(
            lower.map(cast).transpose()?,
            upper.map(cast).transpose()?,
        )),
    });
    Ok((subscripts.collect::<Result<_>>()?, part))
}

fn eval_path(subscripts: &[Subscript], eval: Evaluate) -> Result<Vec<Value>> {
    let index = |subscript: &Subscript| {
        if let Subscript::Index(index) = subscript {
            Some(eval(index))
        } else {
            None
        }
    };
    subscripts.iter().filter_map(index).collect()
}

/// `None` if any subscript is NULL. Beside a slice, `[n]` means `[1:n]`.
fn eval_bounds(subscripts: &[Subscript], eval: Evaluate) -> Result<Option<Vec<Bounds>>> {
    let (slice, mut null) = (is_slice(subscripts), false);
    let mut end = |expr: Option<&Expr>| -> Result<Option<i64>> {
        let value = expr.map(eval).transpose()?;
        null |= value.as_ref().is_some_and(Value::is_null);
        Ok(value.as_ref().and_then(Value::as_int))
    };
    let bounds = subscripts.iter().map(|subscript| match subscript {
        Subscript::Index(index) => {
            end(Some(index)).map(|index| (if slice { Some(1) } else { index }, index))
        }
        Subscript::Slice(lower, upper) => Ok((end(lower.as_ref())?, end(upper.as_ref())?)),
    });
    let bounds = bounds.collect::<Result<_>>()?;
    Ok((!null).then_some(bounds))
}

pub(super) fn read(container: &Value, subscripts: &[Subscript], eval: Evaluate) -> Result<Value> {
    match container {
        Value::Jsonb(json) => Ok(Node::Tree(json)
            .follow(&eval_path(subscripts, eval)?)?
            .map(Node::to_value)
            .into()),
        Value::Array(array) if is_slice(subscripts) => eval_bounds(subscripts, eval)?
            .map(|bounds| array.slice(&bounds))
            .transpose()
            .map(Value::from),
        Value::Array(array) => {
            let indexes: Option<Vec<i64>> = eval_path(subscripts, eval)?
                .iter()
                .map(Value::as_int)
                .collect();
            Ok(indexes
                .and_then(|indexes| array.get(&indexes))
                .cloned()
                .into())
        }
        _ => Ok(Value::Null),
    }
}

pub(super) fn assign(
    container: Value,
    ty: &Type,
    subscripts: &[Subscript],
    value: Value,
    eval: Evaluate,
    context: &dyn Context,
) -> Result<Value> {
    if ty.base().is(&Type::JSONB) {
        return assign_json(container, &eval_path(subscripts, eval)?, value);
    }
    let Some(bounds) = eval_bounds(subscripts, eval)? else {
        bail!(
            NULL_VALUE_NOT_ALLOWED,
            "array subscript in assignment must not be null"
        );
    };
    let mut array = container.as_array().cloned().unwrap_or_default();
    match (is_slice(subscripts), value.as_array().map(Array::elements)) {
        (true, None) => return Ok(container),
        (true, Some(elements)) => array.assign(&bounds, elements, context)?,
        (false, _) if bounds.len() < array.dimensions().len() => {
            bail!(ARRAY_SUBSCRIPT_ERROR, "wrong number of array subscripts")
        }
        (false, _) => array.assign(&bounds, std::slice::from_ref(&value), context)?,
    }
    Value::from(array).checked()
}

fn assign_json(container: Value, path: &[Value], value: Value) -> Result<Value> {
    let document = |value, absent| {
        if let Value::Jsonb(json) = value {
            Arc::unwrap_or_clone(json)
        } else {
            absent
        }
    };
    let empty = if matches!(path, [Value::Int(_), ..]) {
        Json::Array(Vec::new())
    } else {
        Json::Object(Vec::new())
    };
    let mut json = document(container, empty);
    json.edit(path, Edit::Assign(document(value, Json::Null)))?;
    json.checked()
}
