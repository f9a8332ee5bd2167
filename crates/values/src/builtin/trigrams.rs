//! The extensions `pg_trgm` and `unaccent`.

use crate::text_search::{trigrams, unaccent};
use crate::{Call, Library, Result, Value, bail};

pub(super) fn declare(library: &mut Library) {
    library.scalar(
        "similarity word_similarity strict_word_similarity(text, text) -> float4",
        |call| similarity(call).map(Value::from),
    );
    library.scalar("<-> <<-> <->> <<<-> <->>>(text, text) -> float4", |call| {
        Ok((1.0 - similarity(call)?).into())
    });
    library
        .scalar("% <% %> <<% %>>(text, text) -> bool", |call| {
            let threshold = trigrams::threshold(&call.function.name, call.context)?;
            Ok((f64::from(similarity(call)?) >= threshold).into())
        })
        .stable();
    library
        .scalar("show_limit() -> float4", |call| {
            Ok((trigrams::threshold("%", call.context)? as f32).into())
        })
        .stable();
    library.scalar("show_trgm(text) -> text[]", |call| {
        check_room(call)?;
        Ok(Value::array(
            trigrams::of_text(call.text(0))
                .into_iter()
                .map(String::from_iter),
        ))
    });

    // These are only stable in PostgreSQL, where the rules are a file that can change.
    library.scalar("unaccent(text) -> text", |call| {
        Ok(unaccent::unaccent(call.text(0)).into())
    });
    library.scalar("unaccent(regdictionary, text) -> text", |call| {
        if call.oid(0) != unaccent::DICTIONARY_OID {
            bail!(
                UNDEFINED_OBJECT,
                "text search dictionary {} does not exist",
                call.oid(0)
            );
        }
        Ok(unaccent::unaccent(call.text(1)).into())
    });
}

fn check_room(call: &Call) -> Result<()> {
    let bytes: usize = call
        .values
        .iter()
        .filter_map(Value::as_str)
        .map(str::len)
        .sum();
    crate::value::check_room(bytes * size_of::<trigrams::Trigram>(), call.context)
}

fn similarity(call: &Call) -> Result<f32> {
    check_room(call)?;
    let (word, text, is_strict) = match call.function.name.as_str() {
        "word_similarity" | "<%" | "<<->" => (0, 1, false),
        "%>" | "<->>" => (1, 0, false),
        "strict_word_similarity" | "<<%" | "<<<->" => (0, 1, true),
        "%>>" | "<->>>" => (1, 0, true),
        _ => return Ok(trigrams::similarity(call.text(0), call.text(1))),
    };
    trigrams::word_similarity(call.text(word), call.text(text), is_strict, call.context)
}
