//! Bit strings. They are held as text of zeros and ones, so they share most of their bodies with strings.

use super::bytes::{index, new_bit};
use super::string::{concatenate, overlay, position, substring};
use crate::{Library, Result, Value, bail};

pub(super) fn declare(library: &mut Library) {
    library.scalar("||(varbit, varbit) -> varbit", |call| {
        concatenate(call, &[call.text(0), call.text(1)])
    });
    library.scalar("&(bit, bit) -> bit", |call| {
        combine(call.value(0), call.value(1), "AND", |left, right| {
            left && right
        })
    });
    library.scalar("|(bit, bit) -> bit", |call| {
        combine(call.value(0), call.value(1), "OR", |left, right| {
            left || right
        })
    });
    library.scalar("#(bit, bit) -> bit", |call| {
        combine(call.value(0), call.value(1), "XOR", |left, right| {
            left != right
        })
    });
    library.scalar("~(bit) -> bit", |call| {
        Ok(collect(bits(call.text(0)).map(|bit| !bit)))
    });
    library.scalar("<<(bit, int4) -> bit", |call| {
        Ok(shift_left(call.text(0), call.int(1)))
    });
    library.scalar(">>(bit, int4) -> bit", |call| {
        Ok(shift_left(call.text(0), -call.int(1)))
    });
    library.scalar("length bit_length(bit) -> int4", |call| {
        Ok(call.text(0).len().into())
    });
    library.scalar("octet_length(bit) -> int4", |call| {
        Ok(call.text(0).len().div_ceil(8).into())
    });
    library.scalar("bit_count(bit) -> int8", |call| {
        Ok(call.text(0).matches('1').count().into())
    });
    library.scalar("position(bit, bit) -> int4", |call| {
        if call.text(0).is_empty() {
            Ok(0.into())
        } else {
            position(call)
        }
    });
    library.scalar("substring(bit, int4) -> bit", substring);
    library.scalar("substring(bit, int4, int4) -> bit", substring);
    library.scalar("overlay(bit, bit, int4) -> bit", overlay);
    library.scalar("overlay(bit, bit, int4, int4) -> bit", overlay);
    library.scalar("get_bit(bit, int4) -> int4", |call| {
        index(call, call.text(0).len()).map(|at| u32::from(call.text(0).as_bytes()[at] & 1).into())
    });
    library.scalar("set_bit(bit, int4, int4) -> bit", |call| {
        let (at, new) = (index(call, call.text(0).len())?, new_bit(call)? == 1);
        Ok(collect(
            bits(call.text(0))
                .enumerate()
                .map(|(place, old)| if place == at { new } else { old }),
        ))
    });
}

fn bits(text: &str) -> impl Iterator<Item = bool> {
    text.bytes().map(|bit| bit == b'1')
}

fn collect(bits: impl Iterator<Item = bool>) -> Value {
    bits.map(|bit| if bit { '1' } else { '0' })
        .collect::<String>()
        .into()
}

pub(super) fn combine(
    left: &Value,
    right: &Value,
    name: &str,
    operation: fn(bool, bool) -> bool,
) -> Result<Value> {
    let [left, right] = [left, right].map(|bits| bits.as_str().unwrap_or_default());
    if left.len() != right.len() {
        bail!(
            STRING_DATA_LENGTH_MISMATCH,
            "cannot {name} bit strings of different sizes"
        );
    }
    Ok(collect(
        bits(left)
            .zip(bits(right))
            .map(|(left, right)| operation(left, right)),
    ))
}

fn shift_left(text: &str, count: i64) -> Value {
    let bit = |place: i64| {
        usize::try_from(place + count)
            .is_ok_and(|source| text.as_bytes().get(source) == Some(&b'1'))
    };
    collect((0..text.len() as i64).map(bit))
}
