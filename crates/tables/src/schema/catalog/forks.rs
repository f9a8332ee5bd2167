//! What a fork has left in the stored definitions, and the catalog only covers up. The check after a fork asks for it.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::*;

impl Catalog {
    /// The indexes, constraints and triggers of a relation that are left out, because something that they use is gone.
    pub fn stranded_parts(&self, relation: Oid) -> Vec<Oid> {
        let parts = self.objects.parts(relation).filter_map(|part| part.live());
        let parts = parts.map(Definition::oid);
        parts.filter(|it| self.definition(*it).is_none()).collect()
    }

    /// Whether this column is shown as a plain one, because a column that it was generated from is gone.
    pub fn has_lost_expression(&self, column: &Column) -> bool {
        let stored = self.objects.live(column.oid);
        column.generated.is_none()
            && matches!(stored, Some(Definition::Column(it)) if it.generated.is_some())
    }

    /// This catalog as if nothing that a part of a table uses had been dropped. It serves to write that part as SQL.
    pub fn with_inputs_of(&self, part: Oid) -> Self {
        let inputs = RefCell::new(Vec::new());
        let mut waiting = vec![part];
        while let Some(mut definition) = waiting.pop().and_then(|it| self.objects.any(it).cloned())
        {
            if inputs.borrow().contains(&definition.oid()) {
                continue;
            }
            inputs.borrow_mut().push(definition.oid());
            stored::map_columns(&mut definition, |table, column| {
                inputs.borrow_mut().extend([table, column as Oid]);
                Some(column)
            });
            match definition {
                Definition::Trigger(trigger) => waiting.push(trigger.function),
                Definition::Constraint(constraint) => {
                    waiting.extend(constraint.index());
                    waiting.extend(constraint.foreign_key().map(|key| key.parent_index));
                }
                _ => {}
            }
        }
        let mut objects = self.objects.clone();
        for input in inputs.into_inner() {
            objects.forget_drop(input);
        }
        let unresolved = Self {
            objects,
            ..Self::default()
        };
        unresolved.with([])
    }

    /// Whether a bound expression of this object reads a column as a type that it no longer has, or calls a function that is gone.
    pub fn is_outdated(&self, oid: Oid) -> bool {
        let expressions = match self.objects.live(oid) {
            Some(Definition::Column(column)) => Vec::from_iter(&column.generated),
            Some(Definition::Index(index)) => index.expressions().collect(),
            Some(Definition::Constraint(Constraint {
                kind: ConstraintKind::Check(condition),
                ..
            })) => vec![condition],
            _ => return false,
        };
        let mut is_retyped = |node: &Expr| {
            let column = node.as_column().and_then(|it| self.objects.live(it as Oid));
            matches!(column, Some(Definition::Column(it)) if !it.data_type.is(&node.ty))
        };
        let mut expressions = expressions.into_iter();
        expressions.any(|it| it.bound.any(&mut is_retyped) || self.calls_lost_function(it))
    }

    /// What was [recorded](crate::Transaction::record_bodies) for an index or a column. Earlier releases recorded nothing.
    pub fn bodies_in(&self, oid: Oid) -> BTreeMap<Oid, String> {
        let object = self.objects.get(oid);
        object
            .and_then(|it| stored::field(&it.cells, stored::BODIES))
            .unwrap_or_default()
    }

    pub fn calls_lost_function(&self, expression: &Expression) -> bool {
        expression.bound.any(&mut |node| {
            matches!(&node.kind, ExprKind::Call { function, .. } if self.lost(function.oid).is_some())
        })
    }

    /// The kind and the last name of an object that is gone.
    pub fn lost(&self, oid: Oid) -> Option<(ObjectKind, &str)> {
        let heading = self.objects.any(oid)?.heading();
        let is_gone = self.definition(oid).is_none();
        is_gone.then_some((heading.kind, heading.name))
    }

    /// The dropped functions that are [kept](super::kept), although another function has their name.
    pub fn superseded_functions(&self) -> Vec<Oid> {
        let name = |oid| {
            let heading = self.objects.any(oid)?.heading();
            Some((heading.parent, heading.name))
        };
        let all = self.functions().map(|it| it.oid);
        let (mut dropped, others): (Vec<_>, Vec<_>) =
            all.partition(|it| self.is_dropped_function(*it));
        dropped.retain(|it| others.iter().any(|other| name(*other) == name(*it)));
        dropped
    }
}
