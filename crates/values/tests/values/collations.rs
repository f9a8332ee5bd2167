//! Index keys are made from ICU's data, and so are the results of stored expressions.
//!
//! If a new version of an `icu_*` crate fails this test, it orders or maps some text differently. Rows that were unique could
//! then be equal, and stored indexes out of order. Keep the old version.

use std::sync::Arc;

use siding_values::key::{self, Order};
use siding_values::{Collation, CollationRules, Expr, NoSession, Type, Value};

fn collated(locale: &str, is_deterministic: bool) -> Type {
    let rules = Arc::new(CollationRules::new(locale, is_deterministic).unwrap());
    Type::TEXT.with_collation(Some(&Collation { oid: 0, rules }))
}

fn key_of(value: &Value) -> Vec<u8> {
    let mut key = Vec::new();
    key::encode(value, Order::ASCENDING, &mut key);
    key
}

const WORDS: [&str; 16] = [
    "", "a", "A", "aa", "ab", "a b", "a-b", "ä", "a\u{308}", "ch", "dž", "ß", "ss", "S2", "S10",
    "côté",
];

fn digest<'a>(locales: impl IntoIterator<Item = &'a str>, last: char) -> String {
    let mut hasher = blake3::Hasher::new();
    for ty in locales.into_iter().map(|locale| collated(locale, true)) {
        let cases = ["lower", "upper"]
            .map(|name| Expr::call(name, vec![Expr::column(0, ty.clone())], &NoSession).unwrap());
        for text in ('\u{1}'..=last)
            .map(String::from)
            .chain(WORDS.map(String::from))
        {
            let row = [Value::from_text(&text, &ty, &NoSession).unwrap()];
            hasher.update(&key_of(&row[0]));
            for case in &cases {
                hasher.update(
                    case.eval(&row, &NoSession)
                        .unwrap()
                        .as_str()
                        .unwrap()
                        .as_bytes(),
                );
            }
        }
    }
    hasher.finalize().to_hex()[..16].to_owned()
}

#[test]
fn sort_keys_and_cases_are_those_of_every_release() {
    let settings = [
        "und-u-kn",
        "und-u-ks-level1-kc",
        "und-u-ks-level2",
        "und-u-ka-shifted-ks-level4",
        "und-u-kf-upper",
        "de-u-co-phonebk",
    ];
    assert!(matches!(
        Value::from_text("a", &collated("und", true), &NoSession),
        Ok(Value::Collated(_))
    ));
    let digests = [
        digest(["und"], '\u{2ffff}'),
        digest(["ja", "ko", "zh", "zh-Hant"], '\u{ffff}'),
        digest(
            Collation::predefined()
                .map(|(_, locale)| locale)
                .chain(settings),
            '\u{1fff}',
        ),
    ];
    assert_eq!(
        digests,
        ["e7b228d26a85c95c", "ef1ab3cdad94b019", "6f80ab0b9a89ed0f"]
    );
}

#[test]
fn keys_sort_as_values_do_and_a_spilt_value_keeps_its_collation() {
    for ty in [collated("sv", true), collated("und-u-kn-ks-level1", false)] {
        let values = WORDS.map(|word| Value::from_text(word, &ty, &NoSession).unwrap());
        let mut spilt = Vec::new();
        siding_values::row::encode(&values, &mut spilt);
        for left in siding_values::row::decode(&mut &spilt[..]).unwrap() {
            for right in &values {
                assert_eq!(
                    left.cmp(right),
                    key_of(&left).cmp(&key_of(right)),
                    "{left:?} and {right:?}"
                );
            }
        }
    }
}
