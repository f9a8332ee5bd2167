//! What drivers and schema tools ask about keywords and indexes.

use siding_tables::catalog::Index;
use siding_values::{Call, Library, Result, Value};

use super::{reader, stable};

pub fn declare(library: &mut Library) {
    let columns = "word text, catcode char, barelabel bool, catdesc text, baredesc text";
    library
        .set(&format!("pg_get_keywords() -> ({columns})"), keywords)
        .stable();
    stable(
        library,
        &["pg_index_column_has_property(regclass, int4, text) -> bool"],
        |call| {
            let (reader, position) = (reader(call)?, usize::try_from(call.int(1) - 1).ok());
            let index = reader.catalog.index(call.oid(0));
            Ok(index
                .zip(position)
                .and_then(|(index, position)| column_property(index, position, call.text(2)))
                .into())
        },
    );
    stable(
        library,
        &["pg_indexam_has_property(oid, text) -> bool"],
        |call| {
            let methods = ["btree", "hash", "gist", "gin", "brin"];
            let method = methods
                .into_iter()
                .find(|name| crate::system::pg_objects::access_method(name) == call.oid(0));
            Ok(method
                .and_then(|method| method_property(method, call.text(1)))
                .into())
        },
    );
}

/// `keywords.txt` has a paragraph for each category and for whether a column's alias needs AS.
fn keywords(call: &Call) -> Result<siding_values::Rows> {
    let mut all = Vec::new();
    for paragraph in include_str!("keywords.txt").split("\n\n") {
        let mut words = paragraph.split_whitespace();
        let (category, is_bare) = (
            words.next().unwrap_or_default(),
            words.next() == Some("bare"),
        );
        all.extend(words.map(|word| (word, category, is_bare)));
    }
    all.sort_unstable();
    call.rows(all.into_iter().map(|(word, category, is_bare)| {
        let meaning = match category {
            "U" => "unreserved",
            "C" => "unreserved (cannot be function or type name)",
            "T" => "reserved (can be function or type name)",
            _ => "reserved",
        };
        let label = if is_bare {
            "can be bare label"
        } else {
            "requires AS"
        };
        call.record(vec![
            word.into(),
            category.into(),
            Value::from(is_bare),
            meaning.into(),
            label.into(),
        ])
    }))
}

fn column_property(index: &Index, position: usize, property: &str) -> Option<bool> {
    let (key, is_ordered) = (index.keys.get(position), index.method == "btree");
    match property.to_ascii_lowercase().as_str() {
        _ if position >= index.keys.len() + index.include.len() => None,
        "asc" => key.map(|key| is_ordered && !key.descending),
        "desc" => key.map(|key| is_ordered && key.descending),
        "nulls_first" => key.map(|key| is_ordered && key.nulls_first),
        "nulls_last" => key.map(|key| is_ordered && !key.nulls_first),
        "orderable" => Some(key.is_some() && is_ordered),
        "distance_orderable" => Some(false),
        "returnable" => Some(is_ordered || index.method == "gist"),
        "search_array" => key.map(|_| is_ordered),
        "search_nulls" => key.map(|_| !matches!(index.method.as_str(), "hash" | "gin")),
        _ => None,
    }
}

fn method_property(method: &str, property: &str) -> Option<bool> {
    match property.to_ascii_lowercase().as_str() {
        "can_order" | "can_unique" => Some(method == "btree"),
        "can_multi_col" => Some(method != "hash"),
        "can_exclude" => Some(matches!(method, "btree" | "hash" | "gist")),
        "can_include" => Some(matches!(method, "btree" | "gist")),
        _ => None,
    }
}
