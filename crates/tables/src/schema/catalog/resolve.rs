//! From merged definitions to a catalog that does not contradict itself.
//!
//! The rules hide nothing that holds rows:
//!
//! - Of objects with one name, the lowest OID keeps it, and the others get their OID as a suffix. A type yields to a table or a view,
//!   and a composite type to any relation.
//! - A dropped schema stays for as long as something is in it, and a dropped function, sequence, type or extension for as
//!   long as a default or a check that its dropper did not know uses it. See `kept`.
//! - A column whose type was dropped keeps the type, and an enum all of its labels.
//! - What only describes other objects (an index, constraint, trigger or comment) goes when they do. See `parts`.
//!
//! The result depends on the definitions alone. Tables that a change cannot have touched are shared with the previous
//! catalog, which saves time and tells `derive` at a glance that they are the same.

use std::cell::LazyCell;
use std::sync::atomic::{AtomicU64, Ordering};

use siding_values::{Constant, DomainType, EnumType, Field, TypeName, cell};

use super::stored::Cells;
use super::*;

/// Domains over domains are resolved by repetition, which must end even if a merge has made a cycle of them.
const DOMAIN_DEPTH_MAX: usize = 8;

pub(super) fn new_version() -> u64 {
    static VERSIONS: AtomicU64 = AtomicU64::new(1);
    VERSIONS.fetch_add(1, Ordering::Relaxed)
}

/// The schema and the name of each.
fn indexes_and_sequences<'a>(
    objects: &'a Objects,
    kept: &[&'a Definition],
) -> BTreeSet<(Oid, &'a str)> {
    let mut names = BTreeSet::new();
    for heading in objects
        .roots()
        .chain(kept.iter().copied())
        .map(Definition::heading)
    {
        if heading.kind == ObjectKind::Sequence {
            names.insert((heading.parent, heading.name));
        }
        for part in objects.parts(heading.oid).filter_map(|it| it.live()) {
            if let Definition::Index(index) = part {
                names.insert((heading.parent, index.name.as_str()));
            }
        }
    }
    names
}

impl Catalog {
    /// The catalog of a new database.
    pub(crate) fn empty() -> Self {
        Self::default().with([])
    }

    /// This catalog with some cells of some definitions overwritten.
    pub(crate) fn with<'a>(&self, changes: impl IntoIterator<Item = (Oid, &'a Cells)>) -> Self {
        let mut next = Self {
            version: new_version(),
            objects: self.objects.clone(),
            blobs: self.blobs.clone(),
            ..Self::default()
        };

        let mut touched = self.adjusted.clone();
        // A column that holds whole rows of a relation follows its renames.
        for table in self.tables() {
            let mut types = table.columns.iter().map(|column| &column.data_type);
            if types.any(|data_type| self.holds_row_type(data_type)) {
                touched.insert(table.oid);
            }
        }
        let mut all_touched = false;
        for (oid, cells) in changes {
            next.objects.write(oid, cells);
            let Some(heading) = next.objects.any(oid).map(Definition::heading) else {
                all_touched = true;
                continue;
            };
            let table = if heading.is_part() {
                heading.parent
            } else {
                oid
            };
            touched.insert(table);
            touched.extend(self.references_to(table).iter().map(|key| key.table));
            all_touched |= matches!(
                heading.kind,
                ObjectKind::Schema | ObjectKind::Enum | ObjectKind::Domain | ObjectKind::Composite
            ) || match (heading.kind, next.objects.live(oid)) {
                (ObjectKind::Function, None) => true,
                (ObjectKind::Sequence, None) => {
                    let counts = |column: &&Column| {
                        column
                            .identity
                            .is_some_and(|identity| identity.sequence == oid)
                    };
                    touched.extend(
                        self.tables()
                            .flat_map(|table| &table.columns)
                            .filter(counts)
                            .map(|it| it.table),
                    );
                    false
                }
                // A new one may take the name of another, and stored SQL follows that as it does a rename.
                (ObjectKind::Function, _) => {
                    self.function(oid).is_some()
                        || !self
                            .functions_named(heading.parent, heading.name)
                            .is_empty()
                }
                _ => false,
            };
        }

        let objects = next.objects.clone();
        let kept = next.kept_objects(&objects);
        next.resolve_schemas(&objects, &kept);
        next.resolve_simple_objects(&objects, &kept);
        next.resolve_types(&objects, &kept);
        next.resolve_functions(&objects, &kept);
        // Stored SQL follows the names of functions, and a change of any table can revive one or let it go.
        let is_kept = |function: &&Arc<Function>| objects.live(function.oid).is_none();
        all_touched |= !self
            .functions()
            .filter(is_kept)
            .eq(next.functions().filter(is_kept));
        let kept_types = |catalog: &Self| {
            let types = catalog.types().map(UserType::oid);
            BTreeSet::from_iter(types.filter(|oid| objects.live(*oid).is_none()))
        };
        all_touched |= kept_types(self) != kept_types(&next);
        // A relation can take a type's name, or give it back.
        all_touched |= self.type_names != next.type_names;
        next.resolve_relations(&objects, &kept, |oid| {
            (!all_touched && !touched.contains(&oid)).then_some(self)
        });
        next.resolve_comments(&objects);
        next
    }

    fn resolve_schemas(&mut self, objects: &Objects, kept: &[&Definition]) {
        let needed = objects
            .roots()
            .chain(kept.iter().copied())
            .map(Definition::heading)
            .filter_map(|heading| match heading.kind {
                ObjectKind::Schema => Some(heading.oid),
                ObjectKind::Comment => None,
                _ => Some(heading.parent),
            });
        for oid in needed.collect::<BTreeSet<_>>() {
            if let Some(Definition::Schema(schema)) = objects.any(oid) {
                let name = free_name(&schema.name, oid, |name| self.schema_named(name).is_some());
                self.schemas.insert(oid, Arc::new(Schema { oid, name }));
            }
        }
    }

    fn resolve_simple_objects(&mut self, objects: &Objects, kept: &[&Definition]) {
        for definition in objects.roots().chain(kept.iter().copied()) {
            match definition {
                Definition::Extension(extension) => self.extensions.push(extension.clone()),
                Definition::Collation(stored) => {
                    let name = free_name(&stored.name, stored.oid, |name| {
                        self.collation_named(stored.schema, name).is_some()
                    });
                    self.collations.push(Collation {
                        name,
                        ..stored.clone()
                    });
                }
                // One that uses something which has gone stays too, and fails where it applies.
                Definition::Policy(stored) if objects.live(stored.table).is_some() => {
                    let name = free_name(&stored.name, stored.oid, |name| {
                        self.policies()
                            .any(|it| it.table == stored.table && it.name == name)
                    });
                    let policy = Policy {
                        name,
                        ..stored.clone()
                    };
                    self.policies.insert(policy.oid, policy.into());
                }
                Definition::Setting(setting) => self.settings.push(setting.clone()),
                _ => {}
            }
        }
    }

    fn resolve_types(&mut self, objects: &Objects, kept: &[&Definition]) {
        let mut row_types = BTreeSet::new();
        for definition in objects.roots() {
            if let Definition::Table(_) | Definition::View(_) = definition {
                let heading = definition.heading();
                row_types.insert((heading.parent, heading.name));
            }
        }
        let other_relations = LazyCell::new(|| indexes_and_sequences(objects, kept));
        for definition in objects.roots().chain(kept.iter().copied()) {
            let heading = definition.heading();
            let mut name = || {
                let names = self.type_names.entry(heading.parent).or_default();
                let name = free_name(heading.name, heading.oid, |name| {
                    names.contains_key(name)
                        || row_types.contains(&(heading.parent, name))
                        || heading.kind == ObjectKind::Composite
                            && other_relations.contains(&(heading.parent, name))
                });
                names.insert(name.clone(), heading.oid);
                name
            };
            let resolved = match definition {
                Definition::Enum(stored) => UserType::Enum(Arc::new(Enum {
                    name: name(),
                    ..distinct_labels(stored)
                })),
                Definition::Domain(stored) => UserType::Domain(Arc::new(Domain {
                    name: name(),
                    ..stored.clone()
                })),
                Definition::Composite(stored) => UserType::Composite(Arc::new(Composite {
                    name: name(),
                    ..stored.clone()
                })),
                _ => continue,
            };
            self.types.insert(heading.oid, resolved);
        }
        for _ in 0..DOMAIN_DEPTH_MAX {
            let data_types = self
                .types()
                .map(|user_type| (user_type.oid(), self.describe(user_type)))
                .collect();
            if std::mem::replace(&mut self.data_types, data_types) == self.data_types {
                break;
            }
        }
    }

    fn describe(&self, user_type: &UserType) -> Type {
        let name = TypeName {
            oid: user_type.oid(),
            array_oid: array_type_oid(user_type.oid()),
            schema: self.schema_name(user_type.schema()).to_owned(),
            name: user_type.name().to_owned(),
        };
        match user_type {
            UserType::Enum(definition) => {
                let label = |label: &EnumLabel| {
                    Arc::new(siding_values::EnumLabel {
                        oid: label.oid,
                        order: label.order,
                        suborder: label.suborder.clone(),
                        text: label.name.clone(),
                    })
                };
                Type::new_enum(EnumType {
                    name,
                    labels: definition.labels.iter().map(label).collect(),
                })
            }
            UserType::Composite(composite) => {
                let fields = composite
                    .fields
                    .iter()
                    .map(|(name, ty)| Field::new(name, self.current(ty)));
                Type::new_composite(name, fields.collect())
            }
            UserType::Domain(domain) => Type::new_domain(DomainType {
                name,
                base: self.current(&domain.base),
                not_null: domain.not_null,
                checks: domain
                    .checks
                    .iter()
                    .map(|check| {
                        (
                            check.name.clone(),
                            self.with_current_types(&check.condition.bound),
                        )
                    })
                    .collect(),
                default: domain
                    .default
                    .as_ref()
                    .map(|default| self.with_current_types(&default.bound)),
            }),
        }
    }

    /// A domain's check or default, with the enums and domains in it as they are now.
    pub(super) fn with_current_types(&self, stored: &Expr) -> Expr {
        let mut expression = stored.clone();
        expression.walk_mut(&mut |node| {
            let element = node.ty.element().filter(|_| node.ty.is_array());
            let ty = element.as_ref().unwrap_or(&node.ty);
            let is_renewed = match ty.as_domain() {
                Some(_) => node.as_column().is_none() && !self.mentions_itself(ty.oid()),
                None => ty.as_enum().is_some(),
            };
            if !is_renewed {
                return;
            }
            node.ty = self.current(&node.ty);
            if let ExprKind::Constant(Constant(value)) = &mut node.kind
                && let Ok(current) = cell::decode(&cell::to_vec(value), &node.ty)
            {
                *value = current;
            }
        });
        expression
    }

    /// Whether a domain's base, checks or default lead back to it, so that its description would never end.
    fn mentions_itself(&self, domain: Oid) -> bool {
        let (mut waiting, mut reached) = (vec![domain], BTreeSet::new());
        while let Some(oid) = waiting.pop() {
            let mut types = Vec::new();
            if let Some(UserType::Domain(it)) = self.user_type(oid) {
                types.push(it.base.clone());
                for expression in it.checks.iter().map(|it| &it.condition).chain(&it.default) {
                    expression
                        .bound
                        .walk(&mut |node| types.push(node.ty.clone()));
                }
            }
            while let Some(ty) = types.pop() {
                if reached.insert(ty.oid()) {
                    waiting.push(ty.oid());
                    types.extend(ty.element());
                    types.extend(ty.fields().into_iter().flatten().map(|it| it.ty.clone()));
                }
            }
        }
        reached.contains(&domain)
    }

    /// A type carries its definition, so a stored one must be brought up to date.
    pub(crate) fn current(&self, stored: &Type) -> Type {
        let current = stored.definition().and_then(|_| {
            self.data_type(stored.oid())
                .or_else(|| self.unlisted_type(stored))
        });
        current.map_or_else(
            || stored.clone(),
            |current| current.with_typmod(stored.typmod()),
        )
    }

    /// Brings a type up to date that is not among the catalog's: the row type of a relation, an enum or a domain that
    /// was dropped, or an array of either.
    fn unlisted_type(&self, stored: &Type) -> Option<Type> {
        if stored.is_array() {
            return self.unlisted_type(&stored.element()?)?.array().ok();
        }
        if let Some(fields) = stored.fields() {
            let mut name = stored.user_name()?.clone();
            let mut fields = fields.to_vec();
            for field in &mut fields {
                field.ty = self.current(&field.ty);
            }
            self.follow_renames(&mut name, &mut fields);
            return Some(Type::new_composite(name, fields));
        }
        if let Some(domain) = stored.as_domain() {
            return Some(Type::new_domain(DomainType {
                base: self.current(&domain.base),
                ..domain.clone()
            }));
        }
        let Definition::Enum(dropped) = self.objects.any(stored.oid())? else {
            return None;
        };
        Some(self.describe(&UserType::Enum(Arc::new(distinct_labels(dropped)))))
    }

    /// Gives a stored row type the names that its relation and the relation's columns have now.
    ///
    /// A relation cannot change its shape while a column has its row type, so fields are matched by
    /// position. If another node has changed it all the same, they keep their names.
    fn follow_renames(&self, name: &mut TypeName, fields: &mut [Field]) {
        let relation = name.oid.saturating_sub(row_type_oid(0));
        let Some(definition) = self.objects.live(relation) else {
            return;
        };
        let columns: Vec<(&String, &Type)> = match definition {
            Definition::Table(_) => {
                let columns = self.stored_columns(relation).into_iter();
                columns.map(|it| (&it.name, &it.data_type)).collect()
            }
            Definition::View(view) => {
                let columns = view.query.columns.iter();
                columns.map(|(name, data_type)| (name, data_type)).collect()
            }
            _ => return,
        };
        let heading = definition.heading();
        name.name = heading.name.to_owned();
        name.schema = self.schema_name(heading.parent).to_owned();
        let stored_types = fields.iter().map(|field| field.ty.oid());
        if stored_types.eq(columns.iter().map(|(_, data_type)| data_type.oid())) {
            for (field, (column_name, _)) in fields.iter_mut().zip(columns) {
                field.name.clone_from(column_name);
            }
        }
    }

    /// Whether a value of this type is, or may contain, a whole row of a relation.
    fn holds_row_type(&self, data_type: &Type) -> bool {
        let data_type = data_type.base();
        if data_type.is_array() {
            return data_type
                .element()
                .is_some_and(|it| self.holds_row_type(&it));
        }
        let Some(fields) = data_type.fields() else {
            return false;
        };
        self.user_type(data_type.oid()).is_none()
            || fields.iter().any(|field| self.holds_row_type(&field.ty))
    }

    fn resolve_functions(&mut self, objects: &Objects, kept: &[&Definition]) {
        for definition in objects.roots().chain(kept.iter().copied()) {
            let Definition::Function(stored) = definition else {
                continue;
            };
            let mut function = stored.clone();
            let Routine {
                parameters,
                returns,
                ..
            } = &mut function.routine;
            for data_type in parameters
                .iter_mut()
                .map(|parameter| &mut parameter.data_type)
                .chain([returns])
            {
                *data_type = self.current(data_type);
            }
            function.name = free_name(&stored.name, stored.oid, |name| {
                self.functions_named(stored.schema, name)
                    .iter()
                    .any(|other| other.routine.has_inputs_of(&stored.routine))
            });
            let function = Arc::new(function);
            let names = self.function_names.entry(function.schema).or_default();
            names
                .entry(function.name.clone())
                .or_default()
                .push(Arc::clone(&function));
            self.functions.insert(function.oid, function);
        }
    }

    /// `untouched` gives an earlier catalog in which a table is as it would be resolved now, if there is one.
    fn resolve_relations<'a>(
        &mut self,
        objects: &Objects,
        kept: &[&Definition],
        untouched: impl Fn(Oid) -> Option<&'a Catalog>,
    ) {
        let mut fresh = Vec::new();
        for definition in objects.roots().chain(kept.iter().copied()) {
            let heading = definition.heading();
            let (oid, schema) = (heading.oid, heading.parent);
            let mut name = || claim(&mut self.relation_names, schema, heading.name, oid);
            let relation = match definition {
                Definition::Table(stored) => {
                    let name = name();
                    let earlier = untouched(oid)
                        .and_then(|earlier| Some((earlier.table(oid)?, earlier.triggers(oid))));
                    fresh.extend(earlier.is_none().then_some(oid));
                    // Its query follows the renames of other relations.
                    self.adjusted
                        .extend(stored.materialized.is_some().then_some(oid));
                    let (mut table, triggers) = match earlier {
                        Some((table, triggers)) => (Arc::clone(table), triggers.to_vec()),
                        None => (
                            Arc::new(self.resolve_table(stored)),
                            self.resolve_triggers(oid),
                        ),
                    };
                    // Its parent's changes matter even when no constraint ties the two.
                    if let ScopeRule::Parent(key) = stored.scope
                        && table.constraint(key).is_none()
                    {
                        self.adjusted.insert(oid);
                    }
                    if fresh.last() == Some(&oid) && self.has_key_without_its_index(oid) {
                        self.adjusted.insert(oid);
                    }
                    if table.name != name {
                        Arc::make_mut(&mut table).definition.name = name;
                        self.adjusted.insert(oid);
                    }
                    self.triggers
                        .extend((!triggers.is_empty()).then_some((oid, triggers)));
                    Relation::Table(table)
                }
                Definition::Sequence(stored) => {
                    let table =
                        |column| Some(objects.live(objects.live(column)?.heading().parent)?.oid());
                    let owner = stored.owner.filter(|column| table(*column).is_some());
                    Relation::Sequence(Arc::new(Sequence {
                        name: name(),
                        owner,
                        ..stored.clone()
                    }))
                }
                Definition::View(stored) => {
                    let mut view = View {
                        name: name(),
                        ..stored.clone()
                    };
                    view.query
                        .columns
                        .iter_mut()
                        .for_each(|(_, data_type)| *data_type = self.current(data_type));
                    self.triggers.insert(oid, self.resolve_triggers(oid));
                    fresh.push(oid);
                    Relation::View(Arc::new(view))
                }
                _ => continue,
            };
            self.relations.insert(oid, relation);
        }
        self.resolve_partitions(&mut fresh);
        self.respell_all(&fresh);
        // Indexes come second, so that they never take a name from a table.
        self.tables()
            .cloned()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|table| self.add_parts(table));
    }

    pub(super) fn add_parts(&mut self, mut table: Arc<Table>) {
        for place in 0..table.indexes.len() {
            let index = &table.indexes[place];
            let name = claim(
                &mut self.relation_names,
                table.schema,
                &index.name,
                index.oid,
            );
            if name != index.name {
                Arc::make_mut(&mut Arc::make_mut(&mut table).indexes[place]).name = name;
                self.adjusted.insert(table.oid);
                self.relations
                    .insert(table.oid, Relation::Table(Arc::clone(&table)));
            }
        }
        self.relations.extend(
            table
                .indexes
                .iter()
                .map(|index| (index.oid, Relation::Index(Arc::clone(index)))),
        );
        for (constraint, key) in table.foreign_keys() {
            let age = |it: &Constraint| {
                let object = self.objects.get(it.oid);
                object.map(|object| (object.created_at(), object.rank(), it.table))
            };
            let keys = self.references.entry(key.parent).or_default();
            let place = keys.partition_point(|it| age(it) <= age(constraint));
            keys.insert(place, Arc::clone(constraint));
        }
    }

    fn resolve_comments(&mut self, objects: &Objects) {
        for definition in objects.roots() {
            if let Definition::Comment(comment) = definition
                && comment.text.is_some()
                && self.definition(comment.object).is_some()
            {
                self.comments
                    .insert((comment.object, comment.part), Arc::new(comment.clone()));
            }
        }
    }
}

impl Routine {
    pub(crate) fn has_inputs_of(&self, other: &Routine) -> bool {
        let oid = |parameter: &Parameter| parameter.data_type.oid();
        self.inputs().map(oid).eq(other.inputs().map(oid))
    }
}

fn distinct_labels(stored: &Enum) -> Enum {
    let mut labels: Vec<EnumLabel> = Vec::new();
    for label in &stored.labels {
        let name = free_name(&label.name, label.oid, |name| {
            labels.iter().any(|other| other.name == name)
        });
        labels.push(EnumLabel {
            name,
            ..label.clone()
        });
    }
    Enum {
        labels,
        ..stored.clone()
    }
}

/// The name that an object gets if it wants `wanted`.
pub(super) fn free_name(wanted: &str, oid: Oid, is_taken: impl Fn(&str) -> bool) -> String {
    // With the suffix, a name must still be short enough to be typed.
    const STEM_LEN_MAX: usize = 48;
    let mut name = wanted.to_owned();
    if is_taken(&name) {
        name = format!(
            "{}_{oid}",
            &wanted[..wanted.floor_char_boundary(STEM_LEN_MAX)]
        );
        while is_taken(&name) {
            name.push('_');
        }
    }
    name
}

fn claim(names: &mut Names<Oid>, schema: Oid, wanted: &str, oid: Oid) -> String {
    let names = names.entry(schema).or_default();
    let name = free_name(wanted, oid, |name| names.contains_key(name));
    names.insert(name.clone(), oid);
    name
}
