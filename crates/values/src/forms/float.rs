//! Writing floats: with the fewest digits that read back exactly, unless `extra_float_digits` asks for fewer.

use std::io::Write;

use crate::Numeric;

pub(super) trait Float: ryu::Float + Into<f64> {
    /// How many digits the type can be trusted with. From that many on, the notation is scientific.
    const DIGITS: u32;

    fn neighbours(self) -> [f64; 2];
}

impl Float for f32 {
    const DIGITS: u32 = f32::DIGITS;

    fn neighbours(self) -> [f64; 2] {
        [self.next_down().into(), self.next_up().into()]
    }
}

impl Float for f64 {
    const DIGITS: u32 = f64::DIGITS;

    fn neighbours(self) -> [f64; 2] {
        [self.next_down(), self.next_up()]
    }
}

pub(super) fn write<F: Float>(number: F, extra_digits: i8, out: &mut Vec<u8>) {
    let (wide, mut buffer) = (number.into(), ryu::Buffer::new());
    if !wide.is_finite() {
        return out.extend(buffer.format(number).replace("inf", "Infinity").bytes());
    }
    let digits = (F::DIGITS as i32 + i32::from(extra_digits.min(0))).max(1);
    if extra_digits <= 0 && wide != 0.0 {
        return write_decimal(&format!("{wide:.*e}", digits as usize - 1), digits, out);
    }
    let shortest = buffer.format_finite(number);
    if wide == 0.0 || (1e-3..1e5).contains(&wide.abs()) {
        return out.extend_from_slice(shortest.trim_end_matches(".0").as_bytes());
    }
    // PostgreSQL avoids digits that are exactly halfway to the next float, since not all readers round those alike.
    let longer = (0..).map(|precision| format!("{wide:.precision$e}"));
    let mut candidates = std::iter::once(shortest.to_owned())
        .chain(longer.skip(parse(shortest).digits().trim_end_matches('0').len()));
    write_decimal(
        &candidates
            .find(|text| !is_halfway(text, number))
            .expect("the exact digits end the search"),
        digits,
        out,
    );
}

fn parse(text: &str) -> Numeric {
    text.parse().expect("a finite float is a numeric")
}

/// Only for a float with no fraction can a short decimal be halfway.
fn is_halfway<F: Float>(text: &str, number: F) -> bool {
    let exact = |integer: f64| parse(&format!("{integer:.0}"));
    let halfway = |neighbour: f64| {
        (2.0..f64::INFINITY).contains(&(neighbour - number.into()).abs())
            && parse(text).add(&parse(text)) == exact(neighbour).add(&exact(number.into()))
    };
    number.neighbours().into_iter().any(halfway)
}

fn write_decimal(text: &str, most_whole_digits: i32, out: &mut Vec<u8>) {
    let number = parse(text).trim_scale();
    let (exponent, digits) = (number.exponent(), number.digits());
    let written = if (-4..most_whole_digits).contains(&exponent) {
        write!(out, "{number}")
    } else {
        let (first, rest) = digits.trim_end_matches('0').split_at(1);
        let (sign, point) = (
            if number.is_negative() { "-" } else { "" },
            if rest.is_empty() { "" } else { "." },
        );
        write!(out, "{sign}{first}{point}{rest}e{exponent:+03}")
    };
    written.expect("writing to memory cannot fail");
}
