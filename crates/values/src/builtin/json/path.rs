//! The functions and operators that take a `jsonpath`.

use crate::json::{Input, Path};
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
    library.set(&signature("query", "jsonb"), |call| call.rows(query(call)?));
    library.scalar(&signature("query_array", "jsonb"), |call| {
        Json::Array(query(call)?).checked()
    });
    library.scalar(&signature("query_first", "jsonb"), |call| {
        Ok(query(call)?.into_iter().next().into())
    });
}

/// The operators are silent.
fn is_silent(call: &Call) -> bool {
    !call.has(3) || call.bool(3)
}

/// What `run` makes of the path and its input, or `None` after an error that is kept silent.
fn evaluate<T>(call: &Call, run: impl FnOnce(Path, Input) -> Result<T>) -> Result<Option<T>> {
    let variables = call.has(2).then(|| call.jsonb(2));
    if variables.is_some_and(|variables| !matches!(variables, Json::Object(_))) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "\"vars\" argument is not an object"
        );
    }
    let input = Input {
        root: call.jsonb(0),
        variables,
        is_silent: is_silent(call),
        context: call.context,
    };
    match run(call.text(1).parse()?, input) {
        Err(error) if is_silent(call) && Path::can_suppress(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// All items, or those before an error that is kept silent.
fn query(call: &Call) -> Result<Vec<Json>> {
    let mut found = Vec::new();
    evaluate(call, |path, input| path.query(input, &mut found))?;
    Ok(found)
}

fn exists(call: &Call) -> Result<Value> {
    Ok(evaluate(call, |path, input| path.exists(input))?.into())
}

fn matches(call: &Call) -> Result<Value> {
    match query(call)?.as_slice() {
        [Json::Bool(truth)] => Ok((*truth).into()),
        [Json::Null] => Ok(Value::Null),
        _ if is_silent(call) => Ok(Value::Null),
        _ => bail!(
            SINGLETON_SQL_JSON_ITEM_REQUIRED,
            "single boolean result is expected"
        ),
    }
}
