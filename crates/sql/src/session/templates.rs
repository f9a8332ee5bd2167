//! Keeping the plans of statements that a client sends as text again and again.
//!
//! Most clients prepare nothing: they write their values into the text, or send the same Parse each time. A statement that
//! differs from an earlier one only in some literals is neither parsed, bound nor planned. Its literals are arguments to the
//! earlier one's *template*. The first of its kind runs by a template too, so the plan never depends on what came before.
//!
//! Whatever goes wrong here, the statement goes the long way instead, and its error comes from there.

use std::rc::Rc;

use siding_query::{Parameters, Prepared};
use siding_syntax::ast::DataStatement;
use siding_syntax::shape::{Role, Shape};
use siding_values::{Expr, Result, Type, Value, may_be_relative_time};

use crate::Format;
use crate::runner::Runner;
use crate::settings::Values;
use crate::statement::{Results, Statement};

const KEPT_MAX: usize = 100;
/// A longer text is unlikely to come again, and its plan is large.
const TEXT_BYTES_MAX: usize = 8 << 10;

/// One session's. In each list, the last used is first.
#[derive(Default)]
pub(super) struct Templates {
    queries: Vec<Template>,
    parses: Vec<(Meaning, Vec<u32>, Rc<Statement>)>,
}

struct Template {
    skeleton: Vec<u8>,
    roles: Vec<Role>,
    meaning: Meaning,
    plan: Rc<Prepared>,
}

/// All that the meaning of a text depends on.
struct Meaning {
    catalog_version: u64,
    settings: Rc<Values>,
}

impl Meaning {
    fn now(runner: &Runner) -> Self {
        Self {
            catalog_version: runner.catalog().version(),
            settings: runner.values(),
        }
    }

    fn is(&self, other: &Self) -> bool {
        self.catalog_version == other.catalog_version && Rc::ptr_eq(&self.settings, &other.settings)
    }
}

/// The shape of a text that may be kept.
pub(super) fn shape_of(text: &str) -> Option<Shape<'_>> {
    Shape::of(Some(text).filter(|text| text.len() <= TEXT_BYTES_MAX)?)
}

/// Whether binding reads the clock or the roles, for a literal such as `'today'`.
fn is_fleeting(shape: &Shape, roles: &[Role]) -> bool {
    let is_relative = |role: &Role| matches!(role, Role::Kept(text) if may_be_relative_time(text));
    shape
        .skeleton
        .windows("regrole".len())
        .any(|part| part.eq_ignore_ascii_case(b"regrole"))
        || roles.iter().any(is_relative)
}

/// The same for a function's body, which is taken to do so if that is not known.
pub(crate) fn may_be_fleeting(text: &str) -> bool {
    Shape::of(text).is_none_or(|shape| is_fleeting(&shape, &shape.all_kept()))
}

fn keep<T>(list: &mut Vec<T>, item: T) {
    list.truncate(KEPT_MAX - 1);
    list.insert(0, item);
}

impl Template {
    fn new(runner: &Runner, shape: &Shape, statement: &DataStatement) -> Option<Self> {
        let (meaning, mut general) = (Meaning::now(runner), statement.clone());
        let mut roles = shape.parameterise(&mut general);
        let types = shape
            .arguments(&roles)
            .map(|(text, is_string)| match is_string {
                true => Some(Type::UNKNOWN),
                false => Expr::number(&text).ok().map(|number| number.ty),
            });
        let parameters = Parameters {
            types: types.collect::<Option<_>>()?,
            ..Parameters::default()
        };
        let mut plan = Prepared::new(runner, &general, &parameters).ok()?;
        // An interval is read according to its column's fields, and a row according to the other side's.
        let needs_literal =
            |ty: &Type| ty.base().is(&Type::INTERVAL) || ty.is_unknown() || ty.is_record();
        if plan.meets_partial_index() || plan.parameter_types().iter().any(needs_literal) {
            (roles, plan) = (
                shape.all_kept(),
                Prepared::new(runner, statement, &Parameters::default()).ok()?,
            );
        }
        Some(Self {
            skeleton: shape.skeleton.clone(),
            roles,
            meaning,
            plan: Rc::new(plan),
        })
    }

    fn fits(&self, shape: &Shape) -> bool {
        let is_same = |(role, literal): (&Role, &str)| !matches!(role, Role::Kept(kept) if **kept != *literal);
        self.skeleton == shape.skeleton && self.roles.iter().zip(shape.literals()).all(is_same)
    }

    /// `None` if a string is not of its type, or a number has another.
    fn arguments(&self, runner: &Runner, shape: &Shape) -> Option<Vec<Value>> {
        let arguments = shape
            .arguments(&self.roles)
            .zip(self.plan.parameter_types());
        let read = arguments.map(|((text, is_string), ty)| match is_string {
            true => crate::copy::read_value(runner, Some(text.as_bytes()), ty, Format::Text).ok(),
            false => Expr::number(&text)
                .ok()
                .filter(|number| number.ty.is(ty))?
                .as_constant()
                .cloned(),
        });
        read.collect()
    }

    fn start(&self, runner: &Runner, arguments: &[Value]) -> Result<Option<Results>> {
        if runner.transaction.has_two_schemas() || !self.plan.lock(runner)? {
            return Ok(None);
        }
        runner.start_if_current(Rc::clone(&self.plan), arguments)
    }
}

impl Templates {
    /// Whether a text is a lone query or write, as far as is known.
    pub fn knows(&self, shape: &Shape) -> bool {
        self.queries.iter().any(|template| template.fits(shape))
    }

    /// Starts a statement by a template that was kept, if one fits.
    pub fn start_known(&mut self, runner: &Runner, shape: &Shape) -> Result<Option<Results>> {
        let meaning = Meaning::now(runner);
        let mut fitting = self
            .queries
            .iter()
            .enumerate()
            .filter(|(_, it)| it.meaning.is(&meaning) && it.fits(shape));
        let Some((place, arguments)) =
            fitting.find_map(|(place, it)| Some((place, it.arguments(runner, shape)?)))
        else {
            return Ok(None);
        };
        self.queries[..=place].rotate_right(1);
        self.queries[0].start(runner, &arguments)
    }

    /// Starts a statement by a new template, if it can have one.
    pub fn start_new(
        &mut self,
        runner: &Runner,
        shape: &Shape,
        statement: &DataStatement,
    ) -> Result<Option<Results>> {
        let Some(template) = Template::new(runner, shape, statement) else {
            return Ok(None);
        };
        let Some(arguments) = template.arguments(runner, shape) else {
            return Ok(None);
        };
        let results = template.start(runner, &arguments);
        if !is_fleeting(shape, &template.roles) {
            self.queries
                .retain(|other| other.meaning.catalog_version == template.meaning.catalog_version);
            keep(&mut self.queries, template);
        }
        results
    }

    /// Whether a Parse is of a query or a write, as far as is known.
    pub fn knows_parse(&self, text: &str) -> bool {
        self.parses
            .iter()
            .any(|(.., statement)| *statement.text == *text)
    }

    /// What the same Parse gave earlier, if it would give that again.
    pub fn find_parse(
        &mut self,
        runner: &Runner,
        text: &str,
        types: &[u32],
    ) -> Option<Rc<Statement>> {
        let now = Meaning::now(runner);
        let mut parses = self.parses.iter();
        let place = parses.position(|(meaning, known, it)| {
            meaning.is(&now) && known == types && *it.text == *text
        })?;
        self.parses[..=place].rotate_right(1);
        Some(Rc::clone(&self.parses[0].2))
    }

    /// Prepares a query or a write, and keeps it.
    pub fn keep_parse(
        &mut self,
        runner: &Runner,
        types: &[u32],
        prepare: impl FnOnce() -> Result<Statement>,
    ) -> Result<Rc<Statement>> {
        let (meaning, statement) = (Meaning::now(runner), Rc::new(prepare()?));
        if shape_of(&statement.text).is_some_and(|shape| !is_fleeting(&shape, &shape.all_kept())) {
            self.parses
                .retain(|(other, ..)| other.catalog_version == meaning.catalog_version);
            keep(
                &mut self.parses,
                (meaning, types.to_vec(), Rc::clone(&statement)),
            );
        }
        Ok(statement)
    }
}
