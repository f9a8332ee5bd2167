//! Turning SQL values into JSON, as `to_json` and `to_jsonb` do.

use super::parse::is_number;
use super::{Json, write_string};
use crate::datetime::{Style, write_timestamp};
use crate::value::check_length;
use crate::{Context, Dimension, Result, Type, Value, oid};

/// The text of a value that is neither an array nor a record, and whether JSON has it in quotes.
fn scalar_text(value: &Value, ty: &Type, context: &dyn Context) -> (String, bool) {
    let timestamp = |timestamp: i64, zone| {
        let mut text = Vec::new();
        write_timestamp(timestamp, zone, Style::Json, &mut text);
        (String::from_utf8_lossy(&text).into_owned(), true)
    };
    match (value, ty.base().oid()) {
        (Value::Null, _) => ("null".to_owned(), false),
        (Value::Bool(value), _) => (value.to_string(), false),
        (Value::Date(_), _) => (value.to_text(ty, &crate::NoSession), true),
        (Value::Timestamp(value), _) => timestamp(*value, None),
        (Value::TimestampTz(value), _) => timestamp(*value, Some(&context.settings().time_zone)),
        (Value::Jsonb(store), oid::HSTORE) => (store.to_string(), false),
        (_, oid::JSON | oid::JSONB) => (value.to_text(ty, context), false),
        (_, oid::INT2 | oid::INT4 | oid::INT8 | oid::FLOAT4 | oid::FLOAT8 | oid::NUMERIC) => {
            let text = value.to_text(ty, context);
            let quoted = !is_number(&text);
            (text, quoted)
        }
        _ => (value.to_text(ty, context), true),
    }
}

/// Appends a value as `json`. `separator` goes between the items of the outermost array or record.
pub(crate) fn write_json(
    value: &Value,
    ty: &Type,
    separator: &str,
    context: &dyn Context,
    out: &mut String,
) -> Result<()> {
    match value {
        Value::Array(array) => {
            let element = ty.element().unwrap_or(Type::TEXT);
            write_elements(
                array.elements(),
                array.dimensions(),
                &element,
                separator,
                context,
                out,
            )?;
        }
        Value::Record(record) => {
            out.push('{');
            for (index, (field, value)) in record.fields().iter().zip(&record.values).enumerate() {
                out.push_str(if index > 0 { separator } else { "" });
                write_string(&field.name, out).expect("writing to memory cannot fail");
                out.push(':');
                write_json(value, &field.ty, ",", context, out)?;
            }
            out.push('}');
        }
        _ => match scalar_text(value, ty, context) {
            (text, true) => write_string(&text, out).expect("writing to memory cannot fail"),
            (text, false) => out.push_str(&text),
        },
    }
    check_length(out.len())
}

fn write_elements(
    elements: &[Value],
    dimensions: &[Dimension],
    ty: &Type,
    separator: &str,
    context: &dyn Context,
    out: &mut String,
) -> Result<()> {
    out.push('[');
    if let [outer, inner @ ..] = dimensions {
        for (index, part) in elements.chunks(elements.len() / outer.length).enumerate() {
            out.push_str(if index > 0 { separator } else { "" });
            match inner {
                [] => write_json(&part[0], ty, ",", context, out)?,
                _ => write_elements(part, inner, ty, ",", context, out)?,
            }
        }
    }
    out.push(']');
    Ok(())
}

impl Value {
    /// As `to_jsonb`.
    pub fn to_json(&self, ty: &Type, context: &dyn Context) -> Result<Json> {
        match self {
            Value::Null => Ok(Json::Null),
            _ if self.is_lazy() => self.load(context)?.to_json(ty, context),
            Value::Jsonb(json) => Ok(Json::clone(json)),
            Value::Text(text) if !ty.base().is(&Type::JSON) => Ok(Json::String(text.clone())),
            _ => {
                let mut text = String::new();
                write_json(self, ty, ",", context, &mut text)?;
                text.parse()
            }
        }
    }
}
