//! Built-in names that were free in an earlier release.
//!
//! `pg_catalog` comes first in the search path, so a new built-in would hide the type or function that an application has
//! made under its name. The one that had the name first keeps it. A release that adds a built-in adds its name here.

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

/// Adds to a definition's changed `cells` that the built-in was there first, if they give it such a name.
pub(crate) fn note_builtin_namesake(definition: &Definition, cells: &mut Cells) {
    if cells.contains_key(&stored::NAME) && has_later_name(definition) {
        cells.insert(stored::FOLLOWS_BUILTIN, vec![1]);
    }
}

impl Catalog {
    /// Whether this type or function of a user's comes before the built-in one of its name.
    pub fn precedes_builtin(&self, oid: Oid) -> bool {
        let object = self.objects.get(oid);
        self.objects.any(oid).is_some_and(has_later_name)
            && object.is_some_and(|it| !it.cells.contains_key(&stored::FOLLOWS_BUILTIN))
    }
}
