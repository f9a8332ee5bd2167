//! Which definitions the rows of an urgent transaction must not pass: all but those that are shown not to matter to their table.
//! Dropped ones count too, since a node that lacks the drop still enforces them.

use siding_store::RowKey;
use siding_values::Type;

use crate::schema::catalog::{Catalog, Definition, Oid, Table};
use crate::schema::rights::Subject;
use crate::schema::rights::stored::subject_in;

/// Whether some version of the object `oid` may decide how the rows of `table` are read, or which of them are allowed.
pub(super) fn may_govern(catalog: &Catalog, oid: Oid, table: &Table) -> bool {
    let refers_to_table = |definition: &Definition| match definition {
        Definition::Constraint(it) => it.foreign_key().is_some_and(|key| key.parent == table.oid),
        _ => false,
    };
    // Types and functions can use each other, so one of them stands for all.
    let uses_own_code = || {
        let mut types = table.columns.iter().map(|column| column.data_type.oid());
        table.layout.calls_functions() || types.any(|oid| Type::from_oid(oid).is_none())
    };
    let has_policy = || catalog.policies().any(|it| it.table == table.oid);
    let Some(definition) = catalog.objects.any(oid) else {
        return true;
    };
    match definition {
        Definition::Table(_) if oid == table.oid => true,
        // The drop of a child table sets its parents free.
        Definition::Table(_) => {
            let mut keys = catalog.objects.all().filter(|it| refers_to_table(it));
            catalog.table(oid).is_none() && keys.any(|key| key.heading().parent == oid)
        }
        Definition::Column(column) => column.table == table.oid,
        Definition::Index(index) => index.table == table.oid && index.forbids_collisions(),
        Definition::Constraint(it) => it.table == table.oid || refers_to_table(definition),
        Definition::Enum(_) | Definition::Domain(_) | Definition::Composite(_) => uses_own_code(),
        Definition::Policy(policy) => policy.table == table.oid,
        // A policy may use these.
        Definition::Function(_) => uses_own_code() || has_policy(),
        Definition::View(_) => has_policy(),
        Definition::Schema(_) => oid == table.schema,
        Definition::Extension(_) | Definition::Collation(_) => true,
        // These act only where a statement runs.
        Definition::Trigger(_)
        | Definition::Sequence(_)
        | Definition::Comment(_)
        | Definition::Setting(_) => false,
    }
}

/// Whether a row of the schema has rights that may keep somebody from the rows of `table`.
pub(super) fn may_limit_readers(catalog: &Catalog, row: RowKey, table: &Table) -> bool {
    let Some(Subject::Object(oid)) = subject_in(row) else {
        return subject_in(row).is_some();
    };
    // Only a view or a definer can show rows that the table's own privileges do not.
    match catalog.objects.any(oid) {
        None | Some(Definition::View(_)) => true,
        Some(Definition::Function(function)) => function.routine.security_definer,
        Some(_) => oid == table.oid || oid == table.schema,
    }
}
