//! Which types convert to which, and when. The conversions themselves are in `convert.rs`.

mod convert;

use std::sync::LazyLock;

pub(crate) use convert::{byte_of, constrain, convert, fit_float, fit_integer, single_byte};

use crate::{
    BUILTIN_TYPES, Category, Collation, Context, Error, Result, Type, Value, Volatility, bail,
    error, oid,
};

/// How strongly a cast must be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Coercion {
    /// Anywhere in an expression.
    Implicit,
    /// When storing in a column.
    Assignment,
    /// Only with `CAST` or `::`.
    Explicit,
}

/// One row of `pg_cast`.
pub struct BuiltinCast {
    pub source: u32,
    pub target: u32,
    pub coercion: Coercion,
    /// Whether the value stays as it is.
    pub relabels: bool,
}

/// The casts between built-in types, apart from those of arrays and those through text.
pub fn builtin_casts() -> &'static [BuiltinCast] {
    static CASTS: LazyLock<Vec<BuiltinCast>> = LazyLock::new(|| {
        let types = || {
            BUILTIN_TYPES
                .iter()
                .filter_map(|builtin| Type::from_oid(builtin.oid))
        };
        let cast = |(from, to): (Type, Type)| {
            let coercion = declared(&from, &to).filter(|_| !from.is(&to))?;
            Some(BuiltinCast {
                source: from.oid(),
                target: to.oid(),
                coercion,
                relabels: relabels(&from, &to),
            })
        };
        types()
            .flat_map(|from| types().map(move |to| (from.clone(), to)))
            .filter_map(cast)
            .collect()
    });
    &CASTS
}

/// The place of a type among the numbers, which convert unasked only upwards.
fn number_rank(ty: &Type) -> Option<usize> {
    [
        oid::INT2,
        oid::INT4,
        oid::INT8,
        oid::NUMERIC,
        oid::FLOAT4,
        oid::FLOAT8,
    ]
    .iter()
    .position(|&oid| oid == ty.oid())
}

/// The table of casts.
fn declared(from: &Type, to: &Type) -> Option<Coercion> {
    use Coercion::*;
    use oid::*;
    if let (Some(from), Some(to)) = (number_rank(from), number_rank(to)) {
        return Some(if from < to { Implicit } else { Assignment });
    }
    Some(match (from.oid(), to.oid()) {
        (INT2 | INT4 | INT8, OID) | (TEXT | VARCHAR, REGCLASS) => Implicit,
        (INT2 | INT4 | INT8 | OID, _) if to.is_object_name() => Implicit,
        (_, OID) if from.is_object_name() => Implicit,
        (_, INT4 | INT8) if from.is_object_name() || from.oid() == OID => Assignment,
        (REGPROC, REGPROCEDURE)
        | (REGPROCEDURE, REGPROC)
        | (REGOPER, REGOPERATOR)
        | (REGOPERATOR, REGOPER) => Implicit,
        (TEXT | VARCHAR | BPCHAR, TEXT | VARCHAR | BPCHAR | NAME)
        | (NAME | CHAR | PG_NODE_TREE, TEXT) => Implicit,
        (CITEXT, TEXT | VARCHAR) => Implicit,
        (HSTORE, JSON | JSONB) => Explicit,
        (MACADDR, MACADDR8) | (MACADDR8, MACADDR) => Implicit,
        (INT4 | INT8 | NUMERIC, MONEY) | (MONEY, NUMERIC) => Assignment,
        (NAME | CHAR, VARCHAR | BPCHAR) | (TEXT | VARCHAR | BPCHAR, CHAR) => Assignment,
        (BOOL | INET | CIDR, TEXT | VARCHAR | BPCHAR) => Assignment,
        (BOOL | CHAR, INT4) | (INT4, BOOL | CHAR) | (XID8, XID) => Explicit,
        (DATE, TIMESTAMP) | (DATE | TIMESTAMP, TIMESTAMPTZ) | (TIME, TIMETZ | INTERVAL) => Implicit,
        (TIMESTAMP | TIMESTAMPTZ, DATE | TIME)
        | (TIMESTAMPTZ, TIMESTAMP | TIMETZ)
        | (TIMETZ | INTERVAL, TIME) => Assignment,
        (CIDR, INET) | (BIT, VARBIT) | (VARBIT, BIT) => Implicit,
        (INET, CIDR) | (JSON, JSONB) | (JSONB, JSON) => Assignment,
        (INT4 | INT8, BIT) | (BIT, INT4 | INT8) => Explicit,
        (JSONB, BOOL | INT2 | INT4 | INT8 | NUMERIC | FLOAT4 | FLOAT8) => Explicit,
        _ => return None,
    })
}

/// Whether `from` converts to `to` when asked for at this level.
pub fn can_coerce(from: &Type, to: &Type, coercion: Coercion) -> bool {
    let (from, to) = (from.base(), to.base());
    if from.is(to) || from.is_unknown() {
        return true;
    }
    if let Some(needed) = declared(from, to) {
        return needed <= coercion;
    }
    if from.is_record() && to.is_record() {
        return from.is(&Type::RECORD) || to.is(&Type::RECORD);
    }
    if to.is_array()
        && let (Some(from), Some(to)) = (from.element(), to.element())
    {
        return can_coerce(&from, &to, coercion);
    }
    // Any type converts to and from a string through its text form.
    (coercion >= Coercion::Assignment && to.category() == Category::String)
        || (coercion == Coercion::Explicit && from.category() == Category::String)
}

/// Whether every value of `from` is, just as it stands, the right value of `to`.
pub(crate) fn relabels(from: &Type, to: &Type) -> bool {
    use oid::*;
    let from = from.base();
    if to.as_domain().is_some() || from.collation() != to.collation() {
        return false;
    }
    if to.typmod() >= 0 {
        return from.is(to) && from.typmod() == to.typmod();
    }
    match (from.oid(), to.oid()) {
        (INT2, INT4)
        | (INT2 | INT4 | OID, INT8)
        | (TEXT | VARCHAR | NAME | PG_NODE_TREE, TEXT | VARCHAR) => true,
        (CIDR, INET) | (BIT, VARBIT) | (VARBIT, BIT) => true,
        _ if from.is_object_name() || from.oid() == OID => to.is_object_name() || to.oid() == OID,
        (_, RECORD) => to.fields().is_none() || from == to,
        _ => match (from.element(), to.element()) {
            (Some(from_element), Some(to_element)) if !from.is(to) => {
                relabels(&from_element, &to_element)
            }
            _ => from.is(to),
        },
    }
}

impl Type {
    /// Whether a cast to `to` leaves each value of this type as it is, or else fails as reading it
    /// from a cell of that type does. The constraints of domains are left aside.
    pub fn keeps_values_as(&self, to: &Type) -> bool {
        let (from, to) = (
            &self.base().with_collation(None),
            &to.base().with_collation(None),
        );
        if relabels(from, to) || from.is_integer() && to.is_integer() {
            return true;
        }
        match (from.oid(), to.oid()) {
            (oid::VARCHAR, oid::VARCHAR) => from.typmod() >= 0 && from.typmod() <= to.typmod(),
            (oid::NUMERIC, oid::NUMERIC) => {
                let scale = |ty: &Type| ty.precision_and_scale().map(|(_, scale)| scale);
                scale(from) == scale(to)
            }
            _ => false,
        }
    }
}

/// Whether a cast depends on the session's settings or on the catalog.
pub(crate) fn volatility(from: &Type, to: &Type) -> Volatility {
    use oid::*;
    let (from, to) = (from.base(), to.base());
    if let (Some(from), Some(to)) = (from.element(), to.element()) {
        return volatility(&from, &to);
    }
    let text_varies = |ty: &Type| {
        ty.is_object_name()
            || ty.is_array()
            || ty.subtype().is_some()
            || ty.definition().is_some()
            || matches!(ty.oid(), DATE | TIMESTAMP..=INTERVAL)
    };
    let is_text = |ty: &Type| matches!(ty.category(), Category::String | Category::Unknown);
    let stable = match (from.oid(), to.oid()) {
        _ if from.is(to) => false,
        (TIMESTAMPTZ, _) | (_, TIMESTAMPTZ | TIMETZ) => true,
        _ => (is_text(from) && text_varies(to)) || (is_text(to) && text_varies(from)),
    };
    if stable {
        Volatility::Stable
    } else {
        Volatility::Immutable
    }
}

pub(crate) fn cannot_cast(from: &Type, to: &Type) -> Error {
    error!(CANNOT_COERCE, "cannot cast type {from} to {to}")
}

/// The type that `UNION`, `VALUES`, `CASE` and their like choose; `construct` names one of them for the error.
pub fn common_type<'a>(types: impl IntoIterator<Item = &'a Type>, construct: &str) -> Result<Type> {
    let types: Vec<&Type> = types.into_iter().collect();
    let collation = Collation::common(types.iter().copied());
    // These only pass a value on, so PostgreSQL lets its collation be undecided.
    let collation = match construct {
        "CASE" | "COALESCE" | "ARRAY" | "UNION" | "argument" => collation.unwrap_or_default(),
        _ => collation?,
    };
    Ok(choose_type(&types, construct)?.with_collation(collation))
}

fn choose_type(types: &[&Type], construct: &str) -> Result<Type> {
    let Some(&first) = types.iter().find(|ty| !ty.is_unknown()) else {
        return Ok(Type::TEXT);
    };
    if types.iter().all(|ty| ty.is(first)) {
        let same_modifier = types.iter().all(|ty| ty.typmod() == first.typmod());
        return Ok(if same_modifier {
            first.clone()
        } else {
            first.without_typmod()
        });
    }
    let mut chosen = first.base();
    for ty in types
        .iter()
        .map(|ty| ty.base())
        .filter(|ty| !ty.is_unknown())
    {
        if ty.category() != chosen.category() && !(ty.is_record() && chosen.is_record()) {
            bail!(
                DATATYPE_MISMATCH,
                "{construct} types {chosen} and {ty} cannot be matched"
            );
        }
        let widens = can_coerce(chosen, ty, Coercion::Implicit)
            && !can_coerce(ty, chosen, Coercion::Implicit);
        if widens && !chosen.is_preferred() {
            chosen = ty;
        }
    }
    match types
        .iter()
        .find(|ty| !can_coerce(ty, chosen, Coercion::Implicit))
    {
        Some(ty) => bail!(
            CANNOT_COERCE,
            "{construct} could not convert type {ty} to {chosen}"
        ),
        None => Ok(chosen.without_typmod()),
    }
}

impl Value {
    /// Casts at run time; 42846 if there is no cast at this level.
    pub fn cast(
        self,
        from: &Type,
        to: &Type,
        coercion: Coercion,
        context: &dyn Context,
    ) -> Result<Value> {
        if !can_coerce(from, to, coercion) {
            return Err(cannot_cast(from, to));
        }
        let value = self.loaded(context)?;
        convert(value, from, to, coercion == Coercion::Explicit, context)
    }
}
