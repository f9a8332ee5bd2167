//! The store's times as SQL shows them.

use siding_values::timestamp_from_unix_micros;

pub(crate) fn timestamp(unix_micros: u64) -> i64 {
    // A clock can be wrong by any amount, and a timestamp has its limits.
    const YEAR_9999: u64 = 253_402_000_000_000_000;
    timestamp_from_unix_micros(unix_micros.min(YEAR_9999) as i64)
}
