//! Sorting rows by the first bytes of their keys, which settle most comparisons without a look at the rows themselves.

use std::cmp::Ordering;

use siding_values::Value;
use siding_values::key::{self, Order};

/// Fewer rows than this are all in the processor's cache anyway.
const ROWS_MIN: usize = 256;
const FRONT_BYTES: usize = 24;

/// The numbers of `count` rows, in a stable order.
///
/// Each `row` starts with one value for each of `orders`, and `compare` goes by those before anything else.
pub fn sorted_numbers<'a>(
    count: usize,
    row: impl Fn(usize) -> &'a [Value],
    orders: &[Order],
    compare: impl Fn(&[Value], &[Value]) -> Ordering,
) -> Vec<usize> {
    let mut bytes = Vec::new();
    let with_front = |number| Some((front(row(number), orders, &mut bytes)?, number));
    let fronts =
        (count >= ROWS_MIN).then(|| (0..count).map(with_front).collect::<Option<Vec<_>>>());
    let by_rows = |left: &usize, right: &usize| compare(row(*left), row(*right));
    let Some(mut fronts) = fronts.flatten() else {
        let mut numbers = Vec::from_iter(0..count);
        numbers.sort_by(by_rows);
        return numbers;
    };
    // A stable sort, which also makes use of any order that the rows have already.
    fronts.sort_by_key(|(front, _)| *front);
    for tied in fronts.chunk_by_mut(|one, next| one.0 == next.0) {
        tied.sort_by(|(_, left), (_, right)| by_rows(left, right));
    }
    fronts.iter().map(|(_, number)| *number).collect()
}

/// `None` if it would take a value whose key is slow to make.
#[inline]
fn front(row: &[Value], orders: &[Order], bytes: &mut Vec<u8>) -> Option<[u64; FRONT_BYTES / 8]> {
    use Value::*;
    bytes.clear();
    for (value, order) in row.iter().zip(orders) {
        match value {
            _ if bytes.len() >= FRONT_BYTES => break,
            _ if value.may_be_large() => return None,
            Null | Bool(_) | Int(_) | Float8(_) | Numeric(_) | Text(_) | Uuid(_) => {}
            Date(_) | Timestamp(_) | TimestampTz(_) => {}
            _ => return None,
        }
        key::encode(value, *order, bytes);
    }
    bytes.resize(FRONT_BYTES, 0);
    let (words, _) = bytes.as_chunks();
    Some(std::array::from_fn(|place| {
        u64::from_be_bytes(words[place])
    }))
}

#[cfg(test)]
mod tests {
    use siding_values::Numeric;

    use super::*;

    #[test]
    fn the_order_is_that_of_a_plain_stable_sort() {
        let make = |n: usize| {
            let number = Numeric::new((n * 7 % 13) as i64 * 10 - 60, (n % 3) as u16);
            let text = format!("{}{}", "a".repeat(n % 2 * 30), n * 11 % 17);
            let nullable =
                |value: Value, every| Value::from((!n.is_multiple_of(every)).then_some(value));
            [
                nullable(number.into(), 19),
                nullable(text.into(), 23),
                Value::from(n % 2),
            ]
        };
        let rows = Vec::from_iter((0..3000).map(make));
        for flags in 0..16 {
            let order = |bits: u8| Order {
                descending: bits & 1 != 0,
                nulls_first: bits & 2 != 0,
            };
            let orders = [order(flags), order(flags >> 2)];
            let compare = |left: &[Value], right: &[Value]| {
                let by = |place: usize| orders[place].compare(&left[place], &right[place]);
                by(0).then(by(1))
            };
            let mut expected = Vec::from_iter(0..rows.len());
            expected.sort_by(|left, right| compare(&rows[*left], &rows[*right]));
            assert_eq!(
                sorted_numbers(rows.len(), |n| &rows[n], &orders, compare),
                expected
            );
        }
    }
}
