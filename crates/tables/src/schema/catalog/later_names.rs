//! Built-in names that were free in an earlier release.
//!
//! `pg_catalog` comes first in the search path, so a new built-in would hide the type or function that an application has
//! made under its name. The one that had the name first keeps it. A release that adds a built-in adds its name here.

use siding_store::ColumnId;

use super::stored::{self, Cells};
use super::{Catalog, Definition, Oid};

const TYPES: &str = "macaddr8 money point regdictionary tsquery tsvector xml";
const FUNCTIONS: &str = "aclexplode array_to_tsvector float8mul float8pl int4pl int8pl json_to_tsvector jsonb_to_tsvector \
    numeric_add numeric_mul numnode pg_available_extensions pg_relation_is_updatable phraseto_tsquery plainto_tsquery point \
    setweight strip to_tsquery to_tsvector ts_delete ts_filter ts_headline ts_match_qv ts_match_vq ts_rank ts_rank_cd \
    tsquery_and tsquery_not tsquery_or tsquery_phrase tsvector_concat tsvector_to_array websearch_to_tsquery xpath xpath_exists";

/// Whether this is the name of a built-in type that an earlier release lacked.
pub fn is_later_type(name: &str) -> bool {
    TYPES.split(' ').any(|later| later == name)
}

fn has_later_name(definition: &Definition) -> bool {
    let name = definition.heading().name;
    match definition {
        Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_) => {
            is_later_type(name)
        }
        Definition::Function(_) => FUNCTIONS.split(' ').any(|later| later == name),
        _ => false,
    }
}

/// The cell whose meaning depends on the built-in names that its writer knew.
fn telling_cell(definition: &Definition) -> Option<ColumnId> {
    match definition {
        Definition::View(_) => Some(stored::VIEW_QUERY),
        Definition::Table(table) if table.materialized.is_some() => Some(stored::KIND),
        _ => has_later_name(definition).then_some(stored::NAME),
    }
}

/// Adds to a definition's changed `cells` that the built-in was there first, if they give it such a name or a query.
pub(crate) fn note_builtin_namesake(definition: &Definition, cells: &mut Cells) {
    if telling_cell(definition).is_some_and(|it| cells.contains_key(&it)) {
        cells.insert(stored::FOLLOWS_BUILTIN, vec![1]);
    }
}

impl Catalog {
    /// That cell of an object, unless it is known to have been written with all of today's names.
    pub(crate) fn cell_of_unknown_release(&self, oid: Oid) -> Option<ColumnId> {
        let object = self.objects.get(oid)?;
        telling_cell(self.objects.any(oid)?)
            .filter(|_| !object.cells.contains_key(&stored::FOLLOWS_BUILTIN))
    }

    /// Whether this type or function of a user's comes before the built-in one of its name.
    pub fn precedes_builtin(&self, oid: Oid) -> bool {
        let object = self.objects.get(oid);
        self.objects.any(oid).is_some_and(has_later_name)
            && object.is_some_and(|it| !it.cells.contains_key(&stored::FOLLOWS_BUILTIN))
    }
}
