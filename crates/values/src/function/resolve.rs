//! Choosing among the functions or operators of one name, by the rules of PostgreSQL's manual ("Type Conversion").
//!
//! An exact match wins. Otherwise the candidates that the arguments can be cast to are narrowed, step by step, to
//! those with the most exact matches, the most preferred types, and the best guess for each `unknown` literal.

use std::sync::Arc;

use smallvec::SmallVec;

use super::polymorphism::Bindings;
use super::{Body, Function};
use crate::key::Order;
use crate::{
    Category, Coercion, Collation, Context, Error, Expr, ExprKind, Result, Type, can_coerce, error,
};

/// The arguments of a call as they were written.
#[derive(Clone, Debug, Default)]
pub struct Arguments {
    pub values: Vec<Expr>,
    /// The names of the last values, for those written as `name => value`.
    pub names: Vec<String>,
    /// Whether the last value was written with `VARIADIC`.
    pub variadic: bool,
    /// The place of a value that has a `COLLATE` clause. Its type does not tell.
    pub with_collate_clause: Option<usize>,
    /// Whether a value is a column that was declared with `COLLATE "C"`. Its type is that of one without.
    pub has_bytewise_column: bool,
}

impl From<Vec<Expr>> for Arguments {
    fn from(values: Vec<Expr>) -> Self {
        Self {
            values,
            ..Self::default()
        }
    }
}

impl Arguments {
    /// For `rank(values) WITHIN GROUP (ORDER BY keys)` and its kin: each key, its value in the imagined row, and the
    /// two halves of its order.
    pub fn hypothetical(
        values: Vec<Expr>,
        keys: Vec<(Expr, Order)>,
        context: &dyn Context,
    ) -> Result<Self> {
        if values.len() != keys.len() {
            return Err(error!(
                UNDEFINED_FUNCTION,
                "a hypothetical-set aggregate needs one argument for each ordering column"
            ));
        }
        let mut arguments = Vec::new();
        for (value, (key, order)) in values.into_iter().zip(keys) {
            arguments.extend(Expr::unify(vec![key, value], "WITHIN GROUP", context)?.0);
            arguments.extend([order.descending, order.nulls_first].map(Expr::boolean));
        }
        Ok(arguments.into())
    }
}

/// A function as this call would use it.
struct Candidate<'a> {
    function: &'a Arc<Function>,
    /// For each value, the type that it must have and the argument that it goes to.
    slots: SmallVec<[(Type, usize); 3]>,
    /// Whether the last values are the elements of a variadic argument.
    spreads: bool,
}

/// Picks the function that a call means, and gives an [`ExprKind::Call`] with its arguments cast and its result type
/// known. The function may be an aggregate, a window function or set-returning: that is for the caller to check.
/// A comparison gives an [`ExprKind::Compare`], and the name of a built-in type, as in `date(x)`, gives a cast.
///
/// The candidates are all that have the name, in search path order: of two with one signature the first wins.
pub fn resolve<'a>(
    name: &str,
    candidates: impl IntoIterator<Item = &'a Arc<Function>>,
    mut arguments: Arguments,
    context: &dyn Context,
) -> Result<Expr> {
    let actual: SmallVec<[Type; 3]> = arguments
        .values
        .iter()
        .map(|value| value.ty.clone())
        .collect();
    let is_operator = super::is_symbol(name);
    // An unknown operand is first taken to be of the other's type.
    let assumed = match &actual[..] {
        [left, right] if is_operator && left.is_unknown() => {
            &[right.base().clone(), right.base().clone()]
        }
        [left, right] if is_operator && right.is_unknown() => {
            &[left.base().clone(), left.base().clone()]
        }
        other => other,
    };
    let mut usable: Vec<Candidate> = Vec::new();
    let mut candidates = candidates
        .into_iter()
        .filter_map(|function| Candidate::new(function, &arguments));
    let exact = candidates.find_map(|candidate| {
        if !candidate.spreads && candidate.function.defaults.is_empty() && candidate.takes(assumed)
        {
            return Some(candidate);
        }
        usable.push(candidate);
        None
    });
    drop(candidates);
    if let Some(candidate) = exact {
        return candidate.bind(arguments, context);
    }
    usable.retain(|candidate| candidate.accepts(&actual));
    if let ([value], Some(ty)) = (&actual[..], Type::from_name(name))
        && can_coerce(value, &ty, Coercion::Explicit)
        && !usable.iter().any(|candidate| candidate.takes(&actual))
    {
        return arguments
            .values
            .remove(0)
            .coerce(&ty, Coercion::Explicit, context);
    }
    let found = !usable.is_empty();
    match choose(without_hidden(usable), &actual) {
        Some(candidate) => candidate.bind(arguments, context),
        None if !found && is_missing(name) => {
            Err(Error::unsupported(format_args!("the function {name}")))
        }
        None => Err(failure(name, &arguments, found)),
    }
}

/// Of candidates that would take the very same types, drops the variadic ones and those later in the search path.
fn without_hidden(mut candidates: Vec<Candidate>) -> Vec<Candidate> {
    candidates.sort_by_key(|candidate| candidate.spreads);
    let mut visible: Vec<Candidate> = Vec::with_capacity(candidates.len());
    for candidate in candidates {
        let hides = |earlier: &Candidate| {
            (earlier.spreads != candidate.spreads
                || earlier.function.schema != candidate.function.schema)
                && earlier
                    .types()
                    .map(Type::oid)
                    .eq(candidate.types().map(Type::oid))
        };
        if !visible.iter().any(hides) {
            visible.push(candidate);
        }
    }
    visible
}

fn choose<'a>(mut candidates: Vec<Candidate<'a>>, actual: &[Type]) -> Option<Candidate<'a>> {
    let mut keep_best = |matches: fn(&Type, &Type) -> bool| {
        let score = |candidate: &Candidate| {
            candidate
                .types()
                .zip(actual)
                .filter(|(wanted, given)| !given.is_unknown() && matches(wanted, given.base()))
                .count()
        };
        let best = candidates.iter().map(score).max();
        candidates.retain(|candidate| Some(score(candidate)) == best);
    };
    keep_best(Type::is);
    keep_best(|wanted, given| {
        wanted.is(given) || (wanted.is_preferred() && wanted.category() == given.category())
    });
    if candidates.len() > 1 {
        prefer_for_unknowns(&mut candidates, actual);
    }
    // The last resort: if all the known arguments are of one type, the unknown ones may be too.
    let mut known = actual.iter().filter(|ty| !ty.is_unknown()).map(Type::base);
    if candidates.len() > 1
        && let Some(first) = known.next().filter(|first| known.all(|ty| ty.is(first)))
    {
        candidates.retain(|candidate| candidate.accepts(&vec![first.clone(); actual.len()]));
    }
    candidates.pop().filter(|_| candidates.is_empty())
}

/// Takes each unknown argument for a string if any candidate does, or else for whatever all of them take it for.
fn prefer_for_unknowns(candidates: &mut Vec<Candidate>, actual: &[Type]) {
    let mut guesses = Vec::new();
    for position in (0..actual.len()).filter(|&position| actual[position].is_unknown()) {
        let wanted = || {
            candidates
                .iter()
                .map(|candidate| &candidate.slots[position].0)
        };
        let category = match candidates[0].slots[position].0.category() {
            _ if wanted().any(|ty| ty.category() == Category::String) => Category::String,
            first if wanted().all(|ty| ty.category() == first) => first,
            _ => return,
        };
        guesses.push((
            position,
            category,
            wanted().any(|ty| ty.category() == category && ty.is_preferred()),
        ));
    }
    let fits = |candidate: &Candidate| {
        guesses.iter().all(|&(position, category, preferred)| {
            let wanted = &candidate.slots[position].0;
            wanted.category() == category && (wanted.is_preferred() || !preferred)
        })
    };
    if candidates.iter().any(fits) {
        candidates.retain(fits);
    }
}

/// Whether the function is one of PostgreSQL's that belongs to a feature that we lack.
fn is_missing(name: &str) -> bool {
    let patterns = "xml* *_to_xml *multirange range_agg \
        range_intersect_agg lo_* lseg box circle polygon to_ascii";
    patterns
        .split_whitespace()
        .any(|pattern| match pattern.split_once('*') {
            Some((start, end)) => name.starts_with(start) && name.ends_with(end),
            None => name == pattern,
        })
}

fn failure(name: &str, arguments: &Arguments, ambiguous: bool) -> Error {
    let labels = std::iter::repeat_n(
        String::new(),
        arguments.values.len() - arguments.names.len(),
    )
    .chain(arguments.names.iter().map(|name| format!("{name} => ")));
    let types: Vec<_> = labels
        .zip(&arguments.values)
        .map(|(label, value)| format!("{label}{}", value.ty))
        .collect();
    let (kind, call) = match (super::is_symbol(name), &types[..]) {
        (true, [left, right]) => ("operator", format!("{left} {name} {right}")),
        (true, _) => ("operator", format!("{name} {}", types.concat())),
        (false, _) => ("function", format!("{name}({})", types.join(", "))),
    };
    let problem = if ambiguous {
        "is not unique"
    } else {
        "does not exist"
    };
    let message = if kind == "operator" {
        format!("{kind} {problem}: {call}")
    } else {
        format!("{kind} {call} {problem}")
    };
    if !ambiguous && is_missing_overload(name, arguments) {
        return Error::unsupported(format_args!("the {kind} {call}"));
    }
    let (error, reason) = match ambiguous {
        true => (
            error!(AMBIGUOUS_FUNCTION, "{message}"),
            format!("Could not choose a best candidate {kind}."),
        ),
        false => (
            error!(UNDEFINED_FUNCTION, "{message}"),
            format!("No {kind} matches the given name and argument types."),
        ),
    };
    error.with_hint(reason + " You might need to add explicit type casts.")
}

/// Whether PostgreSQL has a function or an operator for this call, of a name under which only others are declared here.
fn is_missing_overload(name: &str, arguments: &Arguments) -> bool {
    let types = Vec::from_iter(arguments.values.iter().map(|value| value.ty.name()));
    let types = Vec::from_iter(types.iter().map(String::as_str));
    matches!(
        (name, &types[..]),
        (
            "*<" | "*<="
                | "*="
                | "*<>"
                | "*>="
                | "*>"
                | "~<~"
                | "~<=~"
                | "~>=~"
                | "~>~"
                | "#="
                | "%#"
                | "%%",
            _
        ) | ("#<#" | "#<=#" | "#>#" | "#>=#", ["hstore", _])
            | ("&" | "|", ["macaddr", "macaddr"])
            | ("~" | "trunc", ["macaddr"])
            | ("+" | "-", ["pg_lsn", "numeric"])
            | ("-", ["pg_lsn", "pg_lsn"])
            | (
                "ts_headline",
                ["json" | "jsonb", "tsquery" | "unknown", ..]
                    | ["regconfig" | "unknown", "json" | "jsonb", ..]
            )
            | ("age", ["xid"])
            | ("min" | "max", ["xid8"])
            | ("hstore", ["_text"])
            | ("like_escape", ["bytea", "bytea"])
    )
}

impl<'a> Candidate<'a> {
    /// `None` if the function cannot take this number of values, or these names.
    fn new(function: &'a Arc<Function>, arguments: &Arguments) -> Option<Self> {
        let (given, declared) = (arguments.values.len(), function.arguments.len());
        let spreads = function.variadic
            && !arguments.variadic
            && arguments.names.is_empty()
            && given >= declared;
        if !spreads && !(declared - function.defaults.len()..=declared).contains(&given) {
            return None;
        }
        let mut slots: SmallVec<[(Type, usize); 3]> = SmallVec::new();
        for position in 0..given - arguments.names.len() {
            slots.push(match spreads && position + 1 >= declared {
                true => (
                    variadic_element(&function.arguments[declared - 1]),
                    declared - 1,
                ),
                false => (function.arguments[position].clone(), position),
            });
        }
        for name in &arguments.names {
            let position = function
                .argument_names
                .iter()
                .position(|known| known == name)?;
            if slots.iter().any(|(_, taken)| *taken == position) {
                return None;
            }
            slots.push((function.arguments[position].clone(), position));
        }
        let complete = (0..declared - function.defaults.len())
            .all(|needed| slots.iter().any(|(_, taken)| *taken == needed));
        complete.then_some(Self {
            function,
            slots,
            spreads,
        })
    }

    fn types(&self) -> impl Iterator<Item = &Type> + Clone {
        self.slots.iter().map(|(ty, _)| ty)
    }

    fn takes(&self, actual: &[Type]) -> bool {
        self.types()
            .zip(actual)
            .all(|(wanted, given)| wanted.is(given))
    }

    fn accepts(&self, actual: &[Type]) -> bool {
        let castable = |(wanted, given): (&Type, &Type)| {
            wanted.is_polymorphic()
                || wanted.is(&Type::ANY)
                || can_coerce(given, wanted, Coercion::Implicit)
        };
        self.types().zip(actual).all(castable)
            && Bindings::infer(self.types().zip(actual)).is_some()
    }

    fn bind(self, arguments: Arguments, context: &dyn Context) -> Result<Expr> {
        let mut function = Arc::clone(self.function);
        let declared = function.arguments.len();
        let mut placed: Vec<_> = self.slots.into_iter().zip(arguments.values).collect();
        let inherited = function.is_users().then(|| {
            match arguments.with_collate_clause.and_then(|at| placed.get(at)) {
                Some((_, value)) => value.ty.collation().cloned(),
                None => inherited_collation(&placed, arguments.has_bytewise_column),
            }
        });
        for (position, default) in (declared - function.defaults.len()..).zip(&function.defaults) {
            if !placed.iter().any(|((_, taken), _)| *taken == position) {
                placed.push((
                    (function.arguments[position].clone(), position),
                    default.clone(),
                ));
            }
        }
        placed.sort_by_key(|((_, position), _)| *position);
        let bindings = Bindings::infer(
            placed
                .iter()
                .map(|((wanted, _), value)| (wanted, &value.ty)),
        );
        let bindings = bindings
            .ok_or_else(|| error!(DATATYPE_MISMATCH, "polymorphic arguments are not all alike"))?;
        let collation = match Collation::common(placed.iter().map(|(_, value)| &value.ty)) {
            Err(error) if function.heeds_collation() => return Err(error),
            collation => collation.unwrap_or_default().cloned(),
        };
        if let Some(collation) = &collation {
            collation.check_function(&function.name)?;
        }
        let actual = |declared: &Type| {
            let ty = bindings.apply(declared)?;
            let keeps_it =
                collation.is_some() && (declared.is_polymorphic() || function.heeds_collation());
            Ok::<_, Error>(if keeps_it {
                ty.with_collation(collation.as_ref())
            } else {
                ty
            })
        };
        let cast = |((wanted, _), value): ((Type, usize), Expr)| match wanted.is(&Type::ANY) {
            true if value.as_constant().is_some() => Ok(value),
            true => value.settle(context),
            false => {
                let value = value.coerce(&actual(&wanted)?, Coercion::Implicit, context)?;
                // After the cast, so that a domain is checked.
                Ok(match &inherited {
                    Some(Some(inherited)) => value.collate(Some(inherited), false),
                    Some(None) if !wanted.is_polymorphic() => {
                        value.collate(wanted.collation(), false)
                    }
                    _ => value,
                })
            }
        };
        let mut values = placed.into_iter().map(cast).collect::<Result<Vec<_>>>()?;
        match function.arguments.last().filter(|_| function.variadic) {
            Some(ty) if self.spreads && !ty.is(&Type::ANY) => {
                let elements = values.split_off(declared - 1);
                let ty = bindings.apply(ty)?;
                let ty = match elements.first() {
                    Some(first) if function.is_users() => ty.with_collation(first.ty.collation()),
                    _ => ty,
                };
                values.push(Expr::new(ExprKind::Array(elements), ty));
            }
            Some(ty) if !self.spreads && ty.is(&Type::ANY) => {
                if values[declared - 1].ty.element().is_none() {
                    return Err(error!(
                        DATATYPE_MISMATCH,
                        "VARIADIC argument must be an array"
                    ));
                }
                // This is how the body knows that the values came in one array: see `Call::variadic`.
                Arc::make_mut(&mut function).variadic = false;
            }
            _ => {}
        }
        if let Body::Compare(comparison) = function.body {
            let [left, right] = values.try_into().expect("a comparison has two operands");
            return Expr::compare(comparison, left, right, context);
        }
        let mut ty = bindings.apply(&function.result)?;
        if collation.is_some() && ty.definition().is_none() {
            ty = ty.with_collation(collation.as_ref());
        }
        Ok(Expr::new(
            ExprKind::Call {
                function,
                arguments: values,
            },
            ty,
        ))
    }
}

/// The collation that a user's function takes from the arguments of a call. If they disagree, each parameter keeps its own.
fn inherited_collation(
    given: &[((Type, usize), Expr)],
    has_bytewise_column: bool,
) -> Option<Collation> {
    let mut implicit = Vec::from_iter(has_bytewise_column.then_some(None));
    for ((wanted, _), value) in given {
        let own = value.ty.collation();
        let mut has_clause = false;
        if own.is_some() {
            value.walk(&mut |part| {
                has_clause |= part.ty.collation() == own
                    && part.ty.as_domain().is_none()
                    && matches!(&part.kind, ExprKind::Cast { operand, explicit: true } if operand.ty.collation() != own);
            });
        }
        if has_clause {
            return own.cloned();
        }
        let ty = match value.ty.is_unknown() || wanted.collation().is_some() {
            true => wanted,
            false => &value.ty,
        };
        // That of `name` is "C", which does not yield as the default does.
        if ty.collation().is_some() || ty.base().is(&Type::NAME) {
            implicit.push(ty.collation());
        }
    }
    implicit.dedup();
    match implicit[..] {
        [only] => only.cloned(),
        _ => None,
    }
}

fn variadic_element(array: &Type) -> Type {
    match array.oid() {
        crate::oid::ANYARRAY => Type::ANYELEMENT,
        crate::oid::ANYCOMPATIBLEARRAY => Type::ANYCOMPATIBLE,
        _ => array.element().unwrap_or(Type::ANY),
    }
}
