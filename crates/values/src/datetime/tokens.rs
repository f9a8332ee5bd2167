//! Cutting the text of a date, a time or an interval into fields, by their punctuation alone.

use smallvec::SmallVec;

use super::{HOUR, MINUTE, SECOND};

/// More fields than any valid input has.
const MAX_TOKENS: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Token<'a> {
    /// Digits, with a decimal point at most.
    Number(&'a str),
    /// Parts joined by `-`, `/` or `.`: a date, or the name of a zone.
    Joined(&'a str),
    /// Digits with colons.
    Clock(&'a str),
    /// A sign, true for minus, and then digits: a zone's offset, or part of an interval.
    Signed(bool, &'a str),
    /// Letters, perhaps after a sign.
    Word(&'a str),
}

/// Why a field could not be read. The caller knows the whole text and the type, and words the error.
#[derive(Debug)]
pub(super) enum Problem {
    Syntax,
    FieldOverflow,
    OffsetOverflow,
    Other(crate::Error),
}

pub(super) type Parsed<T> = Result<T, Problem>;

/// `is_keyword` tells words such as `T` and `jan`, which end at a digit, from the start of a zone such as `EST5EDT`.
pub(super) fn tokenise(
    text: &str,
    is_keyword: fn(&str) -> bool,
) -> Parsed<SmallVec<[Token<'_>; 8]>> {
    let bytes = text.as_bytes();
    let skip = |from: usize, matches: &dyn Fn(u8) -> bool| {
        from + bytes[from..]
            .iter()
            .take_while(|&&byte| matches(byte))
            .count()
    };
    let digit = |byte: u8| byte.is_ascii_digit();
    let (mut tokens, mut start) = (SmallVec::new(), 0);
    while let Some(&first) = bytes.get(start) {
        let end;
        let token = match first {
            b'0'..=b'9' | b'.' => {
                let digits_end = skip(start, &digit);
                match bytes.get(digits_end) {
                    Some(b':') => {
                        end = skip(digits_end, &|byte| {
                            digit(byte) || byte == b':' || byte == b'.'
                        });
                        Token::Clock(&text[start..end])
                    }
                    Some(&joint @ (b'-' | b'/' | b'.')) => {
                        let second_end = skip(digits_end + 1, &digit);
                        let numeric = second_end > digits_end + 1;
                        if joint == b'.' && (first == b'.' || bytes.get(second_end) != Some(&b'.'))
                        {
                            end = second_end;
                            Token::Number(&text[start..end])
                        } else {
                            let part = |byte: u8| {
                                if numeric {
                                    digit(byte)
                                } else {
                                    byte.is_ascii_alphanumeric()
                                }
                            };
                            end = skip(digits_end, &|byte| part(byte) || byte == joint);
                            Token::Joined(&text[start..end])
                        }
                    }
                    _ => {
                        end = digits_end;
                        Token::Number(&text[start..end])
                    }
                }
            }
            b'a'..=b'z' | b'A'..=b'Z' => {
                let word_end = skip(start, &|byte| byte.is_ascii_alphabetic());
                let joined = match bytes.get(word_end) {
                    Some(b'-' | b'/' | b'.') => true,
                    Some(b'+' | b'0'..=b'9') => !is_keyword(&text[start..word_end]),
                    _ => false,
                };
                end = skip(word_end, &|byte| {
                    joined && (byte.is_ascii_alphanumeric() || b"+-/_.:".contains(&byte))
                });
                if joined {
                    Token::Joined(&text[start..end])
                } else {
                    Token::Word(&text[start..end])
                }
            }
            b'+' | b'-' => {
                let after = skip(start + 1, &|byte| byte.is_ascii_whitespace());
                if bytes.get(after).is_some_and(u8::is_ascii_alphabetic) {
                    end = skip(after, &|byte| byte.is_ascii_alphabetic());
                    Token::Word(&text[start..end])
                } else {
                    end = skip(after, &|byte| digit(byte) || b":.-".contains(&byte));
                    Token::Signed(first == b'-', &text[after..end])
                }
            }
            _ if first.is_ascii_whitespace() || first.is_ascii_punctuation() => {
                start += 1;
                continue;
            }
            _ => return Err(Problem::Syntax),
        };
        if tokens.len() == MAX_TOKENS {
            return Err(Problem::Syntax);
        }
        tokens.push(token);
        start = end;
    }
    Ok(tokens)
}

/// Reads digits.
pub(super) fn integer(text: &str) -> Parsed<i64> {
    if text.is_empty() || !text.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Problem::Syntax);
    }
    text.parse().map_err(|_| Problem::FieldOverflow)
}

/// Reads digits with a decimal point at most, as a whole number and a fraction.
pub(super) fn decimal(text: &str) -> Parsed<(i64, f64)> {
    let Some(point) = text.find('.') else {
        return Ok((integer(text)?, 0.0));
    };
    let whole = if point == 0 && text != "." {
        0
    } else {
        integer(&text[..point])?
    };
    let fraction = if point + 1 == text.len() {
        Ok(0.0)
    } else {
        text[point..].parse()
    };
    Ok((whole, fraction.map_err(|_| Problem::Syntax)?))
}

pub(super) fn fraction_of(fraction: f64, unit: i64) -> i64 {
    (fraction * unit as f64).round_ties_even() as i64
}

/// Reads `h:m`, `h:m:s[.f]` or `m:s.f` as microseconds. The hours are not bounded.
pub(super) fn clock(text: &str, minutes_first: bool) -> Parsed<i128> {
    let mut parts = text
        .splitn(3, ':')
        .map(|part| if part.is_empty() { "0" } else { part });
    let (hours, minutes, seconds) = match [parts.next(), parts.next(), parts.next()] {
        [Some(minutes), Some(seconds), None] if minutes_first || seconds.contains('.') => {
            ("0", minutes, seconds)
        }
        [Some(hours), Some(minutes), seconds] => (hours, minutes, seconds.unwrap_or("0")),
        _ => return Err(Problem::Syntax),
    };
    let (hours, minutes, (seconds, fraction)) =
        (integer(hours)?, integer(minutes)?, decimal(seconds)?);
    if minutes > 59 || seconds > 60 {
        return Err(Problem::FieldOverflow);
    }
    let rest = minutes * MINUTE + seconds * SECOND + fraction_of(fraction, SECOND);
    Ok(i128::from(hours) * i128::from(HOUR) + i128::from(rest))
}
