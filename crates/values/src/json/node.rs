//! One view of `json` and `jsonb`, so that the functions that read them are written once.

use std::borrow::Cow;

use super::Json;
use super::parse::{Parser, unescape};
use crate::{Result, Value};

/// A document or a part of one.
#[derive(Clone, Copy)]
pub(crate) enum Node<'a> {
    Text(&'a str),
    Tree(&'a Json),
}

/// A node, opened one level deep.
pub(crate) enum Shape<'a> {
    Scalar,
    Array(Vec<Node<'a>>),
    Object(Vec<(Cow<'a, str>, Node<'a>)>),
}

impl<'a> Node<'a> {
    /// Views a `json` or a `jsonb`.
    pub fn of(value: &'a Value) -> Self {
        match value {
            Value::Jsonb(json) => Self::Tree(json),
            _ => Self::Text(value.as_str().unwrap_or("null").trim_ascii()),
        }
    }

    /// The name that `json_typeof` gives.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Tree(json) => ["null", "string", "number", "boolean", "array", "object"]
                [usize::from(json.rank()) - 1],
            Self::Text(text) => match text.as_bytes().first() {
                Some(b'n') => "null",
                Some(b'"') => "string",
                Some(b't' | b'f') => "boolean",
                Some(b'[') => "array",
                Some(b'{') => "object",
                _ => "number",
            },
        }
    }

    pub fn open(self) -> Result<Shape<'a>> {
        let mut parser = match self {
            Self::Text(text) => Parser::new(text),
            Self::Tree(Json::Array(elements)) => {
                return Ok(Shape::Array(elements.iter().map(Self::Tree).collect()));
            }
            Self::Tree(Json::Object(members)) => {
                let members = members
                    .iter()
                    .map(|(key, value)| (key.as_str().into(), Self::Tree(value)));
                return Ok(Shape::Object(members.collect()));
            }
            Self::Tree(_) => return Ok(Shape::Scalar),
        };
        match parser.peek() {
            Some(b'[') => {
                let mut elements = Vec::new();
                parser.items(b']', |parser| {
                    parser
                        .skip_value()
                        .map(|text| elements.push(Self::Text(text)))
                })?;
                Ok(Shape::Array(elements))
            }
            Some(b'{') => {
                let mut members = Vec::new();
                parser.items(b'}', |parser| {
                    members.push((unescape(parser.key()?)?, Self::Text(parser.skip_value()?)));
                    Ok(())
                })?;
                Ok(Shape::Object(members))
            }
            _ => Ok(Shape::Scalar),
        }
    }

    pub fn member(self, key: &str) -> Result<Option<Self>> {
        if let Self::Tree(json) = self {
            return Ok(json.get(key).map(Self::Tree));
        }
        let Shape::Object(members) = self.open()? else {
            return Ok(None);
        };
        Ok(members
            .into_iter()
            .rfind(|(known, _)| known == key)
            .map(|(_, value)| value))
    }

    /// An array's element, counted from 0, or from the end if the index is negative.
    pub fn element(self, index: i64) -> Result<Option<Self>> {
        let position = |length: usize| {
            usize::try_from(if index < 0 {
                index + length as i64
            } else {
                index
            })
            .ok()
        };
        if let Self::Tree(Json::Array(elements)) = self {
            return Ok(position(elements.len())
                .and_then(|position| elements.get(position))
                .map(Self::Tree));
        }
        let Shape::Array(elements) = self.open()? else {
            return Ok(None);
        };
        Ok(position(elements.len())
            .and_then(|position| elements.get(position))
            .copied())
    }

    /// Follows keys, and indexes that may be written as text.
    pub fn follow(self, path: &[Value]) -> Result<Option<Self>> {
        path.iter()
            .try_fold(Some(self), |node, step| match (node, step) {
                (Some(node), Value::Int(index)) if node.kind() == "array" => node.element(*index),
                (Some(node), Value::Int(index)) => node.member(&index.to_string()),
                (Some(node), Value::Text(key)) if node.kind() == "array" => key
                    .trim_ascii_start()
                    .parse::<i32>()
                    .map_or(Ok(None), |index| node.element(index.into())),
                (Some(node), Value::Text(key)) => node.member(key),
                _ => Ok(None),
            })
    }

    /// The node as a document of its own.
    pub fn to_value(self) -> Value {
        match self {
            Self::Text(text) => Value::text(text),
            Self::Tree(json) => json.clone().into(),
        }
    }

    /// As `->>` gives it: a string loses its quotes, and `null` is NULL.
    pub fn to_text(self) -> Result<Value> {
        Ok(match self {
            Self::Tree(Json::Null) | Self::Text("null") => Value::Null,
            Self::Tree(Json::String(text)) => Value::Text(text.clone()),
            Self::Tree(json) => json.to_string().into(),
            Self::Text(text) if text.starts_with('"') => {
                text.parse().and_then(|json| Node::Tree(&json).to_text())?
            }
            Self::Text(text) => Value::text(text),
        })
    }
}
