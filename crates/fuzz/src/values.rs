//! The three forms of a value. An input's first byte chooses the type, and its second whether it is an array.

use siding_values::cell::{self, View};
use siding_values::key::{self, Order};
use siding_values::{BUILTIN_TYPES, Category, NoSession, Type, Value, validate_utf8};

use crate::Target;

/// Each is tried as each type.
const TEXTS: &[&str] = &[
    "1",
    "-12345.678e-2",
    "NaN",
    "true",
    r"\x00ff",
    "2020-02-29",
    "2020-02-29 23:59:60.5+05:30 BC",
    "12:34:56 PST",
    "Jan 8 04:05:06 1999 Europe/London",
    "1 year 2 mons -3 days 04:05:06.7 ago",
    "P1Y2M3DT4H5M6S",
    "10.1.0.0/16",
    "::ffff:1.2.3.4/128",
    "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11",
    r#"{"a": [1.5e3, null, {"b": "\u00e9"}]}"#,
    "[1,10)",
    r#"("2020-01-01","2021-01-01"]"#,
    r#""a"=>"b", c=>NULL"#,
    r#"$.a[0 to last] ? (@.b > 1 && @ like_regex "x").size()"#,
];

pub const TEXT: Target = Target {
    name: "text",
    seeds: |_| seeds(|_, _, text| Some(text.into())),
    run: |_, input| {
        try_as(input, |bytes, ty| {
            Value::from_text(validate_utf8(bytes).ok()?, ty, &NoSession).ok()
        })
    },
};

pub const BINARY: Target = Target {
    name: "binary",
    seeds: |_| {
        seeds(|value, ty, _| {
            let mut bytes = Vec::new();
            value
                .write_binary(ty, &NoSession, &mut bytes)
                .ok()
                .map(|()| bytes)
        })
    },
    run: |_, input| {
        try_as(input, |bytes, ty| {
            Value::from_binary(bytes, ty, &NoSession).ok()
        })
    },
};

pub const CELLS: Target = Target {
    name: "cells",
    seeds: |_| seeds(|value, _, _| Some(cell::to_vec(value))),
    run: |_, input| {
        try_as(input, |bytes, ty| {
            let mut again = Vec::new();
            View::of(bytes).write(&mut again);
            assert_eq!(again, bytes, "sync would alter this cell");
            _ = siding_values::row::decode(&mut &*bytes);
            cell::decode_untyped(bytes, &|oid| oid.to_string())
                .iter()
                .for_each(|(value, ty)| exercise(value, ty));
            cell::decode(bytes, ty).ok()
        })
    },
};

fn type_of(index: u8, is_array: u8) -> Option<Type> {
    let ty = Type::from_oid(BUILTIN_TYPES.get(usize::from(index))?.oid)?;
    if is_array % 2 == 1 {
        ty.array().ok()
    } else {
        Some(ty)
    }
}

fn seeds(form: impl Fn(&Value, &Type, &str) -> Option<Vec<u8>>) -> Vec<Vec<u8>> {
    let seed = |index, is_array, text: &str| {
        let quoted = text.replace('\\', r"\\").replace('"', r#"\""#);
        let text = if is_array == 1 {
            format!(r#"[0:0][1:2]={{{{"{quoted}",NULL}}}}"#)
        } else {
            text.to_owned()
        };
        let ty = type_of(index, is_array)?;
        let bytes = form(&Value::from_text(&text, &ty, &NoSession).ok()?, &ty, &text)?;
        Some([vec![index, is_array], bytes].concat())
    };
    let types = (0..BUILTIN_TYPES.len() as u8).flat_map(|index| [(index, 0), (index, 1)]);
    let of_type = |(index, is_array)| {
        TEXTS
            .iter()
            .filter_map(move |text| seed(index, is_array, text))
            .take(4)
    };
    types.flat_map(of_type).collect()
}

fn try_as(input: &[u8], decode: impl Fn(&[u8], &Type) -> Option<Value>) -> bool {
    let [index, is_array, bytes @ ..] = input else {
        return false;
    };
    let Some(ty) = type_of(*index, *is_array) else {
        return false;
    };
    let Some(value) = decode(bytes, &ty) else {
        return false;
    };
    exercise(&value, &ty);
    if ![Category::Pseudo, Category::Unknown]
        .contains(&ty.element().unwrap_or(ty.clone()).category())
    {
        assert_eq!(
            cell::decode(&cell::to_vec(&value), &ty).unwrap(),
            value,
            "it changes on its way through a cell"
        );
    }
    true
}

/// Whatever a decoder lets through must be safe to print, send, store, index and compare.
fn exercise(value: &Value, ty: &Type) {
    if !value.is_null() {
        value.to_text(ty, &NoSession);
        _ = value.write_binary(ty, &NoSession, &mut Vec::new());
    }
    key::encode(value, Order::DESCENDING, &mut Vec::new());
    cell::to_vec(value);
}
