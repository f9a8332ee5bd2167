//! Putting a table together from its parts, which different nodes may have changed without knowing of each other.
//!
//! - An index, constraint or trigger that mentions something dropped is left out.
//! - Columns that got the same number follow each other in the order of their OIDs.
//! - Of two primary keys, the second counts as a unique constraint.
//! - An expression casts a column whose type has changed back to the type that it was written for.
//!   If there is no such cast, that part of a check or an index does nothing, and a generated column fails.

use siding_values::{
    Coercion, Constant, Expr, ExprKind, Settings, Test, Value, Volatility, can_coerce, cell,
};

use super::resolve::free_name;
use super::stored::map_columns;
use super::*;
use super::{KeylessRule, TypedKeys};
use crate::schema::checks::RowCheck;
use crate::schema::large::note_byte_uses;
use crate::schema::layout::depends_on_row_alone;
use crate::schema::renumbering::DroppedKey;

impl Catalog {
    /// The parts of a table or view that are not dropped, as they were created.
    fn live_parts(&self, table: Oid) -> impl Iterator<Item = &Definition> {
        let mut parts: Vec<_> = self.objects.parts(table).collect();
        parts.sort_by_cached_key(|part| part.rank());
        parts.into_iter().filter_map(|part| part.live())
    }

    /// The columns of a table as they are stored, in the order of their positions.
    pub(super) fn stored_columns(&self, table: Oid) -> Vec<&Column> {
        let parts = self.objects.parts(table).filter_map(|part| part.live());
        let mut columns: Vec<_> = parts
            .filter_map(|part| {
                if let Definition::Column(column) = part {
                    Some(column)
                } else {
                    None
                }
            })
            .collect();
        columns.sort_by_key(|column| column.number);
        columns
    }

    /// A stored definition with positions for its columns' OIDs, or `None` if one of them is gone.
    fn positioned(&self, stored: &Definition, own: &[&Column]) -> Option<Definition> {
        let find =
            |columns: &[&Column], oid| columns.iter().position(|column| column.oid as usize == oid);
        let mut definition = stored.clone();
        let complete = map_columns(&mut definition, |table, column| match own.first() {
            Some(first) if first.table == table => find(own, column),
            _ => self
                .objects
                .live(table)
                .and_then(|_| find(&self.stored_columns(table), column)),
        });
        complete.then_some(definition)
    }

    pub(super) fn resolve_table(&self, stored: &TableDefinition) -> Table {
        let own = self.stored_columns(stored.oid);
        let mut columns = self.resolve_columns(&own);
        let (mut indexes, mut constraints) = (Vec::new(), Vec::new());
        let parts = self
            .live_parts(stored.oid)
            .filter(|part| !matches!(part, Definition::Column(_)));
        for part in parts.filter_map(|part| self.positioned(part, &own)) {
            match part {
                Definition::Index(index) => {
                    indexes.push(Arc::new(self.resolve_index(index, &columns)))
                }
                Definition::Constraint(constraint) => constraints.push(constraint),
                _ => {}
            }
        }
        let constraints = self.resolve_constraints(constraints, &columns, &indexes);

        let mut definition = match self.positioned(&Definition::Table(stored.clone()), &own) {
            Some(Definition::Table(definition)) => definition,
            _ => TableDefinition {
                scope: ScopeRule::LOST_COLUMN,
                ..stored.clone()
            },
        };
        if let Some(view) = &definition.materialized
            && self.has_scoped_table(&view.sources)
        {
            definition.scope = ScopeRule::Depots;
        }
        let keyless = definition.scope_options.keyless.as_ref();
        let follows_parent = matches!(definition.scope, ScopeRule::Parent(_));
        let typed = keyless.filter(|it| follows_parent && it.type_column.is_some());
        let scope_key = match definition.scope {
            _ if typed.is_some() => None,
            ScopeRule::Parent(key) => self
                .resolve_scope_key(key, &own)
                // A forged definition can name another table's key.
                .filter(|key| key.table == stored.oid)
                .map(Arc::new)
                .or_else(|| self.successor(key, &constraints)),
            ScopeRule::Global | ScopeRule::Column(_) | ScopeRule::Depots | ScopeRule::Local => None,
        };
        let checks = self.row_checks(&columns, &constraints);
        let typed = typed.and_then(|rule| self.resolve_typed_keys(rule, &own));
        let (mut scope_columns, typed_keys) = typed.unwrap_or_default();
        if let ScopeRule::Column(position) = definition.scope {
            scope_columns.push(position);
        } else if let Some(key) = scope_key.as_ref().and_then(|it| it.foreign_key()) {
            scope_columns.extend(&key.columns);
        }
        note_byte_uses(
            &mut columns,
            &indexes,
            &constraints,
            &checks,
            scope_columns.clone(),
        );
        let columns_ever = self.columns_ever(stored.oid);
        let dropped_keys = self.dropped_keys(stored.oid, &own, &constraints);
        let layout = Layout::new(
            &columns,
            &indexes,
            &constraints,
            checks,
            dropped_keys,
            columns_ever,
            self.blobs.clone(),
        );
        Table {
            definition,
            columns,
            indexes,
            constraints,
            scope_key,
            typed_keys,
            scope_columns,
            layout,
        }
    }

    /// The deciding columns and the keys of a rule with a type column.
    fn resolve_typed_keys(
        &self,
        rule: &KeylessRule,
        own: &[&Column],
    ) -> Option<(Vec<usize>, TypedKeys)> {
        let position = |oid| own.iter().position(|it| it.oid == oid);
        let columns = vec![position(rule.column)?, position(rule.type_column?)?];
        let keys = rule.parents.iter().filter_map(|parent| {
            let key = self.resolve_scope_key(parent.key?, own)?;
            // A forged definition can name any key.
            let fits = key.table == own[0].table && key.foreign_key()?.columns == columns[..1];
            fits.then(|| (parent.type_value.clone(), Arc::new(key)))
        });
        let keys = keys.collect();
        Some((columns, keys))
    }

    /// The foreign keys that a table has had, and that are not among its `constraints` in any form.
    fn dropped_keys(
        &self,
        table: Oid,
        own: &[&Column],
        constraints: &[Arc<Constraint>],
    ) -> Vec<DroppedKey> {
        let mut dropped: Vec<DroppedKey> = Vec::new();
        for part in self.objects.parts(table) {
            let Some(Definition::Constraint(constraint)) = &part.definition else {
                continue;
            };
            // One with no name only stands for a scope rule.
            let Some(key) = constraint
                .foreign_key()
                .filter(|_| !constraint.name.is_empty())
            else {
                continue;
            };
            let position = |oid: &usize| own.iter().position(|it| it.oid as usize == *oid);
            let Some(columns) = key.columns.iter().map(position).collect::<Option<Vec<_>>>() else {
                continue;
            };
            let mut present = constraints.iter().filter_map(|it| it.foreign_key());
            let is_present = present.any(|it| it.parent == key.parent && it.columns == columns);
            let is_repeat = dropped
                .iter()
                .any(|it| it.parent == key.parent && it.columns == columns);
            if !is_present && !is_repeat {
                dropped.push(DroppedKey {
                    constraint: constraint.oid,
                    columns,
                    parent: key.parent,
                    parent_columns: key.parent_columns.iter().map(|oid| *oid as Oid).collect(),
                });
            }
        }
        dropped
    }

    /// A dropped foreign key of `table` as it would be now, if its parent still has an index for it.
    pub(crate) fn revive_key(&self, table: Oid, key: &DroppedKey) -> Option<Arc<Constraint>> {
        self.resolve_scope_key(key.constraint, &self.stored_columns(table))
            .map(Arc::new)
    }

    /// The same by its OID.
    pub(super) fn scope_key(&self, table: &Table, key: Oid) -> Option<Constraint> {
        self.resolve_scope_key(key, &self.stored_columns(table.oid))
    }

    /// Dropped tables count, since a view still has the rows that were made from them.
    /// A rule that was taken away counts too, since the view may still have rows from that time.
    fn has_scoped_table(&self, sources: &Sources) -> bool {
        let is_scoped = |definition: &Definition| {
            let Definition::Table(table) = definition else {
                return false;
            };
            let object = self.objects.get(table.oid);
            table.scope != ScopeRule::Global
                || object.is_some_and(|it| stored::has_scoping_marker(&it.cells))
        };
        if sources.any_table {
            return self.objects.all().any(is_scoped);
        }
        sources
            .tables
            .iter()
            .filter_map(|oid| self.objects.any(*oid))
            .any(is_scoped)
    }

    /// Migrations drop foreign keys and indexes only to make them again, so the key goes on deciding scopes for as long
    /// as its columns last and the parent has a unique index on them.
    fn resolve_scope_key(&self, oid: Oid, own: &[&Column]) -> Option<Constraint> {
        let Definition::Constraint(constraint) = self.positioned(self.objects.any(oid)?, own)?
        else {
            return None;
        };
        let key = self.with_any_parent_index(constraint.foreign_key()?)?;
        Some(Constraint {
            kind: ConstraintKind::ForeignKey(key),
            ..constraint
        })
    }

    /// A foreign key with the first of its parent's unique indexes that fits it.
    fn with_any_parent_index(&self, key: &ForeignKey) -> Option<ForeignKey> {
        let is_unique =
            |part: &&Definition| matches!(part, Definition::Index(index) if index.unique);
        let indexes = self.live_parts(key.parent).filter(is_unique);
        let mut keys = indexes.map(|index| ForeignKey {
            parent_index: index.oid(),
            ..key.clone()
        });
        keys.find(|key| self.has_parent_index(key))
    }

    /// Whether a table has a foreign key whose own index was dropped, and which so depends on the parent's others.
    pub(super) fn has_key_without_its_index(&self, table: Oid) -> bool {
        self.objects.parts(table).any(|part| match part.live() {
            Some(Definition::Constraint(constraint)) => constraint
                .foreign_key()
                .is_some_and(|key| self.objects.live(key.parent_index).is_none()),
            _ => false,
        })
    }

    /// The foreign key that is now on the columns of one whose parent is gone.
    fn successor(&self, former: Oid, constraints: &[Arc<Constraint>]) -> Option<Arc<Constraint>> {
        let columns = |oid| match self.objects.any(oid)? {
            Definition::Constraint(constraint) => Some(&constraint.foreign_key()?.columns),
            _ => None,
        };
        let wanted = columns(former)?;
        constraints
            .iter()
            .find(|constraint| columns(constraint.oid) == Some(wanted))
            .cloned()
    }

    /// The time after which a write must obey a constraint, or `None` if every row must.
    pub(crate) fn binding_since(&self, constraint: &Constraint) -> Option<u64> {
        (!constraint.validated).then(|| {
            self.objects
                .get(constraint.oid)
                .map_or(u64::MAX, |it| it.created_at())
        })
    }

    /// The conditions that a merged row is held to: those of the table and those of its columns' domains.
    fn row_checks(&self, columns: &[Column], constraints: &[Arc<Constraint>]) -> Vec<RowCheck> {
        let mut checks = Vec::new();
        for constraint in constraints {
            if let ConstraintKind::Check(condition) = &constraint.kind {
                let check =
                    RowCheck::new("check", &constraint.name, condition.bound.clone(), columns);
                let created_at = self
                    .objects
                    .get(constraint.oid)
                    .map(|object| object.created_at());
                let created_at =
                    created_at.filter(|_| condition.bound.volatility() != Volatility::Immutable);
                checks.push(RowCheck {
                    since: self.binding_since(constraint),
                    created_at,
                    settings: self.settings_of(constraint.oid, &condition.bound),
                    author: self.author_of(constraint.oid),
                    ..check
                });
            }
        }
        for (position, column) in columns.iter().enumerate() {
            let types =
                std::iter::successors(Some(&column.data_type), |ty| Some(&ty.as_domain()?.base));
            for user_type in types.filter_map(|data_type| self.user_type(data_type.oid())) {
                let UserType::Domain(domain) = user_type else {
                    continue;
                };
                for check in domain.checks.iter().filter(|check| check.validated) {
                    let mut condition = self.with_current_types(&check.condition.bound);
                    condition.map_columns(|_| position);
                    checks.push(RowCheck {
                        settings: self.settings_of(domain.oid, &condition),
                        author: self.author_of(domain.oid),
                        ..RowCheck::new("check", &check.name, condition, columns)
                    });
                }
                let operand = Box::new(Expr::column(position, column.data_type.clone()));
                let has_value = Expr::new(
                    ExprKind::Is {
                        operand,
                        test: Test::NotNull,
                    },
                    Type::BOOL,
                );
                if domain.not_null && !column.not_null {
                    checks.push(RowCheck::new(
                        "not_null",
                        &format!("{}_not_null", domain.name),
                        has_value,
                        columns,
                    ));
                }
            }
        }
        checks
    }

    /// The unusual settings under which a constraint or a domain was given this condition, if they can matter.
    pub(crate) fn author_of(&self, oid: Oid) -> Option<siding_values::Author> {
        self.objects.get(oid)?.author()
    }

    fn settings_of(&self, owner: Oid, condition: &Expr) -> Option<Settings> {
        let settings = self.objects.get(owner)?.settings();
        settings.filter(|_| !depends_on_row_alone(condition))
    }

    /// The columns that a table has ever had, as they are stored, and whether each was dropped.
    pub(crate) fn columns_ever(&self, table: Oid) -> impl Iterator<Item = (&Column, bool)> {
        self.objects
            .parts(table)
            .filter_map(|part| match &part.definition {
                Some(Definition::Column(column)) => Some((column, part.is_dropped())),
                _ => None,
            })
    }

    /// The columns that point to `key` by a foreign key, or once did. A migration that renumbers keys
    /// often drops the constraint first.
    pub(crate) fn columns_ever_pointing_to(&self, key: &Column) -> Vec<&Column> {
        let mut found: Vec<&Column> = Vec::new();
        for definition in self.objects.all() {
            if let Definition::Constraint(constraint) = definition
                && let Some(foreign_key) = constraint.foreign_key()
                && let Some(child) = self.table(constraint.table)
            {
                let pairs = foreign_key.parent_columns.iter().zip(&foreign_key.columns);
                for (_, own) in pairs.filter(|(parent, _)| **parent == key.oid as usize) {
                    found.extend(child.columns.iter().find(|it| it.oid as usize == *own));
                }
            }
        }
        found.sort_by_key(|column| column.oid);
        found.dedup_by_key(|column| column.oid);
        found
    }

    fn resolve_columns(&self, own: &[&Column]) -> Vec<Column> {
        let mut columns: Vec<Column> = Vec::with_capacity(own.len());
        for &stored in own {
            let mut column = match self.positioned(&Definition::Column(stored.clone()), own) {
                Some(Definition::Column(column)) => column,
                _ => Column {
                    generated: None,
                    ..stored.clone()
                },
            };
            column.name = free_name(&stored.name, stored.oid, |name| {
                columns.iter().any(|other| other.name == name)
            });
            column.number = stored.number.max(
                columns
                    .last()
                    .map_or(1, |last| last.number.saturating_add(1)),
            );
            let created_at = |oid| self.objects.get(oid).map(|it| it.created_at());
            column.storage.was_added = created_at(stored.oid) != created_at(stored.table);
            column.data_type = self.current(&stored.data_type);
            column.identity = stored
                .identity
                .filter(|identity| self.objects.live(identity.sequence).is_some());
            columns.push(column);
        }
        for position in 0..columns.len() {
            if let Some(mut generated) = columns[position].generated.take() {
                if !self.fit(&mut generated.bound, &columns) {
                    let failure = failure(&generated.bound.ty);
                    stand_in(&mut generated.bound, failure);
                }
                columns[position].generated = Some(generated);
            }
        }
        let stored = Vec::from_iter(columns.iter().map(|it| it.generated.clone()));
        for generated in columns.iter_mut().filter_map(|it| it.generated.as_mut()) {
            inline_generated(&mut generated.bound, &stored, 0);
        }
        columns
    }

    fn resolve_index(&self, mut index: Index, columns: &[Column]) -> Index {
        for key in &mut index.keys {
            if let KeySource::Expression(expression, data_type) = &mut key.source {
                self.fit_or_disable(&mut expression.bound, columns);
                *data_type = self.current(data_type);
            }
        }
        index
            .predicate
            .iter_mut()
            .for_each(|predicate| self.fit_or_disable(&mut predicate.bound, columns));
        index
    }

    fn resolve_constraints(
        &self,
        stored: Vec<Constraint>,
        columns: &[Column],
        indexes: &[Arc<Index>],
    ) -> Vec<Arc<Constraint>> {
        let mut constraints: Vec<Arc<Constraint>> = Vec::new();
        let mut has_primary_key = false;
        for mut constraint in stored {
            if constraint
                .index()
                .is_some_and(|oid| !indexes.iter().any(|index| index.oid == oid))
            {
                continue;
            }
            match &mut constraint.kind {
                ConstraintKind::PrimaryKey { index } if has_primary_key => {
                    constraint.kind = ConstraintKind::Unique { index: *index };
                }
                ConstraintKind::PrimaryKey { .. } => has_primary_key = true,
                ConstraintKind::ForeignKey(key) if !self.has_parent_index(key) => {
                    // Another node may have dropped the index only to make it again.
                    let is_dropped = self.objects.live(key.parent_index).is_none();
                    match self.with_any_parent_index(key).filter(|_| is_dropped) {
                        Some(revived) => *key = revived,
                        None => continue,
                    }
                }
                ConstraintKind::Check(condition) => {
                    self.fit_or_disable(&mut condition.bound, columns)
                }
                ConstraintKind::Unique { .. }
                | ConstraintKind::Exclusion { .. }
                | ConstraintKind::ForeignKey(_) => {}
            }
            let is_taken = |name: &str| constraints.iter().any(|other| other.name == name);
            constraint.name = free_name(&constraint.name, constraint.oid, is_taken);
            constraints.push(Arc::new(constraint));
        }
        constraints.sort_by(|left, right| left.name.cmp(&right.name));
        constraints
    }

    /// Two nodes may have made different indexes under one name, so it is not enough that the index exists.
    fn has_parent_index(&self, key: &ForeignKey) -> bool {
        let stored = self.objects.live(key.parent_index);
        let Some(Definition::Index(index)) = stored.and_then(|index| self.positioned(index, &[]))
        else {
            return false;
        };
        let is_referenced = |part: &IndexKey| {
            part.position()
                .is_some_and(|column| key.parent_columns.contains(&column))
        };
        index.table == key.parent
            && index.predicate.is_none()
            && index.keys.len() == key.parent_columns.len()
            && index.keys.len() == key.columns.len()
            && index.keys.iter().all(is_referenced)
    }

    pub(super) fn resolve_triggers(&self, relation: Oid) -> Vec<Arc<Trigger>> {
        let mut triggers: Vec<Arc<Trigger>> = Vec::new();
        for part in self
            .live_parts(relation)
            .filter(|part| matches!(part, Definition::Trigger(_)))
        {
            if let Some(Definition::Trigger(mut trigger)) = self.positioned(part, &[])
                && self
                    .objects
                    .get(trigger.function)
                    .is_none_or(|function| !function.is_dropped())
            {
                trigger.name = free_name(&trigger.name, trigger.oid, |name| {
                    triggers.iter().any(|other| other.name == name)
                });
                triggers.push(Arc::new(trigger));
            }
        }
        triggers.sort_by(|left, right| left.name.cmp(&right.name));
        triggers
    }

    /// [`Self::fit`], after which each part of an AND that does not fit gives NULL.
    fn fit_or_disable(&self, expression: &mut Expr, columns: &[Column]) {
        if let ExprKind::And(parts) = &mut expression.kind {
            for part in parts {
                self.fit_or_disable(part, columns);
            }
        } else if !self.fit(expression, columns) {
            let null = Expr::null(expression.ty.clone());
            stand_in(expression, null);
        }
    }

    /// Brings the types within a stored expression up to date. False if it must not be evaluated,
    /// because a column cannot be cast back to the type that it had.
    fn fit(&self, expression: &mut Expr, columns: &[Column]) -> bool {
        // A test for NULL takes any type.
        expression.walk_mut(&mut |node| {
            if let ExprKind::Is {
                operand,
                test: Test::Null | Test::NotNull,
            } = &mut node.kind
                && let ExprKind::Column(position) = operand.kind
            {
                operand.ty = columns[position].data_type.clone();
            }
        });
        let mut fits = true;
        expression.walk_mut(&mut |node| {
            node.ty = self.current(&node.ty);
            // A constant holds its labels' texts too.
            if let ExprKind::Constant(Constant(value)) = &mut node.kind
                && node.ty.definition().is_some()
                && let Ok(current) = cell::decode(&cell::to_vec(value), &node.ty)
            {
                *value = current;
            }
            let ExprKind::Column(position) = node.kind else {
                return;
            };
            let column = Expr::column(position, columns[position].data_type.clone());
            fits &= can_coerce(&column.ty, &node.ty, Coercion::Explicit);
            *node = if column.ty.is_collated_as(&node.ty) {
                column
            } else {
                Expr::new(
                    ExprKind::Cast {
                        operand: Box::new(column),
                        explicit: true,
                    },
                    node.ty.without_typmod(),
                )
            };
        });
        fits
    }
}

/// Makes an expression give what `substitute` does. It still mentions its columns, so it still goes when they do.
fn stand_in(expression: &mut Expr, substitute: Expr) {
    let never = Expr::constant(Value::Bool(false), Type::BOOL);
    expression.kind = ExprKind::Case {
        branches: vec![(never, expression.clone())],
        otherwise: Box::new(substitute),
    };
}

/// Whether this node of an expression is what is left of something that does not fit another node's change
/// of a column. No SQL can say it, so it is shown as NULL, which is what a query sees of it.
pub fn is_unfit(node: &Expr) -> bool {
    match &node.kind {
        ExprKind::Cast { operand, .. } => {
            matches!(operand.kind, ExprKind::Column(_))
                && !can_coerce(&operand.ty, &node.ty, Coercion::Explicit)
        }
        ExprKind::Relabel(_) => *node == failure(&node.ty),
        _ => false,
    }
}

/// An expression of this type that fails.
fn failure(data_type: &Type) -> Expr {
    let reason =
        "this generated column does not fit another node's change of the columns that it reads";
    let cast = |operand, to| {
        Expr::new(
            ExprKind::Cast {
                operand: Box::new(operand),
                explicit: true,
            },
            to,
        )
    };
    let failing = cast(Expr::constant(Value::text(reason), Type::TEXT), Type::INT4);
    Expr::new(ExprKind::Relabel(Box::new(failing)), data_type.clone())
}

/// Puts the expressions of the generated columns that `expression` reads in their places, so that it reads only cells.
/// It reads any only if one node added a column as plain and another as generated. A cycle fails.
fn inline_generated(expression: &mut Expr, generated: &[Option<Expression>], depth: usize) {
    const DEPTH_MAX: usize = 4;
    expression.walk_mut(&mut |node| {
        if let ExprKind::Column(position) = node.kind
            && let Some(inner) = &generated[position]
        {
            if depth == DEPTH_MAX || !inner.bound.ty.base().is(node.ty.base()) {
                *node = failure(&node.ty);
            } else {
                *node = inner.bound.clone();
                inline_generated(node, generated, depth + 1);
            }
        }
    });
}
