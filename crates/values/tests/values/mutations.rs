//! Damaged input must never panic, and whatever is accepted must survive being written and read again.

use proptest::prelude::*;
use proptest::sample::Index;
use siding_values::{Body, Expr, NoSession, Type, Value, Volatility, builtins};

use crate::samples;

const FRAGMENTS: &[&str] = &[
    "",
    "0",
    "9",
    "99999999999999999999",
    "2147483647",
    "-",
    "+",
    ".",
    ":",
    " ",
    ",",
    "/",
    "e",
    "T",
    "é",
    "\\",
    "\"",
    "(",
    ")",
    "[",
    "]",
    "{",
    "}",
    "%",
    "$",
    "*",
    "?",
    "|",
    " BC",
    "FM",
    "TH",
];

/// Where to cut, how many characters, and what to put there.
type Edit = (Index, usize, Index);

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    prop::collection::vec((any::<Index>(), 0..3usize, any::<Index>()), 0..3)
}

fn mutate(text: &str, edits: &[Edit]) -> String {
    let mut characters: Vec<char> = text.chars().collect();
    for (place, length, fragment) in edits {
        let start = place.index(characters.len() + 1);
        characters.splice(
            start..(start + length).min(characters.len()),
            fragment.get(FRAGMENTS).chars(),
        );
    }
    characters.into_iter().collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn text_is_read_or_refused(ty: Index, sample: Index, edits in edits()) {
        let ty = ty.get(&samples::types()).clone();
        let text = mutate(sample.get::<&str>(&samples::texts(&ty)), &edits);
        if let Ok(value) = Value::from_text(&text, &ty, &NoSession) {
            let written = value.to_text(&ty, &NoSession);
            let read = Value::from_text(&written, &ty, &NoSession);
            let same = read.as_ref().is_ok_and(|read| read.is_identical(&value));
            prop_assert!(same, "{ty} {written} came back as {read:?}");
        }
    }

    #[test]
    fn binary_is_read_or_refused(ty: Index, sample: Index, place: Index, byte: u8) {
        let (ty, mut bytes) = (ty.get(&samples::types()).clone(), Vec::new());
        sample.get(&samples::values(&ty)).1.write_binary(&ty, &NoSession, &mut bytes).unwrap();
        let place = place.index(bytes.len() + 1);
        bytes.splice(place..(place + 1).min(bytes.len()), [byte]);
        if let Ok(value) = Value::from_binary(&bytes, &ty, &NoSession) {
            value.to_text(&ty, &NoSession);
        }
    }

    #[test]
    fn functions_answer_or_fail(function: Index, choices in prop::collection::vec((any::<Index>(), edits()), 7)) {
        let function = builtins().iter().nth(function.index(builtins().iter().count())).unwrap();
        let argument = |(position, (ty, (sample, edits))): (usize, (&Type, &(Index, Vec<Edit>)))| {
            let special = samples::special_texts(&function.name, position, &function.arguments[0]);
            let texts = special.filter(|_| ty.is(&Type::TEXT)).unwrap_or_else(|| samples::texts(ty));
            let text = *texts.get(sample.index(texts.len().max(1)))?;
            let read = |text: &str| Value::from_text(text, ty, &NoSession).ok();
            Some(Expr::constant(read(&mutate(text, edits)).or_else(|| read(text))?, ty.clone()))
        };
        let arguments = function.arguments.iter().zip(&choices).enumerate().map(argument).collect::<Option<Vec<_>>>();
        if let Some(arguments) = arguments
            && matches!(function.body, Body::Scalar(_) | Body::Set(_))
            && function.volatility != Volatility::Volatile
            && let Ok(call) = Expr::call(&function.name, arguments, &NoSession)
        {
            for value in call.eval_set(&[], &NoSession).into_iter().flatten().take(3).flatten() {
                value.to_text(&call.ty, &NoSession);
            }
        }
    }
}
