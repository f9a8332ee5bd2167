//! What the polymorphic types of a signature stand for in one call.
//!
//! All of `anyelement` and its family must be one type. Those of `anycompatible` need only have a common type.

use crate::{Field, Result, Type, common_type, error, oid};

#[derive(Default)]
pub(super) struct Bindings {
    element: Option<Type>,
    array: Option<Type>,
    range: Option<Type>,
    compatible: Option<Type>,
}

/// Fills `slot`, unless it holds another type.
fn agree(slot: &mut Option<Type>, ty: &Type) -> Option<()> {
    let known = slot.get_or_insert_with(|| ty.without_typmod());
    known.is(ty).then(|| open_for(known, ty))
}

/// Makes an anonymous row, or an array of them, plain `record` if `other` has other fields, which would be forced into its own.
fn open_for(ty: &mut Type, other: &Type) {
    if other.is_unknown() || other == ty {
        return;
    }
    if ty.is(&Type::RECORD) {
        *ty = Type::RECORD;
    } else if let Some(plain) = Type::from_oid(oid::RECORD_ARRAY).filter(|plain| ty.is(plain)) {
        *ty = plain;
    }
}

impl Bindings {
    /// From pairs of a declared and an actual type. `None` if they contradict each other.
    pub fn infer<'a>(pairs: impl Iterator<Item = (&'a Type, &'a Type)>) -> Option<Self> {
        let mut bindings = Self::default();
        let (mut compatibles, mut needs_enum, mut needs_scalar) = (Vec::new(), false, false);
        for (declared, actual) in pairs.filter(|(declared, _)| declared.is_polymorphic()) {
            needs_enum |= declared.is(&Type::ANYENUM);
            needs_scalar |= declared.is(&Type::ANYNONARRAY);
            match declared.oid() {
                oid::ANYCOMPATIBLEARRAY if !actual.is_unknown() => {
                    compatibles.push(actual.element()?)
                }
                oid::ANYCOMPATIBLE | oid::ANYCOMPATIBLEARRAY => compatibles.push(actual.clone()),
                _ if actual.is_unknown() => {}
                oid::ANYRANGE => agree(&mut bindings.range, actual.base())
                    .and(agree(&mut bindings.element, &actual.subtype()?))?,
                oid::ANYARRAY => agree(&mut bindings.array, actual.base())
                    .and(agree(&mut bindings.element, &actual.element()?))?,
                _ => agree(&mut bindings.element, actual)?,
            }
        }
        if !compatibles.is_empty() {
            let mut common = common_type(&compatibles, "argument").ok()?.without_typmod();
            for ty in &compatibles {
                open_for(&mut common, ty);
            }
            bindings.compatible = Some(common);
        }
        if let (Some(array), Some(element)) = (&mut bindings.array, &bindings.element)
            && *element == Type::RECORD
        {
            *array = element.array().ok()?;
        }
        let element = bindings.element.as_ref();
        let allowed = (!needs_enum || element.is_some_and(|ty| ty.as_enum().is_some()))
            && (!needs_scalar || element.is_none_or(|ty| ty.element().is_none()));
        allowed.then_some(bindings)
    }

    /// The actual type that a declared one stands for.
    pub fn apply(&self, declared: &Type) -> Result<Type> {
        let known = |ty: &Option<Type>| {
            let unknown = || {
                error!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            };
            ty.clone().ok_or_else(unknown)
        };
        let array_of = |element: Type| match element.is_array() {
            true => Err(error!(
                UNDEFINED_OBJECT,
                "could not find array type for data type {element}"
            )),
            false => element.array(),
        };
        match (declared.oid(), declared.fields()) {
            (oid::ANYELEMENT | oid::ANYNONARRAY | oid::ANYENUM, _) => known(&self.element),
            (oid::ANYARRAY, _) => self
                .array
                .clone()
                .map_or_else(|| array_of(known(&self.element)?), Ok),
            (oid::ANYRANGE, _) => known(&self.range),
            (oid::ANYCOMPATIBLE, _) => known(&self.compatible),
            (oid::ANYCOMPATIBLEARRAY, _) => array_of(known(&self.compatible)?),
            (oid::RECORD, Some(fields)) => {
                let fields = fields
                    .iter()
                    .map(|field| Ok(Field::new(&field.name, self.apply(&field.ty)?)));
                fields.collect::<Result<_>>().map(Type::new_record)
            }
            _ => Ok(declared.clone()),
        }
    }
}
