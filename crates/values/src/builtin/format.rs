//! Building strings from values of any type: `concat`, `format` and the quoting of literals.

use super::string::cast_to_text;
use crate::value::check_room;
use crate::{Call, Library, Result, Type, Value, bail, error, quote_identifier, quote_literal};

pub(super) fn declare(library: &mut Library) {
    library
        .scalar("concat(variadic any) -> text", |call| join(call, ""))
        .stable()
        .accepts_null();
    library
        .scalar("concat_ws(text, variadic any) -> text", |call| {
            if call.has(0) {
                join(call, call.text(0))
            } else {
                Ok(Value::Null)
            }
        })
        .stable()
        .accepts_null();
    library
        .scalar("format(text) -> text", |call| format(call, &[]))
        .stable();
    library
        .scalar("format(text, variadic any) -> text", |call| {
            format(call, &call.variadic().unwrap_or_default())
        })
        .stable()
        .accepts_null();
    library.scalar("quote_literal(text) -> text", quote);
    library
        .scalar("quote_literal(anyelement) -> text", quote)
        .stable();
    library
        .scalar("quote_nullable(text) -> text", quote)
        .accepts_null();
    library
        .scalar("quote_nullable(anyelement) -> text", quote)
        .stable()
        .accepts_null();
}

fn quote(call: &Call) -> Result<Value> {
    let quoted = if call.has(0) {
        quote_literal(&cast_to_text(call, 0)?)
    } else {
        "NULL".to_owned()
    };
    check_room(quoted.len(), call.context).map(|()| quoted.into())
}

/// Fails before the strings among these arguments are copied, if there is no room for that.
fn check_room_for_texts(call: &Call, values: &[(&Value, Type)]) -> Result<()> {
    let texts = values.iter().filter_map(|(value, _)| value.as_str());
    check_room(texts.map(str::len).sum(), call.context)
}

fn join(call: &Call, separator: &str) -> Result<Value> {
    let Some(values) = call.variadic() else {
        return Ok(Value::Null);
    };
    check_room_for_texts(call, &values)?;
    join_texts(
        call,
        values
            .iter()
            .filter(|(value, _)| !value.is_null())
            .map(|(value, ty)| value.to_text(ty, call.context)),
        separator,
    )
}

pub(super) fn join_texts(
    call: &Call,
    texts: impl Iterator<Item = String>,
    separator: &str,
) -> Result<Value> {
    let mut joined = String::new();
    for (index, text) in texts.enumerate() {
        joined.extend([if index > 0 { separator } else { "" }, &text]);
        check_room(joined.len(), call.context)?;
    }
    Ok(joined.into())
}

/// Reads the specifiers of `format`: `%[position$][-][width | *[position$]]type`.
struct Specifiers<'a> {
    rest: &'a str,
    values: &'a [(&'a Value, Type)],
    next: usize,
}

impl<'a> Specifiers<'a> {
    fn take(&mut self, prefix: char) -> bool {
        self.rest
            .strip_prefix(prefix)
            .map(|rest| self.rest = rest)
            .is_some()
    }

    fn number(&mut self) -> Result<Option<i64>> {
        let digits;
        (digits, self.rest) = self
            .rest
            .split_at(self.rest.bytes().take_while(u8::is_ascii_digit).count());
        let number = (!digits.is_empty())
            .then(|| digits.parse::<i32>())
            .transpose();
        number
            .map(|number| number.map(i64::from))
            .map_err(|_| error!(NUMERIC_VALUE_OUT_OF_RANGE, "number is out of range"))
    }

    fn position(&mut self) -> Result<Option<i64>> {
        let start = self.rest;
        match self.number()? {
            Some(0) if self.take('$') => {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "format specifies argument 0, but arguments are numbered from 1"
                )
            }
            Some(position) if self.take('$') => Ok(Some(position)),
            _ => {
                self.rest = start;
                Ok(None)
            }
        }
    }

    fn argument(&mut self, position: Option<i64>) -> Result<&'a (&'a Value, Type)> {
        self.next = position.map_or(self.next + 1, |position| position as usize);
        self.values
            .get(self.next - 1)
            .ok_or_else(|| error!(INVALID_PARAMETER_VALUE, "too few arguments for format()"))
    }

    /// The text of the specifier whose `%` was just read.
    fn expand(&mut self, call: &Call) -> Result<String> {
        let position = self.position()?;
        let mut left = false;
        while self.take('-') {
            left = true;
        }
        let width = if self.take('*') {
            let (value, ty) = self
                .position()
                .and_then(|position| self.argument(position))?;
            crate::cast::convert((*value).clone(), ty, &Type::INT4, true, call.context)?.as_int()
        } else {
            self.number()?
        };
        let kind = match self.rest.chars().next() {
            Some(kind @ ('s' | 'I' | 'L')) if self.take(kind) => kind,
            Some(other) => bail!(
                INVALID_PARAMETER_VALUE,
                "unrecognized format() type specifier \"{other}\""
            ),
            None => bail!(
                INVALID_PARAMETER_VALUE,
                "unterminated format() type specifier"
            ),
        };
        let (value, ty) = self.argument(position)?;
        let text = match (kind, value.to_text(ty, call.context)) {
            ('I', _) if value.is_null() => {
                bail!(
                    NULL_VALUE_NOT_ALLOWED,
                    "null values cannot be formatted as an SQL identifier"
                )
            }
            ('I', text) => quote_identifier(&text),
            ('L', _) if value.is_null() => "NULL".to_owned(),
            ('L', text) => quote_literal(&text),
            (_, text) => text,
        };
        let width = width.unwrap_or(0);
        check_room(width.unsigned_abs() as usize, call.context)?;
        let padding =
            " ".repeat((width.unsigned_abs() as usize).saturating_sub(text.chars().count()));
        Ok(if left || width < 0 {
            text + &padding
        } else {
            padding + &text
        })
    }
}

fn format(call: &Call, values: &[(&Value, Type)]) -> Result<Value> {
    let Some(template) = call.value(0).as_str() else {
        return Ok(Value::Null);
    };
    check_room_for_texts(call, values)?;
    let (mut specifiers, mut out) = (
        Specifiers {
            rest: template,
            values,
            next: 0,
        },
        String::new(),
    );
    while let Some((plain, rest)) = specifiers.rest.split_once('%') {
        specifiers.rest = rest;
        out.push_str(plain);
        out.push_str(&if specifiers.take('%') {
            "%".to_owned()
        } else {
            specifiers.expand(call)?
        });
        check_room(out.len(), call.context)?;
    }
    Ok((out + specifiers.rest).into())
}
