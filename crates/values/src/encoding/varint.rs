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

/// What [`write`] appends, as a little-endian number and its length. It takes no branch.
#[inline]
pub(super) fn packed(number: i64) -> (u128, usize) {
    /// For each length in bits: that in bytes, and the top bits of all those but the last.
    const SHAPES: [(u128, usize); 64] = {
        let (mut shapes, mut bits) = ([(0, 0); 64], 0);
        while bits < 64 {
            let marks = u128::from_le_bytes([0x80; 16]) & ((1 << (bits / 7 * 8)) - 1);
            shapes[bits] = (marks, bits / 7 + 1);
            bits += 1;
        }
        shapes
    };
    let folded = (number << 1 ^ number >> 63) as u64;
    let (marks, length) = SHAPES[(folded | 1).ilog2() as usize];
    // The lower 56 bits move apart in halves, quarters and eighths.
    let low = folded & 0x0fff_ffff | (folded & 0x00ff_ffff_f000_0000) << 4;
    let low = low & 0x0000_3fff_0000_3fff | (low & 0x0fff_c000_0fff_c000) << 2;
    let low = low & 0x007f_007f_007f_007f | (low & 0x3f80_3f80_3f80_3f80) << 1;
    let high = folded >> 56 & 0x7f | folded >> 63 << 8;
    (u128::from(high) << 64 | u128::from(low) | marks, length)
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
