//! Constructors that apply PostgreSQL's typing rules, so that a binder only has to resolve names.

use std::sync::Arc;

use super::{Comparison, Constant, Expr, ExprKind, LONG_LIST, Test};
use crate::{Coercion, Context, Result, Type, Value, bail, builtins, common_type, error, resolve};

/// A row IN a list is spelled out as comparisons, which indexes can serve, unless the row has over this many parts and
/// its copies would have over [`LARGE_ROW_COPIES`].
const LARGE_ROW: usize = 64;
const LARGE_ROW_COPIES: usize = 20_000;

impl Expr {
    pub fn new(kind: ExprKind, ty: Type) -> Self {
        Self { kind, ty }
    }

    pub fn constant(value: impl Into<Value>, ty: Type) -> Self {
        Self::new(ExprKind::Constant(Constant(value.into())), ty)
    }

    pub fn null(ty: Type) -> Self {
        Self::constant(Value::Null, ty)
    }

    pub fn boolean(value: bool) -> Self {
        Self::constant(value, Type::BOOL)
    }

    /// A quoted literal, of type `unknown` until its use gives it a type.
    pub fn string(text: &str) -> Self {
        Self::constant(text, Type::UNKNOWN)
    }

    /// A numeric literal: an `integer`, a `bigint` or a `numeric`, whichever first holds it.
    pub fn number(text: &str) -> Result<Self> {
        Ok(match text.parse::<i64>() {
            Ok(number) => Self::constant(
                number,
                if i32::try_from(number).is_ok() {
                    Type::INT4
                } else {
                    Type::INT8
                },
            ),
            Err(_) => Self::constant(Value::Numeric(text.parse()?), Type::NUMERIC),
        })
    }

    pub fn column(index: usize, ty: Type) -> Self {
        Self::new(ExprKind::Column(index), ty)
    }

    /// `$1` is index 0. If `ty` is `unknown`, [`Context::infer_parameter`] hears what it becomes.
    pub fn parameter(index: usize, ty: Type) -> Self {
        Self::new(ExprKind::Parameter(index), ty)
    }

    /// Calls a built-in function. For others, and for named arguments, see [`resolve`].
    pub fn call(name: &str, arguments: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        resolve(name, builtins().named(name), arguments.into(), context)
    }

    /// A binary operator. Comparisons become [`ExprKind::Compare`], and two `Row`s are compared field by field.
    pub fn binary(symbol: &str, left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        match Comparison::from_symbol(symbol) {
            Some(comparison) if left.is_row() && right.is_row() => {
                compare_rows(comparison, pair_up(left, right)?, context)
            }
            Some(_) if left.ty.is_record() && right.ty.is_unknown() => {
                let right = right.coerce(&left.ty, Coercion::Implicit, context)?;
                Self::call(symbol, vec![left, right], context)
            }
            _ => Self::call(symbol, vec![left, right], context),
        }
    }

    pub fn prefix(symbol: &str, operand: Expr, context: &dyn Context) -> Result<Self> {
        Self::call(symbol, vec![operand], context)
    }

    /// A comparison whose operator is resolved. That of arrays or records does not say that their parts compare.
    pub(crate) fn compare(
        comparison: Comparison,
        mut left: Expr,
        mut right: Expr,
        context: &dyn Context,
    ) -> Result<Self> {
        check_comparable(&left.ty).and(check_comparable(&right.ty))?;
        match (left.is_row(), right.is_row()) {
            (_, true) => right = right.coerce_to_compare(&left.ty, context)?,
            (true, _) => left = left.coerce_to_compare(&right.ty, context)?,
            _ => {}
        }
        if let (Some(left), Some(right)) = (left.ty.fields(), right.ty.fields()) {
            if left.len() != right.len() {
                bail!(
                    DATATYPE_MISMATCH,
                    "cannot compare record types with different numbers of columns"
                );
            }
            if let Some((left, right)) = left
                .iter()
                .zip(right)
                .find(|(left, right)| !left.ty.is(&right.ty))
            {
                bail!(
                    DATATYPE_MISMATCH,
                    "cannot compare dissimilar column types {} and {}",
                    left.ty,
                    right.ty
                );
            }
        }
        Ok(Self::new(
            ExprKind::Compare {
                comparison,
                left: Box::new(left),
                right: Box::new(right),
            },
            Type::BOOL,
        ))
    }

    /// The operands must be booleans. None gives `true`, and one gives itself.
    pub fn and(mut conditions: Vec<Expr>) -> Self {
        match conditions.len() {
            0 | 1 => conditions.pop().unwrap_or(Self::boolean(true)),
            _ => Self::new(ExprKind::And(conditions), Type::BOOL),
        }
    }

    /// The operands must be booleans. None gives `false`, and one gives itself.
    pub fn or(mut conditions: Vec<Expr>) -> Self {
        match conditions.len() {
            0 | 1 => conditions.pop().unwrap_or(Self::boolean(false)),
            _ => Self::new(ExprKind::Or(conditions), Type::BOOL),
        }
    }

    /// `NOT`.
    pub fn negate(self) -> Self {
        Self::new(ExprKind::Not(Box::new(self)), Type::BOOL)
    }

    pub fn is(self, test: Test, context: &dyn Context) -> Result<Self> {
        let operand = match test {
            Test::Null | Test::NotNull => self,
            Test::True | Test::NotTrue => self.require(&Type::BOOL, "IS TRUE", context)?,
            Test::False | Test::NotFalse => self.require(&Type::BOOL, "IS FALSE", context)?,
        };
        Ok(Self::new(
            ExprKind::Is {
                operand: Box::new(operand),
                test,
            },
            Type::BOOL,
        ))
    }

    /// `IS DISTINCT FROM`.
    pub fn distinct(left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        if left.is_row() && right.is_row() {
            let fields = pair_up(left, right)?
                .into_iter()
                .map(|(left, right)| Self::distinct(left, right, context));
            return fields.collect::<Result<_>>().map(Self::or);
        }
        if right == Self::null(Type::UNKNOWN) && !left.ty.is_record() {
            return left.is(Test::NotNull, context);
        }
        let [left, right] = operands("=", left, right, context)?.map(Box::new);
        Ok(Self::new(ExprKind::Distinct { left, right }, Type::BOOL))
    }

    pub fn in_list(operand: Expr, list: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        let size = operand.size();
        if size > LARGE_ROW
            && size * list.len() > LARGE_ROW_COPIES
            && let Some(test) = Self::row_in_list(&operand, &list, context)
        {
            return Ok(test);
        }
        let common = common_type(
            [&operand].into_iter().chain(&list).map(|item| &item.ty),
            "IN",
        );
        let Some(common) = common.ok().filter(|ty| list.len() > 1 && !ty.is_record()) else {
            let tests = list.into_iter().map(|item| {
                context.note_copy(&operand)?;
                Self::binary("=", operand.clone(), item, context)
            });
            return tests.collect::<Result<_>>().map(Self::or);
        };
        let common = common.without_typmod();
        let [operand, sample] = operands("=", operand, Self::null(common.clone()), context)?;
        let cast = |item: Expr| {
            item.coerce(&common, Coercion::Implicit, context)?.coerce(
                &sample.ty,
                Coercion::Implicit,
                context,
            )
        };
        let list: Vec<Expr> = list.into_iter().map(cast).collect::<Result<_>>()?;
        if list.len() >= LONG_LIST
            && !sample.ty.is_array()
            && let Some(values) = list
                .iter()
                .map(|item| item.as_constant().cloned())
                .collect::<Option<Vec<_>>>()
        {
            return Self::quantified(
                "=",
                false,
                operand,
                Self::constant(Value::array(values), sample.ty.array()?),
                context,
            );
        }
        Ok(Self::new(
            ExprKind::InList {
                operand: Box::new(operand),
                list,
            },
            Type::BOOL,
        ))
    }

    /// `ROW(...) IN (ROW(...), ...)` without a copy of the operand for each row.
    ///
    /// Each row is compared by its own operators: a `real` meets `'0.1'` as a `real`, but `0.1` as a `float8`. So there
    /// is one list, with one copy of the operand, for each set of types in which rows are compared.
    fn row_in_list(operand: &Expr, list: &[Expr], context: &dyn Context) -> Option<Self> {
        let fields = operand.row_fields()?;
        let stand_in = |field: &Expr| match field.ty.is_unknown() {
            true => field.clone(),
            false => Self::column(0, field.ty.clone()),
        };
        let stand_ins: Vec<Expr> = fields.iter().map(stand_in).collect();
        let mut groups: Vec<(Vec<u32>, Vec<Expr>, Vec<Expr>)> = Vec::new();
        for row in list {
            let items = row.row_fields().filter(|it| it.len() == fields.len())?;
            let (left, right) = sides_of_equalities(&stand_ins, items, context)?;
            let types: Vec<u32> = left.iter().chain(&right).map(|it| it.ty.oid()).collect();
            match groups.iter_mut().find(|(known, ..)| *known == types) {
                Some((.., rows)) => rows.push(Self::row(right)),
                None => {
                    context.note_copy(operand).ok()?;
                    let (own, _) = sides_of_equalities(fields, items, context)?;
                    groups.push((types, own, vec![Self::row(right)]));
                }
            }
        }
        let tests = groups.into_iter().map(|(_, own, list)| {
            let operand = Box::new(Self::row(own));
            Self::new(ExprKind::InList { operand, list }, Type::BOOL)
        });
        Some(Self::or(tests.collect()))
    }

    fn row_fields(&self) -> Option<&[Expr]> {
        match &self.kind {
            ExprKind::Row(fields) if self.is_row() => Some(fields),
            _ => None,
        }
    }

    /// `operand symbol ANY (array)`, or `ALL`.
    pub fn quantified(
        symbol: &str,
        all: bool,
        operand: Expr,
        array: Expr,
        context: &dyn Context,
    ) -> Result<Self> {
        let element = if array.ty.is_unknown() {
            Some(Type::UNKNOWN)
        } else {
            array.ty.element()
        };
        let element = element.ok_or_else(|| {
            error!(
                WRONG_OBJECT_TYPE,
                "op ANY/ALL (array) requires array on right side"
            )
        })?;
        let [operand, element] = operands(symbol, operand, Self::null(element), context)?;
        let test = pair_test(symbol, &operand.ty, &element.ty, context)?;
        if element.ty.is_array() {
            bail!(
                UNDEFINED_OBJECT,
                "could not find array type for data type {}",
                element.ty
            );
        }
        if !test.ty.is(&Type::BOOL) {
            bail!(
                WRONG_OBJECT_TYPE,
                "op ANY/ALL (array) requires operator to yield boolean"
            );
        }
        let array = Box::new(array.coerce(&element.ty.array()?, Coercion::Implicit, context)?);
        Ok(Self::new(
            ExprKind::Quantified {
                all,
                operand: Box::new(operand),
                array,
                test,
            },
            Type::BOOL,
        ))
    }

    /// `CASE`, with or without an operand.
    pub fn case(
        operand: Option<Expr>,
        branches: Vec<(Expr, Expr)>,
        otherwise: Option<Expr>,
        context: &dyn Context,
    ) -> Result<Self> {
        // The type of ELSE has the first say.
        let (conditions, mut results): (Vec<_>, Vec<_>) = branches.into_iter().unzip();
        results.insert(0, otherwise.unwrap_or(Self::null(Type::UNKNOWN)));
        let (mut results, ty) = Self::unify(results, "CASE", context)?;
        let otherwise = Box::new(results.remove(0));
        let branches = conditions.into_iter().zip(results);
        let Some(operand) = operand else {
            let branches = branches.map(|(condition, result)| {
                Ok((
                    condition.require(&Type::BOOL, "CASE/WHEN", context)?,
                    result,
                ))
            });
            return Ok(Self::new(
                ExprKind::Case {
                    branches: branches.collect::<Result<_>>()?,
                    otherwise,
                },
                ty,
            ));
        };
        let operand = Box::new(operand.settle(context)?);
        let branches = branches.map(|(value, result)| {
            let [_, value] = operands("=", Self::null(operand.ty.clone()), value, context)?;
            let test = pair_test("=", &operand.ty, &value.ty, context)?;
            Ok((value, test, result))
        });
        let branches = branches.collect::<Result<_>>()?;
        Ok(Self::new(
            ExprKind::Switch {
                operand,
                branches,
                otherwise,
            },
            ty,
        ))
    }

    pub fn coalesce(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        Self::unify(items, "COALESCE", context)
            .map(|(items, ty)| Self::new(ExprKind::Coalesce(items), ty))
    }

    pub fn greatest(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        comparable(items, "GREATEST", context)
            .map(|(items, ty)| Self::new(ExprKind::Greatest(items), ty))
    }

    pub fn least(items: Vec<Expr>, context: &dyn Context) -> Result<Self> {
        comparable(items, "LEAST", context).map(|(items, ty)| Self::new(ExprKind::Least(items), ty))
    }

    pub fn null_if(left: Expr, right: Expr, context: &dyn Context) -> Result<Self> {
        let [left, right] = operands("=", left, right, context)?.map(Box::new);
        let ty = left.ty.clone();
        Ok(Self::new(ExprKind::NullIf { left, right }, ty))
    }

    /// `ARRAY[...]`, or `ARRAY[...]::cast`, where the cast applies to each item.
    pub fn array(items: Vec<Expr>, cast: Option<&Type>, context: &dyn Context) -> Result<Self> {
        let Some((cast, element)) = cast.and_then(|cast| Some((cast, cast.element()?))) else {
            if items.is_empty() {
                return Err(error!(
                    INDETERMINATE_DATATYPE,
                    "cannot determine type of empty array"
                )
                .with_hint(
                    "Explicitly cast to the desired type, for example ARRAY[]::integer[].",
                ));
            }
            let (items, ty) = Self::unify(items, "ARRAY", context)?;
            let array = Self::new(ExprKind::Array(items), ty.array()?);
            return match cast {
                Some(cast) => array.coerce(cast, Coercion::Explicit, context),
                None => Ok(array),
            };
        };
        // The items' collation outlives the cast, unless that is to a user's type.
        let collation =
            crate::Collation::common(items.iter().map(|item| &item.ty)).unwrap_or_default();
        let [cast, element] = &[cast, &element].map(|ty| match cast.definition() {
            None => ty.with_collation(collation),
            Some(_) => ty.clone(),
        });
        let nested = element.element().is_none() && items.iter().any(|item| item.ty.is_array());
        let target = if nested { cast.base() } else { element };
        let items = items
            .into_iter()
            .map(|item| item.coerce(target, Coercion::Explicit, context))
            .collect::<Result<_>>()?;
        Self::new(ExprKind::Array(items), cast.base().clone()).coerce(
            cast,
            Coercion::Explicit,
            context,
        )
    }

    /// `ROW(...)`, with fields named `f1`, `f2` and so on.
    pub fn row(items: Vec<Expr>) -> Self {
        let ty = Type::of_row(items.iter().map(|item| item.ty.clone()));
        Self::new(ExprKind::Row(items), ty)
    }

    /// Whether this is `ROW(...)`, and has not been cast to a composite type.
    fn is_row(&self) -> bool {
        matches!(self.kind, ExprKind::Row(_)) && self.ty.is(&Type::RECORD)
    }

    pub fn field(self, name: &str) -> Result<Self> {
        let (ty, fields) = (&self.ty, self.ty.readable_fields().unwrap_or_default());
        match fields.iter().position(|field| field.name == name) {
            Some(index) => {
                let ty = fields[index].ty.clone();
                Ok(Self::new(
                    ExprKind::Field {
                        record: Box::new(self),
                        index,
                    },
                    ty,
                ))
            }
            None if ty.is(&Type::RECORD) => {
                bail!(
                    UNDEFINED_COLUMN,
                    "could not identify column \"{name}\" in record data type"
                )
            }
            None if ty.is_record() => bail!(
                UNDEFINED_COLUMN,
                "column \"{name}\" not found in data type {ty}"
            ),
            None => {
                bail!(
                    WRONG_OBJECT_TYPE,
                    "column notation .{name} applied to type {ty}, which is not a composite type"
                )
            }
        }
    }
}

fn check_comparable(ty: &Type) -> Result<()> {
    if !ty.is_comparable() {
        bail!(
            UNDEFINED_FUNCTION,
            "could not identify a comparison function for type {ty}"
        );
    }
    Ok(())
}

fn comparable(
    items: Vec<Expr>,
    construct: &str,
    context: &dyn Context,
) -> Result<(Vec<Expr>, Type)> {
    let (items, ty) = Expr::unify(items, construct, context)?;
    check_comparable(&ty).map(|()| (items, ty))
}

/// The operands as the operator would cast them.
fn operands(symbol: &str, left: Expr, right: Expr, context: &dyn Context) -> Result<[Expr; 2]> {
    match Expr::call(symbol, vec![left, right], context)?.kind {
        ExprKind::Compare { left, right, .. } => Ok([*left, *right]),
        ExprKind::Call { arguments, .. } => {
            Ok(arguments.try_into().expect("the operator is binary"))
        }
        _ => unreachable!("an operator is a comparison or a call"),
    }
}

/// The operator applied to a row of two columns.
fn pair_test(symbol: &str, left: &Type, right: &Type, context: &dyn Context) -> Result<Arc<Expr>> {
    Expr::binary(
        symbol,
        Expr::column(0, left.clone()),
        Expr::column(1, right.clone()),
        context,
    )
    .map(Arc::new)
}

fn pair_up(left: Expr, right: Expr) -> Result<Vec<(Expr, Expr)>> {
    match (left.kind, right.kind) {
        (ExprKind::Row(left), ExprKind::Row(right)) if left.len() == right.len() => {
            Ok(left.into_iter().zip(right).collect())
        }
        _ => bail!(SYNTAX_ERROR, "unequal number of entries in row expressions"),
    }
}

/// Spells a comparison of rows out in comparisons of their fields, which a planner can use.
fn compare_rows(
    comparison: Comparison,
    mut pairs: Vec<(Expr, Expr)>,
    context: &dyn Context,
) -> Result<Expr> {
    let compare = |comparison: Comparison, (left, right): (Expr, Expr)| {
        // A row within a row is one value, in which NULLs are equal. Only if its fields are unlike is it taken apart.
        if left.is_row()
            && right.is_row()
            && let Ok(test) = Expr::call(
                comparison.symbol(),
                vec![left.clone(), right.clone()],
                context,
            )
        {
            return Ok(test);
        }
        Expr::binary(comparison.symbol(), left, right, context)
    };
    let Some(last) = pairs.pop() else {
        bail!(FEATURE_NOT_SUPPORTED, "cannot compare rows of zero length")
    };
    let (strict, loose) = match comparison {
        Comparison::Less | Comparison::LessOrEqual => (Comparison::Less, Comparison::LessOrEqual),
        Comparison::Greater | Comparison::GreaterOrEqual => {
            (Comparison::Greater, Comparison::GreaterOrEqual)
        }
        _ => {
            let fields = pairs
                .into_iter()
                .chain([last])
                .map(|pair| compare(comparison, pair))
                .collect::<Result<_>>()?;
            return Ok(if comparison == Comparison::Equal {
                Expr::and(fields)
            } else {
                Expr::or(fields)
            });
        }
    };
    if pairs
        .iter()
        .any(|(left, right)| context.may_vary(left) || context.may_vary(right))
    {
        // Two copies of such a field could have different values.
        let fields = pairs.iter().chain([&last]).cloned();
        let tests = fields.map(|pair| compare(comparison, pair));
        if let Some(whole) = row_order(comparison, tests.collect::<Result<_>>()?) {
            return Ok(whole);
        }
    }
    // (a, b) < (c, d) is a <= c AND (a < c OR b < d). A NULL in a or c makes both NULL.
    pairs
        .into_iter()
        .try_rfold(compare(comparison, last)?, |rest, pair| {
            context.note_copy(&pair.0)?;
            context.note_copy(&pair.1)?;
            let decided = Expr::or(vec![compare(strict, pair.clone())?, rest]);
            Ok(Expr::and(vec![compare(loose, pair)?, decided]))
        })
}

/// The fields of two rows as `=` would cast them, if it compares each pair plainly and none is a row itself.
fn sides_of_equalities(
    left: &[Expr],
    right: &[Expr],
    context: &dyn Context,
) -> Option<(Vec<Expr>, Vec<Expr>)> {
    let sides = |(left, right): (&Expr, &Expr)| match Expr::binary(
        "=",
        left.clone(),
        right.clone(),
        context,
    )
    .ok()?
    .kind
    {
        ExprKind::Compare {
            left: cast, right, ..
        } if !left.ty.is_record() => Some((*cast, *right)),
        _ => None,
    };
    left.iter().zip(right).map(sides).collect()
}

/// One comparison of two rows, made from those of their fields, if these are all plain.
fn row_order(comparison: Comparison, tests: Vec<Expr>) -> Option<Expr> {
    let pairs = tests.into_iter().map(|test| match test.kind {
        ExprKind::Compare { left, right, .. } => Some((*left, *right)),
        _ => None,
    });
    let (left, right): (Vec<_>, Vec<_>) = pairs.collect::<Option<_>>()?;
    let kind = ExprKind::RowOrder {
        comparison,
        left: left.into(),
        right: right.into(),
    };
    Some(Expr::new(kind, Type::BOOL))
}
