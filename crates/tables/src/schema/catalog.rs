//! The schema, as one immutable value for each of its versions.
//!
//! What is stored is a set of [`Definition`]s, which merge cell by cell and may therefore contradict each other: two
//! tables with one name, an index on a dropped column. A [`Catalog`] is a function of that set which never fails and
//! never contradicts itself (see `resolve`), so nodes that hold the same documents have the same catalog.

mod addition;
mod advice;
mod definition;
mod forks;
mod format_2;
pub(crate) mod identity;
mod kept;
pub(crate) mod later_names;
mod objects;
mod parts;
mod replication;
mod resolve;
mod spelling;
pub(crate) mod stored;
pub(crate) mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_values::{Expr, ExprKind, Type};

use self::objects::Objects;
use super::layout::Layout;
pub use advice::*;
pub use definition::*;
pub use identity::{ObjectKind, array_type_oid, is_temporary, is_users, row_type_oid};
pub use later_names::is_later_type;
pub(crate) use objects::Digest;
pub use parts::is_unfit;
pub use replication::{KeylessRule, Mode, NamedParent, NamedScope, Replication, ScopeOptions};
pub use spelling::{has_whole_name, mentions_column};

/// The schema `public`, which every database starts with.
pub const PUBLIC_SCHEMA: Oid = 2200;

/// The schema `pg_temp`. Whatever is in it belongs to one connection, and is neither stored nor replicated.
pub const TEMPORARY_SCHEMA: Oid = 16000;

/// One version of the schema. Lists are in the order of OIDs unless they say otherwise.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    version: u64,
    pub(crate) objects: Objects,
    /// Tables that differ from their definitions because of other objects, and so must always be resolved again.
    adjusted: BTreeSet<Oid>,
    schemas: BTreeMap<Oid, Arc<Schema>>,
    relations: BTreeMap<Oid, Relation>,
    types: BTreeMap<Oid, UserType>,
    data_types: BTreeMap<Oid, Type>,
    functions: BTreeMap<Oid, Arc<Function>>,
    extensions: Vec<Extension>,
    collations: Vec<Collation>,
    settings: Vec<Setting>,
    policies: BTreeMap<Oid, Arc<Policy>>,
    comments: BTreeMap<(Oid, i16), Arc<Comment>>,
    /// Of tables and views, in the order of their names.
    triggers: BTreeMap<Oid, Vec<Arc<Trigger>>>,
    /// The foreign keys that point to each table.
    references: BTreeMap<Oid, Vec<Arc<Constraint>>>,
    relation_names: Names<Oid>,
    type_names: Names<Oid>,
    function_names: Names<Vec<Arc<Function>>>,
    /// Where the tables' large values are, once a store has opened with this schema.
    pub(crate) blobs: Option<Arc<siding_store::Blobs>>,
}

/// By schema and name.
type Names<T> = BTreeMap<Oid, imbl::OrdMap<String, T>>;

/// Something in the namespace that tables are in.
#[derive(Clone, Debug)]
pub enum Relation {
    Table(Arc<Table>),
    Index(Arc<Index>),
    Sequence(Arc<Sequence>),
    View(Arc<View>),
}

/// A type that a user defined.
#[derive(Clone, Debug)]
pub enum UserType {
    Enum(Arc<Enum>),
    Domain(Arc<Domain>),
    Composite(Arc<Composite>),
}

/// A table with its parts. It dereferences to its [`TableDefinition`].
#[derive(Clone, Debug)]
pub struct Table {
    pub definition: TableDefinition,
    /// Without dropped columns, in the order of their numbers. A row is one value for each.
    pub columns: Vec<Column>,
    /// In the order in which they were created.
    pub indexes: Vec<Arc<Index>>,
    /// In the order of their names.
    pub constraints: Vec<Arc<Constraint>>,
    /// The foreign key of [`ScopeRule::Parent`]. It still decides the scopes after the constraint is dropped. While the
    /// parent or its unique index is gone too there is none, and the table takes no new rows.
    pub scope_key: Option<Arc<Constraint>>,
    /// In its place if the parents are of several tables: the key for each value of the type column.
    pub(crate) typed_keys: TypedKeys,
    /// See [`deciding_columns`](super::scopes::deciding_columns). A type column is the last.
    pub(crate) scope_columns: Vec<usize>,
    pub(crate) layout: Layout,
}

type TypedKeys = Vec<(String, Arc<Constraint>)>;

impl std::ops::Deref for Table {
    type Target = TableDefinition;

    fn deref(&self) -> &TableDefinition {
        &self.definition
    }
}

impl Table {
    /// The position of the column with this name.
    pub fn position(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }

    /// The position of the column with this OID.
    pub fn position_of(&self, column: Oid) -> Option<usize> {
        self.columns
            .iter()
            .position(|candidate| candidate.oid == column)
    }

    pub fn index(&self, oid: Oid) -> Option<&Arc<Index>> {
        self.indexes.iter().find(|index| index.oid == oid)
    }

    pub fn constraint(&self, oid: Oid) -> Option<&Arc<Constraint>> {
        self.constraints
            .iter()
            .find(|constraint| constraint.oid == oid)
    }

    /// The primary key or unique constraint that owns this index.
    pub fn constraint_of(&self, index: Oid) -> Option<&Arc<Constraint>> {
        self.constraints
            .iter()
            .find(|constraint| constraint.index() == Some(index))
    }

    /// The index of the primary key.
    pub fn primary_key(&self) -> Option<&Arc<Index>> {
        self.constraints
            .iter()
            .find_map(|constraint| match constraint.kind {
                ConstraintKind::PrimaryKey { index } => self.index(index),
                _ => None,
            })
    }

    /// Whether a column is part of the primary key, and the table has other columns too.
    pub fn is_mere_key(&self, position: usize) -> bool {
        self.primary_key().is_some_and(|key| {
            let is_part = key.keys.iter().any(|it| it.position() == Some(position));
            is_part && key.keys.len() < self.columns.len()
        })
    }

    pub fn foreign_keys(&self) -> impl Iterator<Item = (&Arc<Constraint>, &ForeignKey)> {
        self.constraints
            .iter()
            .filter_map(|constraint| Some((constraint, constraint.foreign_key()?)))
    }

    /// Whether each column of an earlier version of the table is still at its position. A merge takes no lock, so it can
    /// change a table under a running statement.
    pub(crate) fn extends(&self, earlier: &Table) -> bool {
        let oids = |table: &Table| Vec::from_iter(table.columns.iter().map(|column| column.oid));
        std::ptr::eq(self, earlier) || oids(self).starts_with(&oids(earlier))
    }

    /// Whether it has the mode `local`.
    #[inline]
    pub fn is_local(&self) -> bool {
        self.scope == ScopeRule::Local
    }

    /// Whether its rows can reach other nodes.
    pub fn is_replicated(&self) -> bool {
        !self.is_temporary() && !self.is_local()
    }

    /// False for a row that a node inserted before it heard that the table is local. That is only listed.
    #[inline]
    pub(crate) fn admits(&self, row: siding_store::RowId) -> bool {
        !self.is_local() || row.is_born_in(siding_store::ScopeId::LOCAL)
    }

    pub fn is_temporary(&self) -> bool {
        self.schema == TEMPORARY_SCHEMA
    }
}

impl Relation {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Table(table) => table.oid,
            Self::Index(index) => index.oid,
            Self::Sequence(sequence) => sequence.oid,
            Self::View(view) => view.oid,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::Index(index) => &index.name,
            Self::Sequence(sequence) => &sequence.name,
            Self::View(view) => &view.name,
        }
    }
}

impl UserType {
    pub fn oid(&self) -> Oid {
        match self {
            Self::Enum(definition) => definition.oid,
            Self::Domain(definition) => definition.oid,
            Self::Composite(definition) => definition.oid,
        }
    }

    pub fn schema(&self) -> Oid {
        match self {
            Self::Enum(definition) => definition.schema,
            Self::Domain(definition) => definition.schema,
            Self::Composite(definition) => definition.schema,
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Enum(definition) => &definition.name,
            Self::Domain(definition) => &definition.name,
            Self::Composite(definition) => &definition.name,
        }
    }
}

impl Catalog {
    /// Differs between any two catalogs of one process, so a plan is good for as long as this stays the same.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn digest(&self) -> Digest {
        self.objects.digest
    }

    /// What the digest would be with some cells of some definitions overwritten.
    pub(crate) fn digest_with<'a>(
        &self,
        changes: impl Iterator<Item = (Oid, &'a stored::Cells)>,
    ) -> Digest {
        let mut objects = self.objects.clone();
        for (oid, cells) in changes {
            objects.write(oid, cells);
        }
        objects.digest
    }

    /// With [`PUBLIC_SCHEMA`] unless it was dropped, and without [`TEMPORARY_SCHEMA`] and the system's schemas.
    pub fn schemas(&self) -> impl Iterator<Item = &Arc<Schema>> {
        self.schemas.values()
    }

    pub fn schema(&self, oid: Oid) -> Option<&Arc<Schema>> {
        self.schemas.get(&oid)
    }

    /// The name of a schema that objects are in.
    pub fn schema_name(&self, oid: Oid) -> &str {
        self.schema(oid).map_or("pg_temp", |schema| &schema.name)
    }

    /// The last name of a table, even a dropped one. It has its schema, unless that is `public`.
    pub fn listed_name(&self, oid: Oid) -> Option<String> {
        let Definition::Table(stored) = self.objects.any(oid)? else {
            return None;
        };
        let table = self.table(oid).map_or(stored, |table| &table.definition);
        Some(match self.objects.any(table.schema) {
            Some(Definition::Schema(schema)) if schema.name != "public" => {
                format!("{}.{}", schema.name, table.name)
            }
            _ => table.name.clone(),
        })
    }

    pub fn schema_named(&self, name: &str) -> Option<&Arc<Schema>> {
        self.schemas().find(|schema| schema.name == name)
    }

    pub fn relations(&self) -> impl Iterator<Item = &Relation> {
        self.relations.values()
    }

    pub fn relation(&self, oid: Oid) -> Option<&Relation> {
        self.relations.get(&oid)
    }

    pub fn relation_named(&self, schema: Oid, name: &str) -> Option<&Relation> {
        self.relation(*self.relation_names.get(&schema)?.get(name)?)
    }

    /// The schema that a relation is in. An index is in its table's.
    pub fn schema_of(&self, relation: &Relation) -> Oid {
        match relation {
            Relation::Table(table) => table.schema,
            Relation::Index(index) => self
                .table(index.table)
                .map_or(PUBLIC_SCHEMA, |table| table.schema),
            Relation::Sequence(sequence) => sequence.schema,
            Relation::View(view) => view.schema,
        }
    }

    /// The query of a view or of a materialized view.
    pub fn query(&self, relation: Oid) -> Option<&ViewQuery> {
        match self.relation(relation)? {
            Relation::View(view) => Some(&view.query),
            Relation::Table(table) => table
                .materialized
                .as_ref()
                .map(|materialized| &materialized.query),
            Relation::Index(_) | Relation::Sequence(_) => None,
        }
    }

    /// The views and materialized views, each with its query.
    pub fn queries(&self) -> impl Iterator<Item = (Oid, &ViewQuery)> {
        self.relations
            .keys()
            .filter_map(|&oid| Some((oid, self.query(oid)?)))
    }

    /// Whether an import has made this table or view of a table with partitions.
    pub fn was_partitioned(&self, relation: Oid) -> bool {
        let inner_parents = |table| self.table(table)?.partitioned.as_ref();
        match self.relation(relation) {
            Some(Relation::View(view)) => {
                let mut lists = view
                    .query
                    .depends_on
                    .iter()
                    .filter_map(|it| inner_parents(*it));
                lists.any(|names| names.contains(&view.name))
            }
            _ => inner_parents(relation).is_some(),
        }
    }

    pub fn types(&self) -> impl Iterator<Item = &UserType> {
        self.types.values()
    }

    pub fn user_type(&self, oid: Oid) -> Option<&UserType> {
        self.types.get(&oid)
    }

    /// The user's type with this OID, or the array of one, as the type of a value.
    pub fn data_type(&self, oid: Oid) -> Option<Type> {
        let array = || {
            self.data_types
                .get(&oid.checked_sub(array_type_oid(0))?)?
                .array()
                .ok()
        };
        self.data_types.get(&oid).cloned().or_else(array)
    }

    pub fn type_named(&self, schema: Oid, name: &str) -> Option<&UserType> {
        self.user_type(*self.type_names.get(&schema)?.get(name)?)
    }

    pub fn extensions(&self) -> impl Iterator<Item = &Extension> {
        self.extensions.iter()
    }

    /// The collations that users have created.
    pub fn collations(&self) -> impl Iterator<Item = &Collation> {
        self.collations.iter()
    }

    pub fn collation_named(&self, schema: Oid, name: &str) -> Option<&Collation> {
        self.collations()
            .find(|it| it.schema == schema && it.name == name)
    }

    /// What `ALTER DATABASE .. SET` has set.
    pub fn settings(&self) -> impl Iterator<Item = &Setting> {
        self.settings.iter()
    }

    pub fn functions(&self) -> impl Iterator<Item = &Arc<Function>> {
        self.functions.values()
    }

    pub fn function(&self, oid: Oid) -> Option<&Arc<Function>> {
        self.functions.get(&oid)
    }

    pub fn functions_named(&self, schema: Oid, name: &str) -> &[Arc<Function>] {
        self.function_names
            .get(&schema)
            .and_then(|names| names.get(name))
            .map_or(&[], Vec::as_slice)
    }

    /// Changes if a user's function that an expression may run is replaced or dropped. A function may
    /// run any other whose name is in its body.
    pub(crate) fn digest_of_functions(&self, expression: &Expr) -> u128 {
        let mut waiting = Vec::new();
        expression.walk(&mut |node| {
            if let ExprKind::Call { function, .. } = &node.kind {
                waiting.extend(self.function(function.oid));
            }
        });
        let mut bodies = BTreeMap::new();
        while let Some(function) = waiting.pop() {
            let body = &function.routine.body;
            if bodies.insert(function.oid, body).is_none() {
                let body = body.to_lowercase();
                let words =
                    BTreeSet::from_iter(body.split(|it: char| !it.is_alphanumeric() && it != '_'));
                waiting.extend(
                    self.functions()
                        .filter(|it| words.contains(&*it.name.to_lowercase())),
                );
            }
        }
        identity::stable_hash(&bodies)
    }

    /// The text of an enum's label, even if its type was dropped.
    pub(crate) fn label_ever(&self, oid: Oid) -> Option<&str> {
        self.objects.all().find_map(|definition| match definition {
            Definition::Enum(it) => Some(&*it.labels.iter().find(|label| label.oid == oid)?.name),
            _ => None,
        })
    }

    /// The triggers of a table or view, in the order in which they fire.
    pub fn triggers(&self, relation: Oid) -> &[Arc<Trigger>] {
        self.triggers.get(&relation).map_or(&[], Vec::as_slice)
    }

    /// Those of all tables.
    pub fn policies(&self) -> impl Iterator<Item = &Arc<Policy>> {
        self.policies.values()
    }

    /// In the order of their names.
    pub fn policies_of(&self, table: Oid) -> Vec<&Arc<Policy>> {
        let mut policies = Vec::from_iter(self.policies().filter(|it| it.table == table));
        policies.sort_by_key(|it| &it.name);
        policies
    }

    /// The foreign keys that point to a table, oldest first.
    pub fn references_to(&self, parent: Oid) -> &[Arc<Constraint>] {
        self.references.get(&parent).map_or(&[], Vec::as_slice)
    }

    /// The comments on objects that exist.
    pub fn comments(&self) -> impl Iterator<Item = &Arc<Comment>> {
        self.comments.values()
    }

    pub fn comment(&self, object: Oid, part: i16) -> Option<&str> {
        self.comments.get(&(object, part))?.text.as_deref()
    }

    /// Any object by its OID, parts of tables included.
    pub fn definition(&self, oid: Oid) -> Option<Definition> {
        // These can outlast their drops.
        if let Some(sequence) = self.sequence(oid) {
            return Some(Definition::Sequence(Sequence::clone(sequence)));
        }
        if let Some(extension) = self.extensions().find(|it| it.oid == oid) {
            return Some(Definition::Extension(extension.clone()));
        }
        if let Some(function) = self.function(oid) {
            return Some(Definition::Function(Function::clone(function)));
        }
        if let Some(user_type) = self.user_type(oid) {
            return Some(match user_type {
                UserType::Composite(it) => Definition::Composite(Composite::clone(it)),
                UserType::Enum(it) => Definition::Enum(Enum::clone(it)),
                UserType::Domain(it) => Definition::Domain(Domain::clone(it)),
            });
        }
        let heading = self.objects.live(oid)?.heading();
        let table = || self.table(heading.parent);
        Some(match heading.kind {
            ObjectKind::Schema => Definition::Schema(Schema::clone(self.schema(oid)?)),
            ObjectKind::Table => Definition::Table(self.table(oid)?.definition.clone()),
            ObjectKind::Column => {
                Definition::Column(table()?.columns[table()?.position_of(oid)?].clone())
            }
            ObjectKind::Index => Definition::Index(Index::clone(self.index(oid)?)),
            ObjectKind::Constraint => {
                Definition::Constraint(Constraint::clone(table()?.constraint(oid)?))
            }
            ObjectKind::Trigger => {
                let trigger = self
                    .triggers(heading.parent)
                    .iter()
                    .find(|trigger| trigger.oid == oid)?;
                Definition::Trigger(Trigger::clone(trigger))
            }
            ObjectKind::Sequence => Definition::Sequence(Sequence::clone(self.sequence(oid)?)),
            ObjectKind::View => Definition::View(View::clone(self.view(oid)?)),
            ObjectKind::Enum | ObjectKind::Domain | ObjectKind::Composite => return None,
            ObjectKind::Function => Definition::Function(Function::clone(self.function(oid)?)),
            ObjectKind::Collation => {
                Definition::Collation(self.collations().find(|it| it.oid == oid)?.clone())
            }
            ObjectKind::Policy => Definition::Policy(Policy::clone(self.policies.get(&oid)?)),
            ObjectKind::Comment
            | ObjectKind::EnumLabel
            | ObjectKind::Extension
            | ObjectKind::Setting => self.objects.live(oid)?.clone(),
        })
    }
}

macro_rules! relations_of_one_kind {
    ($($kind:ident: $one:ident, $all:ident;)*) => {
        impl Catalog {$(
            pub fn $one(&self, oid: Oid) -> Option<&Arc<$kind>> {
                match self.relation(oid)? {
                    Relation::$kind(found) => Some(found),
                    _ => None,
                }
            }

            pub fn $all(&self) -> impl Iterator<Item = &Arc<$kind>> {
                self.relations().filter_map(|relation| match relation {
                    Relation::$kind(found) => Some(found),
                    _ => None,
                })
            }
        )*}
    };
}

relations_of_one_kind! {
    Table: table, tables;
    Index: index, indexes;
    Sequence: sequence, sequences;
    View: view, views;
}
