//! Finding the stored definitions that cannot be decoded.
//!
//! A merge cannot fail, so the catalog does without them. `siding.check()` lists them, and an upgrade that meets one stops.
//! No statement uses a table that has such a part, since it would leave out a column, or pass over a constraint or a trigger.

use siding_store::Snapshot;
use siding_values::format_4::decode_either;
use siding_values::{Error, Result, SqlState};

use super::stored::{self, Cells, DEFINITIONS, FIRST_CONVERSION, FIRST_MEMBER, KIND, NAME};
use super::{Catalog, Definition, DomainCheck, EnumLabel, ObjectKind, Oid, identity};
use crate::schema::type_history::Conversion;

/// A sentence about each.
pub(crate) fn unreadable_definitions(snapshot: &Snapshot) -> siding_store::Result<Vec<String>> {
    let mut found = Vec::new();
    for row in snapshot.rows(DEFINITIONS).documents() {
        let (key, document) = row?;
        let (oid, cells) = (key.row.0 as Oid, stored::cells_of(&document));
        if !is_readable(stored::decode(oid, &cells).as_ref(), &cells) {
            found.push(complaint(oid, &cells));
        }
    }
    Ok(found)
}

impl Catalog {
    /// Fails if a table has a column whose definition cannot be decoded, or for a write any such part.
    pub fn require_readable(&self, table: Oid, is_write: bool) -> Result<()> {
        for (oid, part) in self.objects.unreadable() {
            let matters = match stored::owner(&part.cells) {
                Some((owner, is_column)) => owner == table && (is_column || is_write),
                None => self.may_be_part_of(table, (oid, &part.cells), is_write),
            };
            if matters {
                let error = Error::new(SqlState::DATA_CORRUPTED, complaint(oid, &part.cells));
                return Err(error.with_hint("The table's values are kept. Restore a backup to read them, or drop the table."));
            }
        }
        Ok(())
    }

    /// The same for a definition that does not even say whose part it is. A column's OID may tell. Otherwise it can be any table's.
    fn may_be_part_of(&self, table: Oid, (oid, cells): (Oid, &Cells), is_write: bool) -> bool {
        /// How often a column of one name is taken to have been added to one table.
        const GENERATIONS: u32 = 16;
        if identity::is_temporary(table) {
            return false;
        }
        match cells.get(&KIND).map(Vec::as_slice) {
            Some([2]) => {
                let name: String = stored::field(cells, NAME).unwrap_or_default();
                let is_owner = |table| {
                    (0..GENERATIONS)
                        .any(|it| identity::oid(ObjectKind::Column, table, &name, it) == oid)
                };
                let owner = self.objects.tables().find(|it| is_owner(it.oid));
                owner.is_none_or(|it| it.oid == table)
            }
            Some([3..=5]) => is_write,
            _ => false,
        }
    }
}

fn complaint(oid: Oid, cells: &Cells) -> String {
    let name: String = stored::field(cells, NAME).unwrap_or_default();
    format!("the definition of {name:?} (OID {oid}) cannot be read")
}

/// Whether `decoded` has all that its cells say.
pub(super) fn is_readable(decoded: Option<&Definition>, cells: &Cells) -> bool {
    let from = |first| cells.range(first..).map(|(_, bytes)| &bytes[..]);
    match decoded {
        // A change of the schema `public` has no kind, since nobody created that.
        None => !cells.contains_key(&KIND),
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
