//! Pattern matching: `LIKE`, `SIMILAR TO` and the functions of regular expressions.

mod like;

use std::rc::Rc;

use super::string::byte_offset;
use crate::regex::{Match, Regex};
use crate::value::{check_room, collect_in_room};
use crate::{Call, Library, Result, Value, bail};

pub(super) fn declare(library: &mut Library) {
    like::declare(library);
    library.scalar("~(T, text) -> bool for text name bpchar", |call| {
        is_match(call, "").map(Value::from)
    });
    library.scalar("~*(T, text) -> bool for text name bpchar", |call| {
        is_match(call, "i").map(Value::from)
    });
    library.scalar("!~(T, text) -> bool for text name bpchar", |call| {
        Ok((!is_match(call, "")?).into())
    });
    library.scalar("!~*(T, text) -> bool for text name bpchar", |call| {
        Ok((!is_match(call, "i")?).into())
    });
    library.scalar("regexp_like(text, text, text = ) -> bool", |call| {
        is_match(call, single(call, 2)?).map(Value::from)
    });
    declare_for_citext(library);
    library.scalar("substring(text, text) -> text", |call| {
        extract(call, call.text(1))
    });
    library.scalar("substring(text, text, text) -> text", |call| {
        extract(call, &like::similar_to_regex(call.text(1), call.text(2))?)
    });

    library.scalar("regexp_match(text, text, text = ) -> text[]", |call| {
        Ok(search(call, single(call, 2)?, 0, 1)?
            .first()
            .map(|found| groups(call.text(0), found))
            .into())
    });
    library.set("regexp_matches(text, text, text = ) -> text[]", |call| {
        let limit = if call.text(2).contains('g') {
            usize::MAX
        } else {
            1
        };
        call.rows(
            search(call, call.text(2), 0, limit)?
                .iter()
                .map(|found| groups(call.text(0), found)),
        )
    });
    library.scalar(
        "regexp_split_to_array(text, text, text = ) -> text[]",
        |call| split(call).map(Value::array),
    );
    library.set(
        "regexp_split_to_table(text, text, text = ) -> text",
        |call| call.rows(split(call)?),
    );
    library.scalar(
        "regexp_replace(text, text, text, text = ) -> text",
        |call| {
            replace(
                call,
                call.text(3),
                0,
                usize::from(!call.text(3).contains('g')),
            )
        },
    );
    library.scalar(
        "regexp_replace(text, text, text, int4, int4 = 1, text = ) -> text",
        |call| {
            replace(
                call,
                call.text(5),
                start(call, 3)?,
                parameter(call, 4, "n", 0)?,
            )
        },
    );
    library.scalar(
        "regexp_count(text, text, int4 = 1, text = ) -> int4",
        |call| {
            Ok(search(call, single(call, 3)?, start(call, 2)?, usize::MAX)?
                .len()
                .into())
        },
    );
    library.scalar(
        "regexp_substr(text, text, int4 = 1, int4 = 1, text = , int4 = 0) -> text",
        |call| Ok(nth_part(call, 4)?.map(|part| &call.text(0)[part]).into()),
    );
    library.scalar(
        "regexp_instr(text, text, int4 = 1, int4 = 1, int4 = 0, text = , int4 = 0) -> int4",
        |call| {
            let end = match call.int(4) {
                option @ (0 | 1) => option == 1,
                option => bail!(
                    INVALID_PARAMETER_VALUE,
                    "invalid value for parameter \"endoption\": {option}"
                ),
            };
            let offset = nth_part(call, 5)?.map(|part| if end { part.end } else { part.start });
            Ok(offset
                .map_or(0, |offset| call.text(0)[..offset].chars().count() + 1)
                .into())
        },
    );
}

fn declare_for_citext(library: &mut Library) {
    library.scalar("~ ~*(citext, T) -> bool for citext text", |call| {
        is_match(call, "i").map(Value::from)
    });
    library.scalar("!~ !~*(citext, T) -> bool for citext text", |call| {
        Ok((!is_match(call, "i")?).into())
    });
    // In PostgreSQL these ignore case too. Without a declaration, those for text would be used instead.
    for signature in [
        "strpos regexp_match regexp_matches regexp_split_to_array regexp_split_to_table(citext, citext, text = ) -> \
         text",
        "replace translate regexp_replace(citext, citext, citext, text = ) -> text",
        "split_part(citext, citext, int4) -> text",
    ] {
        library.scalar(signature, |call| {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "{} of citext is not supported",
                call.function.name
            )
        });
    }
}

fn compile(call: &Call, flags: &str) -> Result<Rc<Regex>> {
    let pattern = call.text(1);
    if call.collation().is_some()
        && !(call.text(0).is_ascii() && pattern.is_ascii())
        && may_classify(pattern, flags)
    {
        let feature = "a regular expression that ignores case or has classes, on text beyond ASCII under an ICU collation,";
        return Err(crate::Error::unsupported(feature)
            .with_hint("Use lower(), or COLLATE \"C\" for ASCII's letters."));
    }
    Regex::cached(pattern, flags)
}

/// Whether a match may depend on what counts as a letter, a digit or a space, or on a letter's other case.
fn may_classify(pattern: &str, flags: &str) -> bool {
    let embedded = pattern
        .trim_start_matches("***:")
        .strip_prefix("(?")
        .unwrap_or_default();
    let mut options = embedded
        .chars()
        .take_while(char::is_ascii_lowercase)
        .chain(flags.chars());
    let mut escapes = pattern.split('\\').skip(1);
    options.any(|it| it == 'i')
        || pattern.contains("[:")
        || escapes.any(|rest| rest.starts_with(|it| "dDsSwWmMyY".contains(it)))
}

fn is_match(call: &Call, flags: &str) -> Result<bool> {
    compile(call, flags)?.is_match(call.text(0), call.context)
}

/// The flags of a function that has no use for `g`.
fn single<'a>(call: &Call<'a>, index: usize) -> Result<&'a str> {
    if call.text(index).contains('g') {
        bail!(
            INVALID_PARAMETER_VALUE,
            "{}() does not support the \"global\" option",
            call.function.name
        );
    }
    Ok(call.text(index))
}

fn parameter(call: &Call, index: usize, name: &str, least: i64) -> Result<usize> {
    match call.int(index) {
        value if value < least => bail!(
            INVALID_PARAMETER_VALUE,
            "invalid value for parameter \"{name}\": {value}"
        ),
        value => Ok(value as usize),
    }
}

/// The byte at which a search starts. It is past the end if the argument is.
fn start(call: &Call, index: usize) -> Result<usize> {
    let (text, skipped) = (call.text(0), parameter(call, index, "start", 1)? - 1);
    Ok(if skipped > text.chars().count() {
        usize::MAX
    } else {
        byte_offset(text, skipped)
    })
}

/// Up to `limit` matches that do not overlap.
fn search(call: &Call, flags: &str, mut from: usize, limit: usize) -> Result<Vec<Match>> {
    let (regex, text, mut matches) = (compile(call, flags)?, call.text(0), Vec::new());
    let mut search = regex.search(text, call.context);
    while matches.len() < limit && from <= text.len() {
        let Some(found) = search.find(from)? else {
            break;
        };
        let skipped = if found.whole.is_empty() {
            text[found.whole.end..]
                .chars()
                .next()
                .map_or(1, char::len_utf8)
        } else {
            0
        };
        from = found.whole.end + skipped;
        check_room(
            matches.len() * (found.groups.len() + 2) * size_of::<Value>(),
            call.context,
        )?;
        call.context.check_interrupt()?;
        matches.push(found);
    }
    Ok(matches)
}

/// The groups of a match as an array, or the whole match if the pattern has none.
fn groups(text: &str, found: &Match) -> Value {
    Value::array(
        (1..=found.groups.len().max(1)).map(|number| found.part(number).map(|part| &text[part])),
    )
}

fn extract(call: &Call, pattern: &str) -> Result<Value> {
    let found = Regex::cached(pattern, "")?
        .search(call.text(0), call.context)
        .find(0)?;
    Ok(found
        .and_then(|found| found.part(1))
        .map(|part| &call.text(0)[part])
        .into())
}

/// For `regexp_substr` and `regexp_instr`, whose flags are followed by the number of a group.
fn nth_part(call: &Call, flags: usize) -> Result<Option<std::ops::Range<usize>>> {
    let (number, group) = (
        parameter(call, 3, "n", 1)?,
        parameter(call, flags + 1, "subexpr", 0)?,
    );
    Ok(search(call, single(call, flags)?, start(call, 2)?, number)?
        .get(number - 1)
        .and_then(|found| found.part(group)))
}

/// Empty matches do not split at either end of the text, nor just after another match.
fn split(call: &Call) -> Result<Vec<Value>> {
    let (text, mut from, mut parts) = (call.text(0), 0, Vec::new());
    for Match { whole, .. } in search(call, single(call, 2)?, 0, usize::MAX)? {
        if whole.start < text.len() && whole.end > from {
            parts.push(&text[from..whole.start]);
            from = whole.end;
        }
    }
    collect_in_room(
        parts
            .into_iter()
            .chain([&text[from..]])
            .map(|part| Ok(part.into())),
        call.context,
    )
}

/// Replaces the match with this number, or with 0 all of them.
fn replace(call: &Call, flags: &str, from: usize, number: usize) -> Result<Value> {
    let (text, mut copied, mut out) = (call.text(0), 0, String::new());
    for found in search(
        call,
        flags,
        from,
        if number == 0 { usize::MAX } else { number },
    )?
    .iter()
    .skip(number.saturating_sub(1))
    {
        out.push_str(&text[copied..found.whole.start]);
        let mut rest = call.text(2);
        while let Some((plain, escape)) = rest.split_once('\\') {
            let (part, length) = match escape.bytes().next() {
                Some(digit @ b'1'..=b'9') => (
                    found
                        .group(usize::from(digit - b'0'))
                        .map_or("", |part| &text[part]),
                    1,
                ),
                Some(b'&') => (&text[found.whole.clone()], 1),
                next => ("\\", usize::from(next == Some(b'\\'))),
            };
            out.extend([plain, part]);
            check_room(out.len(), call.context)?;
            rest = &escape[length..];
        }
        out.push_str(rest);
        check_room(out.len(), call.context)?;
        copied = found.whole.end;
    }
    Ok((out + &text[copied..]).into())
}
