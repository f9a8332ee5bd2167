//! The operators and functions of `hstore`.

use std::collections::BTreeSet;

use crate::hstore::{from_pairs, pairs};
use crate::{Call, Json, Library, Result, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    library.scalar("->(hstore, text) -> text", |call| {
        Ok(get(call, call.text(1)).flatten().into())
    });
    library.scalar("->(hstore, text[]) -> text[]", |call| {
        Ok(call
            .array(1)
            .map(|key| Ok(key.as_str().and_then(|key| get(call, key)?).into()))?
            .into())
    });
    library.scalar("? exist(hstore, text) -> bool", |call| {
        Ok(get(call, call.text(1)).is_some().into())
    });
    library.scalar("defined(hstore, text) -> bool", |call| {
        Ok(get(call, call.text(1)).flatten().is_some().into())
    });
    library.scalar("?&(hstore, text[]) -> bool", |call| {
        Ok(keys(call).all(|key| get(call, key).is_some()).into())
    });
    library.scalar("?|(hstore, text[]) -> bool", |call| {
        Ok(keys(call).any(|key| get(call, key).is_some()).into())
    });
    library.scalar("@>(hstore, hstore) -> bool", |call| {
        Ok(contains(call.jsonb(0), call.jsonb(1)).into())
    });
    library.scalar("<@(hstore, hstore) -> bool", |call| {
        Ok(contains(call.jsonb(1), call.jsonb(0)).into())
    });
    library.scalar("||(hstore, hstore) -> hstore", |call| {
        Ok(from_pairs(pairs(call.jsonb(0)).chain(pairs(call.jsonb(1)))))
    });
    library.scalar("- delete(hstore, text) -> hstore", |call| {
        keep(call, |(key, _)| key != call.text(1))
    });
    library.scalar("- delete(hstore, text[]) -> hstore", |call| {
        let unwanted: BTreeSet<_> = keys(call).collect();
        keep(call, |(key, _)| !unwanted.contains(key))
    });
    library.scalar("- delete(hstore, hstore) -> hstore", |call| {
        let unwanted: BTreeSet<_> = pairs(call.jsonb(1)).collect();
        keep(call, |pair| !unwanted.contains(&pair))
    });
    library.scalar("slice(hstore, text[]) -> hstore", |call| {
        let wanted: BTreeSet<_> = keys(call).collect();
        keep(call, |(key, _)| wanted.contains(key))
    });
    library.scalar("akeys(hstore) -> text[]", |call| {
        Ok(Value::array(pairs(call.jsonb(0)).map(|pair| pair.0)))
    });
    library.scalar("avals(hstore) -> text[]", |call| {
        Ok(Value::array(pairs(call.jsonb(0)).map(|pair| pair.1)))
    });
    library.set("skeys(hstore) -> text", |call| {
        call.rows(pairs(call.jsonb(0)).map(|pair| pair.0))
    });
    library.set("svals(hstore) -> text", |call| {
        call.rows(pairs(call.jsonb(0)).map(|pair| pair.1))
    });
    library.set("each(hstore) -> (key text, value text)", |call| {
        call.rows(
            pairs(call.jsonb(0)).map(|(key, value)| call.record(vec![key.into(), value.into()])),
        )
    });
    library.scalar("hstore_to_jsonb(hstore) -> jsonb", |call| {
        Ok(call.value(0).clone())
    });
    library.scalar("hstore_to_json(hstore) -> json", |call| {
        Ok(call.jsonb(0).to_string().into())
    });
    library
        .scalar("hstore(text, text) -> hstore", |call| {
            Ok(call
                .value(0)
                .as_str()
                .map(|key| from_pairs([(key, call.value(1).as_str())]))
                .into())
        })
        .accepts_null();
    library.scalar("hstore(record) -> hstore", |call| {
        let Some(row) = call.value(0).as_record() else {
            return Ok(Value::Null);
        };
        let text = |(value, field): (&Value, &crate::Field)| {
            (!value.is_null()).then(|| value.to_text(&field.ty, call.context))
        };
        let texts: Vec<_> = row.values.iter().zip(row.fields()).map(text).collect();
        Ok(from_pairs(row.fields().iter().zip(&texts).map(
            |(field, text)| (field.name.as_str(), text.as_deref()),
        )))
    });
    library.scalar("hstore(text[], text[]) -> hstore", |call| {
        let (keys, values) = (call.array(0).elements(), call.array(1).elements());
        if keys.len() != values.len() {
            bail!(ARRAY_SUBSCRIPT_ERROR, "arrays must have same bounds");
        }
        let keys: Option<Vec<_>> = keys.iter().map(Value::as_str).collect();
        let keys = keys.ok_or_else(|| {
            error!(
                NULL_VALUE_NOT_ALLOWED,
                "null value not allowed for hstore key"
            )
        })?;
        Ok(from_pairs(
            keys.into_iter().zip(values.iter().map(Value::as_str)).rev(),
        ))
    });
}

/// The value of a key of the first argument, if it has the key.
fn get<'a>(call: &Call<'a>, key: &str) -> Option<Option<&'a str>> {
    call.jsonb(0).get(key).map(|value| {
        if let Json::String(text) = value {
            Some(text.as_str())
        } else {
            None
        }
    })
}

/// The keys in the second argument, an array.
fn keys<'a>(call: &Call<'a>) -> impl Iterator<Item = &'a str> {
    call.array(1).elements().iter().filter_map(Value::as_str)
}

fn keep<'a>(
    call: &Call<'a>,
    is_kept: impl Fn((&'a str, Option<&'a str>)) -> bool,
) -> Result<Value> {
    Ok(from_pairs(
        pairs(call.jsonb(0)).filter(|pair| is_kept(*pair)),
    ))
}

fn contains(whole: &Json, part: &Json) -> bool {
    pairs(part).all(|(key, _)| whole.get(key) == part.get(key))
}
