//! Renaming the labels in a string that is cast to an enum, or to anything that holds one.
//!
//! `'(high,1)'::finding` is read with text in the place of every field and element, so that it does not matter
//! what the labels were, and the other fields stay as they were written.

use std::collections::BTreeSet;

use siding_values::{Field, NoSession, Type, TypeName, Value};

use super::{Change, may_mention};
use crate::schema::catalog::{Catalog, Oid, Relation, array_type_oid, row_type_oid};

impl Catalog {
    /// The type with this OID, or the row type of the relation that has it.
    pub(super) fn type_of_values(&self, oid: Oid) -> Option<Type> {
        let relation = self.relation_of_row_type(oid).unwrap_or(oid);
        let fields = match self.relation(relation) {
            Some(Relation::Table(table)) => {
                let columns = table.columns.iter();
                Vec::from_iter(columns.map(|it| Field::new(&it.name, it.data_type.clone())))
            }
            Some(Relation::View(view)) => {
                let columns = view.query.columns.iter();
                Vec::from_iter(columns.map(|(name, ty)| Field::new(name, ty.clone())))
            }
            _ => return self.data_type(oid),
        };
        Some(Type::new_composite(anonymous(relation), fields))
    }

    /// The enums within the types that a text may cast a string to, and those of these types that are row types.
    pub(super) fn label_holders(&self, sql: &str) -> BTreeSet<Oid> {
        let mut holders = BTreeSet::new();
        if !sql.contains('\'') {
            return holders;
        }
        for user_type in self.types().filter(|it| may_mention(sql, it.name())) {
            if let Some(data_type) = self.data_type(user_type.oid()) {
                holders.extend(enums_in(&data_type));
            }
        }
        for relation in self.relations().filter(|it| may_mention(sql, it.name())) {
            let enums = self.type_of_values(relation.oid()).map(|it| enums_in(&it));
            if let Some(enums) = enums.filter(|it| !it.is_empty()) {
                holders.insert(row_type_oid(relation.oid()));
                holders.extend(enums);
            }
        }
        holders
    }
}

/// A name for a type of which only the fields matter.
fn anonymous(relation: Oid) -> TypeName {
    let oid = row_type_oid(relation);
    TypeName {
        oid,
        array_oid: array_type_oid(oid),
        schema: String::new(),
        name: String::new(),
    }
}

fn enums_in(ty: &Type) -> Vec<Oid> {
    if let Some(element) = ty.element() {
        return enums_in(&element);
    }
    if let Some(fields) = ty.fields() {
        return fields.iter().flat_map(|it| enums_in(&it.ty)).collect();
    }
    Vec::from_iter(ty.base().as_enum().map(|it| it.name.oid))
}

/// `text`, which is a value of `ty` or an array of such, with the names that its labels have now.
/// `None` if that changes nothing, or it cannot be read.
pub(super) fn renamed(text: &str, ty: &Type, is_array: bool, changes: &[Change]) -> Option<String> {
    let rename = |part: &Value, ty: &Type| {
        let new = part.as_str().and_then(|it| renamed(it, ty, false, changes));
        new.map_or_else(|| part.clone(), Value::text)
    };
    let element = if is_array {
        Some(ty.clone())
    } else {
        ty.element()
    };
    let (shape, old, new);
    if let Some(element) = element {
        shape = Type::TEXT.array().ok()?;
        old = Value::from_text(text, &shape, &NoSession).ok()?;
        new = Value::from(old.as_array()?.map(|it| Ok(rename(it, &element))).ok()?);
    } else if let Some(fields) = ty.fields() {
        let texts = fields.iter().map(|it| Field::new(&it.name, Type::TEXT));
        shape = Type::new_composite(anonymous(0), texts.collect());
        old = Value::from_text(text, &shape, &NoSession).ok()?;
        let values = old.as_record()?.values.iter().zip(fields);
        let values = values.map(|(value, field)| rename(value, &field.ty));
        new = Value::record(shape.clone(), values.collect());
    } else {
        let change = changes.iter().find(|it| it.now.oid == ty.base().oid())?;
        return change.new_name_of(text);
    }
    (new != old).then(|| new.to_text(&shape, &NoSession))
}
