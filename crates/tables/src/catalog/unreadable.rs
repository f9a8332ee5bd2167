//! Finding the stored definitions that cannot be decoded.
//!
//! A merge cannot fail, so the catalog does without them. `siding.check()` lists them, and an upgrade that meets one stops.

use siding_store::Snapshot;
use siding_values::format_4::decode_either;

use super::stored::{self, Cells, DEFINITIONS, FIRST_CONVERSION, FIRST_MEMBER, KIND, NAME};
use super::{Definition, DomainCheck, EnumLabel, Oid};
use crate::type_history::Conversion;

/// A sentence about each.
pub(crate) fn unreadable_definitions(snapshot: &Snapshot) -> siding_store::Result<Vec<String>> {
    let mut found = Vec::new();
    for row in snapshot.rows(DEFINITIONS).documents() {
        let (key, document) = row?;
        let (oid, cells) = (key.row.0 as Oid, stored::cells_of(&document));
        // A change of the schema `public` has no kind, since nobody created that.
        if cells.contains_key(&KIND) && !is_readable(oid, &cells) {
            let name: String = stored::field(&cells, NAME).unwrap_or_default();
            found.push(format!(
                "the definition of {name:?} (OID {oid}) cannot be read"
            ));
        }
    }
    Ok(found)
}

fn is_readable(oid: Oid, cells: &Cells) -> bool {
    let from = |first| cells.range(first..).map(|(_, bytes)| &bytes[..]);
    match stored::decode(oid, cells) {
        None => false,
        Some(Definition::Enum(_)) => {
            from(FIRST_MEMBER).all(|it| decode_either::<EnumLabel>(it).is_some())
        }
        Some(Definition::Domain(_)) => {
            from(FIRST_MEMBER).all(|it| it.is_empty() || decode_either::<DomainCheck>(it).is_some())
        }
        Some(Definition::Column(_)) => from(FIRST_CONVERSION).all(|it| {
            decode_either(it)
                .as_ref()
                .is_some_and(Conversion::is_well_formed)
        }),
        Some(_) => true,
    }
}
