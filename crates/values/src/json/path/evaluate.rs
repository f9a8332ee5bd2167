//! Running a path over a document. A term gives a sequence of items, and each step maps one sequence to the next.

use std::borrow::Cow;

use super::{LAST_LEVEL, Path, Step, Term};
use crate::forms::parse_float;
use crate::json::Node;
use crate::numeric::Rounding;
use crate::regex::Regex;
use crate::value::check_length;
use crate::{Comparison, Context, Error, Json, Numeric, Result, Type, bail, error};

type Item<'a> = Cow<'a, Json>;

impl Path {
    pub fn evaluate<'a>(
        &'a self,
        root: &'a Json,
        variables: Option<&'a Json>,
        context: &'a dyn Context,
    ) -> Result<Vec<Item<'a>>> {
        Scope {
            root,
            variables,
            context,
            lax: !self.strict,
            forgiving: !self.strict,
            current: root,
            last: 0,
            ordinal: 0,
        }
        .items(&self.term)
    }

    /// Whether an error is about the data, so that a predicate takes it as unknown and a silent call hides it.
    pub fn can_suppress(error: &Error) -> bool {
        error.state.as_str().starts_with("22")
    }
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    root: &'a Json,
    variables: Option<&'a Json>,
    context: &'a dyn Context,
    lax: bool,
    /// Whether an item of the wrong shape just gives nothing: in lax mode, and after `.**`.
    forgiving: bool,
    current: &'a Json,
    last: i64,
    /// The number of the item that a step is working on.
    ordinal: i64,
}

fn number<'a>(number: impl Into<Numeric>) -> Item<'a> {
    Cow::Owned(Json::Number(number.into()))
}

/// Some parts of an item, borrowed from the document if the item is.
fn parts<'a>(item: &Item<'a>, choose: impl Fn(&Json) -> Vec<&Json>) -> Vec<Item<'a>> {
    match item {
        Cow::Borrowed(json) => choose(json).into_iter().map(Cow::Borrowed).collect(),
        Cow::Owned(json) => choose(json).into_iter().cloned().map(Cow::Owned).collect(),
    }
}

fn children<'a>(item: &Item<'a>) -> Vec<Item<'a>> {
    parts(item, |json| json.children().collect())
}

/// `None` in place of an error about the data.
fn attempt<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| if Path::can_suppress(&error) { Ok(None) } else { Err(error) })
}

pub(super) fn matches_regex(text: &str, pattern: &str, flags: &str) -> Result<bool> {
    if flags.contains('x') && !flags.contains('q') {
        return Err(Error::unsupported("the \"x\" flag of like_regex"));
    }
    let newlines = match (flags.contains('s'), flags.contains('m')) {
        (false, false) => "p",
        (false, true) => "n",
        (true, false) => "s",
        (true, true) => "w",
    };
    Regex::cached(pattern, &(flags.replace(['s', 'm', 'x'], "") + newlines))?.is_match(text)
}

impl<'a> Scope<'a> {
    fn items(self, term: &'a Term) -> Result<Vec<Item<'a>>> {
        Ok(vec![match term {
            Term::Root => Cow::Borrowed(self.root),
            Term::Current => Cow::Borrowed(self.current),
            Term::Last => number(self.last),
            Term::Literal(json) => Cow::Borrowed(json),
            Term::Variable(name) => match self.variables.and_then(|variables| variables.get(name)) {
                Some(value) => Cow::Borrowed(value),
                None => bail!(UNDEFINED_OBJECT, "could not find jsonpath variable \"{name}\""),
            },
            Term::Chain(head, steps) => return self.follow(self.items(head)?, steps),
            Term::Sign(sign, operand) => {
                let signed = |item: Item| match &*item {
                    Json::Number(value) => Ok(number(if *sign == '-' { value.negated() } else { value.clone() })),
                    _ => bail!(
                        SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator {sign} is not a numeric value"
                    ),
                };
                return self.unwrapped(self.items(operand)?).into_iter().map(signed).collect();
            }
            Term::Binary(symbol, left, right) if !term.is_predicate() => number(self.calculate(symbol, left, right)?),
            _ => Cow::Owned(self.test(term)?.map_or(Json::Null, Json::Bool)),
        }])
    }

    /// In lax mode, arrays are replaced by their elements.
    fn unwrapped(self, items: Vec<Item<'a>>) -> Vec<Item<'a>> {
        items
            .into_iter()
            .flat_map(|item| if self.lax && matches!(*item, Json::Array(_)) { children(&item) } else { vec![item] })
            .collect()
    }

    fn calculate(self, symbol: &str, left: &'a Term, right: &'a Term) -> Result<Numeric> {
        let operand = |term, side: &str| match self.unwrapped(self.items(term)?).as_slice() {
            [only] if let Json::Number(value) = &**only => Ok(value.clone()),
            _ => Err(error!(
                SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "{side} operand of jsonpath operator {symbol} is not a single numeric value"
            )),
        };
        let (left, right) = (operand(left, "left")?, operand(right, "right")?);
        match symbol {
            "+" => left.add(&right),
            "-" => left.subtract(&right),
            "*" => left.multiply(&right),
            "/" => left.divide(&right),
            _ => left.remainder(&right),
        }
    }

    fn follow(mut self, mut items: Vec<Item<'a>>, steps: &'a [Step]) -> Result<Vec<Item<'a>>> {
        for step in steps {
            let keeps_arrays =
                matches!(step, Step::AnyIndex | Step::Indexes(_) | Step::Descend(..) | Step::Method("type" | "size"));
            let mut next = Vec::new();
            for (ordinal, item) in (0..).zip(if keeps_arrays { items } else { self.unwrapped(items) }) {
                next.extend(Self { ordinal, ..self }.step(item, step)?);
                check_length(next.len() * size_of::<Item>()).and(self.context.check_interrupt())?;
            }
            self.forgiving |= matches!(step, Step::Descend(..));
            items = next;
        }
        Ok(items)
    }

    fn misfit(self, error: Error) -> Result<Vec<Item<'a>>> {
        if self.forgiving { Ok(Vec::new()) } else { Err(error) }
    }

    fn step(self, item: Item<'a>, step: &'a Step) -> Result<Vec<Item<'a>>> {
        match (step, &*item) {
            (Step::Key(key), json) if json.get(key).is_some() => {
                Ok(parts(&item, |json| json.get(key).into_iter().collect()))
            }
            (Step::Key(key), _) => {
                self.misfit(error!(SQL_JSON_MEMBER_NOT_FOUND, "JSON item does not contain key \"{key}\""))
            }
            (Step::AnyKey, Json::Object(_)) | (Step::AnyIndex, Json::Array(_)) => Ok(children(&item)),
            (Step::AnyKey, _) => self.misfit(error!(
                SQL_JSON_OBJECT_NOT_FOUND,
                "jsonpath wildcard member accessor can only be applied to an object"
            )),
            (Step::Indexes(indexes), Json::Array(_)) => self.subscript(children(&item), indexes),
            (Step::Indexes(indexes), _) if self.lax => self.subscript(vec![item], indexes),
            (Step::AnyIndex, _) if self.lax => Ok(vec![item]),
            (Step::AnyIndex | Step::Indexes(_), _) => {
                self.misfit(error!(SQL_JSON_ARRAY_NOT_FOUND, "jsonpath array accessor can only be applied to an array"))
            }
            (Step::Descend(first, last), _) => Ok(descend(item, 0, *first, *last)),
            (Step::Filter(condition), current) => {
                let keep = Scope { current, ..self }.test(condition)? == Some(true);
                Ok(keep.then_some(item).into_iter().collect())
            }
            (Step::Method(name), json) => self.method(name, json),
        }
    }

    fn subscript(self, elements: Vec<Item<'a>>, indexes: &'a [(Term, Option<Term>)]) -> Result<Vec<Item<'a>>> {
        let last = elements.len() as i64 - 1;
        let index = |term| {
            let index = match (Scope { last, ..self }).items(term)?.as_slice() {
                [only] if let Json::Number(value) = &**only => value.round(0, Rounding::TowardsZero)?.to_i64(),
                _ => None,
            };
            let index = index.filter(|&index| i32::try_from(index).is_ok());
            index.ok_or_else(|| error!(INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is not a single integer"))
        };
        let mut chosen = Vec::new();
        for (from, to) in indexes {
            let (from, to) = (index(from)?, index(to.as_ref().unwrap_or(from))?);
            if !self.forgiving && (from < 0 || from > to || to > last) {
                bail!(INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of bounds");
            }
            chosen.extend((from.max(0)..=to.min(last)).map(|index| elements[index as usize].clone()));
            check_length(chosen.len() * size_of::<Item>())?;
        }
        Ok(chosen)
    }

    fn method(self, name: &str, json: &Json) -> Result<Vec<Item<'a>>> {
        let not_numeric = || {
            error!(NON_NUMERIC_SQL_JSON_ITEM, "jsonpath item method .{name}() can only be applied to a numeric value")
        };
        let double = |text: &str| {
            parse_float::<f64>(text, &Type::FLOAT8).ok().filter(|value| value.is_finite()).ok_or_else(not_numeric)
        };
        Ok(vec![match (name, json) {
            ("type", _) => Cow::Owned(Json::String(Node::Tree(json).kind().into())),
            ("size", Json::Array(elements)) => number(elements.len() as i64),
            ("size", _) if self.lax => number(1),
            ("size", _) => {
                return self.misfit(error!(
                    SQL_JSON_ARRAY_NOT_FOUND,
                    "jsonpath item method .size() can only be applied to an array"
                ));
            }
            ("keyvalue", Json::Object(members)) => {
                // An id only has to tell objects apart. PostgreSQL's is an offset into its own format.
                let pair = |(key, value): &(crate::Text, Json)| {
                    Json::object([
                        ("key", Json::String(key.clone())),
                        ("value", value.clone()),
                        ("id", Json::Number(self.ordinal.into())),
                    ])
                };
                return Ok(members.iter().map(pair).map(Cow::Owned).collect());
            }
            ("keyvalue", _) => {
                bail!(SQL_JSON_OBJECT_NOT_FOUND, "jsonpath item method .keyvalue() can only be applied to an object")
            }
            ("abs", Json::Number(value)) => number(value.abs()),
            ("floor", Json::Number(value)) => number(value.round(0, Rounding::Down)?),
            ("ceiling", Json::Number(value)) => number(value.round(0, Rounding::Up)?),
            ("double", Json::Number(value)) => double(&value.to_string()).map(|_| number(value.clone()))?,
            ("double", Json::String(text)) => number(Numeric::from_float(double(text)?, f64::DIGITS as usize)?),
            _ => return Err(not_numeric()),
        }])
    }

    /// The value of a predicate, where `None` is unknown.
    fn test(self, term: &'a Term) -> Result<Option<bool>> {
        match term {
            Term::Binary(symbol @ ("&&" | "||"), left, right) => {
                let decisive = Some(*symbol == "||");
                let left = self.test(left)?;
                let right = if left == decisive { left } else { self.test(right)? };
                Ok(if right == decisive { right } else { left.and(right) })
            }
            Term::Not(operand) => Ok(self.test(operand)?.map(|truth| !truth)),
            Term::IsUnknown(operand) => Ok(Some(self.test(operand)?.is_none())),
            Term::Exists(operand) => Ok(attempt(self.items(operand))?.map(|items| !items.is_empty())),
            Term::LikeRegex { text, pattern, flags } => self.any(text, |item| match item {
                Json::String(text) => matches_regex(text, pattern, flags).map(Some),
                _ => Ok(None),
            }),
            Term::Binary(symbol, left, right) => {
                let Some(rights) = attempt(self.items(right))? else { return Ok(None) };
                let rights = if *symbol == "starts with" { rights } else { self.unwrapped(rights) };
                self.any(left, |left| Ok(self.combine(rights.iter().map(|right| compare(symbol, left, right)))))
            }
            _ => Ok(None),
        }
    }

    /// Whether the test is true of any item of a term.
    fn any(self, term: &'a Term, test: impl Fn(&Json) -> Result<Option<bool>>) -> Result<Option<bool>> {
        let Some(items) = attempt(self.items(term))? else { return Ok(None) };
        let truths = self
            .unwrapped(items)
            .iter()
            .map(|item| self.context.check_interrupt().and_then(|()| test(item)))
            .collect::<Result<Vec<_>>>()?;
        Ok(self.combine(truths.into_iter()))
    }

    /// In lax mode true beats unknown, and in strict mode unknown beats true.
    fn combine(self, truths: impl Iterator<Item = Option<bool>>) -> Option<bool> {
        let (found, unknown) = truths
            .fold((false, false), |(found, unknown), truth| (found || truth == Some(true), unknown || truth.is_none()));
        (!unknown || (found && self.lax)).then_some(found)
    }
}

/// An item and all below it that lie between two levels. `{last}` means the leaves.
fn descend(item: Item, level: u32, first: u32, last: u32) -> Vec<Item> {
    let below = if level < last { children(&item) } else { Vec::new() };
    let wanted = level >= first || ((first, last) == (LAST_LEVEL, LAST_LEVEL) && level > 0 && item.is_scalar());
    wanted
        .then_some(item)
        .into_iter()
        .chain(below.into_iter().flat_map(|child| descend(child, level + 1, first, last)))
        .collect()
}

fn compare(symbol: &str, left: &Json, right: &Json) -> Option<bool> {
    let comparison = Comparison::from_symbol(&symbol.replace("==", "=").replace("!=", "<>"));
    match (comparison, left, right) {
        (None, Json::String(text), Json::String(prefix)) => Some(text.starts_with(prefix.as_str())),
        (Some(comparison), ..) if left.rank() == right.rank() => {
            left.is_scalar().then(|| comparison.holds(left.cmp(right)))
        }
        (Some(comparison), Json::Null, _) | (Some(comparison), _, Json::Null) => {
            Some(comparison == Comparison::NotEqual)
        }
        _ => None,
    }
}
