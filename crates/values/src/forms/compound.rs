//! The text forms of arrays, `{1,NULL,"a b"}`, of records, `(1,,"a b")`, and of ranges, `[1,5)`.

use super::{is_space, trim};
use crate::array::MAX_DIMENSIONS;
use crate::value::{check_room, collect_in_room};
use crate::{Array, Context, Dimension, Error, Range, Record, Result, Type, Value, error};

pub(super) fn write_array(array: &Array, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) {
    let element = ty.element().unwrap_or(Type::TEXT);
    if ty.is(&Type::INT2VECTOR) || ty.is(&Type::OIDVECTOR) {
        let words: Vec<_> = array
            .elements()
            .iter()
            .map(|value| value.to_text(&element, context))
            .collect();
        return out.extend(words.join(" ").bytes());
    }
    if array
        .dimensions()
        .iter()
        .any(|dimension| dimension.lower != 1)
    {
        out.extend(array.bounds_text().bytes().chain([b'=']));
    }
    write_elements(array.elements(), array.dimensions(), &element, context, out);
}

fn write_elements(
    elements: &[Value],
    dimensions: &[Dimension],
    ty: &Type,
    context: &dyn Context,
    out: &mut Vec<u8>,
) {
    out.push(b'{');
    if let [outer, inner @ ..] = dimensions {
        for (index, part) in elements.chunks(elements.len() / outer.length).enumerate() {
            out.extend((index > 0).then_some(b','));
            match (inner, &part[0]) {
                ([], Value::Null) => out.extend_from_slice(b"NULL"),
                ([], value) => write_item(value, ty, *b"{}", context, out),
                _ => write_elements(part, inner, ty, context, out),
            }
        }
    }
    out.push(b'}');
}

pub(super) fn write_record(record: &Record, context: &dyn Context, out: &mut Vec<u8>) {
    out.push(b'(');
    for (index, (field, value)) in record.fields().iter().zip(&record.values).enumerate() {
        out.extend((index > 0).then_some(b','));
        if !value.is_null() {
            write_item(value, &field.ty, *b"()", context, out);
        }
    }
    out.push(b')');
}

/// Writes an element or a field, in quotes if it could be mistaken for anything else.
fn write_item(
    value: &Value,
    ty: &Type,
    brackets: [u8; 2],
    context: &dyn Context,
    out: &mut Vec<u8>,
) {
    let start = out.len();
    value.write_text(ty, context, out);
    let (text, in_array) = (&out[start..], brackets == *b"{}");
    let ambiguous = text.is_empty()
        || text.iter().any(|byte| {
            brackets.contains(byte) || b",\"\\".contains(byte) || is_space(char::from(*byte))
        })
        || (in_array && text.eq_ignore_ascii_case(b"null"));
    if ambiguous {
        let text = out.split_off(start);
        out.push(b'"');
        for byte in text {
            out.extend(matches!(byte, b'"' | b'\\').then_some(if in_array { b'\\' } else { byte }));
            out.push(byte);
        }
        out.push(b'"');
    }
}

impl Array {
    /// `[1:2][0:3]`.
    pub(crate) fn bounds_text(&self) -> String {
        self.dimensions()
            .iter()
            .map(|dimension| format!("[{}:{}]", dimension.lower, dimension.upper()))
            .collect()
    }
}

pub(super) fn parse_array(text: &str, element: &Type, context: &dyn Context) -> Result<Array> {
    let mut parser = ArrayParser {
        text,
        rest: text,
        items: Vec::new(),
        lengths: [None; MAX_DIMENSIONS],
        depth: None,
        context,
    };
    let declared = parser.bounds()?;
    parser.level(0)?;
    let found: Vec<_> = parser
        .lengths
        .iter()
        .flatten()
        .map(|&length| Dimension { lower: 1, length })
        .collect();
    let lengths = |dimensions: &[Dimension]| {
        dimensions
            .iter()
            .map(|dimension| dimension.length)
            .collect::<Vec<_>>()
    };
    if !trim(parser.rest).is_empty()
        || (!declared.is_empty() && lengths(&declared) != lengths(&found))
    {
        return Err(parser.malformed());
    }
    let dimensions = if declared.is_empty() { found } else { declared };
    // The modifier is applied afterwards, since it matters whether the cast is explicit.
    let element = element.without_typmod();
    let parse = |item: &Option<String>| match item {
        Some(text) => Value::from_text(text, &element, context),
        None => crate::cast::constrain(Value::Null, &element, false, context),
    };
    Array::with_dimensions(
        &dimensions,
        collect_in_room(parser.items.iter().map(parse), context)?,
    )
}

struct ArrayParser<'a> {
    text: &'a str,
    rest: &'a str,
    items: Vec<Option<String>>,
    /// The length at each level of braces, which all at that level must share.
    lengths: [Option<usize>; MAX_DIMENSIONS],
    /// The level at which the elements are.
    depth: Option<usize>,
    context: &'a dyn Context,
}

impl ArrayParser<'_> {
    fn malformed(&self) -> Error {
        error!(
            INVALID_TEXT_REPRESENTATION,
            "malformed array literal: \"{}\"", self.text
        )
    }

    fn next_is(&mut self, character: char) -> bool {
        self.rest = self.rest.trim_start_matches(is_space);
        self.rest.starts_with(character)
    }

    fn take(&mut self, character: char) -> bool {
        let found = self.next_is(character);
        self.rest = &self.rest[usize::from(found)..];
        found
    }

    fn expect(&mut self, character: char) -> Result<()> {
        if self.take(character) {
            Ok(())
        } else {
            Err(self.malformed())
        }
    }

    /// Reads any `[lower:upper]...=` before the braces.
    fn bounds(&mut self) -> Result<Vec<Dimension>> {
        let mut dimensions = Vec::new();
        while self.take('[') {
            let (bounds, rest) = self.rest.split_once(']').ok_or_else(|| self.malformed())?;
            let (lower, upper) = bounds.split_once(':').unwrap_or(("1", bounds));
            let (Ok(lower), Ok(upper)) = (lower.parse::<i32>(), upper.parse::<i32>()) else {
                return Err(self.malformed());
            };
            if upper < lower {
                return Err(error!(
                    ARRAY_SUBSCRIPT_ERROR,
                    "upper bound cannot be less than lower bound"
                ));
            }
            dimensions.push(Dimension::spanning(lower.into(), upper.into()));
            Array::size(&dimensions)?;
            self.rest = rest;
        }
        if !dimensions.is_empty() {
            self.expect('=')?;
        }
        Ok(dimensions)
    }

    fn level(&mut self, depth: usize) -> Result<()> {
        self.expect('{')?;
        if depth == MAX_DIMENSIONS {
            return Array::size(&[Dimension::spanning(1, 1); MAX_DIMENSIONS + 1]).map(drop);
        }
        let mut length = 0;
        if depth > 0 && self.next_is('}') {
            return Err(self.malformed());
        }
        while !self.take('}') {
            if length > 0 {
                self.expect(',')?;
            }
            if self.next_is('{') && self.depth.is_none_or(|elements| elements > depth) {
                self.level(depth + 1)?;
            } else if *self.depth.get_or_insert(depth) == depth {
                let item = self.item().ok_or_else(|| self.malformed())?;
                let items_size = self.items.len() * size_of::<Option<String>>();
                check_room(items_size, self.context)?;
                self.items.push(item);
                Array::size(&[Dimension {
                    lower: 1,
                    length: self.items.len(),
                }])?;
            } else {
                return Err(self.malformed());
            }
            length += 1;
        }
        if *self.lengths[depth].get_or_insert(length) == length {
            Ok(())
        } else {
            Err(self.malformed())
        }
    }

    /// Reads an element, which is `Some(None)` if it is NULL.
    fn item(&mut self) -> Option<Option<String>> {
        let quoted = self.take('"');
        // What is escaped is never trimmed, nor taken for NULL.
        let (mut item, mut escaped_up_to, mut characters) = (String::new(), 0, self.rest.chars());
        loop {
            self.rest = characters.as_str();
            match characters.next()? {
                '\\' => {
                    item.push(characters.next()?);
                    escaped_up_to = item.len();
                }
                '"' if quoted => {
                    self.rest = characters.as_str();
                    return Some(Some(item));
                }
                ',' | '}' if !quoted => break,
                '"' | '{' if !quoted => return None,
                character => item.push(character),
            }
        }
        item.truncate(item.trim_end_matches(is_space).len().max(escaped_up_to));
        let null = escaped_up_to == 0 && item.eq_ignore_ascii_case("null");
        (!item.is_empty()).then(|| (!null).then_some(item))
    }
}

pub(super) fn parse_record(text: &str, ty: &Type, context: &dyn Context) -> Result<Value> {
    let malformed = || {
        error!(
            INVALID_TEXT_REPRESENTATION,
            "malformed record literal: \"{text}\""
        )
    };
    let mut rest = trim(text).strip_prefix('(').ok_or_else(malformed)?;
    let mut values = Vec::new();
    for field in ty.fields().unwrap_or_default() {
        if !values.is_empty() {
            rest = rest.strip_prefix(',').ok_or_else(malformed)?;
        }
        values.push(match rest.starts_with([',', ')']) {
            true => crate::cast::constrain(Value::Null, &field.ty, false, context)?,
            false => Value::from_text(
                &read_field(&mut rest, ",)").ok_or_else(malformed)?,
                &field.ty,
                context,
            )?,
        });
    }
    if rest == ")" {
        Ok(Value::record(ty.without_typmod(), values))
    } else {
        Err(malformed())
    }
}

/// Reads up to one of `ends` that is not in quotes.
fn read_field(rest: &mut &str, ends: &str) -> Option<String> {
    let (mut field, mut quoted, mut characters) = (String::new(), false, rest.chars());
    loop {
        *rest = characters.as_str();
        match characters.next()? {
            '\\' => field.push(characters.next()?),
            '"' if quoted && characters.as_str().starts_with('"') => field.push(characters.next()?),
            '"' => quoted = !quoted,
            end if !quoted && ends.contains(end) => return Some(field),
            character => field.push(character),
        }
    }
}

pub(super) fn write_range(range: &Range, ty: &Type, context: &dyn Context, out: &mut Vec<u8>) {
    let Some([lower, upper]) = &range.0 else {
        return out.extend_from_slice(b"empty");
    };
    let before = [if lower.is_inclusive() { b'[' } else { b'(' }, b','];
    for (punctuation, value) in before.into_iter().zip([lower.value(), upper.value()]) {
        out.push(punctuation);
        if !value.is_null() {
            write_item(
                value,
                &ty.subtype().unwrap_or(Type::TEXT),
                *b"()",
                context,
                out,
            );
        }
    }
    out.push(if upper.is_inclusive() { b']' } else { b')' });
}

pub(super) fn parse_range(text: &str, ty: &Type, context: &dyn Context) -> Result<Range> {
    if trim(text).eq_ignore_ascii_case("empty") {
        return Ok(Range::default());
    }
    let end = |rest: &mut &str| {
        if rest.starts_with([',', ')', ']']) {
            Some(None)
        } else {
            read_field(rest, ",)]").map(Some)
        }
    };
    let split = || {
        let mut rest = trim(text).strip_prefix(['[', '('])?;
        let lower = end(&mut rest)?;
        rest = rest.strip_prefix(',')?;
        let upper = end(&mut rest)?;
        matches!(rest, "]" | ")")
            .then(|| [(lower, trim(text).starts_with('[')), (upper, rest == "]")])
    };
    let [lower, upper] = split().ok_or_else(|| {
        error!(
            INVALID_TEXT_REPRESENTATION,
            "malformed range literal: \"{text}\""
        )
    })?;
    let subtype = ty.subtype().unwrap_or(Type::TEXT);
    let bound = |(text, inclusive): (Option<String>, bool)| {
        text.map(|text| Value::parse(&text, &subtype, context))
            .transpose()
            .map(|value| (value.into(), inclusive))
    };
    Range::new([bound(lower)?, bound(upper)?], ty)
}
