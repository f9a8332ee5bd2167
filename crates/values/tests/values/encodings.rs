//! The laws of cells, keys and stored expressions.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use proptest::prelude::*;
use siding_values::key::{self, Order};
use siding_values::{
    Coercion, EnumLabel, EnumType, Expr, Interval, NoSession, Numeric, SqlState, Type, TypeName,
    Value, cell, row,
};

use crate::samples;

fn key_of(value: &Value, order: Order) -> Vec<u8> {
    let mut bytes = Vec::new();
    key::encode(value, order, &mut bytes);
    bytes
}

fn check_keys(left: &Value, right: &Value) {
    for (descending, nulls_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let order = Order {
            descending,
            nulls_first,
        };
        let (left_key, right_key) = (key_of(left, order), key_of(right, order));
        assert_eq!(
            left_key.cmp(&right_key),
            order.compare(left, right),
            "{left:?} and {right:?} in {order:?}"
        );
        assert_eq!(
            right_key.starts_with(&left_key),
            left == right,
            "{left:?} is a prefix of {right:?}"
        );
    }
    let hash = |value| BuildHasherDefault::<DefaultHasher>::default().hash_one(value);
    assert_eq!(
        hash(left) == hash(right),
        left == right,
        "the hashes of {left:?} and {right:?}"
    );
}

fn check_cell(value: &Value, ty: &Type) {
    let read = cell::decode(&cell::to_vec(value), ty).unwrap();
    assert!(read.is_identical(value), "{value:?} came back as {read:?}");
    let mut bytes = Vec::new();
    row::encode(&[value.clone(), Value::Null], &mut bytes);
    assert!(
        row::decode(&mut &bytes[..]).unwrap()[0].is_identical(value),
        "{value:?} in a row"
    );
}

fn mood(labels: &[(u32, f32, &str)]) -> Type {
    let name = TypeName {
        oid: 20_000,
        array_oid: 20_001,
        schema: "public".into(),
        name: "mood".into(),
    };
    let labels = labels.iter().map(|&(oid, order, text)| {
        Arc::new(EnumLabel {
            oid,
            order,
            suborder: Vec::new(),
            text: text.into(),
        })
    });
    Type::new_enum(EnumType {
        name,
        labels: labels.collect(),
    })
}

#[test]
fn samples_of_every_type_obey_the_laws() {
    for ty in samples::types() {
        let values: Vec<_> = samples::values(&ty)
            .into_iter()
            .map(|(_, value)| value)
            .chain([Value::Null])
            .collect();
        for left in &values {
            check_cell(left, &ty);
            values.iter().for_each(|right| check_keys(left, right));
        }
    }
}

#[test]
fn a_cell_follows_its_column_to_a_new_type() {
    let read = |value: Value, ty: Type| {
        cell::decode(&cell::to_vec(&value), &ty)
            .map(|value| value.to_text(&ty, &NoSession))
            .map_err(|error| error.state)
    };
    assert_eq!(
        read(7.into(), Type::NUMERIC.with_modifiers(&[5, 2]).unwrap()),
        Ok("7.00".into())
    );
    assert_eq!(read(7.into(), Type::TEXT), Ok("7".into()));
    assert_eq!(
        read(Value::array([1, 2]), Type::TEXT_ARRAY),
        Ok("{1,2}".into())
    );
    assert_eq!(read(Value::array([1, 2]), Type::TEXT), Ok("{1,2}".into()));
    assert_eq!(
        read(70_000.into(), Type::INT2),
        Err(SqlState::NUMERIC_VALUE_OUT_OF_RANGE)
    );
    assert_eq!(
        read("long".into(), Type::VARCHAR.with_modifiers(&[3]).unwrap()),
        Err(SqlState::STRING_DATA_RIGHT_TRUNCATION)
    );
    assert_eq!(read("7".into(), Type::INT4), Err(SqlState::CANNOT_COERCE));
    assert_eq!(read("{".into(), Type::JSONB), Err(SqlState::CANNOT_COERCE));
}

#[test]
fn an_enum_cell_survives_a_new_and_a_renamed_label() {
    let (before, after) = (
        mood(&[(1, 1.0, "sad"), (2, 2.0, "fine")]),
        mood(&[(1, 1.0, "sad"), (3, 1.5, "meh"), (2, 2.0, "good")]),
    );
    let fine = Value::from_text("fine", &before, &NoSession).unwrap();
    let read = cell::decode(&cell::to_vec(&fine), &after).unwrap();
    assert_eq!(read.to_text(&after, &NoSession), "good");
    assert_eq!(
        key_of(&read, Order::ASCENDING),
        key_of(&fine, Order::ASCENDING)
    );
    check_keys(&Value::from_text("meh", &after, &NoSession).unwrap(), &fine);
    check_cell(&Value::array([fine]), &before.array().unwrap());
}

/// If this fails, a format that is on disk has changed.
#[test]
fn stored_bytes_do_not_change() {
    assert_eq!(cell::to_vec(&300.into()), [32, 0xd8, 0x04]);
    assert_eq!(cell::to_vec(&12.34.into()), [58, 0xa4, 0x13]);
    assert_eq!(
        cell::to_vec(&Numeric::new(1234, 2).into()),
        [66, 0xa4, 0x13]
    );
    assert_eq!(
        cell::to_vec(&Value::array(["a"])),
        [14, 2, 2, 2, 4, 3, b'a']
    );
    assert_eq!(key_of(&300.into(), Order::ASCENDING), [0x82, 0x01, 0x2c]);
    assert_eq!(key_of(&"a".into(), Order::DESCENDING), [0xfe, !b'a', 0xff]);

    let length = Expr::call("length", vec![Expr::column(0, Type::VARCHAR)], &NoSession).unwrap();
    let check = Expr::binary("<", length, Expr::string("3"), &NoSession).unwrap();
    let stored: Expr = postcard::from_bytes(STORED_CHECK).unwrap();
    assert_eq!(stored, check);
    assert!(
        stored.test(&["ab".into()], &NoSession).unwrap()
            && !stored.test(&["abc".into()], &NoSession).unwrap()
    );
}

/// `length(column) < 3`.
const STORED_CHECK: &[u8] =
    b"\x05\x02\x04\xd87\npg_catalog\x06length\x01\x19\x01\x00\x17\x01\x00\x00\x01\x00\x01\x06\x01\x00\
    \x93\x08\x01\x00\x19\x01\x00\x17\x01\x00\x00\x02\x20\x06\x17\x01\x00\x10\x01\x00";

fn number() -> impl Strategy<Value = Value> {
    let decimal = (-2000..2000, 0..4u8)
        .prop_map(|(mantissa, scale)| f64::from(mantissa) / 10f64.powi(scale.into()));
    prop_oneof![any::<f64>(), decimal].prop_map(Value::Float8)
}

fn numeric() -> impl Strategy<Value = Value> {
    "-?[019]{1,25}(\\.[019]{0,25})?".prop_map(|text| Value::Numeric(text.parse().unwrap()))
}

fn interval() -> impl Strategy<Value = Value> {
    (any::<i32>(), -40..40, any::<i64>()).prop_map(|(months, days, micros)| {
        Interval {
            months,
            days,
            micros,
        }
        .into()
    })
}

fn check_pair(left: Value, right: Value, ty: Type) {
    check_keys(&left, &right);
    check_cell(&left, &ty);
    check_keys(&Value::array([left.clone(), right]), &Value::array([left]));
}

proptest! {
    #[test]
    fn integers_obey_the_laws(left: i64, right: i64, shifts in (0..64u32, 0..64u32)) {
        check_pair(Value::Int(left >> shifts.0), Value::Int(right >> shifts.1), Type::INT8);
    }

    #[test]
    fn floats_obey_the_laws(left in number(), right in number()) {
        if let Ok(single) = left.clone().cast(&Type::FLOAT8, &Type::FLOAT4, Coercion::Explicit, &NoSession) {
            check_pair(single, right.clone(), Type::FLOAT4);
        }
        check_pair(left, right, Type::FLOAT8);
    }

    #[test]
    fn numerics_obey_the_laws(left in numeric(), right in numeric()) {
        check_pair(left, right, Type::NUMERIC);
    }

    #[test]
    fn intervals_obey_the_laws(left in interval(), right in interval()) {
        check_pair(left, right, Type::INTERVAL);
    }

    #[test]
    fn bytes_obey_the_laws(texts in ["[\0\x01a]{0,4}", "[\0\x01a]{0,4}"]) {
        check_pair(texts[0].as_bytes().into(), texts[1].as_bytes().into(), Type::BYTEA);
    }

    /// A peer can send any bytes as a cell.
    #[test]
    fn any_cell_is_viewed_exactly_and_read_safely(
        tag in 0..70u8,
        payload in prop::collection::vec(prop_oneof![0..8u8, any::<u8>()], 0..12),
    ) {
        let bytes = [vec![tag], payload].concat();
        let mut rebuilt = Vec::new();
        cell::View::of(&bytes).write(&mut rebuilt);
        prop_assert_eq!(&rebuilt, &bytes);
        let typed = samples::types().into_iter().filter_map(|ty| Some((cell::decode(&bytes, &ty).ok()?, ty)));
        for (value, ty) in typed.chain(cell::decode_untyped(&bytes, &|oid| oid.to_string())) {
            value.to_text(&ty, &NoSession);
            key_of(&value, Order::ASCENDING);
        }
    }
}

#[test]
fn a_stored_row_value_whose_type_lacks_its_fields_is_an_error() {
    let bytes = [
        0x12, 0x0c, 0x1f, 0x08, 0xc9, 0x04, 0, 0, 0x3e, 0x09, 0x22, 0xa2,
    ];
    assert!(row::decode(&mut &bytes[..]).is_err());
}
