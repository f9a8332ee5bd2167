//! The functions and operators of text search.

use crate::json::{self, Json};
use crate::text_search::{
    Connective, DEFAULT_WEIGHTS, HeadlineOptions, Query, SearchConfiguration, Vector, Weight,
    cover_density, frequency_rank,
};
use crate::{Body, Call, Comparison, Library, Result, Type, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    declare_conversions(library);
    declare_for_vectors(library);
    declare_for_queries(library);
    for comparison in Comparison::ALL {
        library.declare(
            &format!("{}(T, T) -> bool for tsvector tsquery", comparison.symbol()),
            Body::Compare(comparison),
        );
    }
    library.scalar("@@ @@@ ts_match_vq(tsvector, tsquery) -> bool", |call| {
        Ok(query(call, 1)?.matches(&vector(call, 0)?).into())
    });
    library.scalar("@@ @@@ ts_match_qv(tsquery, tsvector) -> bool", |call| {
        Ok(query(call, 0)?.matches(&vector(call, 1)?).into())
    });
    library
        .scalar("@@(text, T) -> bool for text tsquery", |call| {
            let configuration = configuration(call)?.0;
            let query = match call.ty(1).is(&Type::TSQUERY) {
                true => query(call, 1)?,
                false => Query::of_words(call.text(1), false, configuration, call.context)?,
            };
            Ok(query
                .matches(&configuration.vector(&[call.text(0)], call.context)?)
                .into())
        })
        .stable();
    for weights in ["", "float4[], "] {
        for normalisation in ["", ", int4"] {
            library.scalar(
                &format!("ts_rank ts_rank_cd({weights}tsvector, tsquery{normalisation}) -> float4"),
                rank,
            );
        }
    }
}

/// Each of these takes a configuration first, or else goes by the session's.
fn declare_conversions(library: &mut Library) {
    let mut declare = |signature: &str, body: super::Scalar| {
        library.scalar(&signature.replacen('(', "(regconfig, ", 1), body);
        library.scalar(signature, body).stable();
    };
    declare("to_tsvector(T) -> tsvector for text json jsonb", to_vector);
    declare("json_to_tsvector(json, jsonb) -> tsvector", to_vector);
    declare("jsonb_to_tsvector(jsonb, jsonb) -> tsvector", to_vector);
    declare(
        "to_tsquery plainto_tsquery phraseto_tsquery websearch_to_tsquery(text) -> tsquery",
        |call| {
            let (configuration, first) = configuration(call)?;
            let query = match call.function.name.as_str() {
                "to_tsquery" => {
                    Query::with_operators(call.text(first), configuration, call.context)
                }
                "websearch_to_tsquery" => {
                    Query::of_search_box(call.text(first), configuration, call.context)
                }
                name => Query::of_words(
                    call.text(first),
                    name == "phraseto_tsquery",
                    configuration,
                    call.context,
                ),
            };
            query?.to_value()
        },
    );
    for options in ["", ", text"] {
        declare(
            &format!("ts_headline(text, tsquery{options}) -> text"),
            |call| {
                let (configuration, first) = configuration(call)?;
                let options = HeadlineOptions::parse(if call.has(first + 2) {
                    call.text(first + 2)
                } else {
                    ""
                })?;
                options
                    .headline(
                        call.text(first),
                        &query(call, first + 1)?,
                        configuration,
                        call.context,
                    )
                    .map(Value::from)
            },
        );
    }
}

fn declare_for_vectors(library: &mut Library) {
    library.scalar(
        "|| tsvector_concat(tsvector, tsvector) -> tsvector",
        |call| vector(call, 0)?.followed_by(vector(call, 1)?).to_value(),
    );
    library.scalar("length(tsvector) -> int4", |call| {
        Ok(vector(call, 0)?.0.len().into())
    });
    library.scalar("strip(tsvector) -> tsvector", |call| {
        let mut vector = vector(call, 0)?;
        vector
            .0
            .iter_mut()
            .for_each(|(_, positions)| positions.clear());
        vector.to_value()
    });
    library.scalar("setweight(tsvector, char) -> tsvector", set_weight);
    library.scalar("setweight(tsvector, char, text[]) -> tsvector", set_weight);
    library.scalar(
        "ts_delete(tsvector, T) -> tsvector for text text[]",
        |call| {
            let (mut vector, unwanted) = (vector(call, 0)?, sorted_texts(call.value(1)));
            vector
                .0
                .retain(|(lexeme, _)| unwanted.binary_search(&&**lexeme).is_err());
            vector.to_value()
        },
    );
    library.scalar("ts_filter(tsvector, char[]) -> tsvector", |call| {
        let wanted: Vec<Weight> = call
            .array(1)
            .elements()
            .iter()
            .map(weight)
            .collect::<Result<_>>()?;
        let mut vector = vector(call, 0)?;
        vector.0.retain_mut(|(_, positions)| {
            positions.retain(|it| wanted.contains(&it.weight));
            !positions.is_empty()
        });
        vector.to_value()
    });
    library.scalar("tsvector_to_array(tsvector) -> text[]", |call| {
        Ok(Value::array(
            vector(call, 0)?.0.iter().map(|(lexeme, _)| &**lexeme),
        ))
    });
    library.scalar("array_to_tsvector(text[]) -> tsvector", |call| {
        let entries = call
            .array(0)
            .elements()
            .iter()
            .map(|it| Ok((required_text(it)?.into(), Vec::new())));
        Vector::new(entries.collect::<Result<_>>()?).to_value()
    });
    library.set(
        "unnest(tsvector) -> (lexeme text, positions int2[], weights text[])",
        |call| {
            call.rows(vector(call, 0)?.0.iter().map(|(lexeme, positions)| {
                let known = Some(positions).filter(|it| !it.is_empty());
                let places =
                    known.map(|all| Value::array(all.iter().map(|it| i32::from(it.place))));
                let weights =
                    known.map(|all| Value::array(all.iter().map(|it| it.weight.letter())));
                call.record(vec![Value::text(lexeme), places.into(), weights.into()])
            }))
        },
    );
}

fn declare_for_queries(library: &mut Library) {
    fn join(call: &Call, connective: Connective) -> Result<Value> {
        query(call, 0)?
            .joined(connective, query(call, 1)?)
            .to_value()
    }
    fn has_lexemes_of(whole: Query, part: Query) -> Value {
        part.operands()
            .all(|wanted| whole.operands().any(|it| it.lexeme == wanted.lexeme))
            .into()
    }
    library.scalar("&& tsquery_and(tsquery, tsquery) -> tsquery", |call| {
        join(call, Connective::And)
    });
    library.scalar("|| tsquery_or(tsquery, tsquery) -> tsquery", |call| {
        join(call, Connective::Or)
    });
    library.scalar("<-> tsquery_phrase(tsquery, tsquery) -> tsquery", |call| {
        join(call, Connective::Phrase(1))
    });
    library.scalar(
        "tsquery_phrase(tsquery, tsquery, int4) -> tsquery",
        |call| join(call, Connective::phrase(call.int(2))?),
    );
    library.scalar("!! tsquery_not(tsquery) -> tsquery", |call| {
        query(call, 0)?.negated().to_value()
    });
    library.scalar("numnode(tsquery) -> int4", |call| {
        Ok(query(call, 0)?.nodes().count().into())
    });
    library.scalar("@>(tsquery, tsquery) -> bool", |call| {
        Ok(has_lexemes_of(query(call, 0)?, query(call, 1)?))
    });
    library.scalar("<@(tsquery, tsquery) -> bool", |call| {
        Ok(has_lexemes_of(query(call, 1)?, query(call, 0)?))
    });
}

fn vector<'a>(call: &Call<'a>, index: usize) -> Result<Vector<'a>> {
    Vector::parse(call.text(index))
}

fn query(call: &Call, index: usize) -> Result<Query> {
    Query::parse(call.text(index))
}

/// The call's configuration, and the index of the argument that follows it.
fn configuration(call: &Call) -> Result<(&'static SearchConfiguration, usize)> {
    if call.ty(0).is(&Type::REGCONFIG) {
        return Ok((SearchConfiguration::with_oid(call.oid(0))?, 1));
    }
    Ok((
        SearchConfiguration::named(&call.context.search_setting("default_text_search_config")?)?,
        0,
    ))
}

fn required_text(element: &Value) -> Result<&str> {
    element
        .as_str()
        .ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "the array may not contain nulls"))
}

/// A text, or those of an array.
fn sorted_texts(value: &Value) -> Vec<&str> {
    let values = value
        .as_array()
        .map_or(std::slice::from_ref(value), |it| it.elements());
    let mut texts = Vec::from_iter(values.iter().filter_map(Value::as_str));
    texts.sort_unstable();
    texts
}

fn weight(letter: &Value) -> Result<Weight> {
    let letter = required_text(letter)?;
    letter
        .chars()
        .next()
        .and_then(Weight::of)
        .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "unrecognized weight: \"{letter}\""))
}

fn set_weight(call: &Call) -> Result<Value> {
    let (mut vector, weight) = (vector(call, 0)?, weight(call.value(1))?);
    let chosen = call.values.get(2).map(sorted_texts);
    for (lexeme, positions) in &mut vector.0 {
        if chosen
            .as_ref()
            .is_none_or(|it| it.binary_search(&&**lexeme).is_ok())
        {
            positions.iter_mut().for_each(|it| it.weight = weight);
        }
    }
    vector.to_value()
}

fn rank(call: &Call) -> Result<Value> {
    let (mut weights, given) = (DEFAULT_WEIGHTS, call.value(0).as_array());
    if let Some(given) = given {
        if given.dimensions().len() != 1 || given.elements().len() < weights.len() {
            bail!(
                ARRAY_SUBSCRIPT_ERROR,
                "array of weight must have one dimension and four elements"
            );
        }
        for (weight, given) in weights.iter_mut().zip(given.elements()) {
            match given.as_float() {
                None => bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "array of weight must not contain nulls"
                ),
                Some(given @ 0.0..=1.0) => *weight = given as f32,
                Some(1.0..) => bail!(INVALID_PARAMETER_VALUE, "weight out of range"),
                Some(_) => {}
            }
        }
    }
    let first = usize::from(given.is_some());
    let (vector, query) = (vector(call, first)?, query(call, first + 1)?);
    let normalisation = if call.has(first + 2) {
        call.int(first + 2)
    } else {
        0
    };
    match call.function.name.as_str() {
        "ts_rank" => {
            frequency_rank(&vector, &query, &weights, normalisation, call.context).map(Value::from)
        }
        _ => cover_density(&vector, &query, &weights, normalisation, call.context).map(Value::from),
    }
}

fn to_vector(call: &Call) -> Result<Value> {
    let (configuration, first) = configuration(call)?;
    if call.ty(first).is(&Type::TEXT) {
        return configuration
            .vector(&[call.text(first)], call.context)?
            .to_value();
    }
    let kinds = if call.has(first + 1) {
        kinds_in(call.jsonb(first + 1))?
    } else {
        vec!["string"]
    };
    let mut texts = Vec::new();
    add_texts(json::Node::of(call.value(first)), &kinds, &mut texts)?;
    configuration.vector(&texts, call.context)?.to_value()
}

/// The kinds of JSON's parts that a filter such as `["string", "key"]` asks for.
fn kinds_in(filter: &Json) -> Result<Vec<&'static str>> {
    let flags = match filter {
        Json::Array(flags) => &flags[..],
        other => std::slice::from_ref(other),
    };
    let mut kinds = Vec::new();
    for flag in flags {
        match flag.to_string().to_ascii_lowercase().trim_matches('"') {
            "all" => kinds.extend(["key", "string", "number", "boolean"]),
            "key" => kinds.push("key"),
            "string" => kinds.push("string"),
            "numeric" => kinds.push("number"),
            "boolean" => kinds.push("boolean"),
            _ => bail!(INVALID_PARAMETER_VALUE, "wrong flag in flag array: {flag}"),
        }
    }
    Ok(kinds)
}

fn add_texts(node: json::Node, kinds: &[&str], texts: &mut Vec<String>) -> Result<()> {
    match node.open()? {
        json::Shape::Array(elements) => {
            for element in elements {
                add_texts(element, kinds, texts)?;
            }
        }
        json::Shape::Object(members) => {
            for (key, member) in members {
                texts.extend(kinds.contains(&"key").then(|| key.to_string()));
                add_texts(member, kinds, texts)?;
            }
        }
        _ if kinds.contains(&node.kind()) => {
            texts.extend(node.to_text()?.as_str().map(str::to_owned))
        }
        _ => {}
    }
    Ok(())
}
