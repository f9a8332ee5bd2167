//! Integers in seven bits to a byte, lowest first. Signs are folded in by zigzag: 0, -1, 1, -2 become 0, 1, 2, 3.

#[inline]
pub(super) fn write(number: i64, out: &mut Vec<u8>) {
    let mut rest = (number << 1 ^ number >> 63) as u64;
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Reads a number and moves past it. Only the form that [`write`] gives is accepted, so each number has one.
#[inline]
pub(super) fn read(input: &mut &[u8]) -> Option<i64> {
    let mut folded = 0u64;
    for (index, &byte) in input.iter().take(10).enumerate() {
        folded |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            let canonical = (byte != 0 || index == 0) && (index < 9 || byte == 1);
            *input = &input[index + 1..];
            return canonical.then_some((folded >> 1) as i64 ^ -((folded & 1) as i64));
        }
    }
    None
}

/// Appends whatever `body` writes, after its length.
pub(super) fn write_framed(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.push(0);
    body(out);
    match out.len() - start - 1 {
        short @ ..0x40 => out[start] = (short as u8) << 1,
        long => {
            let mut length = Vec::new();
            write(long as i64, &mut length);
            out.splice(start..=start, length);
        }
    }
}

pub(super) fn read_framed<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read(input)?).ok()?;
    input.split_off(..length)
}
