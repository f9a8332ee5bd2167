//! A short form for a block of short, sorted entries, such as those of indexes and items.
//!
//! Such an entry mostly begins as the last one did, and its key or its value ends with a row's id. The ids of one series
//! differ only in their counters. Knowing that saves about as much as LZ4 does, in a fraction of the time.
//!
//! ```text
//! entry: | bytes shared with the last: 1 | bytes before the id: 1 | bytes after it: 1 | series: 1 | before | id | after |
//! id:    nothing, 16 bytes that begin a series, or the counter of one that is known: 4
//! ```
//!
//! Any 16 bytes pass for an id, so a wrong guess costs only room. Short pieces are copied at a fixed length, which is quicker
//! than a call. So whatever is read or written has [`SLACK_BYTES`] after it.

use std::ops::Range;

use siding_crdt::RowId;

/// Both lengths in such an entry take one byte.
const ENTRY_BYTES_MAX: usize = 96;
const SHARED_BYTES_MAX: usize = 48;
const PIECE_BYTES: usize = 16;
const SLACK_BYTES: usize = SHARED_BYTES_MAX;

const HEAD_LEN: usize = 4;
const ID_LEN: usize = size_of::<RowId>();
const COUNTER_SHIFT: u32 = RowId::STEP.ilog2();
const COUNTER_MASK: u128 = (u32::MAX as u128) << COUNTER_SHIFT;

/// The byte that names a series has its place among the known ones, and perhaps [`IS_NEW`].
const SERIES_KNOWN: usize = 128;
const IS_NEW: u8 = 0x80;
/// In place of the number of bytes after the id.
const NO_ID: u8 = u8::MAX;

/// Whether these `entries` of `buffer` can be written in shorthand. Its very last ones cannot.
pub(super) fn suits(buffer: &[u8], entries: &[Range<usize>]) -> bool {
    let fits =
        |it: &Range<usize>| it.len() <= ENTRY_BYTES_MAX && it.end + SLACK_BYTES <= buffer.len();
    entries.iter().all(fits)
}

/// Appends the `entries` of `buffer`, which [suit](suits) it and come to so many `bytes`.
pub(super) fn write(buffer: &[u8], entries: &[Range<usize>], bytes: usize, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + bytes + HEAD_LEN * entries.len() + SLACK_BYTES, 0);
    let (room, mut at) = (&mut out[start..], 0);
    let (mut known, mut last) = ([0; SERIES_KNOWN], 0..0);
    for range in entries {
        let (entry, len) = (&buffer[range.start..], range.len());
        let shared = count_shared(entry, &buffer[last.start..]).min(len.min(last.len()));
        let key_end = 1 + usize::from(entry[0]);
        let id_end = if len - key_end > ID_LEN { len } else { key_end };
        let head = at;
        at += HEAD_LEN;
        last = range.clone();

        // An id that is mostly shared is shorter as it is.
        if id_end < ID_LEN.max(shared + ID_LEN / 2) {
            put_piece(room, &mut at, &entry[shared..], len - shared);
            let numbers = [shared as u8, (len - shared) as u8, NO_ID, 0];
            room[head..head + HEAD_LEN].copy_from_slice(&numbers);
            continue;
        }
        let id_start = id_end - ID_LEN;
        let shared = shared.min(id_start);
        put_piece(room, &mut at, &entry[shared..], id_start - shared);
        let id = u128::from_be_bytes(array(&entry[id_start..]));
        let series = id & !COUNTER_MASK;
        let mut name = place_of(series);
        if std::mem::replace(&mut known[usize::from(name)], series) == series {
            put_array(room, &mut at, ((id >> COUNTER_SHIFT) as u32).to_ne_bytes());
        } else {
            put_array(room, &mut at, id.to_be_bytes());
            name |= IS_NEW;
        }
        // A whole piece would reach into the next entry, which is not in the processor's cache.
        for byte in &entry[id_end..len] {
            put_array(room, &mut at, [*byte]);
        }
        let [shared, before, after] = [shared, id_start - shared, len - id_end].map(|it| it as u8);
        room[head..head + HEAD_LEN].copy_from_slice(&[shared, before, after, name]);
    }
    out.truncate(start + at + SLACK_BYTES);
}

/// The entries that [`write`] has made `short`, which come to so many `bytes`.
pub(super) fn read(mut short: &[u8], bytes: usize) -> Vec<u8> {
    let mut out = vec![0; bytes + SLACK_BYTES];
    let (mut known, mut last, mut at) = ([0; SERIES_KNOWN], 0, 0);
    while at < bytes {
        let [shared, before, after, name] = take_array(&mut short);
        let front: [u8; SHARED_BYTES_MAX] = array(&out[last..]);
        out[at..at + SHARED_BYTES_MAX].copy_from_slice(&front);
        (last, at) = (at, at + usize::from(shared));
        put_piece(&mut out, &mut at, short, before.into());
        short = &short[before.into()..];
        if after == NO_ID {
            continue;
        }
        let series = &mut known[usize::from(name) % SERIES_KNOWN];
        let id = if name & IS_NEW == 0 {
            *series | u128::from(u32::from_ne_bytes(take_array(&mut short))) << COUNTER_SHIFT
        } else {
            u128::from_be_bytes(take_array(&mut short))
        };
        *series = id & !COUNTER_MASK;
        put_array(&mut out, &mut at, id.to_be_bytes());
        put_piece(&mut out, &mut at, short, after.into());
        short = &short[after.into()..];
    }
    out.truncate(bytes);
    out
}

#[inline(always)]
fn place_of(series: u128) -> u8 {
    let folded = (series >> u64::BITS) as u64 ^ series as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SERIES_KNOWN.ilog2())) as u8
}

/// How many of the first [`SHARED_BYTES_MAX`] bytes the two begin with alike.
#[inline(always)]
fn count_shared(one: &[u8], other: &[u8]) -> usize {
    let [one, other]: [[u8; SHARED_BYTES_MAX]; 2] = [array(one), array(other)];
    let mut shared = 0;
    for (one, other) in one.as_chunks().0.iter().zip(other.as_chunks().0) {
        let difference = u128::from_le_bytes(*one) ^ u128::from_le_bytes(*other);
        shared += difference.trailing_zeros() as usize / 8;
        if difference != 0 {
            break;
        }
    }
    shared
}

#[inline(always)]
fn array<const N: usize>(bytes: &[u8]) -> [u8; N] {
    *bytes.first_chunk().expect("there is slack")
}

#[inline(always)]
fn take_array<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    let taken = array(bytes);
    *bytes = &bytes[N..];
    taken
}

#[inline(always)]
fn put_array<const N: usize>(out: &mut [u8], at: &mut usize, bytes: [u8; N]) {
    out[*at..][..N].copy_from_slice(&bytes);
    *at += N;
}

/// Puts the first `len` of `bytes` at `at`, and moves that on. It may spoil what lies beyond.
#[inline(always)]
fn put_piece(out: &mut [u8], at: &mut usize, bytes: &[u8], len: usize) {
    let out = &mut out[*at..];
    out[..PIECE_BYTES].copy_from_slice(&bytes[..PIECE_BYTES]);
    if len > PIECE_BYTES {
        out[PIECE_BYTES..len].copy_from_slice(&bytes[PIECE_BYTES..len]);
    }
    *at += len;
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::sort::run::put_entry;

    /// Checks that `entries` come back, and returns how long they are in full and in shorthand.
    fn lengths(entries: &[(Vec<u8>, Option<Vec<u8>>)]) -> (usize, usize) {
        let (mut buffer, mut ranges) = (Vec::new(), Vec::new());
        for (key, value) in entries {
            let start = buffer.len();
            put_entry(&mut buffer, (key, value.as_deref()));
            ranges.push(start..buffer.len());
        }
        let (bytes, mut short) = (buffer.len(), vec![7]);
        buffer.extend([0; SLACK_BYTES]);
        assert!(suits(&buffer, &ranges));
        write(&buffer, &ranges, bytes, &mut short);
        assert_eq!(read(&short[1..], bytes), buffer[..bytes]);
        (bytes, short.len() - 1)
    }

    /// Mostly zeros, so that entries begin alike and ids have series in common.
    fn bytes(most: usize) -> impl Strategy<Value = Vec<u8>> {
        vec(
            prop_oneof![12 => Just(0), 1 => 0..2u8, 1 => any::<u8>()],
            0..=most,
        )
    }

    proptest! {
        #[test]
        fn any_short_entries_come_back(
            entries in vec((bytes(ENTRY_BYTES_MAX - 2), prop::option::of(bytes(40))), 0..40),
        ) {
            let fitting = entries.into_iter().map(|(mut key, value)| {
                key.truncate(ENTRY_BYTES_MAX - 2 - value.as_ref().map_or(0, Vec::len));
                (key, value)
            });
            lengths(&Vec::from_iter(fitting));
        }
    }

    #[test]
    fn the_entries_of_an_index_shrink_to_less_than_half() {
        let entry = |number: u64| {
            let series = (u128::from(number % 5 + 1) * 0x1234_5678_9abc_def1) << 56 | 0x11_2233;
            let id = series + u128::from(number * 7919 % 100_000) * RowId::STEP;
            let key = [&b"eabcd"[..], &number.to_be_bytes(), &id.to_be_bytes()];
            (key.concat(), Some(Vec::new()))
        };
        let (full, short) = lengths(&Vec::from_iter((0..500).map(entry)));
        assert!(short * 2 < full, "{short} of {full}");
    }
}
