//! The functions and operators that take a `jsonpath`.

use std::borrow::Cow;

use crate::json::Path;
use crate::{Call, Json, Library, Result, Value, bail};

pub(super) fn declare(library: &mut Library) {
    // The `_tz` forms differ only for `.datetime()`, which is not supported.
    let signature = |name: &str, result: &str| {
        format!(
            "jsonb_path_{name} jsonb_path_{name}_tz(target jsonb, path jsonpath, vars jsonb = {{}}, silent bool = \
             false) -> {result}"
        )
    };
    library.scalar("@?(jsonb, jsonpath) -> bool", exists);
    library.scalar("@@(jsonb, jsonpath) -> bool", matches);
    library.scalar(&signature("exists", "bool"), exists);
    library.scalar(&signature("match", "bool"), matches);
    library.set(&signature("query", "jsonb"), |call| call.rows(query(call, usize::MAX)?.unwrap_or_default()));
    library.scalar(&signature("query_array", "jsonb"), |call| {
        Json::Array(query(call, usize::MAX)?.unwrap_or_default()).checked()
    });
    library.scalar(&signature("query_first", "jsonb"), |call| {
        Ok(query(call, 1)?.and_then(|mut items| items.pop()).into())
    });
}

/// The operators are silent.
fn is_silent(call: &Call) -> bool {
    !call.has(3) || call.bool(3)
}

/// Up to `limit` items, or `None` after an error that is kept silent.
fn query(call: &Call, limit: usize) -> Result<Option<Vec<Json>>> {
    let variables = call.has(2).then(|| call.jsonb(2));
    if variables.is_some_and(|variables| !matches!(variables, Json::Object(_))) {
        bail!(INVALID_PARAMETER_VALUE, "\"vars\" argument is not an object");
    }
    let path: Path = call.text(1).parse()?;
    match path.evaluate(call.jsonb(0), variables, call.context) {
        Ok(items) => {
            crate::value::check_length(items.iter().take(limit).map(|item| item.memory_size()).sum())?;
            Ok(Some(items.into_iter().take(limit).map(Cow::into_owned).collect()))
        }
        Err(error) if is_silent(call) && Path::can_suppress(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

fn exists(call: &Call) -> Result<Value> {
    Ok(query(call, 1)?.map(|items| !items.is_empty()).into())
}

fn matches(call: &Call) -> Result<Value> {
    match query(call, 2)?.as_deref() {
        Some([Json::Bool(truth)]) => Ok((*truth).into()),
        Some([Json::Null]) => Ok(Value::Null),
        _ if is_silent(call) => Ok(Value::Null),
        _ => bail!(SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected"),
    }
}
