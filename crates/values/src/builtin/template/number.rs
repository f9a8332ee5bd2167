//! `to_char` of numbers, and `to_number`. The locale is C, whose currency symbol is a space.

use std::sync::LazyLock;

use super::{Item, in_case_of, ordinal_suffix, parse, roman};
use crate::numeric::Rounding;
use crate::{Call, Numeric, Result, Value, bail};

static KEYWORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    ", . 0 9 B C D EEEE FM G L MI PL PR RN SG S TH V"
        .split(' ')
        .collect()
});

/// What a template asks for as a whole.
struct Layout<'a> {
    items: Vec<Item<'a>>,
    /// The places for digits before and after the point.
    whole: usize,
    fraction: usize,
    /// The places after `V`, by which the number is shifted.
    shift: usize,
    /// The first and the last place that is written as `0`.
    zeros: Option<(usize, usize)>,
    /// Whether `S` comes before the last digit.
    sign_leads: bool,
}

impl<'a> Layout<'a> {
    fn new(template: &'a str) -> Result<Self> {
        let mut layout = Self {
            items: parse(template, &KEYWORDS)?,
            whole: 0,
            fraction: 0,
            shift: 0,
            zeros: None,
            sign_leads: false,
        };
        let (mut point, mut shifting, mut signed) = (false, false, false);
        for item in &layout.items {
            let Item::Keyword(keyword, _) = *item else {
                continue;
            };
            match keyword {
                "0" | "9" => {
                    let place = layout.whole + layout.fraction;
                    layout.zeros = if keyword == "0" {
                        Some((layout.zeros.map_or(place, |(first, _)| first), place))
                    } else {
                        layout.zeros
                    };
                    layout.shift += usize::from(shifting);
                    layout.sign_leads = signed;
                    *if point {
                        &mut layout.fraction
                    } else {
                        &mut layout.whole
                    } += 1;
                }
                "." | "D" if point => bail!(SYNTAX_ERROR, "multiple decimal points"),
                "." | "D" | "V" if point || shifting => {
                    bail!(SYNTAX_ERROR, "cannot use \"V\" and decimal point together")
                }
                "." | "D" => point = true,
                "V" => shifting = true,
                "S" if signed => bail!(SYNTAX_ERROR, "cannot use \"S\" twice"),
                "S" => signed = true,
                _ => {}
            }
        }
        if signed
            && ["PL", "MI", "SG", "PR"]
                .iter()
                .any(|keyword| layout.has(keyword))
        {
            bail!(
                SYNTAX_ERROR,
                "cannot use \"S\" and \"PL\"/\"MI\"/\"SG\"/\"PR\" together"
            );
        }
        Ok(layout)
    }

    fn has(&self, wanted: &str) -> bool {
        self.items
            .iter()
            .any(|item| matches!(item, Item::Keyword(keyword, _) if *keyword == wanted))
    }

    fn has_point(&self) -> bool {
        self.has(".") || self.has("D")
    }

    fn shifted(&self, number: &Numeric, sign: &str) -> Result<Numeric> {
        number.multiply(&format!("1e{sign}{}", self.shift).parse()?)
    }

    /// The character for each place, with `None` where a zero is left out.
    fn places(&self, number: &Numeric) -> Vec<Option<char>> {
        let (text, fill) = (number.abs().to_string(), !self.has("FM"));
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let significant = fraction.trim_end_matches('0').len();
        let keeps_zero = !self.has_point() || (!fill && significant == 0 && self.zeros.is_none());
        let whole = if whole == "0" && !keeps_zero && self.whole > 0 {
            ""
        } else {
            whole
        };
        if whole.len() > self.whole {
            return vec![Some('#'); self.whole + self.fraction];
        }
        let (first_zero, last_zero) = self.zeros.unwrap_or((usize::MAX, 0));
        let leading =
            (0..self.whole - whole.len()).map(|place| (place >= first_zero).then_some('0'));
        let kept = |(index, digit)| {
            (fill
                || index < significant
                || (self.zeros.is_some() && self.whole + index <= last_zero))
                .then_some(digit)
        };
        leading
            .chain(whole.chars().map(Some))
            .chain(fraction.chars().enumerate().map(kept))
            .collect()
    }

    /// What goes just before the first digit, and just after the last.
    fn signs(&self, negative: bool) -> (&'static str, &'static str) {
        let (blank, sign) = (
            if self.has("FM") { "" } else { " " },
            if negative { "-" } else { "+" },
        );
        match () {
            () if self.has("MI") || self.has("SG") => ("", ""),
            () if self.has("S") => {
                if self.sign_leads {
                    (sign, "")
                } else {
                    ("", sign)
                }
            }
            () if self.has("PR") => {
                if negative {
                    ("<", ">")
                } else {
                    (blank, blank)
                }
            }
            () => (if negative { sign } else { blank }, ""),
        }
    }

    fn write(&self, number: &Numeric, negative: bool) -> String {
        let blank = if self.has("FM") { "" } else { " " };
        let (places, (before, after)) = (self.places(number), self.signs(negative));
        let (mut out, mut place, mut started) = (String::new(), 0, false);
        let last = self
            .items
            .iter()
            .rposition(|item| matches!(item, Item::Keyword("0" | "9" | "." | "D", _)));
        for (index, item) in self.items.iter().enumerate() {
            let mut start = |out: &mut String| {
                out.push_str(if std::mem::replace(&mut started, true) {
                    ""
                } else {
                    before
                })
            };
            match *item {
                Item::Literal(character) => out.push(character),
                Item::Keyword("0" | "9", _) => {
                    match places.get(place) {
                        Some(Some(digit)) => {
                            start(&mut out);
                            out.push(*digit);
                        }
                        Some(None) => out.push_str(blank),
                        None => {}
                    }
                    place += 1;
                }
                Item::Keyword("." | "D", _)
                    if number.is_nan()
                        || ((self.fraction == 0 || !number.is_finite())
                            && places.first() != Some(&Some('#'))) => {}
                Item::Keyword("." | "D", _) => {
                    start(&mut out);
                    out.push('.');
                }
                Item::Keyword("," | "G", _) => out.push_str(if started { "," } else { blank }),
                Item::Keyword("L", _) => out.push(' '),
                Item::Keyword("MI", _) => out.push_str(if negative { "-" } else { blank }),
                Item::Keyword("PL", _) => out.push_str(if negative { blank } else { "+" }),
                Item::Keyword("SG", _) => out.push(if negative { '-' } else { '+' }),
                Item::Keyword("TH", written)
                    if !negative && !self.has_point() && places.first() != Some(&Some('#')) =>
                {
                    out.push_str(&in_case_of(written, ordinal_suffix(&number.to_string())))
                }
                Item::Keyword(..) => {}
            }
            out.push_str(if Some(index) == last { after } else { "" });
        }
        out
    }

    fn write_scientific(&self, number: &Numeric) -> Result<String> {
        if !number.is_finite() {
            return Ok(format!(
                " {}.{}",
                "#".repeat(self.whole),
                "#".repeat(self.fraction + 4)
            ));
        }
        let digits = self.fraction.min(1000) as u32;
        let exponent = number
            .round(digits as i32 - number.exponent(), Rounding::Nearest)?
            .exponent();
        let mantissa =
            number.divide_to(&format!("1e{exponent}").parse()?, digits, Rounding::Nearest)?;
        Ok(format!(
            "{}{mantissa}e{exponent:+03}",
            if number.is_negative() { "" } else { " " }
        ))
    }
}

pub(super) fn to_char(call: &Call) -> Result<Value> {
    let mut layout = Layout::new(call.text(1))?;
    let number = match call.value(0) {
        Value::Int(number) => Numeric::from(*number),
        Value::Numeric(number) => number.clone(),
        float => {
            // A float shows no more digits than it can be trusted with.
            let (number, trusted) = (
                call.float(0),
                if matches!(float, Value::Float4(_)) {
                    f32::DIGITS
                } else {
                    f64::DIGITS
                },
            );
            if !layout.has("EEEE") && number.is_finite() {
                layout.fraction = layout
                    .fraction
                    .min((trusted as usize).saturating_sub(format!("{:.0}", number.abs()).len()));
            }
            format!(
                "{number:.*}",
                if layout.has("EEEE") {
                    340
                } else {
                    (layout.fraction + layout.shift).min(1000)
                }
            )
            .parse()?
        }
    };
    if let Some(Item::Keyword(_, written)) = layout
        .items
        .iter()
        .find(|item| matches!(item, Item::Keyword("RN", _)))
    {
        let numerals = in_case_of(written, &roman(&number).unwrap_or_else(|| "#".repeat(15)));
        return Ok(format!("{numerals:>0$}", if layout.has("FM") { 0 } else { 15 }).into());
    }
    if layout.has("EEEE") {
        return layout.write_scientific(&number).map(Value::from);
    }
    let number = layout
        .shifted(&number, "")?
        .round(layout.fraction as i32, Rounding::Nearest)?;
    // A float that rounds to zero keeps its sign.
    let negative = call
        .value(0)
        .as_float()
        .map_or(number.is_negative(), f64::is_sign_negative);
    Ok(layout.write(&number, negative).into())
}

pub(super) fn to_number(text: &str, template: &str) -> Result<Option<Numeric>> {
    let layout = Layout::new(template)?;
    if layout.has("RN") || layout.has("EEEE") {
        bail!(
            FEATURE_NOT_SUPPORTED,
            "\"RN\" and \"EEEE\" are not supported for input"
        );
    }
    let (mut characters, mut digits, mut negative, mut fraction) =
        (text.chars().peekable(), String::new(), false, 0);
    for item in &layout.items {
        match item {
            Item::Keyword("0" | "9" | "." | "D", _) => {
                characters.next_if_eq(&' ');
                if digits.is_empty() {
                    negative |= characters
                        .next_if(|&sign| "+-".contains(sign) || (sign == '<' && layout.has("PR")))
                        .is_some_and(|sign| sign != '+');
                }
                match characters.next() {
                    Some('.') if layout.has_point() && !digits.contains('.') => digits.push('.'),
                    Some(digit @ '0'..='9')
                        if !digits.contains('.') || fraction < layout.fraction =>
                    {
                        fraction += usize::from(digits.contains('.'));
                        digits.push(digit);
                        negative |= layout.has("S") && characters.next_if_eq(&'-').is_some();
                    }
                    other => {
                        negative |= other == Some('-')
                            && (layout.has("S") || layout.has("MI") || layout.has("SG"))
                    }
                }
            }
            Item::Keyword("," | "G", _) => _ = characters.next_if_eq(&','),
            Item::Keyword("S" | "MI" | "PL" | "SG", _) => {
                negative |= characters.next_if(|&sign| "+-".contains(sign)) == Some('-')
            }
            Item::Keyword("L" | "TH", written) => written
                .chars()
                .for_each(|_| _ = characters.next_if(|&next| !"0123456789.,+-".contains(next))),
            Item::Keyword(..) => {}
            Item::Literal(_) => _ = characters.next(),
        }
    }
    if template.is_empty() {
        return Ok(None);
    }
    let whole_digits = digits
        .split('.')
        .next()
        .unwrap_or_default()
        .trim_start_matches('0');
    if whole_digits.len() > layout.whole {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "numeric field overflow");
    }
    let number: Numeric = format!("{}{digits}", if negative { '-' } else { ' ' }).parse()?;
    if layout.shift > 0 {
        // PostgreSQL multiplies by a power of ten that has sixteen decimals.
        let padding = "0".repeat(16_usize.saturating_sub(layout.shift));
        layout
            .shifted(&number, "-")?
            .multiply(&format!("1.{padding}").parse()?)
    } else {
        Ok(number)
    }
    .map(Some)
}
