//! Adding casts to expressions. Literals and parameters of type `unknown` take their types here.

use super::{Expr, ExprKind};
use crate::cast::{cannot_cast, relabels};
use crate::{
    Body, Coercion, Collation, Context, Field, Result, Type, Value, Volatility, bail, can_coerce,
    common_type, error,
};

/// Whether the checks of the domains within `ty` call anything that is not built in.
fn reading_calls_host(ty: &Type) -> bool {
    let mut calls = |it: &Expr| match &it.kind {
        ExprKind::Call { function, .. } => {
            matches!(function.body, Body::Host) || function.volatility == Volatility::Volatile
        }
        ExprKind::Cast { .. } => reading_calls_host(&it.ty),
        _ => false,
    };
    if ty.definition().is_none() {
        false
    } else if let Some(domain) = ty.as_domain() {
        domain.checks.iter().any(|it| it.1.any(&mut calls)) || reading_calls_host(&domain.base)
    } else if let Some(fields) = ty.fields() {
        fields.iter().any(|it| reading_calls_host(&it.ty))
    } else {
        ty.element().is_some_and(|it| reading_calls_host(&it))
    }
}

impl Expr {
    /// Whether it is a literal that [`Self::coerce`] has left to be read when the statement runs.
    pub fn is_unread_literal(&self) -> bool {
        let ExprKind::Cast { operand, .. } = &self.kind else {
            return false;
        };
        let is_text = matches!(operand.kind, ExprKind::Constant(_)) && operand.ty.is(&Type::TEXT);
        is_text && self.ty.as_domain().is_none() && reading_calls_host(&self.ty)
    }

    /// Converts to `ty`, with its modifier and domain checks; 42846 if there is no such cast. See [`can_coerce`].
    pub fn coerce(self, ty: &Type, coercion: Coercion, context: &dyn Context) -> Result<Self> {
        let explicit = coercion == Coercion::Explicit;
        let modifier_fits = self.ty.typmod() == ty.typmod() || (ty.typmod() < 0 && !explicit);
        let any_record = ty.is(&Type::RECORD) && ty.fields().is_none();
        match self.kind {
            _ if any_record && self.ty.is_record() => Ok(self),
            _ if explicit && ty.is(&Type::ANYARRAY) && self.ty.is_array() => Ok(self),
            _ if self.ty.is_collated_as(ty)
                && modifier_fits
                && (!ty.is(&Type::RECORD) || self.ty == *ty) =>
            {
                Ok(self)
            }
            _ if !can_coerce(&self.ty, ty, coercion) => Err(cannot_cast(&self.ty, ty)),
            _ if coercion == Coercion::Implicit && self.ty.needs_assignment_to_fit(ty) => {
                Err(cannot_cast(&self.ty, ty))
            }
            // Whoever binds stored SQL may only be looking at the schema, and must not run its author's code.
            ExprKind::Constant(literal)
                if self.ty.is_unknown()
                    && literal.0.as_str().is_some_and(|text| text != "{}")
                    && reading_calls_host(ty.base()) =>
            {
                let text = Self::constant(literal.0.clone(), Type::TEXT);
                let read = text.convert_to(&ty.base().without_typmod(), true);
                Ok(read.convert_to(ty, explicit))
            }
            ExprKind::Constant(literal) if self.ty.is_unknown() => {
                // The modifier is left to a cast, which knows whether it may cut. Only an interval needs it now.
                let base = ty.base();
                let text = literal
                    .0
                    .as_str()
                    .inspect(|text| context.note_literal(text, base));
                let value = text
                    .map(|text| {
                        let value = Value::parse(text, base, context)?;
                        value.into_result(base, context)
                    })
                    .transpose()?;
                Ok(Self::constant(value, base.without_typmod()).convert_to(ty, explicit))
            }
            ExprKind::Parameter(index) if self.ty.is_unknown() => {
                let mut inferred = ty.without_typmod();
                if ty.definition().is_none() {
                    inferred = inferred.with_collation(None);
                }
                context.infer_parameter(index, &inferred)?;
                Ok(Self::parameter(index, inferred).convert_to(ty, explicit))
            }
            ExprKind::Row(items)
                if ty
                    .fields()
                    .is_some_and(|fields| fields.len() == items.len()) =>
            {
                let fields = ty.fields().unwrap_or_default();
                let coercion = coercion.max(Coercion::Assignment);
                let items = items
                    .into_iter()
                    .zip(fields)
                    .map(|(item, field)| item.coerce(&field.ty, coercion, context));
                Ok(Self::new(
                    ExprKind::Row(items.collect::<Result<_>>()?),
                    ty.base().clone(),
                )
                .convert_to(ty, explicit))
            }
            _ => Ok(self.convert_to(ty, explicit)),
        }
    }

    /// `COLLATE`, where `None` stands for the order of bytes.
    pub fn collate(self, collation: Option<&Collation>, explicit: bool) -> Self {
        let ty = self.ty.with_collation(collation);
        self.convert_to(&ty, explicit)
    }

    /// The same value in a cast that does nothing, so that it is not taken for what is inside.
    pub fn relabelled(self) -> Self {
        let ty = self.ty.clone();
        Self::new(ExprKind::Relabel(Box::new(self)), ty)
    }

    fn convert_to(self, ty: &Type, explicit: bool) -> Self {
        if self.ty == *ty {
            return self;
        }
        let kind = match relabels(&self.ty, ty) {
            true => ExprKind::Relabel(Box::new(self)),
            false => ExprKind::Cast {
                operand: Box::new(self),
                explicit,
            },
        };
        Self::new(kind, ty.clone())
    }

    /// Converts for storing in a column; 42804 if there is no assignment cast.
    pub fn assign_to(self, column: &str, ty: &Type, context: &dyn Context) -> Result<Self> {
        if !can_coerce(&self.ty, ty, Coercion::Assignment) {
            return Err(error!(
                DATATYPE_MISMATCH,
                "column \"{column}\" is of type {ty} but expression is of type {}", self.ty
            )
            .with_hint("You will need to rewrite or cast the expression."));
        }
        self.coerce(ty, Coercion::Assignment, context)
    }

    /// Converts the argument of a construct such as `WHERE` or `LIMIT`; 42804 if there is no assignment cast.
    pub fn require(self, ty: &Type, construct: &str, context: &dyn Context) -> Result<Self> {
        if !can_coerce(&self.ty, ty, Coercion::Assignment) {
            bail!(
                DATATYPE_MISMATCH,
                "argument of {construct} must be type {ty}, not type {}",
                self.ty
            );
        }
        self.coerce(ty, Coercion::Assignment, context)
    }

    /// Makes an expression of type `unknown` a `text`, as in a select list.
    pub fn settle(self, context: &dyn Context) -> Result<Self> {
        if self.ty.is_unknown() {
            self.coerce(&Type::TEXT, Coercion::Implicit, context)
        } else {
            Ok(self)
        }
    }

    /// Converts to the type that a column of UNION or VALUES has. An anonymous row keeps its own field names.
    pub fn coerce_to_common(self, ty: &Type, context: &dyn Context) -> Result<Self> {
        if self.ty != *ty
            && self.ty.is(&Type::RECORD)
            && ty.is(&Type::RECORD)
            && self
                .ty
                .widened_to_hold(ty)
                .is_some_and(|wide| wide.has_field_types_of(ty))
        {
            return Ok(Self::new(ExprKind::Relabel(Box::new(self)), ty.clone()));
        }
        self.coerce(ty, Coercion::Implicit, context)
    }

    /// Converts `ROW(...)` for comparing with a value of `ty`. Unlike an assignment, this rounds and cuts nothing.
    pub(super) fn coerce_to_compare(self, ty: &Type, context: &dyn Context) -> Result<Self> {
        let (items, fields) = match (self.kind, ty.fields()) {
            (ExprKind::Row(items), Some(fields)) if items.len() == fields.len() => (items, fields),
            (kind, _) => return Self::new(kind, self.ty).coerce(ty, Coercion::Implicit, context),
        };
        let mut converted = Vec::with_capacity(items.len());
        for (item, field) in items.into_iter().zip(fields) {
            let wanted = field.ty.base().without_typmod();
            // Integers of different widths compare as they are.
            let is_alike =
                (item.ty.base().is_integer() && wanted.is_integer()) || item.ty.base().is(&wanted);
            converted.push(if is_alike {
                item
            } else if can_coerce(&item.ty, &wanted, Coercion::Implicit)
                && (!wanted.is(&Type::FLOAT4) || item.is_exact_as_real(context)?)
            {
                item.coerce_to_compare(&wanted, context)?
            } else {
                bail!(
                    DATATYPE_MISMATCH,
                    "cannot compare dissimilar column types {} and {}",
                    field.ty,
                    item.ty
                )
            });
        }
        Ok(Self::new(ExprKind::Row(converted), ty.base().clone()))
    }

    /// Whether a cast to `real` is sure not to round this. An operator would compare the two as `double precision`.
    fn is_exact_as_real(&self, context: &dyn Context) -> Result<bool> {
        if self.ty.is_unknown() || self.ty.base().is(&Type::INT2) {
            return Ok(true);
        }
        let cast = |expr: Self, ty: &Type| expr.coerce(ty, Coercion::Implicit, context);
        let mut direct = cast(self.clone(), &Type::FLOAT8)?;
        let mut rounded = cast(cast(self.clone(), &Type::FLOAT4)?, &Type::FLOAT8)?;
        direct.fold_constants(context);
        rounded.fold_constants(context);
        Ok(direct.as_constant().is_some() && direct.as_constant() == rounded.as_constant())
    }

    /// Converts all to their [`common_type`].
    pub fn unify(
        items: Vec<Expr>,
        construct: &str,
        context: &dyn Context,
    ) -> Result<(Vec<Expr>, Type)> {
        let mut ty = common_type(items.iter().map(|item| &item.ty), construct)?;
        // Anonymous rows of different shapes are all just records, and each keeps its own fields.
        if ty.is(&Type::RECORD)
            && items
                .iter()
                .any(|item| item.ty.is_record() && item.ty != ty)
        {
            ty = Type::RECORD;
        }
        if let Some(plain) = ty.as_plain_record_for(items.iter().map(|item| &item.ty)) {
            ty = plain;
        }
        let items = items
            .into_iter()
            .map(|item| item.coerce(&ty, Coercion::Implicit, context));
        Ok((items.collect::<Result<_>>()?, ty))
    }
}

impl Type {
    /// If this is an anonymous row, or an array of them, and one of `types` has fields of other types: the same type with
    /// its fields left open, which any row fits unchanged.
    pub fn as_plain_record_for<'a>(
        &self,
        mut types: impl Iterator<Item = &'a Type>,
    ) -> Option<Type> {
        let row_of = |ty: &Type| ty.element().unwrap_or_else(|| ty.clone());
        let own = row_of(self);
        if !own.is(&Type::RECORD)
            || types.all(|ty| ty.is_unknown() || row_of(ty).has_field_types_of(&own))
        {
            return None;
        }
        if self.is_array() {
            Type::RECORD.array().ok()
        } else {
            Some(Type::RECORD)
        }
    }

    /// For two anonymous rows: this one with its fields so widened that the other's values fit too, unchanged. `None` if
    /// some field would need a conversion.
    pub fn widened_to_hold(&self, other: &Type) -> Option<Type> {
        let (own, others) = (self.fields()?, other.fields()?);
        if !self.is(&Type::RECORD) || !other.is(&Type::RECORD) || own.len() != others.len() {
            return None;
        }
        let is_string = |ty: &Type| ty.is(&Type::TEXT) || ty.is(&Type::VARCHAR);
        let mut fields = Vec::with_capacity(own.len());
        for (field, other) in own.iter().zip(others) {
            let (left, right) = (&field.ty, &other.ty);
            let ty = if left == right {
                left.clone()
            } else if left.without_typmod() == right.without_typmod() {
                left.without_typmod()
            } else if is_string(left) && is_string(right) {
                Type::TEXT
            } else if left.is_integer() && right.is_integer() {
                common_type([left, right], "UNION").ok()?
            } else {
                return None;
            };
            fields.push(Field::new(&field.name, ty));
        }
        Some(Type::new_record(fields))
    }

    /// Whether this is an anonymous row that only an assignment, which may round, fits into a composite type.
    fn needs_assignment_to_fit(&self, composite: &Type) -> bool {
        let (Some(own), Some(wanted)) = (self.fields(), composite.fields()) else {
            return false;
        };
        let is_unfit = |(own, wanted): (&Field, &Field)| {
            !can_coerce(&own.ty, &wanted.ty, Coercion::Implicit)
                || own.ty.needs_assignment_to_fit(&wanted.ty)
        };
        self.is(&Type::RECORD)
            && !composite.is(&Type::RECORD)
            && own.iter().zip(wanted).any(is_unfit)
    }

    fn has_field_types_of(&self, other: &Type) -> bool {
        match (self.fields(), other.fields()) {
            (Some(own), Some(others)) => own
                .iter()
                .map(|it| &it.ty)
                .eq(others.iter().map(|it| &it.ty)),
            (own, others) => own.is_none() && others.is_none(),
        }
    }
}
