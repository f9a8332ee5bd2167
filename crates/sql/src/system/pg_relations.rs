//! The catalogs that describe relations and their parts.

use crate::roles::kind_of;
use siding_tables::catalog::{
    Constraint, ConstraintKind, Deferral, Index, IndexKey, KeySource, Materialized,
    ReferentialAction, Relation, ReplicaIdentity, Timing, Trigger, View,
};
use siding_tables::rights::{Kind, Place, Subject, Topic};
use siding_tables::{Oid, Table};
use siding_values::{Type, Value};

use super::declaration::{Rows, array_or_null, options, row, set};
use super::pg_objects::{HEAP, access_method, collation_of};
use super::pg_types::{Layout, operator_class};
use super::relations::{Attribute, Listed, Origin};
use super::{Reader, pg_routines};

/// What a `pg_node_tree` column holds in place of PostgreSQL's serialised tree: which expression of which object it
/// is. `pg_get_expr` looks the object up, so the text follows the caller's search path while the rows can be shared.
pub fn node_tree(part: &str, object: Oid) -> String {
    format!("{{{part} {object}}}")
}

/// The OID of the rule that PostgreSQL would have for a view. The catalog leaves this one free.
pub fn rule_oid(view: Oid) -> Oid {
    view + 1
}

/// Likewise, that of the constraint that a constraint trigger would have.
fn trigger_constraint_oid(trigger: &Trigger) -> Oid {
    trigger.oid + 1
}

/// Column numbers, for positions in a table.
pub fn numbers<'a>(table: &'a Table, positions: &'a [usize]) -> impl Iterator<Item = i16> + 'a {
    positions
        .iter()
        .map(|position| table.columns[*position].number)
}

/// The positions of the columns that a constraint is about.
pub fn constrained_columns(table: &Table, constraint: &Constraint) -> Vec<usize> {
    match &constraint.kind {
        ConstraintKind::PrimaryKey { index }
        | ConstraintKind::Unique { index }
        | ConstraintKind::Exclusion { index } => table
            .index(*index)
            .iter()
            .flat_map(|index| &index.keys)
            .filter_map(IndexKey::position)
            .collect(),
        ConstraintKind::ForeignKey(key) => key.columns.clone(),
        ConstraintKind::Check(check) => check.bound.columns(),
    }
}

impl Reader<'_> {
    pub(super) fn pg_class(&self, rows: &mut Rows) {
        for relation in self.relations() {
            row!(rows,
                oid: relation.oid, relname: relation.name, relnamespace: relation.schema, relkind: relation.kind,
                reltype: relation.row_type().unwrap_or(0),
                relam: if matches!(relation.kind, 'r' | 'm') { HEAP } else { 0 },
                relfilenode: if matches!(relation.kind, 'v' | 'c') { 0 } else { relation.oid },
                relpersistence: self.persistence(&relation),
                relnatts: self.attributes(&relation).last().map_or(0, |last| last.number),
                relhasrules: matches!(relation.kind, 'v' | 'm'), relhastriggers: self.has_triggers(&relation),
            );
            let (owned, kind) = match relation.origin {
                Origin::Composite(composite) => (composite.oid, Kind::Table),
                Origin::User(found) => (relation.oid, kind_of(found)),
                Origin::System(_) => (relation.oid, Kind::Table),
            };
            let is_on = |topic| {
                self.rights
                    .is_restricted(Subject::Object(relation.oid), &topic)
            };
            set!(rows,
                relowner: self.owner(owned), relacl: self.acl(relation.oid, Place::Whole, kind),
                relrowsecurity: is_on(Topic::RowSecurity), relforcerowsecurity: is_on(Topic::ForcedRowSecurity),
            );
            match relation.origin {
                Origin::User(Relation::Table(table)) => {
                    let checks = table
                        .constraints
                        .iter()
                        .filter(|found| matches!(found.kind, ConstraintKind::Check(_)));
                    // A restore would fill it with what the superuser can read.
                    let is_filled = |view: &Materialized| {
                        view.populated && !self.is_dumped_without_owner(table.oid)
                    };
                    set!(rows,
                        relhasindex: !table.indexes.is_empty(), relchecks: checks.count(),
                        relreplident: replica_identity_letter(table.advice.replica_identity),
                        reloptions: options(&table.options),
                        relispopulated: table.materialized.as_ref().is_none_or(is_filled),
                    );
                }
                Origin::User(Relation::Index(index)) => {
                    set!(rows,
                        relam: access_method(&index.method), reloptions: options(&index.options), reltuples: 0.0f32,
                    );
                }
                Origin::User(Relation::View(view)) => {
                    let mut view = View::clone(view);
                    if self.is_dumped_without_owner(view.oid) {
                        crate::ddl::lend_nothing(&mut view);
                    }
                    set!(rows, reloptions: options(&view.options))
                }
                Origin::User(Relation::Sequence(_)) => set!(rows, relpages: 1, reltuples: 1.0f32),
                Origin::System(_) | Origin::Composite(_) => {}
            }
        }
    }

    fn persistence(&self, relation: &Listed) -> char {
        let table = self
            .catalog
            .index(relation.oid)
            .map_or(relation.oid, |index| index.table);
        match self.catalog.table(table) {
            _ if relation.is_temporary() => 't',
            Some(table) if table.advice.unlogged => 'u',
            _ => 'p',
        }
    }

    /// PostgreSQL enforces foreign keys by triggers, so tools look for foreign keys only where this is true.
    pub(super) fn has_triggers(&self, relation: &Listed) -> bool {
        !self.catalog.triggers(relation.oid).is_empty()
            || !self.catalog.references_to(relation.oid).is_empty()
            || relation
                .table()
                .is_some_and(|table| table.foreign_keys().next().is_some())
    }

    pub(super) fn pg_attribute(&self, rows: &mut Rows) {
        for relation in self.relations() {
            let mut next = 1;
            for attribute in self.attributes(&relation) {
                // `pg_dump` counts on there being a row for each number.
                for dropped in next..attribute.number {
                    row!(rows,
                        attrelid: relation.oid, attnum: dropped,
                        attname: format!("........pg.dropped.{dropped}........"),
                        attisdropped: true, attstattarget: 0, attlen: -1, atttypmod: -1, attalign: 'i', attstorage: 'x',
                    );
                }
                next = attribute.number.saturating_add(1);
                add_attribute(rows, &relation, &attribute);
                let acl = self.acl(relation.oid, attribute.place(), Kind::Table);
                set!(rows, attcollation: self.collation_of(&attribute), attacl: acl);
            }
        }
    }

    fn collation_of(&self, attribute: &Attribute) -> Oid {
        let of_domain = || {
            self.domains()
                .find(|domain| domain.oid == attribute.ty.oid())?
                .collation
                .as_deref()
        };
        collation_of(
            &attribute.ty,
            attribute
                .column
                .and_then(|column| column.collation.as_deref())
                .or_else(of_domain),
        )
    }

    pub(super) fn pg_attrdef(&self, rows: &mut Rows) {
        for column in self.catalog.tables().flat_map(|table| &table.columns) {
            if column.default.is_some() || column.generated.is_some() {
                let adbin = node_tree("DEFAULT", column.oid);
                row!(rows, oid: column.oid, adrelid: column.table, adnum: column.number, adbin: adbin);
            }
        }
    }

    pub(super) fn pg_index(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            table
                .indexes
                .iter()
                .for_each(|index| add_index(rows, table, index));
        }
    }

    pub(super) fn pg_constraint(&self, rows: &mut Rows) {
        for table in self.catalog.tables() {
            table
                .constraints
                .iter()
                .for_each(|constraint| self.add_constraint(rows, table, constraint));
        }
        for trigger in self.triggers() {
            let Some((deferral, table)) = trigger.deferral.zip(self.catalog.table(trigger.table))
            else {
                continue;
            };
            row!(rows,
                oid: trigger_constraint_oid(trigger), conname: &trigger.name, connamespace: table.schema, contype: 't',
                conrelid: table.oid, condeferrable: deferral != Deferral::NotDeferrable,
                condeferred: deferral == Deferral::InitiallyDeferred,
            );
        }
        for domain in self.domains() {
            for check in &domain.checks {
                row!(rows,
                    oid: check.oid, conname: &check.name, connamespace: domain.schema, contype: 'c',
                    convalidated: check.validated, contypid: domain.oid, conbin: node_tree("CHECK", check.oid),
                    confupdtype: ' ', confdeltype: ' ', confmatchtype: ' ',
                );
            }
        }
    }

    fn add_constraint(&self, rows: &mut Rows, table: &Table, constraint: &Constraint) {
        row!(rows,
            oid: constraint.oid, conname: &constraint.name, connamespace: table.schema, conrelid: table.oid,
            condeferrable: constraint.deferral != Deferral::NotDeferrable,
            condeferred: constraint.deferral == Deferral::InitiallyDeferred, convalidated: constraint.validated,
            conkey: array_or_null(numbers(table, &constrained_columns(table, constraint))), connoinherit: true,
            confupdtype: ' ', confdeltype: ' ', confmatchtype: ' ',
        );
        match &constraint.kind {
            ConstraintKind::PrimaryKey { index } => set!(rows, contype: 'p', conindid: *index),
            ConstraintKind::Unique { index } => set!(rows, contype: 'u', conindid: *index),
            ConstraintKind::Exclusion { index } => set!(rows, contype: 'x', conindid: *index),
            ConstraintKind::Check(_) => {
                set!(rows, contype: 'c', conbin: node_tree("CHECK", constraint.oid), connoinherit: false);
            }
            ConstraintKind::ForeignKey(key) => {
                let parent = self.catalog.table(key.parent);
                let equals = key
                    .columns
                    .iter()
                    .map(|column| pg_routines::equality(&table.columns[*column].data_type));
                let equals = Value::array(equals);
                set!(rows,
                    contype: 'f', conindid: key.parent_index, confrelid: key.parent,
                    confkey: parent.map(|parent| Value::array(numbers(parent, &key.parent_columns))),
                    confupdtype: action_letter(key.on_update), confdeltype: action_letter(key.on_delete),
                    confmatchtype: if key.match_full { 'f' } else { 's' },
                    confdelsetcols: array_or_null(numbers(table, &key.on_delete_columns)),
                    conpfeqop: equals.clone(), conppeqop: equals.clone(), conffeqop: equals,
                );
            }
        }
    }

    pub(super) fn triggers(&self) -> impl Iterator<Item = &Trigger> {
        self.catalog
            .relations()
            .flat_map(|relation| self.catalog.triggers(relation.oid()))
            .map(|trigger| &**trigger)
    }

    pub(super) fn pg_trigger(&self, rows: &mut Rows) {
        for trigger in self.triggers() {
            let events = trigger.events;
            let bits = [
                trigger.for_each_row,
                trigger.timing == Timing::Before,
                events.insert,
                events.delete,
                events.update,
                events.truncate,
                trigger.timing == Timing::InsteadOf,
            ];
            let table = self.catalog.table(trigger.table);
            row!(rows,
                oid: trigger.oid, tgrelid: trigger.table, tgname: &trigger.name, tgfoid: trigger.function,
                tgtype: (0..).zip(bits).map(|(place, bit)| i32::from(bit) << place).sum::<i32>(),
                tgenabled: ['D', 'O', 'R', 'A'][trigger.enabled as usize],
                tgdeferrable: trigger.deferral.is_some_and(|deferral| deferral != Deferral::NotDeferrable),
                tginitdeferred: trigger.deferral == Some(Deferral::InitiallyDeferred),
                tgattr: Value::vector(table.into_iter().flat_map(|table| numbers(table, &trigger.columns))),
                tgconstraint: trigger.deferral.map_or(0, |_| trigger_constraint_oid(trigger)),
                tgnargs: trigger.arguments.len(),
                tgargs: trigger.arguments.iter().flat_map(|argument| argument.bytes().chain([0])).collect::<Vec<u8>>(),
                tgqual: trigger.condition.as_ref().map(|_| node_tree("WHEN", trigger.oid)),
                tgoldtable: trigger.old_table.as_ref(), tgnewtable: trigger.new_table.as_ref(),
            );
        }
    }

    pub(super) fn pg_sequence(&self, rows: &mut Rows) {
        for sequence in self.catalog.sequences() {
            row!(rows,
                seqrelid: sequence.oid, seqtypid: sequence.data_type.oid(), seqstart: sequence.start,
                seqincrement: sequence.increment, seqmax: sequence.maximum, seqmin: sequence.minimum,
                seqcache: sequence.cache, seqcycle: sequence.cycle,
            );
        }
    }

    pub(super) fn pg_rewrite(&self, rows: &mut Rows) {
        for (view, _) in self.catalog.queries() {
            row!(rows, oid: rule_oid(view), ev_class: view, ev_qual: "<>", ev_action: node_tree("QUERY", view));
        }
    }
}

fn add_attribute(rows: &mut Rows, relation: &Listed, attribute: &Attribute) {
    let (ty, layout) = (&attribute.ty, Layout::of(&attribute.ty));
    row!(rows,
        attrelid: relation.oid, attname: &attribute.name, attnum: attribute.number, atttypid: ty.oid(),
        atttypmod: ty.typmod(), attlen: ty.length(), attndims: i32::from(ty.is_array()), attbyval: layout.by_value,
        attalign: layout.alignment, attstorage: layout.storage, attnotnull: relation.kind == 'S',
    );
    if let Some(column) = attribute.column {
        set!(rows,
            attnotnull: column.not_null, atthasdef: column.default.is_some() || column.generated.is_some(),
            attidentity: column.identity.map_or("", |identity| if identity.always { "a" } else { "d" }),
            attstattarget: column.advice.statistics.unwrap_or(-1), attoptions: options(&column.advice.options),
            attstorage: column.advice.storage.unwrap_or(layout.storage),
            attcompression: String::from_iter(column.advice.compression),
            attgenerated: if column.generated.is_some() { "s" } else { "" },
        );
    }
}

fn key_type<'a>(table: &'a Table, key: &'a IndexKey) -> &'a Type {
    match &key.source {
        KeySource::Column(position) => &table.columns[*position].data_type,
        KeySource::Expression(_, ty) => ty,
    }
}

fn add_index(rows: &mut Rows, table: &Table, index: &Index) {
    let constraint = table.constraint_of(index.oid);
    let keys = || index.keys.iter();
    let key_numbers = keys().map(|key| {
        key.position()
            .map_or(0, |position| table.columns[position].number)
    });
    let collations = keys().map(|key| {
        let columns = match &key.source {
            KeySource::Column(position) => vec![*position],
            KeySource::Expression(expression, _) => expression.bound.columns(),
        };
        let of_column = || {
            columns
                .iter()
                .find_map(|position| table.columns[*position].collation.as_deref())
        };
        collation_of(
            key_type(table, key),
            key.collation.as_deref().or_else(of_column),
        )
    });
    row!(rows,
        indexrelid: index.oid, indrelid: table.oid, indnatts: index.keys.len() + index.include.len(),
        indnkeyatts: index.keys.len(), indisunique: index.unique, indnullsnotdistinct: index.nulls_not_distinct,
        indisprimary: constraint.is_some_and(|owner| matches!(owner.kind, ConstraintKind::PrimaryKey { .. })),
        indimmediate: constraint.is_none_or(|owner| owner.deferral == Deferral::NotDeferrable),
        indisexclusion: index.is_exclusion(),
        indisclustered: table.advice.clustered == Some(index.oid),
        indisreplident: table.advice.replica_identity == ReplicaIdentity::Index(index.oid),
        indkey: Value::vector(key_numbers.chain(numbers(table, &index.include))),
        indcollation: Value::vector(collations),
        indclass: Value::vector(keys().map(|key| operator_class(key_type(table, key), key.operator_class.as_deref()))),
        indoption: Value::vector(keys().map(|key| i32::from(key.descending) | i32::from(key.nulls_first) << 1)),
        indexprs: keys().any(|key| key.position().is_none()).then(|| node_tree("KEYS", index.oid)),
        indpred: index.predicate.as_ref().map(|_| node_tree("PREDICATE", index.oid)),
    );
}

fn replica_identity_letter(identity: ReplicaIdentity) -> char {
    match identity {
        ReplicaIdentity::PrimaryKey => 'd',
        ReplicaIdentity::Nothing => 'n',
        ReplicaIdentity::Full => 'f',
        ReplicaIdentity::Index(_) => 'i',
    }
}

fn action_letter(action: ReferentialAction) -> char {
    match action {
        ReferentialAction::NoAction => 'a',
        ReferentialAction::Restrict => 'r',
        ReferentialAction::Cascade => 'c',
        ReferentialAction::SetNull => 'n',
        ReferentialAction::SetDefault => 'd',
    }
}
