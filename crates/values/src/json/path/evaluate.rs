//! Running a path over a document, depth first: each item goes through all the remaining steps before the next is looked
//! at. That decides which error comes first, and which items were found before it.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use super::{LAST_LEVEL, Path, Step, Term};
use crate::forms::parse_float;
use crate::json::Node;
use crate::numeric::Rounding;
use crate::regex::Regex;
use crate::value::check_length;
use crate::{Comparison, Context, Error, Json, Numeric, Result, Type, bail, error};

/// Takes an item, with the document that it is part of, and says whether that is enough.
type Sink<'s> = &'s mut dyn FnMut(&Json, Base<'_>) -> Result<bool>;

impl Path {
    /// Adds the items to `found`, where those before an error stay.
    pub fn query(&self, input: Input, found: &mut Vec<Json>) -> Result<()> {
        Scope::new(&Run::new(self, input)).collect(&self.term, false, found)
    }

    pub fn exists(&self, input: Input) -> Result<bool> {
        Scope::new(&Run::new(self, input)).exists(&self.term)
    }

    /// Whether an error is about the data, so that a predicate takes it as unknown and a silent call hides it.
    pub fn can_suppress(error: &Error) -> bool {
        error.state.as_str().starts_with("22")
    }
}

/// What a path is run on.
#[derive(Clone, Copy)]
pub(crate) struct Input<'a> {
    pub root: &'a Json,
    pub variables: Option<&'a Json>,
    pub is_silent: bool,
    pub context: &'a dyn Context,
}

struct Run<'a> {
    input: Input<'a>,
    lax: bool,
    /// The last number that was given to a [`Base`].
    bases: Cell<i64>,
    /// By the number of its base and its address, the offset of each object in the bases that `.keyvalue()` has met.
    offsets: RefCell<HashMap<(i64, *const Json), usize>>,
}

/// A whole document: the root, the variables, or an object that `.keyvalue()` made.
#[derive(Clone, Copy)]
struct Base<'a> {
    number: i64,
    json: &'a Json,
}

impl<'a> Run<'a> {
    fn new(path: &Path, input: Input<'a>) -> Self {
        Self {
            input,
            lax: !path.strict,
            bases: Cell::new(input.variables.is_some().into()),
            offsets: RefCell::default(),
        }
    }

    /// The `id` that `.keyvalue()` gives to an object.
    fn identify(&self, object: &Json, base: Base) -> i64 {
        let (mut offsets, key) = (
            self.offsets.borrow_mut(),
            (base.number, std::ptr::from_ref(object)),
        );
        if !offsets.contains_key(&key) {
            lay_out(base.json, 0, &mut |object, offset| {
                _ = offsets.insert((base.number, object), offset)
            });
        }
        base.number
            .saturating_mul(10_000_000_000)
            .saturating_add(offsets.get(&key).map_or(0, |it| *it as i64))
    }
}

/// Where a value ends in PostgreSQL's storage format, if it follows `offset`. Says where each object in it starts.
fn lay_out(json: &Json, offset: usize, note: &mut impl FnMut(*const Json, usize)) -> usize {
    let start = offset.next_multiple_of(4);
    let contents = match json {
        Json::Null | Json::Bool(_) => return offset,
        Json::String(text) => return offset + text.len(),
        Json::Number(number) => return start + number.size_in_postgres(),
        Json::Array(elements) => start + 4 + 4 * elements.len(),
        Json::Object(members) => {
            note(json, start);
            start + 4 + members.iter().map(|(key, _)| 8 + key.len()).sum::<usize>()
        }
    };
    json.children()
        .fold(contents, |offset, child| lay_out(child, offset, note))
}

#[derive(Clone, Copy)]
struct Scope<'a> {
    run: &'a Run<'a>,
    /// Whether an item of the wrong shape just gives nothing: in lax mode, and after `.**`.
    forgiving: bool,
    /// Whether errors about the data are hidden: in a silent call, and within a predicate.
    is_silent: bool,
    current: &'a Json,
    base: Base<'a>,
    last: i64,
}

/// Visits items until one is enough.
fn until<T>(
    items: impl IntoIterator<Item = T>,
    mut visit: impl FnMut(T) -> Result<bool>,
) -> Result<bool> {
    items
        .into_iter()
        .map(&mut visit)
        .find(|outcome| !matches!(outcome, Ok(false)))
        .unwrap_or(Ok(false))
}

/// `None` in place of an error about the data.
fn attempt<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|error| {
        if Path::can_suppress(&error) {
            Ok(None)
        } else {
            Err(error)
        }
    })
}

pub(super) fn matches_regex(
    text: &str,
    pattern: &str,
    flags: &str,
    context: &dyn Context,
) -> Result<bool> {
    if flags.contains('x') && !flags.contains('q') {
        return Err(Error::unsupported("the \"x\" flag of like_regex"));
    }
    let newlines = match (flags.contains('s'), flags.contains('m')) {
        (false, false) => "p",
        (false, true) => "n",
        (true, false) => "s",
        (true, true) => "w",
    };
    Regex::cached(pattern, &(flags.replace(['s', 'm', 'x'], "") + newlines))?
        .is_match(text, context)
}

impl<'a> Scope<'a> {
    fn new(run: &'a Run<'a>) -> Self {
        Self {
            run,
            forgiving: run.lax,
            is_silent: run.input.is_silent,
            current: run.input.root,
            base: Base {
                number: 0,
                json: run.input.root,
            },
            last: 0,
        }
    }

    fn each(self, term: &Term, sink: Sink) -> Result<bool> {
        let made = match term {
            Term::Root => {
                return sink(
                    self.run.input.root,
                    Base {
                        number: 0,
                        json: self.run.input.root,
                    },
                );
            }
            Term::Current => return sink(self.current, self.base),
            Term::Literal(json) => return sink(json, self.base),
            Term::Variable(name) => match self
                .run
                .input
                .variables
                .and_then(|all| Some((all.get(name)?, all)))
            {
                Some((value, json)) => return sink(value, Base { number: 1, json }),
                None => bail!(
                    UNDEFINED_OBJECT,
                    "could not find jsonpath variable \"{name}\""
                ),
            },
            Term::Chain(head, steps) => {
                return self.each(head, &mut |item, base| {
                    Scope { base, ..self }.follow(item, steps, sink)
                });
            }
            Term::Sign(sign, operand) => {
                return until(self.items(operand, true)?, |item| match item {
                    Json::Number(value) => sink(
                        &Json::Number(if *sign == '-' { value.negated() } else { value }),
                        self.base,
                    ),
                    _ => bail!(
                        SQL_JSON_NUMBER_NOT_FOUND,
                        "operand of unary jsonpath operator {sign} is not a numeric value"
                    ),
                });
            }
            Term::Last => Json::Number(self.last.into()),
            Term::Binary(symbol, left, right) if !term.is_predicate() => {
                Json::Number(self.calculate(symbol, left, right)?)
            }
            _ => Self {
                is_silent: true,
                ..self
            }
            .test(term)?
            .map_or(Json::Null, Json::Bool),
        };
        sink(&made, self.base)
    }

    /// If it `unwraps`, in lax mode, arrays are replaced by their elements.
    fn collect(self, term: &Term, unwraps: bool, found: &mut Vec<Json>) -> Result<()> {
        let mut size = 0;
        let mut keep = |item: &Json, _: Base| {
            size += item.memory_size();
            check_length(size)?;
            match item {
                Json::Array(elements) if unwraps && self.run.lax => {
                    found.extend_from_slice(elements)
                }
                _ => found.push(item.clone()),
            }
            Ok(false)
        };
        self.each(term, &mut keep).map(drop)
    }

    fn items(self, term: &Term, unwraps: bool) -> Result<Vec<Json>> {
        let mut found = Vec::new();
        self.collect(term, unwraps, &mut found).map(|()| found)
    }

    /// Lax mode stops at the first item. Strict mode goes on, in case there is an error.
    fn exists(self, term: &Term) -> Result<bool> {
        if let (Term::Sign(_, operand), true) = (term, self.run.lax) {
            return Ok(self
                .items(operand, true)?
                .iter()
                .any(|item| matches!(item, Json::Number(_))));
        }
        let mut found = false;
        self.each(term, &mut |_, _| {
            found = true;
            Ok(self.run.lax)
        })?;
        Ok(found)
    }

    fn calculate(self, symbol: &str, left: &Term, right: &Term) -> Result<Numeric> {
        let operand = |items: Vec<Json>, side: &str| match items.as_slice() {
            [Json::Number(value)] => Ok(value.clone()),
            _ => Err(error!(
                SINGLETON_SQL_JSON_ITEM_REQUIRED,
                "{side} operand of jsonpath operator {symbol} is not a single numeric value"
            )),
        };
        let (left, right) = (self.items(left, true)?, self.items(right, true)?);
        let (left, right) = (operand(left, "left")?, operand(right, "right")?);
        match symbol {
            "+" => left.add(&right),
            "-" => left.subtract(&right),
            "*" => left.multiply(&right),
            "/" => left.divide(&right),
            _ => left.remainder(&right),
        }
    }

    fn follow(self, item: &Json, steps: &[Step], sink: Sink) -> Result<bool> {
        self.run.input.context.check_interrupt()?;
        let Some((step, rest)) = steps.split_first() else {
            return sink(item, self.base);
        };
        let keeps_arrays = matches!(
            step,
            Step::AnyIndex | Step::Indexes(_) | Step::Descend(..) | Step::Method("type" | "size")
        );
        match item {
            Json::Array(items) if self.run.lax && !keeps_arrays => {
                until(items, |item| self.step(item, step, rest, sink))
            }
            _ => self.step(item, step, rest, sink),
        }
    }

    fn misfit(self, error: Error) -> Result<bool> {
        if self.forgiving {
            Ok(false)
        } else {
            Err(error)
        }
    }

    fn step(self, item: &Json, step: &Step, rest: &[Step], sink: Sink) -> Result<bool> {
        let mut next = |item: &Json| self.follow(item, rest, sink);
        match (step, item) {
            (Step::Key(key), _) if let Some(value) = item.get(key) => next(value),
            (Step::Key(key), _) => self.misfit(error!(
                SQL_JSON_MEMBER_NOT_FOUND,
                "JSON item does not contain key \"{key}\""
            )),
            (Step::AnyKey, Json::Object(_)) | (Step::AnyIndex, Json::Array(_)) => {
                until(item.children(), next)
            }
            (Step::AnyKey, _) => self.misfit(error!(
                SQL_JSON_OBJECT_NOT_FOUND,
                "jsonpath wildcard member accessor can only be applied to an object"
            )),
            (Step::Indexes(indexes), Json::Array(elements)) => {
                self.subscript(elements, indexes, &mut next)
            }
            (Step::Indexes(indexes), _) if self.run.lax => {
                self.subscript(std::slice::from_ref(item), indexes, &mut next)
            }
            (Step::AnyIndex, _) if self.run.lax => next(item),
            (Step::AnyIndex | Step::Indexes(_), _) => self.misfit(error!(
                SQL_JSON_ARRAY_NOT_FOUND,
                "jsonpath array accessor can only be applied to an array"
            )),
            (Step::Descend(first, last), _) => {
                descend(item, 0, (*first, *last), &mut |found| {
                    match (Self {
                        forgiving: true,
                        ..self
                    })
                    .follow(found, rest, sink)
                    {
                        // PostgreSQL forgets a hidden error at the top, and goes on below.
                        Err(error)
                            if self.is_silent
                                && Path::can_suppress(&error)
                                && std::ptr::eq(found, item)
                                && !item.is_scalar() =>
                        {
                            Ok(false)
                        }
                        outcome => outcome,
                    }
                })
            }
            (Step::Filter(condition), current) => Ok(Scope {
                current,
                is_silent: true,
                ..self
            }
            .test(condition)?
                == Some(true)
                && next(item)?),
            (Step::Method("keyvalue"), _) => self.pairs(item, rest, sink),
            (Step::Method("size"), _) if !self.run.lax && !matches!(item, Json::Array(_)) => self
                .misfit(error!(
                    SQL_JSON_ARRAY_NOT_FOUND,
                    "jsonpath item method .size() can only be applied to an array"
                )),
            (Step::Method(name), _) => next(&method(name, item)?),
        }
    }

    fn subscript(
        self,
        elements: &[Json],
        indexes: &[(Term, Option<Term>)],
        next: &mut dyn FnMut(&Json) -> Result<bool>,
    ) -> Result<bool> {
        let last = elements.len() as i64 - 1;
        let index = |term| {
            let index = match (Scope { last, ..self }).items(term, false)?.as_slice() {
                [Json::Number(value)] => value.round(0, Rounding::TowardsZero)?.to_i64(),
                _ => None,
            };
            let index = index.filter(|&index| i32::try_from(index).is_ok());
            index.ok_or_else(|| {
                error!(
                    INVALID_SQL_JSON_SUBSCRIPT,
                    "jsonpath array subscript is not a single integer"
                )
            })
        };
        until(indexes, |(from, to)| {
            let from = index(from)?;
            let to = to.as_ref().map_or(Ok(from), index)?;
            if !self.forgiving && (from < 0 || from > to || to > last) {
                bail!(
                    INVALID_SQL_JSON_SUBSCRIPT,
                    "jsonpath array subscript is out of bounds"
                );
            }
            until(from.max(0)..=to.min(last), |index| {
                next(&elements[index as usize])
            })
        })
    }

    fn pairs(self, item: &Json, rest: &[Step], sink: Sink) -> Result<bool> {
        let Json::Object(members) = item else {
            bail!(
                SQL_JSON_OBJECT_NOT_FOUND,
                "jsonpath item method .keyvalue() can only be applied to an object"
            )
        };
        let id = Json::Number(self.run.identify(item, self.base).into());
        until(members, |(key, value)| {
            let pair = Json::object([
                ("key", Json::String(key.clone())),
                ("value", value.clone()),
                ("id", id.clone()),
            ]);
            self.run.bases.set(self.run.bases.get() + 1);
            Scope {
                base: Base {
                    number: self.run.bases.get(),
                    json: &pair,
                },
                ..self
            }
            .follow(&pair, rest, sink)
        })
    }

    /// The value of a predicate, where `None` is unknown.
    fn test(self, term: &Term) -> Result<Option<bool>> {
        match term {
            Term::Binary(symbol @ ("&&" | "||"), left, right) => {
                let decisive = Some(*symbol == "||");
                let left = self.test(left)?;
                let right = if left == decisive {
                    left
                } else {
                    self.test(right)?
                };
                Ok(if right == decisive {
                    right
                } else {
                    left.and(right)
                })
            }
            Term::Not(operand) => Ok(self.test(operand)?.map(|truth| !truth)),
            Term::IsUnknown(operand) => Ok(Some(self.test(operand)?.is_none())),
            Term::Exists(operand) => attempt(self.exists(operand)),
            Term::LikeRegex {
                text,
                pattern,
                flags,
            } => {
                let Some(items) = attempt(self.items(text, true))? else {
                    return Ok(None);
                };
                self.any(&items, |item| match item {
                    Json::String(text) => {
                        matches_regex(text, pattern, flags, self.run.input.context).map(Some)
                    }
                    _ => Ok(None),
                })
            }
            Term::Binary(symbol, left, right) => {
                let Some(lefts) = attempt(self.items(left, true))? else {
                    return Ok(None);
                };
                let Some(rights) = attempt(self.items(right, *symbol != "starts with"))? else {
                    return Ok(None);
                };
                self.any(&lefts, |left| {
                    Ok(self.combine(rights.iter().map(|right| compare(symbol, left, right))))
                })
            }
            _ => Ok(None),
        }
    }

    /// Whether the test is true of any item.
    fn any(
        self,
        items: &[Json],
        test: impl Fn(&Json) -> Result<Option<bool>>,
    ) -> Result<Option<bool>> {
        let truths = items.iter().map(|item| {
            self.run
                .input
                .context
                .check_interrupt()
                .and_then(|()| test(item))
        });
        Ok(self.combine(truths.collect::<Result<Vec<_>>>()?.into_iter()))
    }

    /// In lax mode true beats unknown, and in strict mode unknown beats true.
    fn combine(self, truths: impl Iterator<Item = Option<bool>>) -> Option<bool> {
        let (found, unknown) = truths.fold((false, false), |(found, unknown), truth| {
            (found || truth == Some(true), unknown || truth.is_none())
        });
        (!unknown || (found && self.run.lax)).then_some(found)
    }
}

fn method(name: &str, json: &Json) -> Result<Json> {
    let not_numeric = || {
        error!(
            NON_NUMERIC_SQL_JSON_ITEM,
            "jsonpath item method .{name}() can only be applied to a numeric value"
        )
    };
    let double = |text: &str| {
        parse_float::<f64>(text, &Type::FLOAT8)
            .ok()
            .filter(|value| value.is_finite())
            .ok_or_else(not_numeric)
    };
    Ok(Json::Number(match (name, json) {
        ("type", _) => return Ok(Json::String(Node::Tree(json).kind().into())),
        ("size", Json::Array(elements)) => (elements.len() as i64).into(),
        ("size", _) => 1.into(),
        ("abs", Json::Number(value)) => value.abs(),
        ("floor", Json::Number(value)) => value.round(0, Rounding::Down)?,
        ("ceiling", Json::Number(value)) => value.round(0, Rounding::Up)?,
        ("double", Json::Number(value)) => double(&value.to_string()).map(|_| value.clone())?,
        ("double", Json::String(text)) => Numeric::from_float(double(text)?, f64::DIGITS as usize)?,
        _ => return Err(not_numeric()),
    }))
}

/// Visits an item and all below it that lie between two levels. `{last}` means the leaves.
fn descend(
    item: &Json,
    level: u32,
    levels: (u32, u32),
    visit: &mut dyn FnMut(&Json) -> Result<bool>,
) -> Result<bool> {
    let wanted =
        level >= levels.0 || (levels == (LAST_LEVEL, LAST_LEVEL) && level > 0 && item.is_scalar());
    Ok((wanted && visit(item)?)
        || (level < levels.1
            && until(item.children(), |child| {
                descend(child, level + 1, levels, visit)
            })?))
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
